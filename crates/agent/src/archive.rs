//! What the agent keeps of windows that are over: plain JSON files, which only their owner can
//! read.
//!
//! None is ever removed. Each has its checksum in a file beside it, as `b3sum` writes one. A file
//! that does not match counts as missing, so the agent makes it again. The files of a round
//! that a refounding has opened again have other names than the void ones.

use crate::{
    files::{list_private_folder, write_privately},
    platform,
};
use anyhow::Result;
use bulkhead_client::Focus;
use bulkhead_primitives::{DeploymentId, Digest, Roster, Window};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::BTreeSet,
    io::ErrorKind,
    path::{Path, PathBuf},
};

pub struct Archive {
    folder: PathBuf,
    deployment: DeploymentId,
    roster: Roster,
    /// How the names of the files of results begin. Those of an agent that fetched fewer auctions,
    /// or more, are not ours.
    results_prefix: &'static str,
    /// Those whose results are here.
    windows: Mutex<BTreeSet<Window>>,
}

/// The owner's settings for one version of the rule.
pub struct VersionFiles {
    pub standing_bids: PathBuf,
    pub following: PathBuf,
    /// Says which rule they are for.
    pub rule: PathBuf,
}

impl Archive {
    pub fn open(
        folder: PathBuf,
        deployment: DeploymentId,
        focus: &Focus,
        roster: Roster,
    ) -> Result<Self> {
        let results_prefix = if *focus == Focus::EVERYTHING {
            "all-results-"
        } else {
            "results-"
        };
        let names = list_private_folder(&folder)?;
        let archive = Self {
            folder,
            deployment,
            roster,
            results_prefix,
            windows: Mutex::default(),
        };
        for name in names {
            if let Some((_, numbers)) = name.split_once(results_prefix)
                && let Some(window) = window_of_file(deployment, numbers)
                && archive.results_file(window).ends_with(&name)
            {
                archive.windows.lock().insert(window);
            }
        }
        Ok(archive)
    }

    pub fn has(&self, window: Window) -> bool {
        self.windows.lock().contains(&window)
    }

    pub async fn keep_results(&self, window: Window, results: &impl Serialize) -> Result<()> {
        write(self.results_file(window), serde_json::to_vec(results)?).await?;
        self.windows.lock().insert(window);
        Ok(())
    }

    pub async fn results<T: DeserializeOwned>(&self, window: Window) -> Option<T> {
        read(&self.results_file(window)).await
    }

    /// Whether a cluster in which this window is void has left its results here.
    pub async fn has_void_results(&self, window: Window) -> bool {
        let name = self.results_name(window);
        let later = self.roster.lineage().0.iter().skip(1);
        for cluster in Vec::from_iter(later.map(|it| Some(&it.genesis)).chain([None])) {
            let file = self.file_under(cluster, &name);
            if cluster != self.roster.reopened_under(window) && platform::read(&file).await.is_ok()
            {
                return true;
            }
        }
        false
    }

    pub async fn keep_bids(&self, round: u64, bids: &impl Serialize) -> Result<()> {
        write(self.bids_file(round), serde_json::to_vec(bids)?).await
    }

    pub async fn bids<T: DeserializeOwned>(&self, round: u64) -> Option<T> {
        read(&self.bids_file(round)).await
    }

    pub async fn keep_postings(&self, round: u64, postings: &impl Serialize) -> Result<()> {
        write(self.postings_file(round), serde_json::to_vec(postings)?).await
    }

    pub async fn postings<T: DeserializeOwned>(&self, round: u64) -> Option<T> {
        read(&self.postings_file(round)).await
    }

    /// Of the version of the rule that begins with this round.
    pub fn files_of_version(&self, first_round: u64) -> VersionFiles {
        let file = |name: &str| match first_round {
            0 => self.folder.join(format!("{name}.json")),
            _ => self.folder.join(format!("{name}-from-{first_round}.json")),
        };
        VersionFiles {
            standing_bids: file("standing-bids"),
            following: file("following"),
            rule: file("rule"),
        }
    }

    fn file_of(&self, round: u64, name: String) -> PathBuf {
        let window = Window {
            round,
            ..Window::first(self.deployment)
        };
        self.file_under(self.roster.reopened_under(window), &name)
    }

