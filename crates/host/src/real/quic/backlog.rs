//! Back-pressure from a UDP socket's connections to the socket.
//!
//! `quinn` puts each packet into an unbounded queue for its connection's task. A peer that sends faster than that task
//! works, if only one packet over and over, would fill our memory. We cannot see those queues, but we do run the
//! tasks: a packet wakes its task, and the task's next poll empties its queue. So no queue holds more than what has
//! been read since the earliest wake that no finished poll has answered. When that is too much we stop reading, and
//! the kernel drops packets.

use futures::task::{ArcWake, AtomicWaker, waker_ref};
use parking_lot::Mutex;
use quinn::{
    AsyncTimer, AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller,
    udp::{RecvMeta, Transmit},
};
use std::{
    collections::BTreeMap,
    future::poll_fn,
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Instant,
};

/// A tenth of a second at a gigabit.
const BACKLOG_BYTES_MAX: u64 = 16 << 20;
/// What a packet takes in a queue, beyond its bytes.
const PACKET_OVERHEAD_BYTES: usize = 256;

/// Tokio, for one endpoint, with the backlog of its tasks bounded.
#[derive(Debug, Default)]
pub struct BoundedRuntime(Arc<Backlog>);

#[derive(Debug, Default)]
struct Backlog {
    counts: Mutex<Counts>,
    reader: AtomicWaker,
}

#[derive(Debug, Default)]
struct Counts {
    read_bytes: u64,
    /// How many wakes are unanswered, by how much had been read at the time.
    wakes: BTreeMap<u64, usize>,
}

impl Backlog {
    fn is_full(&self) -> bool {
        let counts = self.counts.lock();
        counts.wakes.keys().next().is_some_and(|earliest| counts.read_bytes - earliest > BACKLOG_BYTES_MAX)
    }
}

/// A wake that is unanswered until this is dropped.
struct Wake {
    backlog: Arc<Backlog>,
    read_bytes: u64,
}

impl Wake {
    fn now(backlog: &Arc<Backlog>) -> Self {
        let mut counts = backlog.counts.lock();
        let read_bytes = counts.read_bytes;
        *counts.wakes.entry(read_bytes).or_default() += 1;
        Self { backlog: backlog.clone(), read_bytes }
    }
}

impl Drop for Wake {
    fn drop(&mut self) {
        let mut counts = self.backlog.counts.lock();
        if let Some(wakes) = counts.wakes.get_mut(&self.read_bytes) {
            *wakes -= 1;
            if *wakes == 0 {
                counts.wakes.remove(&self.read_bytes);
            }
        }
        drop(counts);
        self.backlog.reader.wake();
    }
}

enum TaskState {
    Asleep,
    Woken(Wake),
    /// Its waker may outlive it, and nothing would answer a wake.
    Ended,
}

/// Stands between a task and whatever wakes it.
struct Watcher {
    backlog: Arc<Backlog>,
    state: Mutex<TaskState>,
    task: AtomicWaker,
}

impl ArcWake for Watcher {
    fn wake_by_ref(watcher: &Arc<Self>) {
        let mut state = watcher.state.lock();
        if matches!(*state, TaskState::Asleep) {
            *state = TaskState::Woken(Wake::now(&watcher.backlog));
        }
        drop(state);
        watcher.task.wake();
    }
}

/// The task's own handle on its watcher.
struct Watched(Arc<Watcher>);

impl Watched {
    fn poll(&self, task: Pin<&mut (dyn Future<Output = ()> + Send)>, context: &mut Context) -> Poll<()> {
        self.0.task.register(context.waker());
        // It is answered only once this poll has ended.
        let _wake = match std::mem::replace(&mut *self.0.state.lock(), TaskState::Asleep) {
            TaskState::Woken(wake) => wake,
            TaskState::Asleep | TaskState::Ended => Wake::now(&self.0.backlog),
        };
        task.poll(&mut Context::from_waker(&waker_ref(&self.0)))
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        *self.0.state.lock() = TaskState::Ended;
    }
}

impl Runtime for BoundedRuntime {
    fn new_timer(&self, at: Instant) -> Pin<Box<dyn AsyncTimer>> {
        TokioRuntime.new_timer(at)
    }

    fn spawn(&self, mut task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let state = Mutex::new(TaskState::Woken(Wake::now(&self.0)));
        let watched = Watched(Arc::new(Watcher { backlog: self.0.clone(), state, task: AtomicWaker::new() }));
        // Tokio would otherwise end a poll after 128 packets, with the queue not empty.
        tokio::spawn(tokio::task::unconstrained(poll_fn(move |context| {
            watched.poll(task.as_mut(), context)
        })));
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        Ok(Arc::new(BoundedSocket { socket: TokioRuntime.wrap_udp_socket(socket)?, backlog: self.0.clone() }))
    }
}

#[derive(Debug)]
struct BoundedSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    backlog: Arc<Backlog>,
}

impl AsyncUdpSocket for BoundedSocket {
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        messages: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        if self.backlog.is_full() {
            self.backlog.reader.register(context.waker());
            // The last wake may have been answered in between.
            if self.backlog.is_full() {
                return Poll::Pending;
            }
        }
        let count = ready!(self.socket.poll_recv(context, buffers, messages))?;
        let mut counts = self.backlog.counts.lock();
        for message in &messages[..count] {
            // The kernel hands over a run of packets as one message.
            let packets = message.len.div_ceil(message.stride.max(1));
            counts.read_bytes += (message.len + packets * PACKET_OVERHEAD_BYTES) as u64;
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.socket.try_send(transmit)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.socket.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    const PACKET_BYTES: usize = 60_000;

    #[tokio::test]
    async fn a_socket_is_not_read_far_ahead_of_a_task_that_has_not_had_its_turn() {
        let runtime = BoundedRuntime::default();
        let socket = runtime.wrap_udp_socket(UdpSocket::bind("127.0.0.2:0").unwrap()).unwrap();
        let flood = UdpSocket::bind("127.0.0.3:0").unwrap();
        flood.connect(socket.local_addr().unwrap()).unwrap();
        let mut buffer = vec![0; PACKET_BYTES];
        let mut read = |context: &mut Context| {
            socket.poll_recv(context, &mut [IoSliceMut::new(&mut buffer)], &mut [RecvMeta::default()])
        };
        flood.send(&[0; PACKET_BYTES]).unwrap();
        poll_fn(&mut read).await.unwrap();

        // This test has one thread, so the task cannot run until the next `await`.
        runtime.spawn(Box::pin(std::future::pending()));
        let mut read_bytes = 0;
        for _ in 0..1_000 {
            flood.send(&[0; PACKET_BYTES]).unwrap();
            if tokio::task::unconstrained(poll_fn(&mut read)).now_or_never().is_some() {
                read_bytes += PACKET_BYTES as u64;
            }
        }
        assert!(read_bytes.abs_diff(BACKLOG_BYTES_MAX) < 1 << 20, "{read_bytes}");
        poll_fn(&mut read).await.unwrap();
    }
}
