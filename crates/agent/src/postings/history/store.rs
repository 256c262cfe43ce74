//! How each reference has ended under one version of the rule, in memory and as a [file of changes](crate::changes).
//!
//! The file only saves asking the operators again. If it is lost, old or damaged, the rounds that it lacks are read anew.

use super::{Fate, Reading, Use};
use crate::{
    bidder::accepted_in_format_12, changes::ChangeFile, files, platform, postings::market_of,
};
use anyhow::Result;
use bulkhead_client::Client;
use bulkhead_primitives::Window;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::sync::Mutex;

const FOLDER: &str = "references";
/// For how many rounds an auction without an award is remembered. At ten minutes a round, that is about a week.
pub const UNSOLD_ROUNDS_MAX: u64 = 1_000;
/// The file is written anew once it has so many rows for each reference, and [`SPARE_ROWS`] more.
const ROWS_A_REFERENCE_MAX: usize = 2;
const SPARE_ROWS: usize = 1_000;

#[derive(Default, Serialize, Deserialize)]
struct Summary {
    /// It covers the rounds before this.
    unread_round: u64,
    /// How many refoundings there had been when they were read.
    refoundings: usize,
    /// By reference: its first award,  or else the last that became of it, with the round.
    fates: BTreeMap<u64, (u64, Fate)>,
    /// All those whose postings are lost.
    #[serde(default)]
    unrecorded_rounds: BTreeSet<u64>,
}

struct Store {
    summary: Summary,
    file: ChangeFile,
    rows_in_file: usize,
}

pub struct History {
    store: Arc<Mutex<Store>>,
    /// By reference.
    pub(super) earlier_awards: BTreeMap<u64, Use>,
    /// As the operators have answered this process.
    pub(super) are_sheets_lost: parking_lot::Mutex<BTreeMap<Window, bool>>,
}

impl Summary {
    fn rows(&self) -> usize {
        self.fates.len() + 1
    }

    /// `first_void_rounds` has one for each refounding.
    fn void(&mut self, first_void_rounds: &[u64]) {
        let Some(&void) = first_void_rounds.iter().skip(self.refoundings).min() else {
            return;
        };
        // Its owner may have given the freight of a cancelled load to somebody else.
        self.fates
            .retain(|_, (round, fate)| *round < void || *fate == Fate::Cancelled);
        self.unrecorded_rounds.retain(|round| *round < void);
        self.unread_round = self.unread_round.min(void);
        self.refoundings = first_void_rounds.len();
    }

    fn extend(&mut self, later: Self) {
        self.unread_round = later.unread_round;
        self.unrecorded_rounds = later.unrecorded_rounds;
        for (reference, new) in later.fates {
            let old = self.fates.entry(reference).or_insert(new);

            if !old.1.may_be_award() {
                *old = new;
            }
        }
    }
}

fn is_remembered((round, fate): (u64, Fate), unread_round: u64) -> bool {
    fate != Fate::Unsold || round + UNSOLD_ROUNDS_MAX >= unread_round
}

impl Store {
    fn open(path: PathBuf, first_void_rounds: &[u64]) -> Self {
        let mut summary = Summary::default();
        let mut rows_in_file = 0;
        let opened = ChangeFile::open(path.clone(), |later: Summary| {
            rows_in_file += later.rows();
            summary.void(first_void_rounds.get(..later.refoundings).unwrap_or(&[]));
            summary.extend(later);
        });
        let file = match opened {
            Ok(file) => file,
            Err(error) => {
                tracing::warn!(%error, "the list of used references is made anew");
                summary = Summary::default();
                rows_in_file = 0;
                ChangeFile::anew(path)
            }
        };
        summary.void(first_void_rounds);
        Self {
            summary,
            file,
            rows_in_file,
        }
    }

    async fn add(&mut self, round: u64, reading: Reading) -> Result<()> {
        let summary = &mut self.summary;
        let mut fates = reading.fates;
        let mut unrecorded_rounds = summary.unrecorded_rounds.clone();
        if round == summary.unread_round {
            unrecorded_rounds.extend(reading.is_unrecorded.then_some(round));
        } else if !reading.is_unrecorded && unrecorded_rounds.remove(&round) {
            fates.retain(|(reference, fate)| {
                let is_last = summary.fates.get(reference).is_none_or(|it| it.0 <= round);
                is_last || fate.may_be_award()
            });
        } else {
            // Two readers may have come to one round.
            return Ok(());
        }
        // If this fails, it is tried again before anything is appended.
        if self.rows_in_file > ROWS_A_REFERENCE_MAX * summary.rows() + SPARE_ROWS {
            summary.fates.retain(|_, it| is_remembered(*it, round));
            self.file.replace(summary).await?;
            self.rows_in_file = summary.rows();
        }
        let dated = |(reference, fate)| (reference, (round, fate));
        let later = Summary {
            unread_round: summary.unread_round.max(round + 1),
            unrecorded_rounds,
            refoundings: summary.refoundings,
            fates: fates.into_iter().map(dated).collect(),
        };
        self.file.append(&later).await?;
        self.rows_in_file += later.rows();
        summary.extend(later);
        Ok(())
    }
}

