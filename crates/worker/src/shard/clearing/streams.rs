//! One stream's share of a window: its batches in order, and for the last stream all that is handed on
//! without being cleared.

use super::{
    loads::{self, Amended},
    table::UnresolvedBatch,
};
use crate::shard::failure::CannotCompute;
use bulkhead_engine::{Dormant, Engine};
use bulkhead_host::{DiskError, Task};
use bulkhead_mpc_core::{CircuitsSerial, Positions};
use bulkhead_mpc_net::Stream;
use bulkhead_primitives::{AuctionId, Digest, Outcome, Party, Shard};
use bulkhead_protocol::{
    circuits::Cost,
    load::{RoundLoads, RunEnd},
    motion::Program,
    resting::LoadRecord,
    result_view,
    results::{AuctionResult, Withheld},
    salt::ShardSalt,
};
use bytes::Bytes;
use std::{sync::Arc, time::Duration};

/// What must outlive the window, although no auction of it writes that.
pub struct LeftOver {
    /// The state of the keys that this round does not list.
    pub dormant: Vec<Dormant>,
    pub terms: Task<Result<Amended, DiskError>>,
    pub serial: CircuitsSerial,
}

/// What some of a shard's auctions came to.
#[derive(Default)]
pub struct Part {
    pub results: Vec<AuctionResult>,
    pub leaves: Vec<Digest>,
    pub carry: Vec<Bytes>,
    pub run_ends: Vec<(AuctionId, RunEnd)>,
    /// Only the last stream has any.
    pub loads: LoadRecord,
    pub bids: u64,
    pub cost: Cost,
    pub busy: Duration,
    pub positions: Positions,
}

impl Part {
    pub fn append(&mut self, next: Self) {
        self.results.extend(next.results);
        self.leaves.extend(next.leaves);
        self.carry.extend(next.carry);
        self.run_ends.extend(next.run_ends);
        self.loads = next.loads;
        self.bids += next.bids;
        self.cost.add(next.cost);
        self.busy += next.busy;
        self.positions.merge(&next.positions);
    }

    /// By auction, whichever stream had each. What was only handed on stays at the carry's end.
    pub fn sort(&mut self) {
        let passed_on = self.carry.split_off(self.results.len());
        let own = self.leaves.drain(..).zip(self.carry.drain(..));
        let mut auctions: Vec<_> = self.results.drain(..).zip(own).collect();
        auctions.sort_by_key(|(result, _)| result.auction);
        (self.results, (self.leaves, self.carry)) = auctions.into_iter().unzip();
        self.carry.extend(passed_on);
        self.run_ends.sort_by_key(|(auction, _)| *auction);
    }
}

/// How many of the deployment's streams a window of this size takes. They are the first ones.
pub fn busy_streams(program: &Program, engine: &Engine, auctions: usize, bids: usize) -> u8 {
    engine.busy_streams(
        program.shape.streams(),
        program.stream_bids_min,
        auctions,
        bids,
    )
}

pub async fn run_stream(
    engine: Engine,
    shard: Shard,
    salt: ShardSalt,
    listed: Arc<RoundLoads>,
    mut stream: Stream,
    lots: Vec<UnresolvedBatch>,
    left_over: Option<LeftOver>,
) -> Result<Part, CannotCompute> {
    let host = stream.host().clone();
    let start = host.now();
    let window = shard.window;
    let tells_awards = engine.interface().award_output().is_some();
    let levels = result_view::levels_for(engine.recipients_max());
    let mut part = Part::default();
    for lot in lots {
        let batch = lot.into_batch(window)?;
        tracing::trace!(%window, auctions = batch.auctions.len(), "formed a batch");
        let outcomes = engine.clear(&batch, &mut stream).await?;
        part.bids += batch
            .inputs
            .iter()
            .map(|bids| bids.senders.len() as u64)
            .sum::<u64>();
        for (auction, cleared) in batch.auctions.into_iter().zip(outcomes) {
            let equivocators = [auction.equivocators, auction.group_equivocators].concat();
            let blamed = blamed(&engine, equivocators, &cleared.outcome);
            let openings_bytes = match &cleared.outcome {
                Outcome::Result { public, .. } => engine.openings_bytes(public)?,
                Outcome::Abort { .. } => 0,
            };
            let load = listed.run_of(auction.number).map(|run| run.id);
            if let Some(end) = load.and(loads::run_end(tells_awards, cleared.award)) {
                part.run_ends.push((auction.number, end));
            }
            let withheld = salt.of_result(auction.number).map(|salt| Withheld {
                salt,
                levels,
                winner: cleared.award.and_then(|it| it.winner),
            });
            let result = AuctionResult {
                withheld,
                auction: auction.number,
                load,
                parameters: auction.parameters,
                outcome: cleared.outcome,
                openings_bytes: openings_bytes as u64,
                blamed,
            };
            part.leaves.push(result.digest());
            part.results.push(result);
            part.carry.push(cleared.carry.into());
        }
    }
    if let Some(LeftOver {
        dormant,
        terms,
        serial,
    }) = left_over
    {
        let passed_on = engine.pass_on(&dormant, &mut stream).await?;
        part.carry.extend(passed_on.into_iter().map(Bytes::from));
        part.loads = terms.await?.hand_on(serial, &mut stream).await;
    }
    part.cost = Cost {
        and_gates: stream.and_gates(),
        exchanges: stream.exchanges(),
    };
    part.positions = stream.positions();
    let waited = stream.waited();
    let took = host.now().since(start);
    part.busy = took.saturating_sub(waited.for_peers + waited.for_triples);
    tracing::debug!(
        %shard,
        stream = stream.number(),
        bids = part.bids,
        exchanges = part.cost.exchanges,
        peers_ms = waited.for_peers.as_millis(),
        triples_ms = waited.for_triples.as_millis(),
        "a stream has finished"
    );
    Ok(part)
}

/// The equivocators, and those whose commitments did not open.
fn blamed(engine: &Engine, mut blamed: Vec<Party>, outcome: &Outcome) -> Vec<Party> {
    if let Outcome::Result { public, .. } = outcome {
        for opening in engine.openings(public).iter().flatten() {
            if !opening.honest {
                blamed.push(opening.sender);
            }
        }
    }
    blamed.sort_unstable();
    blamed.dedup();
    blamed
}
