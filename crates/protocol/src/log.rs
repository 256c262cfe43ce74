//! Questions about the log's past.
//!
//! An administrator puts them to its control node. An auditor puts them to a gateway, which passes each
//! on to its control node on a link of its own: one [`Question`], and one [`Answer`].

use crate::genesis::SignedGenesis;
use crate::snapshot::{Piece, Summary};
use bulkhead_primitives::{Certificate, Digest};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Genesis,
    /// The next megabyte or so of the log after this view. Start with 0, or a snapshot's.
    Lots {
        after: u64,
        /// Drawn anew for each reading of the log, so that no late answer to an earlier one counts.
        nonce: u64,
    },
    /// The block `top` of this view, and a frameful of its ancestors. It is for a lot that is too
    /// long for one answer, and of which `Lots` has given only the last block.
    Piece {
        after: u64,
        view: u64,
        top: Digest,
    },
    /// The latest that is certified.
    Snapshot,
    SnapshotPiece {
        image: Digest,
        number: u32,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Genesis(SignedGenesis),
    Lots {
        /// The view at which the operator's log ended when it was asked.
        tip: u64,
        /// Each is an encoded `bulkhead_consensus::Final`.
        lots: Vec<Bytes>,
    },
    /// An encoded list of `bulkhead_consensus::Block`s, newest first.
    Piece(Bytes),
    Snapshot(Option<Certificate<Summary>>),
    /// `None` if the operator does not have that image, or no longer.
    SnapshotPiece(Option<Piece>),
}
