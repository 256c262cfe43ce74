//! The control node's use of its operator's cold store: rule F5.
//!
//! The log looks after its own blocks. Here, old volumes of results go to the store and are read
//! from it. Tasks do all the waiting, so a store that hangs holds up nothing else.

use super::ControlNode;
use crate::{
    Error,
    message::{ControlMessage, Published},
    result_store::VOLUME_WINDOWS,
};
use bulkhead_cold_store::{ColdSeries, Contents, Failure, LOOK_PERIOD, Retention};
use bulkhead_consensus::ColdLog;
use bulkhead_host::Task;
use bulkhead_primitives::{DeploymentId, Instant, OperatorId};
use bulkhead_protocol::feed::Feed;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::mpsc;

pub(super) struct Cold {
    retention: Retention,
    pub log: Arc<ColdLog>,
    results: BTreeMap<DeploymentId, ColdResults>,
    /// Each asker has one at a time.
    reads: BTreeMap<Asker, Task>,
    sender: mpsc::UnboundedSender<Done>,
    done: mpsc::UnboundedReceiver<Done>,
}

struct ColdResults {
    series: Arc<ColdSeries<()>>,
    /// A look at the store, or an upload.
    step: Option<Task>,
    next_look: Instant,
    /// Nothing more is tried before the next look.
    has_failed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Asker {
    Peer(OperatorId),
    /// Our worker that has this shard.
    Worker(DeploymentId, u16),
}

pub(super) enum Done {
    Step(DeploymentId, Result<(), Failure>),
    Read(Asker, Vec<Published>),
}

impl Cold {
    /// The store must be this operator's own folder for this cluster.
    pub fn new(retention: Retention) -> Self {
        let (sender, done) = mpsc::unbounded_channel();
        Self {
            log: Arc::new(ColdLog::new(&retention)),
            retention,
            results: BTreeMap::new(),
            reads: BTreeMap::new(),
            sender,
            done,
        }
    }
}

/// Waits for a task. Cancelling this loses nothing.
pub(super) async fn next_done(cold: &mut Option<Cold>) -> Option<Done> {
    cold.as_mut()?.done.recv().await
}

async fn upload(
    series: &ColdSeries<()>,
    volume: u64,
    windows: Vec<Published>,
) -> Result<(), Failure> {
    let parts = vec![series.put_part(volume, &windows).await?];
    series
        .finish(volume, &Contents { label: (), parts })
        .await?;
    tracing::info!(
        path = "results-frozen",
        volume,
        "copied old results to the cold store"
    );
    Ok(())
}

pub(crate) fn results_series(retention: &Retention, id: DeploymentId) -> ColdSeries<()> {
    ColdSeries::new(retention, &format!("d{id}-heads"))
}

pub(crate) async fn download(
    series: &ColdSeries<()>,
    volume: u64,
) -> Result<Vec<Published>, Failure> {
    let contents = series.contents(volume).await?;
    series
        .part(volume, contents.parts.first().ok_or(Failure::Lost)?)
        .await
}

impl ControlNode {
    /// Call this once a snapshot is on the disk.
    pub(super) fn release_old_blocks(&self) {
        if let Some(cold) = &self.cold
            && let Some(latest) = self.checkpoints.latest()
        {
            let stretch_rounds = self.context.config.policy.checkpoint_rounds.get();
            // A peer that is one checkpoint behind follows the log, and must not wait for the store.
            let kept = cold.retention.keep_rounds.div_ceil(stretch_rounds).max(1);
            cold.log
                .release_up_to(latest.statement.serial.saturating_sub(kept));
        }
    }

    pub(super) async fn keep_up_cold_results(&mut self) -> Result<(), Error> {
        for id in 0..self.ledger.deployments().len() {
            self.take_cold_step(id as DeploymentId).await?;
        }
        Ok(())
    }

