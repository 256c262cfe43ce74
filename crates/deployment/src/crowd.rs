//! The defaults for a market with too many parties to divide the capacity among them.
//!
//! Each newcomer gets the same small quota, however many there are, so none is ever lowered for a
//! later one. Most of the capacity goes into the [`Pool`].

use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::{Deployment, LENT_POSTING_WEIGHT},
    limits::{Capacity, Pool, Quota},
};

/// With more members in one role, a deployment gets a pool.
pub const MEMBERS_WITHOUT_POOL_MAX: usize = 1024;
/// Of the room that the quotas leave. The rest is for newcomers, listings, and quotas that are raised.
pub const POOL_PERCENT: u8 = 85;

pub fn basic_quota(deployment: &Deployment, party: Party) -> Quota {
    Quota {
        bids: 4,
        sheets: 1,
        slots: 1,
        postings: deployment.program.form.may_post(party).into(),
        borrows: true,
        is_default: true,
    }
}

/// What a member with a default quota keeps when the pool is opened. It takes half of the room.
pub fn founders_quota(before: Quota) -> Quota {
    Quota {
        bids: before.bids.div_ceil(2),
        sheets: before.sheets.div_ceil(2),
        slots: before.slots.div_ceil(2),
        postings: before.postings.div_ceil(2 * LENT_POSTING_WEIGHT),
        borrows: true,
        is_default: true,
    }
}

/// Whether its parties could borrow all that they need.
pub fn suits(deployment: &Deployment) -> bool {
    let form = &deployment.program.form;
    deployment.capacity() != Capacity::UNLIMITED
        && form.group_key.is_none()
        && (form.state_key.is_none() || form.poster.is_none())
}

/// So much of the room that the latest quotas leave, with `changes` added to them or in their place.
pub fn pool_within(
    deployment: &Deployment,
    capacity: Capacity,
    auction_bids_max: u64,
    changes: &[(Party, Quota)],
    percent: u8,
) -> Pool {
    let bounds = deployment.bounds_with(Pool::NONE, deployment.first_future_round(), changes);
    let part = |room: u64, used: u64| room.saturating_sub(used) / 100 * u64::from(percent);
    let form = &deployment.program.form;
    let mut pool = Pool {
        sheets: part(capacity.sheets, bounds.sheets),
        ..Pool::NONE
    };
    if form.group_key.is_some() {
        return pool;
    }
    // Sheets are what runs short. Half of the other kinds is left for busy parties' quotas, and for listings.
    let entries = part(capacity.sender_entries, bounds.sender_entries) / u64::from(form.stages);
    pool.bids = part(capacity.bids, bounds.bids).min(entries) / 2;
    pool.slots = part(auction_bids_max, bounds.largest_auction) / 2;
    if form.poster.is_some() && form.state_key.is_none() {
        pool.postings = part(capacity.auctions, bounds.auctions) / 2;
    }
    pool
}
