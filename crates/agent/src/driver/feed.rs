//! Giving readers the events and awards that the folder has. This needs no operator, unless a page is damaged.

use super::{AgentContext, Bidder, TIMEOUT};
use crate::{
    model::{
        awards::Award,
        events::Event,
        history::Feed,
        page::{self, Page, Source},
        problem::{Kind, Problem},
        state::State,
    },
    store::Shelf,
};
use anyhow::{Context, Result};
use bulkhead_client::{Client, Config, Error, proof::Proof};
use bulkhead_primitives::Window;
use bulkhead_protocol::{ledger::OPEN_ROUNDS, timing};
use std::{sync::Arc, time::Duration};

/// How often a request looks whether the agent has caught up.
const CATCHING_UP_POLL: Duration = Duration::from_millis(20);
/// How long a list of events or awards waits for the ends that the list of loads shows already.
const RESULTS_PATIENCE: Duration = Duration::from_secs(10);

fn next_page(state: &State, feed: Feed, after: u64) -> Option<Page> {
    let market = &state.market;
    market.history.next_page(feed, after, market.loads.listed)
}

impl Bidder {
    /// The position of a reader that has wanted only what is new since the operators welcomed the agent.
    pub fn joining_position(&self) -> u64 {
        Page::listing(self.joined.round).start()
    }

    /// Whether the award names the version that its round has run in this market.
    pub(super) async fn has_run(&self, award: &Award) -> bool {
        let version = self.under(award.round).await;
        version.is_ok_and(|it| it.description.deployment == award.deployment)
    }
}

impl AgentContext {
    /// To wait for a position that is not of this market would skip events.
    pub fn check_position(&self, id: u64) -> Result<(), Problem> {
        let open = self.bidder.borrow().as_ref().map(|it| it.calendar().open);
        let is_ahead = open.is_some_and(|it| page::round_at(id) > it.round + OPEN_ROUNDS);
        if is_ahead || !page::is_position(id) {
            return Err(Problem::invalid(
                "that id is from an earlier release or another market; start again from 0, and tell repeats by their keys. What an earlier release has told is in `/v1/events?earlier=true`",
            ));
        }
        Ok(())
    }

    /// The position of a reader that wants only what comes from now on. `None` in a folder that the operators have
    /// yet to answer.
    pub fn present_position(&self) -> Option<u64> {
        let awaited = self.bidder.borrow().as_ref().map(|it| *it.awaited.borrow());
        let awaited = awaited.map_or(0, |it| Page::listing(it.round).start());
        let market = &self.store.state().market;
        (!market.name.is_empty()).then(|| market.history.end().max(awaited))
    }

    /// Waits until a page has something after this position, and gives its events from there on.
    pub async fn next_events(&self, feed: Feed, after: u64) -> Result<Vec<Event>> {
        self.want(feed, after);
        let page = self.store.until(|it| next_page(it, feed, after)).await;
        self.events_after(page, after, usize::MAX).await
    }

    /// Up to so many of a page's events after this position, with the repeats that follow it.
    async fn events_after(&self, page: Page, after: u64, most: usize) -> Result<Vec<Event>> {
        let is_past_its_own = {
            let own = self.store.state().market.history.summary(page);
            own.last(Feed::Events) <= after
        };
        // The advice to skip a damaged page must lead to its repeats.
        let own = match is_past_its_own {
            true => Arc::default(),
            false => self.events_on(page).await?,
        };
        let history = &self.store.state().market.history;
        let later = [&*own, history.repeats_after(page)].into_iter();
        let later = later.flat_map(|all| &all[all.partition_point(|it| it.id <= after)..]);
        Ok(later.take(most).cloned().collect())
    }

    /// Up to so many events after this position. If there are none yet, it waits so long for some.
    pub async fn events(&self, after: u64, most: usize, wait: Duration) -> Result<Vec<Event>> {
        self.want(Feed::Events, after);
        let deadline = self.host.now() + wait;
        self.await_listed_ends().await;
        let next = |after| next_page(&self.store.state(), Feed::Events, after);
        self.await_past(|| next(after).is_some() || !self.lacks_events_after(after))
            .await;
        let coming = self.store.until(|it| next_page(it, Feed::Events, after));
        let left = deadline.since(self.host.now());
        self.host.timeout(left, coming).await;
        self.events_at_hand(after, most).await
    }