/// In format 12 each version of a rule was a deployment with a list of its own. No reference that was awarded under a
/// version which the folder has left may run again unasked.
fn earlier_awards(home: &Path, client: &Client) -> Result<BTreeMap<u64, Use>> {
    let cluster = format!("{:.16}", client.roster().origin().to_string());
    let mut lists = files::list_private_folder(&home.join(FOLDER))?;
    lists.retain(|it| it.starts_with(&cluster) && !it.starts_with(&market_of(client)));
    let mut awards = BTreeMap::new();
    if lists.is_empty() {
        return Ok(awards);
    }
    for archive in files::list_private_folder(home)? {
        let rest = archive.strip_prefix(&format!("archive-{cluster}-d"));
        let Some(Ok(deployment)) = rest.and_then(|it| Some(it.split_once('-')?.0.parse())) else {
            continue;
        };
        if deployment == client.welcome().deployment
            || accepted_in_format_12(&home.join(&archive))?.is_none()
        {
            continue;
        }
        let ancestors = client.roster().lineage().0.iter();
        let void = Vec::from_iter(ancestors.map(|it| it.first_void_round(deployment)));
        let prefix = format!("{cluster}-d{deployment}-");
        for list in lists
            .iter()
            .filter(|it| it.starts_with(&prefix) && it.ends_with(".jsonl"))
        {
            let fates = Store::open(home.join(FOLDER).join(list), &void)
                .summary
                .fates;
            for (reference, (round, fate)) in fates {
                if fate.may_be_award() {
                    awards.insert(
                        reference,
                        Use {
                            fate,
                            round,
                            is_of_earlier_version: true,
                        },
                    );
                }
            }
        }
    }
    Ok(awards)
}

impl History {
    pub async fn open(home: &Path, client: &Client) -> Result<Self> {
        // A checksum covers the name of its file's folder, and the bidder's own may be renamed.
        let folder = home.join(FOLDER);
        files::list_private_folder(&folder)?;
        let path = folder.join(format!("{}.jsonl", market_of(client)));
        let welcome = client.welcome();
        let ancestors = client.roster().lineage().0.iter();
        let void = Vec::from_iter(ancestors.map(|it| it.first_void_round(welcome.deployment)));
        let mut store = Store::open(path, &void);
        let unread_round = &mut store.summary.unread_round;
        *unread_round = (welcome.since.round + 1).max(*unread_round);
        Ok(Self {
            store: Arc::new(Mutex::new(store)),
            earlier_awards: earlier_awards(home, client)?,
            are_sheets_lost: Default::default(),
        })
    }

    pub(super) async fn unread_round(&self) -> u64 {
        self.store.lock().await.summary.unread_round
    }

    pub(super) async fn unrecorded_rounds(&self) -> BTreeSet<u64> {
        self.store.lock().await.summary.unrecorded_rounds.clone()
    }

    /// The first round that is not read, and what those before it have of these references.
    pub(super) async fn find(&self, references: &BTreeSet<u64>) -> (u64, Vec<(u64, (u64, Fate))>) {
        let summary = &self.store.lock().await.summary;
        let known = |reference: &u64| Some((*reference, *summary.fates.get(reference)?));
        let found = references.iter().filter_map(known);
        let found = found.filter(|(_, it)| is_remembered(*it, summary.unread_round));
        (summary.unread_round, found.collect())
    }

    pub(super) async fn add(&self, round: u64, reading: Reading) -> Result<()> {
        let mut store = self.store.clone().lock_owned().await;
        // It goes on if the caller hangs up, or else the next write could run beside it.
        platform::spawn(async move { store.add(round, reading).await }).await?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole(fates: Vec<(u64, Fate)>) -> Reading {
        Reading {
            fates,
            is_unrecorded: false,
        }
    }

    #[tokio::test]
    async fn a_lost_round_is_remembered_until_it_turns_up_and_then_undoes_nothing_later() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("references.jsonl");
        let mut store = Store::open(path.clone(), &[]);
        let lost = Reading {
            fates: Vec::new(),
            is_unrecorded: true,
        };
        store.add(0, lost).await.unwrap();
        let later = vec![(1, Fate::Cancelled), (2, Fate::Unsold)];
        store.add(1, whole(later)).await.unwrap();

        let mut store = Store::open(path.clone(), &[]);
        assert_eq!(store.summary.unrecorded_rounds, [0].into());
        let found = vec![(1, Fate::Unsold), (2, Fate::Awarded)];
        store.add(0, whole(found)).await.unwrap();
        let summary = Store::open(path, &[]).summary;
        assert_eq!(summary.unrecorded_rounds, [].into());
        assert_eq!(summary.unread_round, 2);
        let expected = [(1, (1, Fate::Cancelled)), (2, (0, Fate::Awarded))];
        assert_eq!(summary.fates, expected.into());
    }

    #[tokio::test]
    async fn an_award_outlasts_later_rounds_and_only_its_refounding_ends_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("references.jsonl");
        let mut store = Store::open(path.clone(), &[]);
        store.add(0, whole(vec![(1, Fate::Awarded)])).await.unwrap();
        let second = vec![(1, Fate::Unsold), (2, Fate::Awarded), (3, Fate::Cancelled)];
        store.add(1, whole(second)).await.unwrap();

        let mut store = Store::open(path.clone(), &[1]);
        assert_eq!(store.summary.unread_round, 1);
        store.add(1, whole(vec![(4, Fate::Awarded)])).await.unwrap();
        let expected = BTreeMap::from([
            (1, (0, Fate::Awarded)),
            (3, (1, Fate::Cancelled)),
            (4, (1, Fate::Awarded)),
        ]);
        assert_eq!(store.summary.fates, expected);
        assert_eq!(Store::open(path, &[1]).summary.fates, expected);
    }
}
