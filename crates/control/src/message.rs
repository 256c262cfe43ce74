//! What control nodes say to each other, outside the log. Each frame is one message.

use bulkhead_host::{Limits, LinkKind};
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{Certificate, Digest, SeedEpoch, Signature, Signed, Window};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    genesis::SignedGenesis,
    inbox::SealedSeed,
    incarnation::Incarnation,
    motion::Approval,
    results::{Head, ShardResult},
    roster::{KeyChange, RosterHistory},
    snapshot::{Checkpoint, Piece, Summary},
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

pub const LIMITS: Limits = Limits {
    kind: LinkKind::Control,
    frame_bytes: 2 << 20,
    queue_bytes: 8 << 20,
};

/// The first frame on a link between control nodes. The log has links of its own, so that no vote
/// waits behind anything else.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    /// [`bulkhead_consensus::LogMessage`]s follow.
    Log,
    /// [`ControlMessage`]s follow.
    Control,
}

/// May hold seeds, so it cannot be printed.
#[derive(Clone, Serialize, Deserialize)]
pub enum ControlMessage {
    /// For the first ceremony. A node that is past it answers this and `Locked` with `Founded`.
    Founding(Part),
    Locked(SignedGenesis),
    Founded(SignedGenesis),
    /// For a later ceremony, which `attempt` names.
    Renewing {
        attempt: Digest,
        part: Part,
    },
    WantSeeds(SeedEpoch),
    /// Those that both of us are holders of.
    Seeds {
        epoch: SeedEpoch,
        seeds: Vec<(Holders, Seed)>,
    },
    /// The answer if those seeds are gone. It is also sent unasked, when there is news.
    Erased(Erasure),
    /// Mine, of the motions that are waiting.
    Approvals(Vec<Signed<Approval>>),
    Cleared(Certificate<ShardResult>),
    Head(Signed<Head>),
    /// Asks for this window and some after it.
    WantPublished(Window),
    /// In order.
    Published(Vec<Published>),
    /// With the latest incarnation of the sender's control node that its own ledger has.
    Standing(Incarnation, Vec<DeploymentProgress>),
    WantHeight {
        nonce: u64,
    },
    /// That of my ledger, when the question came.
    Height {
        nonce: u64,
        height: u64,
    },
    /// I call for this checkpoint.
    Checkpoint(Signed<Checkpoint>),
    SnapshotVote(Signed<Summary>),
    /// My latest, for a peer that seems to lack it.
    Snapshot(Certificate<Summary>),
    WantPiece {
        image: Digest,
        number: u32,
    },
    Piece(Piece),
    /// My administrator would like to see this one, which you have approved.
    WantMotion(Digest),
    Motion {
        motion: Digest,
        encoded: bytes::Bytes,
    },
    /// On the genesis that our administrator has chosen.
    Chosen(Signature),
    /// My ledger wants this change next.
    KeyChange(Box<Signed<KeyChange>>),
    /// It goes before a `Snapshot`, whose signers the peer may not know.
    Roster(RosterHistory),
}

pub(crate) const RATE_LIMITER_PERIOD: Duration = Duration::from_millis(100);
/// How many bytes are read from one peer in a period.
pub(crate) const RATE_LIMITER_BYTES: usize = 4 << 20;

impl ControlMessage {
    /// The limit that it counts against, and how many one peer may send in a period. The rest are
    /// as good as lost. What a cheater can provoke from an honest peer never shares a limit with
    /// that peer's results.
    pub(crate) fn rate_limiter(&self) -> (&'static str, usize) {
        match self {
            Self::Founding(_)
            | Self::Chosen(_)
            | Self::Locked(_)
            | Self::Founded(_)
            | Self::Renewing { .. } => ("ceremony", 32),
            Self::WantSeeds(_) | Self::Seeds { .. } | Self::Erased(_) => ("seeds", 32),
            Self::Approvals(_) => ("approvals", 256),
            Self::WantMotion(_) => ("wanted motions", 2),
            Self::Motion { .. } => ("motions", 8),
            Self::Cleared(_) => ("shards", 1024),
            Self::Head(_) | Self::Published(_) => ("windows", 128),
            Self::WantPublished(_) => ("questions", 8),
            Self::KeyChange(_) => ("key changes", 8),
            Self::Roster(_) => ("rosters", 1),
            Self::Standing(..) => ("standing", 16),
            Self::WantHeight { .. } | Self::Height { .. } => ("heights", 32),
            Self::Checkpoint(_) | Self::SnapshotVote(_) | Self::Snapshot(_) => ("checkpoints", 8),
            Self::WantPiece { .. } | Self::Piece(_) => ("pieces", 4),
        }
    }
}

/// All that one operator has to say to another in a ceremony, so far.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub nonce: Digest,
    /// One for each seed that both of us hold, in rising order of holders.
    pub contributions: Vec<Seed>,
    /// One for each seed that I hold, once I have everybody's contributions.
    pub commitments: Option<Vec<ShownSeed>>,
    /// On the outcome and on any parcels, once all commitments agree and my seeds are on my disk.
    pub signatures: Option<Vec<Signature>>,
}

/// All that is public of a new seed. Its honest makers show the same.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShownSeed {
    pub commitment: Digest,
    /// For each of its absent holders that has an inbox, in rising order.
    pub sealed: Vec<SealedSeed>,
}

/// How far the sender has come with erasing old seeds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Erasure {
    pub erased: ErasedEpochs,
    /// The age of each epoch that it keeps and no window needs.
    pub unused_for: BTreeMap<SeedEpoch, Duration>,
}

/// A certified window, with every shard's place in it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub head: Certificate<Head>,
    pub shards: Vec<ShardResult>,
}

/// How one deployment stands with the sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeploymentProgress {
    /// The first window that it has not published.
    pub unpublished: Window,
    /// The first window of which its workers have not stored every shard's record.
    pub unstored: Window,
    /// For each shard, the address of the worker that has it.
    pub routes: Vec<String>,
    /// For each shard, whether that worker takes bids and is to go on doing so.
    pub serving: Vec<bool>,
    /// How many of the log's motions have reached all of its workers that may be taking bids.
    pub motions_followed: u64,
}
