//! The default quotas that `admit` may have given out a little earlier, for [`super::earlier_admission`].
//!
//! They are worked out again, for each capacity, number of shards and size of a role that the ledger shows
//! the deployment to have had.

use super::limits::resized;
use anyhow::Result;
use bulkhead_deployment::{crowd, sizing, time::Windows};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::Deployment,
    limits::{Capacity, Pool, Quota},
    motion::Program,
};
use std::collections::{BTreeMap, BTreeSet};

/// The default of each role at one time.
type Shares = BTreeMap<u8, Quota>;

/// The quotas that a deployment may have given by default, now or earlier.
pub(super) struct Defaults(BTreeSet<Shares>);

impl Defaults {
    pub fn of(deployment: &Deployment, newcomers: &[Party]) -> Result<Self> {
        let members = members_of(deployment);
        let mut known = BTreeSet::from([Windows::of(deployment)?.default_quotas(&members)]);
        // Those who came before a crowd keep what they have.
        let has_pool = deployment.capacity().pool != Pool::NONE;
        if has_pool && members.len() > crowd::MEMBERS_WITHOUT_POOL_MAX {
            return Ok(Self(known));
        }
        let admitted = Vec::from_iter(deployment.admissions().iter().map(|(party, _)| *party));
        let everyone = [&admitted, newcomers, &awaited(deployment)].concat();
        for state in states(deployment) {
            let windows = Windows::of(&state)?;
            for parties in BTreeSet::from([&members, &admitted]) {
                known.insert(windows.default_quotas(parties));
            }
            // Windows may have been closed by hand at first.
            for bids in BTreeSet::from([windows.auction_bids_max(), state.auction_bids_max()]) {
                let program = Program {
                    max_auction_bids: Some(bids),
                    ..state.next_program()
                };
                known.extend(as_roles_grow(&program, state.capacity(), &everyone));
            }
        }
        Ok(Self(known))
    }

    pub fn into_shares(self) -> impl Iterator<Item = Shares> {
        self.0.into_iter()
    }
}

/// Those that are not revoked.
pub(super) fn members_of(deployment: &Deployment) -> Vec<Party> {
    let quotas = deployment.quotas(deployment.first_future_round());
    quotas.into_keys().collect()
}

/// Whether any number of a quota is more than so many times the other's.
pub(super) fn exceeds(quota: Quota, times: u64, other: Quota) -> bool {
    let numbers = |it: Quota| [it.bids, it.sheets, it.slots.into(), it.postings];
    let mut pairs = numbers(quota).into_iter().zip(numbers(other));
    pairs.any(|(own, others)| own > others.saturating_mul(times))
}

/// Stand-ins for those whom the registrar may still admit, and for whom the shares are cut already.
pub(super) fn awaited(deployment: &Deployment) -> Vec<Party> {
    let registrar = deployment.registrar();
    let mut parties = Vec::new();
    for budget in registrar.budget() {
        let role = budget.role;
        let numbers = (registrar.next_number..).take(budget.parties as usize);
        parties.extend(numbers.map(|number| Party { role, number }));
    }
    parties
}

/// The defaults at each size at which a role's share is cut anew, where time is not short.
fn as_roles_grow(program: &Program, capacity: Capacity, parties: &[Party]) -> Vec<Shares> {
    let shards = u64::from(program.shards);
    let is_step = |size| sizing::round_up(size) == size;
    let mut all = Vec::new();
    for role in BTreeSet::from_iter(parties.iter().map(|it| it.role)) {
        let (own, mut present): (Vec<Party>, Vec<Party>) =
            parties.iter().partition(|it| it.role == role);
        for (size, party) in (1..).zip(&own) {
            present.push(*party);
            let fills_shards = size % shards == 0 && is_step(size / shards);
            if is_step(size) || fills_shards || size == own.len() as u64 {
                all.push(sizing::default_quotas(
                    program,
                    capacity,
                    present.iter().copied(),
                ));
            }
        }
    }
    all
}

/// The deployment with its first and its present memory and disk, and each number of shards that it has had.
fn states(deployment: &Deployment) -> Vec<Deployment> {
    let since = deployment.rules().latest().first_round;
    let first = (
        deployment.sharding(since).count(),
        deployment.program.capacity,
    );
    let present = (deployment.next_sharding().count(), deployment.capacity());
    let rounds = since..=deployment.first_future_round();
    let counts = BTreeSet::from_iter(rounds.map(|round| deployment.sharding(round).count()));
    let mut stated = vec![first, present];
    stated.dedup();
    let mut settings = stated.clone();
    for (own_count, capacity) in stated {
        for &shards in counts.iter().filter(|it| **it != own_count) {
            // What cannot be sized has never been in force.
            if let Ok(capacity) = resized(&deployment.resharded(shards, capacity), None, None)
                && !settings.contains(&(shards, capacity))
            {
                settings.push((shards, capacity));
            }
        }
    }
    let state = |(shards, capacity)| deployment.resharded(shards, capacity);
    settings.into_iter().map(state).collect()
}
