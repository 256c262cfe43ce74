//! Acting on the [`placement`](crate::placement) rules: giving shards their homes, moving them, and
//! saying so to workers and peers.

use super::{Worker, shard_keys};
use crate::{
    Error, NodeContext,
    message::DeploymentProgress,
    node::ControlNode,
    placement::{Mover, ShardKey, Survey},
    vault::Contents,
};
use bulkhead_deployment::demand::Demand;
use bulkhead_folder::WatchedShards;
use bulkhead_primitives::{DeploymentId, Digest, Instant};
use bulkhead_protocol::{
    feed::{Feed, Homes, Served},
    ledger::Deployment,
};
use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// While a window is being cleared, a worker must be silent so many times as long before its shards
/// move. It is not for ever, since the window may be waiting for this very shard.
const LOST_FACTOR_WHILE_CLEARING: u32 = 6;

pub(in crate::node) struct Placing {
    /// How many of each deployment's shards have been looked at.
    shards_seen: BTreeMap<DeploymentId, u16>,
    /// The shards that no process has ever served, each with the one process that has been told to,
    /// if any.
    fresh: BTreeMap<ShardKey, Option<Digest>>,
    /// The shards whose homes or stamps have changed, and are yet to be saved and announced.
    unannounced: BTreeSet<ShardKey>,
    /// Since when the workers have had the chance to say where the shards are.
    fed_since: Option<Instant>,
    /// How long they have for that.
    patience: Duration,
    /// The shards that their homes are not told to serve before the workers are heard.
    withheld: BTreeSet<ShardKey>,
    /// Whether some shard gets no home, or is withheld, before they have said so.
    are_awaited: bool,
    mover: Mover,
}

impl Placing {
    pub fn new(context: &NodeContext) -> Self {
        Self {
            shards_seen: BTreeMap::new(),
            fresh: BTreeMap::new(),
            unannounced: BTreeSet::new(),
            fed_since: None,
            patience: Duration::from_millis(context.config.policy.worker_lost_ms),
            withheld: BTreeSet::new(),
            are_awaited: false,
            mover: Mover::new(5 * context.heartbeat()),
        }
    }

    pub fn awaits_workers(&self) -> bool {
        self.are_awaited
    }

    /// The shard's home or stamp has changed.
    pub(super) fn note_change(&mut self, shard: ShardKey) {
        self.unannounced.insert(shard);
    }

    pub(super) fn is_leaving(&self, shard: ShardKey) -> bool {
        self.mover.is_leaving(shard)
    }
}

/// Whether the shard is new, and no process has been told to serve it yet.
fn is_untouched(fresh: &BTreeMap<ShardKey, Option<Digest>>, shard: ShardKey) -> bool {
    fresh.get(&shard) == Some(&None)
}

impl ControlNode {
    /// Takes from a worker's copy each home that is later than ours.
    pub(in crate::node) fn learn_homes(&mut self, homes: Homes) {
        let now = self.context.host.now();
        for (shard, home) in homes {
            if self.vault.contents.layout.learn(shard, &home) {
                // A disk that has missed a home has also missed whether the shard was served there.
                self.vault.contents.served.insert(shard);
                self.vault.contents.doubts_homes = true;
                self.workers.enrol(&home.worker, now);
                self.placing.note_change(shard);
            }
        }
    }

    /// Whether each has shown its copy of the homes, or has had the time to.
    fn are_workers_heard(&self) -> bool {
        let now = self.context.host.now();
        let has_waited =
            (self.placing.fed_since).is_some_and(|since| now.since(since) >= self.placing.patience);
        has_waited
            || self.workers.all.len() == 1
            || self.workers.all.iter().all(|it| it.has_been_fed)
    }

