//! Who we are, and what we think of each peer.

use crate::{
    Config, Network, Sink,
    per_operator::PerOperator,
    wire::{MpcMessage, Series},
};
use bulkhead_host::{DiskError, Host, Spool};
use bulkhead_mpc_core::{
    CircuitsSerial, Evidence, Positions, Seeds, StockName, Template, TripleLayout, triples::Block,
};
use bulkhead_primitives::{
    Committee, Instant, LiveRoster, OperatorId, SecretKey, Shard, Signed, Statement,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;

/// A peer may fetch again all that we ever sent, once, and beyond that so much a second.
const RESEND_BYTES_A_SECOND: u64 = 8 << 20;
/// What any request costs, so that fruitless ones are limited too.
const REQUEST_BYTES: u64 = 1 << 10;

pub struct Context {
    pub host: Host,
    pub roster: LiveRoster,
    pub committee: Committee,
    pub me: OperatorId,
    pub seeds: Arc<Seeds>,
    pub window_seeds: Arc<Seeds>,
    pub shard: Shard,
    pub serial: CircuitsSerial,
    pub shape: TripleLayout,
    pub stock: StockName,
    /// Where this window starts in the stock.
    pub start: Positions,
    pub products_max: u64,
    pub network: Network,
    pub spool: Spool,
    key: SecretKey,
    prefix: Bytes,
    sink: Arc<dyn Sink>,
    peers: Mutex<PerOperator<Peer>>,
}

#[derive(Default)]
struct Peer {
    blamed: bool,
    /// How many of its vectors were wrong, signed or not.
    lies: u32,
    /// It has spoilt an attempt to unfold, perhaps with a wrong hash, which proves nothing to
    /// anyone else.
    suspect: bool,
    credit_bytes: u64,
    credited_at: Instant,
}

impl Context {
    pub fn new(config: Config, sink: Arc<dyn Sink>) -> Self {
        let Config {
            host,
            roster,
            key,
            seeds,
            window_seeds,
            shard,
            serial,
            shape,
            cursor,
            products_max,
            network,
            prefix,
            spool,
        } = config;
        // Every mask of a gate is derived from this name. Other circuits give masks to other gates,
        // so they must have a stock of their own.
        let stock = StockName {
            founder: cursor.founder.shard(shard.index),
            epoch: seeds.epoch(),
            serial,
            shape,
        };
        let committee = roster.committee();
        let me = seeds.operator();
        assert!(
            seeds.committee() == committee
                && (roster.key(me) == Some(key.public()) || roster.has_retired(key.public())),
            "the seeds are this key's"
        );
        Self {
            host,
            roster,
            committee,
            me,
            seeds,
            window_seeds,
            shard,
            serial,
            shape,
            stock,
            start: cursor.positions,
            products_max,
            network,
            key,
            prefix,
            spool,
            sink,
            peers: Mutex::default(),
        }
    }

    pub fn peers(&self) -> impl Iterator<Item = OperatorId> + Clone + use<> {
        self.committee.peers(self.me)
    }

    /// How many peers make a quorum with us.
    pub fn enough_peers(&self) -> usize {
        self.committee.quorum() - 1
    }

    pub fn block(&self, series: Series, index: u32) -> Block {
        Block::new(
            &self.seeds,
            self.stock.block(series.stream, series.template, index),
        )
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(statement, &self.roster, self.me, &self.key)
    }

    pub fn frame(&self, message: &MpcMessage) -> Bytes {
        message.encode(&self.prefix)
    }

    pub fn send(&self, to: OperatorId, message: &MpcMessage) {
        self.sink.send(to, self.frame(message));
    }

    /// Returns the frame.
    pub fn broadcast(&self, message: &MpcMessage) -> Bytes {
        self.multicast(message, |_| true)
    }

    /// The peers that are left out may still ask for it.
    pub fn multicast(&self, message: &MpcMessage, is_for: impl Fn(OperatorId) -> bool) -> Bytes {
        let frame = self.frame(message);
        // Each operator starts with its next neighbour, so that nobody is always served last.
        let earlier = self.peers().filter(|&peer| peer < self.me);
        let later = self.peers().filter(|&peer| peer > self.me);
        for peer in later.chain(earlier) {
            if is_for(peer) {
                self.sink.send(peer, frame.clone());
            }
        }
        let mut peers = self.peers.lock();
        for peer in self.peers() {
            peers[peer].credit_bytes += frame.len() as u64 + 2 * REQUEST_BYTES;
        }
        frame
    }

    /// Lets each peer fetch so many inherited blocks once, as it could if this window had sent
    /// them.
    pub fn credit_blocks(&self, blocks: u32, template: Template) {
        let block_bytes = self.shape.of_template(template).block_bytes() as u64 + 4 * REQUEST_BYTES;
        let mut peers = self.peers.lock();
        for peer in self.peers() {
            peers[peer].credit_bytes += u64::from(blocks) * block_bytes;
        }
    }

    /// Charges for a request. If this is false, ignore it.
    pub fn admit_request(&self, from: OperatorId) -> bool {
        self.charge(from, REQUEST_BYTES)
    }

    /// Sends what a peer asked for, if it has not asked for too much. `frame` makes it of the
    /// prefix.
    ///
    /// What is on disk is read among the heavy tasks, so that no lock and no receipt waits for it.
    pub fn resend(
        &self,
        to: OperatorId,
        bytes: usize,
        is_on_disk: bool,
        frame: impl FnOnce(&[u8]) -> Result<Bytes, DiskError> + Send + 'static,
    ) {
        if !self.charge(to, bytes as u64) {
            return;
        }
        let sink = self.sink.clone();
        let prefix = self.prefix.clone();
        let send = move || match frame(&prefix) {
            Ok(frame) => sink.send(to, frame),
            Err(error) => tracing::error!(%error, "cannot read what a peer has asked for again"),
        };
        if is_on_disk {
            self.host.compute(send).detach();
        } else {
            send();
        }
    }

    fn charge(&self, peer: OperatorId, bytes: u64) -> bool {
        let now = self.host.now();
        let peer = &mut self.peers.lock()[peer];
        let elapsed = now.since(peer.credited_at);
        peer.credited_at = now;
        let micros = elapsed.as_micros().min(1_000_000) as u64;
        let room = RESEND_BYTES_A_SECOND.saturating_sub(peer.credit_bytes);
        peer.credit_bytes += room.min(micros * RESEND_BYTES_A_SECOND / 1_000_000);
        if peer.credit_bytes < bytes {
            return false;
        }
        peer.credit_bytes -= bytes;
        true
    }

    /// Returns whether that is news.
    pub fn blame(&self, operator: OperatorId) -> bool {
        if !self.committee.contains(operator) {
            return false;
        }
        let peer = &mut self.peers.lock()[operator];
        let is_news = !peer.blamed;
        peer.blamed = true;
        is_news
    }

    pub fn is_blamed(&self, operator: OperatorId) -> bool {
        self.peers.lock()[operator].blamed
    }

    pub fn is_suspect(&self, operator: OperatorId) -> bool {
        let peer = &self.peers.lock()[operator];
        peer.blamed || peer.suspect || peer.lies > 0
    }

    pub fn suspect(&self, operator: OperatorId) {
        self.peers.lock()[operator].suspect = true;
    }

    /// Returns how many there have been.
    pub fn count_lie(&self, operator: OperatorId) -> u32 {
        let peer = &mut self.peers.lock()[operator];
        peer.lies = peer.lies.saturating_add(1);
        peer.lies
    }

    pub fn accuse(&self, evidence: Evidence) {
        if self.blame(evidence.accused()) {
            tracing::warn!(path = "joint-evidence", shard = %self.shard, "{} signed a lie", evidence.accused());
            self.sink.accuse(evidence);
        }
    }
}
