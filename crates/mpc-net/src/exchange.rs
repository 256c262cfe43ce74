//! The vectors of one stream: those that we sent, and those that wait to be opened or audited.

use crate::{
    context::Context, per_operator::PerOperator, retry_timer::RetryTimer, wire::MpcMessage,
};
use bulkhead_host::Spooled;
use bulkhead_mpc_core::{
    folding::Unfolder,
    opening::{self, Opened, VectorName},
};
use bulkhead_primitives::{OperatorId, Signature};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

/// What the [`window`] has beyond the vectors that a link holds, so that there is always one to
/// work on.
const LEAST_WINDOW: usize = 8;
const WINDOW_MAX: usize = 1024;
/// What is buffered from a peer that is more than two windows ahead. The rest is asked for when it
/// is needed.
const AHEAD_BYTES: usize = 4 << 20;
/// What a buffered vector costs beyond its shares.
const VECTOR_OVERHEAD_BYTES: usize = 512;
const ASKED_AT_ONCE_MAX: u8 = 16;
/// For so many openings, vectors that come too late to be used are still checked for lies.
const AUDIT_LAG: usize = 8;
/// After so many ticks without an opening, the stream is over or cannot do without the blamed
/// operators.
const STALLED_TICKS: u32 = 10;

/// How many vectors of one layer are sent before the first of them is opened.
///
/// A vector is opened half a round trip after it leaves. So that a link never waits for that, the
/// window holds all that one stream alone could send in that time to a bare quorum.
pub fn window(context: &Context) -> usize {
    let network = context.network;
    let bytes_a_second = u128::from(network.bytes_a_second) / context.enough_peers() as u128;
    let bytes_in_flight = bytes_a_second * network.round_trip.as_micros() / 2_000_000;
    let mut vector_bytes = context.shape.vector_bytes();
    if network.is_worth_folding() {
        vector_bytes /= 2;
    }
    let vectors = bytes_in_flight / vector_bytes as u128 + LEAST_WINDOW as u128;
    vectors.min(WINDOW_MAX as u128) as usize
}

#[derive(Clone)]
pub struct Received {
    pub sender: OperatorId,
    pub signature: Signature,
    /// A whole vector, or a folded one's message.
    pub shares: Bytes,
}

/// A vector that we have sent.
pub struct Own {
    pub name: VectorName,
    pub vector: Received,
    /// Present if it was folded.
    pub unfolder: Option<Unfolder>,
}

impl Own {
    /// The value, if enough of these peers agree with us. Earlier ones are tried first.
    pub fn open(&mut self, context: &Context, peers: &[Received]) -> Option<Opened> {
        let points: Vec<_> = peers.iter().map(Received::point).collect();
        let Some(unfolder) = &mut self.unfolder else {
            // Our own vector goes first, so that no liar sets the length.
            let mut vectors = vec![self.vector.point()];
            vectors.extend(points);
            let opened = opening::open(context.committee, &vectors)?;
            // A quorum agrees without us only if we compute something else than they do. Each further
            // layer of ours would put their masks on other values.
            if !opened.agreeing().contains(&context.me) {
                tracing::error!(path = "shares-disagree", shard = %context.shard, "our shares disagree with a quorum's, so we send no more; this build or machine is faulty");
                return None;
            }
            return Some(opened);
        };
        let opened = unfolder.open(&points)?;
        // Each set that fails costs a pass and a hash, so whoever spoilt one goes last from the
        // very next opening.
        if unfolder.failures() > 0 {
            let (right, mut unused): (Vec<_>, Vec<_>) = points
                .into_iter()
                .partition(|(sender, _)| opened.agreeing().contains(sender));
            unused.retain(|(sender, _)| !context.is_suspect(*sender));
            for liar in unfolder.liars(&right, &unused) {
                context.suspect(liar);
            }
        }
        Some(opened)
    }
}

/// An opening whose value is known.
pub struct Settled {
    pub name: VectorName,
    /// The senders whose vectors gave the value.
    pub right: Vec<OperatorId>,
    pub vectors: Vec<Received>,
    /// Present if they were folded.
    pub unfolder: Option<Unfolder>,
}

#[derive(Default)]
struct Peer {
    /// The first vector that it sent for each opening still to come. An honest peer has only one.
    ahead: BTreeMap<u32, Received>,
    ahead_bytes: usize,
    /// It has sent all vectors below this, and those that we lack will not come unasked.
    missed: u32,
    /// We have asked for those below this.
    asked: u32,
}

pub struct Exchange {
    stream: u8,
    /// Our frames, by index.
    sent: Vec<Spooled>,
    /// The first opening whose value is not known.
    next: u32,
    /// Present while the stream waits for `next`.
    waiting: Option<RetryTimer>,
    peers: PerOperator<Peer>,
    /// The openings just before `next`.
    settled: VecDeque<Settled>,
    next_at_last_tick: u32,
    /// Ticks in a row without an opening, since the stream began. Once it reaches [`STALLED_TICKS`]
    /// it stays there.
    idle_ticks: u32,
}

impl Exchange {
    pub fn new(stream: u8) -> Self {
        Self {
            stream,
            sent: Vec::new(),
            next: 0,
            waiting: None,
            peers: PerOperator::default(),
            settled: VecDeque::new(),
            next_at_last_tick: 0,
            idle_ticks: 0,
        }
    }

    pub fn sent_vectors(&self) -> u32 {
        self.sent.len() as u32
    }

    pub fn note_sent(&mut self, frame: Spooled) {
        self.sent.push(frame);
    }

    /// A round waits for its vectors, and they fill our link. So a proven cheater gets none while
    /// the stream goes on without it.
    pub fn serves(&self, context: &Context, peer: OperatorId) -> bool {
        !context.is_blamed(peer) || self.idle_ticks == STALLED_TICKS
    }

