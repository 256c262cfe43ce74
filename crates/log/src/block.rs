//! Blocks, and the proof that they are final.

use crate::engine::Rules;
use bulkhead_primitives::{Committee, Digest, OperatorId, Roster};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const ENTRY_BYTES_MAX: usize = 1 << 20;
pub const BLOCK_BYTES_MAX: usize = 2 << 20;

/// One leader's turn. Views count from 1, and a view makes one block or none.
pub type View = u64;

pub fn leader(committee: Committee, view: View) -> OperatorId {
    OperatorId((view % committee.size() as u64) as u8)
}

/// Names a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub view: View,
    pub digest: Digest,
}

impl Place {
    pub(crate) fn genesis(roster: &Roster) -> Self {
        Self { view: 0, digest: Digest::of("log genesis", roster.genesis()) }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub view: View,
    pub parent: Place,
    pub entries: Vec<Bytes>,
}

impl Block {
    pub fn place(&self) -> Place {
        Place { view: self.view, digest: Digest::of("log block", self) }
    }

    pub(crate) fn weight(&self) -> usize {
        self.entries.iter().map(|entry| weight(entry)).sum()
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.parent.view < self.view && self.weight() <= BLOCK_BYTES_MAX
    }
}

/// What an entry counts for against every limit. However tiny, it costs everyone a signature check.
pub(crate) fn weight(entry: &[u8]) -> usize {
    entry.len() + 1024
}

/// Blocks that became final together: nearly always just one. Operators may group them differently.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Final {
    /// Each is the parent of the next.
    pub blocks: Vec<Block>,
    /// Simplex's finalization of the last block.
    pub certificate: Bytes,
}

impl Final {
    pub fn entries(&self) -> impl Iterator<Item = &Bytes> {
        self.blocks.iter().flat_map(|block| &block.entries)
    }

    /// The last block's view.
    pub fn view(&self) -> View {
        self.blocks.last().map_or(0, |block| block.view)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    #[error("the log's block of view {0} does not follow from the one before it")]
    Gap(View),
    #[error("the log's block of view {0} is not signed by a quorum")]
    Certificate(View),
}

/// Checks a copy of the log from genesis on, trusting nothing but the roster.
pub struct Verifier {
    rules: Rules,
    tip: Place,
}

impl Verifier {
    pub fn new(roster: &Roster) -> Self {
        Self { rules: Rules::new(roster), tip: Place::genesis(roster) }
    }

    /// Accepts the next blocks of the log, or changes nothing.
    pub fn extend(&mut self, next: &Final) -> Result<(), Unproven> {
        let tip = next.blocks.iter().try_fold(self.tip, |tip, block| {
            if block.parent == tip { Ok(block.place()) } else { Err(Unproven::Gap(block.view)) }
        })?;
        match self.rules.check(&next.certificate) {
            Some(proof) if proof.place == tip && tip != self.tip => self.tip = tip,
            _ => return Err(Unproven::Certificate(next.view())),
        }
        Ok(())
    }

    pub fn tip(&self) -> Place {
        self.tip
    }
}
