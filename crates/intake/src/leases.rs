//! What one window leaves for a later one to keep: rule Q8 of `docs/protocol/inputs.md`.

use crate::loans::{FIRST_BIDS, POSTINGS};
use bulkhead_primitives::Party;
use bulkhead_protocol::shards::Sharding;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// This keeps a message small, however many shards there are.
const PARTIES_A_PART: usize = 256;

/// What each party has used in a window, by kind of room.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leases(pub(crate) BTreeMap<Party, Vec<u32>>);

impl Leases {
    /// A party has one intake shard in each window, so to add the same twice changes nothing.
    pub fn add(&mut self, more: Self) {
        self.0.extend(more.0);
    }

    /// Cuts them into parts for a window with another number of shards. Each comes with its intake shard there.
    pub fn reshard(self, from: Sharding, to: Sharding) -> Vec<(u16, Self)> {
        let mut by_shard = BTreeMap::<u16, Vec<_>>::new();
        for (party, used) in self.0 {
            let parties = by_shard.entry(to.intake_shard(party).index()).or_default();
            parties.push((party, respread(used, from.count(), to.count())));
        }
        let mut parts = Vec::new();
        for (index, parties) in by_shard {
            for some in parties.chunks(PARTIES_A_PART) {
                parts.push((index, Self(some.iter().cloned().collect())));
            }
        }
        parts
    }
}

/// What the same sheets would use under another number of shards, if each shard's bids lie evenly over its auctions.
fn respread(mut used: Vec<u32>, from: u16, to: u16) -> Vec<u32> {
    used.resize(FIRST_BIDS + usize::from(from), 0);
    let bids = used.split_off(FIRST_BIDS);
    // A poster's terms take room in every shard, however many there are.
    let least = bids.iter().copied().min().unwrap_or(0);
    let terms = if used[POSTINGS] > 0 { least } else { 0 };
    // An auction's old and new shards are equal modulo this.
    let is_common = |divisor: &u16| from.is_multiple_of(*divisor) && to.is_multiple_of(*divisor);
    let divisor = (1..=from).rfind(is_common).unwrap_or(1);
    let share_of = |class: u16| {
        let sources = bids.iter().skip(class.into()).step_by(divisor.into());
        let sum = sources.fold(0, |sum: u32, it| sum.saturating_add(it - terms));
        terms.saturating_add(sum.div_ceil((to / divisor).into()))
    };
    let shares = Vec::from_iter((0..divisor).map(share_of));
    used.extend(shares.iter().cycle().take(to.into()));
    used
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bids_follow_their_auctions_and_terms_stay_in_every_shard() {
        assert_eq!(respread(vec![3, 0, 100], 1, 3), [3, 0, 34, 34, 34]);
        assert_eq!(respread(vec![3, 0, 10, 40], 2, 4), [3, 0, 5, 20, 5, 20]);
        assert_eq!(respread(vec![3, 0, 1, 2, 4], 4, 2), [3, 0, 5, 2]);
        assert_eq!(respread(vec![3, 16, 16], 1, 2), [3, 16, 16, 16]);
        assert_eq!(respread(vec![3, 16, 16, 20], 2, 1), [3, 16, 20]);
    }
}
