//! The bounded queue between those who send and the one task that writes.
//!
//! While that task has nothing to do it leaves its writer with the queue. A sender may then write by itself, and so
//! spare the task a wake-up.

use crate::{
    Charge, Host,
    backend::{Tcp, Writer},
    link_budget::Share,
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    io,
    sync::{Arc, OnceLock, atomic::Ordering},
    task::{Context, Poll, Waker},
    time::Duration,
};
use tokio::sync::Notify;

/// What a queued frame costs beyond its bytes, so that empty ones are limited too.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 32;

/// A write that waits holds up to so much once more as plaintext, and once as ciphertext.
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// The sending end of a link. Clones share one queue.
#[derive(Clone)]
pub struct Sender(Arc<Outbox>);

#[derive(Default)]
struct Outbox {
    queue: Mutex<Queue>,
    bytes_max: usize,
    filled: AtomicWaker,
    drained: Notify,
    /// Apart from `drained`, or every write would wake those who only wait for the link's end.
    ended: Notify,
    /// Set once the link counts against a budget.
    share: OnceLock<Arc<Share>>,
    /// The link's place in a [`LinkSet`](crate::LinkSet), if it has one.
    at_close: AtomicWaker,
    tcp: OnceLock<Box<dyn Tcp>>,
}

/// A connection's writer, and the host that counts its bytes.
struct Output {
    writer: Box<dyn Writer>,
    host: Host,
}

type Write = BoxFuture<'static, io::Result<Output>>;

/// The writer, while neither its task nor a sender has it.
enum Parked {
    Idle(Output),
    /// A sender has begun a write of so many bytes, which the task must finish.
    Writing(Write, usize),
}

/// One connection's use of the queue. The next may begin before the last has ended.
struct Turn<'a> {
    outbox: &'a Sender,
    number: u64,
}

#[derive(Default)]
struct Queue {
    frames: Vec<Bytes>,
    bytes: usize,
    charge: Charge,
    closed: bool,
    aborted: bool,
    taken: u64,
    /// The next write waits until it has this many frames, or the first has waited this long.
    gathering: (usize, Duration),
    spacing: Duration,
    parked: Option<Parked>,
    /// The number of the present [`Turn`].
    turn: u64,
}

enum Refusal {
    Full(Bytes),
    Closed,
}

