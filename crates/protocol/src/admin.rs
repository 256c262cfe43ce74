//! The link between an operator's administrator and its control node.
//!
//! An administrator speaks for one operator. A change happens when five of them approve the same
//! motion. Each frame is one message. Any request may be repeated, and a node that is behind
//! answers only `Status`.

use crate::{
    circuits::{Circuits, Computing},
    feed::Counters,
    folder::Generation,
    log,
    motion::{Motion, Serials},
    release::{ProtocolVersion, Release},
    roster::RosterHistory,
};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, SeedEpoch, Window, link::LinkStatus};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The largest encoded motion. Split long lists of bidders or auctions over several.
pub const MOTION_BYTES_MAX: usize = 1_000_000;
/// So many admissions fit that, whatever their quotas.
pub const BIDDERS_IN_A_MOTION: usize = 10_000;
pub const FRAME_BYTES_MAX: usize = 64 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered once the motion's fate is final, or at once if this operator refuses it. Each repeat
    /// renews the approval.
    Approve {
        motion: Motion,
        /// Drawn anew for each command. The repeats of an attempt that was refused are refused too.
        attempt: u64,
    },
    /// Closes a window now, at this operator, whatever the schedule says.
    Close(Window),
    Status,
    Log(log::Question),
    /// Calls for new seeds now. The others join in once t + 1 have called. Answered with `Status`.
    Renew {
        epoch: SeedEpoch,
    },
    /// Moves every shard off one of this operator's workers, or lets it have shards again. Answered
    /// with `Status`.
    Drain {
        worker: String,
        drain: bool,
    },
    /// Gives the administrator's word to the one process that waits under this code, if any does.
    /// Answered with `Status`.
    Vouch {
        start: StartCode,
        word: Word,
    },
    /// Answered once this operator's log has all that a quorum's had after the request was made, and
    /// a quorum's have all that this one had then.
    CatchUp {
        /// Drawn anew for each command.
        nonce: u64,
    },
    /// Which motions other operators have approved, and the log has not enacted.
    Proposals,
    /// The motion with this id. Each operator that has approved it may answer, or none.
    Proposal(Digest),
    /// Founds the cluster without the first ceremony, with whoever is given the same
    /// [codes](Status::founding_code). They must be a quorum's or more, and this node's among them. Answered
    /// with `Status`.
    Found(BTreeSet<u64>),
    /// As `Approve`, but refused if a round could then overrun its window, alone or beside the other motions
    /// that this operator approves.
    ApproveIfInTime {
        motion: Motion,
        attempt: u64,
    },
}

/// What only an administrator can know about disks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Word {
    /// This node's disk is the one on which it last ran, and has not been restored.
    Current,
    /// Whichever disks the rebuilding workers still lack are gone for good.
    Lost,
}

/// Names one start of one process, so that no word can outlast it. It is no secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartCode(pub u32);

impl StartCode {
    /// `nonce` is drawn anew at each start.
    pub fn of(nonce: &[u8]) -> Self {
        let [a, b, c, d, ..] = Digest::of("start code", nonce).0;
        Self(u32::from_le_bytes([a, b, c, d]))
    }

    /// What gives this word to that process.
    pub fn command(self, word: Word) -> String {
        match word {
            Word::Current => format!("bulkhead vouch {}", self.0),
            Word::Lost => format!("bulkhead vouch --lost {}", self.0),
        }
    }

    /// What a process that waits for this word asks of its administrator.
    pub fn plea(self, word: Word) -> String {
        let command = self.command(word);
        match word {
            Word::Current => format!(
                "waits for more operators, since nothing shows that its disk is current. If that \
                 disk is the one on which it last ran, and neither it nor that of a worker whose \
                 shards it took over has been restored from a backup, type: {command}"
            ),
            Word::Lost => format!(
                "waits, since too many operators' workers are on empty or old disks. First bring back \
                 every disk that can be had. To go on then, without any bids that only the missing \
                 disks have, type: {command}"
            ),
        }
    }
}

