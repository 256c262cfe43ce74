mod live;

use crate::files;
use anyhow::{Result, ensure};
use bulkhead_audit::{Findings, PublicRecord, ThinlyHeld, Unvouched};
use bulkhead_protocol::genesis::Cluster;
use std::{io::Write, path::PathBuf};

/// Check the record of a market's rounds: signatures, order, bids that counted and evidence
///
/// With DIR it works offline, and every byte of DIR/record/ must follow from the operators'
/// signatures. With --live it fetches the record from the running cluster.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// What `bulkhead run --out`, `bulkhead audit --live --out` or `bulkhead bidder DIR audit --out`
    /// wrote, or the record's own folder
    #[arg(required_unless_present = "live", conflicts_with = "live")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    cluster_access: live::Arguments,
    /// Also insist that the operators are those of this cluster.toml
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        dir,
        cluster_access,
        cluster,
        json,
    } = arguments;
    let Some(dir) = dir else {
        return live::run(cluster_access, cluster.as_deref(), json);
    };
    let folder = if dir.join("record.json").exists() {
        dir
    } else {
        dir.join("record")
    };
    ensure!(
        folder.exists(),
        "there is no {}; `bulkhead run --out` writes one",
        folder.display()
    );
    let found = PublicRecord::audit_folder(&folder)?;
    if let Some(file) = cluster {
        let keys = files::read_toml::<Cluster>(&file)?.first_keys();
        ensure!(
            found.operators == keys,
            "the record is not signed by the operators of {}",
            file.display()
        );
    }
    report(found, json)
}

fn describe(unvouched: &[Unvouched]) -> Option<String> {
    let Unvouched { round, stage, .. } = unvouched.first()?;
    Some(format!(
        "{} not in the log so far, the first of round {round}, stage {stage}",
        unvouched.len()
    ))
}

fn report(found: Findings, json: bool) -> Result<()> {
    let mut out = std::io::stdout().lock();
    if json {
        return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&found)?)?);
    }
    let extent = found
        .from_round
        .map(|round| format!(" from round {round} on"));
    let extent = extent.unwrap_or_default();
    let verdict = match found.from_round {
        Some(_) if found.windows == 0 => "has no window to check",
        _ => "is sound",
    };
    writeln!(
        out,
        "The record of `{}` {verdict}{extent}.",
        found.deployment
    )?;
    writeln!(
        out,
        "cluster  {} ({} operators)",
        found.genesis,
        found.operators.len()
    )?;
    writeln!(out, "program  {}", found.program)?;
    writeln!(
        out,
        "windows  {}, with {} results",
        found.windows, found.results
    )?;
    writeln!(out, "bids     {}, on {} sheets", found.bids, found.sheets)?;
    let blamed: Vec<_> = found
        .blamed
        .into_iter()
        .chain(found.named_bidders)
        .collect();
    if blamed.is_empty() {
        writeln!(out, "named    nobody")?;
    } else {
        writeln!(out, "named    {}", blamed.join(", "))?;
    }
    if let Some(lack) = describe(&found.unvouched) {
        writeln!(out, "vouchers {lack}")?;
    }
    if !found.thinly_held.is_empty() {
        writeln!(
            out,
            "\nThese sheets count on so few books that cheaters could have chosen them after the close."
        )?;
        writeln!(
            out,
            "An honest sheet that raced the close, or an outage, looks the same."
        )?;
    }
    for ThinlyHeld {
        round,
        stage,
        sheet,
        party,
        books,
        ..
    } in &found.thinly_held
    {
        writeln!(
            out,
            "round {round}, stage {stage}: sheet {sheet} of {party}, in the books of {}",
            books.join(", ")
        )?;
    }
    Ok(())
}
