//! Published windows: their results for those who watch, and their records for anyone.
//!
//! Watchers are told early, under our own signature alone, and get the certificate when the window
//! is published. To everything else in the worker, results that are only announced early do not
//! exist yet.
//!
//! The latest results are in memory. For anything else the `record_reader` reads the record's
//! journal.
//!
//! A record counts as stored once the window's intake journal is gone, which a crash cannot leave
//! half done.

use super::{
    ShardServer,
    record::EncodedRecord,
    record_reader::{self, Query, QueryQueue, Queues},
    results::{Audience, ResultIndex, Results},
};
use crate::{Error, gateway::Account, latest::Latest};
use bulkhead_host::Host;
use bulkhead_primitives::{DeploymentId, Party, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    page::PieceName,
    record::Record,
    results::{Attestation, Publication},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::oneshot;

/// How many windows' results stay in memory.
const RECENT_WINDOWS: usize = 3;
/// How many tasks share the telling of watchers.
const HANDS_MAX: usize = 8;
/// How many different interests one party may have waiting on one window.
const INTERESTS_MAX: usize = 4;

pub fn intake_journal(shard: Shard) -> String {
    format!("intake-{shard}")
}

pub fn record_journal(shard: Shard) -> String {
    format!("record-{shard}")
}

/// The inverse of [`intake_journal`] or [`record_journal`], by `kind`.
pub fn shard_named(journal: &str, kind: &str) -> Option<Shard> {
    let [deployment, round, stage, index] = *journal
        .strip_prefix(kind)?
        .strip_prefix("-d")?
        .split('-')
        .collect::<Vec<_>>()
    else {
        return None;
    };
    let round = round.strip_prefix('r')?.parse().ok()?;
    let stage = stage.strip_prefix('s')?.parse().ok()?;
    Some(
        Window {
            deployment: deployment.parse().ok()?,
            round,
            stage,
        }
        .shard(index.parse().ok()?),
    )
}

/// A published shard's results.
pub struct Announcement {
    pub result_index: Arc<ResultIndex>,
    pub publication: Publication,
}

impl Announcement {
    pub fn of(record: Record, bidders: Audience, server: &ShardServer) -> Self {
        let results = Arc::new(Results::new(record.results, record.carry));
        Self {
            result_index: Arc::new(ResultIndex::new(server, results, bidders)),
            publication: record.publication,
        }
    }

    pub fn attested(&self) -> Attested {
        Attested {
            result_index: self.result_index.clone(),
            attestation: self.publication.clone().into(),
        }
    }
}

/// A shard's results, under the signatures that we have for them.
#[derive(Clone)]
pub struct Attested {
    result_index: Arc<ResultIndex>,
    attestation: Attestation,
}

impl Attested {
    pub fn tell(&self, account: &Account, also: &Interest) {
        self.result_index.tell(&self.attestation, account, also);
    }

    pub fn send_piece(&self, account: &Account, name: PieceName) {
        self.result_index
            .send_piece(&self.attestation, account, name);
    }
}

pub struct Archive {
    host: Host,
    shelves: Latest<ArchiveState>,
    queries: QueryQueue,
}

#[derive(Default)]
struct ArchiveState {
    /// Live windows whose head we have signed, and that are not published.
    early: BTreeMap<Window, Attested>,
    recent: BTreeMap<Window, Arc<Announcement>>,
    stored: BTreeSet<Window>,
    /// Windows too old to be live, whose records have to come from a peer.
    missing: BTreeSet<Window>,
    watchers: BTreeMap<Window, BTreeMap<Party, Watcher>>,
}

impl ArchiveState {
    fn attested(&self, window: Window) -> Option<Attested> {
        match self.recent.get(&window) {
            Some(announcement) => Some(announcement.attested()),
            None => self.early.get(&window).cloned(),
        }
    }

    fn is_published(&self, window: Window) -> bool {
        self.recent.contains_key(&window) || self.stored.contains(&window)
    }

    fn add_watcher(&mut self, window: Window, account: &Arc<Account>, also: &Interest) {
        let watchers = self.watchers.entry(window).or_default();
        let new = || Watcher {
            account: account.clone(),
            interests: Vec::new(),
        };
        let Watcher { interests, .. } = watchers.entry(account.party).or_insert_with(new);
        if !interests.contains(also) {
            interests.truncate(INTERESTS_MAX - 1);
            interests.insert(0, also.clone());
        }
    }
}

#[derive(Clone)]
struct Watcher {
    account: Arc<Account>,
    interests: Vec<Interest>,
}

impl Archive {
    pub async fn open(
        host: &Host,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<(Self, Queues), Error> {
        let journals: BTreeSet<String> = host.journals().await?.into_iter().collect();
        let stored = (journals
            .iter()
            .filter_map(|journal| shard_named(journal, "record")))
        .filter(|shard| (shard.window.deployment, shard.index) == (deployment, index))
        .filter(|shard| !journals.contains(&intake_journal(*shard)))
        .map(|shard| shard.window);
        let shelves = Latest::new(ArchiveState {
            stored: stored.collect(),
            ..ArchiveState::default()
        });
        let (queries, receiver) = record_reader::queues();
        Ok((
            Self {
                host: host.clone(),
                shelves,
                queries,
            },
            receiver,
        ))
    }

    pub fn is_stored(&self, window: Window) -> bool {
        self.shelves
            .read(|shelves| shelves.stored.contains(&window))
    }

    /// Notes that a window's record should be here.
    pub fn require(&self, window: Window) {
        if !self.is_stored(window) {
            self.shelves
                .update(|shelves| shelves.missing.insert(window));
        }
    }

    /// Notes that a stored record cannot be read.
    pub fn lose(&self, window: Window) {
        self.shelves.update(|shelves| {
            (
                shelves.stored.remove(&window),
                shelves.missing.insert(window),
            )
        });
    }

    /// Waits until there are any, and gives the latest first.
    pub async fn missing(&self) -> Vec<Window> {
        self.shelves
            .until(|shelves| !shelves.missing.is_empty())
            .await;
        self.shelves
            .read(|shelves| shelves.missing.iter().rev().copied().collect())
    }

    pub async fn complete(&self) {
        self.shelves
            .until(|shelves| shelves.missing.is_empty())
            .await;
    }

    pub async fn published(&self, window: Window) {
        self.shelves
            .until(|shelves| shelves.is_published(window))
            .await;
    }

    /// Waits for a window's results.
    pub async fn announcement(&self, window: Window) -> Arc<Announcement> {
        loop {
            self.published(window).await;
            if let Some(announcement) = self
                .shelves
                .read(|shelves| shelves.recent.get(&window).cloned())
            {
                return announcement;
            }
            let (answer, answered) = oneshot::channel();
            let query = Query::Announcement(answer);
            if self
                .queries
                .queue_for(&query)
                .send((window, query))
                .await
                .is_err()
            {
                return std::future::pending().await;
            }
            if let Ok(announcement) = answered.await {
                return announcement;
            }
        }
    }

    /// Dropped if the window is not stored, or if too much is being asked.
    pub fn ask(&self, window: Window, query: Query) {
        if self.is_stored(window) {
            self.queries
                .queue_for(&query)
                .try_send((window, query))
                .ok();
        }
    }

    pub fn watch(&self, window: Window, account: Arc<Account>, also: Interest) {
        let attested = self.shelves.update(|shelves| {
            if !shelves.is_published(window) {
                shelves.add_watcher(window, &account, &also);
            }
            shelves.attested(window)
        });
        match attested {
            Some(attested) => attested.tell(&account, &also),
            None => self.ask(window, Query::Watch(account, also)),
        }
    }

    /// Dropped unless we have the window's results and a signed head.
    pub fn send_piece(&self, account: Arc<Account>, name: PieceName) {
        let window = name.shard.window;
        match self.shelves.read(|shelves| shelves.attested(window)) {
            Some(attested) => attested.send_piece(&account, name),
            None => self.ask(window, Query::Page(account, name)),
        }
    }

    /// Gives the watchers our results under our own signature. They stay watchers until they have
    /// had the certificate.
    pub fn announce_early(&self, result_index: Arc<ResultIndex>, attestation: Attestation) {
        let window = attestation.cleared.shard.window;
        let attested = Attested {
            result_index,
            attestation,
        };
        let watchers = self.shelves.update(|shelves| {
            if shelves.is_published(window) {
                return BTreeMap::new();
            }
            shelves.early.insert(window, attested.clone());
            shelves.watchers.get(&window).cloned().unwrap_or_default()
        });
        self.tell_results(watchers, attested);
    }

    /// Tells everyone who is watching, and from now on anyone who asks.
    pub fn announce(&self, announcement: Arc<Announcement>) {
        let cleared = &announcement.publication.cleared;
        let window = cleared.shard.window;
        let (early, watchers) = self.shelves.update(|shelves| {
            shelves
                .recent
                .insert(cleared.shard.window, announcement.clone());
            if shelves.recent.len() > RECENT_WINDOWS {
                shelves.recent.pop_first();
            }
            (
                shelves.early.remove(&window),
                shelves.watchers.remove(&window).unwrap_or_default(),
            )
        });
        let head = &announcement.publication.head;
        if early.is_some_and(|early| early.attestation.head.statement == head.statement) {
            // They have the results. But a bidder may hear fewer than five of us, or cheaters may
            // have signed only here.
            let frame = codec::encode(&Reply::Certified(Box::new(head.clone().into())));
            self.for_each_watcher(watchers, move |watcher| {
                watcher.account.tell_encoded(&frame)
            });
        } else {
            self.tell_results(watchers, announcement.attested());
        }
    }

    fn tell_results(&self, watchers: BTreeMap<Party, Watcher>, attested: Attested) {
        self.for_each_watcher(watchers, move |watcher| {
            for also in &watcher.interests {
                attested.tell(&watcher.account, also);
            }
        });
    }

    /// In the background, on several threads.
    fn for_each_watcher(
        &self,
        watchers: BTreeMap<Party, Watcher>,
        act: impl Fn(&Watcher) + Send + Sync + 'static,
    ) {
        let hands = self.host.parallelism().min(HANDS_MAX).min(watchers.len());
        let job = Arc::new((watchers, act));
        for hand in 0..hands {
            let job = job.clone();
            let work = move || {
                let (watchers, act) = &*job;
                for watcher in watchers.values().skip(hand).step_by(hands) {
                    act(watcher);
                }
            };
            self.host.compute(work).detach();
        }
    }

    /// The window's intake journal must exist until this returns.
    pub async fn store(&self, record: EncodedRecord) -> Result<(), Error> {
        let shard = record.shard;
        let name = record_journal(shard);
        self.host.destroy_journal(&name).await?;
        let (journal, _) = self.host.open_journal(&name).await?;
        record.write_to(&self.host, journal).await?;
        tracing::debug!(%shard, "stored");
        self.shelves.update(|shelves| {
            shelves.missing.remove(&shard.window);
            shelves.stored.insert(shard.window);
            // These came after it had left `recent`. They will ask again.
            shelves.watchers.remove(&shard.window);
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_journals_name_says_which_shard_it_records() {
        let shard = Window {
            deployment: 12,
            round: 345,
            stage: 6,
        }
        .shard(78);
        assert_eq!(shard_named(&record_journal(shard), "record"), Some(shard));
        assert_eq!(shard_named(&intake_journal(shard), "record"), None);
    }
}
