//! Watching the shards that the next round adds: rule J6 of `docs/protocol/governance.md`.
//!
//! A posting waits for its terms, which are a sheet of the next round. So a round's rush needs shards that
//! have no part in its close. Each has a *watcher*, a shard that has such a part. The workers of a new shard find
//! out among themselves whether a quorum is able, and tell all of the watcher's workers, who believe t + 1 of them.
//!
//! Each word goes directly, and also through the sibling that serves the watcher. So the close depends
//! neither on the links between siblings, nor on those between different operators' different shards.

use crate::{
    gateway::TokenBucket,
    shard::{ShardServer, window::WindowTask},
    view::FeedState,
    wire::{Greeting, NEW_SHARD_LIMITS, Note, SiblingMessage},
    worker::Worker,
};
use bulkhead_host::{Event, Link, Mesh, Task};
use bulkhead_primitives::{Instant, OperatorId, Shard, Window, codec};
use bulkhead_protocol::{
    incarnation::{Incarnation, Scope},
    ledger::{Ledger, WindowState},
    release::ProtocolVersion,
    timing,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Under an earlier protocol, a worker may run a release that tells nothing.
const WATCHED_SINCE: ProtocolVersion = 13;
/// What an operator is charged for each word that comes directly.
const WORD_BYTES: usize = 2 << 10;
/// So many words make a note that is short enough for the lane of heartbeats.
const WORDS_A_NOTE: usize = 100;

/// The shard of the round before that answers for this one, while that round takes postings.
pub fn watcher_of(shard: Shard, ledger: &Ledger) -> Option<Shard> {
    let deployment = ledger.deployment(shard.window.deployment)?;
    let before = Window {
        round: shard.window.round.checked_sub(1)?,
        ..shard.window
    };
    let is_posted_to = before.stage == 0
        && deployment.program_of(before.round).form.poster.is_some()
        && [before, shard.window].map(|it| deployment.stand(it)) == [WindowState::Open; 2];
    if !is_posted_to || !deployment.has_shard(shard) || ledger.protocol() < WATCHED_SINCE {
        return None;
    }
    let shards_before = deployment.sharding(before.round).count();
    (shard.index >= shards_before).then(|| before.shard(shard.index % shards_before))
}

/// The new shards that this one answers for.
fn watched_by(watcher: Shard, ledger: &Ledger) -> Vec<Shard> {
    let next = Window {
        round: watcher.window.round + 1,
        ..watcher.window
    };
    let Some(deployment) = ledger.deployment(next.deployment) else {
        return Vec::new();
    };
    let shards_before = deployment.sharding(watcher.window.round).count();
    (shards_before..deployment.sharding(next.round).count())
        .map(|index| next.shard(index))
        .filter(|it| watcher_of(*it, ledger) == Some(watcher))
        .collect()
}

/// What a watcher has been told.
#[derive(Default)]
pub struct Words {
    /// For each new shard, when each operator's worker last knew a quorum of it to be able.
    quorum_able: Mutex<BTreeMap<u16, BTreeMap<OperatorId, Instant>>>,
    allowances: Mutex<BTreeMap<OperatorId, TokenBucket>>,
}

impl Worker {
    fn server_watching(&self, shard: Shard) -> Option<Arc<ShardServer>> {
        let watcher = watcher_of(shard, &self.view().ledger)?;
        self.server(shard.window.deployment, watcher.index)
    }

    pub fn hear_new_shard(&self, from: OperatorId, shard: Shard, unable_for: Duration) {
        let Some(server) = self.server_watching(shard) else {
            return;
        };
        let able = self.host.now() - unable_for;
        let mut known = server.intake.new_shards.quorum_able.lock();
        let words = known.entry(shard.index).or_default();
        // One way may be slower than the other.
        let latest = words.entry(from).or_insert(able);
        *latest = able.max(*latest);
    }

    /// Serves a link that another operator's worker of a new shard has dialled.
    pub async fn attend_new_shard(&self, from: OperatorId, shard: Shard, mut link: Link) {
        while let Some(frame) = link.receiver.recv().await
            && let Ok(unable_for) = codec::decode(&frame)
            && let Some(server) = self.server_watching(shard)
        {
            let now = self.host.now();
            let mut allowances = server.intake.new_shards.allowances.lock();
            let allowance = allowances.entry(from).or_default();
            if !allowance.debt(now).is_zero() {
                return;
            }
            allowance.charge(WORD_BYTES, now);
            self.hear_new_shard(from, shard, unable_for);
        }
    }
}

/// A new shard's links to the other operators' workers of its watcher.
struct WatcherLinks {
    mesh: Mesh,
    incarnations: BTreeMap<OperatorId, Incarnation>,
    _reading: Task,
}

impl WatcherLinks {
    fn new(worker: &Worker, shard: Shard) -> Self {
        let greeting = Greeting::NewShard(shard).frame(&worker.roster);
        let (mesh, mut inbox) =
            Mesh::new(&worker.host, &worker.key, NEW_SHARD_LIMITS, Some(greeting));
        let host = worker.host.clone();
        // An honest watcher says nothing, but a link is not dialled again while its events lie unread.
        let reading = async move {
            loop {
                if let (_, Event::Frame(_)) = inbox.recv().await {
                    host.sleep(timing::INTAKE_TICK).await;
                }
            }
        };
        Self {
            mesh,
            incarnations: BTreeMap::new(),
            _reading: worker.host.spawn(reading),
        }
    }

    fn follow_routes(&mut self, worker: &Worker, view: &FeedState, watcher: Shard) {
        for peer in worker.roster.committee().peers(worker.me) {
            // A link to a machine that has lost power looks alive for a long time.
            let incarnation = view.ledger.incarnation(Scope::of(watcher), peer);
            if self.incarnations.insert(peer, incarnation) != Some(incarnation) {
                self.mesh.forget(peer);
            }
            if let Some(address) = view.route(peer, watcher.window.deployment, watcher.index)
                && let Some(key) = worker.roster.key(peer)
            {
                self.mesh.route(peer, address, key);
            }
        }
    }
}

/// One window's part, as a new shard or as a watcher.
#[derive(Default)]
pub struct NewShards {
    /// Silence counts only from then on.
    watched_since: Option<Instant>,
    links: Option<WatcherLinks>,
}

impl NewShards {
    /// If the window's shard is new, says for how long it has known of no quorum that is able.
    pub fn tell(&mut self, live: &WindowTask, view: &FeedState, unable_for: Option<Duration>) {
        let worker = &live.server.worker;
        let shard = live.server.shard(live.window);
        let Some(watcher) = watcher_of(shard, &view.ledger) else {
            self.links = None;
            return;
        };
        let new_links = || WatcherLinks::new(worker, shard);
        let links = self.links.get_or_insert_with(new_links);
        links.follow_routes(worker, view, watcher);
        let Some(span) = unable_for else { return };
        links.mesh.broadcast(codec::encode(&span));
        // Our own operator's watcher is on this worker or on a sibling.
        worker.hear_new_shard(worker.me, shard, span);
        let mail = (watcher, SiblingMessage::NewShardUnableFor(shard, span));
        worker.sibling_mail.update(|waiting| waiting.push(mail));
    }

    /// If the window's shard is a watcher, tells its counterparts what our own operator's new shards have said.
    pub fn pass_on(&self, live: &WindowTask, ledger: &Ledger) {
        let server = &live.server;
        let now = server.worker.host.now();
        let known = server.intake.new_shards.quorum_able.lock();
        let own_word = |shard: Shard| {
            let able = known.get(&shard.index)?.get(&server.worker.me)?;
            Some((shard, now.since(*able)))
        };
        let watched = watched_by(server.shard(live.window), ledger).into_iter();
        let words: Vec<_> = watched.filter_map(own_word).collect();
        for some in words.chunks(WORDS_A_NOTE) {
            let spans = some.iter().map(|(shard, span)| (shard.index, *span));
            let note = Note::NewShardsUnableFor(some[0].0.window, spans.collect());
            let frame = codec::encode(&note);
            for peer in ledger.roster().committee().peers(server.worker.me) {
                server.counterparts.overtake(peer, &frame);
            }
            server.counterparts.broadcast(frame);
        }
    }

    /// When each of the shards that the window answers for last had a quorum that was able, by the word of an
    /// honest operator. `None` if there are none.
    pub fn last_able(&mut self, live: &WindowTask, ledger: &Ledger) -> Option<Instant> {
        let server = &live.server;
        let faults = ledger.roster().committee().faults();
        let known = server.intake.new_shards.quorum_able.lock();
        let believed = |shard: Shard| {
            let mut moments: Vec<_> = known.get(&shard.index)?.values().copied().collect();
            moments.sort_unstable();
            // The latest t may be cheaters' words.
            moments.into_iter().nth_back(faults)
        };
        let watched = watched_by(server.shard(live.window), ledger).into_iter();
        let earliest = watched.map(believed).min()?;
        let since = self.watched_since.get_or_insert(server.worker.host.now());
        earliest.max(Some(*since))
    }
}
