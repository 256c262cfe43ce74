//! What the ledger has to say about borrowing: rule Q6 of `docs/protocol/inputs.md`.
//!
//! Who borrows how much is not in the log, since each operator lends by itself. So whether a sheet is
//! valid, and whatever else all must agree on, goes by its party's *ceiling*, and never by the pool.

use super::{Deployment, Ledger};
use crate::{
    limits::{Pool, QUOTAS_MAX, Quota, WITHDRAWAL_SHEETS_MAX},
    party_seal::PARTY_SEAL_SHEETS_MAX,
};
use bulkhead_primitives::Party;

/// A sheet needs one honest operator's sighting. So beside two cheaters, each of the five others can be
/// made to lend to other sheets. The sixth is slack for one that restarts.
const LENDERS_MAX: u64 = 6;
/// The capacity pays for [`QUOTAS_MAX`] auctions for each posting that it counts.
pub const LENT_POSTING_WEIGHT: u64 = LENDERS_MAX.div_ceil(QUOTAS_MAX);

const CEILING: Quota = Quota {
    bids: 1 << 21,
    // With more, a party could put off its revocation until the close.
    sheets: PARTY_SEAL_SHEETS_MAX - WITHDRAWAL_SHEETS_MAX,
    postings: 8192,
    ..Quota::UNLIMITED
};

impl Ledger {
    /// While an operator's book has fewer sheets that only withdraw, it takes them beyond any quota: rule Q9.
    pub fn spare_sheets(&self, deployment: &Deployment, round: u64) -> u64 {
        let capacity = deployment.former_capacity(round);
        capacity.unwrap_or(deployment.capacity).sheets / 4
    }
}

impl Deployment {
    /// The most that a party may send in a round, with all that it could borrow. Like its quota, this is
    /// final for any round that is not in the future.
    pub fn ceiling(&self, party: Party, round: u64) -> Option<Quota> {
        Some(self.ceiling_of(self.admission(party)?.quota(round)?, round))
    }

    pub fn ceiling_of(&self, quota: Quota, round: u64) -> Quota {
        let form = &self.program_of(round).form;
        let mut ceiling = quota;
        if !quota.borrows {
            return ceiling;
        }
        ceiling.sheets = quota.sheets.max(CEILING.sheets);
        // With groups, only the sum of the strict quotas keeps a round within its budget.
        if form.group_key.is_some() {
            return ceiling;
        }
        ceiling.bids = quota.bids.max(CEILING.bids);
        ceiling.slots = CEILING.slots;
        // A key of state takes its room for good, so none can be lent.
        if quota.postings > 0 && form.state_key.is_none() {
            ceiling.postings = quota.postings.max(CEILING.postings);
        }
        ceiling
    }

    /// What a quota of postings counts for in the capacity. Where a party overdraws only beyond its ceiling,
    /// each lender may let it have its quota again.
    pub(super) fn counted_postings(&self, quota: Quota, round: u64) -> u64 {
        let with_all_lenders = quota.postings.saturating_mul(LENT_POSTING_WEIGHT);
        with_all_lenders.min(self.ceiling_of(quota, round).postings)
    }

    /// It may grow while the round is open, but never shrinks.
    pub fn pool(&self, round: u64) -> Pool {
        self.former_capacity(round).unwrap_or(self.capacity).pool
    }

    /// What one operator may lend in one intake shard.
    pub fn lendable(&self, round: u64) -> Pool {
        let pool = self.pool(round);
        let shards = u64::from(self.sharding(round).count());
        // The capacity's price for a bid or a sheet allows for all lenders, as it does for a quota's. That
        // for an auction allows for two, and an auction's budget for one.
        Pool {
            bids: pool.bids / shards,
            sheets: pool.sheets,
            slots: pool.slots / shards / LENDERS_MAX,
            postings: pool.postings / LENT_POSTING_WEIGHT,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{CAPACITY, QUOTA, bidder_key, ledger, motion, party},
        ledger::Ledger,
        limits::Capacity,
        motion::{Bidder, Change},
    };

    fn set_pool(ledger: &mut Ledger, pool: Pool) -> bool {
        let change = Change::Limit {
            deployment: 0,
            capacity: Some(Capacity { pool, ..CAPACITY }),
            roles: Vec::new(),
            quotas: Vec::new(),
        };
        ledger.apply(&motion(ledger, change)).is_ok()
    }

    fn admit(ledger: &mut Ledger) -> bool {
        let bidder = Bidder {
            party: party(9),
            key: bidder_key(party(9)).public().clone(),
            quota: QUOTA,
        };
        let change = Change::Admit {
            deployment: 0,
            bidders: vec![bidder],
        };
        ledger.apply(&motion(ledger, change)).is_ok()
    }

    #[test]
    fn the_pool_and_the_quotas_share_the_capacity_and_an_open_round_keeps_its_pool() {
        let with_bids = |bids| Pool { bids, ..Pool::NONE };
        let with_sheets = |sheets| Pool {
            sheets,
            ..Pool::NONE
        };
        for [all, too_much] in [
            [0, 1].map(|more| with_bids(2 * QUOTA.bids + more)),
            [0, 1].map(|more| with_sheets(2 * QUOTA.all_sheets() + more)),
        ] {
            let mut ledger = ledger(1);
            assert!(!set_pool(&mut ledger, too_much));
            assert!(set_pool(&mut ledger, all));
            assert!(!admit(&mut ledger));

            assert!(set_pool(&mut ledger, Pool::NONE) && admit(&mut ledger));
            let deployment = &ledger.deployments()[0];
            assert_eq!(
                [0, 1, 2].map(|it| deployment.pool(it)),
                [all, all, Pool::NONE]
            );
            assert_eq!(deployment.admission(party(9)).unwrap().first_quota().0, 2);
        }
    }

    #[test]
    fn the_load_has_all_the_slots_and_postings_that_five_operators_can_lend() {
        let mut ledger = ledger(2);
        let before = ledger.deployments()[0].bounds(0, &[]);
        let pool = Pool {
            slots: 240,
            postings: 600,
            ..Pool::NONE
        };
        assert!(set_pool(&mut ledger, pool));
        let deployment = &ledger.deployments()[0];
        let after = deployment.bounds(0, &[]);
        let lent = deployment.lendable(0);
        assert!(lent.slots > 0 && lent.postings > 0);
        assert!(5 * 2 * lent.slots <= after.largest_auction - before.largest_auction);
        assert!(5 * 2 * lent.postings <= QUOTAS_MAX * (after.postings - before.postings));
        assert_eq!(deployment.postings_quota(0), after.postings);
    }
}
