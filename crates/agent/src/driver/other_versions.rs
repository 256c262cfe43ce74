//! The markets that were other versions of the party's rule in format 12.
//!
//! A folder of that format read them all, and so does this one, until they end. Each gets a reader of its own, which
//! signs nothing. A folder that has served there copies its events. Any poster's copies how its references have ended.

use super::{AgentContext, Bidder, market_of};
use crate::{
    model::{
        awards::Award,
        events::Event,
        history::Feed,
        loads::UnlistedRows,
        page::{self, Page, Source},
        state::{Change, Copied},
    },
    store::{Roll, Shelf},
};
use anyhow::Result;
use bulkhead_client::{Client, Config, Error, Focus};
use bulkhead_protocol::{genesis::MigratedMarket, timing};
use futures::future::try_join_all;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
};
use tokio::sync::watch;

/// By name, those that have something left to copy.
pub type OtherVersions = watch::Sender<BTreeMap<String, OtherVersion>>;

#[derive(Clone)]
pub struct OtherVersion {
    has_served: bool,
    /// `None` until its operators have answered.
    reader: Option<Reader>,
}

#[derive(Clone)]
struct Reader {
    context: Arc<AgentContext>,
    bidder: Arc<Bidder>,
}

impl AgentContext {
    /// Ends only if the disk fails, or results cannot be read.
    pub(super) async fn attend_other_versions(&self, own: &Bidder) -> Result<Infallible> {
        let all = own.other_versions.borrow().clone();
        let attend = async |(name, version): (String, OtherVersion)| {
            while !self.attend_version(own, &name, version.has_served).await? {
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
    async fn attend_version(&self, own: &Bidder, name: &str, has_served: bool) -> Result<bool> {
        let config = Config {
            deployment: name.into(),
            ..self.config.clone()
        };
        let client = match Client::start(self.host.clone(), config.clone()).await {
            Err(Error::Unknown) => return Ok(true),
            outcome => outcome?,
        };
        let store = self.store.beside(&market_of(&client)).await?;
        let context = Arc::new(Self::on(self.host.clone(), config, store, Roll::default())?);
        let bidder = context.enter(&client, Focus::OWN).await?;
        context.bidder.send_replace(Some(bidder.clone()));
        let reader = Reader { context, bidder };
        let version = OtherVersion {
            has_served,
            reader: Some(reader.clone()),
        };
        own.other_versions
            .send_modify(|it| drop(it.insert(name.into(), version)));
        let outcome = tokio::select! {
            biased;
            error = client.stopped() => Err(error.into()),
            Err(error) = reader.bidder.read_on() => Err(error),
            Err(error) = own.copy_events(name, &reader), if has_served => Err(error),
            outcome = own.copy_ends(name, &reader, has_served) => outcome,
        };
        if client.may_be_misled() {
            return Ok(false);
        }
        outcome?;
        self.store
            .make(Change::Copied(name.into(), Copied::All))
            .await?;
        Ok(true)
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

    /// Until this is called, there seem to be none.
    pub(super) fn find_other_versions(&self) {
        let cluster = self.client.roster().origin().to_string();
        let state = self.store.state();
        let mut all = BTreeMap::new();
        for (id, market) in self.other_markets() {
            let prefix = format!("{cluster:.16}-d{id}-");
            let has_served = state.other_markets.keys().any(|it| it.starts_with(&prefix));
            let is_copied = state.market.other_versions.get(&market.name) == Some(&Copied::All);
            if !is_copied && (has_served || self.may_post()) {
                let reader = None;
                all.insert(market.name.clone(), OtherVersion { has_served, reader });
            }
        }
        self.other_versions.send_replace(all);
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
        let all = self.other_versions.borrow().clone();
        let mut served = all.iter().filter(|(_, it)| it.has_served);
        served.all(|(name, it)| {
            it.reader
                .as_ref()
                .is_some_and(|it| self.has_copied(name, it))
        })
    }

    fn has_copied(&self, name: &str, reader: &Reader) -> bool {
        reader.bidder.has_all_awards() && reader.context.is_last_position(self.copied_until(name))
    }

    fn copied_until(&self, name: &str) -> u64 {
        match self.store.state().market.other_versions.get(name) {
            Some(Copied::Until(id)) => *id,
            _ => Page::listing(0).start(),
        }
    }

    async fn copy_events(&self, name: &str, reader: &Reader) -> Result<Infallible> {
        let market = &reader.bidder.market;
        let page = self.store.state().imported.get(market).map(|it| it.0);
        let mut imported = BTreeSet::new();
        if let Some(page) = page {
            let events: Option<Vec<Event>> = self.kept(Shelf::Events, page).await;
            imported.extend(events.iter().flatten().map(Event::identity));
        }
        loop {
            let next = reader
                .context
                .next_events(Feed::Events, self.copied_until(name));
            let mut events = match next.await {
                Ok(events) => events,
                Err(error) => {
                    tracing::warn!("the events of `{name}` cannot be read for now: {error:#}");
                    self.host.sleep(timing::RESEND_MAX).await;
                    continue;
                }
            };
            let last = events.last().map_or(self.copied_until(name), |it| it.id);
            // Its late events may have been copied from here.
            let is_its_own = |event: &Event| {
                page::source_of(event.id) != Source::Late
                    || event.award().is_some_and(|it| it.deployment == name)
            };
            events.retain(|it| is_its_own(it) && !imported.contains(&it.identity()));
            self.tell_late(events, || Change::Copied(name.into(), Copied::Until(last)))
                .await?;
        }
    }

    /// Returns once the other market has ended, and nothing is left to copy.
    async fn copy_ends(&self, name: &str, reader: &Reader, has_served: bool) -> Result<()> {
        let other = &reader.bidder;
        let mut copied = None;
        loop {
            let awaited = other.awaited.borrow().round;
            let has_all = other.has_all_awards() && (!has_served || self.has_copied(name, reader));
            let (listed, latest) = {
                let market = &other.store.state().market;
                (market.loads.listed, market.history.latest(Feed::Events))
            };
            let revision = Some((listed, latest, has_all));
            if std::mem::replace(&mut copied, revision) != revision {
                let loads =
                    Vec::from_iter(other.store.state().market.loads.all(&UnlistedRows::new()));
                self.take_ends(loads).await?;
            }
            let is_over = |last| awaited > last && (listed > last || !other.may_post());
            if has_all && other.last_round().is_some_and(is_over) {
                return Ok(());
            }
            self.host.sleep(timing::HEARTBEAT).await;
        }
    }
}
