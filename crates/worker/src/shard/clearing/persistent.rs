//! Giving a shard's auctions what the previous window left for them.
//!
//! State belongs to a key, and an auction's shard follows from its number. So a key's state lies in
//! whichever shard last listed that key, and moves when a round lists the key in another. The shard
//! that had it lets go, and the one that lists it takes it from the certified carry of the previous
//! window. Both decide by the round's agreed listing, so every key is in exactly one shard of every
//! window. When a round has fewer shards, each that has ended leaves its other keys to one that remains.

use crate::shard::{
    clearing::carry_transfer::{self, SHARDS_AT_ONCE, Section},
    failure::StateError,
    local::LocalShard,
};
use bulkhead_engine::{Auction, Dormant, Engine};
use bulkhead_language::interface::StateKey;
use bulkhead_mpc_core::CarryPads;
use bulkhead_primitives::Window;
use bulkhead_protocol::ledger::WindowState;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;

/// The engine that can read what the window before has left. In a version's first window, that is state
/// as the former version has laid it out.
pub async fn heir(
    local: &LocalShard,
    engine: &Engine,
    window: Window,
) -> Result<Engine, StateError> {
    let variables = local.process.view.read(|view| {
        let deployment = view.deployment(local.deployment);
        let is_first = window.stage == 0 && deployment.rules().begins_at(window.round);
        is_first.then(|| deployment.state_kept_after(window.round - 1).to_vec())
    });
    let Some(variables) = variables.filter(|it| !it.is_empty()) else {
        return Ok(engine.clone());
    };
    let former = local.rule_of(window.round - 1).await;
    let former = former.engine.clone().map_err(StateError::FormerVersion)?;
    Ok(engine.inheriting(&former, &variables)?)
}

/// Fills in each auction's carry. Returns the pads that open it, and the state that waits here for
/// a later round; `None` if nothing can have been left.
pub async fn inherit(
    local: &LocalShard,
    engine: &Engine,
    window: Window,
    auctions: &mut [Auction],
) -> Result<Option<(CarryPads, Vec<Dormant>)>, StateError> {
    let Some(previous) = local.previous(window) else {
        return Ok(None);
    };
    let inherits_state = local
        .process
        .view()
        .deployment(local.deployment)
        .inherits_state(window.round);
    if window.stage == 0 && !(inherits_state && engine.has_state()) {
        return Ok(None);
    }
    let (listed, listed_keys) = listed_keys(local, engine, window)?;

    let mut own_carries = Vec::new();
    if local.sharding(previous).has(local.index) {
        let announcement = local.archive.announcement(previous).await;
        let carries = &announcement.result_index.results.carry.0;
        own_carries.extend(carries.iter().map(|carry| carry.to_vec()));
    }
    // Where a group has held the state, its later auctions have left nothing. A new version may have no groups.
    if window.stage == 0 {
        own_carries.retain(|carry| !carry.is_empty());
    }
    let mut staying = Vec::new();
    for carry in engine.hand_out(own_carries, auctions)? {
        let key = engine.key_of_carry(&carry)?;
        if key.is_some_and(|key| !listed_keys.contains(&key)) {
            staying.push(carry);
        }
    }
    if engine.has_state() {
        let arriving = search_other_shards(local, engine, previous, auctions).await;
        engine.hand_out(arriving, auctions)?;
        staying
            .extend(adopt_from_ended_shards(local, engine, previous, window, &listed_keys).await);
    }

    let shards = local.sharding(window).count();
    // With groups, another shard may clear any of the listed numbers.
    let dormant = Dormant::numbered(staying, listed.div_ceil(shards.into()), local.index, shards);
    let seeds = local
        .process
        .view
        .find(|view| view.seeds_of(previous))
        .await;
    let branch = local.process.view().ledger.branch_of(previous);
    Ok(Some((
        seeds.in_branch(branch).carry_pads(previous),
        dormant,
    )))
}

/// The state that no auction of this round takes, of those shards that have just ended and fall to us.
async fn adopt_from_ended_shards(
    local: &LocalShard,
    engine: &Engine,
    previous: Window,
    window: Window,
    listed_keys: &BTreeSet<StateKey>,
) -> Vec<Vec<u8>> {
    let shards = local.sharding(window).count();
    let ended = shards..local.sharding(previous).count();
    let ours = Vec::from_iter(ended.filter(|index| index % shards == local.index));
    let is_unlisted =
        |carry: &[u8]| key_of(engine, carry).is_some_and(|key| !listed_keys.contains(&key));
    let read =
        |index| carry_transfer::fetch(local, previous.shard(index), Section::State, &is_unlisted);
    // In order, since a carry's place picks its pad.
    stream::iter(ours)
        .map(read)
        .buffered(SHARDS_AT_ONCE)
        .concat()
        .await
}

/// `None` if a certified carry holds no state.
fn key_of(engine: &Engine, carry: &[u8]) -> Option<StateKey> {
    engine.key_of_carry(carry).ok()?
}

/// How many auctions the round has in all shards, and their keys.
fn listed_keys(
    local: &LocalShard,
    engine: &Engine,
    window: Window,
) -> Result<(usize, BTreeSet<StateKey>), StateError> {
    let view = local.process.view();
    let deployment = view.deployment(local.deployment);
    // A forgotten listing reads as empty. We would then keep other keys than our peers do, and so
    // put a pad on another secret than theirs.
    if deployment.stand(window) != WindowState::Agreed {
        return Err(StateError::ListingForgotten);
    }
    let interface = engine.interface();
    let auctions = deployment.auctions(window.round);
    let keys = auctions.iter().map(|words| interface.state_key_of(words));
    Ok((auctions.len(), keys.collect()))
}

/// The carries that other shards left for those auctions that have none yet.
///
/// A key counts as new only once every shard has been searched. This waits for that however long it
/// takes, since starting a key from its constants by mistake would lose its state for good.
async fn search_other_shards(
    local: &LocalShard,
    engine: &Engine,
    previous: Window,
    auctions: &[Auction],
) -> Vec<Vec<u8>> {
    let mut wanted = BTreeSet::new();
    let mut seen = BTreeSet::new();
    for auction in auctions {
        let key = engine.interface().state_key_of(&auction.parameters);
        // Of a group with one key, only the first auction holds the state.
        if seen.insert(key.clone()) && auction.carry.is_empty() {
            wanted.insert(key);
        }
    }
    let others: Vec<u16> = (0..local.sharding(previous).count())
        .filter(|index| *index != local.index)
        .collect();
    let is_wanted = |carry: &[u8]| key_of(engine, carry).is_some_and(|key| wanted.contains(&key));
    let search =
        |index| carry_transfer::fetch(local, previous.shard(index), Section::State, &is_wanted);
    let mut searches = stream::iter(others)
        .map(search)
        .buffer_unordered(SHARDS_AT_ONCE);

    let mut found = Vec::new();
    while found.len() < wanted.len()
        && let Some(carries) = searches.next().await
    {
        found.extend(carries);
    }
    if !found.is_empty() {
        tracing::info!(
            path = "state-moved",
            keys = found.len(),
            "took over state from other shards"
        );
    }
    found
}
