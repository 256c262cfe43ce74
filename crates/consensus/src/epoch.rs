//! Consensus epochs: where one ends, and what follows from that. No I/O.

use crate::{Block, BlockRef, Final, View, engine::Rules};
use bulkhead_primitives::Roster;
use bulkhead_protocol::ledger::{EpochBoundary, EpochEnds, Ledger};
use bulkhead_protocol::snapshot::Summary;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A stretch of the log in which one process votes for each operator. It is named by the view of
/// the block that it follows. It has nothing to do with the epochs of the seeds.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ConsensusEpoch {
    pub follows: View,
}

impl ConsensusEpoch {
    pub const FIRST: Self = Self { follows: 0 };
}

/// A point between two lots, with all that it takes to check the log from there on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub(crate) tip: BlockRef,
    pub(crate) epoch: ConsensusEpoch,
    pub(crate) ends: EpochEnds,
}

impl Position {
    pub fn genesis(roster: &Roster) -> Self {
        Self {
            tip: BlockRef::genesis(roster),
            epoch: ConsensusEpoch::FIRST,
            ends: EpochBoundary::new(roster).ends().clone(),
        }
    }

    /// After the block of a checkpoint. `ledger` is the one that the summary names.
    pub fn of_snapshot(summary: &Summary, ledger: &Ledger) -> Self {
        Self {
            tip: BlockRef {
                view: summary.view,
                digest: summary.block,
            },
            epoch: ConsensusEpoch {
                follows: summary.view,
            },
            ends: ledger.epoch_ends(),
        }
    }

    pub fn view(&self) -> View {
        self.tip.view
    }

    pub(crate) fn checkpoints(&self) -> u64 {
        self.ends.checkpoints()
    }
}

impl Final {
    /// Makes a lot of blocks that a certificate proves, which are the next in the log after
    /// `boundary`.
    ///
    /// Operators see different certificates, so the end of an epoch must not depend on which block
    /// has one. It is the first block that *holds* an entry that ends it. Any later ones are kept only to
    /// prove it.
    pub fn cut(mut blocks: Vec<Block>, certificate: Bytes, boundary: &EpochBoundary) -> Self {
        let ends_epoch = |block: &Block| boundary.ends_epoch(&block.entries);
        let descendants = match blocks.iter().position(ends_epoch) {
            Some(last) => blocks.split_off(last + 1),
            None => Vec::new(),
        };
        Self {
            blocks,
            descendants,
            certificate,
        }
    }
}

/// The epoch that the next block belongs to.
pub(crate) struct Current {
    pub rules: Rules,
    pub boundary: EpochBoundary,
}

impl Current {
    pub fn at(roster: &Roster, position: &Position) -> Self {
        let boundary = EpochBoundary::after(roster, position.ends.clone());
        Self {
            rules: Rules::new(boundary.voters()).in_epoch(position.epoch),
            boundary,
        }
    }

    /// `tip` is the last block that has been followed.
    pub fn position(&self, tip: BlockRef) -> Position {
        Position {
            tip,
            epoch: self.rules.epoch(),
            ends: self.boundary.ends().clone(),
        }
    }

    /// Takes the next lot of the log, which was [cut](Final::cut). Returns whether it ended the
    /// epoch.
    pub fn follow(&mut self, next: &Final) -> bool {
        let Some(last) = next.blocks.last() else {
            return false;
        };
        if !self.boundary.ends_epoch(&last.entries) {
            return false;
        }
        let serial = self.boundary.voters().serial();
        self.boundary.apply(&last.entries);
        if self.boundary.voters().serial() != serial {
            self.rules = Rules::new(self.boundary.voters());
        }
        self.rules = self.rules.in_epoch(ConsensusEpoch { follows: last.view });
        true
    }
}
