//! What one party may cost this worker, so that its flood delays nobody but itself.

use crate::wire::{Relayed, SiblingMessage};
use bulkhead_host::{Host, Sender, TokenBucket};
use bulkhead_primitives::{DeploymentId, Party, codec};
use bulkhead_protocol::{bidder::Reply, sheet::Refusal};
use bulkhead_records::askers;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

const REQUEST_BYTES: usize = 2 << 10;
/// An honest bidder seldom sends a sheet that is refused for good.
const REFUSAL_BYTES: usize = 16 << 10;
/// A bad signature spoils the check of every sheet that it is batched with.
const FORGERY_BYTES: usize = 4 << 20;
/// How much of one party's sheets may be waiting for their signatures to be checked, while the
/// common room lasts.
const UNCHECKED_BYTES: u32 = 8 << 20;
/// How many replies may wait for another, to share its packet.
const HELD_REPLIES_MAX: usize = 16;

/// A way to reach a party.
pub enum Outlet {
    Direct(Sender),
    /// A link from the sibling that the party is connected to.
    Sibling(Sender),
}

pub struct Account {
    pub deployment: DeploymentId,
    pub party: Party,
    pub allowance: TokenBucket,
    host: Host,
    outlets: Mutex<Vec<Outlet>>,
    /// See [`Self::tell_with_next`].
    held: Mutex<Vec<Bytes>>,
    unchecked: Semaphore,
    /// The room for unchecked sheets that all parties share.
    common_room: Arc<Semaphore>,
    /// Room for one request, however full the common room is.
    own_room: Arc<Semaphore>,
    /// The same for the sheets of open windows alone. The other room may be held by questions that take long.
    bidding_room: Arc<Semaphore>,
}

/// Some of a sender's room in a queue, given back when it is dropped.
pub struct Room {
    _permit: OwnedSemaphorePermit,
    /// So much of a party's room for unchecked sheets goes with it.
    unchecked: Option<(Arc<Account>, usize)>,
}

impl From<OwnedSemaphorePermit> for Room {
    fn from(permit: OwnedSemaphorePermit) -> Self {
        Self {
            _permit: permit,
            unchecked: None,
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        if let Some((account, bytes)) = &self.unchecked {
            account.unchecked.add_permits(*bytes);
        }
    }
}

impl Account {
    pub fn new(
        host: Host,
        deployment: DeploymentId,
        party: Party,
        common_room: Arc<Semaphore>,
    ) -> Self {
        Self {
            deployment,
            party,
            allowance: TokenBucket::default(),
            host,
            outlets: Mutex::default(),
            held: Mutex::default(),
            unchecked: Semaphore::new(UNCHECKED_BYTES as usize),
            common_room,
            own_room: Arc::new(Semaphore::new(1)),
            bidding_room: Arc::new(Semaphore::new(1)),
        }
    }

    pub fn add_outlet(&self, new: Outlet) {
        let mut outlets = self.outlets.lock();
        if !outlets
            .iter()
            .any(|outlet| outlet.sender().is_same(new.sender()))
        {
            outlets.retain(|outlet| !outlet.sender().is_closed());
            outlets.push(new);
        }
    }

    /// Ends the party's links to this worker. Those that still have its key will dial again.
    pub fn hang_up(&self) {
        for outlet in &*self.outlets.lock() {
            if let Outlet::Direct(link) = outlet {
                link.close();
            }
        }
    }

    /// How many links the party has open to this worker.
    pub fn direct_links(&self) -> u32 {
        let is_open =
            |outlet: &&Outlet| matches!(outlet, Outlet::Direct(link) if !link.is_closed());
        self.outlets.lock().iter().filter(is_open).count() as u32
    }

    pub fn charge(&self, bytes: usize) {
        self.allowance.charge(bytes, self.host.now());
    }

    pub fn charge_request(&self, frame: &[u8]) {
        self.charge(REQUEST_BYTES + frame.len());
    }

    pub fn debt(&self) -> Duration {
        self.allowance.debt(self.host.now())
    }

    /// It never waits for another party.
    pub async fn room(self: &Arc<Self>, bytes: u64) -> Option<Room> {
        let bytes = bytes.min(UNCHECKED_BYTES.into()) as u32;
        let own = self.unchecked.acquire_many(bytes).await.ok()?;
        let common = match self.common_room.clone().try_acquire_many_owned(bytes) {
            Ok(permit) => permit,
            Err(_) => self.own_room.clone().acquire_owned().await.ok()?,
        };
        Some(self.room_of(own, common))
    }

