//! The ledger. Today's fields are private, so each struct is written as the tuple of its fields, in today's
//! order. The tuples are nested only because serde knows none of over 16 fields.

use super::{each, program, signed_seal};
use crate::twelve::protocol as old;
use bulkhead_deployment::this_release;
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{limits::Quota, release::FIRST_PROTOCOL, snapshot::Image};
use serde::Serialize;
use std::collections::BTreeMap;

/// An empty list, set or map.
const NONE: &[u8] = &[];

/// The image from which the new log starts.
pub fn ledger(mut old: old::ledger::Ledger) -> Image {
    old.forget_old_windows();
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
    let no_inboxes = NONE;
    let no_resumptions = (NONE, NONE, NONE, NONE);
    Image::new(codec::encode(&(
        (FIRST_PROTOCOL, releases.logged),
        height,
        checkpoints,
        at_checkpoint,
        epochs,
        awaits_seeds,
        each(deployments, deployment),
        enacted,
        incarnations,
        worker_seats,
        dropped_mirrors,
        blamed,
        rosters,
        (accounts, no_inboxes, no_resumptions),
        (additions.later_key_seals, additions.chosen_numbers),
    )))
}

fn deployment(mut old: old::ledger::Deployment) -> impl Serialize {
    // The old release has made triples for the open windows, under other circuits.
    let latest = old.circuits.latest;
    old.circuits
        .move_all_rounds(latest.next(this_release().circuits, latest.network));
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
        postings,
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
        successor,
        refounded,
    } = old;
    let first_since_disaster = Window::first(id);
    let seals = seals.into_iter();
    let seals = BTreeMap::from_iter(seals.map(|(shard, it)| (shard, each(it, signed_seal))));
    (
        (id, program(&old_program), schedule, serials, circuits),
        (auction_bids_max, moves, shard_plan),
        (capacity, former_capacities, admissions, registrar),
        (listings, groups, postings, state_keys),
        (seals, party_seals, continuations, vouched, epochs),
        (first_remembered, first_open, first_future_round),
        first_since_disaster,
        (replaced_before, retired, successor, refounded),
    )
}

pub fn quota(old: old::limits::Quota) -> Quota {
    Quota {
        bids: old.bids,
        sheets: old.sheets,
        slots: old.slots,
        postings: old.postings,
        borrows: old.borrows,
    }
}
