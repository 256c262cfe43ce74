//! One deployment's published windows, on disk: a few hundred bytes for each shard of each.
//!
//! They are kept in order, in volumes of a fixed number of windows. Only the last is in memory.
//!
//! An old volume is seldom asked for, so its copies could rot one by one unnoticed. All are read
//! soon after the start, and then in turn. They prove themselves, so a damaged one is fetched from
//! the peers. So are those that a node which was far behind has skipped.
//!
//! The first volumes may be *cold*: in the operator's cold store, and not on the disk.

use crate::{Error, message::Published};
use bulkhead_host::{Condition, Host, Journal};
use bulkhead_primitives::{Certificate, DeploymentId, Digest, Window, codec, merkle};
use bulkhead_protocol::{
    ledger::Ledger,
    results::{Head, Publication, ShardResult},
};
use bytes::Bytes;
use std::collections::BTreeMap;

const PREFIX: &str = "published-";
pub const VOLUME_WINDOWS: u64 = 64;
/// A start waits for the check of so many old volumes, the latest.
const VOLUMES_CHECKED_AT_START: u64 = 4;

pub(crate) struct ResultStore {
    host: Host,
    deployment: DeploymentId,
    /// The last volume, which is never empty, with its number.
    last: Option<(u64, Journal, Vec<Published>)>,
    /// The old volumes that are damaged, each with the windows that peers have given of it so far.
    damaged: BTreeMap<u64, Vec<Published>>,
    /// The volume that was last checked. They take turns backwards.
    scrubbed: u64,
    /// How many have not been checked since the start.
    unchecked: u64,
    /// The volume that the next window goes into, if the last is full or skipped.
    next_volume: u64,
    /// Whether the disk has the [mark](gap_name) of a skip.
    has_skipped: bool,
    /// How many volumes are cold. The disk has a [mark](cold_name) of that.
    cold_volumes: u64,
}

pub(crate) fn name(deployment: DeploymentId, volume: u64) -> String {
    format!("{PREFIX}{deployment}-{volume:012}")
}

/// While this journal exists, any old volume may be absent or short.
pub(crate) fn gap_name(deployment: DeploymentId) -> String {
    format!("{PREFIX}{deployment}-gap")
}

fn cold_name(deployment: DeploymentId, volumes: u64) -> String {
    format!("{PREFIX}{deployment}-cold-{volumes:012}")
}

pub(crate) fn decode(records: &[Bytes]) -> Result<Vec<Published>, Error> {
    let decode =
        |record: &Bytes| codec::decode(record).map_err(|_| Error::Damaged("record of results"));
    records.iter().map(decode).collect()
}

async fn open_volume(
    host: &Host,
    deployment: DeploymentId,
    volume: u64,
) -> Result<(Journal, Vec<Published>), Error> {
    let (journal, records) = host.open_journal(&name(deployment, volume)).await?;
    Ok((journal, decode(&records)?))
}

impl ResultStore {
    pub fn empty(host: &Host, deployment: DeploymentId) -> Self {
        Self {
            host: host.clone(),
            deployment,
            last: None,
            damaged: BTreeMap::new(),
            scrubbed: 0,
            unchecked: 0,
            next_volume: 0,
            has_skipped: false,
            cold_volumes: 0,
        }
    }

    /// All that are on the disk.
    pub async fn open_all(
        host: &Host,
        has_cold_store: bool,
    ) -> Result<BTreeMap<DeploymentId, Self>, Error> {
        let parse = |name: &String| {
            let (deployment, volume) = name.strip_prefix(PREFIX)?.split_once('-')?;
            Some((deployment.parse().ok()?, volume.parse().ok()?))
        };
        let names = host.journals().await?;
        let volumes: Vec<(DeploymentId, u64)> = names.iter().rev().filter_map(parse).collect();
        let mut all = BTreeMap::new();
        for (deployment, volume) in volumes {
            let result_store = all
                .entry(deployment)
                .or_insert_with(|| Self::empty(host, deployment));
            if result_store.last.is_none() {
                let (journal, windows) = open_volume(host, deployment, volume).await?;
                if !windows.is_empty() {
                    result_store.last = Some((volume, journal, windows));
                    result_store.next_volume = volume + 1;
                    result_store.scrubbed = volume;
                }
            }
        }
        for result_store in all.values_mut() {
            result_store.has_skipped = names.contains(&gap_name(result_store.deployment));
            result_store.take_up_cold_mark(&names).await?;
            result_store.unchecked = result_store.old_volumes() - result_store.cold_volumes;
            let mut at_once = result_store.unchecked;
            if !result_store.has_skipped {
                at_once = at_once.min(VOLUMES_CHECKED_AT_START);
            }
            for _ in 0..at_once {
                result_store.scrub().await?;
            }
            if !has_cold_store {
                result_store.set_cold_volumes(0).await?;
            }
            result_store.unmark_if_whole().await?;
        }
        Ok(all)
    }

