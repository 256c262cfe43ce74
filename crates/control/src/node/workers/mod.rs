//! This operator's workers: who is there, and in what health.
//!
//! A worker is fed only once the control node has caught up, and while it holds its seat (`seats`).

mod feeding;
mod lateness;
mod placing;
mod presence;
mod reports;
mod spares;

pub(super) use placing::Placing;

use super::{
    ControlNode,
    seats::{Caller, EncodedFeed},
};
use crate::{
    Error, NodeContext,
    placement::{Health, Layout, ShardKey},
    vault::Contents,
};
use bulkhead_deployment::demand::Demand;
use bulkhead_primitives::{Instant, Window, link::LinkStatus};
use bulkhead_protocol::{
    admin::{StartCode, Waiting, WorkerStatus},
    circuits::Computing,
    feed::{Counters, Feed},
    ledger::{Deployment, WindowState},
    release::Release,
    timing,
};
use presence::Presence;
use std::{collections::BTreeSet, time::Duration};

pub(super) struct Workers {
    /// The configured ones first, in their order.
    all: Vec<Worker>,
    /// The links that are not fed.
    pub waiting: Vec<Caller>,
    /// The `Feed::Start` that was last sent, with the height of its ledger. After a restart all
    /// workers call at once, and each gives up if it is not fed within seconds.
    start: Option<(u64, EncodedFeed)>,
    /// How often a healthy one reports.
    report_period: Duration,
    /// When we last looked the workers over.
    tended: Instant,
    /// Whether that was overdue.
    has_stood_still: bool,
    /// When we last heard from a quorum, or else started.
    last_in_touch: Instant,
    /// When our own links last reached a quorum, or else when we started.
    last_answered: Instant,
}

struct Worker {
    address: String,
    link: Option<Caller>,
    presence: Presence,
    serving: BTreeSet<ShardKey>,
    /// Those, and the shards that it would serve if its counterparts answered.
    holding: BTreeSet<ShardKey>,
    /// The shards of others that it could go on with from their mirrors.
    mirrors: Vec<ShardKey>,
    /// Whether we have had its copy of the homes, since we started.
    has_been_fed: bool,
    counters: Counters,
    computing: Computing,
    release: Option<Release>,
    links: Vec<LinkStatus>,
}

impl Worker {
    fn is_alive(&self, now: Instant) -> bool {
        self.link.is_some() && now.since(self.presence.heard) < timing::SUSPECT_AFTER
    }

    fn fed(&mut self) -> Option<&mut Caller> {
        self.link.as_mut()
    }

    fn awaited_word(&self) -> Option<Waiting> {
        Some(Waiting {
            address: self.address.clone(),
            start: StartCode::of(&self.link.as_ref()?.process.0),
            word: self.counters.awaits?,
        })
    }
}

pub(super) fn shard_keys(deployment: &Deployment) -> impl Iterator<Item = ShardKey> + use<> {
    let id = deployment.id;
    (0..deployment.most_shards()).map(move |index| (id, index))
}

impl Workers {
    pub fn new(context: &NodeContext, layout: &Layout) -> Self {
        let tended = context.host.now();
        let last_in_touch = context.host.now();
        let report_period = match context.config.policy.spares {
            0 => timing::HEARTBEAT,
            _ => timing::SPARED_HEARTBEAT,
        };
        let mut workers = Self {
            report_period,
            all: Vec::new(),
            waiting: Vec::new(),
            start: None,
            tended,
            has_stood_still: false,
            last_in_touch,
            last_answered: last_in_touch,
        };
        for address in context.config.workers.iter().chain(layout.homes.values()) {
            workers.enrol(address, tended);
        }
        workers
    }

    fn enrol(&mut self, address: &str, now: Instant) -> usize {
        if let Some(index) = self.all.iter().position(|worker| worker.address == address) {
            return index;
        }
        self.all.push(Worker {
            address: address.into(),
            link: None,
            presence: Presence::new(self.report_period, now),
            serving: BTreeSet::new(),
            holding: BTreeSet::new(),
            mirrors: Vec::new(),
            has_been_fed: false,
            counters: Counters::default(),
            computing: Computing::default(),
            release: None,
            links: Vec::new(),
        });
        self.all.len() - 1
    }

    /// A worker has called. New shards may be placed on it from now on, though it is not fed yet.
    pub fn expect(&mut self, address: &str, now: Instant) {
        self.enrol(address, now);
    }

