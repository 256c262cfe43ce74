//! The bounded queue between those who send and the one task that writes.

use crate::{
    Charge, Host,
    backend::{Tcp, Writer},
    link_budget::Share,
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, MaybeDone, maybe_done},
    task::AtomicWaker,
};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, OnceLock, Weak, atomic::Ordering},
    task::{Context, Poll, Waker, ready},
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

/// The work of the task that writes. A sender may do some of it, and so spare that task a wake-up.
struct Writing {
    work: MaybeDone<BoxFuture<'static, io::Result<()>>>,
    task: Waker,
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
    writing: Weak<Mutex<Writing>>,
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
        // Without its waker the task that writes sleeps on. If that is gone, it is awake or waits for the peer.
        let writer = self.0.filled.take();
        for frame in frames {
            self.send(frame);
        }
        let Some(writer) = writer else { return };
        let writing = self.0.queue.lock().writing.upgrade();
        let Some(mut writing) = writing.as_ref().and_then(|it| it.try_lock()) else {
            return writer.wake();
        };
        let Writing { work, task } = &mut *writing;
        // Tokio would otherwise call every socket full once our task has written to a few.
        let mut work = tokio::task::unconstrained(work);
        if work.poll_unpin(&mut Context::from_waker(task)).is_ready() {
            task.wake_by_ref();
        }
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
    pub(crate) async fn drain_into(
        &self,
        mut writer: Box<dyn Writer>,
        host: &Host,
    ) -> io::Result<()> {
        let outbox = self.clone();
        let host = host.clone();
        let work = async move { outbox.keep_writing(&mut *writer, &host).await };
        let writing = Arc::new(Mutex::new(Writing {
            work: maybe_done(work.boxed()),
            task: Waker::noop().clone(),
        }));
        self.0.queue.lock().writing = Arc::downgrade(&writing);
        poll_fn(|context| {
            let Writing { work, task } = &mut *writing.lock();
            task.clone_from(context.waker());
            ready!(work.poll_unpin(context));
            // A sender on another thread may still poll it, which an emptied one answers with a panic.
            let mut ended = std::mem::replace(work, MaybeDone::Done(Ok(())));
            Poll::Ready(Pin::new(&mut ended).take_output().unwrap_or(Ok(())))
        })
        .await
    }

    async fn keep_writing(&self, writer: &mut dyn Writer, host: &Host) -> io::Result<()> {
        loop {
            self.holding(|_| 1).await;
            let (expected, timeout) = self.0.queue.lock().gathering;
            if expected > 1 {
                host.timeout(timeout, self.holding(|queue| queue.gathering.0))
                    .await;
            }
            let (frames, charge) = self.take_charged();
            if frames.is_empty() {
                return writer.finish().await;
            }
            let bytes: usize = frames.iter().map(Bytes::len).sum();
            let buffers = self.charge(2 * bytes.min(WRITE_BUFFER_BYTES));
            writer.write(frames).await?;
            drop((charge, buffers));
            host.shared
                .sent_bytes
                .fetch_add(bytes as u64, Ordering::Relaxed);
            let spacing = self.0.queue.lock().spacing;
            if !spacing.is_zero() {
                host.sleep(spacing).await;
            }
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

    #[test]
    fn a_sender_may_come_to_the_writers_work_just_after_its_end() {
        struct Sink;
        impl Writer for Sink {
            fn write(&mut self, _: Vec<Bytes>) -> crate::backend::Attempt<'_, ()> {
                Box::pin(async { Ok(()) })
            }
        }
        let runtime = crate::real::Runtime::new(Default::default()).unwrap();
        let host = runtime.host_without_disk();
        let sender = Sender::new(1024);
        let mut draining = sender.drain_into(Box::new(Sink), &host).boxed();
        assert!((&mut draining).now_or_never().is_none());
        // Another thread is so far into `send_now` when the link ends.
        let waker = sender.0.filled.take().unwrap();
        let _writing = sender.0.queue.lock().writing.upgrade().unwrap();
        sender.close();
        assert!(
            draining
                .now_or_never()
                .is_some_and(|outcome| outcome.is_ok())
        );
        sender.0.filled.register(&waker);
        sender.send_now([Bytes::from_static(b"vote")]);
        assert_eq!(sender.unwritten_bytes(), 0);
    }
}
