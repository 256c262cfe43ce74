//! Which data folder holds a node's *seat*: the place of an operator's control node, or of its
//! worker at one address.
//!
//! A machine that has been replaced may run on, or boot again, with the operator's key and a disk
//! that looks whole. So the ledger counts the folders that have held each seat, as a fencing token.
//! A new folder draws an id and claims the next generation. From then on the ledger refuses every
//! earlier one. No clock has a say in this.
//!
//! A copy of a folder has its id, and a node that is cut off never learns of its successor. So
//! safety still rests on [incarnations](crate::incarnation), and on consensus epochs.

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

    /// Whether the ledger lets this folder take the seat from `holder`.
    #[must_use]
    pub fn succeeds(&self, holder: Option<Self>) -> bool {
        match holder {
            // A worker that moves to a new address brings its number along.
            None => true,
            Some(holder) => holder.generation.checked_add(1) == Some(self.generation),
        }
    }
}

/// A worker's seat, among those of its operator.
pub fn worker_seat(address: &str) -> Digest {
    Digest::of("worker seat", &address)
}

/// A new folder takes a worker's seat. A control node's does so in its first
/// [`NewIncarnation`](crate::incarnation::NewIncarnation).
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewGeneration {
    pub seat: Digest,
    pub folder: Folder,
}

impl Statement for NewGeneration {
    const DOMAIN: &'static str = "seat claim";
}

/// What a folder knows of itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub id: FolderId,
    /// The only generation that it may ever have. It is set by the operator's command, or else when
    /// the folder first sees that it holds the seat. Until then the folder replaces whichever does.
    pub generation: Option<Generation>,
}

/// What a folder is, by a ledger that may be behind the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Holder(Folder),
    /// It may claim the seat, as this folder.
    Claimant(Folder),
    /// It is to replace a folder that the ledger has not heard of.
    Early,
    /// It has been replaced, and no later entry of the log can undo that.
    Retired {
        by: Generation,
    },
}

impl Identity {
    pub fn role(&self, holder: Option<Folder>) -> Role {
        let Some(holder) = holder else {
            return Role::Claimant(Folder {
                generation: self.generation.unwrap_or(1),
                id: self.id,
            });
        };
        if holder.id == self.id {
            return Role::Holder(holder);
        }
        let generation = self
            .generation
            .unwrap_or(holder.generation.saturating_add(1));
        let folder = Folder {
            generation,
            id: self.id,
        };
        if generation <= holder.generation {
            Role::Retired {
                by: holder.generation,
            }
        } else if folder.succeeds(Some(holder)) {
            Role::Claimant(folder)
        } else {
            Role::Early
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: FolderId = [1; 16];
    const THIRD: Folder = Folder {
        generation: 3,
        id: [2; 16],
    };

    fn role(generation: Option<Generation>) -> Role {
        Identity {
            id: OURS,
            generation,
        }
        .role(Some(THIRD))
    }

    #[test]
    fn a_folder_replaces_only_the_one_that_it_names() {
        assert_eq!(role(Some(2)), Role::Retired { by: 3 });
        assert_eq!(role(Some(3)), Role::Retired { by: 3 });
        assert_eq!(
            role(Some(4)),
            Role::Claimant(Folder {
                generation: 4,
                id: OURS
            })
        );
        assert_eq!(role(Some(5)), Role::Early);
    }

    #[test]
    fn one_that_names_none_replaces_the_holder() {
        assert_eq!(
            role(None),
            Role::Claimant(Folder {
                generation: 4,
                id: OURS
            })
        );
    }
}