impl Sender {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self(Arc::new(Outbox {
            bytes_max,
            ..Outbox::default()
        }))
    }

    /// Queues a frame. If the queue is full or the link is closed, drops it and returns false.
    pub fn send(&self, frame: Bytes) -> bool {
        self.push(frame).is_ok()
    }

    /// Like [`Self::send`], but writes the frames on this thread, together, as far as that takes no waiting.
    pub fn send_now(&self, frames: impl IntoIterator<Item = Bytes>) {
        let frames = Vec::from_iter(frames);
        if frames.is_empty() {
            return;
        }
        let Some((output, turn)) = self.borrow_output(frames.len()) else {
            for frame in frames {
                self.send(frame);
            }
            return;
        };
        let bytes = frames.iter().map(Bytes::len).sum();
        let mut write = output.write(frames).boxed();
        // Tokio would otherwise call every socket full once our task has written to a few.
        let mut unlimited = tokio::task::unconstrained(&mut write);
        let parked = match unlimited.poll_unpin(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(output)) => Parked::Idle(output),
            Poll::Ready(failure) => Parked::Writing(async { failure }.boxed(), 0),
            Poll::Pending => Parked::Writing(write, bytes),
        };
        if self.park(parked, turn) {
            self.0.filled.wake();
        }
    }

    /// `None` unless so many frames may be written this moment.
    fn borrow_output(&self, frames: usize) -> Option<(Output, u64)> {
        let mut queue = self.0.queue.lock();
        let must_wait = queue.gathering.0 > frames || !queue.spacing.is_zero();
        if queue.closed || !queue.frames.is_empty() || must_wait {
            return None;
        }
        let is_idle = |parked: &mut Parked| matches!(parked, Parked::Idle(_));
        let Parked::Idle(output) = queue.parked.take_if(is_idle)? else {
            return None;
        };
        queue.gathering.0 = 0;
        queue.taken += frames as u64;
        Some((output, queue.turn))
    }

    /// Says whether the task has work. A writer whose turn is over is dropped.
    fn park(&self, parked: Parked, turn: u64) -> bool {
        let mut queue = self.0.queue.lock();
        if queue.turn != turn {
            return false;
        }
        queue.parked = Some(parked);
        queue.has_work()
    }

    /// Queues a frame once there is room, for streaming much to one peer at that peer's own pace.
    /// Returns false if the link is closed.
    pub async fn send_when_ready(&self, mut frame: Bytes) -> bool {
        loop {
            let drained = self.0.drained.notified();
            match self.push(frame) {
                Ok(()) => return true,
                Err(Refusal::Closed) => return false,
                Err(Refusal::Full(returned)) => frame = returned,
            }
            drained.await;
        }
    }

    /// Waits until no more than so much waits to be written, or the link is closed. It is for a use
    /// that should hold less in memory than its link's queue would take.
    pub async fn until_drained_to(&self, bytes: usize) {
        loop {
            let drained = self.0.drained.notified();
            if self.unwritten_bytes() <= bytes || self.is_closed() {
                return;
            }
            drained.await;
        }
    }

    /// Says that so many frames are about to come, so that they share a write, and most likely a
    /// packet. No frame waits longer than `timeout` for the rest.
    pub fn expect(&self, frames: usize, timeout: Duration) {
        let mut queue = self.0.queue.lock();
        queue.gathering = (queue.gathering.0.max(queue.frames.len()) + frames, timeout);
    }

    /// Keeps writes at least this far apart. A frame that comes alone does not wait.
    pub fn space_writes(&self, spacing: Duration) {
        self.0.queue.lock().spacing = spacing;
    }

    /// Whether the two are ends of one link.
    pub fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// How much waits to be written.
    pub fn unwritten_bytes(&self) -> usize {
        self.0.queue.lock().bytes
    }

    /// Whether nothing that is sent will ever arrive.
    pub fn is_closed(&self) -> bool {
        self.0.queue.lock().closed
    }

    /// Whether no packet that we have sent is overdue at the peer's machine. Its kernel acknowledges them
    /// however busy the peer is, so this tells a slow peer from one that is gone, and costs it nothing.
    /// False if that is not known, as in a browser or on a link that the peer has dialled.
    pub fn is_acknowledged(&self) -> bool {
        self.0.tcp.get().is_some_and(|tcp| tcp.is_acknowledged())
    }

    /// Sends one TCP keep-alive, of which the peer's process never hears. A machine that has forgotten the link
    /// resets it, and one that is gone leaves it [unacknowledged](Self::is_acknowledged). Unlike a frame, it does not
    /// make TCP back off. False if none can be sent: wherever acknowledgements are not known.
    pub fn send_keep_alive(&self) -> bool {
        self.0.tcp.get().is_some_and(|tcp| tcp.send_keep_alive())
    }

    pub(crate) fn set_tcp(&self, tcp: Box<dyn Tcp>) {
        self.0.tcp.set(tcp).ok();
    }

    /// Takes no more frames. Those already queued are still written, if the peer is quick about it.
    pub fn close(&self) {
        self.0.queue.lock().closed = true;
        self.0.filled.wake();
        self.0.at_close.wake();
        self.0.drained.notify_waiters();
        self.0.ended.notify_waiters();
    }

    /// Closes the link, and writes nothing more.
    pub(crate) fn abort(&self) {
        self.0.queue.lock().aborted = true;
        self.close();
    }

    /// Ends once a [`LinkBudget`](crate::LinkBudget) has ended the link. Whoever serves it should
    /// then let go of all that it holds for it.
    pub async fn aborted(&self) {
        loop {
            let changed = self.0.ended.notified();
            if self.0.queue.lock().aborted {
                return;
            }
            changed.await;
        }
    }

    /// For memory that is held on behalf of this link. It counts nothing unless the link has joined
    /// a budget.
    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = self.0.share.get().map(Share::charge).unwrap_or_default();
        charge.set(bytes);
        charge
    }

    pub(crate) fn wake_at_close(&self, waker: &Waker) {
        self.0.at_close.register(waker);
    }

    pub(crate) fn set_share(&self, share: Share) {
        self.0.share.set(Arc::new(share)).ok();
    }

    /// For the task that writes, when it ends.
    pub(crate) fn leave_budget(&self) {
        if let Some(share) = self.0.share.get() {
            share.leave(self);
        }
    }

    fn push(&self, frame: Bytes) -> Result<(), Refusal> {
        // A charge may end links, so it is made before the lock is taken, and dropped after it is
        // let go.
        let mut charge = self.charge(frame.len() + FRAME_OVERHEAD_BYTES);
        let mut queue = self.0.queue.lock();
        if queue.closed {
            return Err(Refusal::Closed);
        }
        let was_empty = queue.frames.is_empty();
        let bytes = queue.bytes + frame.len() + FRAME_OVERHEAD_BYTES;
        if bytes > self.0.bytes_max && !was_empty {
            return Err(Refusal::Full(frame));
        }
        queue.bytes = bytes;
        queue.charge.absorb(&mut charge);
        queue.frames.push(frame);
        let is_gathered = queue.frames.len() == queue.gathering.0;
        drop(queue);
        if was_empty || is_gathered {
            self.0.filled.wake();
        }
        Ok(())
    }

    /// Empties the queue.
    pub(crate) fn take(&self) -> Vec<Bytes> {
        self.take_charged().0
    }

    fn take_charged(&self) -> (Vec<Bytes>, Charge) {
        let mut queue = self.0.queue.lock();
        let charge = std::mem::take(&mut queue.charge);
        queue.bytes = 0;
        queue.gathering.0 = 0;
        let frames = std::mem::take(&mut queue.frames);
        queue.taken += frames.len() as u64;
        drop(queue);
        self.0.drained.notify_waiters();
        (frames, charge)
    }

    pub(crate) fn frames_taken(&self) -> u64 {
        self.0.queue.lock().taken
    }

    pub(crate) async fn closed(&self) {
        loop {
            let changed = self.0.ended.notified();
            if self.is_closed() {
                return;
            }
            changed.await;
        }
    }

    /// For the one task that writes, or that dials while none does.
    pub(crate) async fn filled(&self) {
        self.holding(|_| 1).await;
    }

    /// For the one task that writes.
    async fn holding(&self, frames: impl Fn(&Queue) -> usize) {
        poll_fn(|context| {
            self.0.filled.register(context.waker());
            let queue = self.0.queue.lock();
            if queue.frames.len() < frames(&queue) && !queue.closed {
                Poll::Pending
            } else {
                Poll::Ready(())
            }
        })
        .await
    }

    /// Writes all that is queued, in as few writes as it can, until the queue is closed and empty.
    pub(crate) async fn drain_into(&self, writer: Box<dyn Writer>, host: &Host) -> io::Result<()> {
        let turn = Turn::begin(self);
        let mut output = Output {
            writer,
            host: host.clone(),
        };
        loop {
            self.park(Parked::Idle(output), turn.number);
            output = match turn.until_work().await {
                Parked::Idle(output) => output,
                Parked::Writing(write, bytes) => {
                    let _held = self.charge(bytes + buffer_bytes(bytes));
                    output = write.await?;
                    continue;
                }
            };
            let (expected, timeout) = self.0.queue.lock().gathering;
            if expected > 1 {
                host.timeout(timeout, self.holding(|queue| queue.gathering.0))
                    .await;
            }
            let (frames, charge) = self.take_charged();
            if frames.is_empty() {
                return output.writer.finish().await;
            }
            let buffers = self.charge(buffer_bytes(frames.iter().map(Bytes::len).sum()));
            output = output.write(frames).await?;
            drop((charge, buffers));
            let spacing = self.0.queue.lock().spacing;
            if !spacing.is_zero() {
                host.sleep(spacing).await;
            }
        }
    }
}

