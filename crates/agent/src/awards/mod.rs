//! One dated list of all that a party has been awarded, under every version of the rule.
//!
//! The list is a folder with a file for each window that brought an award. A window's file is
//! written before its results are archived, and only once, so a crash neither loses an award nor
//! gives it a second number. Only the files' names are held in memory.

mod api;
mod export;
mod recognition;
#[cfg(test)]
mod tests;

pub use api::routes;

use crate::{archive, bidder::Bidder, results::Results};
use anyhow::{Context, Result};
use bulkhead_primitives::{Time, Window};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{collections::BTreeMap, path::PathBuf};
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

/// In the party's folder.
pub const AWARDS_FOLDER: &str = "awards";

/// A verified result that gives this party something, or that settles an auction of its own.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Award {
    /// Counts from 1 in this party's folder, without gaps.
    id: u64,
    /// The window's close by the schedule, in UTC. If the schedule does not say, when the agent verified the result.
    #[schema(format = DateTime)]
    time: String,
    /// The version of the rule under which it was made.
    deployment: String,
    round: u64,
    stage: u8,
    auction: u32,
    /// Of that version's types, as are the outputs.
    #[schema(value_type = HashMap<String, Value>)]
    parameters: Value,
    /// The public ones and this party's private ones, by name.
    #[schema(value_type = HashMap<String, Value>)]
    outputs: Map<String, Value>,
    /// The unit of each amount under that version, by its path, such as `outputs.price`.
    #[serde(default)]
    units: BTreeMap<String, String>,
    /// Set if there are private outputs that cannot be decrypted. It may then be no award at all.
    error: Option<String>,
}

/// One window's awards, as its file's name describes them.
#[derive(Clone)]
struct Batch {
    first: u64,
    last: u64,
    /// Names the window, among those of all clusters and deployments.
    window: String,
}

pub struct Awards {
    folder: PathBuf,
    /// By rising ids.
    batches: watch::Sender<Vec<Batch>>,
    /// Two versions of the rule may have results at once.
    numbering: Mutex<()>,
}

impl Batch {
    fn file_name(&self) -> String {
        format!("{}-{}-{}.json", self.first, self.last, self.window)
    }

    fn of_file(name: &str) -> Option<Self> {
        let mut parts = name.strip_suffix(".json")?.splitn(3, '-');
        Some(Self {
            first: parts.next()?.parse().ok()?,
            last: parts.next()?.parse().ok()?,
            window: parts.next()?.into(),
        })
    }
}

impl Awards {
    pub fn open(folder: PathBuf) -> Result<Self> {
        let mut batches = Vec::new();
        for file in archive::list_private_folder(&folder)? {
            batches.extend(file.file_name().to_str().and_then(Batch::of_file));
        }
        batches.sort_by_key(|batch| batch.first);
        Ok(Self {
            folder,
            batches: watch::Sender::new(batches),
            numbering: Mutex::default(),
        })
    }

    /// Zero if there is none.
    pub fn latest(&self) -> u64 {
        self.batches.borrow().last().map_or(0, |batch| batch.last)
    }

    /// Numbers a window's awards and makes them durable, unless that was done before.
    async fn add(&self, window: String, mut awards: Vec<Award>) -> Result<()> {
        let _numbering = self.numbering.lock().await;
        if awards.is_empty() || self.batches.borrow().iter().any(|it| it.window == window) {
            return Ok(());
        }
        let first = self.latest() + 1;
        for (id, award) in (first..).zip(&mut awards) {
            award.id = id;
        }
        let batch = Batch {
            first,
            last: first + awards.len() as u64 - 1,
            window,
        };
        let file = self.folder.join(batch.file_name());
        archive::write_privately(file, serde_json::to_vec(&awards)?).await?;
        self.batches.send_modify(|batches| batches.push(batch));
        Ok(())
    }

    async fn read(&self, batch: &Batch) -> Result<Vec<Award>> {
        let file = self.folder.join(batch.file_name());
        let awards = archive::read(&file).await?;
        awards.with_context(|| format!("{} has been removed", file.display()))
    }

    /// With the name of its window.
    async fn get(&self, id: u64) -> Result<Option<(Award, String)>> {
        let has_it = |batch: &&Batch| (batch.first..=batch.last).contains(&id);
        let Some(batch) = self.batches.borrow().iter().find(has_it).cloned() else {
            return Ok(None);
        };
        let award = self.read(&batch).await?.into_iter().find(|it| it.id == id);
        Ok(award.map(|award| (award, batch.window)))
    }

    /// Waits until there are awards after this id, and gives the earliest of them.
    async fn after(&self, id: u64) -> Result<Vec<Award>> {
        let mut changes = self.batches.subscribe();
        let is_seen = |batch: &Batch| batch.last <= id;
        let batch = {
            let batches = changes
                .wait_for(|all| all.last().is_some_and(|it| !is_seen(it)))
                .await?;
            batches[batches.partition_point(is_seen)].clone()
        };
        let mut awards = self.read(&batch).await?;
        awards.retain(|award| award.id > id);
        Ok(awards)
    }

    /// The latest so many that pass the test and have an id below `before`, newest first.
    async fn find(
        &self,
        before: u64,
        limit: usize,
        is_wanted: impl Fn(&Award) -> bool,
    ) -> Result<Vec<Award>> {
        let mut found = Vec::new();
        let earlier = self
            .batches
            .borrow()
            .partition_point(|it| it.first < before);
        for index in (0..earlier).rev() {
            let batch = self.batches.borrow()[index].clone();
            for award in self.read(&batch).await?.into_iter().rev() {
                if award.id < before && is_wanted(&award) {
                    found.push(award);
                }
                if found.len() == limit {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }
}

impl Bidder {
    pub async fn keep_awards(&self, window: Window, results: &Results) -> Result<()> {
        let seconds = self.time_of(window).unix_micros / 1_000_000;
        let time = jiff::Timestamp::from_second(seconds as i64)?.to_string();
        let units = export::units_of(&self.description);
        let mut awards = Vec::new();
        for result in &results.auctions {
            if !recognition::is_award(self.interface(), &self.description.party, result) {
                continue;
            }
            let mut outputs = Map::new();
            for some in [&result.public, &result.private] {
                if let Some(Value::Object(some)) = some {
                    outputs.extend(some.clone());
                }
            }
            awards.push(Award {
                id: 0,
                time: time.clone(),
                deployment: self.client.program().name.clone(),
                round: window.round,
                stage: window.stage,
                auction: result.auction,
                parameters: result.parameters.clone(),
                outputs,
                units: units.clone(),
                error: result.error.clone(),
            });
        }
        self.awards.add(self.batch_name(window), awards).await
    }

    fn batch_name(&self, window: Window) -> String {
        let cluster = self.client.roster().genesis().to_string();
        let Window {
            deployment,
            round,
            stage,
        } = window;
        format!("{}-d{deployment}-{round}-{stage}", &cluster[..16])
    }

    /// A result carries no time. An agent that was away for days must not date all by its return.
    fn time_of(&self, window: Window) -> Time {
        let schedule = self.calendar().schedule;
        let now = self.host.wall_clock();
        // An earlier round closed by some earlier schedule.
        if window.round < schedule.round {
            return now;
        }
        schedule.close_of(window, self.stages()).min(now)
    }
}
