//! Many links that one task reads, when it chooses to.
//!
//! What comes on a link in the set waits in the kernel and wakes no thread, unless the owner is
//! [waiting](LinkSet::until_ready) for it.

use crate::{Receiver, backend::Poller};
use bytes::Bytes;
use futures::{FutureExt, task::AtomicWaker};
use parking_lot::Mutex;
use std::{
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

/// Each link has an `Item`, which is whatever the owner knows about it.
pub struct LinkSet<Item> {
    members: Vec<Option<Member<Item>>>,
    vacant: Vec<Slot>,
    ready: Arc<ReadyList>,
    poller: Poller,
}

/// Names a link for as long as it is in the set. After that it may name another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slot(usize);

pub struct Member<Item> {
    pub item: Item,
    receiver: Receiver,
    flag: Arc<Flag>,
    waker: Waker,
}

#[derive(Default)]
struct ReadyList {
    slots: Mutex<Vec<Slot>>,
    owner: AtomicWaker,
}

/// A link's waker.
struct Flag {
    slot: Slot,
    is_listed: AtomicBool,
    ready: Arc<ReadyList>,
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        if !self.is_listed.swap(true, SeqCst) {
            self.ready.slots.lock().push(self.slot);
            self.ready.owner.wake();
        }
    }
}

impl<Item> Default for LinkSet<Item> {
    fn default() -> Self {
        Self {
            members: Vec::new(),
            vacant: Vec::new(),
            ready: Arc::default(),
            poller: Poller::default(),
        }
    }
}

impl<Item> LinkSet<Item> {
    /// The link counts as ready.
    pub fn insert(&mut self, mut receiver: Receiver, item: Item) {
        let slot = self.vacant.pop().unwrap_or_else(|| {
            self.members.push(None);
            Slot(self.members.len() - 1)
        });
        receiver.watch_with(Some(&self.poller));
        let flag = Arc::new(Flag {
            slot,
            is_listed: AtomicBool::new(false),
            ready: self.ready.clone(),
        });
        let waker = Waker::from(flag.clone());
        receiver.wake_at_close(&waker);
        waker.wake_by_ref();
        self.members[slot.0] = Some(Member {
            item,
            receiver,
            flag,
            waker,
        });
    }

    /// From now on the link wakes its reader again.
    pub fn remove(&mut self, slot: Slot) -> Option<(Receiver, Item)> {
        let mut member = self.members.get_mut(slot.0)?.take()?;
        self.vacant.push(slot);
        member.receiver.watch_with(None);
        Some((member.receiver, member.item))
    }

    pub fn get(&mut self, slot: Slot) -> Option<&mut Member<Item>> {
        self.members.get_mut(slot.0)?.as_mut()
    }

    /// The links that may have a frame, or have ended. The caller must read each until it has no
    /// more, or remove it, or else it is not listed again.
    pub fn take_ready(&mut self) -> Vec<Slot> {
        self.ready.owner.take();
        self.poller.collect();
        let slots = std::mem::take(&mut *self.ready.slots.lock());
        for slot in &slots {
            if let Some(member) = self.get(*slot) {
                member.flag.is_listed.store(false, SeqCst);
            }
        }
        slots
    }

    /// Waits until [`Self::take_ready`] may have something. Cancelling this loses nothing.
    pub async fn until_ready(&mut self) {
        let Self { ready, poller, .. } = self;
        poll_fn(|context| {
            ready.owner.register(context.waker());
            if ready.slots.lock().is_empty() {
                poller.poll_news(context)
            } else {
                Poll::Ready(())
            }
        })
        .await;
    }
}

impl<Item> Member<Item> {
    /// The next frame, or `None` if the link has ended or was closed. After `Pending` the link is
    /// listed again once more has come.
    pub fn try_recv(&mut self) -> Poll<Option<Bytes>> {
        if self.receiver.is_closed() {
            return Poll::Ready(None);
        }
        // Tokio would otherwise call every socket empty once the task has read a few.
        let mut frame = tokio::task::unconstrained(poll_fn(|it| self.receiver.poll_recv(it)));
        frame.poll_unpin(&mut Context::from_waker(&self.waker))
    }

    /// See [`Receiver::least_age`].
    pub fn least_age(&self) -> Duration {
        self.receiver.least_age()
    }

    /// See [`Receiver::can_wait`].
    pub fn can_wait(&self) -> bool {
        self.receiver.can_wait()
    }
}
