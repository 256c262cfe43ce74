mod bits;

use crate::{
    files, print, print_line,
    rule::{RuleFile, Selection, as_deployed, split},
    values::seconds,
};
use anyhow::Result;
use bulkhead_deployment::cost::{self, FORECAST_ERROR};
use bulkhead_engine::Engine;
use std::{path::PathBuf, sync::Arc, time::Duration};

/// Say who learns what under a rule, and what a round will cost
///
/// It also says who can sway each result, and which mechanism holds each variable.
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
    /// The members of each family, for the worst case in which all fill every slot.
    #[arg(long, value_name = "N", default_value_t = 40)]
    members: u32,
    /// The time from one close to the next. A rule that would take longer to clear gets a warning.
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    window: Duration,
    #[command(flatten)]
    selection: Selection,
}

pub fn run(
    Arguments {
        file,
        json,
        html,
        page,
        auctions,
        bids,
        members,
        window,
        selection,
    }: Arguments,
) -> Result<()> {
    let rule = RuleFile::read(&file)?;
    let split = split(rule.source(), selection.options())?;
    let mut explanation = split.explain(rule.source());
    let (_, deployed) = as_deployed(rule.source(), &split, selection.options())?;
    explanation.hash = deployed.hash();
    let engine = Engine::new(Arc::new(deployed));
    let cost = cost::of_mean_round(&engine, auctions as usize, bids as usize, members.into());
    if cost.wait.total_s * (1.0 + FORECAST_ERROR) > window.as_secs_f64() {
        let verdict = if cost.wait.total_s > window.as_secs_f64() && !cost.is_upper_bound {
            "would"
        } else {
            "may"
        };
        eprintln!(
            "warning: this rule {verdict} not fit its window of {} s: a round takes about {:.1} s to clear on this \
             network, so results {verdict} fall further behind with each round",
            window.as_secs_f64(),
            cost.wait.total_s
        );
    }
    explanation.cost = Some(cost);
    let bids_per_input = cost::spread(engine.interface(), bids as usize);
    explanation.field_costs = bits::field_costs(&engine, auctions as usize, &bids_per_input);
    match page {
        Some(page) => files::write(&page, explanation.html(&rule.text)),
        None if html => print(explanation.html(&rule.text)),
        None if json => print_line(serde_json::to_string_pretty(&explanation)?),
        None => print(explanation),
    }
}
