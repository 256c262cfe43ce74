use crate::{files, print_line};
use anyhow::{Context, Result, bail, ensure};
use bulkhead_audit::PublicRecord;
use bulkhead_client::proof::{self, Claim, Proof};
use bulkhead_migrate::twelve::RecordLog;
use bulkhead_primitives::Roster;
use bulkhead_protocol::{genesis::Cluster, voucher::Voucher};
use serde_json::Value as Json;
use std::{
    fs,
    path::{Path, PathBuf},
};

/// Check a proof of a result, of saved bids or of a saved load, offline
///
/// A party makes one with `bulkhead bidder HOME prove`, or downloads it from its agent.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The proof
    file: PathBuf,
    /// The cluster's public file. Get it from a source that you trust, and not with the proof
    #[arg(
        long,
        value_name = "FILE",
        env = "BULKHEAD_CLUSTER",
        default_value = "cluster.toml"
    )]
    cluster: PathBuf,
    /// Also insist that this record's log has the award's voucher. That holds even if any number of
    /// keys have leaked since the record was fetched
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Print all that it proves as JSON, the rule's source too
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let file = arguments.file.display();
    let operators = files::read_toml::<Cluster>(&arguments.cluster)?.first_keys();
    let text = fs::read_to_string(&arguments.file);
    let text = text.with_context(|| format!("cannot read {file}"))?;
    let text = bulkhead_migrate::proof::convert(&text).unwrap_or(text);
    let proves = proof::verify_file(&text, &operators);
    let proves = proves.with_context(|| format!("{file} proves nothing"))?;
    if let Some(folder) = &arguments.record {
        check_against_record(&Proof::from_file(&text)?.0, folder)?;
    }
    if arguments.json {
        return print_line(serde_json::to_string_pretty(&proves)?);
    }

    print_line("The proof is sound.")?;
    show("kind", &proves["kind"])?;
    show("caution", &proves["caution"])?;
    show("cluster", &proves["cluster"])?;
    show("rule", &proves["rule"]["name"])?;
    show("program", &proves["rule"]["hash"])?;
    let about_the_auction = ["round", "stage", "auction", "load", "parameters", "party"];
    for name in about_the_auction
        .into_iter()
        .chain(["reference", "guilty", "public", "private"])
    {
        show(name, &proves[name])?;
    }
    for bid in proves["bids"].as_array().into_iter().flatten() {
        show("bid", bid)?;
    }
    for row in proves["rows"].as_array().into_iter().flatten() {
        let deed = if row["cancels"] == true {
            "cancelled"
        } else {
            "posted"
        };
        show(deed, row)?;
    }
    // Anybody can make the proof of a result for a party that got nothing in it.
    if proves.get("private") == Some(&Json::Null) {
        show("private", &"none for this party".into())?;
    }
    show("limits", &proves["limits"])
}

/// An auditor's record, without its shards.
enum Record {
    Present(Box<PublicRecord>),
    Earlier(Box<RecordLog>),
}

impl Record {
    fn read(folder: &Path) -> Result<Self> {
        Ok(match RecordLog::read(folder)? {
            Some(log) => Self::Earlier(log.into()),
            None => Self::Present(PublicRecord::read_log(folder)?.into()),
        })
    }

    fn roster(&self) -> Option<Roster> {
        match self {
            Self::Present(record) => record.genesis.statement.roster(),
            Self::Earlier(log) => log.roster(),
        }
    }

    fn has_voucher(&self, voucher: &Voucher) -> Result<bool> {
        match self {
            Self::Present(record) => record.has_voucher(voucher),
            Self::Earlier(log) => log.has_voucher(voucher),
        }
    }
}

fn check_against_record(proof: &Proof, folder: &Path) -> Result<()> {
    let Claim::Award { result, .. } = &proof.claim else {
        bail!("--record is for the proof of an award");
    };
    let record = Record::read(folder)?;
    let of_record = record.roster().context("the record has no committee")?;
    let of_proof = proof
        .subject
        .genesis
        .roster_in_any_format()
        .context("the proof has no committee")?;
    // A proof names the cluster that gave it out. A refounding begins a new log, so the voucher may be in an ancestor's.
    let may_have_voucher = of_record.genesis() == of_proof.genesis()
        || of_proof.lineage().contains(of_record.genesis());
    if may_have_voucher && record.has_voucher(&result.voucher.statement)? {
        return Ok(());
    }
    let window = result.head.statement.window;
    ensure!(
        of_record.lineage().genesis_of(window) != Some(of_proof.genesis_of(window)),
        "the record's log begins at a refounding after that round; use a record that was fetched before it"
    );
    ensure!(
        !of_record.lineage().contains(of_proof.genesis_of(window)),
        "a refounding has declared that round void"
    );
    ensure!(may_have_voucher, "the record is of another cluster");
    // A migration keeps the cluster's id, and begins a new log too.
    if let Record::Present(record) = &record {
        ensure!(
            !record.begins_after(window)?,
            "the record's log begins at a migration after that round; use a record that was fetched before it"
        );
    }
    bail!(
        "the record's log does not have this voucher: the record is older than the award, or the proof is forged"
    )
}

fn show(name: &str, value: &Json) -> Result<()> {
    match value {
        Json::Null => Ok(()),
        Json::String(text) => print_line(format_args!("{name:<11}{}", text.escape_debug())),
        _ => print_line(format_args!("{name:<11}{value}")),
    }
}