    /// The first cluster is not named.
    fn file_under(&self, cluster: Option<&Digest>, name: &str) -> PathBuf {
        self.folder.join(match cluster {
            Some(genesis) => format!("{:.16}-{name}", genesis.to_string()),
            None => name.into(),
        })
    }

    fn postings_file(&self, round: u64) -> PathBuf {
        self.file_of(round, format!("postings-{round}.json"))
    }

    fn results_name(&self, Window { round, stage, .. }: Window) -> String {
        format!("{}{round}-{stage}.json", self.results_prefix)
    }

    fn results_file(&self, window: Window) -> PathBuf {
        self.file_of(window.round, self.results_name(window))
    }

    fn bids_file(&self, round: u64) -> PathBuf {
        self.file_of(round, format!("bids-{round}.json"))
    }
}

/// Takes what follows the prefix in a file's name.
fn window_of_file(deployment: DeploymentId, name: &str) -> Option<Window> {
    let numbers = name.strip_suffix(".json")?;
    let (round, stage) = numbers.split_once('-')?;
    Some(Window {
        deployment,
        round: round.parse().ok()?,
        stage: stage.parse().ok()?,
    })
}

pub fn checksum_file(path: &Path) -> PathBuf {
    path.with_added_extension("b3")
}

/// It names the file, so that one round's cannot pass for another's.
fn checksum(path: &Path, bytes: &[u8]) -> Vec<u8> {
    let name = path.file_name().unwrap_or_default().display();
    format!("{}  {name}\n", blake3::hash(bytes)).into()
}

async fn read<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let bytes = match platform::read(path).await {
        Err(error) if error.kind() == ErrorKind::NotFound => return None,
        bytes => bytes.ok(),
    };
    let expected = platform::read(&checksum_file(path)).await.ok();
    let intact = bytes.filter(|bytes| expected == Some(checksum(path, bytes)));
    // The parser's own message might quote a bid.
    let value = intact.and_then(|bytes| serde_json::from_slice(&bytes).ok());
    if value.is_none() {
        tracing::warn!(file = %path.display(), "an archived file cannot be used, and is made anew");
    }
    value
}

async fn write(path: PathBuf, bytes: Vec<u8>) -> Result<()> {
    write_privately(checksum_file(&path), checksum(&path, &bytes)).await?;
    write_privately(path, bytes).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::SecretKey;

    fn roster() -> Roster {
        let key = |number| SecretKey::from_seed(&[number; 32]).public().clone();
        Roster::new(Digest::ZERO, (0..4).map(key).collect()).unwrap()
    }
    use std::fs;

    /// Finding 234.
    #[tokio::test]
    async fn a_damaged_file_counts_as_missing() {
        let home = tempfile::tempdir().unwrap();
        let archive = Archive::open(home.path().join("archive"), 0, &Focus::OWN, roster()).unwrap();
        let window = Window::first(0);
        archive.keep_results(window, &600).await.unwrap();
        archive.keep_bids(0, &500).await.unwrap();
        archive.keep_postings(0, &400).await.unwrap();
        let all = async || {
            let results = archive.results::<u32>(window).await;
            [results, archive.bids(0).await, archive.postings(0).await]
        };

        let files = [
            archive.results_file(window),
            archive.bids_file(0),
            archive.postings_file(0),
        ];
        for (index, file) in files.iter().enumerate() {
            let whole = fs::read(file).unwrap();
            for bit in 0..whole.len() * 8 {
                let mut flipped = whole.clone();
                flipped[bit / 8] ^= 1 << (bit % 8);
                fs::write(file, flipped).unwrap();
                assert_eq!(all().await[index], None);
            }
            fs::write(file, whole).unwrap();
        }
        assert_eq!(all().await, [Some(600), Some(500), Some(400)]);
    }

    #[tokio::test]
    async fn one_partys_results_do_not_pass_for_everybodys() {
        let home = tempfile::tempdir().unwrap();
        let open = |focus| Archive::open(home.path().join("archive"), 0, &focus, roster()).unwrap();
        let window = Window::first(0);
        open(Focus::OWN).keep_results(window, &()).await.unwrap();
        assert!(open(Focus::OWN).has(window));
        assert!(!open(Focus::EVERYTHING).has(window));
    }
}
