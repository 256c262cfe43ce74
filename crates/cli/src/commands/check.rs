use crate::rule::{RuleFile, split};
use anyhow::Result;
use bulkhead_compiler::{Options, Split};
use bulkhead_language::Diagnostic;
use std::{io::IsTerminal, path::PathBuf};

/// Accept a program, or say how it would leak a secret or could be cheated.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program, such as examples/lane.bh.
    file: PathBuf,
    /// Print {"accepted": ..., "errors": [...], "warnings": [...]}, with positions in bytes.
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { file, json }: Arguments) -> Result<()> {
    let rule = RuleFile::read(&file)?;
    if json {
        let (errors, warnings) = match Split::of(&rule.text, Options::default()) {
            Ok(split) => (Vec::new(), split.warnings()),
            Err(errors) => (errors, Vec::new()),
        };
        crate::print_line_and_go_on(serde_json::json!({
            "accepted": errors.is_empty(),
            "errors": errors,
            "warnings": warnings,
        }))?;
        anyhow::ensure!(errors.is_empty(), "{} is rejected", file.display());
        return Ok(());
    }
    let warnings = split(rule.source(), Options::default())?.warnings();
    if !warnings.is_empty() {
        let colour = std::io::stderr().is_terminal();
        eprintln!(
            "{}\n",
            Diagnostic::render_all(&warnings, rule.source(), colour)
        );
    }
    crate::print(format_args!(
        "{} is accepted; `bulkhead explain` says what it releases\n",
        file.display()
    ))
}
