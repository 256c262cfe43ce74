//! Putting results in one certified order.
//!
//! A window's head follows from the head before it and its shards' certificates, and each of those has only
//! one value that a quorum can sign. So signing a head needs no memory and no agreement: a node signs as soon
//! as it has the certificates, from its own workers or from peers, and five signatures publish the window.
//! It is synced before workers hear of it, because they then stop offering their certificates.

use super::Node;
use crate::{
    Error,
    chronicle::{Chronicle, tree},
    message::{LIMITS, Message, Published},
};
use bulkhead_primitives::{Certificate, DeploymentId, OperatorId, Shard, Signed, Window};
use bulkhead_protocol::{
    ledger::{Deployment, Ledger, Stand},
    results::{Cleared, Head, Publication},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// How many rounds before the last published one the ledger remembers, for workers that lag.
const ROUNDS_REMEMBERED: u64 = 4;
/// How far past the first unpublished window a peer's certificates and signatures are kept.
const ROUNDS_AHEAD_MAX: u64 = 2;
const WINDOWS_AT_ONCE_MAX: usize = 16;
pub(super) const READING_PERIOD: Duration = Duration::from_secs(1);
/// How long we read for one peer in such a period.
const READING_MICROS_MAX: usize = 50_000;
/// Each takes up to 128 bytes. No deployment may have more.
pub(super) const SHARDS_IN_A_FRAME: usize = LIMITS.frame_bytes / 256;

/// One deployment's results.
pub(super) struct Series {
    chronicle: Chronicle,
    /// Checked, for windows that are not published.
    cleared: BTreeMap<Shard, Certificate<Cleared>>,
    /// Checked, our own among them.
    votes: BTreeMap<Window, BTreeMap<OperatorId, Signed<Head>>>,
    /// Who has sent a false certificate since the last publication. Checking all that a peer's ration allows
    /// would take all our time.
    forgers: BTreeSet<OperatorId>,
}

impl Series {
    pub fn new(chronicle: Chronicle) -> Self {
        Self { chronicle, cleared: BTreeMap::new(), votes: BTreeMap::new(), forgers: BTreeSet::new() }
    }

    pub fn published(&self) -> Option<Window> {
        self.chronicle.head().map(|head| head.window)
    }

    pub fn trim(&self, ledger: &mut Ledger) {
        if let Some(window) = self.published() {
            ledger.forget_before(Window {
                round: window.round.saturating_sub(ROUNDS_REMEMBERED),
                stage: 0,
                ..window
            });
        }
    }

    fn certificates(&self, window: Window) -> impl Iterator<Item = &Certificate<Cleared>> {
        self.cleared.range(window.shard(0)..=window.shard(u16::MAX)).map(|(_, certificate)| certificate)
    }
}

impl Node {
    pub(super) fn open_series(&mut self) {
        for Deployment { id, .. } in self.ledger.deployments() {
            self.series.entry(*id).or_insert_with(|| Series::new(Chronicle::empty(&self.seat.host, *id)));
        }
    }

    /// The first window that is not published.
    pub(super) fn unpublished(&self, deployment: &Deployment) -> Window {
        let published = self.series.get(&deployment.id).and_then(Series::published);
        published.map_or(Window::first(deployment.id), |window| deployment.after(window))
    }

    /// The series in which this shard is soon to be published.
    fn awaiting(&mut self, Shard { window, index }: Shard) -> Option<&mut Series> {
        let deployment = self.ledger.deployment(window.deployment)?;
        let next = self.unpublished(deployment);
        let exists = window.stage < deployment.program.form.stages && index < deployment.program.shards;
        let is_near = window >= next && window.round - next.round <= ROUNDS_AHEAD_MAX;
        self.series.get_mut(&window.deployment).filter(|_| exists && is_near)
    }

    /// From one of our own workers, who has checked it.
    pub(super) async fn take_cleared(&mut self, certificate: Certificate<Cleared>) -> Result<(), Error> {
        let shard = certificate.statement.shard;
        let Some(series) = self.awaiting(shard) else { return Ok(()) };
        series.cleared.entry(shard).or_insert_with(|| certificate.clone());
        self.door.broadcast(&Message::Cleared(certificate));
        self.publish(shard.window.deployment).await
    }

    pub(super) async fn hear_cleared(
        &mut self,
        from: OperatorId,
        certificate: Certificate<Cleared>,
    ) -> Result<(), Error> {
        let (shard, roster) = (certificate.statement.shard, self.ledger.roster().clone());
        let Some(series) = self.awaiting(shard) else { return Ok(()) };
        if series.cleared.contains_key(&shard) || series.forgers.contains(&from) {
            return Ok(());
        }
        if !certificate.verify(&roster) {
            tracing::warn!(path = "certificate-forged", %from, "a peer has passed on a false certificate");
            series.forgers.insert(from);
            return Ok(());
        }
        series.cleared.insert(shard, certificate);
        self.publish(shard.window.deployment).await
    }

    pub(super) async fn hear_head(&mut self, from: OperatorId, vote: Signed<Head>) -> Result<(), Error> {
        let (window, roster) = (vote.statement.window, self.ledger.roster().clone());
        let Some(series) = self.awaiting(window.shard(0)) else { return Ok(()) };
        let votes = series.votes.entry(window).or_default();
        if vote.signer != from || votes.contains_key(&from) || !vote.verify(&roster) {
            return Ok(());
        }
        votes.insert(from, vote);
        self.publish(window.deployment).await
    }

    pub(super) async fn publish_all(&mut self) -> Result<(), Error> {
        for id in 0..self.ledger.deployments().len() {
            self.publish(id as DeploymentId).await?;
        }
        Ok(())
    }

    async fn publish(&mut self, id: DeploymentId) -> Result<(), Error> {
        while let Some(published) = self.certify(id) {
            self.door.broadcast(&Message::Published(vec![published.clone()]));
            self.record(published).await?;
        }
        Ok(())
    }

    /// The first unpublished window, if the log has agreed on its inputs.
    fn due(&self, id: DeploymentId) -> Option<(&Deployment, Window)> {
        let deployment = self.ledger.deployment(id)?;
        let window = self.unpublished(deployment);
        (deployment.stand(window) == Stand::Agreed).then_some((deployment, window))
    }

    /// Signs the next head if it can be made, and gives the window if a quorum has signed.
    fn certify(&mut self, id: DeploymentId) -> Option<Published> {
        let ((deployment, window), series) = (self.due(id)?, self.series.get(&id)?);
        let shards = || series.certificates(window).map(|certificate| &certificate.statement);
        if shards().count() < deployment.program.shards.into() {
            return None;
        }
        let ours = series.votes.get(&window).and_then(|votes| votes.get(&self.seat.me)).cloned();
        let ours = ours.unwrap_or_else(|| {
            let (previous, auctions) =
                (series.chronicle.link(), deployment.auctions(window.round).len() as u32);
            let vote = self.sign(Head { window, previous, auctions, shards: tree(shards()).root() });
            self.door.broadcast(&Message::Head(vote.clone()));
            vote
        });
        let series = self.series.get_mut(&id)?;
        let votes = series.votes.entry(window).or_default();
        votes.insert(self.seat.me, ours.clone());
        let head = Certificate::gather(&ours.statement, votes.values(), self.seat.committee)?;
        Some(Published {
            head,
            shards: series.certificates(window).map(|certificate| certificate.statement.clone()).collect(),
        })
    }

    async fn record(&mut self, published: Published) -> Result<(), Error> {
        let window = published.head.statement.window;
        let Some(series) = self.series.get_mut(&window.deployment) else { return Ok(()) };
        series.chronicle.append(published.clone()).await?;
        self.workers.feed_published(&self.vault.contents.layout, &published);
        tracing::info!(%window, auctions = published.head.statement.auctions, "published");
        series.cleared.retain(|shard, _| shard.window > window);
        series.votes.retain(|later, _| *later > window);
        series.forgers.clear();
        series.trim(&mut self.ledger);
        Ok(())
    }

    /// Workers repeat their certificates themselves, and we pass each on.
    pub(super) fn repeat_results(&self) {
        let ours = self
            .series
            .values()
            .flat_map(|series| series.votes.values())
            .filter_map(|votes| votes.get(&self.seat.me));
        ours.for_each(|vote| self.door.broadcast(&Message::Head(vote.clone())));
    }

    async fn read_published(&self, from: Window) -> Result<Vec<Published>, Error> {
        let (Some(deployment), Some(series)) =
            (self.ledger.deployment(from.deployment), self.series.get(&from.deployment))
        else {
            return Ok(Vec::new());
        };
        let skipped = from
            .round
            .saturating_mul(deployment.program.form.stages.into())
            .saturating_add(from.stage.into());
        let count =
            (SHARDS_IN_A_FRAME / usize::from(deployment.program.shards)).clamp(1, WINDOWS_AT_ONCE_MAX);
        series.chronicle.read(skipped, count).await
    }

    pub(super) async fn publications(&self, from: Window, index: u16) -> Result<Vec<Publication>, Error> {
        Ok(self
            .read_published(from)
            .await?
            .iter()
            .filter_map(|published| published.publications()(index))
            .collect())
    }

    /// Old windows come from the disk, and all else waits meanwhile. So a peer has only a share of our time.
    pub(super) async fn supply_published(&mut self, to: OperatorId, from: Window) -> Result<(), Error> {
        let start = self.seat.host.now();
        if !self.reading.take(start, to, 0, READING_MICROS_MAX) {
            return Ok(());
        }
        let windows = self.read_published(from).await?;
        let end = self.seat.host.now();
        _ = self.reading.take(end, to, end.since(start).as_micros() as usize, READING_MICROS_MAX);
        if !windows.is_empty() {
            self.door.send(to, &Message::Published(windows));
        }
        Ok(())
    }

    pub(super) async fn adopt_published(
        &mut self,
        from: OperatorId,
        windows: Vec<Published>,
    ) -> Result<(), Error> {
        let (offered, mut adopted) = (windows.len(), None);
        for published in windows.into_iter().take(WINDOWS_AT_ONCE_MAX) {
            let Head { window, shards, .. } = published.head.statement;
            let is_next = self.due(window.deployment).is_some_and(|(deployment, due)| {
                due == window && published.shards.len() == usize::from(deployment.program.shards)
            });
            if is_next
                && tree(&published.shards).root() == shards
                && published.head.verify(self.ledger.roster())
            {
                self.record(published).await?;
                adopted = Some(window.deployment);
            }
        }
        let Some(deployment) = adopted.and_then(|id| self.ledger.deployment(id)) else { return Ok(()) };
        if offered > 1 {
            tracing::info!(path = "results-fetched", "took published windows from a peer");
            self.door.send(from, &Message::WantPublished(self.unpublished(deployment)));
        }
        self.publish(deployment.id).await
    }
}