    /// Up to so many events after this position, once there is one. They are for the webhook, which is
    /// [owed](State::owed) what it has missed, and so gets no repeats.
    pub async fn due_events(&self, mut after: u64, most: usize) -> Result<Vec<Event>> {
        self.want(Feed::Events, after);
        loop {
            self.store
                .until(|it| next_page(it, Feed::Events, after))
                .await;
            let mut events = self.events_at_hand(after, most).await?;
            after = events.last().map_or(after, |it| it.id);
            let history = &self.store.state().market.history;
            events.retain(|it| history.repeat_with(it.id).is_none());
            if !events.is_empty() {
                return Ok(events);
            }
        }
    }

    async fn events_at_hand(&self, after: u64, most: usize) -> Result<Vec<Event>> {
        let next = |after| next_page(&self.store.state(), Feed::Events, after);
        let mut found: Vec<Event> = Vec::new();
        loop {
            let last = found.last().map_or(after, |event| event.id);
            let Some(page) = next(last).filter(|_| found.len() < most) else {
                return Ok(found);
            };
            match self.events_after(page, last, most - found.len()).await {
                Ok(events) => found.extend(events),
                Err(error) if found.is_empty() => return Err(error),
                // The advice to skip the damage must not reach a reader that lacks the events before it.
                Err(_) => return Ok(found),
            }
        }
    }

    /// Up to so many of those that an earlier release has told in this folder, after one of its ids.
    pub async fn earlier_events(&self, after: u64, most: usize) -> Vec<Event> {
        let all: Option<Vec<Event>> = self.store.read("", Shelf::Events, Page::EARLIER).await;
        let later = all.into_iter().flatten().filter(|it| it.id > after);
        later.take(most).collect()
    }

    /// A listing can be read before the results of the round before it. Its events and awards wait behind those.
    async fn await_listed_ends(&self) {
        let listed = self.store.state().market.loads.listed;
        let has_results = || {
            let bidder = self.bidder.borrow();
            bidder.iter().all(|it| it.awaited.borrow().round >= listed)
        };
        let reading = self.await_past(has_results);
        self.host.timeout(RESULTS_PATIENCE, reading).await;
    }

    fn want(&self, feed: Feed, position: u64) {
        let round = page::round_at(position);
        self.wanted.send_if_modified(|wanted| {
            let first = match feed {
                Feed::Awards => &mut wanted.awards,
                Feed::Events => &mut wanted.events,
            };
            let is_earlier = round < *first;
            *first = round.min(*first);
            is_earlier
        });
    }

    /// Whether a reader at this position has all that has been read, and no earlier round is missing.
    pub(super) fn is_last_position(&self, position: u64) -> bool {
        !self.lacks_events_after(position)
            && next_page(&self.store.state(), Feed::Events, position).is_none()
    }

    fn lacks_events_after(&self, position: u64) -> bool {
        let Some(bidder) = self.bidder.borrow().clone() else {
            return true;
        };
        if page::source_of(position) == Source::Import && !bidder.has_copied_other_versions() {
            return true;
        }
        let rounds = page::round_at(position)..bidder.awaited.borrow().round;
        let history = &self.store.state().market.history;
        !history.missing(Feed::Events, rounds).is_empty()
    }

    /// Waits a while for the reading of the past, unless the operators are out of reach. Says whether it is done.
    pub async fn await_past(&self, is_done: impl Fn() -> bool) -> bool {
        let deadline = self.host.now() + TIMEOUT;
        while !is_done() {
            if self.host.now() > deadline || (self.is_cut_off() && !self.is_new()) {
                return false;
            }
            self.host.sleep(CATCHING_UP_POLL).await;
        }
        true
    }

    pub fn is_cut_off(&self) -> bool {
        match &*self.bidder.borrow() {
            Some(bidder) => !bidder.client.is_in_touch(),
            None => self.host.now().since(self.started) > timing::SUSPECT_AFTER,
        }
    }

    /// Whether the operators have never answered this folder.
    pub fn is_new(&self) -> bool {
        self.store.state().market.name.is_empty()
    }

    pub fn has_all_awards(&self) -> bool {
        let bidder = self.bidder.borrow().clone();
        bidder.is_some_and(|it| it.has_all_awards())
    }

    /// Without the operators, the folder's awards will do unless it is new or is known to lack rounds.
    async fn check_has_all_awards(&self) -> Result<(), Problem> {
        if self.await_past(|| self.has_all_awards()).await {
            return Ok(());
        }
        let is_old_enough = self.is_cut_off() && !self.is_new();
        let history = &self.store.state().market.history;
        let rounds = 0..history.next_stage().0;
        if is_old_enough && history.missing(Feed::Awards, rounds).is_empty() {
            return Ok(());
        }
        let reason = "the agent has yet to look through rounds that this folder has missed; \
            with unchecked=true it gives the awards that it has so far";
        Err(Problem::new(Kind::Unavailable, reason))
    }

