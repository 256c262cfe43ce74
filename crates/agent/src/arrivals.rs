//! Requests for the same slot are signed in the order in which they came.
//!
//! The bid that is signed last has the highest version, and counts. Before signing, a request may
//! wait for the operators, and nothing says which of two such waits ends first.

use bulkhead_primitives::AuctionId;
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::watch;

/// A round, an input, an auction, and one of the party's slots there.
pub type SlotId = (u64, u8, AuctionId, u8);

/// The requests that may still be signed, by rising number. `None` until a request's rows are read.
type Unsigned = BTreeMap<u64, Option<BTreeSet<SlotId>>>;

#[derive(Default)]
pub struct Arrivals(watch::Sender<Unsigned>);

/// One request's place in the order. Drop it once the request is signed, or never will be.
pub struct Arrival {
    unsigned: watch::Sender<Unsigned>,
    number: u64,
}

impl Arrivals {
    /// Call this before the request waits for anything.
    pub fn add(&self) -> Arrival {
        let mut number = 0;
        // No request waits for a later one, so none is woken.
        self.0.send_if_modified(|unsigned| {
            number = unsigned.last_key_value().map_or(0, |(last, _)| last + 1);
            unsigned.insert(number, None);
            false
        });
        Arrival {
            unsigned: self.0.clone(),
            number,
        }
    }
}

impl Arrival {
    /// From now on it holds up only the requests that share one of these slots.
    pub fn set_slots(&self, slots: BTreeSet<SlotId>) {
        self.unsigned.send_modify(|unsigned| {
            unsigned.insert(self.number, Some(slots));
        });
    }

    /// Waits until no earlier request can still be signed in one of our slots.
    pub async fn turn(&self) {
        let is_next = |unsigned: &Unsigned| {
            let ours = &unsigned[&self.number];
            let mut earlier = unsigned.range(..self.number);
            earlier.all(|(_, theirs)| match (ours, theirs) {
                (Some(ours), Some(theirs)) => ours.is_disjoint(theirs),
                _ => false,
            })
        };
        // We hold a sender, so this cannot fail.
        self.unsigned.subscribe().wait_for(is_next).await.ok();
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.unsigned.send_modify(|unsigned| {
            unsigned.remove(&self.number);
        });
    }
}
