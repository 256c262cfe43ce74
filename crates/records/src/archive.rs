//! Published windows: their results for those who watch, and their records for auditors and peers.
//!
//! Watchers are told early, under our own signature alone, and get the certificate when the window
//! is published. To everything else in the worker, results that are only announced early do not
//! exist yet.
//!
//! The latest results are in memory. For anything else the `record_reader` reads the record's
//! journal.
//!
//! A record counts as stored once the window's intake journal is gone. A removal that a crash left
//! half done is finished when the worker starts (`disk_check`). One that has gone to the
//! operator's `cold` store still counts as stored.
//!
//! A record from before a refounding may be on no disk at all. Once `state_sync` has given it up, it is
//! *lost*: nothing waits for it any more, and parties that ask are told so.

use crate::{
    Records,
    askers::{Account, Subscriber},
    cold::ColdQuery,
    piece_reader::PieceQuery,
    query_queue::QueryQueue,
    record::EncodedRecord,
    record_reader::{CarryReader, Query},
    results::{ResultIndex, Results},
    turns::Turns,
    watch::Watch,
    watchers::{self, Watchers},
};
use bulkhead_host::{DiskError, Host, Latest};
use bulkhead_intake::KeptSheet;
use bulkhead_primitives::{DeploymentId, Shard, Window};
use bulkhead_protocol::{
    page::PieceName,
    record::Record,
    results::{Attestation, Publication},
    timing,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::{OwnedMutexGuard, oneshot};

/// How many windows' results stay in memory.
const RECENT_WINDOWS: usize = 3;

pub fn intake_journal(shard: Shard) -> String {
    format!("intake-{shard}")
}

pub fn record_journal(shard: Shard) -> String {
    format!("record-{shard}")
}

/// The inverse of [`intake_journal`] or [`record_journal`], by `kind`.
pub fn shard_named(journal: &str, kind: &str) -> Option<Shard> {
    let numbers = journal.strip_prefix(kind)?.strip_prefix("-d")?;
    let numbers: Vec<&str> = numbers.split('-').collect();
    let [deployment, round, stage, index] = numbers[..] else {
        return None;
    };
    let window = Window {
        deployment: deployment.parse().ok()?,
        round: round.strip_prefix('r')?.parse().ok()?,
        stage: stage.strip_prefix('s')?.parse().ok()?,
    };
    Some(window.shard(index.parse().ok()?))
}

/// A published shard's results.
pub struct Announcement {
    pub result_index: Arc<ResultIndex>,
    pub publication: Publication,
}

impl Announcement {
    pub fn of(record: Record, records: &Records) -> Self {
        let salt = record.salt();
        let results = Results::new(record.results, record.carry, record.participation);
        let results = Arc::new(results.with_loads_and_salt(record.loads, salt));
        Self {
            result_index: Arc::new(ResultIndex::new(
                records,
                record.publication.cleared.shard.window,
                results,
            )),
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
    pub result_index: Arc<ResultIndex>,
    pub attestation: Attestation,
}

impl Attested {
    pub fn send_piece(&self, account: &dyn Account, name: PieceName) {
        self.result_index
            .send_piece(&self.attestation, account, name);
    }
}

pub struct Archive {
    host: Host,
    state: Latest<ArchiveState>,
    pub queries: QueryQueue<Query>,
    pub piece_queries: QueryQueue<PieceQuery>,
    pub cold_queries: QueryQueue<ColdQuery>,
    /// A window may come from several peers and from the cold store at once.
    storing_fetched: Turns,
    turns: Turns,
}

struct ArchiveState {
    /// Live windows whose head we have signed, and that are not published.
    early: BTreeMap<Window, Attested>,
    recent: BTreeMap<Window, Arc<Announcement>>,
    /// On this disk.
    stored: BTreeSet<Window>,
    /// The cold store has the windows before this one, but for those that are missing.
    horizon: Window,
    /// Windows too old to be live, whose records have to come from a peer.
    missing: BTreeSet<Window>,
    /// Those of them that no peer gives.
    lost: BTreeSet<Window>,
    /// Windows that the cold store fails to read. They are fetched too, but count as stored meanwhile.
    unreadable: BTreeSet<Window>,
    watchers: BTreeMap<Window, Watchers>,
    rewrites: u64,
    /// How many records this process has stored.
    stores: u64,
}

impl ArchiveState {
    fn attested(&self, window: Window) -> Option<Attested> {
        match self.recent.get(&window) {
            Some(announcement) => Some(announcement.attested()),
            None => self.early.get(&window).cloned(),
        }
    }

    fn is_published(&self, window: Window) -> bool {
        self.recent.contains_key(&window) || self.is_stored(window)
    }

    fn is_stored(&self, window: Window) -> bool {
        self.stored.contains(&window) || self.is_cold(window)
    }

    fn is_complete(&self) -> bool {
        self.missing.is_subset(&self.lost)
    }

    fn to_fetch(&self) -> impl Iterator<Item = Window> {
        let unreadable = self.unreadable.iter().filter(|it| self.is_cold(**it));
        self.missing.iter().chain(unreadable).copied()
    }

    fn is_cold(&self, window: Window) -> bool {
        window < self.horizon && !self.stored.contains(&window) && !self.missing.contains(&window)
    }
}

impl Archive {
    pub async fn open(
        host: &Host,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<Self, DiskError> {
        let journals: BTreeSet<String> = host.journals().await?.into_iter().collect();
        let mut state = ArchiveState {
            early: BTreeMap::new(),
            recent: BTreeMap::new(),
            stored: BTreeSet::new(),
            horizon: Window::first(deployment),
            missing: BTreeSet::new(),
            lost: BTreeSet::new(),
            unreadable: BTreeSet::new(),
            watchers: BTreeMap::new(),
            rewrites: 0,
            stores: 0,
        };
        for journal in &journals {
            let Some(shard) = shard_named(journal, "record") else {
                continue;
            };
            let is_ours = shard.window.deployment == deployment && shard.index == index;
            // While the intake's journal is there, a crash may have cut the record short.
            if is_ours && !journals.contains(&intake_journal(shard)) {
                state.stored.insert(shard.window);
            }
        }
        Ok(Self {
            host: host.clone(),
            state: Latest::new(state),
            queries: QueryQueue::default(),
            piece_queries: QueryQueue::default(),
            cold_queries: QueryQueue::default(),
            storing_fetched: Default::default(),
            turns: Turns::default(),
        })
    }

    pub fn is_stored(&self, window: Window) -> bool {
        self.state.read(|state| state.is_stored(window))
    }

    pub fn is_on_disk(&self, window: Window) -> bool {
        self.state.read(|state| state.stored.contains(&window))
    }

    /// Whether it is in the cold store alone.
    pub fn is_cold(&self, window: Window) -> bool {
        self.state.read(|state| state.is_cold(window))
    }

    pub fn horizon(&self) -> Window {
        self.state.read(|state| state.horizon)
    }

    /// Gives the one before. The windows that it passes are no longer missing, unless they are lost.
    pub fn set_horizon(&self, horizon: Window) -> Window {
        self.state.update(|state| {
            let before = std::mem::replace(&mut state.horizon, horizon);
            let passed = before.min(horizon)..horizon;
            let is_kept = |window: &Window| !state.lost.contains(window);
            state.missing.extract_if(passed, is_kept).for_each(drop);
            before
        })
    }

    /// The earliest, up to `count`.
    pub fn on_disk_before(&self, window: Window, count: usize) -> Vec<Window> {
        self.state
            .read(|state| state.stored.range(..window).take(count).copied().collect())
    }

    /// Deletes a record that the cold store has.
    pub async fn evict(&self, shard: Shard) -> Result<(), DiskError> {
        let _turn = self.take_turn(shard.window).await;
        self.state
            .update(|state| state.stored.remove(&shard.window));
        self.host.destroy_journal(&record_journal(shard)).await
    }

    pub fn lose_cold(&self, window: Window) {
        self.state.update(|state| state.missing.insert(window));
    }

    /// The cold store has the window after all.
    pub fn find_cold(&self, window: Window) {
        self.state.update(|state| {
            state.missing.remove(&window);
            state.lost.remove(&window);
        });
    }

    pub fn set_unreadable(&self, windows: BTreeSet<Window>) {
        self.state.update(|state| state.unreadable = windows);
    }

    pub fn is_unreadable(&self, window: Window) -> bool {
        self.state.read(|state| state.unreadable.contains(&window))
    }

    /// Whether a peer's copy of the record would be of no use.
    pub fn has_copy(&self, window: Window) -> bool {
        self.is_on_disk(window) || (self.is_cold(window) && !self.is_unreadable(window))
    }

    /// Grows whenever a record may have been written in the place of another. The two may differ in
    /// who has signed them, and so in where their results lie.
    pub fn rewrites(&self) -> u64 {
        self.state.read(|state| state.rewrites)
    }

    /// Notes that a window's record should be here.
    pub fn require(&self, window: Window) {
        if !self.is_stored(window) {
            self.state.update(|state| state.missing.insert(window));
        }
    }

    /// Hold this while the window's record is open. A journal cannot be opened twice at once.
    pub async fn take_turn(&self, window: Window) -> OwnedMutexGuard<()> {
        self.turns.take(window).await
    }

    pub fn count_on_disk(&self) -> usize {
        self.state.read(|state| state.stored.len())
    }

    pub(crate) fn count_stored(&self) -> u64 {
        self.state.read(|state| state.stores)
    }

    pub(crate) async fn until_more_are_stored(&self, count: u64) {
        self.state.until(|state| state.stores > count).await;
    }

    pub fn stored_in_turn(&self, rota: &mut Rota) -> Option<Window> {
        self.state.read(|state| rota.next(&state.stored))
    }

    /// Notes that a stored record cannot be read.
    pub fn lose(&self, shard: Shard) {
        // It was evicted while its reader waited for the turn.
        if self.is_cold(shard.window) {
            return;
        }
        tracing::warn!(path = "record-damaged", %shard, "a stored record cannot be read");
        let window = shard.window;
        self.state.update(|state| {
            state.stored.remove(&window);
            state.missing.insert(window);
        });
    }

    /// Waits until some records have to be fetched, and gives the latest first.
    pub async fn missing(&self) -> Vec<Window> {
        self.state
            .until(|state| state.to_fetch().next().is_some())
            .await;
        let windows: BTreeSet<_> = self.state.read(|state| state.to_fetch().collect());
        windows.into_iter().rev().collect()
    }

    pub async fn complete(&self) {
        self.state.until(ArchiveState::is_complete).await;
    }

    pub fn is_complete(&self) -> bool {
        self.state.read(ArchiveState::is_complete)
    }

    pub fn give_up(&self, window: Window) {
        self.state.update(|state| {
            if state.missing.contains(&window) {
                state.lost.insert(window);
            }
        });
    }

    /// Takes back every [`Self::give_up`].
    pub fn hope_again(&self) {
        self.state.update(|state| state.lost.clear());
    }

    pub fn is_lost(&self, window: Window) -> bool {
        self.state.read(|state| state.lost.contains(&window))
    }

    pub async fn lost(&self, window: Window) {
        self.state.until(|state| state.lost.contains(&window)).await;
    }

    pub fn lost_in_turn(&self, rota: &mut Rota) -> Option<Window> {
        self.state.read(|state| rota.next(&state.lost))
    }

    pub async fn stored_or_lost(&self, window: Window) {
        self.state
            .until(|state| state.is_stored(window) || state.lost.contains(&window))
            .await;
    }

    pub async fn stored(&self, window: Window) {
        self.state.until(|state| state.is_stored(window)).await;
    }

    pub async fn published(&self, window: Window) {
        self.state.until(|state| state.is_published(window)).await;
    }

    /// A published window's results, if they are in memory.
    pub(crate) fn recent(&self, window: Window) -> Option<Arc<Announcement>> {
        self.state.read(|state| state.recent.get(&window).cloned())
    }

    /// Waits for a window's results.
    pub async fn announcement(&self, window: Window) -> Arc<Announcement> {
        self.announcement_for(window, None).await
    }

    /// The same, but if the record has to be read, `reader` pays for that.
    pub async fn announcement_for(
        &self,
        window: Window,
        reader: Option<CarryReader>,
    ) -> Arc<Announcement> {
        loop {
            self.published(window).await;
            if let Some(announcement) = self.recent(window) {
                return announcement;
            }
            let (answer, answered) = oneshot::channel();
            self.ask(window, Query::Announcement(reader.clone(), answer));
            if let Ok(announcement) = answered.await {
                return announcement;
            }
            self.pause_if_cold(window).await;
        }
    }

    /// Waits for a window's record, and gives its agreed set. If the record has to be read, `reader`
    /// pays for that.
    pub async fn stored_sheets(
        &self,
        window: Window,
        reader: Option<CarryReader>,
    ) -> Vec<KeptSheet> {
        loop {
            self.stored(window).await;
            let (answer, answered) = oneshot::channel();
            self.ask(window, Query::Sheets(reader.clone(), answer));
            if let Ok(sheets) = answered.await {
                return sheets;
            }
            self.pause_if_cold(window).await;
        }
    }

    /// A question about it has just been dropped, so the cold store may be out of reach.
    async fn pause_if_cold(&self, window: Window) {
        if self.is_cold(window) {
            self.host.sleep(timing::RESEND_MIN).await;
        }
    }

    /// Dropped if the window is not stored, or if its asker has too many waiting.
    pub fn ask(&self, window: Window, query: Query) {
        if self.is_cold(window) {
            self.cold_queries.push(window, ColdQuery::Record(query));
        } else if self.is_stored(window) {
            self.queries.push(window, query);
        }
    }

    /// The same for a piece of its record.
    pub fn ask_for_piece(&self, window: Window, query: PieceQuery) {
        if self.is_cold(window) {
            self.cold_queries.push(window, ColdQuery::Piece(query));
        } else if self.is_stored(window) {
            self.piece_queries.push(window, query);
        }
    }

    pub fn subscribe(&self, window: Window, subscriber: &Subscriber, watches: Vec<Watch>) {
        let attested = self.state.update(|state| {
            if !state.is_published(window) {
                let watchers = state.watchers.entry(window).or_default();
                watchers.add(subscriber, &watches);
            }
            state.attested(window)
        });
        if let Some(attested) = attested {
            watchers::report_now(&attested, subscriber, watches);
        } else if self.is_stored(window) {
            for watch in watches {
                let account = subscriber.account(window.deployment, watch.party);
                self.ask(window, Query::Watch(account, subscriber.clone(), watch));
            }
        }
    }

    /// `None` unless the window's results are in memory.
    pub(crate) fn attested(&self, window: Window) -> Option<Attested> {
        self.state.read(|state| state.attested(window))
    }

    /// Dropped unless we have the window's results and a signed head.
    pub fn send_piece(&self, account: Arc<dyn Account>, name: PieceName) {
        let window = name.shard.window;
        match self.attested(window) {
            Some(attested) => attested.send_piece(&*account, name),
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
        let watchers = self.state.update(|state| {
            if state.is_published(window) {
                return Watchers::default();
            }
            state.early.insert(window, attested.clone());
            state.watchers.get(&window).cloned().unwrap_or_default()
        });
        watchers.report(&self.host, &attested);
    }

    /// Tells everyone who is watching, and from now on anyone who asks.
    pub fn announce(&self, announcement: Arc<Announcement>) {
        let window = announcement.publication.cleared.shard.window;
        let (early, watchers) = self.state.update(|state| {
            state.recent.insert(window, announcement.clone());
            if state.recent.len() > RECENT_WINDOWS {
                state.recent.pop_first();
            }
            let early = state.early.remove(&window);
            let watchers = state.watchers.remove(&window).unwrap_or_default();
            (early, watchers)
        });
        let head = &announcement.publication.head;
        if early.is_some_and(|early| early.attestation.head.statement == head.statement) {
            // They have the results already.
            watchers.certify(&head.clone().into());
        } else {
            watchers.report(&self.host, &announcement.attested());
        }
    }

    /// Stores the record of a window that is not live.
    pub async fn store_fetched(&self, record: EncodedRecord) -> Result<(), DiskError> {
        let _alone = self.storing_fetched.take(record.shard.window).await;
        if self.is_on_disk(record.shard.window) {
            return Ok(());
        }
        let (unfinished, _) = self
            .host
            .open_journal(&intake_journal(record.shard))
            .await?;
        self.store(record).await?;
        unfinished.destroy().await
    }

    /// The window's intake journal must exist until this returns.
    pub async fn store(&self, record: EncodedRecord) -> Result<(), DiskError> {
        let shard = record.shard;
        let name = record_journal(shard);
        let _turn = self.take_turn(shard.window).await;
        self.state.update(|state| {
            if state.missing.contains(&shard.window) || state.is_stored(shard.window) {
                state.rewrites += 1;
            }
        });
        self.host.destroy_journal(&name).await?;
        let (journal, _) = self.host.open_journal(&name).await?;
        record.write_to(&self.host, journal).await?;
        tracing::debug!(%shard, "stored");
        self.state.update(|state| {
            state.missing.remove(&shard.window);
            state.lost.remove(&shard.window);
            state.stored.insert(shard.window);
            state.stores += 1;
            // These came after it had left `recent`. They will ask again.
            state.watchers.remove(&shard.window);
        });
        Ok(())
    }
}

/// Goes round a set of windows that grows. It goes backwards, so that new ones cannot keep it from
/// the old.
pub enum Rota {
    /// It will begin at this index, modulo their number.
    From(u32),
    At(Window),
}

impl Rota {
    pub fn next(&mut self, windows: &BTreeSet<Window>) -> Option<Window> {
        let next = match *self {
            Self::From(index) => {
                let index = (index as usize).checked_rem(windows.len())?;
                windows.iter().nth(index)
            }
            Self::At(last) => windows.range(..last).next_back().or(windows.last()),
        };
        let next = *next?;
        *self = Self::At(next);
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_window_has_its_turn_while_more_are_stored() {
        let window = |round| Window {
            round,
            ..Window::first(0)
        };
        let mut stored: BTreeSet<_> = (0..60).map(window).collect();
        let mut waiting = stored.clone();
        let mut rota = Rota::From(0x9e37_79b9);
        for turn in 0..90 {
            stored.insert(window(60 + turn / 3));
            waiting.remove(&rota.next(&stored).unwrap());
        }
        assert_eq!(waiting, BTreeSet::new());
    }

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
