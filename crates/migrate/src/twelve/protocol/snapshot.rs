//! Checkpoints, and the snapshots from which anybody starts without reading the log before them:
//! rules E1 to E5.

use bulkhead_primitives::{Digest, Statement, merkle};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The length of every piece but the last.
pub const PIECE_BYTES: usize = 256 << 10;

/// "It is time for a snapshot." Under a quorum's signatures it ends the consensus epoch, so every
/// operator's log has a cut at its block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The first is 1.
    pub serial: u64,
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "checkpoint";
}

/// "This block holds this checkpoint, and the ledger after it has this image. Both are on my disk."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub serial: u64,
    pub view: u64,
    pub block: Digest,
    pub image: SnapshotId,
}

impl Statement for Summary {
    const DOMAIN: &'static str = "snapshot";
}

/// Names an `Image`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The Merkle root of its pieces.
    pub digest: Digest,
    pub bytes: u64,
}

/// The canonical bytes of a ledger: see `Ledger::image`. They leave
/// out the genesis, so that a genesis can name the image that it starts from. Clones are cheap.
#[derive(Debug, Clone)]
pub struct Image {
    pub bytes: Bytes,
    pub tree: Arc<merkle::Tree>,
}

fn leaf(piece: &[u8]) -> Digest {
    Digest::of("snapshot piece", &Digest::of_bytes(piece))
}

impl Image {
    pub fn new(bytes: Bytes) -> Self {
        let leaves = bytes.chunks(PIECE_BYTES).map(leaf).collect();
        let tree = Arc::new(merkle::Tree::new(leaves));
        Self { bytes, tree }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn id(&self) -> SnapshotId {
        SnapshotId {
            digest: self.tree.root(),
            bytes: self.bytes.len() as u64,
        }
    }
}

impl PartialEq for Image {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Image {}