    /// Also removes what a crash has left. Of two marks the lower counts, since it claims less.
    async fn take_up_cold_mark(&mut self, names: &[String]) -> Result<(), Error> {
        let prefix = format!("{PREFIX}{}-cold-", self.deployment);
        let count = |name: &String| name.strip_prefix(&prefix)?.parse().ok();
        let mut counts: Vec<u64> = names.iter().filter_map(count).collect();
        if counts.first().is_some_and(|it| *it <= self.old_volumes()) {
            self.cold_volumes = counts.remove(0);
        }
        for count in counts {
            self.host
                .destroy_journal(&cold_name(self.deployment, count))
                .await?;
        }
        self.destroy_cold_volumes(names).await
    }

    async fn destroy_cold_volumes(&mut self, names: &[String]) -> Result<(), Error> {
        let cold = name(self.deployment, 0)..name(self.deployment, self.cold_volumes);
        for name in names.iter().filter(|it| cold.contains(*it)) {
            self.host.destroy_journal(name).await?;
        }
        Ok(())
    }

    pub fn cold_volumes(&self) -> u64 {
        self.cold_volumes
    }

    /// Of the window that has `skipped` before it.
    pub fn is_cold(&self, skipped: u64) -> bool {
        skipped / VOLUME_WINDOWS < self.cold_volumes
    }

    /// How many volumes can go, and leave so many windows on the disk, and a whole volume at least.
    pub fn volumes_older_than(&self, windows: u64) -> u64 {
        let kept = windows.div_ceil(VOLUME_WINDOWS).max(1);
        self.old_volumes().saturating_sub(kept)
    }

    /// Gives up the first `count` volumes. If more were cold, the rest are [wanted](Self::wanted).
    pub async fn set_cold_volumes(&mut self, count: u64) -> Result<(), Error> {
        let before = self.cold_volumes;
        if count == before {
            return Ok(());
        }
        if count < before {
            self.mark_gap().await?;
            self.damaged
                .extend((count..before).map(|volume| (volume, Vec::new())));
        } else {
            self.damaged
                .retain(|volume, _| !(before..count).contains(volume));
        }
        self.host
            .mark_journal(&cold_name(self.deployment, count))
            .await?;
        self.host
            .destroy_journal(&cold_name(self.deployment, before))
            .await?;
        self.cold_volumes = count;
        let names = self.host.journals().await?;
        self.destroy_cold_volumes(&names).await?;
        self.unmark_if_whole().await
    }

    /// Has a cold volume [wanted](Self::wanted), in the place of any other. It stays in memory.
    pub fn want_for_cold_store(&mut self, lost: Option<u64>) {
        let cold = ..self.cold_volumes;
        self.damaged
            .retain(|volume, _| !cold.contains(volume) || Some(*volume) == lost);
        if let Some(volume) = lost.filter(|it| cold.contains(it)) {
            self.damaged.entry(volume).or_default();
        }
    }

    /// An old volume, if all of it is on the disk or has been fetched for the cold store.
    pub async fn whole_volume(&mut self, volume: u64) -> Result<Option<Vec<Published>>, Error> {
        let count = VOLUME_WINDOWS as usize;
        let windows = self.read(volume * VOLUME_WINDOWS, count).await?;
        Ok(Some(windows).filter(|it| it.len() == count))
    }

    pub fn head(&self) -> Option<&Head> {
        Some(&self.last.as_ref()?.2.last()?.head.statement)
    }

    /// What the next head names as its `previous`.
    pub fn link(&self) -> Digest {
        self.head().map_or(Digest::ZERO, Head::link)
    }

