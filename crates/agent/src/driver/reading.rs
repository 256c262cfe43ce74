//! The one reader of rounds.
//!
//! [`Bidder::follow`] reads each window as it is published, from the open round on. [`Bidder::fill`] reads the past
//! beside it, so that no offer waits for that. It leaves out the rounds in which, by the party's
//! [news](super::news), there was nothing for it. It begins with the latest, which a list shows first, and with those
//! that a reader is waiting for.
//!
//! A window's pages are on disk before the state names them, and the state before anybody is shown them. So a crash
//! can only make the agent read a window again, which gives the same events with the same ids.

use super::{Bidder, TIMEOUT};
use crate::{
    model::{
        confirming::Confirming,
        events::{self, Event, Stage},
        history::{Feed, Reading, Summary},
        page::{Page, ids_through},
        results::Results,
        state::Change,
    },
    store::{Shelf, Store},
};
use anyhow::Result;
use bulkhead_client::{Error, Focus};
use bulkhead_primitives::{Time, Window};
use bulkhead_protocol::{ledger::BACKLOG_ROUNDS, results::Head, timing};
use futures::{StreamExt, channel::mpsc, future::try_join, stream};
use serde::{Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, convert::Infallible, time::Duration};

/// An agent that is further behind than so many rounds goes on at the open one.
const LAG_ROUNDS_MAX: u64 = 2 * BACKLOG_ROUNDS;
/// How many past rounds are asked for at once.
pub(super) const ROUNDS_AT_ONCE: usize = 16;
/// Results that have nothing for the party are not kept on disk. So many stay in memory.
const EMPTY_WINDOWS_MAX: usize = 64;

/// For each feed, the earliest round that a reader has asked for.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Wanted {
    pub awards: u64,
    pub events: u64,
}

impl Wanted {
    pub const NOTHING: Self = Self {
        awards: u64::MAX,
        events: u64::MAX,
    };
}

/// These rounds, by turns the earliest that is left from `first` on, and the latest.
fn by_urgency(mut rounds: BTreeSet<u64>, first: u64) -> impl Iterator<Item = u64> {
    let mut is_readers_turn = false;
    std::iter::from_fn(move || {
        is_readers_turn = !is_readers_turn;
        let awaited = rounds.range(first..).next().filter(|_| is_readers_turn);
        let round = *awaited.or(rounds.last())?;
        rounds.take(&round)
    })
}

/// Where to read on, if `unread` follows the last window that was read.
pub(super) fn resume_at(unread: Window, open: Window) -> Window {
    if unread.round + LAG_ROUNDS_MAX < open.round {
        return Window { stage: 0, ..open };
    }
    unread
}

/// Runs several readings at once, and notes those that are done in one write. Says whether none has failed.
async fn read_into(
    store: &Store,
    readings: impl Iterator<Item = impl Future<Output = Option<Reading>>>,
) -> Result<bool> {
    let readings = stream::iter(readings).buffer_unordered(ROUNDS_AT_ONCE);
    // A reading that is not polled may be first in line for the store. So they go on while a batch is written.
    let (done, finished) = mpsc::unbounded();
    let reading = async { anyhow::Ok(readings.map(Ok).forward(done).await?) };
    let noting = async {
        let mut batches = finished.ready_chunks(ROUNDS_AT_ONCE);
        let mut has_read_all = true;
        while let Some(batch) = batches.next().await {
            has_read_all &= batch.iter().all(Option::is_some);
            let mut sum = Reading::default();
            batch.into_iter().flatten().for_each(|it| sum.extend(it));
            store.make(Change::Read(sum)).await?;
        }
        Ok(has_read_all)
    };
    Ok(try_join(reading, noting).await?.1)
}

impl Bidder {
    /// Ends only if the disk fails, or results cannot be read.
    pub(super) async fn read_on(&self) -> Result<Infallible> {
        tokio::select! {
            biased;
            outcome = self.follow() => outcome,
            never = self.client.keep_time() => match never {},
            outcome = self.follow_listings() => outcome,
            outcome = self.fill() => outcome,
            outcome = self.settle_cancellations() => outcome,
        }
    }

