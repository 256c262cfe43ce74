//! Running an endpoint and its connections as one task.

use futures::task::AtomicWaker;
use quinn::{AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime};
use std::{
    future::poll_fn,
    io,
    net::UdpSocket,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::Instant,
};
use tokio::sync::mpsc;

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Tokio, except that an endpoint and its connections all run in [`take_turns`].
#[derive(Debug)]
pub struct OneTask(pub mpsc::UnboundedSender<Task>);

impl Runtime for OneTask {
    fn new_timer(&self, at: Instant) -> Pin<Box<dyn AsyncTimer>> {
        TokioRuntime.new_timer(at)
    }

    fn spawn(&self, task: Task) {
        self.0.send(task).ok();
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
    }
}

/// Wakes one of the tasks.
struct Bell {
    has_rung: AtomicBool,
    /// Empty during a turn.
    sleeper: Arc<AtomicWaker>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.sleeper.wake();
    }
}

/// In its turn the endpoint takes a few dozen packets from the inbox, and then the connection works
/// through all of them. So the queue between the two never grows, and other tasks get the thread
/// between turns.
///
/// Tokio must not hear that the endpoint has woken the connection. It would take that for a yield,
/// and wake a second thread for each packet.
pub async fn take_turns(mut spawned: mpsc::UnboundedReceiver<Task>) {
    let sleeper = Arc::new(AtomicWaker::new());
    let mut tasks = Vec::new();
    poll_fn(|context| {
        sleeper.take();
        while let Poll::Ready(Some(task)) = spawned.poll_recv(context) {
            let bell = Bell {
                has_rung: true.into(),
                sleeper: sleeper.clone(),
            };
            tasks.push((task, Arc::new(bell)));
        }
        tasks.retain_mut(|(task, bell)| {
            if !bell.has_rung.swap(false, SeqCst) {
                return true;
            }
            let waker = Waker::from(bell.clone());
            task.as_mut()
                .poll(&mut Context::from_waker(&waker))
                .is_pending()
        });
        if tasks.is_empty() {
            return Poll::Ready(());
        }
        // In this order, so that a bell which rings meanwhile is either seen or heard.
        sleeper.register(context.waker());
        if tasks.iter().any(|(_, bell)| bell.has_rung.load(SeqCst)) {
            sleeper.wake();
        }
        Poll::Pending
    })
    .await;
}