    /// Stops feeding each link that `holds_seat` refuses, and has it wait.
    pub fn unseat(&mut self, holds_seat: impl Fn(&Caller) -> bool) {
        for worker in &mut self.all {
            if let Some(link) = worker.link.take_if(|link| !holds_seat(link)) {
                self.waiting.push(link);
            }
        }
    }

    pub fn awaited_words(&self) -> impl Iterator<Item = Waiting> {
        self.all.iter().filter_map(Worker::awaited_word)
    }

    /// How much longer than usual a silent worker is waited for. All share the load that has made one
    /// of them late, and most of all the one that takes its shard.
    fn allowance(&self, now: Instant) -> Duration {
        let allowances = self
            .all
            .iter()
            .map(|it| it.presence.lateness.allowance(now));
        allowances.max().unwrap_or_default()
    }

    fn health(&self, now: Instant, lost_after: Duration) -> Vec<(&str, Health)> {
        // One that waits for its feed has had no chance to report.
        let is_waiting = |worker: &Worker| {
            self.waiting
                .iter()
                .any(|link| link.address == worker.address)
        };
        let lost_after = lost_after.max(2 * timing::SUSPECT_AFTER) + self.allowance(now);
        let health = |worker: &Worker| {
            if worker.is_alive(now) {
                Health::Alive
            } else if is_waiting(worker) || now.since(worker.presence.heard) < lost_after {
                Health::Awaited
            } else {
                Health::Lost
            }
        };
        self.all
            .iter()
            .map(|worker| (&*worker.address, health(worker)))
            .collect()
    }
}

impl ControlNode {
    /// For each shard: its worker's address, and whether peers can count on it.
    pub(super) fn routes(&self, deployment: &Deployment) -> (Vec<String>, Vec<bool>) {
        let now = self.context.host.now();
        let route = |shard| {
            let home = self
                .vault
                .contents
                .layout
                .homes
                .get(&shard)
                .cloned()
                .unwrap_or_default();
            let serves = |worker: &Worker| {
                worker.address == home && worker.is_alive(now) && worker.serving.contains(&shard)
            };
            let serving = self.workers.all.iter().any(serves) && !self.placing.is_leaving(shard);
            (home, serving)
        };
        shard_keys(deployment).map(route).unzip()
    }

    /// The fewest motions that any worker has reported which may be taking this deployment's bids.
    pub(super) fn motions_followed(&self, deployment: &Deployment) -> u64 {
        // Nobody can say what a replaced node has, or which workers a replaced control node had.
        if deployment.is_open_to_replaced_node(self.context.me) {
            return 0;
        }
        let Contents {
            layout,
            left_before,
            ..
        } = &self.vault.contents;
        let mut addresses = BTreeSet::new();
        for worker in &self.workers.all {
            if !layout.draining.contains(&worker.address) {
                addresses.insert(&worker.address);
            }
        }
        addresses.extend(shard_keys(deployment).filter_map(|shard| layout.homes.get(&shard)));
        // A worker that a shard has left may be cut off, and serve it still by an old ledger. Neither
        // silence nor a drain rules that out, but only the end of the rounds that it knows as open.
        for ((id, address), round) in left_before {
            if *id == deployment.id && deployment.first_open().round < *round {
                addresses.insert(address);
            }
        }
        let motions_of = |address: &String| {
            let worker = self.workers.all.iter().find(|it| it.address == *address);
            worker.map_or(0, |it| it.counters.motions)
        };
        addresses.into_iter().map(motions_of).min().unwrap_or(0)
    }

    pub(super) async fn tend_workers(&mut self) -> Result<(), Error> {
        let now = self.context.host.now();
        // If it is we who stood still, or our clock that jumped, the workers' silence means
        // nothing.
        let last = std::mem::replace(&mut self.workers.tended, now);
        self.workers.has_stood_still = now.since(last) > self.resting_period() + timing::RETRY;
        if now.since(last) > timing::SUSPECT_AFTER + self.context.heartbeat() {
            for worker in &mut self.workers.all {
                worker.presence.heard = now;
            }
        }
        let now = self.context.host.now();
        if self.is_in_touch(now) {
            self.workers.last_in_touch = now;
        }
        let log = self.log.status();
        self.log_watch.observe(&log, self.context.committee, now);
        if log.is_answered {
            self.workers.last_answered = now;
        }
        // If we are cut off, we may have been replaced. Without ticks our workers dial again, and
        // find out.
        if !self.is_cut_off() {
            self.workers.feed(&Feed::Tick);
            self.feed_spares();
            self.seat_workers();
        }
        let is_open = |window: &Window| {
            let stand = self
                .ledger
                .deployment(window.deployment)
                .map(|deployment| deployment.stand(*window));
            matches!(stand, Some(WindowState::Open | WindowState::Future))
        };
        self.vault.contents.closed.retain(is_open);
        self.place_new_shards().await?;
        if !self.rejoin.is_caught_up() {
            return Ok(());
        }
        self.move_shards(now).await
    }

