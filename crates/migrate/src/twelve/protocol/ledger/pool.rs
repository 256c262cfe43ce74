//! What the ledger has to say about borrowing: rule Q6 of `docs/protocol/inputs.md`.

use super::{Deployment, Ledger};
use crate::twelve::protocol::{
    limits::{Pool, QUOTAS_MAX, Quota, WITHDRAWAL_SHEETS_MAX},
    party_seal::PARTY_SEAL_SHEETS_MAX,
    release::ProtocolVersion,
};
use bulkhead_primitives::Party;

/// A sheet needs one honest operator's sighting. So beside two cheaters, each of the five others can be
/// made to lend to other sheets. The sixth is slack for one that restarts.
const LENDERS_MAX: u64 = 6;
/// The capacity pays for `QUOTAS_MAX` auctions for each posting that it counts.
pub const LENT_POSTING_WEIGHT: u64 = LENDERS_MAX.div_ceil(QUOTAS_MAX);

const CEILING: Quota = Quota {
    bids: 1 << 21,
    // With more, a party could put off its revocation until the close.
    sheets: PARTY_SEAL_SHEETS_MAX - WITHDRAWAL_SHEETS_MAX,
    postings: 8192,
    ..Quota::UNLIMITED
};

const SPARE_SHEETS_SINCE: ProtocolVersion = 13;

impl Ledger {
    pub fn spare_sheets(&self, deployment: &Deployment, round: u64) -> u64 {
        if self.protocol() < SPARE_SHEETS_SINCE {
            return 0;
        }
        let capacity = deployment.former_capacity(round);
        capacity.unwrap_or(deployment.capacity).sheets / 4
    }
}

impl Deployment {
    pub fn ceiling(&self, party: Party, round: u64) -> Option<Quota> {
        Some(self.ceiling_of(self.admission(party)?.quota(round)?))
    }

    pub fn ceiling_of(&self, quota: Quota) -> Quota {
        let form = &self.program.form;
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

    pub fn counted_postings(&self, quota: Quota) -> u64 {
        let with_all_lenders = quota.postings.saturating_mul(LENT_POSTING_WEIGHT);
        with_all_lenders.min(self.ceiling_of(quota).postings)
    }

    pub fn pool(&self, round: u64) -> Pool {
        self.former_capacity(round).unwrap_or(self.capacity).pool
    }
}