    /// Adds the next window, durably.
    pub async fn append(&mut self, published: Published) -> Result<(), Error> {
        let (volume, mut journal, mut windows) = match self.last.take() {
            Some(last) if (last.2.len() as u64) < VOLUME_WINDOWS => last,
            _ => {
                let volume = self.next_volume;
                self.next_volume += 1;
                (
                    volume,
                    open_volume(&self.host, self.deployment, volume).await?.0,
                    Vec::new(),
                )
            }
        };
        journal.append(codec::encode(&published));
        journal.sync().await?;
        windows.push(published);
        self.last = Some((volume, journal, windows));
        Ok(())
    }

    /// The start of the volume of the window that has `skipped` before it, if going straight there
    /// would leave out a whole volume.
    pub fn shortcut_to(&self, skipped: u64) -> Option<u64> {
        let volume = skipped / VOLUME_WINDOWS;
        (volume > self.next_volume).then_some(volume * VOLUME_WINDOWS)
    }

    /// Takes a [shortcut](Self::shortcut_to). Its window must be appended next, and those that are
    /// left out are [wanted](Self::wanted).
    pub async fn skip_to(&mut self, skipped: u64) -> Result<(), Error> {
        self.mark_gap().await?;
        if let Some((volume, _, windows)) = self.last.take()
            && (windows.len() as u64) < VOLUME_WINDOWS
        {
            self.damaged.insert(volume, windows);
        }
        let next_volume = skipped / VOLUME_WINDOWS;
        self.damaged
            .extend((self.next_volume..next_volume).map(|volume| (volume, Vec::new())));
        self.next_volume = next_volume;
        Ok(())
    }

    /// The mark comes first, or after a crash this disk would seem to have what it lacks.
    async fn mark_gap(&mut self) -> Result<(), Error> {
        self.has_skipped = true;
        Ok(self.host.mark_journal(&gap_name(self.deployment)).await?)
    }

    async fn unmark_if_whole(&mut self) -> Result<(), Error> {
        if self.has_skipped && self.damaged.is_empty() {
            self.host
                .destroy_journal(&gap_name(self.deployment))
                .await?;
            self.has_skipped = false;
        }
        Ok(())
    }

    /// Up to `count` windows, from the one that has `skipped` before it, within one volume.
    pub async fn read(&mut self, skipped: u64, count: usize) -> Result<Vec<Published>, Error> {
        let wanted = skipped / VOLUME_WINDOWS;
        let index = (skipped % VOLUME_WINDOWS) as usize;
        let pick =
            |windows: &[Published]| windows.iter().skip(index).take(count).cloned().collect();
        Ok(match &self.last {
            Some((volume, _, windows)) if wanted == *volume => pick(windows),
            Some((volume, ..)) if wanted < *volume => pick(&self.read_old(wanted).await?),
            _ => Vec::new(),
        })
    }

    fn old_volumes(&self) -> u64 {
        self.last.as_ref().map_or(0, |(volume, ..)| *volume)
    }

    /// Notes a volume that is damaged, and gives only what has been fetched of it.
    async fn read_old(&mut self, volume: u64) -> Result<Vec<Published>, Error> {
        if let Some(fetched) = self.damaged.get(&volume) {
            return Ok(fetched.clone());
        }
        if volume < self.cold_volumes {
            return Ok(Vec::new());
        }
        let name = name(self.deployment, volume);
        let windows = match self.host.read_finished_journal(&name).await {
            Ok(records) => decode(&records).unwrap_or_default(),
            Err(error) if error.is_damage => Vec::new(),
            Err(error) => return Err(error.into()),
        };
        // A crash while it was written anew leaves it short.
        if windows.len() as u64 == VOLUME_WINDOWS {
            return Ok(windows);
        }
        tracing::warn!(
            path = "results-damaged",
            journal = name,
            "old results are damaged, and will be fetched again"
        );
        self.damaged.insert(volume, Vec::new());
        Ok(Vec::new())
    }

    pub fn has_unchecked(&self) -> bool {
        self.unchecked > 0
    }

    /// Checks the old volume whose turn it is.
    pub async fn scrub(&mut self) -> Result<(), Error> {
        self.unchecked = self.unchecked.saturating_sub(1);
        if self.scrubbed <= self.cold_volumes {
            self.scrubbed = self.old_volumes();
        }
        if self.scrubbed > self.cold_volumes {
            self.scrubbed -= 1;
            self.read_old(self.scrubbed).await?;
        }
        Ok(())
    }

