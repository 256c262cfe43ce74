//! Opening and sizing a deployment's pool.

use anyhow::Result;
use bulkhead_deployment::{crowd, time::Windows};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::Deployment,
    limits::{Capacity, Pool, Quota},
};
use std::collections::BTreeMap;

/// Whether newcomers get the basic quota by default, if these are all the parties.
pub(super) fn is_crowd(deployment: &Deployment, parties: &[Party]) -> bool {
    let mut members = BTreeMap::<u8, usize>::new();
    for party in parties {
        *members.entry(party.role).or_default() += 1;
    }
    let is_large = members.into_values().max() > Some(crowd::MEMBERS_WITHOUT_POOL_MAX);
    crowd::suits(deployment) && (is_large || deployment.capacity().pool != Pool::NONE)
}

/// The capacity with a pool, if these are the first quotas that need one.
pub(super) fn opened_for(
    deployment: &Deployment,
    capacity: Capacity,
    changes: &[(Party, Quota)],
) -> Result<Option<Capacity>> {
    let is_needed = changes.iter().any(|(_, quota)| quota.borrows);
    if !is_needed || capacity.pool != Pool::NONE {
        return Ok(None);
    }
    resized(deployment, capacity, changes, crowd::POOL_PERCENT).map(Some)
}

/// The capacity with a pool of so much of the room and the time that the quotas leave.
pub(super) fn resized(
    deployment: &Deployment,
    capacity: Capacity,
    changes: &[(Party, Quota)],
    percent: u8,
) -> Result<Capacity> {
    anyhow::ensure!(
        capacity != Capacity::UNLIMITED,
        "this deployment states no capacity, and so has no pool; give --memory and --disk"
    );
    let pool = Windows::of(deployment)?.pool_within(capacity, changes, percent);
    Ok(Capacity { pool, ..capacity })
}
