//! All of a party's loads, in memory and as a [file of changes](crate::changes).
//!
//! A change is on disk before its events are added. Those of the last change are added again before the
//! next, so a crash in between neither loses nor repeats one.

use super::{Entry, life::Life, span::MarkKey};
use crate::{changes::ChangeFile, events::Events, platform};
use anyhow::Result;
use bulkhead_primitives::SecretKey;
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap, path::Path, sync::Arc};
use tokio::sync::{Mutex, MutexGuard, RwLock, watch};

const LOADS_FILE: &str = "loads.jsonl";
/// A page of the feed reads whole batches.
const BATCH_EVENTS_MAX: usize = 1_000;
/// The file is written anew once it has so many rows for each load, and [`SPARE_ROWS`] more.
const ROWS_A_LOAD_MAX: usize = 8;
const SPARE_ROWS: usize = 1_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Change<'a> {
    /// Names its batches of events. It has none if it only sums up earlier changes.
    name: Option<String>,
    pub dropped: Vec<u64>,
    pub added: Vec<Cow<'a, Entry>>,
    lives: Vec<(u64, Life)>,
    /// Each replaces the entry with its reference.
    #[serde(default)]
    revised: Vec<Entry>,
    pub refoundings: BTreeMap<String, Vec<u64>>,
}

/// As on disk.
#[derive(Default)]
pub(super) struct Contents {
    /// By reference.
    pub entries: BTreeMap<u64, Entry>,
    /// By market: the first void round of each refounding that its loads have taken in.
    refoundings: BTreeMap<String, Vec<u64>>,
    /// The last change's name, and the loads to which it gave a new state, until their events are added.
    unannounced: Option<(String, Vec<u64>)>,
    rows_in_file: usize,
}

pub(super) struct Store {
    pub contents: Contents,
    file: ChangeFile,
    events: Arc<Events>,
}

pub struct Loads {
    store: Arc<Mutex<Store>>,
    /// Counts the changes since the start.
    changed: watch::Sender<u64>,
    pub(super) mark_key: MarkKey,
    /// Shared while a posting is signed by hand. Loads are added alone, so that no reference gets both uses.
    pub(in crate::postings) claiming: RwLock<()>,
    /// By the first round of a version: why some that are due have not been posted or withdrawn.
    pub(super) hindrances: parking_lot::Mutex<BTreeMap<u64, String>>,
    /// By market: the last round that can list what the party signed before it was revoked.
    pub(super) revoked_after: parking_lot::Mutex<BTreeMap<String, u64>>,
}

impl Change<'_> {
    /// Gives the life as it will be.
    pub fn edit(&mut self, entry: &Entry, edit: impl FnOnce(&mut Life)) -> Life {
        let life = entry.life_after(edit);
        if life != entry.load.life {
            self.lives.push((entry.load.reference, life));
        }
        life
    }

    /// For more than its life. It overrides any [`Self::edit`] of the same load.
    pub fn revise(&mut self, entry: &Entry, edit: impl FnOnce(&mut Entry)) {
        let mut entry = entry.clone();
        edit(&mut entry);
        self.revised.push(entry);
    }

    fn rows(&self) -> usize {
        let edited = self.lives.len() + self.revised.len();
        self.dropped.len() + self.added.len() + edited + self.refoundings.len()
    }
}

impl Contents {
    pub fn of_market(&self, market: &str) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(move |it| it.market == market)
    }

    pub fn refoundings_of(&self, market: &str) -> &[u64] {
        self.refoundings.get(market).map_or(&[], Vec::as_slice)
    }

    fn apply(&mut self, change: Change) {
        self.rows_in_file += change.rows();
        self.refoundings.extend(change.refoundings);
        for reference in change.dropped {
            self.entries.remove(&reference);
        }
        let mut moved = Vec::new();
        for entry in change.added {
            let reference = entry.load.reference;
            moved.push(reference);
            self.entries.insert(reference, entry.into_owned());
        }
        for (reference, life) in change.lives {
            if let Some(entry) = self.entries.get_mut(&reference) {
                moved.extend((entry.load.life.state != life.state).then_some(reference));
                entry.load.life = life;
            }
        }
        for entry in change.revised {
            let reference = entry.load.reference;
            let state = entry.load.life.state;
            if let Some(old) = self.entries.insert(reference, entry) {
                moved.extend((old.load.life.state != state).then_some(reference));
            }
        }
        self.unannounced = change.name.map(|name| (name, moved));
    }
}

impl Store {
    async fn announce(&mut self) -> Result<()> {
        let contents = &self.contents;
        let Some((name, moved)) = &contents.unannounced else {
            return Ok(());
        };
        let entries = moved.iter().map(|it| &contents.entries[it]);
        let events = entries.filter_map(|it| it.event(contents.refoundings_of(&it.market)));
        let mut events = Vec::from_iter(events).into_iter();
        for part in 0..events.len().div_ceil(BATCH_EVENTS_MAX) {
            let batch = events.by_ref().take(BATCH_EVENTS_MAX).collect();
            self.events.add(&format!("{name}-{part}"), batch).await?;
        }
        self.contents.unannounced = None;
        Ok(())
    }