    async fn follow(&self) -> Result<Infallible> {
        let mut was_idle = false;
        loop {
            let window = resume_at(*self.awaited.borrow(), self.calendar().open);
            self.awaited
                .send_if_modified(|it| std::mem::replace(it, window) != window);
            let version = self.under_opened(window.round).await?;
            if std::mem::take(&mut was_idle) {
                version.doze_from(window).await?;
                continue;
            }
            let (results, head) = version.fetch_results(window).await?;
            let reading = version.read(window, &results).await?;
            was_idle = results.auctions.is_empty();
            self.store.make(Change::Read(reading)).await?;
            let next = window.next(version.stages());
            self.awaited.send_replace(next);
            // Bids that are not archived now are when somebody asks for them.
            if next.round > window.round && !self.client.sheets(window.round).await?.is_empty() {
                version.archive_bids(window.round).await?;
            }
            self.client.mark_read(&head).await?;
        }
    }

    /// Reads each past round that may have awards, and each that a reader of events is waiting for.
    async fn fill(&self) -> Result<Infallible> {
        let mut awaited = self.awaited.subscribe();
        let mut wanted = self.wanted.subscribe();
        // An operator that was away may have brought what was lost.
        let lost = self.store.state().market.history.lost().clone();
        let lost = BTreeSet::from_iter(lost.iter().map(|it| it.round));
        let mut has_asked_for_lost = false;
        let mut patience = TIMEOUT;
        loop {
            let end = awaited.borrow_and_update().round;
            if !self.missing(Feed::Awards, 0..end).is_empty() {
                self.follow_chain(end.saturating_sub(BACKLOG_ROUNDS))
                    .await?;
            }
            let Wanted { awards, events } = *wanted.borrow_and_update();
            let mut rounds = self.missing(Feed::Awards, 0..end);
            rounds.extend(self.missing(Feed::Events, events..end));
            if rounds.is_empty() && !std::mem::replace(&mut has_asked_for_lost, true) {
                rounds.clone_from(&lost);
            }
            if rounds.is_empty() {
                tokio::select! {
                    biased;
                    _ = awaited.changed() => {}
                    _ = wanted.changed() => {}
                }
                continue;
            }
            let rounds = by_urgency(rounds, awards.min(events));
            let has_read_all = tokio::select! {
                biased;
                outcome = self.read_rounds(rounds, patience) => outcome?,
                _ = wanted.changed() => {
                    has_asked_for_lost = false;
                    continue;
                }
            };
            if !has_read_all {
                patience = patience.saturating_add(TIMEOUT);
                self.host.sleep(timing::RESEND_MIN).await;
            }
        }
    }

    fn missing(&self, feed: Feed, rounds: std::ops::Range<u64>) -> BTreeSet<u64> {
        let gaps = self.store.state().market.history.missing(feed, rounds);
        gaps.into_iter().flatten().collect()
    }

    /// Says whether it has read them all. One that the operators cannot give now must not hide the later ones.
    async fn read_rounds(
        &self,
        rounds: impl Iterator<Item = u64>,
        patience: Duration,
    ) -> Result<bool> {
        let read = async |round| {
            let outcome = self.host.timeout(patience, self.read_round(round)).await?;
            let warn =
                |error: &_| tracing::warn!("round {round} cannot be read for now: {error:#}");
            outcome.inspect_err(warn).ok()
        };
        read_into(&self.store, rounds.map(read)).await
    }

    /// Makes the page of a stage again.
    pub(super) async fn reread(&self, round: u64, stage: u8) -> Result<()> {
        let window = self.window(round, stage);
        let version = self.under(round).await?;
        version
            .read(window, &version.past_results(window).await?)
            .await
            .map(drop)
    }

    async fn read_round(&self, round: u64) -> Result<Reading> {
        let mut reading = Reading::default();
        let version = self.under(round).await?;
        for stage in 0..version.stages() {
            let window = self.window(round, stage);
            let (results, _) = version.fetch_results(window).await?;
            reading.extend(version.read(window, &results).await?);
        }
        if self.store.state().market.history.is_unpaged(round) {
            reading.pages.extend(self.read_ends(round).await?);
            reading.paged.push(round);
        }
        Ok(reading)
    }