    /// Those that can be given a shard: they are neither draining nor lost.
    fn usable_workers(&self) -> Vec<&str> {
        let lost_after = Duration::from_millis(self.context.config.policy.worker_lost_ms);
        let draining = &self.vault.contents.layout.draining;
        let mut usable = Vec::new();
        for (worker, health) in self.workers.health(self.context.host.now(), lost_after) {
            if health != Health::Lost && !draining.contains(worker) {
                usable.push(worker);
            }
        }
        usable
    }

    /// How many of those a new capacity may count on. A restart forgets which were lost, so after one
    /// a worker counts only once it has called.
    pub(super) fn count_usable_workers(&self) -> usize {
        let mut usable = self.usable_workers();
        if self.ledger.control_announcement(self.context.me).is_some() {
            for worker in self.workers.all.iter().filter(|it| !it.has_been_fed) {
                usable.retain(|address| *address != worker.address);
            }
        }
        usable.len()
    }

    /// A worker budgets its memory, and holds `disk_mib` against its disk, when it starts. So a
    /// higher figure counts once all that have shards, or can get them, have started with it.
    pub(super) fn room_of_a_worker(&self) -> Demand {
        let policy = &self.context.config.policy;
        let Contents {
            layout,
            worker_rooms,
            ..
        } = &self.vault.contents;
        let mut room = Demand {
            memory_bytes: policy.memory_bytes(),
            disk_bytes: policy.disk_bytes(),
        };
        let homes = layout.homes.values().map(String::as_str);
        for worker in homes.chain(self.usable_workers()) {
            if let Some(&(memory_bytes, disk_bytes)) = worker_rooms.get(worker) {
                room.memory_bytes = room.memory_bytes.min(memory_bytes);
                room.disk_bytes = room.disk_bytes.min(disk_bytes);
            }
        }
        room
    }

    /// What each usable worker runs. `None` until all of them have said.
    pub(super) fn workers_releases(&self) -> Option<Vec<&Release>> {
        let usable = self.usable_workers();
        let workers = self.workers.all.iter();
        let workers = workers.filter(|worker| usable.contains(&worker.address.as_str()));
        workers.map(|worker| worker.release.as_ref()).collect()
    }

    pub(super) fn is_cut_off(&self) -> bool {
        self.context.host.now().since(self.workers.last_in_touch) >= timing::GIVE_UP_AFTER
    }

    /// We send on the links that we dial and hear on the others, so either can fail alone.
    pub(super) fn is_unheard(&self) -> bool {
        self.context.host.now().since(self.workers.last_answered) >= timing::GIVE_UP_AFTER
    }

    fn is_in_touch(&self, now: Instant) -> bool {
        let heard = self
            .standings
            .values()
            .filter(|(heard, _)| now.since(*heard) < timing::SUSPECT_AFTER);
        heard.count() + 1 >= self.context.committee.quorum()
    }

    /// Whether it is retired, and its last window is published.
    pub(super) fn is_finished(&self, deployment: &Deployment) -> bool {
        deployment.has_ended() && self.unpublished(deployment) >= deployment.first_open()
    }

    pub(super) fn workers_status(&self) -> Vec<WorkerStatus> {
        let now = self.context.host.now();
        let layout = &self.vault.contents.layout;
        let describe = |worker: &Worker| {
            let shards: Vec<ShardKey> = layout
                .homes
                .iter()
                .filter(|(_, home)| **home == worker.address)
                .map(|(shard, _)| *shard)
                .collect();
            let alive = worker.is_alive(now);
            WorkerStatus {
                address: worker.address.clone(),
                folder: self
                    .worker_folder(&worker.address)
                    .map(|folder| folder.generation),
                alive,
                draining: layout.draining.contains(&worker.address),
                serving: shards
                    .iter()
                    .filter(|shard| alive && worker.serving.contains(shard))
                    .count() as u64,
                shards,
                counters: worker.counters,
                computing: worker.computing.clone(),
                release: worker.release.clone(),
                links: worker.links.clone(),
            }
        };
        self.workers.all.iter().map(describe).collect()
    }
}
