use crate::{access::Access, files, print_line, print_line_and_go_on};
use anyhow::{Context, Result};
use bulkhead_audit::PublicRecord;
use bulkhead_mpc_core::Evidence;
use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::{
    genesis::{Cluster, SignedGenesis},
    ledger::{Entry, Ledger},
    roster::RosterHistory,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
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
    /// Those who are blamed on evidence in the log of a cluster before a refounding.
    #[serde(default)]
    blamed_earlier: BTreeSet<OperatorId>,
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
        let encoded = record.log.iter().flat_map(|blocks| blocks.entries());
        let entries = encoded.filter_map(|it| codec::decode(it).ok());
        write(&file, record.genesis.clone(), &record.ledger()?, entries)?;
    }
    check(&file, &access.cluster()?, json)
}

/// Writes one sound piece against each key. A cheater can put unsound ones in the log.
pub(super) fn write(
    file: &Path,
    genesis: SignedGenesis,
    ledger: &Ledger,
    log: impl IntoIterator<Item = Entry>,
) -> Result<()> {
    const IMPOSSIBLE: &str = "the log has an impossible change of a key";
    let rosters = ledger.roster_history().clone();
    // A successor's log begins under the keys with which its predecessor's ended.
    let predecessor = ledger.roster().lineage().0.last();
    let first_serial = predecessor.map_or(0, |it| it.new_keys.len());
    let first = rosters.roster_at(ledger.roster().of_founders(), first_serial);
    let mut roster = first.context(IMPOSSIBLE)?;
    let mut evidence = BTreeMap::new();
    let mut blamed_earlier = ledger.blamed().clone();
    for entry in log {
        let next_change = rosters
            .changes
            .get(roster.serial())
            .map(|it| &it.certificate);
        match entry {
            Entry::Evidence(piece) => {
                if let Some(cheater) = piece.check(&roster) {
                    evidence.insert((cheater, roster.key(cheater).cloned()), *piece);
                    blamed_earlier.remove(&cheater);
                }
            }
            Entry::KeyChange(change) if next_change == Some(&change) => {
                let next = rosters.roster_at(roster.of_founders(), roster.serial() + 1);
                roster = next.context(IMPOSSIBLE)?;
            }
            _ => {}
        }
    }
    let contents = EvidenceFile {
        rosters,
        genesis,
        evidence: evidence.into_values().collect(),
        blamed_earlier,
    };
    files::write(file, serde_json::to_vec(&contents)?)
}

fn check(file: &Path, cluster: &Cluster, json: bool) -> Result<()> {
    let parsed = serde_json::from_str(&files::read_text(file)?);
    let EvidenceFile {
        genesis,
        evidence,
        rosters,
        blamed_earlier,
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
    if !blamed_earlier.is_empty() {
        // Anybody could have written those names, so they are not shown.
        eprintln!(
            "note: this file lacks the evidence from before a refounding. That is in the `.evidence` files which `bulkhead refound report` wrote"
        );
    } else if evidence.is_empty() && !json {
        print_line("there is no evidence against anyone")?;
    }
    Ok(())
}
