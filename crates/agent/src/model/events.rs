//! One durable, ordered feed of what happens to a party, for other systems to follow.
//!
//! Whatever an event tells of is on disk first. Its events are then added as a [batch](crate::batches),
//! and added again at each start, so a crash in between neither loses nor repeats one.

#[cfg(not(target_family = "wasm"))]
mod delivery;
mod routes;
#[cfg(test)]
mod tests;
mod webhook;

pub use routes::routes;
pub use webhook::Webhook;

use crate::{
    awards::{Award, Awards, LatestIds, References},
    batches::{Batch, Batches, Numbered},
    bidder::TIMEOUT,
    confirming::OFFERS,
    files,
    losses::LostRound,
    postings::{DroppedPosting, loads::Load},
};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::{path::Path, sync::Arc};
use utoipa::ToSchema;

/// Before the name of a batch of awards or offers, this makes the name of the events that declare them void.
const VOIDED: &str = "voided-";

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Counts from 1 in this party's folder, without gaps.
    id: u64,
    /// Names what has happened. Unlike the id, it is the same from a restored folder, and differs between parties.
    key: String,
    #[serde(flatten)]
    news: News,
}

/// Later releases may have more types.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", content = "data")]
pub enum News {
    /// An auction is offered to a carrier, which has yet to confirm it.
    #[serde(rename = "award.offered")]
    AwardOffered(Award),
    /// That carrier has not confirmed it.
    #[serde(rename = "award.dropped")]
    AwardDropped(Award),
    #[serde(rename = "award.made")]
    AwardMade(Award),
    /// The operators have lost disks, and declared the round of an earlier award void.
    #[serde(rename = "award.voided")]
    AwardVoided(Award),
    /// The stage that would have decided an offer is lost.
    #[serde(rename = "award.unknown")]
    AwardUnknown(Award),
    #[serde(rename = "load.held")]
    LoadHeld(Load),
    #[serde(rename = "load.awarded")]
    LoadAwarded(Load),
    #[serde(rename = "load.expired")]
    LoadExpired(Load),
    #[serde(rename = "load.cancelled")]
    LoadCancelled(Load),
    #[serde(rename = "load.unknown")]
    LoadUnknown(Load),
    /// It will not run, since the rule is retired or a refounding has voided its round.
    #[serde(rename = "posting.dropped")]
    PostingDropped(DroppedPosting),
    #[serde(rename = "round.lost")]
    RoundLost(LostRound),
}

pub struct Events {
    pub batches: Batches,
    awards: Arc<Awards>,
    /// What was read for the last page and did not fit. Without it, each page would decode a whole batch again.
    leftover: parking_lot::Mutex<Vec<Event>>,
}

impl Event {
    /// The offer or award that it tells of.
    pub fn award(&self) -> Option<&Award> {
        match &self.news {
            News::AwardOffered(it) | News::AwardDropped(it) | News::AwardMade(it) => Some(it),
            _ => None,
        }
    }

    /// `subject` tells it from every other event of the party. It has no id yet.
    pub fn new(party: &str, subject: &str, news: News) -> Self {
        let hash = blake3::hash(format!("{party}/{subject}").as_bytes());
        let key = format!("evt_{:.32}", hash.to_string());
        Self { id: 0, key, news }
    }
}

impl Numbered for Event {
    fn set_id(&mut self, id: u64) {
        self.id = id;
    }
}

impl Events {
    pub fn open(party_folder: &Path, awards: Arc<Awards>) -> Result<Self> {
        let batches = Batches::open(party_folder.join("events"))?;
        // This is how awards stay void while no operator answers.
        for batch in batches.all().iter() {
            if let Some(window) = batch.source.strip_prefix(VOIDED) {
                awards.note_void(window);
            }
        }
        // One of the two folders may have been lost alone.
        for (list, other) in [(&batches, &awards.batches), (&awards.batches, &batches)] {
            if !list.lineage.had_file && other.lineage.had_file {
                list.lineage.note_predecessor()?;
            }
        }
        let events = Self {
            batches,
            awards,
            leftover: Default::default(),
        };
        events
            .awards
            .progress
            .discard_unless_backed_by(events.latest_ids());
        Ok(events)
    }

    pub fn latest_ids(&self) -> LatestIds {
        LatestIds {
            award: self.awards.latest(),
            event: self.latest(),
        }
    }

    /// Zero if there is none.
    pub fn latest(&self) -> u64 {
        self.batches.latest()
    }

    /// Does nothing if this source's events have been added before.
    pub async fn add(&self, source: &str, events: Vec<Event>) -> Result<()> {
        self.batches.add(source.into(), events).await
    }

    /// Waits until there are events after this id, and gives the earliest of them.
    async fn after(&self, id: u64) -> Result<Vec<Event>> {
        let batch = self.batches.after(id).await?;
        let last_gone = batch.first - 1;
        ensure!(
            last_gone <= id,
            "the file of event {} is gone; to skip it, go on after {last_gone}",
            id + 1
        );
        let file = self.batches.file_of(&batch);
        let mut events = match files::read_checked(&file).await {
            Ok(Some(events)) => events,
            _ => self.remake(&batch).await.with_context(|| {
                let file = file.display();
                format!(
                    "{file} is damaged or gone; to skip it, go on after {}",
                    batch.last
                )
            })?,
        };
        events.retain(|event| event.id > id);
        Ok(events)
    }

