//! Loads: postings that the agent repeats under one reference until they are awarded, expire or are cancelled.
//!
//! [`life`] says why none is awarded twice. All are in one file, which also names those that its last
//! change has moved on. So their events can be added after a crash too.

mod life;
mod routes;
mod running;
#[cfg(test)]
mod tests;

pub use routes::routes;

use super::sending::ReadPosting;
use crate::{
    events::{Event, Events, News},
    files,
    problem::{Complaint, Problem},
};
use anyhow::Result;
use life::{Life, LoadState};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::sync::{Mutex, RwLock, watch};
use utoipa::ToSchema;

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// Its id. Each of its postings has this reference, and so has its award.
    reference: u64,
    /// The version of the rule under which it runs.
    deployment: String,
    parameters: Value,
    span: Span,
    #[serde(flatten)]
    life: Life,
}

/// When a load may run.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
struct Span {
    first_round: Option<u64>,
    last_round: Option<u64>,
    /// It is posted for no round that is due to close after this.
    #[schema(format = DateTime)]
    expires: Option<String>,
}

/// A load, with what no event shows.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Entry {
    load: Load,
    inputs: Map<String, Value>,
    /// The public output that says whether it is awarded.
    won_by: String,
    /// Names its cluster, deployment and party, since one folder may serve several in turn.
    market: String,
    made_in_round: u64,
    /// How many refoundings the cluster had had when its results were read.
    refoundings: usize,
}

/// By reference.
type Entries = BTreeMap<u64, Entry>;

#[derive(Default, Serialize, Deserialize)]
struct LoadFile {
    entries: Entries,
    /// Names the last change's batch of events.
    change: String,
    /// The references of which those events tell.
    moved: Vec<u64>,
}

pub struct Loads {
    path: PathBuf,
    /// As on disk.
    file: Arc<Mutex<LoadFile>>,
    events: Arc<Events>,
    changed: watch::Sender<()>,
    /// Shared while a posting is signed by hand. Loads are added alone, so that no reference gets both uses.
    pub(super) claiming: RwLock<()>,
    /// Why some that are due have not been posted or withdrawn.
    hindrance: parking_lot::Mutex<Option<String>>,
}

impl Entry {
    fn event(&self) -> Event {
        let Life { state, run, .. } = self.load.life;
        let news = match state {
            LoadState::Waiting => News::LoadWaiting,
            LoadState::Open => News::LoadOpen,
            LoadState::Awarded => News::LoadAwarded,
            LoadState::Expired => News::LoadExpired,
            LoadState::Cancelled => News::LoadCancelled,
            LoadState::Unknown => News::LoadUnknown,
        };
        let round = run.map_or(self.made_in_round, |run| run.round);
        let subject = format!("load/{}/{state:?}/{round}", self.load.reference);
        Event::new(&self.market, &subject, news(self.load.clone()))
    }
}

impl Loads {
    pub fn open(party_folder: &Path, events: Arc<Events>) -> Result<Self> {
        let path = party_folder.join("loads.json");
        let file = files::read_checked_blocking(&path)?.unwrap_or_default();
        Ok(Self {
            path,
            file: Arc::new(Mutex::new(file)),
            events,
            changed: watch::Sender::new(()),
            claiming: RwLock::default(),
            hindrance: Default::default(),
        })
    }

    /// Makes all of a change durable, with its events, or none of it.
    async fn change<T, E: From<anyhow::Error>>(
        &self,
        edit: impl FnOnce(&mut Entries) -> Result<T, E>,
    ) -> Result<T, E> {
        let held = self.file.clone().lock_owned().await;
        self.announce(&held).await?;
        let mut entries = held.entries.clone();
        let outcome = edit(&mut entries)?;
        if entries == held.entries {
            return Ok(outcome);
        }
        let progress = |all: &Entries, reference: &u64| {
            let life = all.get(reference)?.load.life;
            Some((life.state, life.run))
        };
        let has_moved = |it: &u64| progress(&entries, it) != progress(&held.entries, it);
        let next = LoadFile {
            moved: entries.keys().copied().filter(has_moved).collect(),
            change: format!("loads-{:032x}", rand::random::<u128>()),
            entries,
        };
        // Whoever hears this waits for the lock, and finishes the job if our caller hangs up.
        self.changed.send_replace(());
        let held = files::replace_checked(self.path.clone(), held, next).await?;
        self.announce(&held).await?;
        Ok(outcome)
    }

    async fn announce(&self, file: &LoadFile) -> Result<()> {
        let events = file.moved.iter().map(|it| file.entries[it].event());
        self.events.add(&file.change, events.collect()).await
    }

    /// A posting by hand could run beside a load's own auction, and both could be awarded.
    pub(super) async fn check_none_in(&self, rows: &[ReadPosting]) -> Result<(), Problem> {
        let file = self.file.lock().await;
        refuse_rows(rows, |row| {
            let is_load = file.entries.contains_key(&row.reference);
            is_load.then_some(
                "is a load, which only the agent posts; cancel the load, or use another reference",
            )
        })
    }
}

fn refuse_rows<'a>(
    rows: impl IntoIterator<Item = &'a ReadPosting>,
    flaw_of: impl Fn(&ReadPosting) -> Option<&'static str>,
) -> Result<(), Problem> {
    let complaint = |read: &ReadPosting| {
        Some(Complaint {
            row: read.row,
            error: format!("reference {} {}", read.reference, flaw_of(read)?),
        })
    };
    let complaints: Vec<_> = rows.into_iter().filter_map(complaint).collect();
    if complaints.is_empty() {
        return Ok(());
    }
    Err(Problem::in_rows("posting", complaints))
}
