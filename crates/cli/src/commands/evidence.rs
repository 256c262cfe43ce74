use crate::{access, files};
use anyhow::{Context, Result, ensure};
use bulkhead_client::Admin;
use bulkhead_harness::record::PublicRecord;
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    genesis::{Cluster, Genesis, Unanimous},
    ledger::Entry,
};
use bulkhead_sharing::Evidence;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(120);

/// Check a file of evidence against operators, or first fetch it from the log
///
/// The file holds the cheaters' own signatures and no secret. Anyone who has the cluster's file can check it,
/// offline.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    file: PathBuf,
    /// Write the file first, from the running cluster's log
    #[arg(long)]
    fetch: bool,
    /// The cluster's cluster.toml
    #[arg(long, value_name = "FILE", env = "BULKHEAD_CLUSTER")]
    cluster: PathBuf,
    #[command(flatten)]
    admins: access::AdminKeys,
}

#[derive(Serialize, Deserialize)]
struct Dossier {
    genesis: Unanimous<Genesis>,
    evidence: Vec<Evidence>,
}

pub fn run(Arguments { file, fetch, cluster: cluster_file, admins }: Arguments) -> Result<()> {
    let cluster: Cluster = files::read_toml(&cluster_file)?;
    if fetch {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
        let host = runtime.host_without_disk();
        let admin = Admin::new(&host, &cluster, admins.read(&cluster_file, &cluster)?)?;
        let record = runtime.block_on(host.timeout(PATIENCE, PublicRecord::fetch_log(&admin, 0)));
        let dossier = extract(record.context("the operators do not answer")??)?;
        std::fs::write(&file, serde_json::to_vec(&dossier)?)
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    check(&file, &cluster)
}

/// One sound piece against each operator. A cheater can put unsound ones in the log.
fn extract(record: PublicRecord) -> Result<Dossier> {
    let roster = record.genesis.statement.roster().context("the genesis has no committee")?;
    let proven = |entry| match entry {
        Entry::Evidence(evidence) => Some((evidence.check(&roster)?, *evidence)),
        _ => None,
    };
    let entries =
        record.log.iter().flat_map(|blocks| blocks.entries()).filter_map(|entry| codec::decode(entry).ok());
    let evidence: BTreeMap<_, _> = entries.filter_map(proven).collect();
    Ok(Dossier { genesis: record.genesis, evidence: evidence.into_values().collect() })
}

fn check(file: &Path, cluster: &Cluster) -> Result<()> {
    let dossier = serde_json::from_str(&files::read_text(file)?);
    let Dossier { genesis, evidence } =
        dossier.with_context(|| format!("{} is not a file of evidence", file.display()))?;
    let roster =
        genesis.statement.roster().filter(|roster| roster.keys() == cluster.keys() && genesis.verify(roster));
    let roster = roster.context("the evidence is not about this cluster")?;
    let mut out = std::io::stdout().lock();
    for piece in &evidence {
        let accused = piece.accused();
        ensure!(piece.check(&roster) == Some(accused), "the evidence against {accused} does not hold");
        writeln!(out, "{accused} cheated in shard {}, under its own signature", piece.shard())?;
    }
    if evidence.is_empty() {
        writeln!(out, "there is no evidence against anyone")?;
    }
    Ok(())
}
