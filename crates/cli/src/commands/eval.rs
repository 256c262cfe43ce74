use crate::{rule::RuleFile, tables};
use anyhow::Result;
use bulkhead_workload::evaluate;
use std::path::PathBuf;

/// Run a program in plaintext, on this machine alone, and print a line of JSON for each auction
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
}

pub fn run(
    Arguments {
        file,
        workload,
        seed,
    }: Arguments,
) -> Result<()> {
    let program = RuleFile::read(&file)?.central()?;
    let workload = tables::read_workload(&workload, &program.interface)?;
    for line in evaluate(&program, &workload, seed)? {
        crate::print_line(line)?;
    }
    Ok(())
}
