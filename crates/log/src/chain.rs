//! The last final block, and the blocks above it that may become final.

use crate::{Block, Error, Final, Place, View, engine::Proof, pool::entry_digest};
use bulkhead_primitives::Digest;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};

const PROOFS_MAX: usize = 64;

pub(crate) struct Chain {
    tip: Place,
    /// The tip's finalization; `None` at genesis.
    certificate: Option<Bytes>,
    candidates: BTreeMap<Place, Block>,
    /// Finalizations above the tip, whose blocks we may still lack.
    proofs: BTreeMap<Place, Bytes>,
}

pub(crate) enum Step {
    Final(Final),
    Missing(Place),
    Done,
}

impl Chain {
    pub fn new(genesis: Place) -> Self {
        Self { tip: genesis, certificate: None, candidates: BTreeMap::new(), proofs: BTreeMap::new() }
    }

    pub fn tip(&self) -> Place {
        self.tip
    }

    pub fn certificate(&self) -> Option<&Bytes> {
        self.certificate.as_ref()
    }

    /// Takes blocks from our own archive.
    pub fn restore(&mut self, stored: &Final) -> Result<(), Error> {
        for block in &stored.blocks {
            if block.parent != self.tip {
                return Err(Error::Damaged(format!("a gap before view {}", block.view)));
            }
            self.tip = block.place();
        }
        self.certificate = Some(stored.certificate.clone());
        Ok(())
    }

    pub fn candidate(&self, place: &Place) -> Option<&Block> {
        self.candidates.get(place)
    }

    pub fn has_candidate_for(&self, view: View) -> bool {
        let mut from_view_on = self.candidates.range(Place { view, digest: Digest::ZERO }..);
        from_view_on.next().is_some_and(|(place, _)| place.view == view)
    }

    pub fn add_candidate(&mut self, place: Place, block: Block) {
        if place.view > self.tip.view {
            self.candidates.insert(place, block);
        }
    }

    pub fn add_proof(&mut self, proof: Proof) {
        if proof.place.view > self.tip.view {
            self.proofs.insert(proof.place, proof.certificate);
        }
        if self.proofs.len() > PROOFS_MAX {
            self.proofs.pop_last();
        }
    }

    /// Whether blocks that a peer offers would be of use. We hold only one lot that does not reach down to
    /// our tip, or a cheater could have us hold the whole log in memory.
    pub fn would_take(&self, offered: &Final) -> bool {
        let reaches = offered.blocks.first().is_some_and(|block| block.parent.view <= self.tip.view);
        offered.view() > self.tip.view && (reaches || self.proofs.is_empty())
    }

    /// Takes a proof, and as many of the blocks as hang from it.
    pub fn take(&mut self, proof: Proof, blocks: Vec<Block>) {
        let mut expected = proof.place;
        self.add_proof(proof);
        for block in blocks.into_iter().rev() {
            if block.place() != expected {
                return;
            }
            let place = std::mem::replace(&mut expected, block.parent);
            self.add_candidate(place, block);
        }
    }

    /// `place` and those of its ancestors that are not final, newest first, as far as we have them.
    fn ancestry(&self, place: Place) -> impl Iterator<Item = &Block> {
        std::iter::successors(self.candidates.get(&place), |block| self.candidates.get(&block.parent))
    }

    /// The entries that would become final along with a child of `parent`.
    pub fn in_flight(&self, parent: Place) -> BTreeSet<Digest> {
        self.ancestry(parent).flat_map(|block| &block.entries).map(|entry| entry_digest(entry)).collect()
    }

    /// Moves the tip up to the lowest proof, if all the blocks in between are here.
    pub fn advance(&mut self) -> Result<Step, Error> {
        let Some((&place, certificate)) = self.proofs.first_key_value() else { return Ok(Step::Done) };
        let root = self.ancestry(place).last().map_or(place, |oldest| oldest.parent);
        if root.view > self.tip.view {
            return Ok(Step::Missing(root));
        }
        if root != self.tip {
            return Err(Error::Fork(place.view));
        }
        let mut blocks: Vec<_> = self.ancestry(place).cloned().collect();
        blocks.reverse();
        let delivered = Final { blocks, certificate: certificate.clone() };
        (self.tip, self.certificate) = (place, Some(delivered.certificate.clone()));
        let above = Place { view: place.view + 1, digest: Digest::ZERO };
        self.candidates = self.candidates.split_off(&above);
        self.proofs = self.proofs.split_off(&above);
        Ok(Step::Final(delivered))
    }
}
