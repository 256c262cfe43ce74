//! How many QUIC connections a process has memory for. A link that finds no room stays on TCP until
//! there is some.
//!
//! A connection keeps its place until its memory is free. That can be long after its link has
//! ended, since QUIC lingers for three round trips, and the peer decides how long those seem. So
//! the links that we dial are counted too.
//!
//! There is no room for a peer whose path has just stalled (`pulse`), for a time that doubles. Only
//! the receiving end may know of a stall, so both ends remember. It is by the peer's key, so nobody
//! can keep another's links on TCP.

use super::{Profile, Side};
use crate::LinkKind;
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

/// Of each kind and in each direction: a link, and its successor.
const OPERATORS_CONNECTIONS_BY_DEFAULT: usize = 2;
/// What one operator's connections for one shard can make a worker hold.
const SHARD_BYTES_MAX: usize = Profile::Mpc.bytes_max(Side::Caller)
    + Profile::Mpc.bytes_max(Side::Listener)
    + Profile::Operator.bytes_max(Side::Caller)
    + Profile::Operator.bytes_max(Side::Listener);
// The worker's budgets state this figure.
const _: () = assert!(SHARD_BYTES_MAX == 124 << 20);

/// How long links stay on TCP after a first stall, which may only have been a pause of the peer's.
const PENALTY_MIN: Duration = Duration::from_secs(30);
const PENALTY_MAX: Duration = Duration::from_secs(3600);
/// A stall that comes this long after the last penalty has ended is a first one.
const FORGIVEN_AFTER: Duration = Duration::from_secs(600);

/// What one bidder may have with one operator: a link for each of so many workers, or fewer and some
/// that linger.
const BIDDERS_CALLS_MAX: usize = 16;

/// The peer, the link's kind, and our side of it. One process may speak for any number of bidders,
/// so a bidder that calls is named too.
type Owner = (PublicKey, &'static str, Side, Option<PublicKey>);

/// The means to keep one peer's links on TCP.
pub struct Penalty {
    room: Arc<Room>,
    peer: PublicKey,
}

impl Penalty {
    pub(super) fn impose(&self) {
        let now = Instant::now();
        let mut penalties = self.room.penalties.lock();
        penalties.retain(|_, (end, _)| now < *end + FORGIVEN_AFTER);
        let span = match penalties.get(&self.peer) {
            // All links on a path stall together.
            Some((end, _)) if now < *end => return,
            Some((_, span)) => PENALTY_MAX.min(*span * 2),
            None => PENALTY_MIN,
        };
        tracing::warn!(peer = %self.peer, ?span, "QUIC has stalled, so links stay on TCP");
        penalties.insert(self.peer.clone(), (now + span, span));
    }
}

pub struct Room {
    /// When each peer's latest penalty ends, and how long it is.
    penalties: Mutex<BTreeMap<PublicKey, (Instant, Duration)>>,
    of_owners: Mutex<BTreeMap<Owner, Arc<Semaphore>>>,
    of_bidders: Arc<Semaphore>,
    operators_connections_max: AtomicUsize,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            penalties: Mutex::default(),
            of_owners: Mutex::default(),
            of_bidders: Arc::new(Semaphore::new(0)),
            operators_connections_max: OPERATORS_CONNECTIONS_BY_DEFAULT.into(),
        }
    }
}

impl Room {
    /// All bidders share this much.
    pub fn add_for_bidders(&self, memory_bytes: usize) {
        self.of_bidders
            .add_permits(memory_bytes / Profile::Bidder.bytes_max(Side::Listener));
    }

    /// Each operator may have this much. It does not apply to one that has a connection already.
    pub fn set_for_each_operator(&self, memory_bytes: usize) {
        let connections_max = memory_bytes / SHARD_BYTES_MAX;
        self.operators_connections_max
            .store(connections_max, Relaxed);
    }

    pub fn penalty(self: &Arc<Self>, peer: &PublicKey) -> Penalty {
        Penalty {
            room: self.clone(),
            peer: peer.clone(),
        }
    }

    /// `None` unless the peer has a penalty now.
    fn end_of_penalty(&self, peer: &PublicKey) -> Option<Instant> {
        let (end, _) = *self.penalties.lock().get(peer)?;
        (Instant::now() < end).then_some(end)
    }

    /// `None` if the caller has to try again later.
    pub(super) fn take_for_caller(
        &self,
        peer: &PublicKey,
        kind: LinkKind,
    ) -> Option<Vec<OwnedSemaphorePermit>> {
        if self.end_of_penalty(peer).is_some() {
            return None;
        }
        let connections_max = if kind == LinkKind::Bidder {
            1
        } else {
            self.operators_connections_max.load(Relaxed)
        };
        let mut permits = vec![
            self.of_owner(
                (peer.clone(), kind.alpn(), Side::Listener, None),
                connections_max,
            )
            .try_acquire_owned()
            .ok()?,
        ];
        if kind == LinkKind::Bidder {
            permits.push(self.of_bidders.clone().try_acquire_owned().ok()?);
        }
        Some(permits)
    }

    /// Waits until we may call this peer under our `own` key.
    pub async fn take_for_call(
        &self,
        own: &PublicKey,
        peer: &PublicKey,
        kind: LinkKind,
    ) -> Vec<OwnedSemaphorePermit> {
        while let Some(end) = self.end_of_penalty(peer) {
            sleep_until(end).await;
        }
        let (bidder, connections_max) = if kind == LinkKind::Bidder {
            (Some(own.clone()), BIDDERS_CALLS_MAX)
        } else {
            (None, self.operators_connections_max.load(Relaxed))
        };
        let owner = (peer.clone(), kind.alpn(), Side::Caller, bidder);
        Vec::from_iter(self.of_owner(owner, connections_max).acquire_owned().await)
    }

    fn of_owner(&self, owner: Owner, connections_max: usize) -> Arc<Semaphore> {
        let mut of_owners = self.of_owners.lock();
        // Owners that have no connection any more.
        of_owners.retain(|_, room| Arc::strong_count(room) > 1);
        let all_free = || Arc::new(Semaphore::new(connections_max));
        of_owners.entry(owner).or_insert_with(all_free).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::SecretKey;
    use futures::FutureExt;

    #[test]
    fn an_operator_gets_no_connections_that_could_hold_more_than_its_memory() {
        let peer = SecretKey::from_seed(&[0; 32]).public().clone();
        for (memory_mib, connections) in [(64, 0), (128, 1), (1024, 8)] {
            let room = Room::default();
            room.set_for_each_operator(memory_mib << 20);
            let call = |_| room.take_for_caller(&peer, LinkKind::Mpc);
            let held: Vec<_> = (0..100).map_while(call).collect();
            assert_eq!(held.len(), connections, "{memory_mib} MiB");
        }
    }

    /// A connection holds its permits for as long as it lingers.
    #[test]
    fn one_operator_can_make_only_so_many_of_a_bidders_connections_linger() {
        let [bidder, other_bidder, cheater, honest] =
            [0, 1, 2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]).public().clone());
        let room = Room::default();
        let call = |own, peer| {
            room.take_for_call(own, peer, LinkKind::Bidder)
                .now_or_never()
        };
        let mut lingering: Vec<_> = (0..1000).map_while(|_| call(&bidder, &cheater)).collect();
        assert_eq!(lingering.len(), BIDDERS_CALLS_MAX);
        assert!(call(&bidder, &honest).is_some() && call(&other_bidder, &cheater).is_some());
        lingering.pop();
        assert!(call(&bidder, &cheater).is_some());
    }
}
