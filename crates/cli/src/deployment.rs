//! The choices that are made when a program is deployed, for every command that deploys one.

use crate::{
    files,
    rule::{Selection, split},
};
use anyhow::Result;
use bulkhead_engine::Engine;
use bulkhead_language::{Source, interface::Interface};
use bulkhead_protocol::motion::Program;
use bulkhead_sharing::Shape;
use std::{path::Path, sync::Arc};

/// What a party may send to one shard of one window, unless its admission says otherwise.
pub const QUOTA_BYTES: u64 = 64 << 20;

#[derive(Debug, Clone, clap::Args)]
#[command(next_help_heading = "Compiling and deploying")]
pub struct Compilation {
    #[command(flatten)]
    pub selection: Selection,
    /// How many shards a round's auctions fall into [default: one for each worker]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub shards: Option<u16>,
    /// How many batches of one shard are computed side by side
    #[arg(long, value_name = "N", default_value_t = Shape::STANDARD.streams())]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(Shape::LARGEST.streams())))]
    pub streams: u8,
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
        let shape = Shape::new(self.streams, doublings).unwrap_or(Shape::STANDARD);
        bulkhead_deployment::describe(name, &rule.source, &rule.engine, shards, shape)
    }
}
