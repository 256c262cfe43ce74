use crate::files::read_text;
use anyhow::{Result, anyhow};
use bulkhead_language::{Diagnostic, Source, lower};
use bulkhead_workload::{Workload, evaluate};
use std::{
    io::{self, BufWriter, ErrorKind, IsTerminal, Write},
    path::PathBuf,
};

/// Runs a rule in the clear, on this machine alone, and prints one JSON line for each auction.
///
/// This is what the rule means: a cluster must give the same. Labels are not checked; `check` does that.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The rule, a .bh file
    file: PathBuf,
    /// A folder with workload.json, auctions.csv, and a CSV file for each input
    workload: PathBuf,
    /// Where the rule's random values come from
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (path, text) = (arguments.file.display().to_string(), read_text(&arguments.file)?);
    let program = lower(&text).map_err(|errors| {
        let source = Source { path: &path, text: &text };
        eprintln!("{}\n", Diagnostic::render_all(&errors, source, io::stderr().is_terminal()));
        anyhow!("{path} is refused")
    })?;
    let workload = Workload::read(&arguments.workload, &program.interface)?;
    let mut out = BufWriter::new(io::stdout().lock());
    let lines = evaluate(&program, &workload, arguments.seed);
    match lines.iter().try_for_each(|line| writeln!(out, "{line}")).and_then(|()| out.flush()) {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
