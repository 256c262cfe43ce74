//! Checkpoints, and the snapshots from which anybody starts without reading the log before them:
//! rules E1 to E5.
//!
//! A [`Checkpoint`] is an entry of the log. The ledger after its block has one [`Image`], which five
//! operators certify in a [`Summary`]. An image travels in [`Piece`]s. Each proves itself, so any
//! operator may give any of them, and none can make us keep a false byte.

use bulkhead_primitives::{Digest, Roster, Statement, merkle};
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

    fn digest_in(&self, roster: &Roster) -> Digest {
        self.digest(roster.log_id())
    }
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

    fn digest_in(&self, roster: &Roster) -> Digest {
        self.digest(roster.log_id())
    }
}

/// Names an [`Image`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotId {
    /// The Merkle root of its pieces.
    pub digest: Digest,
    pub bytes: u64,
}

impl SnapshotId {
    fn pieces(&self) -> u64 {
        self.bytes.div_ceil(PIECE_BYTES as u64)
    }
}

/// The canonical bytes of a ledger: see [`Ledger::image`](crate::ledger::Ledger::image). They leave
/// out the genesis, so that a genesis can name the image that it starts from. Clones are cheap.
#[derive(Debug, Clone)]
pub struct Image {
    bytes: Bytes,
    tree: Arc<merkle::Tree>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub number: u32,
    pub bytes: Bytes,
    pub proof: merkle::Proof,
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

    pub fn piece(&self, number: u32) -> Option<Piece> {
        let piece = self.bytes.chunks(PIECE_BYTES).nth(number as usize)?;
        Some(Piece {
            number,
            bytes: self.bytes.slice_ref(piece),
            proof: self.tree.prove([number]),
        })
    }
}

impl PartialEq for Image {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Image {}

/// An image that is being put together, in the order of its pieces.
#[derive(Debug)]
pub struct Download {
    id: SnapshotId,
    pieces: Vec<Bytes>,
}

impl Download {
    /// `id` must come from a genesis or a certified summary.
    pub fn new(id: SnapshotId) -> Self {
        let pieces = Vec::new();
        Self { id, pieces }
    }

    pub fn id(&self) -> SnapshotId {
        self.id
    }

    /// The number of the next piece.
    pub fn wanted(&self) -> u32 {
        self.pieces.len() as u32
    }

    /// Returns whether this was the next piece.
    pub fn take(&mut self, piece: Piece) -> bool {
        if piece.number != self.wanted() {
            return false;
        }
        // Whoever could alter one piece could choose our ledger.
        if piece.proof.root([(piece.number, leaf(&piece.bytes))]) != Some(self.id.digest) {
            return false;
        }
        self.pieces.push(piece.bytes);
        true
    }

    /// `None` until it has every piece.
    pub fn image(&self) -> Option<Image> {
        if u64::from(self.wanted()) < self.id.pieces() {
            return None;
        }
        Some(Image::new(self.pieces.concat().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn image(bytes: usize) -> Image {
        Image::new((0..bytes).map(|at| (at % 251) as u8).collect())
    }

    #[test]
    fn an_image_is_put_together_from_its_pieces() {
        for bytes in [1, PIECE_BYTES, 3 * PIECE_BYTES + 1] {
            let image = image(bytes);
            let mut download = Download::new(image.id());
            while let Some(piece) = image.piece(download.wanted()) {
                assert!(download.image().is_none());
                assert!(download.take(piece));
            }
            assert!(download.image().unwrap().bytes() == image.bytes());
        }
    }

    #[test]
    fn a_false_piece_is_not_kept() {
        let true_image = image(2 * PIECE_BYTES);
        let mut download = Download::new(true_image.id());
        let first = true_image.piece(0).unwrap();
        let second = true_image.piece(1).unwrap();
        let renumbered = Piece {
            number: 0,
            ..second.clone()
        };
        let altered = Piece {
            bytes: first.bytes.slice(1..),
            ..first.clone()
        };
        let of_another_image = image(3 * PIECE_BYTES).piece(0).unwrap();
        for piece in [second, renumbered, altered, of_another_image] {
            assert!(!download.take(piece), "a false piece was kept");
        }
        assert!(download.take(first.clone()));
        assert!(!download.take(first));
    }
}
