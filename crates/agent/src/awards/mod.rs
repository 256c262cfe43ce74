//! One dated list of all that a party has been awarded, under every version of the rule.
//!
//! Each window that brought an award is one [batch](crate::batches). It is written before its
//! round is [noted as read](progress), so a crash loses no award. A file that is damaged or gone is made
//! again from its window's results.

mod api;
mod catching_up;
mod export;
mod progress;
mod recognition;
#[cfg(test)]
mod tests;

pub use api::routes;
pub use progress::LatestIds;

use crate::{
    batches::{Batch, Batches, Numbered},
    bidder::{Bidder, TIMEOUT},
    confirming::OFFERS,
    events::Event,
    files,
    profiles::Profile,
    results::{AuctionResult, Results},
};
use anyhow::{Context, Result, ensure};
use bulkhead_primitives::{AuctionId, Digest, Time, Window};
use bulkhead_protocol::posting::{Posted, PostingFate};
use progress::Progress;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};
use utoipa::ToSchema;

/// In the [party's folder](crate::bidder::AgentContext::party_folder).
pub const AWARDS_FOLDER: &str = "awards";

/// In that folder, so that it is lost with the awards.
const PROGRESS_FILE: &str = "progress.json";

/// Under what reference the party has posted each of its auctions of a round.
pub type References = BTreeMap<AuctionId, u64>;

/// A verified result that gives this party something, or that settles an auction of its own.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Award {
    /// Counts from 1 in this party's folder, without gaps. An offer, which is in no list of awards, has 0.
    id: u64,
    /// The window's close by the schedule, in UTC. If the schedule does not say, when the agent verified the result.
    #[schema(format = DateTime)]
    time: String,
    /// The version of the rule under which it was made.
    deployment: String,
    round: u64,
    stage: u8,
    pub auction: u32,
    /// If this party has posted the auction: under what reference.
    reference: Option<u64>,
    /// Of that version's types, as are the outputs.
    #[schema(value_type = HashMap<String, Value>)]
    parameters: Value,
    /// The public ones and this party's private ones, by name.
    #[schema(value_type = HashMap<String, Value>)]
    outputs: Map<String, Value>,
    /// The unit of each amount under that version, by its path, such as `outputs.price`.
    #[serde(default)]
    units: BTreeMap<String, String>,
    /// The operators have since lost disks, and declared its round void. Lists and exports leave it out.
    #[serde(default)]
    void: bool,
    /// Those of the parties that it names, as they were when the agent read the result. A party that was admitted by a bare key has none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    profiles: BTreeMap<String, Profile>,
}

pub struct Awards {
    /// Each source names a window, among those of all clusters and deployments.
    pub batches: Batches,
    /// There is none until the operators have welcomed the agent.
    pub bidder: parking_lot::Mutex<std::sync::Weak<Bidder>>,
    pub progress: Progress,
    /// The sources whose windows a refounding has undone. The events that say so keep this on disk.
    void: parking_lot::Mutex<BTreeSet<String>>,
}

impl Award {
    pub fn voided(self) -> Self {
        Self { void: true, ..self }
    }

    /// Says whether it lacked one, and has it now.
    pub fn add_reference(&mut self, references: &References) -> bool {
        let before = self.reference;
        self.reference = before.or(references.get(&self.auction).copied());
        self.reference != before
    }
}

impl Numbered for Award {
    fn set_id(&mut self, id: u64) {
        self.id = id;
    }
}

impl Awards {
    pub fn open(folder: PathBuf) -> Result<Self> {
        Ok(Self {
            progress: Progress::open(folder.join(PROGRESS_FILE)),
            batches: Batches::open(folder)?,
            bidder: Default::default(),
            void: Default::default(),
        })
    }

    pub fn has_caught_up(&self) -> bool {
        let bidder = self.bidder.lock().upgrade();
        bidder.is_some_and(|it| it.has_caught_up())
    }

    /// The agent's bidder, if its deployment's number is in a batch's name.
    pub fn version_of(&self, name: &str) -> Option<Arc<Bidder>> {
        let deployment = window_of(name)?.deployment;
        let bidder = self.bidder.lock().upgrade();
        bidder.filter(|it| it.client.welcome().deployment == deployment)
    }

    /// The window that a batch is named for, if it is of the agent's deployment, and not void.
    pub fn origin_of(&self, name: &str) -> Option<(Arc<Bidder>, Window)> {
        let window = window_of(name)?;
        let bidder = self.version_of(name)?;
        (bidder.batch_name(window) == name).then_some((bidder, window))
    }

    pub fn note_void(&self, name: &str) {
        self.void.lock().insert(name.into());
    }

    pub fn is_void(&self, name: &str) -> bool {
        self.void.lock().contains(name)
    }

    /// Zero if there is none.
    pub fn latest(&self) -> u64 {
        self.batches.latest()
    }

    pub async fn read(&self, batch: &Batch) -> Result<Vec<Award>> {
        let file = self.batches.file_of(batch);
        if let Ok(Some(mut awards)) = files::read_checked::<Vec<Award>>(&file).await {
            if self.is_void(&batch.source) {
                awards = awards.into_iter().map(Award::voided).collect();
            }
            return Ok(awards);
        }
        let failure = || {
            format!(
                "{} is damaged or gone, and cannot be made again now",
                file.display()
            )
        };
        let (bidder, window) = self.origin_of(&batch.source).with_context(failure)?;
        let making = async {
            let bidder = bidder.under(window.round).await?;
            bidder
                .awards_in(window, &bidder.results(window).await?)
                .await
        };
        let mut awards = bidder
            .host
            .timeout(TIMEOUT, making)
            .await
            .with_context(failure)??;
        ensure!(
            awards.len() as u64 == batch.last + 1 - batch.first,
            failure()
        );
        batch.number(&mut awards);
        files::write_checked(file, &awards).await?;
        Ok(awards)
    }