fn buffer_bytes(frames_bytes: usize) -> usize {
    2 * frames_bytes.min(WRITE_BUFFER_BYTES)
}

impl Queue {
    fn has_work(&self) -> bool {
        self.closed || !self.frames.is_empty() || matches!(self.parked, Some(Parked::Writing(..)))
    }
}

impl Output {
    async fn write(mut self, frames: Vec<Bytes>) -> io::Result<Self> {
        let bytes: usize = frames.iter().map(Bytes::len).sum();
        self.writer.write(frames).await?;
        let sent_bytes = &self.host.shared.sent_bytes;
        sent_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        Ok(self)
    }
}

impl<'a> Turn<'a> {
    fn begin(outbox: &'a Sender) -> Self {
        let mut queue = outbox.0.queue.lock();
        queue.turn += 1;
        let number = queue.turn;
        let earlier = queue.parked.take();
        // A writer is dropped under no lock.
        drop(queue);
        drop(earlier);
        Self { outbox, number }
    }

    /// Takes the writer back once there is something to write, and no sender has it.
    async fn until_work(&self) -> Parked {
        let outbox = &self.outbox.0;
        poll_fn(|context| {
            let mut queue = outbox.queue.lock();
            if queue.turn != self.number {
                return Poll::Pending;
            }
            outbox.filled.register(context.waker());
            let has_work = queue.has_work();
            let parked = queue.parked.take_if(|_| has_work);
            parked.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut queue = self.outbox.0.queue.lock();
        if queue.turn == self.number {
            queue.turn += 1;
            let parked = queue.parked.take();
            drop(queue);
            drop(parked);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{FutureExt, task::ArcWake};
    use std::{sync::atomic::AtomicUsize, task::Context};

    #[derive(Default)]
    struct Wakes(AtomicUsize);

    impl ArcWake for Wakes {
        fn wake_by_ref(wakes: &Arc<Self>) {
            wakes.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    #[test]
    fn a_wait_for_a_short_queue_ends_with_a_write_or_with_the_link() {
        let endings: [fn(&Sender); 2] = [|sender| drop(sender.take()), Sender::close];
        for end in endings {
            let sender = Sender::new(1024);
            sender.send(Bytes::from_static(b"page"));
            assert!(sender.until_drained_to(512).now_or_never().is_some());
            let mut waiting = sender.until_drained_to(1).boxed();
            assert!((&mut waiting).now_or_never().is_none());
            end(&sender);
            assert!(waiting.now_or_never().is_some());
        }
    }

    #[test]
    fn a_write_does_not_wake_those_who_wait_for_the_end_of_the_link() {
        let sender = Sender::new(1024);
        let wakes = Arc::new(Wakes::default());
        let waker = futures::task::waker(wakes.clone());
        let mut context = Context::from_waker(&waker);
        let mut end = futures::future::join(sender.closed(), sender.aborted()).boxed();
        assert!(end.poll_unpin(&mut context).is_pending());

        sender.send(Bytes::from_static(b"receipt"));
        assert_eq!(sender.take().len(), 1);
        assert_eq!(wakes.0.load(Ordering::Relaxed), 0);

        sender.abort();
        assert_ne!(wakes.0.load(Ordering::Relaxed), 0);
        assert!(end.poll_unpin(&mut context).is_ready());
    }

    /// Calls `meanwhile` in each write, which then waits once if its first frame says so.
    struct Recorder {
        written: Arc<Mutex<Vec<Bytes>>>,
        meanwhile: Box<dyn FnMut() + Send>,
    }

    impl Writer for Recorder {
        fn write(&mut self, frames: Vec<Bytes>) -> crate::backend::Attempt<'_, ()> {
            Box::pin(async move {
                (self.meanwhile)();
                if frames[0] == "wait" {
                    futures::pending!();
                }
                self.written.lock().extend(frames);
                Ok(())
            })
        }
    }

    type Draining = BoxFuture<'static, io::Result<()>>;

    fn drain(
        sender: &Sender,
        meanwhile: impl FnMut() + Send + 'static,
    ) -> (Draining, Arc<Mutex<Vec<Bytes>>>) {
        let runtime = crate::real::Runtime::new(Default::default()).unwrap();
        let written = Arc::<Mutex<Vec<Bytes>>>::default();
        let writer = Box::new(Recorder {
            written: written.clone(),
            meanwhile: Box::new(meanwhile),
        });
        let (sender, host) = (sender.clone(), runtime.host_without_disk());
        let mut draining = async move { sender.drain_into(writer, &host).await }.boxed();
        assert!((&mut draining).now_or_never().is_none());
        (draining, written)
    }

    #[test]
    fn the_task_is_woken_only_for_a_write_that_waits_and_no_frame_overtakes_that() {
        let sender = Sender::new(1024);
        let (mut draining, written) = drain(&sender, || ());
        let wakes = Arc::new(Wakes::default());
        let waker = futures::task::waker(wakes.clone());
        let mut context = Context::from_waker(&waker);
        assert!(draining.poll_unpin(&mut context).is_pending());

        sender.send_now(["first".into()]);
        assert_eq!(*written.lock(), ["first"]);
        assert_eq!(wakes.0.load(Ordering::Relaxed), 0);

        sender.send_now(["wait".into()]);
        assert_eq!(wakes.0.load(Ordering::Relaxed), 1);
        sender.send_now(["last".into()]);
        assert!(draining.poll_unpin(&mut context).is_pending());
        assert_eq!(*written.lock(), ["first", "wait", "last"]);
    }

    #[test]
    fn a_sender_that_is_writing_when_the_connection_ends_lets_go_of_its_writer() {
        let sender = Sender::new(1024);
        let task = Arc::new(Mutex::new(None));
        let ending = task.clone();
        let (draining, written) = drain(&sender, move || drop(ending.lock().take()));
        *task.lock() = Some(draining);
        sender.send_now(["last".into()]);
        assert_eq!(Arc::strong_count(&written), 1);

        let (_draining, written) = drain(&sender, || ());
        sender.send_now(["anew".into()]);
        assert_eq!(*written.lock(), ["anew"]);
    }
}
