//! One deployment's published windows, on disk for good: a few hundred bytes for each shard of
//! each.
//!
//! They are kept in order, in volumes of a fixed number of windows. Only the last is in memory.

use crate::{Error, message::Published};
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::{DeploymentId, Digest, codec, merkle};
use bulkhead_protocol::results::{Head, Publication, ShardResult};
use bytes::Bytes;
use std::collections::BTreeMap;

const PREFIX: &str = "published-";
const VOLUME_WINDOWS: u64 = 64;

pub(crate) struct ResultStore {
    host: Host,
    deployment: DeploymentId,
    /// The last volume, which is never empty, with its number.
    last: Option<(u64, Journal, Vec<Published>)>,
}

fn name(deployment: DeploymentId, volume: u64) -> String {
    format!("{PREFIX}{deployment}-{volume:012}")
}

fn decode(records: &[Bytes]) -> Result<Vec<Published>, Error> {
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
        }
    }

    /// All that are on the disk.
    pub async fn open_all(host: &Host) -> Result<BTreeMap<DeploymentId, Self>, Error> {
        let parse = |name: &String| {
            let (deployment, volume) = name.strip_prefix(PREFIX)?.split_once('-')?;
            Some((deployment.parse().ok()?, volume.parse().ok()?))
        };
        let volumes: Vec<(DeploymentId, u64)> = host
            .journals()
            .await?
            .iter()
            .rev()
            .filter_map(parse)
            .collect();
        let mut all = BTreeMap::new();
        for (deployment, volume) in volumes {
            let result_store = all
                .entry(deployment)
                .or_insert_with(|| Self::empty(host, deployment));
            if result_store.last.is_none() {
                let (journal, windows) = open_volume(host, deployment, volume).await?;
                if !windows.is_empty() {
                    result_store.last = Some((volume, journal, windows));
                }
            }
        }
        Ok(all)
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
            full => {
                let volume = full.map_or(0, |(volume, ..)| volume + 1);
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

    /// Up to `count` windows, from the one that has `skipped` before it, within one volume.
    pub async fn read(&self, skipped: u64, count: usize) -> Result<Vec<Published>, Error> {
        let wanted = skipped / VOLUME_WINDOWS;
        let index = (skipped % VOLUME_WINDOWS) as usize;
        let pick =
            |windows: &[Published]| windows.iter().skip(index).take(count).cloned().collect();
        Ok(match &self.last {
            Some((volume, _, windows)) if wanted == *volume => pick(windows),
            Some((volume, ..)) if wanted < *volume => {
                let name = name(self.deployment, wanted);
                pick(&decode(&self.host.read_finished_journal(&name).await?)?)
            }
            _ => Vec::new(),
        })
    }
}

pub(crate) fn tree<'a>(shards: impl IntoIterator<Item = &'a ShardResult>) -> merkle::Tree {
    merkle::Tree::new(shards.into_iter().map(ShardResult::leaf).collect())
}

impl Published {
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