    /// Has the disk follow what the store was last seen to have, and begins whatever comes next.
    async fn take_cold_step(&mut self, id: DeploymentId) -> Result<(), Error> {
        let (Some(cold), Some(deployment), Some(on_disk)) = (
            &mut self.cold,
            self.ledger.deployment(id),
            self.series.get_mut(&id).map(|it| &mut it.result_store),
        ) else {
            return Ok(());
        };
        let now = self.context.host.now();
        let results = cold.results.entry(id).or_insert_with(|| ColdResults {
            series: Arc::new(results_series(&cold.retention, id)),
            step: None,
            next_look: now,
            has_failed: false,
        });
        let series = results.series.clone();
        // Rounds of a version with fewer stages stay a little longer.
        let stages = deployment
            .programs()
            .map(|it| it.form.stages)
            .fold(1, u8::max);
        let due =
            on_disk.volumes_older_than(cold.retention.keep_rounds.saturating_mul(stages.into()));
        if let Some(horizon) = series.horizon() {
            if horizon < on_disk.cold_volumes() {
                series.report_fallen_horizon();
            }
            // Only what the store says that it has may leave the disk.
            let count = due.max(on_disk.cold_volumes()).min(horizon);
            on_disk.set_cold_volumes(count).await?;
            on_disk.want_for_cold_store(series.next_to_rewrite());
        }
        if results.step.is_some() {
            return Ok(());
        }

        let mut next = None;
        if now >= results.next_look {
            results.next_look = now + LOOK_PERIOD;
        } else {
            let at_horizon = series.horizon().filter(|horizon| *horizon < due);
            // One volume that cannot be replaced must not keep the disk from being relieved.
            for volume in at_horizon.into_iter().chain(series.next_to_rewrite()) {
                if next.is_none() && !results.has_failed {
                    next = Some(volume).zip(on_disk.whole_volume(volume).await?);
                }
            }
            if next.is_none() {
                return Ok(());
            }
        }
        let sender = cold.sender.clone();
        results.step = Some(self.context.host.spawn(async move {
            let outcome = match next {
                Some((volume, windows)) => upload(&series, volume, windows).await,
                None => series.look(now).await,
            };
            sender.send(Done::Step(id, outcome)).ok();
        }));
        Ok(())
    }

    /// Sends the asker up to `count` windows of a cold volume, from the one that has `skipped`
    /// before it.
    pub(super) fn read_cold_results(
        &mut self,
        asker: Asker,
        id: DeploymentId,
        skipped: u64,
        count: usize,
    ) {
        let Some(cold) = &mut self.cold else { return };
        let Some(series) = cold.results.get(&id).map(|it| it.series.clone()) else {
            return;
        };
        let sender = cold.sender.clone();
        let read = async move {
            let volume = download(&series, skipped / VOLUME_WINDOWS).await;
            let windows = volume.into_iter().flatten();
            let wanted = windows
                .skip((skipped % VOLUME_WINDOWS) as usize)
                .take(count);
            sender.send(Done::Read(asker, wanted.collect())).ok();
        };
        let host = &self.context.host;
        cold.reads.entry(asker).or_insert_with(|| host.spawn(read));
    }

    pub(super) async fn take_cold(&mut self, done: Done) -> Result<(), Error> {
        let Some(cold) = &mut self.cold else {
            return Ok(());
        };
        match done {
            Done::Step(id, outcome) => {
                if let Some(results) = cold.results.get_mut(&id) {
                    results.step = None;
                    results.has_failed = outcome.inspect_err(Failure::report).is_err();
                }
                self.take_cold_step(id).await?;
            }
            Done::Read(asker, windows) => {
                cold.reads.remove(&asker);
                self.supply_cold_results(asker, windows);
            }
        }
        Ok(())
    }

    fn supply_cold_results(&mut self, asker: Asker, windows: Vec<Published>) {
        match asker {
            Asker::Peer(_) if windows.is_empty() => {}
            Asker::Peer(peer) => self
                .endpoint
                .send(peer, &ControlMessage::Published(windows)),
            Asker::Worker(id, index) => {
                // Our workers believe us, so whoever can write to the store must not speak for us.
                let certified = windows.iter().filter(|it| it.is_certified(&self.ledger));
                for publication in certified.filter_map(|it| it.publications()(index)) {
                    let feed =
                        |to| (to == index).then(|| Feed::Published(publication.clone().into()));
                    self.workers
                        .feed_shards(&self.vault.contents.layout, id, feed);
                }
            }
        }
    }
}
