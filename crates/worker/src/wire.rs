//! What workers send each other. Bidders' and control nodes' messages are in `bulkhead_protocol`.

use bulkhead_host::{Host, Limits, LinkKind};
use bulkhead_mpc_core::output_keys::HeldOutputKeys;
use bulkhead_primitives::{
    DeploymentId, Digest, Party, PublicKey, Roster, SeedEpoch, Shard, Signed, Window, codec,
};
use bulkhead_protocol::{
    bidder::REQUEST_BYTES_MAX,
    circuits::CircuitsSerial,
    incarnation::Incarnation,
    ledger::MirrorName,
    results::{ShardResult, SignedHead},
    versions::GrantPage,
};
use bytes::Bytes;
use rand::RngExt;
use serde::{Deserialize, Serialize};

pub use bulkhead_records::watch::{Packed, ShardReport, Ticket, Watch};

pub const COUNTERPART_LIMITS: Limits = Limits {
    kind: LinkKind::Counterpart,
    frame_bytes: 4 << 20,
    queue_bytes: 16 << 20,
};
pub const CARRY_LIMITS: Limits = Limits {
    kind: LinkKind::Carry,
    frame_bytes: 4 << 20,
    queue_bytes: 1 << 10,
};
pub const MPC_LIMITS: Limits = Limits {
    kind: LinkKind::Mpc,
    frame_bytes: bulkhead_mpc_net::FRAME_BYTES_MAX + 64,
    queue_bytes: 64 << 20,
};
pub const SIBLING_LIMITS: Limits = Limits {
    kind: LinkKind::Sibling,
    frame_bytes: 64 * REQUEST_BYTES_MAX,
    queue_bytes: 64 << 20,
};

/// The first frame on a link from another worker.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    /// From another operator's worker for this shard. Each frame after it is a [`Note`].
    Counterpart {
        deployment: DeploymentId,
        index: u16,
    },
    /// The same, for the computation, whose bulk must never keep a seal or a vote waiting. Each
    /// frame after it is an [`MpcHeader`], then a message of `bulkhead_mpc_net`.
    Mpc {
        deployment: DeploymentId,
        index: u16,
    },
    /// From another worker of this operator. Each frame after it, both ways, is a
    /// [`SiblingMessage`].
    Sibling,
    /// From a sibling that served this shard before, and offers its journals.
    Bequest {
        deployment: DeploymentId,
        index: u16,
    },
    /// From any operator's worker for another shard, which wants the persistent state that this one
    /// left.
    Carry(Shard),
    /// The same for the terms that rest there.
    Resting(Shard),
    /// From a sibling that served this shard before, and offers its records.
    Records {
        deployment: DeploymentId,
        index: u16,
    },
    /// From the sibling that clears a shard, for the bids that this one takes. Each frame back is
    /// [`Streamed`]. The sibling greets again to have the stream's end repeated.
    Stream {
        intake: Shard,
        clearing: u16,
        first_page: u32,
    },
    /// From any operator's worker for a clearing shard, which has not had that stream whole.
    Rescue {
        intake: Shard,
        clearing: u16,
        request: RescueRequest,
    },
    /// From a sibling that serves a shard, and keeps its mirror here.
    Mirror(MirrorName),
}

impl Greeting {
    /// The first frame of a link in this cluster.
    pub fn frame(&self, roster: &Roster) -> bytes::Bytes {
        [&codec::encode(self)[..], self.mark(roster)]
            .concat()
            .into()
    }

    /// `None` as well for the greeting of a cluster that has been given up.
    pub fn of_frame(frame: &[u8], roster: &Roster) -> Option<Self> {
        let (greeting, mark) = codec::decode_start::<Self>(frame).ok()?;
        (mark == greeting.mark(roster)).then_some(greeting)
    }

