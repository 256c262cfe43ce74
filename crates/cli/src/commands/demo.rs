use super::run::Options;
use anyhow::{Result, bail};
use bulkhead_harness::{local, record::PublicRecord, run::Finished};
use bulkhead_language::Source;
use bulkhead_workload::{Tidewater, compare, evaluate};
use std::{io::Write, path::PathBuf};

const LANE: Source = Source { path: "lane.bh", text: include_str!("../../../../examples/lane.bh") };

/// Clear one round of made-up freight auctions on this machine, and check it
///
/// Starts seven operators, has 40 carriers and 600 shippers send about 400,000 sealed bids to 2,000 auctions
/// under the rule examples/lane.bh, and compares every result with that of the same rule run in the clear.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// How many auctions
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().auctions)]
    auctions: u32,
    /// The mean number of bids in an auction
    #[arg(long, value_name = "N", default_value_t = Tidewater::default().bids)]
    bids: u32,
    /// The same seed makes the same bids
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Keep the results, the history and the public record here
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    options: Options,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { auctions, bids, seed, out, options } = arguments;
    let rule = options.compilation.compile(LANE)?;
    let workload = Tidewater { auctions, bids, seed, ..Tidewater::default() }.generate(rule.interface())?;
    let (rows, parties) = (workload.rows.len(), workload.parties().count());
    eprintln!(
        "{parties} parties send {rows} sealed bids to {auctions} auctions. No operator sees any of them."
    );

    let scratch = tempfile::Builder::new().prefix("bulkhead-demo-").tempdir()?;
    let out = out.unwrap_or_else(|| scratch.path().into());
    let launcher = local::launcher(&std::env::current_exe()?);
    let Finished { report, agreed, lines } = options.plan(&rule, workload, &out, launcher)?.run(&())?;

    eprintln!("Checking the results against the central program, and auditing the record.");
    let central = bulkhead_language::lower(LANE.text).expect("it has just compiled");
    if let [first, ..] = &compare(&evaluate(&central, &agreed, 0), &lines)[..] {
        bail!("a result is wrong:\n{first}");
    }
    PublicRecord::audit_folder(&out.join("record"))?;

    let mut stdout = std::io::stdout().lock();
    writeln!(stdout, "\n{report}\n")?;
    if let Some(line) = lines.iter().find(|line| line.private().is_some_and(|private| !private.is_empty())) {
        writeln!(
            stdout,
            "One result. Only the parties under `private` could decrypt their part of it:\n{line}\n"
        )?;
    }
    Ok(writeln!(stdout, "All {} results are right, and the public record is sound.", lines.len())?)
}
