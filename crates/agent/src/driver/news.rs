//! A party's *news*: the ends of its loads, and its wins of others'. The exchange links them in a chain, so a folder
//! that has missed a year asks only for the rounds that concern it.

use super::{Bidder, format_time};
use crate::model::{
    confirming::Confirming,
    events::Event,
    history::{Reading, Summary},
    loads::{Listings, Load, Signed, Span},
    page::{Page, ids_of_rounds},
    recognition,
    state::{Change, State},
};
use anyhow::Result;
use bulkhead_client::LoadUpdate;
use bulkhead_protocol::network::NetworkName;
use bulkhead_protocol::{
    ledger::BACKLOG_ROUNDS,
    load::{self, Ending, News, Reference},
};
use rangemap::RangeSet;
use std::{convert::Infallible, sync::Arc};

/// After a longer absence, the pages of past listings are made when their rounds are read. Each takes a sync.
const PAGES_AT_ONCE: usize = 16;

impl Bidder {
    pub fn may_post(&self) -> bool {
        self.client.program().form.may_post(self.client.party())
    }

    fn last_listing_read(&self) -> u64 {
        self.store.state().market.loads.listed
    }

    /// A poster reads each listing as it is made. Ends only if the disk fails.
    pub(super) async fn follow_listings(&self) -> Result<Infallible> {
        loop {
            self.client.until_awake().await;
            let calendar = self.calendar();
            let listed = self.last_listing_read();
            if self.has_posted_since(listed).await? {
                let made = calendar.open.round.saturating_sub(BACKLOG_ROUNDS);
                self.read_news(made.max(listed + 1)).await?;
            } else {
                self.client.calendar_after(&calendar).await;
            }
        }
    }

    /// The versions of the rule that are known to run this round or a later one, each with its last round's successor.
    async fn versions_from(&self, round: u64) -> Result<Vec<(Arc<Self>, u64)>> {
        let rules = self.client.rules();
        let firsts = Vec::from_iter(rules.versions().iter().map(|it| it.first_round));
        let open = self.calendar().open.round;
        let mut versions = Vec::new();
        for (index, &first) in firsts.iter().enumerate() {
            let end = firsts.get(index + 1).copied().unwrap_or(u64::MAX);
            if round < end && first <= open.max(round) {
                versions.push((self.under(first).await?, end));
            }
        }
        Ok(versions)
    }

    /// Whether the party may post under the version of this round, or a later one.
    async fn has_posted_since(&self, round: u64) -> Result<bool> {
        let versions = self.versions_from(round).await?;
        Ok(versions.iter().any(|(it, _)| it.may_post()))
    }

    /// Finds out which rounds before this one had nothing for the party, as far as its chain can tell.
    pub(super) async fn follow_chain(&self, round: u64) -> Result<()> {
        let versions = self.versions_from(self.last_listing_read()).await?;
        if versions.last().is_some_and(|(it, _)| it.may_post()) {
            self.until_listing_is_read(round).await;
        } else if versions.iter().any(|(it, _)| it.is_chained()) {
            // A party that does not post learns of its wins from the results, and asks for news only after an absence.
            self.read_news(round).await?;
        }
        Ok(())
    }

    /// Waits until the state has the party's loads as this round's listing has left them.
    pub(super) async fn await_own_loads(&self, round: u64) {
        // A version's first listing ends the loads of the one before.
        let was_poster = round > 0
            && round == self.first_round
            && !self.may_post()
            && self.under(round - 1).await.is_ok_and(|it| it.may_post());
        if self.may_post() || was_poster {
            self.until_listing_is_read(round).await;
        }
    }

    async fn until_listing_is_read(&self, round: u64) {
        let has_it = |state: &State| (state.market.loads.listed >= round).then_some(());
        self.store.until(has_it).await;
    }

    pub(super) fn is_chained(&self) -> bool {
        recognition::is_chained(self.interface(), &self.description)
    }