/// A process that would go on at its administrator's word.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub address: String,
    pub start: StartCode,
    pub word: Word,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Enacted {
        motion: Digest,
    },
    /// No log can ever enact it.
    Declined {
        motion: Digest,
        reason: String,
    },
    /// No approval of this operator's stands, and this attempt will get none. Five others can still
    /// enact the motion.
    Refused {
        motion: Digest,
        attempt: u64,
        reason: String,
    },
    Closing(Window),
    Status(Box<Status>),
    Log(log::Question, log::Answer),
    CaughtUp {
        nonce: u64,
    },
    /// Each motion's id, and those who have lately said that they approve it. They may have stopped since.
    Proposals(Vec<(Digest, Vec<OperatorId>)>),
    /// A peer has sent this for the motion. It is that only if it has that id.
    Proposal {
        motion: Digest,
        encoded: Bytes,
    },
    /// Goes before an answer, if an operator's key has been replaced since the link's last.
    Roster(RosterHistory),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub operator: Option<OperatorId>,
    pub phase: Phase,
    /// What keeps it from taking part, whatever its phase.
    pub hindrance: Option<Hindrance>,
    /// `None` until the ceremony is over.
    pub genesis: Option<Digest>,
    /// The control node's own. `None` until the ceremony is over.
    pub release: Option<Release>,
    /// The one that the cluster is on.
    pub protocol: ProtocolVersion,
    /// What each operator, this one included, last told the log that all its processes run.
    pub releases: Vec<(OperatorId, Release)>,
    /// The number of the folder that holds the control node's seat.
    pub folder: Option<Generation>,
    pub epoch: SeedEpoch,
    /// The epochs whose seeds this operator has.
    pub seeds: Vec<SeedEpoch>,
    /// While a ceremony goes on: whose part is missing, or does not match ours.
    pub ceremony_awaits: Option<Vec<OperatorId>>,
    /// Until the node has a genesis: a number that its folder has drawn.
    pub founding_code: Option<u64>,
    /// Who is to make the log's next block.
    pub leader: Option<OperatorId>,
    /// The view of the log's last final block.
    pub log_tip: u64,
    pub log_view: u64,
    /// How many entries wait for a block.
    pub log_pending: u64,
    pub peers: Vec<PeerStatus>,
    /// To the slowest of the nearest quorum, with passing delays left out. `None` until so many
    /// peers have answered.
    pub round_trip_us: Option<u64>,
    /// The control node's own.
    pub links: Vec<LinkStatus>,
    pub workers: Vec<WorkerStatus>,
    pub deployments: Vec<DeploymentStatus>,
    /// The ids of motions that this operator approves and the log has not enacted, each with the
    /// operators known to approve.
    pub motions: Vec<(Digest, Vec<OperatorId>)>,
    /// How many motions other operators say that they approve, and this one does not.
    pub motions_awaiting_us: u64,
    #[serde(rename = "named")]
    pub blamed: Vec<OperatorId>,
    pub waiting: Vec<Waiting>,
    pub sent_bytes: u64,
    /// What each of its workers has.
    pub worker_memory_bytes: u64,
    pub worker_disk_bytes: u64,
}

impl Status {
    /// Whether the control node takes its full part.
    pub fn is_ready(&self) -> bool {
        self.phase == Phase::Ready && self.hindrance.is_none()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Hindrance {
    DiskHangs,
    /// It hears or reaches too few peers to make a quorum with them.
    NoQuorum,
    /// Enough peers answer, but too few vote, or entries wait and none becomes final.
    LogCannotMove,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// It has no genesis yet.
    #[default]
    Ceremony,
    /// It has restarted, and waits for the log to record that.
    Rejoining,
    /// The same, from a disk that it knows to be empty or old.
    Rebuilding,
    /// It votes, and is fetching results or seeds, or learning which worker has which shard.
    CatchingUp,
    Ready,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub operator: OperatorId,
    /// `None` while it does not answer.
    pub round_trip_us: Option<u64>,
    /// The number of the folder that holds its control node's seat.
    pub folder: Generation,
    pub voting: bool,
    pub log_tip: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub address: String,
    /// The number of the folder that holds its seat.
    pub folder: Option<Generation>,
    pub alive: bool,
    pub draining: bool,
    /// The shards placed on it.
    pub shards: Vec<(DeploymentId, u16)>,
    /// How many of them it has rejoined and takes bids for.
    pub serving: u64,
    pub counters: Counters,
    pub computing: Computing,
    pub release: Option<Release>,
    pub links: Vec<LinkStatus>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeploymentStatus {
    pub id: DeploymentId,
    pub name: String,
    pub shards: u16,
    pub circuits: Circuits,
    /// The rounds before this one keep earlier circuits.
    pub circuits_since: u64,
    /// The earliest window whose inputs are not agreed.
    pub open: Window,
    /// When it closes, in microseconds of Unix time; `None` if it is closed by hand.
    pub closes: Option<u64>,
    /// From one close to the next; 0 if they are by hand.
    pub period_ms: u64,
    /// How much later than by the schedule it closes, because of an outage.
    pub close_moved_ms: u64,
    /// Set once the deployment is retired. After this round, `open` is a window that will never
    /// open.
    pub last_round: Option<u64>,
    pub auctions: u64,
    pub published: Option<Window>,
    pub serials: Serials,
    /// How many of the log's motions have reached the workers of a quorum of operators.
    pub motions_in_force: u64,
    /// Whether this operator's administrator has closed `open`. The others may not have.
    pub is_closed_by_hand: bool,
    /// Those that fewer than a quorum of operators say they serve. Rounds wait for them.
    pub shards_without_quorum: Vec<u16>,
}

impl DeploymentStatus {
    /// Whether a round with earlier circuits than the latest may be unpublished.
    pub fn is_switching_circuits(&self) -> bool {
        let reached = self.published.map_or(0, |window| window.round);
        reached < self.circuits_since && !self.is_over()
    }

    /// Whether it is retired, and the inputs of its last round are agreed.
    pub fn is_over(&self) -> bool {
        self.last_round.is_some_and(|last| last < self.open.round)
    }
}
