use crate::{
    files, print, print_line,
    rule::{RuleFile, Selection, split},
};
use anyhow::Result;
use bulkhead_compiler::{Compiled, Mechanism, explain::Cost};
use bulkhead_engine::Engine;
use std::{path::PathBuf, sync::Arc};

/// Say who learns what and who can sway it, which mechanism holds each variable, and what a round will cost.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program, such as examples/lane.bh.
    file: PathBuf,
    /// Print it as JSON.
    #[arg(long, conflicts_with = "html")]
    json: bool,
    /// Write it as one self-contained web page
    #[arg(long)]
    html: bool,
    /// Where to write the page [default: standard output]
    #[arg(requires = "html")]
    page: Option<PathBuf>,
    /// The auctions in a round, for the estimate of cost.
    #[arg(long, value_name = "N", default_value_t = 2_000)]
    auctions: u32,
    /// The bids in an auction, for the estimate of cost.
    #[arg(long, value_name = "N", default_value_t = 200)]
    bids: u32,
    #[command(flatten)]
    selection: Selection,
}

pub fn run(Arguments { file, json, html, page, auctions, bids, selection }: Arguments) -> Result<()> {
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
    match page {
        Some(page) => files::write(&page, explanation.html(&rule.text)),
        None if html => print(explanation.html(&rule.text)),
        None if json => print_line(serde_json::to_string_pretty(&explanation)?),
        None => print(explanation),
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