    /// Tells one worker whether a shard is its own.
    pub(super) fn assign(&mut self, worker: usize, shard: ShardKey) {
        let vault = &self.vault.contents;
        let is_in_doubt = vault.doubts_homes
            && !self.placing.fresh.contains_key(&shard)
            && !self.are_workers_heard();
        let worker = &mut self.workers.all[worker];
        let (deployment, index) = shard;
        // We may have lost the layout, and have yet to hear that the shard is this worker's.
        let Some(home) = vault.layout.homes.get(&shard) else {
            return;
        };
        let is_home = *home == worker.address;
        let Some(link) = worker.fed() else { return };
        if !is_home {
            return link.send(&Feed::Release { deployment, index });
        }
        // A sibling that is yet to call may have a later home, and to start on the shard here would end
        // its incarnation. A worker that serves the shard already goes on with it.
        if is_in_doubt {
            self.placing.withheld.insert(shard);
            return;
        }
        // Only the first process that is given a new shard may skip recovery. A later one cannot
        // know what receipts the first has given.
        let is_first = match self.placing.fresh.get_mut(&shard) {
            Some(first) => *first.get_or_insert(link.process) == link.process,
            None => false,
        };
        if !is_first {
            self.placing.fresh.remove(&shard);
        }
        let served = if is_first {
            Served::Never
        } else if vault.rebuilding || vault.served.contains(&shard) {
            Served::Perhaps
        } else if WatchedShards::OF_CONTROL_NODE.has(&self.context.host, deployment, index) {
            Served::NotElsewhere
        } else {
            Served::NotThatWeKnow
        };
        link.send(&Feed::Assign {
            deployment,
            index,
            served,
        });
    }

    /// A new folder is about to take the seat at this address. The old one may have given receipts,
    /// and been unable to tell us that it served.
    pub(in crate::node) async fn suppose_served(&mut self, address: &str) -> Result<(), Error> {
        let Contents { layout, served, .. } = &mut self.vault.contents;
        let mut has_changed = false;
        for (&shard, home) in &layout.homes {
            if home == address && !is_untouched(&self.placing.fresh, shard) {
                has_changed |= served.insert(shard);
            }
        }
        if has_changed {
            self.vault.save().await?;
        }
        Ok(())
    }

    fn ended_shards(&self) -> BTreeSet<ShardKey> {
        let mut ended = BTreeSet::new();
        for deployment in self.ledger.deployments() {
            let round = self
                .unpublished(deployment)
                .round
                .max(deployment.first_in_backlog().round);
            let is_finished = self.is_finished(deployment);
            ended.extend(
                shard_keys(deployment)
                    .filter(|(_, index)| is_finished || deployment.has_shard_ended(*index, round)),
            );
        }
        ended
    }

    /// Finds homes for new shards, and for any that found none before.
    pub(in crate::node) async fn place_new_shards(&mut self) -> Result<(), Error> {
        let deployments = self.ledger.deployments();
        let mut placed = Vec::new();
        for deployment in deployments {
            let seen = self
                .placing
                .shards_seen
                .insert(deployment.id, deployment.most_shards());
            for shard in shard_keys(deployment).skip(seen.unwrap_or(0).into()) {
                // An earlier incarnation may have had an older shard served.
                if self.rejoin.predates(shard) {
                    self.placing.fresh.insert(shard, None);
                }
                // A power cut may have kept a shard's home, and lost the block that made it. Workers
                // that were fed before that block was final again have not heard of the shard.
                if self.vault.contents.layout.homes.contains_key(&shard) {
                    placed.push(shard);
                }
            }
        }
        self.vault.contents.layout.ended = self.ended_shards();
        let finished = deployments.iter().filter(|it| self.is_finished(it));
        self.vault.contents.layout.finished = finished.map(|it| it.id).collect();
        let unannounced = std::mem::take(&mut self.placing.unannounced).into_iter();
        let is_deployed = |(id, index): &ShardKey| {
            let deployment = self.ledger.deployment(*id);
            deployment.is_some_and(|it| *index < it.most_shards())
        };
        placed.extend(unannounced.filter(is_deployed));
        placed.extend(self.settle_homeless());
        if self.are_workers_heard() {
            placed.extend(std::mem::take(&mut self.placing.withheld));
            if self.vault.contents.doubts_homes && !self.vault.contents.rebuilding {
                self.vault.contents.doubts_homes = false;
                self.vault.save().await?;
            }
        }
        self.placing.are_awaited |= !self.placing.withheld.is_empty();
        self.announce_homes(&placed).await
    }

