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

/// Fetch or check the proof that an operator has cheated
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
    /// What an earlier release has saved of such logs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<Self>,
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
        let ledger = record.ledger()?;
        let mut contents = collect(record.genesis.clone(), &ledger, entries)?;
        add_earlier(
            &mut contents,
            &access.cluster_file().with_file_name("."),
            &ledger,
            &access.cluster()?,
        );
        files::write(&file, serde_json::to_vec(&contents)?)?;
    }
    check(&file, &access.cluster()?, json)
}

/// No node serves an ancestor's log. The files may come from other operators, so unsound ones are passed over.
fn add_earlier(contents: &mut EvidenceFile, folder: &Path, ledger: &Ledger, cluster: &Cluster) {
    let found = std::fs::read_dir(folder).into_iter().flatten().flatten();
    for path in BTreeSet::from_iter(found.map(|it| it.path())) {
        if path.extension().is_some_and(|it| it == "evidence")
            && let Ok(earlier) = read(&path)
            && ledger
                .roster()
                .lineage()
                .contains(&earlier.genesis.statement.id())
            && verdicts(&earlier, cluster, false).is_ok()
        {
            let accused = BTreeSet::from_iter(earlier.evidence.iter().map(Evidence::accused));
            if !accused.is_disjoint(&contents.blamed_earlier) {
                contents.blamed_earlier = &contents.blamed_earlier - &accused;
                contents.earlier.push(earlier);
            }
        }
    }
}

/// Takes one sound piece against each key. A cheater can put unsound ones in the log.
fn collect(
    genesis: SignedGenesis,
    ledger: &Ledger,
    log: impl IntoIterator<Item = Entry>,
) -> Result<EvidenceFile> {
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
    Ok(EvidenceFile {
        rosters,
        genesis,
        evidence: evidence.into_values().collect(),
        blamed_earlier,
        earlier: Vec::new(),
    })
}

fn read(file: &Path) -> Result<EvidenceFile> {
    let parsed = serde_json::from_str(&files::read_text(file)?);
    parsed.with_context(|| format!("{} is not a file of evidence", file.display()))
}

fn check(file: &Path, cluster: &Cluster, json: bool) -> Result<()> {
    let contents = read(file)?;
    let mut lines = Vec::new();
    for part in contents.earlier.iter().chain([&contents]) {
        lines.extend(verdicts(part, cluster, json)?);
    }
    lines.iter().try_for_each(print_line_and_go_on)?;
    if !contents.blamed_earlier.is_empty() {
        // Anybody could have written those names, so they are not shown.
        eprintln!(
            "note: this file lacks the evidence from before a refounding. That is in the `.evidence` files which an earlier release's `bulkhead refound report` wrote. `--fetch` looks for them beside the cluster's file"
        );
    } else if lines.is_empty() && !json {
        print_line("there is no evidence against anyone")?;
    }
    Ok(())
}

/// A line for each piece. It fails unless all hold.
fn verdicts(file: &EvidenceFile, cluster: &Cluster, json: bool) -> Result<Vec<String>> {
    let EvidenceFile {
        genesis,
        evidence,
        rosters,
        ..
    } = file;
    // The file brings its own genesis. Anyone can make one up, so it counts only if the operators
    // of our own cluster file have signed it.
    let roster = match genesis.statement.roster_in_any_format() {
        Some(roster) if roster.keys() == cluster.first_keys() && genesis.verify(&roster) => roster,
        _ => anyhow::bail!("the evidence is not about this cluster"),
    };
    let latest = rosters
        .verify(&roster)
        .context("the evidence is not about this cluster")?;
    let mut lines = Vec::new();
    for piece in evidence {
        let accused = piece.accused();
        let mut of_each_time =
            (0..=latest.serial()).filter_map(|it| rosters.roster_at(roster.clone(), it));
        let of_its_time = of_each_time.find(|it| piece.check(it) == Some(accused));
        let key = of_its_time.and_then(|it| it.key(accused).cloned());
        let key = key.with_context(|| format!("the evidence against {accused} does not hold"))?;
        let shard = piece.shard();
        // It says nothing of whoever has that place now.
        if latest.has_retired(&key) || cluster.operators[accused.index()].former.contains(&key) {
            lines.push(if json {
                serde_json::json!({"retired_key": key, "shard": shard.to_string()}).to_string()
            } else {
                format!("the retired key {key}, which {accused} had, cheated in shard {shard}")
            });
            continue;
        }
        if json {
            lines.push(
                serde_json::json!({"operator": accused, "shard": shard.to_string()}).to_string(),
            );
        } else {
            lines.push(format!(
                "{accused} cheated in shard {shard}, under its own signature"
            ));
        }
    }
    Ok(lines)
}
