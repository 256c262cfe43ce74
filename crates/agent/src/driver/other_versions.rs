//! The markets that were other versions of the party's rule in format 12.
//!
//! A folder of that format read them all. So each gets a reader of its own, which signs nothing. Every folder copies its
//! events, as far as an earlier release could have sent anything there. They go before round 0, in their own order,
//! so their ids follow from the party's results. A poster's folder also copies how its references end, until that market does.

use super::{AgentContext, Bidder, market_of};
use crate::{
    model::{
        awards::Award,
        events::{self, Event},
        history::{Feed, Reading, Summary},
        loads::UnlistedRows,
        page::Page,
        state::{Change, Copied, State, deployment_of},
    },
    store::{Roll, Shelf},
};
use anyhow::{Context, Result};
use bulkhead_client::{Client, Config, Error, Focus};
use bulkhead_protocol::{genesis::MigratedMarket, timing};
use futures::future::try_join_all;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
    sync::Arc,
    time::Duration,
};
use tokio::sync::watch;

/// By name, those that have something left to copy.
pub type OtherVersions = watch::Sender<BTreeMap<String, OtherVersion>>;

#[derive(Clone)]
pub struct OtherVersion {
    /// Where this market shows its events.
    page: Page,
    /// Whether the folder has all that it had told when the agent joined it.
    is_caught_up: bool,
    /// `None` until its operators have answered.
    reader: Option<Reader>,
}

#[derive(Clone)]
struct Reader {
    context: Arc<AgentContext>,
    bidder: Arc<Bidder>,
}

fn without_growing(state: &State, page: Page) -> Change {
    let mut growing = state.market.history.growing.clone();
    growing.remove(&page);
    Change::Growing(growing)
}

impl AgentContext {
    /// Ends only if the disk fails, or results cannot be read.
    pub(super) async fn attend_other_versions(&self, own: &Bidder) -> Result<Infallible> {
        let all = own.other_versions.borrow().clone();
        let attend = async |(name, version): (String, OtherVersion)| {
            while !self.attend_version(own, &name, version.page).await? {
                own.other_versions
                    .send_modify(|it| drop(it.insert(name.clone(), version.clone())));
            }
            own.other_versions.send_modify(|it| drop(it.remove(&name)));
            anyhow::Ok(())
        };
        try_join_all(all.into_iter().map(attend)).await?;
        std::future::pending().await
    }

    /// Says whether all is copied. Otherwise a retired key has ended its client, and a new one can go on.
    async fn attend_version(&self, own: &Bidder, name: &str, page: Page) -> Result<bool> {
        let config = Config {
            deployment: name.into(),
            ..self.config.clone()
        };
        let client = match Client::start(self.host.clone(), config.clone()).await {
            Err(Error::Unknown) => {
                let unheld = |state: &State| anyhow::Ok(vec![without_growing(state, page)]);
                return self.store.change(unheld).await.map(|()| true);
            }
            outcome => outcome?,
        };
        let store = self.store.beside(&market_of(&client)).await?;
        let context = Arc::new(Self::on(self.host.clone(), config, store, Roll::default())?);
        let bidder = context.enter(&client, Focus::OWN).await?;
        context.bidder.send_replace(Some(bidder.clone()));
        let reader = Reader { context, bidder };
        let version = OtherVersion {
            page,
            is_caught_up: false,
            reader: Some(reader.clone()),
        };
        own.other_versions
            .send_modify(|it| drop(it.insert(name.into(), version)));
        let outcome = tokio::select! {
            biased;
            error = client.stopped() => Err(error.into()),
            Err(error) = reader.bidder.read_on() => Err(error),
            outcome = own.copy(name, page, &reader) => outcome,
        };
        if client.may_be_misled() {
            return Ok(false);
        }
        outcome.map(|()| true)
    }
}

impl Bidder {
    /// Each with the number of its deployment.
    fn other_markets(&self) -> impl Iterator<Item = (usize, &MigratedMarket)> {
        let welcome = self.client.welcome();
        let markets = welcome.genesis.migration.iter().flat_map(|it| &it.markets);
        let own = markets.clone().nth(welcome.deployment as usize);
        let is_other = move |it: &MigratedMarket| {
            own.is_some_and(|own| own != it && own.last_version == it.last_version)
        };
        markets.enumerate().filter(move |(_, it)| is_other(it))
    }