    /// For each damaged volume, how many windows come before the next that it needs.
    pub fn wanted(&self) -> impl Iterator<Item = u64> {
        let damaged = self.damaged.iter();
        damaged.map(|(volume, fetched)| {
            // One that is whole, and waits for the cold store, still counts as damaged.
            volume * VOLUME_WINDOWS + (fetched.len() as u64).min(VOLUME_WINDOWS - 1)
        })
    }

    /// Takes a window that is [wanted](Self::wanted), and has been checked.
    pub async fn repair(&mut self, skipped: u64, published: Published) -> Result<(), Error> {
        let volume = skipped / VOLUME_WINDOWS;
        let Some(fetched) = self.damaged.get_mut(&volume) else {
            return Ok(());
        };
        fetched.truncate((skipped % VOLUME_WINDOWS) as usize);
        fetched.push(published);
        if (fetched.len() as u64) < VOLUME_WINDOWS || volume < self.cold_volumes {
            return Ok(());
        }
        let name = name(self.deployment, volume);
        match self.host.check_journal(&name).await? {
            Condition::Damaged => self.host.set_journal_aside(&name).await?,
            Condition::Whole | Condition::Absent => self.host.destroy_journal(&name).await?,
        }
        let (mut journal, _) = self.host.open_journal(&name).await?;
        for published in fetched {
            journal.append(codec::encode(published));
        }
        journal.sync().await?;
        self.damaged.remove(&volume);
        self.unmark_if_whole().await
    }
}

pub(crate) fn tree<'a>(shards: impl IntoIterator<Item = &'a ShardResult>) -> merkle::Tree {
    merkle::Tree::new(shards.into_iter().map(ShardResult::leaf).collect())
}

impl Published {
    /// What keeps the place of a window that is cut. Nobody signs it, and no worker or bidder gets it.
    pub(crate) fn cut(window: Window) -> Self {
        let head = Certificate {
            statement: Head::superseded(window),
            signatures: Vec::new(),
        };
        Self {
            head,
            shards: Vec::new(),
        }
    }

    pub(crate) fn is_certified(&self, ledger: &Ledger) -> bool {
        let window = self.head.statement.window;
        // The lost machines may have certified a true head. Whoever took that would sign another chain.
        if ledger.is_cut(window) {
            return *self == Self::cut(window);
        }
        // The signatures cover only the root, so the shards' results must be checked against it.
        self.head.verify(ledger.roster()) && tree(&self.shards).root() == self.head.statement.shards
    }

    /// Each shard's publication, by its index.
    pub(crate) fn publications(&self) -> impl Fn(u16) -> Option<Publication> {
        let tree = tree(&self.shards);
        move |index| {
            let cleared = self.shards.get(usize::from(index))?.clone();
            Some(Publication {
                head: self.head.clone(),
                cleared,
                proof: tree.prove([index.into()]),
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Certificate, Window};
    use bulkhead_simulator::Simulation;

    fn published(round: u64) -> Published {
        let statement = Head {
            window: Window {
                round,
                ..Window::first(0)
            },
            previous: Digest::ZERO,
            auctions: 0,
            shards: Digest::ZERO,
            branch: None,
        };
        Published {
            head: Certificate {
                statement,
                signatures: Vec::new(),
            },
            shards: Vec::new(),
        }
    }

    async fn reopen(host: &Host) -> ResultStore {
        ResultStore::open_all(host, false)
            .await
            .unwrap()
            .remove(&0)
            .unwrap()
    }

    #[test]
    fn skipped_windows_are_wanted_across_power_cuts_until_all_are_here() {
        Simulation::new(0).run(async |world| {
            let machine = world.machine("a");
            let mut store = ResultStore::empty(&machine.boot(), 0);
            for round in 0..70 {
                store.append(published(round)).await.unwrap();
            }
            assert_eq!(store.shortcut_to(191), None);
            assert_eq!(store.shortcut_to(650), Some(640));
            store.skip_to(640).await.unwrap();
            store.append(published(640)).await.unwrap();
            // The latest first, which a start would check anyway.
            while let Some(round) = store.wanted().last() {
                store.repair(round, published(round)).await.unwrap();
                if (round + 1) % VOLUME_WINDOWS == 0 {
                    store = reopen(&machine.boot()).await;
                }
            }
            for round in 0..=640 {
                assert_eq!(store.read(round, 1).await.unwrap(), [published(round)]);
            }
            assert_eq!(store.unchecked, 10 - VOLUMES_CHECKED_AT_START);
        });
    }
}
