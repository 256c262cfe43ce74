//! How quickly each peer answers, and so which leaders are not worth waiting for.
//!
//! All of this is hearsay and guesswork. It steers timeouts and nothing else.

use crate::{Channel, ConsensusEpoch, PeerStatus, Timing, View};
use bulkhead_primitives::{Committee, Instant, OperatorId};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

const SAMPLES: usize = 4;
/// Several views' worth of one peer's votes and certificates.
const EARLY_FRAMES_MAX: usize = 32;
/// How long we ignore a peer that sent a forgery, so that checking its next one is a rare expense.
const SHUNNED_FOR: Duration = Duration::from_secs(10);
/// Longer than any round trip over which a link can be made.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(15);
/// No longer flush is allowed for. A cheater whose vote is needed can claim this much.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Peers {
    committee: Committee,
    timing: Timing,
    peers: BTreeMap<OperatorId, Peer>,
}

/// The recent round trips to the slowest of the nearest quorum. Cheaters cannot push either above
/// an honest peer's.
#[derive(Clone, Copy)]
pub(crate) struct RoundTrips {
    pub shortest: Duration,
    pub longest: Duration,
    /// How long the slowest disk of the quickest quorum holds a vote up.
    pub flush_time: Duration,
}

#[derive(Default)]
pub(crate) struct Peer {
    pub tip: Option<View>,
    pub voting: bool,
    pub flush_time: Duration,
    pub last_vote: Option<Bytes>,
    /// When that came.
    pub last_voted: Instant,
    /// Its latest frames for an engine that we have not started.
    pub early_frames: VecDeque<(ConsensusEpoch, Channel, Bytes)>,
    /// The latest first. Empty while there is no connection.
    round_trips: VecDeque<Duration>,
    last_heartbeat: Instant,
    silent_since: Option<Instant>,
    shunned_until: Instant,
}

impl Peer {
    pub fn keep_early(&mut self, epoch: ConsensusEpoch, channel: Channel, frame: Bytes) {
        if self.early_frames.len() == EARLY_FRAMES_MAX {
            self.early_frames.pop_front();
        }
        self.early_frames.push_back((epoch, channel, frame));
    }

    pub fn sent_heartbeat(&mut self, now: Instant) {
        self.last_heartbeat = now;
        self.silent_since.get_or_insert(now);
    }

    pub fn echoed(&mut self, sent: Instant, now: Instant) {
        self.round_trips.push_front(now.since(sent));
        self.round_trips.truncate(SAMPLES);
        // The echo of an older heartbeat leaves the latest one unanswered.
        self.silent_since = if sent < self.last_heartbeat {
            Some(self.last_heartbeat)
        } else {
            None
        };
    }

    /// Whether a heartbeat with this tip is late, or comes from a process that has been replaced
    /// and runs on. A voter's tip never falls, and our link to it ends when its process does.
    pub fn has_outgrown(&self, tip: View) -> bool {
        self.voting && self.tip.is_some_and(|known| tip < known)
    }

    pub fn disconnected(&mut self) {
        self.round_trips.clear();
        self.voting = false;
    }

    pub fn shun(&mut self, now: Instant) {
        self.shunned_until = now + SHUNNED_FOR;
    }

    pub fn is_shunned(&self, now: Instant) -> bool {
        now < self.shunned_until
    }

    fn round_trip(&self, now: Instant) -> Option<Duration> {
        let silence = self
            .silent_since
            .map_or(Duration::ZERO, |since| now.since(since));
        Some(silence.max(*self.round_trips.front()?))
    }

    /// How long a vote from this peer would take, as things stand.
    fn lateness(&self, now: Instant) -> Duration {
        if !self.voting || self.is_shunned(now) {
            return Duration::MAX;
        }
        self.round_trip(now).unwrap_or(Duration::MAX)
    }
}

impl Peers {
    pub fn new(committee: Committee, me: OperatorId, timing: Timing) -> Self {
        Self {
            committee,
            timing,
            peers: committee
                .peers(me)
                .map(|peer| (peer, Peer::default()))
                .collect(),
        }
    }

    pub fn get(&mut self, operator: OperatorId) -> Option<&mut Peer> {
        self.peers.get_mut(&operator)
    }

    pub fn followers(&self) -> impl Iterator<Item = OperatorId> {
        let follows = |peer: &Peer| !peer.voting && !peer.round_trips.is_empty();
        self.peers
            .iter()
            .filter(move |(_, peer)| follows(peer))
            .map(|(operator, _)| *operator)
    }

    /// The round trip to the slowest of the nearest quorum, with passing delays left out.
    pub fn round_trip(&self) -> Duration {
        self.measured_round_trip().unwrap_or_default()
    }

    pub fn measured_round_trip(&self) -> Option<Duration> {
        let quickest = self
            .peers
            .values()
            .filter_map(|peer| peer.round_trips.iter().min().copied());
        self.slowest_needed(quickest)
    }

    pub fn is_answered(&self, now: Instant) -> bool {
        let waits = self.peers.values().filter_map(|peer| peer.round_trip(now));
        self.slowest_needed(waits)
            .is_some_and(|wait| wait < ANSWER_TIME_MAX)
    }

    pub fn round_trips(&self, own_flush_time: Duration) -> RoundTrips {
        let voters = self.peers.values().filter(|peer| peer.voting);
        let mut flush_times = Vec::from_iter(voters.map(|peer| peer.flush_time));
        flush_times.push(own_flush_time);
        flush_times.sort_unstable();
        let needed = flush_times.get(self.committee.quorum() - 1);
        let longest = self
            .peers
            .values()
            .filter_map(|peer| peer.round_trips.iter().max().copied());
        RoundTrips {
            shortest: self.round_trip(),
            longest: self.slowest_needed(longest).unwrap_or_default(),
            flush_time: needed.map_or(Duration::ZERO, |it| FLUSH_TIME_MAX.min(*it)),
        }
    }

    /// Whether every peer votes, has this tip, and has answered our last heartbeat.
    pub fn are_all_in_step(&self, tip: View) -> bool {
        self.peers
            .values()
            .all(|peer| peer.voting && peer.tip == Some(tip) && peer.silent_since.is_none())
    }

    /// The peers that have lost their connection, or say that they do not vote.
    pub fn absent(&self) -> impl Iterator<Item = OperatorId> {
        self.peers
            .iter()
            .filter(|(_, peer)| !peer.voting)
            .map(|(operator, _)| *operator)
    }

    /// Whether an operator is far later than a quorum is. By construction at most t are.
    pub fn is_suspect(&self, operator: OperatorId, now: Instant) -> bool {
        let usual = self.slowest_needed(self.peers.values().map(|peer| peer.lateness(now)));
        let limit = usual
            .unwrap_or(Duration::MAX)
            .saturating_mul(2)
            .saturating_add(4 * self.timing.slack);
        self.peers
            .get(&operator)
            .is_some_and(|peer| peer.lateness(now) > limit)
    }

    fn slowest_needed(&self, spans: impl Iterator<Item = Duration>) -> Option<Duration> {
        let mut spans: Vec<_> = spans.collect();
        spans.sort_unstable();
        // We are the quorum's first member.
        spans.get(self.committee.quorum() - 2).copied()
    }

    pub fn status(&self, now: Instant) -> Vec<PeerStatus> {
        let describe = |(&operator, peer): (&OperatorId, &Peer)| PeerStatus {
            operator,
            tip: peer.tip,
            voting: peer.voting,
            round_trip: peer
                .round_trip(now)
                .filter(|&span| span < 10 * self.timing.heartbeat),
        };
        self.peers.iter().map(describe).collect()
    }
}
