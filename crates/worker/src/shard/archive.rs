//! Published windows: their results for those who watch, and their records for anyone.
//!
//! The latest results are in memory. For anything else the `librarian` reads the record's journal.
//!
//! A record counts as stored once the window's intake journal is gone, which a crash cannot leave half done.

use super::{
    Post,
    librarian::{self, Counter, Query, Queues},
    results::{Audience, Results},
};
use crate::{Error, gateway::Account, latest::Latest};
use bulkhead_host::Host;
use bulkhead_primitives::{Committee, DeploymentId, OperatorId, Party, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{Interest, LARGE_EXCERPT_BYTES, Reply},
    page::PieceName,
    record::{PIECE_BYTES, Record},
    results::Publication,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::oneshot;

/// How many windows' results stay in memory.
const RECENT_WINDOWS: usize = 3;
/// Every operator sends an excerpt of this size.
const SMALL_EXCERPT_BYTES: usize = 1 << 10;
/// How many tasks share the telling of watchers.
const HANDS_MAX: usize = 8;
/// How many different interests one party may have waiting on one window, and how long a list in each.
const INTERESTS_MAX: usize = 4;
const INTEREST_AUCTIONS_MAX: usize = 1 << 16;

pub fn intake_journal(shard: Shard) -> String {
    format!("intake-{shard}")
}

pub fn record_journal(shard: Shard) -> String {
    format!("record-{shard}")
}

/// The inverse of [`intake_journal`] or [`record_journal`], by `kind`.
pub fn shard_named(journal: &str, kind: &str) -> Option<Shard> {
    let [deployment, round, stage, index] =
        *journal.strip_prefix(kind)?.strip_prefix("-d")?.split('-').collect::<Vec<_>>()
    else {
        return None;
    };
    let (round, stage) = (round.strip_prefix('r')?.parse().ok()?, stage.strip_prefix('s')?.parse().ok()?);
    Some(Window { deployment: deployment.parse().ok()?, round, stage }.shard(index.parse().ok()?))
}

/// All that it takes to answer a watcher.
pub struct Announcement {
    pub results: Arc<Results>,
    pub publication: Publication,
    audience: Audience,
    me: OperatorId,
    committee: Committee,
}

impl Announcement {
    pub fn new(post: &Post, publication: Publication, results: Arc<Results>, audience: Audience) -> Self {
        Self { results, publication, audience, me: post.worker.me, committee: post.worker.roster.committee() }
    }

    pub fn of(record: &Record, post: &Post) -> Self {
        let results = Arc::new(Results::new(record.results.clone(), record.carry.clone()));
        let bidders = Audience::of_bidders(record.sheets.iter(), post.program.shards);
        let audience = bidders.with(&results, &post.program.form);
        Self::new(post, record.publication.clone(), results, audience)
    }

    /// A bidder needs one copy of its excerpt, and has to decode all that it gets. So only t + 1 operators send
    /// a long one unasked, which is enough for one of them to be honest. The rest just say what is in it.
    pub fn tell(&self, account: &Account, also: &Interest) {
        let turn = (self.me.index() + account.party.number as usize) % self.committee.size();
        let limit_bytes =
            if turn < self.committee.witnesses() { LARGE_EXCERPT_BYTES } else { SMALL_EXCERPT_BYTES };
        account.tell(&self.results.answer(
            &self.publication,
            &self.audience,
            account.party,
            also,
            limit_bytes,
        ));
    }

    pub fn send_piece(&self, account: &Account, name: PieceName) {
        if let Some(bytes) = self.results.piece(&self.publication, &name) {
            account.tell(&Reply::Page { name, bytes });
        }
    }
}

pub struct Archive {
    host: Host,
    shelves: Latest<Shelves>,
    queries: Counter,
}

#[derive(Default)]
struct Shelves {
    recent: BTreeMap<Window, Arc<Announcement>>,
    stored: BTreeSet<Window>,
    /// Windows too old to be live, whose records have to come from a peer.
    missing: BTreeSet<Window>,
    watchers: BTreeMap<Window, BTreeMap<Party, Watcher>>,
    /// For each stage, what it took the last time.
    and_gates: BTreeMap<u8, u64>,
}

struct Watcher {
    account: Arc<Account>,
    interests: Vec<Interest>,
}

impl Archive {
    pub async fn open(host: &Host, deployment: DeploymentId, index: u16) -> Result<(Self, Queues), Error> {
        let journals: BTreeSet<String> = host.journals().await?.into_iter().collect();
        let stored = (journals.iter().filter_map(|journal| shard_named(journal, "record")))
            .filter(|shard| (shard.window.deployment, shard.index) == (deployment, index))
            .filter(|shard| !journals.contains(&intake_journal(*shard)))
            .map(|shard| shard.window);
        let shelves = Latest::new(Shelves { stored: stored.collect(), ..Shelves::default() });
        let (queries, receiver) = librarian::queues();
        Ok((Self { host: host.clone(), shelves, queries }, receiver))
    }

    pub fn is_stored(&self, window: Window) -> bool {
        self.shelves.read(|shelves| shelves.stored.contains(&window))
    }

    /// Notes that a window's record should be here.
    pub fn require(&self, window: Window) {
        if !self.is_stored(window) {
            self.shelves.update(|shelves| shelves.missing.insert(window));
        }
    }

    /// Notes that a stored record cannot be read.
    pub fn lose(&self, window: Window) {
        self.shelves.update(|shelves| (shelves.stored.remove(&window), shelves.missing.insert(window)));
    }

    /// Waits until there are any, and gives the latest first.
    pub async fn missing(&self) -> Vec<Window> {
        self.shelves.until(|shelves| !shelves.missing.is_empty()).await;
        self.shelves.read(|shelves| shelves.missing.iter().rev().copied().collect())
    }

    pub async fn complete(&self) {
        self.shelves.until(|shelves| shelves.missing.is_empty()).await;
    }

    pub async fn published(&self, window: Window) {
        self.shelves
            .until(|shelves| shelves.recent.contains_key(&window) || shelves.stored.contains(&window))
            .await;
    }

    /// Waits for a window's results.
    pub async fn announcement(&self, window: Window) -> Arc<Announcement> {
        loop {
            self.published(window).await;
            if let Some(announcement) = self.shelves.read(|shelves| shelves.recent.get(&window).cloned()) {
                return announcement;
            }
            let (answer, answered) = oneshot::channel();
            let query = Query::Announcement(answer);
            if self.queries.queue_for(&query).send((window, query)).await.is_err() {
                return std::future::pending().await;
            }
            if let Ok(announcement) = answered.await {
                return announcement;
            }
        }
    }

    pub fn usual_ands(&self, stage: u8) -> u64 {
        self.shelves.read(|shelves| shelves.and_gates.get(&stage).copied().unwrap_or(0))
    }

    /// Dropped if the window is not stored, or if too much is being asked.
    pub fn ask(&self, window: Window, query: Query) {
        if self.is_stored(window) {
            self.queries.queue_for(&query).try_send((window, query)).ok();
        }
    }

    pub fn watch(&self, window: Window, account: Arc<Account>, also: Interest) {
        let also = match also {
            Interest::These(these) if these.len() > INTEREST_AUCTIONS_MAX => Interest::All,
            also => also,
        };
        let waiting = self.shelves.update(|shelves| {
            if shelves.recent.contains_key(&window) || shelves.stored.contains(&window) {
                return Err(shelves.recent.get(&window).cloned());
            }
            let watchers = shelves.watchers.entry(window).or_default();
            let new = || Watcher { account: account.clone(), interests: Vec::new() };
            let Watcher { interests, .. } = watchers.entry(account.party).or_insert_with(new);
            if !interests.contains(&also) {
                interests.truncate(INTERESTS_MAX - 1);
                interests.insert(0, also.clone());
            }
            Ok(())
        });
        match waiting {
            Ok(()) => {}
            Err(Some(announcement)) => announcement.tell(&account, &also),
            Err(None) => self.ask(window, Query::Watch(account, also)),
        }
    }

    /// Dropped unless the window is published.
    pub fn send_piece(&self, account: Arc<Account>, name: PieceName) {
        let window = name.shard.window;
        match self.shelves.read(|shelves| shelves.recent.get(&window).cloned()) {
            Some(announcement) => announcement.send_piece(&account, name),
            None => self.ask(window, Query::Page(account, name)),
        }
    }

    /// Tells everyone who is watching, and from now on anyone who asks.
    pub fn announce(&self, announcement: Arc<Announcement>) {
        let cleared = &announcement.publication.cleared;
        let watchers = self.shelves.update(|shelves| {
            shelves.recent.insert(cleared.shard.window, announcement.clone());
            if shelves.recent.len() > RECENT_WINDOWS {
                shelves.recent.pop_first();
            }
            shelves.and_gates.insert(cleared.shard.window.stage, cleared.and_gates);
            shelves.watchers.remove(&cleared.shard.window).unwrap_or_default()
        });
        let (watchers, hands) = (Arc::new(watchers), self.host.parallelism().min(HANDS_MAX));
        for hand in 0..hands.min(watchers.len()) {
            let (watchers, announcement) = (watchers.clone(), announcement.clone());
            let tell = move || {
                for Watcher { account, interests } in watchers.values().skip(hand).step_by(hands) {
                    interests.iter().for_each(|also| announcement.tell(account, also));
                }
            };
            self.host.compute(tell).detach();
        }
    }

    /// The window's intake journal must exist until this returns.
    pub async fn store(&self, record: Record) -> Result<(), Error> {
        let (shard, name) = (record.shard(), record_journal(record.shard()));
        self.host.destroy_journal(&name).await?;
        let (mut journal, _) = self.host.open_journal(&name).await?;
        let writing = self.host.spawn_heavy(async move {
            let bytes = codec::encode(&record);
            bytes.chunks(PIECE_BYTES).for_each(|piece| journal.append(bytes.slice_ref(piece)));
            journal.sync().await
        });
        writing.await?;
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
        let shard = Window { deployment: 12, round: 345, stage: 6 }.shard(78);
        assert_eq!(shard_named(&record_journal(shard), "record"), Some(shard));
        assert_eq!(shard_named(&intake_journal(shard), "record"), None);
    }
}
