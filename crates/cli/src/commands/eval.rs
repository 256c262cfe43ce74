use crate::{files, rule::RuleFile, tables};
use anyhow::{Context, Result};
use bulkhead_workload::{Lots, ResultRow, evaluate_under};
use std::path::PathBuf;

/// Work out a rule's results in the clear, as a line of JSON for each auction
///
/// This is what the program means: a cluster must give the same. Labels are not checked; `check`
/// does that.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program
    file: PathBuf,
    /// A folder with workload.json, auctions.csv and a CSV file for each input
    workload: PathBuf,
    /// Where the program's random values come from
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Take the lots that these results show, such as a run's results.jsonl, to compare with them
    #[arg(long, value_name = "FILE")]
    lots: Option<PathBuf>,
}

pub fn run(
    Arguments {
        file,
        workload,
        seed,
        lots,
    }: Arguments,
) -> Result<()> {
    let program = RuleFile::read(&file)?.central()?;
    let workload = tables::read_workload(&workload, &program.interface)?;
    let mut shown: Vec<ResultRow> = Vec::new();
    if let Some(path) = lots {
        let text = files::read_text(&path)?;
        let lines = serde_json::Deserializer::from_str(&text).into_iter();
        shown = lines
            .collect::<Result<_, _>>()
            .with_context(|| format!("cannot understand {}", path.display()))?;
    }
    let lots = Lots::published_in(&program, &shown);
    for line in evaluate_under(&program, &workload, &lots, seed)? {
        crate::print_line(line)?;
    }
    Ok(())
}