    /// The other callers only ask, or bring what proves itself.
    fn mark<'a>(&self, roster: &'a Roster) -> &'a [u8] {
        match self {
            Self::Counterpart { .. }
            | Self::Mpc { .. }
            | Self::Sibling
            | Self::Mirror(_)
            | Self::Bequest { .. } => roster.link_mark(),
            _ => &[],
        }
    }

    /// Whether a link of this kind may start with it.
    pub fn fits(self, kind: LinkKind) -> bool {
        match self {
            Self::Counterpart { .. } => matches!(kind, LinkKind::Counterpart | LinkKind::Archive),
            Self::Mpc { .. } => kind == LinkKind::Mpc,
            Self::Sibling
            | Self::Bequest { .. }
            | Self::Records { .. }
            | Self::Stream { .. }
            | Self::Mirror(_) => kind == LinkKind::Sibling,
            Self::Carry(_) | Self::Resting(_) | Self::Rescue { .. } => kind == LinkKind::Carry,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Intake(Window, bulkhead_intake::IntakeMessage),
    Vote(Signed<ShardResult>),
    Records(bulkhead_records::RecordMessage),
    /// Asks which of the sender's incarnations the receiver has seen in the log.
    WantMyIncarnation,
    YourIncarnation(Incarnation),
    /// Only this incarnation of the receiver answers.
    WantGrants {
        incarnation: Incarnation,
        nonce: u64,
        after: Option<Party>,
    },
    Grants {
        nonce: u64,
        page: GrantPage,
    },
}

/// Names one process's fragments of one shard of one window. The numbers of sheets and pages mean
/// nothing outside their stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(pub [u8; 16]);

impl StreamId {
    pub fn random(host: &Host) -> Self {
        Self(host.rng().random())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Streamed {
    /// Some [fragments](bulkhead_protocol::shuffle::Fragment), encoded one after another.
    Page {
        stream: StreamId,
        number: u32,
        bytes: Bytes,
    },
    Manifest(Manifest),
}

/// Ends a stream, once the log has agreed the window.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub stream: StreamId,
    pub pages: u32,
    /// The stream's sheets that are not in the agreed set, rising.
    pub left_out: Vec<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RescueRequest {
    /// Answered by one frame, with the digest of each page.
    Digests,
    /// Answered by a frame for each page.
    Pages,
}

#[derive(Serialize, Deserialize)]
pub enum SiblingMessage {
    Relayed(Relayed),
    /// From a gateway: some of its bidders wait for this shard's results.
    Subscribe(Shard, Vec<Watch>),
    Report(ShardReport),
    /// Follows reports that had only the operator's own signature: the head under a quorum's.
    Certified(SignedHead),
    /// From the shard that takes some parties' sheets, to one that may have outputs for them.
    OutputKeys(PassedKeys),
    /// For this shard, from one that took some of its parties' sheets before the number of shards changed.
    Leases(Shard, bulkhead_intake::Leases),
}

/// This operator's part of some parties' output keys. It is secret, so it cannot be printed.
#[derive(Serialize, Deserialize)]
pub struct PassedKeys {
    pub genesis: Digest,
    pub deployment: DeploymentId,
    pub epoch: SeedEpoch,
    /// Each party comes with the key that it reads by.
    pub held: Vec<((Party, PublicKey), HeldOutputKeys)>,
}

/// A bidder's request on its way to the worker that serves its shard, or a reply on its way back.
#[derive(Serialize, Deserialize)]
pub struct Relayed {
    pub deployment: DeploymentId,
    pub party: Party,
    pub frame: Bytes,
}

/// Says which computation a frame belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MpcHeader {
    pub window: Window,
    pub serial: CircuitsSerial,
    /// Of the stock that the sender draws on.
    pub founder: Window,
}

impl MpcHeader {
    /// Splits a frame into its header and the rest, without copying.
    pub fn split(frame: &Bytes) -> Option<(Self, Bytes)> {
        let (header, rest) = codec::decode_start(frame).ok()?;
        Some((header, frame.slice_ref(rest)))
    }
}