    /// With the name of its window.
    async fn get(&self, id: u64) -> Result<Option<(Award, String)>> {
        let has_it = |batch: &&Batch| (batch.first..=batch.last).contains(&id);
        let Some(batch) = self.batches.all().iter().find(has_it).cloned() else {
            return Ok(None);
        };
        let award = self.read(&batch).await?.into_iter().find(|it| it.id == id);
        Ok(award.map(|award| (award, batch.source)))
    }

    /// Waits until there are awards after this id, and gives the earliest of them.
    async fn after(&self, id: u64) -> Result<Vec<Award>> {
        let batch = self.batches.after(id).await?;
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
        let earlier = self.batches.all().partition_point(|it| it.first < before);
        for index in (0..earlier).rev() {
            let batch = self.batches.all()[index].clone();
            if self.is_void(&batch.source) {
                continue;
            }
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

fn batch_name_in(cluster: &Digest, window: Window) -> String {
    let Window {
        deployment,
        round,
        stage,
    } = window;
    format!("{:.16}-d{deployment}-{round}-{stage}", cluster.to_string())
}

fn window_of(batch_name: &str) -> Option<Window> {
    let mut parts = batch_name.rsplit('-');
    Some(Window {
        stage: parts.next()?.parse().ok()?,
        round: parts.next()?.parse().ok()?,
        deployment: parts.next()?.strip_prefix('d')?.parse().ok()?,
    })
}

impl Bidder {
    /// Writes a window's offers, awards and events, as far as the folder lacks them.
    pub async fn keep_awards(&self, window: Window, results: &Results) -> Result<()> {
        if results.is_lost() {
            self.note_whether_lost(window, true);
            return self.announce_loss(window).await;
        }
        let name = self.batch_name(window);
        let offers = self.offer_events(window, results).await?;
        let awards = self.awards_in(window, results).await?;

        // An earlier release left references out once the ledger had forgotten the listing.
        let all = offers.iter().filter_map(Event::award).chain(&awards);
        let references =
            References::from_iter(all.filter_map(|it| Some((it.auction, it.reference?))));
        self.awards
            .batches
            .amend(&name, |it: &mut Award| it.add_reference(&references))
            .await?;
        self.events.add_references(&name, &references).await?;

        if !offers.is_empty() || !awards.is_empty() {
            self.look_for_predecessor(window).await?;
        }
        self.events.add(&format!("{OFFERS}{name}"), offers).await?;
        self.awards.batches.add(name.clone(), awards).await?;
        self.events
            .announce_awards(&self.description.party, &name)
            .await
    }

    /// Waits for the operators, unless the folder has a reference for each of the party's auctions here.
    async fn references(&self, window: Window, results: &Results) -> References {
        let known = self.await_own_auctions(window.round).await;
        let is_unknown = |it: &AuctionResult| {
            !known.contains_key(&it.auction) && it.is_of(self.interface(), &self.description.party)
        };
        let mut postings = Vec::from_iter(known.values().copied());
        if results.auctions.iter().any(is_unknown) {
            postings.extend(self.client.postings(window.round).await.unwrap_or_default());
        }
        let listed = |posted: Posted| match posted.fate {
            PostingFate::Listed(auction) => Some((auction, posted.reference)),
            _ => None,
        };
        postings.into_iter().filter_map(listed).collect()
    }

    async fn awards_in(&self, window: Window, results: &Results) -> Result<Vec<Award>> {
        let party = &self.description.party;
        let is_award = |it: &AuctionResult| recognition::is_award(self.interface(), party, it);
        self.as_awards(window, results, is_award).await
    }

    /// The results that pass the test, in the form of awards. They have no ids yet.
    pub async fn as_awards(
        &self,
        window: Window,
        results: &Results,
        is_wanted: impl Fn(&AuctionResult) -> bool,
    ) -> Result<Vec<Award>> {
        if !results.auctions.iter().any(&is_wanted) {
            return Ok(Vec::new());
        }
        let references = self.references(window, results).await;
        let seconds = self.time_of(window).unix_micros / 1_000_000;
        let time = jiff::Timestamp::from_second(seconds as i64)?.to_string();
        let units = export::units_of(&self.description);
        let mut awards = Vec::new();
        for result in &results.auctions {
            if !is_wanted(result) {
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
                reference: references.get(&result.auction).copied(),
                parameters: result.parameters.clone(),
                outputs,
                units: units.clone(),
                void: false,
                profiles: result.profiles.clone(),
            });
        }
        Ok(awards)
    }

    pub fn batch_name(&self, window: Window) -> String {
        let roster = self.client.roster();
        batch_name_in(
            roster.reopened_under(window).unwrap_or(roster.origin()),
            window,
        )
    }

    /// Whether this names a window in a cluster in which it is void.
    fn is_void_batch(&self, name: &str) -> bool {
        let Some(window) = window_of(name) else {
            return false;
        };
        let roster = self.client.roster();
        let ancestors = roster.lineage().0.iter().map(|it| &it.genesis);
        let mut clusters = ancestors.chain([roster.origin()]);
        self.batch_name(window) != name && clusters.any(|it| batch_name_in(it, window) == name)
    }

    /// A result carries no time. An agent that was away for days must not date all by its return.
    pub fn time_of(&self, window: Window) -> Time {
        let schedule = self.calendar().schedule;
        let now = self.client.exchange_time();
        // An earlier round closed by some earlier schedule.
        if window.round < schedule.round {
            return now;
        }
        schedule.close_of(window, &*self.client.rules()).min(now)
    }
}
