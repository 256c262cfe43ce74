//! Which data folder holds a node's *seat*: the place of an operator's control node, or of its
//! worker at one address.

use bulkhead_primitives::{Digest, Statement};
use serde::{Deserialize, Serialize};

/// The first folder of a seat is number 1.
pub type Generation = u32;
pub type FolderId = [u8; 16];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Folder {
    pub generation: Generation,
    pub id: FolderId,
}

impl Folder {
    /// The folder in which a control node took part in the first ceremony. It needs no claim.
    pub const FOUNDER: Self = Self {
        generation: 1,
        id: [0; 16],
    };

    #[must_use]
    pub fn succeeds(&self, holder: Option<Self>) -> bool {
        match holder {
            // A worker that moves to a new address brings its number along.
            None => true,
            Some(holder) => holder.generation.checked_add(1) == Some(self.generation),
        }
    }
}

/// A new folder takes a worker's seat. A control node's does so in its first
/// `NewIncarnation`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewGeneration {
    pub seat: Digest,
    pub folder: Folder,
}

impl Statement for NewGeneration {
    const DOMAIN: &'static str = "seat claim";
}
