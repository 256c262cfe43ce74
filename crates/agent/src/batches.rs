//! A durable list whose items have the ids 1, 2, 3 and so on.
//!
//! It is a folder with a file for each batch of items. A batch is named for its source and written
//! only once, so whoever repeats it after a crash gives no item a second id. Only the files' names
//! are held in memory. An index has those names too, so that a file which is gone is missed, and its ids
//! are not given out again.

mod lineage;

use crate::{changes::ChangeFile, files, platform};
use anyhow::Result;
use bulkhead_host::Host;
use lineage::Lineage;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};
use tokio::sync::{Mutex, watch};

const INDEX_FILE: &str = "index.jsonl";

pub trait Numbered: Serialize + Send + Sync + 'static {
    fn set_id(&mut self, id: u64);
}

/// The items of one file, as its name describes them.
#[derive(Clone)]
pub struct Batch {
    pub first: u64,
    pub last: u64,
    pub source: String,
}

pub struct Batches {
    folder: PathBuf,
    pub lineage: Arc<Lineage>,
    /// By rising ids.
    all: watch::Sender<Vec<Batch>>,
    by_source: Arc<parking_lot::Mutex<BTreeMap<String, Batch>>>,
    /// It is held while a batch is numbered, since two sources may have items at once.
    index: Arc<Mutex<Index>>,
}

struct Index {
    /// Each line has some files' names.
    file: ChangeFile,
    /// Those that it lacks, as after a crash or an upgrade.
    lacking: Vec<String>,
}

impl Index {
    async fn complete(&mut self) -> Result<()> {
        self.file.append(&self.lacking).await?;
        self.lacking.clear();
        Ok(())
    }
}

impl Batch {
    fn of_file(name: &str) -> Option<Self> {
        let mut parts = name.strip_suffix(".json")?.splitn(3, '-');
        Some(Self {
            first: parts.next()?.parse().ok()?,
            last: parts.next()?.parse().ok()?,
            source: parts.next()?.into(),
        })
    }

    fn file_name(&self) -> String {
        format!("{}-{}-{}.json", self.first, self.last, self.source)
    }

    pub fn number(&self, items: &mut [impl Numbered]) {
        for (id, item) in (self.first..).zip(items) {
            item.set_id(id);
        }
    }
}

impl Batches {
    pub fn open(folder: PathBuf) -> Result<Self> {
        let mut lacking = files::list_private_folder(&folder)?;
        let path = folder.join(INDEX_FILE);
        let mut indexed = BTreeSet::new();
        let file = ChangeFile::open(path.clone(), |names: Vec<String>| indexed.extend(names));
        let file = file.unwrap_or_else(|_| {
            tracing::warn!(file = %path.display(), "an index is damaged, and is made anew");
            lacking.extend(std::mem::take(&mut indexed));
            ChangeFile::anew(path)
        });
        lacking.retain(|name| !indexed.contains(name) && Batch::of_file(name).is_some());
        indexed.extend(lacking.iter().cloned());
        let mut all = Vec::from_iter(indexed.iter().filter_map(|name| Batch::of_file(name)));
        all.sort_by_key(|batch| batch.first);
        let by_source = BTreeMap::from_iter(all.iter().map(|it| (it.source.clone(), it.clone())));
        let latest = all.last().map_or(0, |batch| batch.last);
        Ok(Self {
            lineage: Arc::new(Lineage::open(&folder, latest)),
            folder,
            all: watch::Sender::new(all),
            by_source: Arc::new(by_source.into()),
            index: Arc::new(Mutex::new(Index { file, lacking })),
        })
    }

    /// By rising ids.
    pub fn all(&self) -> watch::Ref<'_, Vec<Batch>> {
        self.all.borrow()
    }

    pub fn of_source(&self, source: &str) -> Option<Batch> {
        self.by_source.lock().get(source).cloned()
    }

    pub fn file_of(&self, batch: &Batch) -> PathBuf {
        self.folder.join(batch.file_name())
    }

    /// Zero if there is none.
    pub fn latest(&self) -> u64 {
        self.all().last().map_or(0, |batch| batch.last)
    }

    /// A reader is about to be sent the items up to this one, and may then resume from any of them.
    pub async fn note_given(&self, id: u64, host: &Host) -> Result<()> {
        if !self.lineage.doubts(id) {
            return Ok(());
        }
        let lineage = self.lineage.clone();
        host.compute(move || lineage.note_given(id)).await
    }

    pub async fn complete_index(&self) -> Result<()> {
        let mut index = self.index.clone().lock_owned().await;
        if index.lacking.is_empty() {
            return Ok(());
        }
        platform::spawn(async move { index.complete().await }).await?
    }

    /// Numbers a source's items and makes them durable, unless that was done before.
    pub async fn add(&self, source: String, mut items: Vec<impl Numbered>) -> Result<()> {
        let mut index = self.index.clone().lock_owned().await;
        if items.is_empty() || self.of_source(&source).is_some() {
            return Ok(());
        }
        let first = self.latest() + 1;
        let batch = Batch {
            first,
            last: first + items.len() as u64 - 1,
            source,
        };
        batch.number(&mut items);
        let file = self.file_of(&batch);
        let all = self.all.clone();
        let by_source = self.by_source.clone();
        // It goes on if the caller hangs up, or else the next source would get the same numbers.
        let commit = platform::spawn(async move {
            files::write_checked(file, &items).await?;
            index.lacking.push(batch.file_name());
            let indexed = index.complete().await;
            // The next start would find the file, so its ids are taken even if the index has failed.
            by_source.lock().insert(batch.source.clone(), batch.clone());
            all.send_modify(|all| all.push(batch));
            indexed
        });
        commit.await?
    }

    /// Writes a source's file again if `change` says that it has changed any item. A damaged one is left to its reader.
    pub async fn amend<T: Serialize + DeserializeOwned>(
        &self,
        source: &str,
        change: impl Fn(&mut T) -> bool,
    ) -> Result<()> {
        let Some(batch) = self.of_source(source) else {
            return Ok(());
        };
        let file = self.file_of(&batch);
        let Ok(Some(mut items)) = files::read_checked::<Vec<T>>(&file).await else {
            return Ok(());
        };
        let mut is_changed = false;
        for item in &mut items {
            is_changed |= change(item);
        }
        if is_changed {
            files::write_checked(file, &items).await?;
        }
        Ok(())
    }

    /// Waits until there are items after this id, and gives the batch of the earliest.
    pub async fn after(&self, id: u64) -> Result<Batch> {
        let mut changes = self.all.subscribe();
        let is_seen = |batch: &Batch| batch.last <= id;
        let all = changes
            .wait_for(|all| all.last().is_some_and(|it| !is_seen(it)))
            .await?;
        Ok(all[all.partition_point(is_seen)].clone())
    }
}