    /// As [`Self::find_awards`], once no round that is unread could change the answer.
    pub async fn find_checked_awards(
        &self,
        before: u64,
        most: usize,
        is_wanted: impl Fn(&Award) -> bool,
    ) -> Result<Vec<Award>, Problem> {
        self.await_listed_ends().await;
        let among_the_latest = async {
            let mut pause = CATCHING_UP_POLL;
            loop {
                self.host.sleep(pause).await;
                pause = timing::HEARTBEAT.min(2 * pause);
                let bidder = self.bidder.borrow().clone();
                let Some(round) = bidder.and_then(|it| it.first_round_with_all_awards()) else {
                    continue;
                };
                let found = self.find_awards(before, most, &is_wanted).await?;
                let is_sure = |it: &Award| it.id > Page::listing(round).start();
                if found.len() == most && found.iter().all(is_sure) {
                    return Ok(found);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = self.check_has_all_awards() => outcome?,
            found = among_the_latest, if most < usize::MAX => return found,
        }
        Ok(self.find_awards(before, most, &is_wanted).await?)
    }

    /// The latest so many that pass the test and have an id below `before`, newest first.
    pub async fn find_awards(
        &self,
        mut before: u64,
        most: usize,
        is_wanted: impl Fn(&Award) -> bool,
    ) -> Result<Vec<Award>> {
        let mut found = Vec::new();
        while found.len() < most {
            let Some(page) = self.store.state().market.history.awards_before(before) else {
                break;
            };
            let events = self.events_on(page).await?;
            let awards = events.iter().rev().filter_map(Event::award);
            let wanted = awards.filter(|it| it.id < before && is_wanted(it));
            found.extend(wanted.take(most - found.len()).cloned());
            before = page.start();
        }
        Ok(found)
    }

    /// By its own id, or a repeat's.
    pub async fn award(&self, id: u64) -> Result<Option<Award>> {
        let repeated = |it: &Event| it.award()?.repeats;
        let id = (self.store.state().market.history.repeat_with(id))
            .and_then(repeated)
            .unwrap_or(id);
        let latest = self.find_awards(id.saturating_add(1), 1, |_| true).await?;
        Ok(latest.into_iter().find(|it| it.id == id))
    }

    /// An award that was imported or copied may be of another market, which takes a client of its own.
    pub async fn prove(&self, bidder: &Bidder, award: &Award) -> Result<Proof, Error> {
        let _alone;
        let client = if page::source_of(award.id) != Source::Import {
            bidder.client.clone()
        } else if bidder.has_run(award).await {
            // The name stands for this very market in a cluster that is gone.
            return Err(Error::NoSuchAuction(award.auction));
        } else if let Some(client) = bidder.client_of_other_version(award).await {
            client
        } else {
            _alone = self.other_market.lock().await;
            let config = Config {
                deployment: award.deployment.clone(),
                ..self.config.clone()
            };
            Client::start(self.host.clone(), config).await?
        };
        let window = Window {
            deployment: client.welcome().deployment,
            round: award.round,
            stage: award.stage,
        };
        client.prove_award(window, award.auction).await
    }

    async fn events_on(&self, page: Page) -> Result<Arc<[Event]>> {
        let (market, summary) = {
            let market = &self.store.state().market;
            (market.name.clone(), market.history.summary(page))
        };
        // A reader takes a long page in many requests, and must not have it decoded for each.
        let key = (market, summary, self.store.rewrites());
        if let Some((_, events)) = self.last_page.lock().as_ref().filter(|it| it.0 == key) {
            return Ok(events.clone());
        }
        let read = async || {
            let mut events: Vec<Event> = self.store.read(&key.0, Shelf::Events, page).await?;
            // Another version's page grows before the state says so.
            events.retain(|it| it.id <= summary.last(Feed::Events));
            Some(events).filter(|it| summary.is_of(it))
        };
        let mut events = read().await;
        if events.is_none() {
            self.host.timeout(TIMEOUT, self.remake(page)).await;
            events = read().await;
        }
        let events = Arc::<[Event]>::from(events.with_context(|| {
            format!(
                "the folder's page of some events is damaged or gone, and cannot be made again now; to skip them, go on after {}",
                summary.last(Feed::Events)
            )
        })?);
        *self.last_page.lock() = Some((key, events.clone()));
        Ok(events)
    }

    async fn remake(&self, page: Page) -> Result<()> {
        let bidder = self.bidder().await.map_err(Problem::into_error)?;
        match page.source() {
            Source::Import => Ok(()),
            Source::Listing { round } => bidder.read_ends(round).await.map(drop),
            Source::Stage { round, stage } | Source::Loss { round, stage } => {
                bidder.reread(round, stage).await
            }
        }
    }
}