    /// A shard that is not new may have a home that we have forgotten. To put it elsewhere would be a
    /// move that nobody has allowed, so the workers are heard first.
    fn settle_homeless(&mut self) -> Vec<ShardKey> {
        let now = self.context.host.now();
        let lost_after = Duration::from_millis(self.context.config.policy.worker_lost_ms);
        if self.rejoin.is_caught_up() {
            self.placing.fed_since.get_or_insert(now);
        }
        let deployments = self.ledger.deployments();
        let mut homeless = Vec::from_iter(deployments.iter().flat_map(shard_keys));
        homeless.retain(|shard| !self.vault.contents.layout.homes.contains_key(shard));
        if homeless.is_empty() {
            self.placing.are_awaited = false;
            return homeless;
        }
        let unfinished = deployments.iter().filter(|it| !self.is_finished(it));
        let demands = BTreeMap::from_iter(
            unfinished.map(|it| (it.id, Demand::from_round(it, self.unpublished(it).round))),
        );
        let workers = &self.workers;
        let survey = Survey {
            now,
            workers: &workers.health(now, lost_after),
            may_move: &|_| true,
            is_at_home: &|_| true,
            demand: &|deployment| demands.get(&deployment).copied().unwrap_or_default(),
            room: self.room_of_a_worker(),
            spares: self.context.config.policy.spares,
        };
        let are_heard = self.are_workers_heard();

        let layout = &mut self.vault.contents.layout;
        let (new, forgotten): (Vec<_>, Vec<_>) =
            (homeless.iter().copied()).partition(|shard| is_untouched(&self.placing.fresh, *shard));
        if are_heard {
            layout.settle_all_again(forgotten, &survey);
        }
        for shard in new {
            layout.settle(shard, &survey);
        }
        let count = homeless.len();
        homeless.retain(|shard| layout.homes.contains_key(shard));
        self.placing.are_awaited = homeless.len() < count && !are_heard;
        homeless
    }

    async fn announce_homes(&mut self, changed: &[ShardKey]) -> Result<(), Error> {
        if changed.is_empty() {
            return Ok(());
        }
        self.vault.save().await?;
        self.endpoint.broadcast(&self.standing());
        let homes = self.vault.contents.layout.stamped_homes();
        self.workers.feed(&Feed::Homes(homes));
        for deployment in self
            .ledger
            .deployments()
            .iter()
            .filter(|deployment| changed.iter().any(|shard| shard.0 == deployment.id))
        {
            for feed in self.all_routes(deployment).iter() {
                self.workers.feed(feed);
            }
        }
        for worker in 0..self.workers.all.len() {
            for &shard in changed.iter() {
                self.assign(worker, shard);
            }
        }
        Ok(())
    }

    pub(super) async fn move_shards(&mut self, now: Instant) -> Result<(), Error> {
        let former_homes = self.vault.contents.layout.homes.clone();
        let moved = self.choose_moves(now);
        for shard in &moved {
            self.vault
                .contents
                .layout
                .restamp(*shard, self.ledger.height());
            let to = &self.vault.contents.layout.homes[shard];
            tracing::info!(
                path = "shard-moved",
                deployment = shard.0,
                shard = shard.1,
                to,
                "a shard has moved"
            );
            let is_former = |it: &&mut Worker| former_homes.get(shard) == Some(&it.address);
            if let Some(former) = self.workers.all.iter_mut().find(is_former) {
                former.presence.note_shard_taken();
            }
            if !is_untouched(&self.placing.fresh, *shard) {
                self.placing.fresh.remove(shard);
                // Its old worker may have been giving receipts, and been unable to tell us.
                self.vault.contents.served.insert(*shard);
                if let Some(from) = former_homes.get(shard)
                    && let Some(deployment) = self.ledger.deployment(shard.0)
                {
                    let left_before = &mut self.vault.contents.left_before;
                    left_before.insert((shard.0, from.clone()), deployment.first_future_round());
                }
            }
        }
        self.announce_homes(&moved).await
    }

