//! A durable list whose items have the ids 1, 2, 3 and so on.
//!
//! It is a folder with a file for each batch of items. A batch is named for its source and written
//! only once, so whoever repeats it after a crash gives no item a second id. Only the files' names
//! are held in memory.

use crate::{files, platform};
use anyhow::Result;
use serde::Serialize;
use std::{path::PathBuf, sync::Arc};
use tokio::sync::{Mutex, watch};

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
    /// By rising ids.
    all: watch::Sender<Vec<Batch>>,
    /// Two sources may have items at once.
    numbering: Arc<Mutex<()>>,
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

    pub fn number(&self, items: &mut [impl Numbered]) {
        for (id, item) in (self.first..).zip(items) {
            item.set_id(id);
        }
    }
}

impl Batches {
    pub fn open(folder: PathBuf) -> Result<Self> {
        let mut all = Vec::new();
        for name in files::list_private_folder(&folder)? {
            all.extend(Batch::of_file(&name));
        }
        all.sort_by_key(|batch| batch.first);
        Ok(Self {
            folder,
            all: watch::Sender::new(all),
            numbering: Arc::default(),
        })
    }

    /// By rising ids.
    pub fn all(&self) -> watch::Ref<'_, Vec<Batch>> {
        self.all.borrow()
    }

    pub fn of_source(&self, source: &str) -> Option<Batch> {
        self.all().iter().rfind(|it| it.source == source).cloned()
    }

    pub fn file_of(&self, batch: &Batch) -> PathBuf {
        let name = format!("{}-{}-{}.json", batch.first, batch.last, batch.source);
        self.folder.join(name)
    }

    /// Zero if there is none.
    pub fn latest(&self) -> u64 {
        self.all().last().map_or(0, |batch| batch.last)
    }

    /// Numbers a source's items and makes them durable, unless that was done before.
    pub async fn add(&self, source: String, mut items: Vec<impl Numbered>) -> Result<()> {
        let numbering = self.numbering.clone().lock_owned().await;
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
        // It goes on if the caller hangs up, or else the next source would get the same numbers.
        let commit = platform::spawn(async move {
            files::write_checked(file, &items).await?;
            all.send_modify(|all| all.push(batch));
            drop(numbering);
            Ok(())
        });
        commit.await?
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