    pub fn had_other_versions(&self) -> bool {
        self.other_markets().next().is_some()
    }

    fn copied(&self, name: &str) -> Option<Copied> {
        self.store.state().market.other_versions.get(name).copied()
    }

    /// That which leaves nothing to copy.
    fn enough_copied(&self) -> Copied {
        if self.may_post() {
            Copied::All
        } else {
            Copied::Events
        }
    }

    /// Until this is called, there seem to be none.
    pub(super) async fn find_other_versions(&self) -> Result<()> {
        let cluster = self.client.roster().origin().to_string();
        let mut all = BTreeMap::new();
        let mut growing = BTreeSet::new();
        for (id, market) in self.other_markets() {
            let copied = self.copied(&market.name);
            if copied >= Some(self.enough_copied()) {
                continue;
            }
            let deployment = format!("{cluster:.16}-d{id}");
            let page = self.store.state().import_page(&deployment);
            let page = page.context("the folder has served in too many markets")?;
            if !self.store.state().imported.contains_key(&deployment) {
                let taken = Change::Imported(deployment, page, Summary::default());
                self.store.make(taken).await?;
            }
            // It is too late to hold readers who may have been given later events. They get repeats.
            let can_hold = {
                let history = &self.store.state().market.history;
                history.growing.contains(&page) || history.latest(Feed::Events) == 0
            };
            growing.extend((copied.is_none() && can_hold).then_some(page));
            let version = OtherVersion {
                page,
                is_caught_up: false,
                reader: None,
            };
            all.insert(market.name.clone(), version);
        }
        if growing != self.store.state().market.history.growing {
            self.store.make(Change::Growing(growing)).await?;
        }
        self.other_versions.send_replace(all);
        Ok(())
    }

    /// Waits until the operators of each have answered.
    async fn other_readers(&self) -> Vec<Arc<Self>> {
        let mut all = self.other_versions.subscribe();
        let readers = |all: &BTreeMap<_, OtherVersion>| {
            let bidder = |it: &OtherVersion| Some(it.reader.as_ref()?.bidder.clone());
            all.values().map(bidder).collect::<Option<Vec<_>>>()
        };
        let all = all.wait_for(|it| readers(it).is_some()).await;
        all.ok().and_then(|it| readers(&it)).unwrap_or_default()
    }

    pub(super) async fn other_posters(&self) -> Vec<Arc<Self>> {
        let mut readers = self.other_readers().await;
        readers.retain(|it| it.may_post());
        readers
    }

    /// That of the market which has made this award, if one runs.
    pub(super) async fn client_of_other_version(&self, award: &Award) -> Option<Client> {
        for reader in self.other_readers().await {
            if reader.has_run(award).await {
                return Some(reader.client.clone());
            }
        }
        None
    }

    /// Whether the folder shows all awards that the other versions had made when the agent joined them.
    pub(super) fn has_copied_other_versions(&self) -> bool {
        self.other_versions
            .borrow()
            .values()
            .all(|it| it.is_caught_up)
    }

    /// Returns once nothing is left to copy.
    async fn copy(&self, name: &str, page: Page, reader: &Reader) -> Result<()> {
        let other = &reader.bidder;
        let mut copied = None;
        loop {
            let awaited = *other.awaited.borrow();
            let has_all_awards = other.has_all_awards();
            let (listed, is_settled) = {
                let loads = &other.store.state().market.loads;
                (loads.listed, loads.unsettled.is_empty())
            };
            let revision = Some((awaited, listed));
            if has_all_awards && is_settled && copied != revision {
                let loads =
                    Vec::from_iter(other.store.state().market.loads.all(&UnlistedRows::new()));
                self.take_ends(loads).await?;
                if self.copy_events(name, page, reader).await? {
                    copied = revision;
                    self.other_versions.send_modify(|all| {
                        all.entry(name.into())
                            .and_modify(|it| it.is_caught_up = true);
                    });
                }
            }
            let is_over = |last| awaited.round > last && (listed > last || !other.may_post());
            if copied == revision && other.last_round().is_some_and(is_over) {
                return self
                    .store
                    .make(Change::Copied(name.into(), Copied::All))
                    .await;
            }
            if self.copied(name) >= Some(self.enough_copied()) {
                return Ok(());
            }
            let pause = if copied.is_some() {
                timing::HEARTBEAT
            } else {
                timing::BACKOFF_MIN
            };
            self.host.sleep(pause).await;
        }
    }