    /// Up to so many of those that there are after this id.
    async fn page(&self, after: u64, length: usize) -> Result<Vec<Event>> {
        let mut page = std::mem::take(&mut *self.leftover.lock());
        if page.first().is_some_and(|event| event.id != after + 1) {
            page.clear();
        }
        while page.len() < length {
            let last = page.last().map_or(after, |event| event.id);
            if last >= self.latest() {
                return Ok(page);
            }
            match self.after(last).await {
                Ok(events) => page.extend(events),
                Err(error) if page.is_empty() => return Err(error),
                // The advice to skip the damage must not reach a reader that lacks the events before it.
                Err(_) => return Ok(page),
            }
        }
        let full = page.drain(..length).collect();
        *self.leftover.lock() = page;
        Ok(full)
    }

    async fn remake(&self, batch: &Batch) -> Result<Vec<Event>> {
        let mut events = match batch.source.strip_prefix(OFFERS) {
            Some(window) => self.of_offers(window).await?,
            None => {
                let version = self.awards.version_of(&batch.source);
                let version = version.context("nothing in reach has what it held")?;
                self.of_awards(&version.description.party, &batch.source)
                    .await?
            }
        };
        let is_whole = events.len() as u64 == batch.last + 1 - batch.first;
        ensure!(is_whole, "its awards have changed");
        batch.number(&mut events);
        files::write_checked(self.batches.file_of(batch), &events).await?;
        Ok(events)
    }

    /// Tells of a window's awards, and if they are void of that too, unless it has before. `party` is the
    /// party's name under the window's version of the rule.
    pub async fn announce_awards(&self, party: &str, window: &str) -> Result<()> {
        if self.awards.batches.of_source(window).is_none() {
            return Ok(());
        }
        let voided = self
            .awards
            .is_void(window)
            .then(|| format!("{VOIDED}{window}"));
        for source in [window.to_owned()].into_iter().chain(voided) {
            if self.batches.of_source(&source).is_some() {
                continue;
            }
            match self.of_awards(party, &source).await {
                Ok(events) => self.add(&source, events).await?,
                // An old, damaged file must not stop the agent. The next start tries again.
                Err(error) => tracing::warn!(%error, "some awards have no events yet"),
            }
        }
        Ok(())
    }

    /// Gives a window's events the references that they lack.
    pub async fn add_references(&self, window: &str, references: &References) -> Result<()> {
        let add = |event: &mut Event| match &mut event.news {
            News::AwardOffered(it) | News::AwardDropped(it) | News::AwardMade(it) => {
                it.add_reference(references)
            }
            _ => false,
        };
        self.batches.amend(window, add).await?;
        self.batches.amend(&format!("{OFFERS}{window}"), add).await
    }

    /// Ends each offer whose window a refounding has undone. It must be done before that round makes another.
    pub async fn void_offers(&self, party: &str, is_void: impl Fn(&str) -> bool) -> Result<()> {
        let is_void = |batch: &&Batch| batch.source.strip_prefix(OFFERS).is_some_and(&is_void);
        let void = Vec::from_iter(self.batches.all().iter().filter(is_void).cloned());
        for batch in void {
            let source = format!("{VOIDED}{}", batch.source);
            let voided = |event: Event| {
                let News::AwardOffered(offer) = event.news else {
                    return None;
                };
                let subject = format!("{source}/{}", offer.auction);
                Some(Event::new(
                    party,
                    &subject,
                    News::AwardVoided(offer.voided()),
                ))
            };
            match self.after(batch.first - 1).await {
                Ok(offers) => {
                    let events = offers.into_iter().filter_map(voided).collect();
                    self.add(&source, events).await?;
                }
                Err(error) => tracing::warn!(%error, "some void offers have no events"),
            }
        }
        Ok(())
    }

    async fn of_offers(&self, window: &str) -> Result<Vec<Event>> {
        let origin = self.awards.origin_of(window);
        let (bidder, window) = origin.context("nothing else has what it held")?;
        let making = async {
            bidder
                .offer_events(window, &bidder.results(window).await?)
                .await
        };
        let made = bidder.host.timeout(TIMEOUT, making).await;
        made.context("too few operators answer")?
    }

    async fn of_awards(&self, party: &str, source: &str) -> Result<Vec<Event>> {
        let (window, news): (_, fn(Award) -> News) = match source.strip_prefix(VOIDED) {
            Some(window) => (window, News::AwardVoided),
            None => (source, News::AwardMade),
        };
        let batch = self.awards.batches.of_source(window);
        let batch = batch.context("nothing else has what it held")?;
        let event = |award: Award| {
            let subject = format!("{source}/{}", award.auction);
            Event::new(party, &subject, news(award))
        };
        Ok(self
            .awards
            .read(&batch)
            .await?
            .into_iter()
            .map(event)
            .collect())
    }
}