    fn choose_moves(&mut self, now: Instant) -> Vec<ShardKey> {
        let mut lost_after = Duration::from_millis(self.context.config.policy.worker_lost_ms);
        // A shard moves only while five others serve it, and as a rule those can clear it. But the
        // sibling that takes it in may be one of just five that can clear its own.
        if self.is_clearing() {
            lost_after *= LOST_FACTOR_WHILE_CLEARING;
        }
        let health = self.workers.health(now, lost_after);
        let health: Vec<_> = health
            .into_iter()
            .map(|(address, health)| (address.to_owned(), health))
            .collect();
        let workers: Vec<_> = health
            .iter()
            .map(|(address, health)| (&**address, *health))
            .collect();
        let quorum = self.context.committee.quorum();
        let resting_period = self.resting_period();
        let says_it_serves = |standings: &[DeploymentProgress], shard: ShardKey| {
            standings
                .get(shard.0 as usize)
                .and_then(|it| it.serving.get(usize::from(shard.1)))
                == Some(&true)
        };
        let may_move = |shard: ShardKey| {
            // While we say that we serve the shard, our peers may be resting, and we can only give
            // notice of a move. That wakes them, so the move itself goes by standings that are
            // younger than any peer's notice.
            let mut recent = 4 * self.context.heartbeat();
            if says_it_serves(&self.announced, shard) {
                recent += resting_period;
            }
            let standings = self
                .standings
                .values()
                .filter(|(heard, _)| now.since(*heard) <= recent);
            let serving = standings.filter(|(_, standings)| says_it_serves(standings, shard));
            is_untouched(&self.placing.fresh, shard) || serving.count() >= quorum
        };
        let homes = &self.vault.contents.layout.homes;
        let served: BTreeSet<ShardKey> = (self.workers.all.iter())
            .flat_map(|worker| {
                worker
                    .holding
                    .iter()
                    .filter(|shard| homes.get(shard) == Some(&worker.address))
            })
            .copied()
            .collect();
        let is_at_home =
            |shard| served.contains(&shard) || is_untouched(&self.placing.fresh, shard);
        let deployments = self.ledger.deployments().iter();
        let unfinished = deployments.filter(|it| !self.is_finished(it));
        let unfinished = Vec::from_iter(unfinished.map(|it| (it, self.unpublished(it).round)));
        let demands = LazyCell::new(|| {
            let demand = |&(it, round): &(&Deployment, u64)| (it.id, Demand::from_round(it, round));
            BTreeMap::from_iter(unfinished.iter().map(demand))
        });
        let survey = Survey {
            now,
            workers: &workers,
            may_move: &may_move,
            is_at_home: &is_at_home,
            demand: &|deployment| demands.get(&deployment).copied().unwrap_or_default(),
            room: self.room_of_a_worker(),
            spares: self.context.config.policy.spares,
        };
        let mut moved = Vec::new();
        if survey.spares > 0 {
            // One that takes a shard stays on this list, so that the rest of that worker's follow it.
            let spares = self.spares();
            for shard in Vec::from_iter(homes.keys().copied()) {
                if let Some(spare) = self.spare_for(shard, &spares, &survey) {
                    self.vault.contents.layout.homes.insert(shard, spare);
                    moved.push(shard);
                }
            }
        }
        moved.extend(self.placing.mover.step(
            &mut self.vault.contents.layout,
            &survey,
            &mut self.context.host.rng(),
        ));
        moved
    }
}
