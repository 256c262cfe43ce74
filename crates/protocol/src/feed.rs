//! The link between a control node and one of its own workers, who trust each other.
//!
//! The feed is ordered: each frame is `(sequence: u64, Feed)`, counting from 0 on each link. A
//! worker that sees a gap, or hears nothing for some seconds, hangs up. The next link starts again
//! with [`Feed::Start`].
//!
//! Only a worker on the folder that holds its seat is fed. Any other is told who does, and nothing
//! else.

use crate::{
    admin::Word,
    circuits::Computing,
    erasure::ErasedEpochs,
    folder::{Folder, FolderId},
    ledger::{Entry, Snapshot},
    release::{ProtocolVersion, Release},
    results::{Attestation, Publication, ShardResult},
    seal::CertifiedSeal,
};
use bulkhead_primitives::{
    Certificate, DeploymentId, Digest, OperatorId, SeedEpoch, Shard, Window, link::LinkStatus,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// No longer address of a peer's worker is passed on.
pub const ADDRESS_BYTES_MAX: usize = 260;

/// From the control node. Holds seeds, so it cannot be printed.
#[derive(Clone, Serialize, Deserialize)]
pub enum Feed {
    /// The folder that holds this worker's seat. It comes before `Start`, and again if the worker
    /// is replaced.
    Seat {
        /// The cluster whose ledger says so.
        genesis: Digest,
        holder: Option<Folder>,
        /// A worker that lacks it stops here, since it could not read `Start`.
        protocol: ProtocolVersion,
    },
    Start {
        me: OperatorId,
        ledger: Box<Snapshot>,
    },
    /// The next entry that the control node's ledger accepted.
    Entry(Entry),
    /// This operator's seeds of an epoch, encoded.
    Seeds {
        epoch: SeedEpoch,
        seeds: Bytes,
    },
    /// The seeds of these epochs are gone for good.
    Erase(ErasedEpochs),
    /// Where an operator, this one included, serves the shards of a deployment: an address for
    /// each.
    Routes {
        operator: OperatorId,
        deployment: DeploymentId,
        workers: Vec<String>,
    },
    /// Serve this shard of each window.
    Assign {
        deployment: DeploymentId,
        index: u16,
        served: Served,
    },
    Release {
        deployment: DeploymentId,
        index: u16,
    },
    Close(Window),
    /// For a shard that this worker serves: this operator has signed the head of the first
    /// unpublished window.
    Attested(Box<Attestation>),
    /// For a shard that this worker serves. Windows are published in order.
    Published(Box<Publication>),
    /// The first unpublished window is agreed, and the control node lacks this shard's result. A
    /// worker that has stored the record answers with [`Report::Computed`].
    WantResult(Shard),
    /// About twice a second, so that a lost frame is soon missed. A control node that is cut off
    /// sends none.
    Tick,
    /// The first window of a deployment that is not published. Every worker is told, before it is
    /// given any shard and after each publication.
    Unpublished(Window),
    /// The administrator's word, for the windows that wait for it now.
    Vouched(Word),
    /// For the worker to keep, and to give back in its next [`Report::Hello`].
    Homes(Homes),
    /// The addresses of the spares, with each tick, if the operator keeps any.
    Spares(Vec<String>),
    /// Each operator's gateways, by the control node's cluster file.
    Gateways(Vec<Vec<String>>),
}

/// Which of an operator's workers has each shard of each deployment.
pub type Homes = BTreeMap<(DeploymentId, u16), Home>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub worker: String,
    /// Of two homes for one shard, the one with the later stamp counts.
    pub stamp: Stamp,
}

/// When a shard was last moved to a worker, or that worker last caught up with it. A home that has
/// seen neither has the default, which is the earliest.
///
/// It goes by the log, since a counter would go back with the disk that it is on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    ledger_height: u64,
    /// Orders the stamps of one height.
    sequence: u64,
}

impl Stamp {
    /// A later one, and as late as a ledger of this height.
    pub fn next(self, ledger_height: u64) -> Self {
        let following = Self {
            sequence: self.sequence.saturating_add(1),
            ..self
        };
        following.max(Self {
            ledger_height,
            sequence: 0,
        })
    }
}

/// Whether any process of this operator has served a shard before, as far as the control node
/// knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Served {
    /// None can have.
    Never,
    /// None has said so, by a disk that seems whole. A worker with nothing of the shard has then
    /// lost nothing, unless that disk is old.
    NotThatWeKnow,
    Perhaps,
    /// None has said so, and no worker at another address has been told to, by a disk that is known
    /// to be current.
    NotElsewhere,
}

/// From the worker.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Report {
    /// The first message on a link. `process` is new each time that the worker starts.
    Hello {
        address: String,
        folder: FolderId,
        process: Digest,
        /// What its folder has kept of [`Feed::Homes`].
        homes: Homes,
    },
    /// The answer to a [`Feed::Seat`] that names the folder which this one replaces.
    Claim(Folder),
    /// For the log. Sent again until it shows in the feed.
    Submit(Entry),
    /// What this worker has computed itself. Sent again until the window is published.
    Computed(ShardResult),
    /// What a quorum of the shard's workers have computed. Sent again until the window is
    /// published.
    Cleared(Certificate<ShardResult>),
    /// Asks for [`Feed::Published`] from this window on, for a worker that is catching up.
    WantPublished { from: Window, index: u16 },
    /// The shards that the worker has rejoined and takes bids for. Sent on each change, and once a
    /// second.
    Serving {
        shards: Vec<(DeploymentId, u16)>,
        /// Those that it has rejoined too, but in which too few counterparts answer it, or its clock
        /// is too fast for it to take bids.
        unreached: Vec<(DeploymentId, u16)>,
    },
    /// For each shard that the worker has, the first window whose record it lacks. Once a second.
    Unstored(Vec<Shard>),
    /// Once a second, and whenever a motion has come.
    Alive(Counters),
    /// Once a second, and whenever a window has been computed.
    Computing(Computing),
    /// Once a second.
    Links(Vec<LinkStatus>),
    /// All the seals that one shard still lacks, for the next block if this operator leads it. Sent
    /// once.
    Seals(Vec<CertifiedSeal>),
    /// The `memory_mib` and `disk_mib` with which this worker has started. Once a second.
    Room { memory_bytes: u64, disk_bytes: u64 },
    /// The shards that this worker could go on with from their mirrors. Once a second, if the operator
    /// keeps spares.
    Mirrors(Vec<(DeploymentId, u16)>),
    /// What this worker runs. Once a second.
    Release(Release),
}

/// What a worker process has done since it started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub sheets_taken: u64,
    pub sheets_refused: u64,
    pub bids_cleared: u64,
    pub and_gates: u64,
    pub shards_computed: u64,
    /// Those whose results it took from a peer.
    pub shards_adopted: u64,
    /// How many of its shards have a window now that it cannot compute.
    pub shards_stalled: u64,
    pub sent_bytes: u64,
    /// How many ANDs' worth of triples wait in its pools now.
    pub triples_ready: u64,
    /// How many are connected now.
    pub bidders: u64,
    /// The administrator's word at which some window's recovery would end now.
    pub awaits: Option<Word>,
    /// How many motions its ledger has.
    pub motions: u64,
}
