//! Giving a shard's auctions what the previous window left for them.
//!
//! State belongs to a key, and an auction's shard follows from its number. So a key's state lies in
//! whichever shard last listed that key, and moves when a round lists the key in another. The shard
//! that had it lets go, and the one that lists it takes it from the certified carry of the previous
//! window. Both decide by the round's agreed listing, so every key is in exactly one shard of every
//! window.

use crate::shard::{ShardServer, clearing::carry_transfer};
use bulkhead_engine::{Auction, Dormant, Engine};
use bulkhead_language::interface::StateKey;
use bulkhead_mpc_core::CarryPads;
use bulkhead_primitives::Window;
use bulkhead_protocol::ledger::WindowState;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;

/// How many other shards are searched at once.
const SHARDS_AT_ONCE: usize = 8;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the ledger has forgotten the round's auctions")]
    ListingForgotten,
    #[error(transparent)]
    Carry(#[from] bulkhead_engine::Error),
}

/// Fills in each auction's carry. Returns the pads that open it, and the state that waits here for
/// a later round; `None` if nothing can have been left.
pub async fn inherit(
    server: &ShardServer,
    engine: &Engine,
    window: Window,
    auctions: &mut [Auction],
) -> Result<Option<(CarryPads, Vec<Dormant>)>, Error> {
    let Some(previous) = server.previous(window) else {
        return Ok(None);
    };
    if window.stage == 0 && !engine.has_state() {
        return Ok(None);
    }
    let listed_keys = listed_keys(server, engine, window)?;

    let announcement = server.archive.announcement(previous).await;
    let own_carries = announcement
        .result_index
        .results
        .carry
        .0
        .iter()
        .map(|carry| carry.to_vec())
        .collect();
    let mut staying = Vec::new();
    for carry in engine.hand_out(own_carries, auctions)? {
        if !listed_keys.contains(&engine.key_of_carry(&carry)?) {
            staying.push(carry);
        }
    }
    if engine.has_state() {
        let arriving = search_other_shards(server, engine, previous, auctions).await;
        engine.hand_out(arriving, auctions)?;
    }

    let dormant = Dormant::numbered(staying, auctions.len(), server.index, server.program.shards);
    let seeds = server
        .worker
        .view
        .find(|view| view.seeds_of(previous))
        .await;
    Ok(Some((seeds.carry_pads(previous), dormant)))
}

/// The keys of the round's auctions, in all shards.
fn listed_keys(
    server: &ShardServer,
    engine: &Engine,
    window: Window,
) -> Result<BTreeSet<StateKey>, Error> {
    let view = server.worker.view();
    let deployment = view.deployment(server.deployment);
    // A forgotten listing reads as empty. We would then keep other keys than our peers do, and so
    // put a pad on another secret than theirs.
    if deployment.stand(window) != WindowState::Agreed {
        return Err(Error::ListingForgotten);
    }
    let interface = engine.interface();
    Ok(deployment
        .auctions(window.round)
        .iter()
        .map(|words| interface.state_key_of(words))
        .collect())
}

/// The carries that other shards left for those auctions that have none yet.
///
/// A key counts as new only once every shard has been searched. This waits for that however long it
/// takes, since starting a key from its constants by mistake would lose its state for good.
async fn search_other_shards(
    server: &ShardServer,
    engine: &Engine,
    previous: Window,
    auctions: &[Auction],
) -> Vec<Vec<u8>> {
    let mut wanted = BTreeSet::new();
    for auction in auctions {
        if auction.carry.is_empty() {
            wanted.insert(engine.interface().state_key_of(&auction.parameters));
        }
    }
    let others: Vec<u16> = (0..server.program.shards)
        .filter(|index| *index != server.index)
        .collect();
    let search = |index| carry_transfer::fetch(server, previous.shard(index), &wanted);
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