    pub fn resend(&self, context: &Context, to: OperatorId, first: u32, count: u8) {
        if !self.serves(context, to) {
            return;
        }
        let frames = self
            .sent
            .iter()
            .skip(first as usize)
            .take(count.min(ASKED_AT_ONCE_MAX).into());
        for frame in frames {
            let kept = frame.clone();
            context.resend(to, frame.size_bytes(), frame.is_on_disk(), move |_| {
                kept.read()
            });
        }
    }

    /// Returns whether the next opening is now worth trying.
    pub fn receive(&mut self, context: &Context, index: u32, vector: Received) -> bool {
        let Some(distance) = index.checked_sub(self.next) else {
            let settled = self
                .settled
                .iter_mut()
                .find(|settled| settled.name.index == index);
            // It is too late to be used, but may still be audited.
            if let Some(settled) = settled
                && settled
                    .vectors
                    .iter()
                    .all(|had| had.sender != vector.sender)
            {
                settled.vectors.push(vector);
            }
            return false;
        };
        let peer = &mut self.peers[vector.sender];
        let bytes = vector.shares.len() + VECTOR_OVERHEAD_BYTES;
        // The first vector stands. A set of peers that has failed to agree is not tried again.
        if peer.ahead.contains_key(&index) {
            return false;
        }
        // A peer that has opened all that we have sent is at most two windows ahead.
        if distance as usize >= 2 * window(context) && peer.ahead_bytes + bytes > AHEAD_BYTES {
            peer.missed = peer.missed.max(index.saturating_add(1));
            peer.asked = peer.asked.min(index);
            return false;
        }
        peer.ahead_bytes += bytes;
        peer.ahead.insert(index, vector);
        distance == 0 && self.arrived(context).count() >= context.enough_peers()
    }

    /// The peers' vectors for the next opening.
    pub fn arrived(&self, context: &Context) -> impl Iterator<Item = &Received> {
        context
            .peers()
            .filter_map(|peer| self.peers[peer].ahead.get(&self.next))
    }

    /// Notes that what has arrived does not suffice.
    pub fn wait(&mut self, context: &Context) {
        self.waiting.get_or_insert_default();
        for peer in context.peers() {
            self.ask_if_missed(context, peer);
        }
    }

    pub fn note_missed(&mut self, context: &Context, from: OperatorId, vectors: u32) {
        self.peers[from].missed = self.peers[from].missed.max(vectors);
        if self.waiting.is_some() {
            self.ask_if_missed(context, from);
        }
    }

    /// The peer's report of its progress may have overtaken its greeting, so this too asks for what
    /// is missed.
    pub fn forget_requests(&mut self, context: &Context, peer: OperatorId) {
        self.peers[peer].asked = 0;
        if self.waiting.is_some() {
            self.ask_if_missed(context, peer);
        }
    }

    fn ask_if_missed(&mut self, context: &Context, peer: OperatorId) {
        let Peer { asked, missed, .. } = self.peers[peer];
        if (asked..missed).contains(&self.next) {
            self.ask(context, peer);
        }
    }

    fn ask(&mut self, context: &Context, from: OperatorId) {
        let peer = &mut self.peers[from];
        let first = self.next;
        let lacking = (first..peer.missed)
            .take(ASKED_AT_ONCE_MAX.into())
            .take_while(|index| !peer.ahead.contains_key(index));
        let count = lacking.count() as u8;
        if count > 0 {
            peer.asked = first + u32::from(count);
            context.send(
                from,
                &MpcMessage::WantVectors {
                    stream: self.stream,
                    first,
                    count,
                },
            );
        }
    }

    /// Moves on from the next opening. Our own vector was among the `right` ones.
    pub fn settle(&mut self, context: &Context, own: Own, right: Vec<OperatorId>) {
        let mut vectors = vec![own.vector];
        for peer in context.peers() {
            let peer = &mut self.peers[peer];
            if let Some(vector) = peer.ahead.remove(&self.next) {
                peer.ahead_bytes -= vector.shares.len() + VECTOR_OVERHEAD_BYTES;
                vectors.push(vector);
            }
        }
        self.settled.push_back(Settled {
            name: own.name,
            right,
            vectors,
            unfolder: own.unfolder,
        });
        self.next += 1;
        self.waiting = None;
    }

    pub fn due_for_audit(&mut self) -> Option<Settled> {
        if self.settled.len() <= AUDIT_LAG {
            return None;
        }
        self.settled.pop_front()
    }

    /// Asks for what is overdue. If the stream has come to rest, returns all that is left to audit.
    pub fn retry(&mut self, context: &Context) -> VecDeque<Settled> {
        if self
            .waiting
            .as_mut()
            .is_some_and(|overdue| overdue.tick(context))
        {
            tracing::info!(path = "joint-ask-vectors", shard = %context.shard, stream = self.stream, index = self.next);
            for peer in context.peers() {
                if self.next < self.peers[peer].missed {
                    self.ask(context, peer);
                } else if !self.peers[peer].ahead.contains_key(&self.next) {
                    context.send(
                        peer,
                        &MpcMessage::ProbeVectors {
                            stream: self.stream,
                        },
                    );
                }
            }
        }
        let at_rest = self.next == self.next_at_last_tick;
        self.next_at_last_tick = self.next;
        if !self.sent.is_empty() && self.idle_ticks < STALLED_TICKS {
            self.idle_ticks = if at_rest { self.idle_ticks + 1 } else { 0 };
        }
        if at_rest {
            std::mem::take(&mut self.settled)
        } else {
            VecDeque::new()
        }
    }
}
