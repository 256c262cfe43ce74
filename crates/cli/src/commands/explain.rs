use crate::{
    files, print, print_line,
    rule::{RuleFile, Selection, split},
    values::seconds,
};
use anyhow::Result;
use bulkhead_compiler::{
    Compiled, Mechanism,
    explain::{Cost, Wait},
};
use bulkhead_engine::Engine;
use std::{path::PathBuf, sync::Arc, time::Duration};

/// How much longer than its forecast a round may take, as a part of it.
const FORECAST_ERROR: f64 = 0.3;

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
    /// The time from one close to the next. A rule that would take longer to clear gets a warning.
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    window: Duration,
    #[command(flatten)]
    selection: Selection,
}

pub fn run(Arguments { file, json, html, page, auctions, bids, window, selection }: Arguments) -> Result<()> {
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
    if !failed && cost.wait.total_s * (1.0 + FORECAST_ERROR) > window.as_secs_f64() {
        let verdict = if cost.wait.total_s > window.as_secs_f64() { "would" } else { "may" };
        eprintln!(
            "warning: this rule {verdict} not fit its window of {} s: a round takes about {:.1} s to clear on this \
             network, so results {verdict} fall further behind with each round",
            window.as_secs_f64(),
            cost.wait.total_s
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
    let network = compiled.options.network;
    let engine = Engine::new(Arc::new(compiled));
    let mut cost = Cost { auctions, bids, ..Cost::default() };
    for stage in (0..=u8::MAX).take(interface.stages.len()) {
        let estimate = engine.estimate(stage, auctions, &per_input);
        cost.and_gates = cost.and_gates.saturating_add(estimate.and_gates);
        cost.opened_bits = cost.opened_bits.saturating_add(estimate.opened_bits);
        cost.depth += estimate.exchanges;
        cost.sent_bytes = cost.sent_bytes.saturating_add(estimate.sent_bytes);
        let forecast = engine.forecast(stage, auctions, &per_input, &estimate);
        if forecast.total().as_secs_f64() > cost.wait.total_s {
            cost.wait = Wait {
                network,
                total_s: forecast.total().as_secs_f64(),
                hops_s: forecast.hops.as_secs_f64(),
                computing_s: forecast.computing.as_secs_f64(),
                delivery_s: forecast.delivery.as_secs_f64(),
            };
        }
    }
    cost
}