    /// Takes in all listings since the last that was read, up to this round's at least.
    async fn read_news(&self, at_least: u64) -> Result<()> {
        let seen = self.last_listing_read();
        if seen >= at_least {
            return Ok(());
        }
        let update = self.client.loads_since(seen, at_least).await?;
        let mut reading = Reading::default();
        let is_long = update.news.len() > PAGES_AT_ONCE;
        let mut listings = Listings {
            round: update.round,
            ended: Vec::new(),
            replaced: Vec::new(),
            began: Vec::new(),
            runs: Vec::from_iter(update.runs.iter().map(|(id, run)| (*id, (*run).into()))),
            lost_in: update.lost.last().copied(),
        };
        for news in &update.news {
            let ended = self.ended_loads(news).await?;
            if is_long && !ended.is_empty() && news.round < self.awaited.borrow().round {
                reading.unpaged.push(news.round);
            } else {
                reading.pages.extend(self.keep_ends(news, &ended).await?);
            }
            listings.ended.extend(ended);
            let replaced = news.ends.iter().filter(|it| it.ending == Ending::Replaced);
            let replaced = replaced.map(|it| (it.load.id, it.load.reference.clone()));
            listings.replaced.extend(replaced);
        }
        for live in &update.began {
            listings
                .began
                .push(self.listed_load(&live.load, live.last_run).await?);
        }
        let quiet = self.without_awards(seen, &update, &reading.unpaged);
        let quiet = quiet.await?;
        reading.extend(quiet);
        let changes = vec![Change::Listed(listings), Change::Read(reading)];
        // Another task may have read them meanwhile.
        let is_next = |state: &State| state.market.loads.listed == seen;
        self.store
            .change(|state| Ok(if is_next(state) { changes } else { Vec::new() }))
            .await
    }

    /// Makes the page of a listing whose ends the state has already.
    pub(super) async fn read_ends(&self, round: u64) -> Result<Option<(Page, Summary)>> {
        let news = self.client.news_of(round).await?;
        self.keep_ends(&news, &self.ended_loads(&news).await?).await
    }

    async fn keep_ends(&self, news: &News, ended: &[Load]) -> Result<Option<(Page, Summary)>> {
        let tell = |it| Event::of_load(&self.market, &self.store.state().market.loads.as_told(it));
        let events = ended.iter().filter_map(tell).collect();
        self.keep_events(Page::listing(news.round), events).await
    }

    /// The rounds that this update shows to have had no award for the party.
    async fn without_awards(
        &self,
        seen: u64,
        update: &LoadUpdate,
        unpaged: &[u64],
    ) -> Result<Reading> {
        let mut busy = RangeSet::new();
        if let Some(rounds) = update.unchained.as_ref().filter(|it| !it.is_empty()) {
            busy.insert(*rounds.start()..rounds.end().saturating_add(1));
        }
        // A listing's news has the awards of the round before.
        for round in &update.lost {
            busy.insert(round - 1..round + 1);
        }
        for news in &update.news {
            let may_be_award =
                |it: &&load::End| matches!(it.ending, Ending::Awarded(_) | Ending::Ran);
            let runs = news
                .ends
                .iter()
                .filter(may_be_award)
                .filter_map(|it| it.last_run);
            for run in runs.chain(news.wins.iter().map(|it| it.run)) {
                busy.insert(run.round..run.round + 1);
            }
        }
        let mut eventful = busy.clone();
        eventful.extend(unpaged.iter().map(|&round| round..round + 1));
        let mut reading = Reading::default();
        for (version, version_end) in self.versions_from(seen).await? {
            let rounds = seen.max(version.first_round)..update.round.min(version_end);
            if rounds.is_empty() || !version.is_chained() {
                continue;
            }
            let quiet = busy.gaps(&rounds).map(ids_of_rounds);
            reading.with_all_awards.extend(quiet);
            if Confirming::of(version.interface()).is_none() {
                let quiet = eventful.gaps(&rounds).map(ids_of_rounds);
                reading.with_all_events.extend(quiet);
            }
        }
        Ok(reading)
    }

    async fn ended_loads(&self, news: &News) -> Result<Vec<Load>> {
        let mut ended = Vec::new();
        for end in &news.ends {
            let load = self.listed_load(&end.load, end.last_run).await?;
            ended.extend(load.ended(end.ending, news.round));
        }
        Ok(ended)
    }

    async fn listed_load(&self, load: &load::Load, last_run: Option<load::Run>) -> Result<Load> {
        let version = self.under(load.posted_in.round).await?;
        Ok(Load {
            id: Some(load.id),
            run: last_run.map(Into::into),
            signed: Some(Signed {
                round: load.posted_in.round,
                version: load.version,
            }),
            ..version.describe_load(&load.reference, &load.parameters, load.span, &load.network)?
        })
    }

    /// Of a load that was posted under this version.
    pub(super) fn describe_load(
        &self,
        reference: &Reference,
        parameters: &[u64],
        span: load::Span,
        network: &Option<NetworkName>,
    ) -> Result<Load> {
        let span = Span {
            first_round: Some(span.first_round),
            every: Some(span.every),
            last_round: Some(span.last_round).filter(|it| *it < u64::MAX),
            expires: span.expires.map(format_time).transpose()?,
        };
        let deployment = self.description.deployment.clone();
        let parameters = self.interface().posted_to_json(parameters);
        Ok(Load {
            network: network.clone(),
            ..Load::new(reference.clone(), deployment, parameters, span)
        })
    }
}
