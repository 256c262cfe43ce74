//! Putting results in one certified order.
//!
//! A window's head follows from the head before it and its shards' results, and those follow from
//! the log and the seeds. So signing a head needs no memory and no agreement: a node that has lost
//! everything signs the same again. It signs as soon as it knows every shard's results, from its
//! own worker or else from a certificate of that shard. The signature goes at once to its peers
//! and, through its workers, to the bidders, and five publish the window.
//!
//! Nothing is synced for a signature. The five are synced before workers hear of them, because
//! workers then stop offering their results and replace what they computed from by the window's
//! record.

use super::{ControlNode, cold::Asker};
use crate::{
    Error,
    message::{ControlMessage, LIMITS, Published},
    result_store::{ResultStore, tree},
};
use bulkhead_primitives::{Certificate, DeploymentId, Instant, OperatorId, Shard, Signed, Window};
use bulkhead_protocol::{
    feed::Feed,
    ledger::{Deployment, Ledger, REMEMBERED_ROUNDS, WindowState},
    results::{Attestation, Head, Publication, ShardResult},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// How far past the first unpublished window a peer's certificates and signatures are kept.
const ROUNDS_AHEAD_MAX: u64 = 2;
const WINDOWS_AT_ONCE_MAX: usize = 16;
pub(super) const READING_PERIOD: Duration = Duration::from_secs(1);
/// How long we read for one peer in such a period.
const READING_MICROS_MAX: usize = 50_000;
/// Between two checks of a deployment's old volumes.
const SCRUB_PERIOD: Duration = Duration::from_secs(60);
/// Each takes up to 128 bytes. No deployment may have more.
pub(super) const SHARDS_IN_A_FRAME: usize = LIMITS.frame_bytes / 256;

/// One deployment's results.
pub(super) struct Series {
    pub result_store: ResultStore,
    /// For windows that are not published: what a quorum has certified, or else what our own worker
    /// has computed.
    cleared: BTreeMap<Shard, ShardResult>,
    /// Those of them that a quorum has certified.
    certified: BTreeSet<Shard>,
    /// Checked, our own among them.
    votes: BTreeMap<Window, BTreeMap<OperatorId, Signed<Head>>>,
    /// Who has sent a false certificate since the last publication. Checking all that a peer's
    /// rate limit allows would take all our time.
    forgers: BTreeSet<OperatorId>,
}

impl Series {
    /// A certificate that seemed false may have been under a key that we did not know yet.
    pub fn pardon_forgers(&mut self) {
        self.forgers.clear();
    }

    pub fn new(result_store: ResultStore) -> Self {
        Self {
            result_store,
            cleared: BTreeMap::new(),
            certified: BTreeSet::new(),
            votes: BTreeMap::new(),
            forgers: BTreeSet::new(),
        }
    }

    pub fn published(&self) -> Option<Window> {
        self.result_store.head().map(|head| head.window)
    }

    pub fn trim(&self, ledger: &mut Ledger) {
        if let Some(published) = self.published()
            && let Some(deployment) = ledger.deployment(published.deployment)
        {
            // A ledger that is being replayed is behind the results, and must keep what its image needs.
            let window = published.min(deployment.first_open());
            ledger.forget_before(Window {
                round: window.round.saturating_sub(REMEMBERED_ROUNDS),
                stage: 0,
                ..window
            });
        }
    }

    fn shards(&self, window: Window) -> impl Iterator<Item = &ShardResult> {
        self.cleared
            .range(window.shard(0)..=window.shard(u16::MAX))
            .map(|(_, cleared)| cleared)
    }

    /// The certificate must have been checked.
    fn keep_certified(&mut self, me: OperatorId, cleared: ShardResult) {
        let shard = cleared.shard;
        self.certified.insert(shard);
        let earlier = self.cleared.insert(shard, cleared.clone());
        if earlier.is_some_and(|earlier| earlier != cleared) {
            // Our worker is broken, and so no quorum has signed the head that we signed. We sign
            // the right one too, or three operators with one broken worker each would stop a window
            // whose every shard is certified.
            tracing::error!(path = "head-signed-again", %shard, "our worker's results are not the certified ones");
            self.votes.entry(shard.window).or_default().remove(&me);
        }
    }

    /// Each shard's attestation, by its index, if we have signed the window's head.
    fn attestations(
        &self,
        me: OperatorId,
        window: Window,
    ) -> Option<impl Fn(u16) -> Option<Attestation>> {
        let vote = self.votes.get(&window)?.get(&me)?;
        let tree = tree(self.shards(window));
        Some(move |index| {
            let cleared = self.cleared.get(&window.shard(index))?.clone();
            Some(Attestation {
                head: vote.clone().into(),
                cleared,
                proof: tree.prove([index.into()]),
            })
        })
    }
}

/// How far the care of old results has come.
#[derive(Default)]
pub(super) struct Upkeep {
    next_scrub: Instant,
    /// How often a peer has been asked for a damaged volume.
    asked: usize,
}

/// How many of the deployment's windows come before this one.
fn windows_before(deployment: &Deployment, window: Window) -> u64 {
    window
        .position(deployment.rules())
        .try_into()
        .unwrap_or(u64::MAX)
}

/// The inverse of [`windows_before`].
fn window_after(deployment: &Deployment, skipped: u64) -> Window {
    deployment.rules().window_at(deployment.id, skipped)
}

impl ControlNode {
    pub(super) fn open_series(&mut self) {
        for Deployment { id, .. } in self.ledger.deployments() {
            self.series
                .entry(*id)
                .or_insert_with(|| Series::new(ResultStore::empty(&self.context.host, *id)));
        }
    }

    /// The first window that is not published.
    pub(super) fn unpublished(&self, deployment: &Deployment) -> Window {
        let published = self.series.get(&deployment.id).and_then(Series::published);
        published.map_or(Window::first(deployment.id), |window| {
            deployment.after(window)
        })
    }

    /// The first unpublished window, unless we are far behind. Then the latest results come first,
    /// since our workers wait for those.
    pub(super) fn next_to_fetch(&self, deployment: &Deployment) -> Window {
        let recent = windows_before(deployment, deployment.first_to_remember());
        let series = self.series.get(&deployment.id);
        match series.and_then(|it| it.result_store.shortcut_to(recent)) {
            Some(skipped) => window_after(deployment, skipped),
            None => self.unpublished(deployment),
        }
    }

    /// The series in which this shard is soon to be published.
    fn awaiting(&mut self, Shard { window, index }: Shard) -> Option<&mut Series> {
        let deployment = self.ledger.deployment(window.deployment)?;
        let next = self.unpublished(deployment);
        let exists = deployment.has_shard(window.shard(index));
        let is_near = window >= next && window.round - next.round <= ROUNDS_AHEAD_MAX;
        // Otherwise a cheater could fill our memory with votes on windows that never come.
        if !exists || !is_near {
            return None;
        }
        self.series.get_mut(&window.deployment)
    }

    /// From one of our own workers. Gives the shard's attestation if we had signed before, since a
    /// worker that has restarted has missed it.
    pub(super) async fn take_computed(
        &mut self,
        cleared: ShardResult,
    ) -> Result<Option<Attestation>, Error> {
        let me = self.context.me;
        let shard = cleared.shard;
        let Some(series) = self.awaiting(shard) else {
            return Ok(None);
        };
        if let Some(attestation) = series.attestations(me, shard.window) {
            return Ok(attestation(shard.index));
        }
        // What a quorum has certified stands, whatever our own worker says.
        series.cleared.entry(shard).or_insert(cleared);
        self.publish(shard.window.deployment).await?;
        Ok(None)
    }

    /// From one of our own workers, who has checked it.
    pub(super) async fn take_cleared(
        &mut self,
        certificate: Certificate<ShardResult>,
    ) -> Result<(), Error> {
        let me = self.context.me;
        let shard = certificate.statement.shard;
        let Some(series) = self.awaiting(shard) else {
            return Ok(());
        };
        series.keep_certified(me, certificate.statement.clone());
        self.endpoint
            .broadcast(&ControlMessage::Cleared(certificate));
        self.publish(shard.window.deployment).await
    }

    pub(super) async fn hear_cleared(
        &mut self,
        from: OperatorId,
        certificate: Certificate<ShardResult>,
    ) -> Result<(), Error> {
        let me = self.context.me;
        let shard = certificate.statement.shard;
        let roster = self.ledger.roster().clone();
        let Some(series) = self.awaiting(shard) else {
            return Ok(());
        };
        if series.certified.contains(&shard) || series.forgers.contains(&from) {
            return Ok(());
        }
        if !certificate.verify(&roster) {
            tracing::warn!(path = "certificate-forged", %from, "a peer has passed on a false certificate");
            series.forgers.insert(from);
            return Ok(());
        }
        series.keep_certified(me, certificate.statement);
        self.publish(shard.window.deployment).await
    }

    pub(super) async fn hear_head(
        &mut self,
        from: OperatorId,
        vote: Signed<Head>,
    ) -> Result<(), Error> {
        let window = vote.statement.window;
        let roster = self.ledger.roster().clone();
        let Some(series) = self.awaiting(window.shard(0)) else {
            return Ok(());
        };
        let votes = series.votes.entry(window).or_default();
        if vote.signer != from || votes.get(&from) == Some(&vote) || !vote.verify(&roster) {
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
            self.endpoint
                .broadcast(&ControlMessage::Published(vec![published.clone()]));
            self.record(published).await?;
        }
        Ok(())
    }

    /// The first unpublished window, if the log has agreed on its inputs.
    fn due(&self, id: DeploymentId) -> Option<(&Deployment, Window)> {
        let deployment = self.ledger.deployment(id)?;
        let window = self.unpublished(deployment);
        // The head counts the round's auctions, which are not final before this.
        if deployment.stand(window) != WindowState::Agreed {
            return None;
        }
        Some((deployment, window))
    }

    /// Whether any deployment has a window that is agreed and not yet published.
    pub(super) fn is_clearing(&self) -> bool {
        let mut deployments = self.ledger.deployments().iter();
        deployments.any(|deployment| self.due(deployment.id).is_some())
    }

    /// Signs the next head if it can be made, and gives the window if a quorum has signed.
    fn certify(&mut self, id: DeploymentId) -> Option<Published> {
        let (_, due) = self.due(id)?;
        if self.ledger.is_cut(due) {
            return Some(Published::cut(due));
        }
        let window = self.sign_next_head(id)?;
        let series = self.series.get(&id)?;
        let votes = series.votes.get(&window)?;
        let ours = votes.get(&self.context.me)?;
        let head = Certificate::gather(&ours.statement, votes.values(), self.context.committee)?;
        Some(Published {
            head,
            shards: series.shards(window).cloned().collect(),
        })
    }

    /// Gives the window if its head has our signature, from now or from before.
    fn sign_next_head(&mut self, id: DeploymentId) -> Option<Window> {
        let me = self.context.me;
        // Only the first unpublished window. So whoever gathers five signatures knows that the
        // window before is on the disks of three honest operators.
        let (deployment, window) = self.due(id)?;
        let series = self.series.get(&id)?;
        if let Some(votes) = series.votes.get(&window)
            && votes.contains_key(&me)
        {
            return Some(window);
        }
        if series.shards(window).count() < deployment.sharding(window.round).count().into() {
            return None;
        }
        let vote = self.sign(Head {
            window,
            previous: series.result_store.link(),
            auctions: deployment.auctions(window.round).len() as u32,
            shards: tree(series.shards(window)).root(),
            branch: self.ledger.branch_of(window),
        });
        let series = self.series.get_mut(&id)?;
        series
            .votes
            .entry(window)
            .or_default()
            .insert(me, vote.clone());
        let attestation = series.attestations(me, window)?;
        let feed = |index| Some(Feed::Attested(attestation(index)?.into()));
        self.workers
            .feed_shards(&self.vault.contents.layout, id, feed);
        self.endpoint.broadcast(&ControlMessage::Head(vote));
        Some(window)
    }

    async fn record(&mut self, published: Published) -> Result<(), Error> {
        let window = published.head.statement.window;
        let Some(series) = self.series.get_mut(&window.deployment) else {
            return Ok(());
        };
        // This syncs. Workers drop what they computed from once they hear of the publication.
        series.result_store.append(published.clone()).await?;
        let publication = published.publications();
        let feed = |index| Some(Feed::Published(publication(index)?.into()));
        self.workers
            .feed_shards(&self.vault.contents.layout, window.deployment, feed);
        if let Some(deployment) = self.ledger.deployment(window.deployment) {
            self.workers.feed_unpublished(deployment.after(window));
        }
        tracing::info!(%window, auctions = published.head.statement.auctions, "published");
        series.cleared.retain(|shard, _| shard.window > window);
        series.certified.retain(|shard| shard.window > window);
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
            .filter_map(|votes| votes.get(&self.context.me));
        for vote in ours {
            self.endpoint.broadcast(&ControlMessage::Head(vote.clone()));
        }
    }

    /// A worker says no more of a window once it has stored the record. If we have lost our disk
    /// since we published it, and no peer has published it, that record is our only source.
    pub(super) fn ask_for_results(&mut self) {
        for (&id, series) in &self.series {
            let Some((_, window)) = self.due(id) else {
                continue;
            };
            let feed = |index| {
                let shard = window.shard(index);
                (!series.cleared.contains_key(&shard)).then_some(Feed::WantResult(shard))
            };
            self.workers
                .feed_shards(&self.vault.contents.layout, id, feed);
        }
    }

    pub(super) fn awaits_head_votes(&self) -> bool {
        self.series.values().any(|series| !series.votes.is_empty())
    }

    /// The next window that each damaged volume needs.
    pub(super) fn damaged_results(&self) -> Vec<Window> {
        let mut windows = Vec::new();
        for deployment in self.ledger.deployments() {
            let series = self.series.get(&deployment.id).into_iter();
            let wanted = series.flat_map(|series| series.result_store.wanted());
            windows.extend(wanted.map(|skipped| window_after(deployment, skipped)));
        }
        windows
    }

    pub(super) async fn keep_up_results(&mut self) -> Result<(), Error> {
        let now = self.context.host.now();
        let is_scrub_due = now >= self.upkeep.next_scrub;
        if is_scrub_due {
            self.upkeep.next_scrub = now + SCRUB_PERIOD;
        }
        for series in self.series.values_mut() {
            if is_scrub_due || series.result_store.has_unchecked() {
                series.result_store.scrub().await?;
            }
        }

        // Each peer is asked for each volume in turn, since any may lack it too.
        let wanted = self.damaged_results();
        let peers: Vec<_> = self.context.committee.peers(self.context.me).collect();
        let asked = self.upkeep.asked;
        if let Some(index) = (asked / peers.len()).checked_rem(wanted.len()) {
            let question = ControlMessage::WantPublished(wanted[index]);
            self.endpoint.send(peers[asked % peers.len()], &question);
            self.upkeep.asked += 1;
        }
        Ok(())
    }

    /// Windows that are in the cold store go to the asker later.
    async fn read_published(
        &mut self,
        asker: Asker,
        from: Window,
    ) -> Result<Vec<Published>, Error> {
        let Some(deployment) = self.ledger.deployment(from.deployment) else {
            return Ok(Vec::new());
        };
        let Some(series) = self.series.get_mut(&from.deployment) else {
            return Ok(Vec::new());
        };
        let skipped = windows_before(deployment, from);
        let count = (SHARDS_IN_A_FRAME / usize::from(deployment.most_shards()))
            .clamp(1, WINDOWS_AT_ONCE_MAX);
        if series.result_store.is_cold(skipped) {
            self.read_cold_results(asker, from.deployment, skipped, count);
            return Ok(Vec::new());
        }
        series.result_store.read(skipped, count).await
    }

    pub(super) async fn publications(
        &mut self,
        from: Window,
        index: u16,
    ) -> Result<Vec<Publication>, Error> {
        let mut publications = Vec::new();
        let asker = Asker::Worker(from.deployment, index);
        for published in self.read_published(asker, from).await? {
            let publication_of = published.publications();
            publications.extend(publication_of(index));
        }
        Ok(publications)
    }

    /// Old windows come from the disk, and all else waits meanwhile. So a peer has only a share of
    /// our time.
    pub(super) async fn supply_published(
        &mut self,
        to: OperatorId,
        from: Window,
    ) -> Result<(), Error> {
        let start = self.context.host.now();
        // The cost is known only afterwards, so we first ask whether the peer is within its share.
        if !self.reading.take(start, to, 0, READING_MICROS_MAX) {
            return Ok(());
        }
        let windows = self.read_published(Asker::Peer(to), from).await?;
        let end = self.context.host.now();
        let spent_micros = end.since(start).as_micros() as usize;
        _ = self.reading.take(end, to, spent_micros, READING_MICROS_MAX);
        if !windows.is_empty() {
            self.endpoint.send(to, &ControlMessage::Published(windows));
        }
        Ok(())
    }

    pub(super) async fn adopt_published(
        &mut self,
        from: OperatorId,
        windows: Vec<Published>,
    ) -> Result<(), Error> {
        let offered = windows.len();
        let mut adopted = None;
        let mut next_repair = None;
        for published in windows.into_iter().take(WINDOWS_AT_ONCE_MAX) {
            let window = published.head.statement.window;
            let Some(deployment) = self.ledger.deployment(window.deployment) else {
                continue;
            };
            let is_next =
                window == self.unpublished(deployment) && window < deployment.first_open();
            let Some(series) = self.series.get_mut(&window.deployment) else {
                continue;
            };
            let skipped = windows_before(deployment, window);
            let is_repair = series.result_store.wanted().any(|it| it == skipped);
            let is_shortcut = window <= deployment.first_to_remember()
                && series.result_store.shortcut_to(skipped) == Some(skipped);
            let shards = usize::from(deployment.sharding(window.round).count());
            if !(is_next || is_repair || is_shortcut)
                || (published.shards.len() != shards && !self.ledger.is_cut(window))
                || series.forgers.contains(&from)
            {
                continue;
            }
            if !published.is_certified(&self.ledger) {
                tracing::warn!(path = "certificate-forged", %from, "a peer has passed on a false certificate");
                series.forgers.insert(from);
                continue;
            }
            if is_repair {
                series.result_store.repair(skipped, published).await?;
                let mut wanted = series.result_store.wanted();
                next_repair = wanted
                    .find(|next| *next > skipped)
                    .map(|next| window_after(deployment, next));
                continue;
            }
            if is_shortcut {
                series.result_store.skip_to(skipped).await?;
            }
            self.record(published).await?;
            adopted = Some(window.deployment);
        }
        if let Some(window) = next_repair {
            self.endpoint
                .send(from, &ControlMessage::WantPublished(window));
        }
        let Some(deployment) = adopted.and_then(|id| self.ledger.deployment(id)) else {
            return Ok(());
        };
        if offered > 1 {
            tracing::info!(
                path = "results-fetched",
                "took published windows from a peer"
            );
            self.endpoint.send(
                from,
                &ControlMessage::WantPublished(self.unpublished(deployment)),
            );
        }
        self.publish(deployment.id).await
    }
}
