use crate::rule::{RuleFile, Selection, split};
use anyhow::{Context, Result};
use bulkhead_compiler::{Compiled, Mechanism, explain::Cost};
use bulkhead_engine::Engine;
use std::{fs, path::PathBuf, sync::Arc};

/// Says who learns what, which mechanism holds each variable, and what a round will cost.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program, such as examples/lane.bh.
    file: PathBuf,
    /// Print it as JSON.
    #[arg(long, conflicts_with = "html")]
    json: bool,
    /// Write it as one self-contained web page, to this file or else to standard output.
    #[arg(long, value_name = "PAGE")]
    html: Option<Option<PathBuf>>,
    /// The auctions in a round, for the estimate of cost.
    #[arg(long, default_value_t = 2_000)]
    auctions: u32,
    /// The bids in an auction, for the estimate of cost.
    #[arg(long, default_value_t = 200)]
    bids: u32,
    #[command(flatten)]
    selection: Selection,
}

pub fn run(Arguments { file, json, html, auctions, bids, selection }: Arguments) -> Result<()> {
    let rule = RuleFile::read(&file)?;
    let split = split(rule.source(), selection.options())?;
    let mut explanation = split.explain(rule.source());
    let cost = estimate(split.project(), auctions as usize, bids as usize);
    // Shares cannot come out without an exchange, so none means that the dry run gave up.
    let failed = cost.depth == 0 && auctions > 0 && explanation.mechanisms.contains(&Mechanism::Shared);
    if failed {
        eprintln!(
            "warning: this program is too large to run on {bids} bids, so there is no estimate of its cost"
        );
    }
    explanation.cost = (!failed).then_some(cost);
    match html {
        Some(Some(page)) => fs::write(&page, explanation.html(&rule.text))
            .with_context(|| format!("cannot write {}", page.display())),
        Some(None) => crate::print(explanation.html(&rule.text)),
        None if json => crate::print(serde_json::to_string_pretty(&explanation)? + "\n"),
        None => crate::print(explanation),
    }
}

/// The bids of a stage are spread evenly over those of its inputs that take more than one.
fn estimate(compiled: Compiled, auctions: usize, bids: usize) -> Cost {
    let interface = compiled.interface().clone();
    let many =
        |stage| interface.inputs.iter().filter(|it| it.stage == stage && !interface.is_single(it)).count();
    let each = |input| if interface.is_single(input) { 1 } else { bids / many(input.stage) };
    let per_input: Vec<usize> = interface.inputs.iter().map(|input| auctions * each(input)).collect();
    let engine = Engine::new(Arc::new(compiled));
    let mut cost = Cost { auctions, bids, ..Cost::default() };
    for stage in (0..=u8::MAX).take(interface.stages.len()) {
        let estimate = engine.estimate(stage, auctions, &per_input);
        cost.and_gates = cost.and_gates.saturating_add(estimate.and_gates);
        cost.depth += estimate.exchanges;
        cost.sent_bytes = cost.sent_bytes.saturating_add(estimate.sent_bytes);
    }
    cost
}
