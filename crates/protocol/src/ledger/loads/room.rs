//! How many loads a party may hold, and which of those that are due get to run: rules D7 and D8.

use crate::{
    ledger::Deployment,
    limits::QUOTAS_MAX,
    load::{LOADS_A_POSTING, LiveLoad, ReportedRow},
};
use bulkhead_primitives::Party;
use std::collections::BTreeMap;

/// One party may borrow this part of the pool's loads at most.
const BORROWERS_MIN: u64 = 4;

/// Whether the load takes some of its poster's room in the listing of this round.
pub(super) fn takes_room(live: &LiveLoad, round: u64) -> bool {
    live.load.rests() && live.next_run().is_some() && round <= live.load.span.last_round
}

impl Deployment {
    /// How many loads that rest a party may always hold, by its quota of this round.
    pub fn own_loads_max(&self, party: Party, round: u64) -> u64 {
        let quota = self.admission(party).and_then(|it| it.quota(round));
        LOADS_A_POSTING.saturating_mul(quota.map_or(0, |it| self.counted_postings(it, round)))
    }

    /// The same, with all that it could borrow.
    pub fn loads_max(&self, party: Party, round: u64) -> u64 {
        let own = self.own_loads_max(party, round);
        let ceiling = self.ceiling(party, round).map_or(0, |it| it.postings);
        let with_loan = own.saturating_add(self.pool_loads(round) / BORROWERS_MIN);
        with_loan.min(ceiling.saturating_mul(LOADS_A_POSTING))
    }

    /// How many loads all parties together may hold beyond their quotas.
    pub(super) fn pool_loads(&self, round: u64) -> u64 {
        let shards = u64::from(self.sharding(round).count());
        (self.pool(round).postings).saturating_mul(shards * LOADS_A_POSTING)
    }

    /// How many cancellations an operator takes of a party in one window of an open round, beside one
    /// for each load that it posts there. They are enough for all its loads, and only grow with the log.
    pub fn cancellations_max(&self, party: Party, round: u64) -> u64 {
        let borrowed_in = |round| self.loads_of(round)?.borrowed.get(&party).copied();
        let borrowed = borrowed_in(round).max(borrowed_in(round.saturating_sub(1)));
        self.own_loads_max(party, round)
            .saturating_add(borrowed.unwrap_or(0))
    }

    /// How many runs the capacity has kept for a party in the round after this one, in which it has
    /// sent these rows.
    pub(super) fn share_of_runs(&self, party: Party, round: u64, rows: &[ReportedRow]) -> u64 {
        let quota = self.admission(party).and_then(|it| it.quota(round));
        let quota = quota.map_or(0, |quota| quota.postings);
        let posts = || rows.iter().filter_map(|row| row.post.as_ref());
        // The capacity pays for all that one window can have, loans included, and for two quotas.
        let in_one_window = posts().filter(|post| post.stage == 0).count() as u64;
        let in_all = (posts().count() as u64).min(quota.saturating_mul(QUOTAS_MAX));
        quota.max(in_one_window).max(in_all)
    }
}

/// How many of its due loads each party runs. It gets its share, and then all take turns until the
/// round has `room` runs.
pub(super) fn share_out(
    due: &BTreeMap<Party, u64>,
    share_of: impl Fn(Party) -> u64,
    room: u64,
) -> BTreeMap<Party, u64> {
    let mut runs = BTreeMap::new();
    for (&party, &count) in due {
        runs.insert(party, count.min(share_of(party)));
    }
    let mut left = room.saturating_sub(runs.values().sum());
    let mut wanting = Vec::from_iter(runs.iter_mut());
    while left > 0 && !wanting.is_empty() {
        wanting.retain_mut(|(party, runs)| {
            let takes_one = left > 0 && **runs < due[party];
            **runs += u64::from(takes_one);
            left -= u64::from(takes_one);
            takes_one
        });
    }
    runs
}