    /// Puts a window's results and events on disk, and gives what the state is to say of them.
    async fn read(&self, window: Window, results: &Results) -> Result<Reading> {
        let Window { round, stage, .. } = window;
        self.keep_results(window, results).await?;
        // An award has its load's reference, and comes after the ends that its round's listing has brought.
        self.await_own_loads(round).await;
        let mut offers = None;
        if let Some(rule) = Confirming::of(self.interface()).filter(|it| it.winner_stage == stage) {
            offers = Some(
                self.past_results(self.window(round, rule.offer_stage))
                    .await?,
            );
        }
        let due_ms = || self.time_of(window).unix_micros / 1_000;
        let seconds = results.closed_ms.unwrap_or_else(due_ms) / 1_000;
        let mut reading = Reading::default();
        let (as_lost, mut events) = {
            let state = self.store.state();
            let told = Stage {
                rule: &self.description,
                interface: self.interface(),
                name: self.name_of(window),
                time: super::format_time(Time {
                    unix_micros: seconds * 1_000_000,
                })?,
                results,
                offers: offers.as_ref(),
                loads: &state.market.loads,
            };
            (told.as_lost(), told.events())
        };
        if stage == 0 {
            self.note_postings(round, &BTreeSet::new(), results.is_lost())
                .await?;
        }
        self.end_postings(offers.as_ref().unwrap_or(results), &mut events)
            .await?;
        let ids = ids_through(round, stage, self.stages());
        reading.with_all_events.push(ids);
        if results.is_lost() {
            let page = Page::loss(round, stage);
            reading.pages.extend(self.keep_events(page, events).await?);
            reading.lost.push(as_lost);
            return Ok(reading);
        }
        let page = Page::stage(round, stage);
        let was_lost = self.store.state().market.history.lost().contains(&as_lost);
        if was_lost {
            reading.found.push(as_lost);
            reading.late = events::number(page, events.clone())?;
            reading.missed.clone_from(&reading.late);
        }
        reading.pages.extend(self.keep_events(page, events).await?);
        Ok(reading)
    }

    /// `None` if the state need not change.
    pub(super) async fn keep_events(
        &self,
        page: Page,
        events: Vec<Event>,
    ) -> Result<Option<(Page, Summary)>> {
        if events.is_empty() && !self.store.state().market.history.has_page(page) {
            return Ok(None);
        }
        let told: Vec<Event> = self.kept(Shelf::Events, page).await.unwrap_or_default();
        let events = events::number(page, events::as_first_told(events, told.clone()))?;
        if events != told {
            self.keep(Shelf::Events, page, &events).await?;
        }
        Ok(Some((page, Summary::of(&events))))
    }

    /// A window's results, once the agent has passed it. To ask for them makes no event.
    pub async fn results(&self, window: Window) -> Result<Results> {
        self.until_read(window).await?;
        self.under(window.round).await?.past_results(window).await
    }

    /// The same with every auction, whatever the agent's focus. They are not kept.
    pub async fn results_of_all(&self, window: Window) -> Result<Results> {
        self.until_read(window).await?;
        let version = self.under(window.round).await?;
        Ok(version.fetch_with(window, &Focus::EVERYTHING).await?.0)
    }

    async fn until_read(&self, window: Window) -> Result<()> {
        if *self.awaited.borrow() <= window {
            let _in_use = self.stay_awake().await;
            let mut awaited = self.awaited.subscribe();
            awaited.wait_for(|awaited| *awaited > window).await?;
        }
        Ok(())
    }

    async fn past_results(&self, window: Window) -> Result<Results> {
        if let Some(results) = self.empty_results.lock().get(&window) {
            return Ok(results.clone());
        }
        if let Some(results) = self.kept_results(window).await {
            return Ok(results);
        }
        let (results, _) = self.fetch_results(window).await?;
        self.keep_results(window, &results).await?;
        Ok(results)
    }

    /// From the operators, with the head by which they are marked as read.
    async fn fetch_results(&self, window: Window) -> Result<(Results, Head)> {
        self.fetch_with(window, &self.focus).await
    }

    async fn fetch_with(&self, window: Window, focus: &Focus) -> Result<(Results, Head)> {
        let published = match self.client.results(window, focus).await {
            // Only a disaster takes the keys to outputs.
            Err(Error::Lost(_) | Error::Expired(_)) => {
                // This folder may have the last copy.
                let kept = self.kept_results(window).await;
                let results = kept.unwrap_or(Results::lost(window));
                return Ok((results, Head::superseded(window)));
            }
            outcome => outcome?,
        };
        let mut results = Results::of(self.client.engine(), window, &published)?;
        let mut profiles = self.client.counterparties(&published).await?;
        for result in &mut results.auctions {
            result.profiles = self.by_name(profiles.remove(&result.auction).unwrap_or_default());
        }
        Ok((results, published.head.statement))
    }

