//! What workers are told. A feed starts with all that its worker needs, so a broken link loses nothing.

use super::{Worker, Workers, shard_keys};
use crate::{
    node::{
        ControlNode,
        publishing::SHARDS_IN_A_FRAME,
        seats::{Caller, EncodedFeed},
    },
    placement::Layout,
};
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{DeploymentId, OperatorId, Window, codec};
use bulkhead_protocol::{
    admin::{StartCode, Word},
    erasure::ErasedEpochs,
    feed::{ADDRESS_BYTES_MAX, Feed},
    ledger::{Deployment, Entry},
};

/// `None` if a peer's routes are not fit to pass on.
fn routes_feed(operator: OperatorId, deployment: &Deployment, routes: &[String]) -> Option<Feed> {
    // Either of us may be the first to hear of new shards, and the peer's routes come only once.
    let fit = routes.len() <= SHARDS_IN_A_FRAME
        && routes
            .iter()
            .all(|address| (1..=ADDRESS_BYTES_MAX).contains(&address.len()));
    if !fit {
        return None;
    }
    Some(Feed::Routes {
        operator,
        deployment: deployment.id,
        workers: routes.to_vec(),
    })
}

fn seeds_feed(seeds: &Seeds) -> Feed {
    Feed::Seeds {
        epoch: seeds.epoch(),
        seeds: codec::encode(seeds),
    }
}

impl Workers {
    pub(super) fn feed(&mut self, feed: &Feed) {
        let encoded = EncodedFeed::of(feed);
        for link in self.all.iter_mut().filter_map(Worker::fed) {
            link.send_encoded(&encoded);
        }
    }

    pub fn feed_entry(&mut self, entry: &Entry) {
        self.feed(&Feed::Entry(entry.clone()));
    }

    pub fn feed_seeds(&mut self, seeds: &Seeds) {
        self.feed(&seeds_feed(seeds));
    }

    pub fn feed_erasure(&mut self, erased: &ErasedEpochs) {
        self.feed(&Feed::Erase(erased.clone()));
    }

    pub fn feed_unpublished(&mut self, window: Window) {
        self.feed(&Feed::Unpublished(window));
    }

    pub fn feed_routes(
        &mut self,
        operator: OperatorId,
        deployment: &Deployment,
        routes: &[String],
    ) {
        if let Some(feed) = routes_feed(operator, deployment, routes) {
            self.feed(&feed);
        }
    }

    pub fn feed_close(&mut self, window: Window) {
        self.feed(&Feed::Close(window));
    }

    /// Passes the administrator's word on to the process that waits for it.
    pub fn vouch(&mut self, start: StartCode, word: Word) {
        for worker in &mut self.all {
            let awaited = worker.awaited_word();
            if awaited.is_some_and(|awaited| awaited.start == start && awaited.word == word)
                && let Some(link) = worker.fed()
            {
                link.send(&Feed::Vouched(word));
            }
        }
    }

    /// Tells the worker of each of a deployment's shards what `feed` gives for that shard's index.
    pub fn feed_shards(
        &mut self,
        layout: &Layout,
        id: DeploymentId,
        feed: impl Fn(u16) -> Option<Feed>,
    ) {
        for (&(_, index), home) in layout.homes.range((id, 0)..=(id, u16::MAX)) {
            let link = self
                .all
                .iter_mut()
                .find(|worker| worker.address == *home)
                .and_then(Worker::fed);
            if let (Some(link), Some(feed)) = (link, feed(index)) {
                link.send(&feed);
            }
        }
    }
}

impl ControlNode {
    /// Feeds a link that holds its seat, in the place of any earlier one.
    pub(in crate::node) fn start_feed(&mut self, link: Caller) {
        let now = self.context.host.now();
        let index = self.workers.enrol(&link.address, now);
        let worker = &mut self.workers.all[index];
        // An old link's greeting may come late, but a link that came later always wins.
        if worker
            .link
            .as_ref()
            .is_some_and(|fed| fed.number > link.number)
        {
            return;
        }
        tracing::info!(address = link.address, "a worker has connected");
        worker.presence.note_call(link.process, now);
        worker.link = Some(link);
        worker.has_been_fed = true;
        worker.serving.clear();
        worker.holding.clear();
        worker.mirrors.clear();
        worker.counters.awaits = None;

        let start = self.encoded_start();
        let contacts = self.context.config.cluster.operators.iter();
        let mut opening = vec![
            Feed::Gateways(contacts.map(|it| it.gateways.clone()).collect()),
            Feed::Erase(self.vault.contents.erased.clone()),
            Feed::Homes(self.vault.contents.layout.stamped_homes()),
        ];
        opening.extend(self.epochs.held.values().map(seeds_feed));
        opening.extend(
            self.ledger
                .deployments()
                .iter()
                .flat_map(|deployment| self.all_routes(deployment)),
        );
        for deployment in self.ledger.deployments() {
            opening.push(Feed::Unpublished(self.unpublished(deployment)));
        }
        let Some(link) = self.workers.all[index].fed() else {
            return;
        };
        link.send_encoded(&start);
        for feed in opening.iter() {
            link.send(feed);
        }
        for shard in Vec::from_iter(self.ledger.deployments().iter().flat_map(shard_keys)) {
            self.assign(index, shard);
        }
        if let Some(link) = self.workers.all[index].fed() {
            for window in &self.vault.contents.closed {
                link.send(&Feed::Close(*window));
            }
        }
    }

    fn encoded_start(&mut self) -> EncodedFeed {
        let height = self.ledger.height();
        if let Some((encoded_at, start)) = &self.workers.start
            && *encoded_at == height
        {
            return start.clone();
        }
        let start = EncodedFeed::of(&Feed::Start {
            me: self.context.me,
            ledger: self.ledger.snapshot().into(),
        });
        self.workers.start = Some((height, start.clone()));
        start
    }

    pub(super) fn all_routes(&self, deployment: &Deployment) -> Vec<Feed> {
        let mut feeds = Vec::new();
        for (peer, (_, standings)) in &self.standings {
            if let Some(standing) = standings.get(deployment.id as usize) {
                feeds.extend(routes_feed(*peer, deployment, &standing.routes));
            }
        }
        let (ours, _) = self.routes(deployment);
        feeds.extend(routes_feed(self.context.me, deployment, &ours));
        feeds
    }
}
