//! The ledger. Today's fields are private, so each struct is written as the tuple of its fields, in today's
//! order. The tuples are nested only because serde knows none of over 16 fields.

use super::{
    each,
    lines::{self, Registered},
    loads::loads,
    program, signed_seal,
};
use crate::twelve::protocol as old;
use bulkhead_deployment::this_release;
use bulkhead_primitives::{Party, Window, codec};
use bulkhead_protocol::{
    account::SUSPENSIONS, limits::Quota, release::FIRST_PROTOCOL, rules::RulePlan, snapshot::Image,
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// An empty list, set or map.
const NONE: &[u8] = &[];

/// The image from which the new log starts.
pub fn ledger(mut old: old::ledger::Ledger) -> Image {
    old.forget_old_windows();
    let registered = lines::dissolve(&mut old.state);
    let old::ledger::State {
        releases,
        height,
        checkpoints: _,
        at_checkpoint,
        epochs,
        awaits_seeds,
        deployments,
        enacted,
        incarnations,
        worker_seats,
        dropped_mirrors,
        blamed,
        rosters,
        accounts,
        additions,
    } = old.state;
    // The new log counts its own, since the cold store numbers its stretches by them.
    let checkpoints = 0u64;
    let rosters = old::ledger::rosters::Rosters {
        checkpoints,
        ..(*rosters).clone()
    };
    let no_backups = (NONE, 0u64);
    let no_inboxes = NONE;
    let no_auditors = NONE;
    let no_resumptions = (NONE, NONE, NONE, NONE);
    Image::new(codec::encode(&(
        (FIRST_PROTOCOL, releases.logged),
        height,
        checkpoints,
        at_checkpoint,
        epochs,
        awaits_seeds,
        each(deployments, |it| deployment(it, &registered)),
        enacted,
        incarnations,
        worker_seats,
        dropped_mirrors,
        blamed,
        rosters,
        (accounts, no_backups, no_inboxes, no_resumptions),
        (additions.later_key_seals, no_auditors),
    )))
}

fn deployment(mut old: old::ledger::Deployment, registered: &Registered) -> impl Serialize + use<> {
    // The old release has made triples for the open windows, under other circuits.
    let latest = old.circuits.latest;
    old.circuits
        .move_all_rounds(latest.next(this_release().circuits, latest.network));
    let loads = loads(&old);
    let old::ledger::Deployment {
        id,
        program: old_program,
        schedule,
        serials,
        circuits,
        auction_bids_max,
        moves,
        shard_plan,
        capacity,
        former_capacities,
        admissions,
        registrar,
        listings,
        groups,
        postings: _,
        state_keys,
        seals,
        party_seals,
        continuations,
        vouched,
        epochs,
        first_remembered,
        first_open,
        first_future_round,
        replaced_before,
        retired,
        successor: _,
        refounded,
    } = old;
    let program = program(&old_program);
    let no_expected_bids = 0u32;
    let versions = (RulePlan::new(&program), NONE, None::<()>, NONE);
    let admissions = members(&admissions, &registered[id as usize]);
    let registrar = (
        registrar.appointments,
        registrar.mandate.map(mandate),
        registrar.next_number,
    );
    let no_role_limits = NONE;
    let no_networks = (NONE, NONE, 0u64);
    let no_suspensions = (0u64, NONE, NONE);
    let first_since_disaster = Window::first(id);
    let last_round = retired.then(|| first_future_round - 1);
    let seals = seals.into_iter();
    let seals = BTreeMap::from_iter(seals.map(|(shard, it)| (shard, each(it, signed_seal))));
    (
        (id, program, versions, (schedule, NONE), serials, circuits),
        (auction_bids_max, no_expected_bids, moves, shard_plan),
        (
            capacity,
            former_capacities,
            admissions,
            registrar,
            no_role_limits,
        ),
        (listings, groups, loads, state_keys),
        (seals, party_seals, continuations, vouched, epochs),
        (first_remembered, first_open, first_future_round),
        first_since_disaster,
        (replaced_before, last_round, refounded),
        (no_networks, no_suspensions),
    )
}

fn members(old: &old::ledger::Members, registered: &BTreeSet<Party>) -> impl Serialize + use<> {
    let admissions = old.iter().map(|(&party, it)| {
        let quotas = each(it.quotas.clone(), |(round, it)| (round, quota(it)));
        let registered_at = registered.contains(&party).then_some(party.number);
        let keys = (it.key.clone(), it.former_keys.clone());
        (party, keys, quotas, it.since, it.until_round, registered_at)
    });
    let shard_counts = Vec::from_iter(old.class_sizes.keys().copied());
    (shard_counts, Vec::from_iter(admissions))
}

fn mandate(old: old::account::Mandate) -> impl Serialize {
    let budget = each(old.budget, |it| {
        (it.name, it.role, it.parties, quota(it.quota))
    });
    (old.key, old.first_number, budget, SUSPENSIONS)
}

pub fn quota(old: old::limits::Quota) -> Quota {
    Quota {
        bids: old.bids,
        sheets: old.sheets,
        slots: old.slots,
        postings: old.postings,
        borrows: old.borrows,
        // Nobody noted whether the administrators chose it, so no command may cut it unasked.
        is_default: false,
    }
}