    /// Makes the other market's page anew. Says whether that has all that its reader has read.
    async fn copy_events(&self, name: &str, page: Page, reader: &Reader) -> Result<bool> {
        if self.copied(name) >= Some(Copied::Events) {
            return Ok(true);
        }
        let other = &reader.bidder;
        let retired = other.last_round().map_or(u64::MAX, |it| it + 1);
        let end = other.first_round_of_this_release().min(retired);
        let unread = other.awaited.borrow().round.min(end)..end;
        // That listing has the ends of the loads that ran in the round before.
        other.await_own_loads(unread.start).await;
        let Some(mut theirs) = reader.all_events().await else {
            self.host.sleep(timing::RESEND_MIN).await;
            return Ok(false);
        };
        theirs.retain(|it| it.id < Page::loss(end, 0).start());
        let all = events::number_imported(page, theirs.clone());

        let last_told = self
            .store
            .state()
            .market
            .history
            .summary(page)
            .last(Feed::Events);
        let mut told: Vec<Event> = self.kept(Shelf::Events, page).await.unwrap_or_default();
        told.retain(|it| it.id <= last_told);
        let mut changes = Vec::new();
        if all != told {
            let told = BTreeSet::from_iter(told.iter().map(Event::identity));
            let new = all.iter().zip(theirs);
            let new = Vec::from_iter(new.filter(|(it, _)| !told.contains(&it.identity())));
            let missed = Vec::from_iter(new.iter().map(|(it, _)| (*it).clone()));
            // One that fills a gap passes for told as soon as the page has it, also after a crash.
            if missed.first().is_some_and(|it| it.id < last_told) {
                let reading = Reading {
                    missed: missed.clone(),
                    ..Reading::default()
                };
                self.store.make(Change::Read(reading)).await?;
            }
            self.keep(Shelf::Events, page, &all).await?;
            // A new folder's webhook is not sent that market's past.
            let delivered = other.store.state().market.delivered;
            let late = new.into_iter().filter(|(_, it)| Some(it.id) > delivered);
            changes.push(Change::Read(Reading {
                late: late.map(|(it, _)| it.clone()).collect(),
                missed,
                ..Reading::default()
            }));
            let deployment = deployment_of(&other.market).into();
            changes.push(Change::Imported(deployment, page, Summary::of(&all)));
        }
        let copied = if unread.is_empty() {
            Some(Copied::Events)
        } else if self.copied(name).is_some() || other.has_sent_for(unread).await? {
            None
        } else {
            Some(Copied::Due)
        };
        let draft = |state: &State| {
            if let Some(copied) = copied {
                changes.extend([
                    Change::Copied(name.into(), copied),
                    without_growing(state, page),
                ]);
            }
            anyhow::Ok(changes)
        };
        self.store.change(draft).await.map(|()| true)
    }

    /// Whether the party has a bid or a posting in one of these rounds, from any folder.
    async fn has_sent_for(&self, rounds: Range<u64>) -> Result<bool> {
        for round in rounds.start.saturating_sub(1)..rounds.end {
            self.client.catch_up(round).await?;
        }
        for round in rounds {
            let sheets = self.client.sheets(round).await?;
            if sheets
                .iter()
                .any(|it| !it.sheet.sheet.header.bids.is_empty())
                || (round > 0 && !self.postings_for(round).await?.references().is_empty())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Reader {
    /// `None` unless they can all be had now.
    async fn all_events(&self) -> Option<Vec<Event>> {
        let first = Page::listing(0).start();
        let events = self.context.events(first, usize::MAX, Duration::ZERO).await;
        let warn = |error: &_| {
            tracing::warn!("another version's events cannot be read for now: {error:#}")
        };
        let mut events = events.inspect_err(warn).ok()?;
        let last = events.last().map_or(first, |it| it.id);
        let is_whole = self.context.is_last_position(last);
        let history = &self.context.store.state().market.history;
        events.retain(|it| history.repeat_with(it.id).is_none());
        is_whole.then_some(events)
    }
}
