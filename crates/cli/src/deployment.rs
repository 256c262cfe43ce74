//! The choices that are made when a program is deployed, for every command that deploys one.

use crate::{
    files,
    rule::{Selection, split},
};
use anyhow::Result;
use bulkhead_engine::Engine;
use bulkhead_language::{
    Source,
    interface::{Interface, MAX_SLOTS},
};
use bulkhead_primitives::{Party, PublicKey};
use bulkhead_protocol::{
    motion::{Bidder, Program},
    sheet::DEFAULT_QUOTA_BYTES,
};
use bulkhead_sharing::Shape;
use std::{path::Path, sync::Arc};

/// The most slots that newcomers can have, if `largest_auction` says how many bids one input could then get.
///
/// They take at most half of the room that is left, unless that is less than a slot each, so that later parties
/// find some too.
pub fn slots_that_fit(program: &Program, largest_auction: impl Fn(u16) -> u64) -> u16 {
    let Some(most_bids) = program.max_auction_bids else { return MAX_SLOTS };
    let half_way = largest_auction(0).midpoint(most_bids);
    let mut slots = MAX_SLOTS;
    while slots > 1 && largest_auction(slots) > half_way {
        slots /= 2;
    }
    slots
}

/// Bidders for a deployment that has none yet, with the default quota and as many slots as fit.
pub fn first_bidders(program: &Program, keys: Vec<(Party, PublicKey)>) -> Vec<Bidder> {
    let slots = slots_that_fit(program, |slots| {
        let parties: Vec<_> = keys.iter().map(|(party, _)| (*party, slots)).collect();
        program.form.largest_auction(&parties)
    });
    keys.into_iter()
        .map(|(party, key)| Bidder { party, key, quota_bytes: DEFAULT_QUOTA_BYTES, slots })
        .collect()
}

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Compiling and deploying")]
pub struct Compilation {
    #[command(flatten)]
    pub selection: Selection,
    /// How many shards a round's auctions fall into [default: one for each worker]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub shards: Option<u16>,
    /// How many batches of one shard are computed side by side [default: 4, or 8 on a slow network]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(Shape::LARGEST.streams())))]
    pub streams: Option<u8>,
    /// The memory that one auction may take. No party is admitted whose slots could make one larger.
    /// Below 256, rounds are also cleared in batches of this size
    #[arg(long, value_name = "MIB", default_value_t = bulkhead_deployment::AUCTION_BUDGET_BYTES >> 20)]
    pub auction_budget: u64,
}

/// A program that has compiled.
pub struct Rule {
    pub source: String,
    pub engine: Engine,
}

impl Rule {
    pub fn interface(&self) -> &Interface {
        self.engine.interface()
    }
}

impl Compilation {
    pub fn compile_file(&self, path: &Path) -> Result<Rule> {
        self.compile(Source { path: &path.display().to_string(), text: &files::read_text(path)? })
    }

    pub fn compile(&self, source: Source) -> Result<Rule> {
        let compiled = split(source, self.selection.options())?.project();
        Ok(Rule { source: source.text.into(), engine: Engine::new(Arc::new(compiled)) })
    }

    /// For operators that have at most so many workers.
    pub fn describe(&self, name: &str, rule: &Rule, workers: usize) -> Program {
        let shards = self.shards.unwrap_or(workers.clamp(1, u16::MAX.into()) as u16);
        let doublings = Shape::STANDARD.block_groups().ilog2() as u8;
        let shape =
            Shape::new(self.streams.unwrap_or(rule.engine.streams()), doublings).unwrap_or(Shape::STANDARD);
        let budget_bytes = self.auction_budget.saturating_mul(1 << 20);
        let most_bids = rule.engine.most_bids_within(budget_bytes);
        let batch_bytes = budget_bytes.min(bulkhead_deployment::BATCH_BYTES_MAX);
        let program = bulkhead_deployment::describe(name, &rule.source, &rule.engine, shards, shape);
        Program { max_auction_bids: Some(most_bids), batch_bytes, ..program }
    }
}
