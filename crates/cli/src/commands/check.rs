use crate::rule::{RuleFile, split};
use anyhow::Result;
use bulkhead_compiler::Options;
use std::path::PathBuf;

/// Accept a program, or say how it would leak a secret or could be cheated.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The program, such as examples/lane.bh.
    file: PathBuf,
    /// Print {"accepted": ..., "errors": [...]}, with positions in bytes.
    #[arg(long)]
    json: bool,
}

pub fn run(Arguments { file, json }: Arguments) -> Result<()> {
    let rule = RuleFile::read(&file)?;
    if json {
        let errors = match bulkhead_compiler::compile(&rule.text, Options::default()) {
            Ok(_) => Vec::new(),
            Err(errors) => errors,
        };
        crate::print_line(serde_json::json!({ "accepted": errors.is_empty(), "errors": errors }))?;
        anyhow::ensure!(errors.is_empty(), "{} is rejected", file.display());
        return Ok(());
    }
    split(rule.source(), Options::default())?;
    crate::print(format_args!(
        "{} is accepted; `bulkhead explain` says what it releases\n",
        file.display()
    ))
}
