use super::slice::SliceReport;
use anyhow::{Context, Result};
use bulkhead::{files, print_line};
use std::path::PathBuf;

/// Add up the reports of `bulkhead-lab load`, and print a report.json for the whole load
///
/// It fails if a slice is missing or any result was wrong.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// One for each slice
    #[arg(required = true)]
    reports: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let read = |path: &PathBuf| {
        let parsed = serde_json::from_str(&files::read_text(path)?);
        parsed.with_context(|| format!("{} is not a slice's report", path.display()))
    };
    let slices = arguments
        .reports
        .iter()
        .map(read)
        .collect::<Result<Vec<SliceReport>>>()?;
    print_line(serde_json::to_string_pretty(&SliceReport::merge(slices)?)?)
}
