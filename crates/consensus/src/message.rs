//! What the operators' logs say to each other. Any message may be lost, repeated or reordered.

use crate::{BLOCK_BYTES_MAX, Block, BlockRef, ConsensusEpoch, Final, LastVote, View};
use bulkhead_host::{Limits, LinkKind};
use bulkhead_primitives::Instant;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const LIMITS: Limits = Limits {
    kind: LinkKind::Log,
    frame_bytes: 2 * BLOCK_BYTES_MAX,
    queue_bytes: 8 * BLOCK_BYTES_MAX,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogMessage {
    /// Simplex's own traffic, in its own encoding. Simplex takes a frame of another epoch for
    /// cheating, so each says which it is of.
    Engine(ConsensusEpoch, Channel, Bytes),
    /// Please order this. It was not final up to my `tip`, so if you have seen it since, forget it.
    Entry {
        tip: View,
        entry: Bytes,
    },
    /// A leader's proposal, or the answer to `Want`.
    Block(Block),
    /// Please send this block, which is not far above my `tip`.
    Want {
        block_ref: BlockRef,
        tip: View,
    },
    /// What became final after this view?
    Since(View),
    Finals(Vec<Final>),
    Heartbeat(Heartbeat),
    /// The answer to the heartbeat that was sent at this time.
    Echo(Instant),
    /// As `Want`, but please send the blocks between it and my `tip` too.
    WantAncestors {
        block_ref: BlockRef,
        tip: View,
    },
    /// A block that was wanted, then its parent, and so on for as long as the frame has room.
    Ancestors(Vec<Block>),
    /// From a [wary voter](crate::Wariness), whose nonce is new for each process and epoch.
    WantLastVote {
        epoch: ConsensusEpoch,
        nonce: [u8; 16],
    },
    LastVote {
        nonce: [u8; 16],
        vote: LastVote,
    },
    /// For a gap in my archive: the lots after this view, or else this block of one and its
    /// ancestors.
    WantPast {
        after: View,
        top: Option<BlockRef>,
    },
    Past(Past),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Past {
    Lots(Vec<Final>),
    /// Newest first.
    Ancestors(Vec<Block>),
}

pub(crate) const RATE_LIMITER_PERIOD: Duration = Duration::from_millis(100);
/// How many bytes of large frames are read from one peer in a period.
pub(crate) const RATE_LIMITER_BYTES: usize = 4 * BLOCK_BYTES_MAX;

impl LogMessage {
    /// The limit that it counts against, and how many one peer may send in a period: many times
    /// what an honest one does. The rest are as good as lost.
    pub(crate) fn rate_limiter(&self) -> (&'static str, usize) {
        match self {
            Self::Engine(..) => ("engine", 2048),
            Self::Entry { .. } => ("entries", 4096),
            Self::Block(_) | Self::Finals(_) | Self::Ancestors(_) => ("blocks", 512),
            Self::Want { .. } | Self::WantAncestors { .. } | Self::Since(_) => ("questions", 16),
            Self::WantPast { .. } | Self::Past(_) => ("past", 16),
            Self::Heartbeat(_) | Self::Echo(_) => ("pulses", 256),
            Self::WantLastVote { .. } | Self::LastVote { .. } => ("last votes", 256),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    Votes,
    Certificates,
    Resolver,
}

/// The only thing that an idle log sends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    pub sent: Instant,
    pub tip: View,
    /// The view that my engine is in; `None` if I only follow.
    pub view: Option<View>,
    /// The last vote that I had from you, in case your disk has forgotten it.
    pub your_vote: Option<Bytes>,
    /// About how long each vote of mine waits for my disk.
    pub flush_time: Duration,
}
