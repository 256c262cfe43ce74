use crate::{access::Access, files, print_line, print_line_and_go_on};
use anyhow::{Context, Result};
use bulkhead_audit::PublicRecord;
use bulkhead_mpc_core::Evidence;
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    genesis::{Cluster, SignedGenesis},
    ledger::Entry,
    roster::RosterHistory,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::Duration,
};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Check a file of evidence against operators, or first fetch it from the log
///
/// The file holds the cheaters' own signatures and no secret. Anyone who has the cluster's file can
/// check it, offline.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The file of evidence
    file: PathBuf,
    /// Write the file first, from the running cluster's log
    #[arg(long)]
    fetch: bool,
    /// Print one JSON object for each operator that cheated
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Serialize, Deserialize)]
struct EvidenceFile {
    genesis: SignedGenesis,
    evidence: Vec<Evidence>,
    #[serde(default)]
    rosters: RosterHistory,
}

pub fn run(
    Arguments {
        file,
        fetch,
        json,
        access,
    }: Arguments,
) -> Result<()> {
    if fetch {
        let (runtime, admin) = access.connect()?;
        let host = runtime.host_without_disk();
        let fetching = host.timeout(TIMEOUT, PublicRecord::fetch_log(&admin, 0));
        let record = runtime
            .block_on(fetching)
            .context("the operators do not answer")??;
        files::write(&file, serde_json::to_vec(&extract(record)?)?)?;
    }
    check(&file, &access.cluster()?, json)
}

/// One sound piece against each key. A cheater can put unsound ones in the log.
fn extract(record: PublicRecord) -> Result<EvidenceFile> {
    let ledger = record.ledger()?;
    let rosters = ledger.roster_history().clone();
    let mut roster = ledger.roster().of_founders();
    let mut evidence = BTreeMap::new();
    for entry in record.log.iter().flat_map(|blocks| blocks.entries()) {
        let next_change = rosters
            .changes
            .get(roster.serial())
            .map(|it| &it.certificate);
        match codec::decode(entry) {
            Ok(Entry::Evidence(piece)) => {
                if let Some(cheater) = piece.check(&roster) {
                    evidence.insert((cheater, roster.key(cheater).cloned()), *piece);
                }
            }
            Ok(Entry::KeyChange(change)) if next_change == Some(&change) => {
                let next = rosters.roster_at(roster.of_founders(), roster.serial() + 1);
                roster = next.context("the log has an impossible change of a key")?;
            }
            _ => {}
        }
    }
    Ok(EvidenceFile {
        rosters,
        genesis: record.genesis,
        evidence: evidence.into_values().collect(),
    })
}

fn check(file: &Path, cluster: &Cluster, json: bool) -> Result<()> {
    let parsed = serde_json::from_str(&files::read_text(file)?);
    let EvidenceFile {
        genesis,
        evidence,
        rosters,
    } = parsed.with_context(|| format!("{} is not a file of evidence", file.display()))?;
    // The file brings its own genesis. Anyone can make one up, so it counts only if the operators
    // of our own cluster file have signed it.
    let roster = match genesis.statement.roster() {
        Some(roster) if roster.keys() == cluster.first_keys() && genesis.verify(&roster) => roster,
        _ => anyhow::bail!("the evidence is not about this cluster"),
    };
    let latest = rosters
        .verify(&roster)
        .context("the evidence is not about this cluster")?;
    for piece in &evidence {
        let accused = piece.accused();
        let mut of_each_time =
            (0..=latest.serial()).filter_map(|it| rosters.roster_at(roster.clone(), it));
        let of_its_time = of_each_time.find(|it| piece.check(it) == Some(accused));
        let key = of_its_time.and_then(|it| it.key(accused).cloned());
        let key = key.with_context(|| format!("the evidence against {accused} does not hold"))?;
        let shard = piece.shard();
        // It says nothing of whoever has that place now.
        if latest.has_retired(&key) || cluster.operators[accused.index()].former.contains(&key) {
            print_line_and_go_on(if json {
                serde_json::json!({"retired_key": key, "shard": shard.to_string()}).to_string()
            } else {
                format!("the retired key {key}, which {accused} had, cheated in shard {shard}")
            })?;
            continue;
        }
        if json {
            print_line_and_go_on(
                serde_json::json!({"operator": accused, "shard": shard.to_string()}),
            )?;
        } else {
            print_line_and_go_on(format!(
                "{accused} cheated in shard {shard}, under its own signature"
            ))?;
        }
    }
    if evidence.is_empty() && !json {
        print_line("there is no evidence against anyone")?;
    }
    Ok(())
}