    /// For sheets of an open window. It waits for nothing but the party's earlier ones.
    pub async fn bidding_room(self: &Arc<Self>, bytes: u64) -> Option<Room> {
        tokio::select! {
            biased;
            room = self.room(bytes) => room,
            permit = self.bidding_room.clone().acquire_owned() => permit.ok().map(Room::from),
        }
    }

    pub fn try_room(self: &Arc<Self>, bytes: u64) -> Option<Room> {
        let bytes = bytes.min(UNCHECKED_BYTES.into()) as u32;
        let own = self.unchecked.try_acquire_many(bytes).ok()?;
        let common = self.common_room.clone().try_acquire_many_owned(bytes);
        let common = common
            .or_else(|_| self.own_room.clone().try_acquire_owned())
            .ok()?;
        Some(self.room_of(own, common))
    }

    fn room_of(self: &Arc<Self>, own: SemaphorePermit, common: OwnedSemaphorePermit) -> Room {
        let unchecked = Some((self.clone(), own.num_permits()));
        own.forget();
        Room {
            _permit: common,
            unchecked,
        }
    }

    /// Sends a reply on all of the party's links.
    pub fn tell(&self, reply: &Reply) {
        self.hold(reply);
        self.send_held(|link, frames| {
            for frame in frames {
                link.send(frame.clone());
            }
        });
    }

    /// The same, but written on this thread. It is for the small replies that each beat has many of.
    pub fn tell_now(&self, reply: &Reply) {
        self.hold(reply);
        self.send_held(|link, frames| link.send_now(frames.iter().cloned()));
    }

    /// For a reply that is of no use until some sheet is answered. It shares that answer's packet.
    pub fn tell_with_next(&self, reply: &Reply) {
        if self.held.lock().len() < HELD_REPLIES_MAX {
            self.hold(reply);
        } else {
            self.tell(reply);
        }
    }

    fn hold(&self, reply: &Reply) {
        if let Reply::Refused { sheets, reason } = reply {
            self.charge(match reason {
                Refusal::BadSignature => FORGERY_BYTES,
                Refusal::NotReady | Refusal::Late => 0,
                _ => REFUSAL_BYTES * sheets.len(),
            });
        }
        let frame = codec::encode(reply);
        self.charge(frame.len());
        self.held.lock().push(frame);
    }

    fn send_held(&self, send: impl Fn(&Sender, &[Bytes])) {
        let frames = std::mem::take(&mut *self.held.lock());
        for outlet in &*self.outlets.lock() {
            match outlet {
                Outlet::Direct(link) => send(link, &frames),
                Outlet::Sibling(link) => {
                    for frame in &frames {
                        link.send(codec::encode(&SiblingMessage::Relayed(Relayed {
                            deployment: self.deployment,
                            party: self.party,
                            frame: frame.clone(),
                        })));
                    }
                }
            }
        }
    }

    /// Sends a reply on the party's links to this worker, and not through any sibling.
    pub fn relay(&self, frame: &Bytes) {
        self.charge(frame.len());
        for outlet in &*self.outlets.lock() {
            if let Outlet::Direct(link) = outlet {
                link.send(frame.clone());
            }
        }
    }

    /// The same for replies that share one write, on this thread.
    pub fn relay_now(&self, frames: &[Bytes]) {
        self.charge(frames.iter().map(Bytes::len).sum());
        for outlet in &*self.outlets.lock() {
            if let Outlet::Direct(link) = outlet {
                link.send_now(frames.iter().cloned());
            }
        }
    }
}

impl Outlet {
    fn sender(&self) -> &Sender {
        let (Self::Direct(sender) | Self::Sibling(sender)) = self;
        sender
    }
}

impl askers::Account for Account {
    fn party(&self) -> Party {
        self.party
    }

    fn allowance(&self) -> &TokenBucket {
        &self.allowance
    }

    fn charge(&self, bytes: usize) {
        self.charge(bytes);
    }

    fn debt(&self) -> Duration {
        self.debt()
    }

    fn tell(&self, reply: &Reply) {
        self.tell(reply);
    }
}