    async fn commit(&mut self, mut change: Change<'_>) -> Result<()> {
        self.announce().await?;
        let contents = &mut self.contents;
        // If this fails, it is tried again before anything is appended.
        if contents.rows_in_file > ROWS_A_LOAD_MAX * contents.entries.len() + SPARE_ROWS {
            let sum = Change {
                added: contents.entries.values().map(Cow::Borrowed).collect(),
                refoundings: contents.refoundings.clone(),
                ..Change::default()
            };
            self.file.replace(&sum).await?;
            contents.rows_in_file = sum.rows();
        }
        change.name = Some(format!("loads-{:032x}", rand::random::<u128>()));
        self.file.append(&change).await?;
        contents.apply(change);
        self.announce().await
    }
}

impl Loads {
    pub fn open(party_folder: &Path, first_key: &SecretKey, events: Arc<Events>) -> Result<Self> {
        let mut contents = Contents::default();
        let file = ChangeFile::open(party_folder.join(LOADS_FILE), |it| contents.apply(it))?;
        Ok(Self {
            store: Arc::new(Mutex::new(Store {
                contents,
                file,
                events,
            })),
            changed: watch::Sender::new(0),
            mark_key: MarkKey::of(first_key),
            claiming: RwLock::default(),
            hindrances: Default::default(),
            revoked_after: Default::default(),
        })
    }

    pub(super) async fn lock(&self) -> MutexGuard<'_, Store> {
        self.store.lock().await
    }

    pub fn revision(&self) -> u64 {
        *self.changed.borrow()
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<u64> {
        self.changed.subscribe()
    }

    /// Makes all of a change durable, with its events, or none of it.
    pub(super) async fn change<T, E: From<anyhow::Error>>(
        &self,
        draft: impl FnOnce(&Contents, &mut Change<'static>) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut store = self.store.clone().lock_owned().await;
        let mut change = Change::default();
        let outcome = draft(&store.contents, &mut change)?;
        if change.rows() > 0 {
            // Whoever hears this waits for the lock.
            self.changed.send_modify(|count| *count += 1);
            // It goes on if the caller hangs up, or else the disk could hold what no list shows.
            let commit = platform::spawn(async move { store.commit(change).await });
            commit.await.map_err(anyhow::Error::from)??;
        }
        Ok(outcome)
    }

    /// `None` if no load of this market is reading. It also adds the events that a crash has left out.
    pub(super) async fn first_unread_round(&self, market: &str) -> Result<Option<u64>> {
        let mut store = self.lock().await;
        store.announce().await?;
        let reading = store
            .contents
            .of_market(market)
            .filter(|it| it.load.life.state.is_live());
        Ok(reading.map(|it| it.load.life.unread_round).min())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{awards::Awards, postings::loads::life::Listed};
    use serde_json::json;
    use std::fs;

    fn open(folder: &Path) -> (Loads, Arc<Events>) {
        let awards = Arc::new(Awards::open(folder.join("awards")).unwrap());
        let events = Arc::new(Events::open(folder, awards).unwrap());
        let key = SecretKey::from_seed(&[1; 32]);
        (Loads::open(folder, &key, events.clone()).unwrap(), events)
    }

    fn entry(reference: u64) -> Cow<'static, Entry> {
        let load = json!({"reference": reference, "deployment": "lane", "parameters": {}, "span": {},
            "state": "waiting", "cancel_requested": false, "unread_round": 0});
        let entry = json!({"load": load, "inputs": {}, "won_by": "winner", "market": "m", "transfer": "done"});
        serde_json::from_value(entry).unwrap()
    }

    async fn edit_all(loads: &Loads, edit: impl Fn(&mut Life)) {
        let editing = loads.change(|contents, change| {
            for entry in contents.of_market("m") {
                change.edit(entry, &edit);
            }
            anyhow::Ok(())
        });
        editing.await.unwrap();
    }

    #[tokio::test]
    async fn the_file_stays_short_and_a_crash_neither_loses_nor_repeats_an_event() {
        let folder = tempfile::tempdir().unwrap();
        let (loads, _) = open(folder.path());
        let adding = loads.change(|_, change| {
            change.added.extend((0..1_500).map(entry));
            anyhow::Ok(())
        });
        adding.await.unwrap();
        for _ in 0..20 {
            edit_all(&loads, |life| life.unread_round += 1).await;
        }
        edit_all(&loads, |life| life.see(Listed::Forgotten, false)).await;
        let file = fs::read_to_string(folder.path().join(LOADS_FILE)).unwrap();
        assert!(file.lines().count() <= ROWS_A_LOAD_MAX + 2);

        let mut batches = fs::read_dir(folder.path().join("events"))
            .unwrap()
            .flatten();
        let last = batches.find(|it| it.file_name().to_string_lossy().starts_with("1001-1500-"));
        fs::remove_file(last.unwrap().path()).unwrap();
        fs::remove_file(folder.path().join("events/index.jsonl")).unwrap();
        for events_at_start in [1_000, 1_500] {
            let (loads, events) = open(folder.path());
            assert_eq!(events.latest(), events_at_start);
            assert_eq!(loads.first_unread_round("m").await.unwrap(), Some(20));
            assert_eq!(events.latest(), 1_500);
        }
    }
}