    fn shelf_of_results(&self) -> Shelf {
        if self.focus == Focus::EVERYTHING {
            Shelf::AllResults
        } else {
            Shelf::Results
        }
    }

    pub(super) async fn kept_results(&self, window: Window) -> Option<Results> {
        let page = Page::stage(window.round, window.stage);
        self.kept(self.shelf_of_results(), page).await
    }

    async fn keep_results(&self, window: Window, results: &Results) -> Result<()> {
        let kept = self.kept_results(window).await;
        if results.auctions.is_empty() && kept.is_none() {
            let mut empty = self.empty_results.lock();
            empty.insert(window, results.clone());
            if empty.len() > EMPTY_WINDOWS_MAX {
                empty.pop_first();
            }
            return Ok(());
        }
        self.empty_results.lock().remove(&window);
        if kept.is_some_and(|it| it.has_the_head_of(results)) {
            return Ok(());
        }
        let page = Page::stage(window.round, window.stage);
        self.keep(self.shelf_of_results(), page, results).await
    }

    pub(super) async fn kept<T: DeserializeOwned>(&self, shelf: Shelf, page: Page) -> Option<T> {
        self.store.read(&self.market, shelf, page).await
    }

    pub(super) async fn keep(
        &self,
        shelf: Shelf,
        page: Page,
        value: &impl Serialize,
    ) -> Result<()> {
        self.store.keep(&self.market, shelf, page, value).await
    }

    /// Among the windows of all clusters and markets. The keys of events follow from it, so it never changes.
    fn name_of(&self, window: Window) -> String {
        let roster = self.client.roster();
        let cluster = roster.reopened_under(window).unwrap_or(roster.origin());
        let Window {
            deployment,
            round,
            stage,
        } = window;
        format!("{:.16}-d{deployment}-{round}-{stage}", cluster.to_string())
    }

    /// The close by the schedule, for want of the head's.
    pub fn time_of(&self, window: Window) -> Time {
        let schedule = self.calendar().schedules.of(window.round);
        let now = self.client.exchange_time();
        // An earlier round closed by some earlier schedule.
        if window.round < schedule.round {
            return now;
        }
        schedule.close_of(window, &*self.client.rules()).min(now)
    }

    /// Whether the folder has the awards of every window that was over when the agent joined, and of every round
    /// since that the operators are sure to have computed.
    pub fn has_all_awards(&self) -> bool {
        self.first_round_with_all_awards() == Some(0)
    }

    /// The same, from some round on. `None` until it has the latest.
    pub(super) fn first_round_with_all_awards(&self) -> Option<u64> {
        let computed = self.calendar().open.round.saturating_sub(BACKLOG_ROUNDS);
        let awaited = *self.awaited.borrow();
        if awaited < self.joined || !self.has_copied_other_versions() {
            return None;
        }
        let history = &self.store.state().market.history;
        let missing = history.missing(Feed::Awards, 0..computed.max(awaited.round));
        Some(missing.last().map_or(0, |it| it.end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::SecretKey;
    use bulkhead_simulator::Simulation;

    /// Bug 2607. Each round's reading changes the store, as those from before the migration do.
    #[test]
    fn readings_that_wait_for_the_store_do_not_hold_up_the_note_of_those_that_are_done() {
        Simulation::new(1).run(|world| async move {
            let host = world.machine("bidder").boot();
            let key = SecretKey::from_seed(&[1; 32]);
            let store = Store::open(&host, key.public()).await.unwrap();
            let read = async |round: u64| {
                let posted = Change::PostedEarlier(vec![round.into()]);
                store.make(posted).await.unwrap();
                Some(Reading {
                    with_all_events: vec![ids_through(round, 0, 1)],
                    ..Reading::default()
                })
            };
            let reading = read_into(&store, (0..40).map(read));
            let outcome = host.timeout(TIMEOUT, reading).await;
            assert!(outcome.expect("the store is wedged").unwrap());
            assert_eq!(
                store.state().market.history.missing(Feed::Events, 0..40),
                []
            );
        });
    }
}
