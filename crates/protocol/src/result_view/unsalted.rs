//! The digests and views of results from before format 13, which certified heads and proofs still rest on.
//!
//! A few private outputs are hashed together. More are the leaves of a Merkle tree in bidder order, and a
//! party is shown either its own leaf, or the neighbours between which that would be.

use super::{Common, PrivateOutput};
use bulkhead_primitives::{AuctionId, Digest, Party, merkle};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const FEW_RECIPIENTS: usize = 4;

/// Where the private outputs that are shown lie among all. They are next to one another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub first: u32,
    pub proof: merkle::Proof,
}

/// What a result's digest is taken of.
#[derive(Serialize)]
struct Preimage<'a> {
    auction: AuctionId,
    parameters: &'a [u64],
    guilty: Option<Party>,
    #[serde(with = "serde_bytes")]
    public: &'a [u8],
    private: Private<'a>,
    blamed: &'a [Party],
    openings: Option<Digest>,
}

#[derive(Serialize)]
enum Private<'a> {
    Few(&'a [PrivateOutput]),
    Root(Digest),
}

fn hash(common: &Common, private: Private, openings: Option<Digest>) -> Digest {
    let preimage = Preimage {
        auction: common.auction,
        parameters: common.parameters,
        guilty: common.guilty,
        public: common.public,
        private,
        blamed: common.blamed,
        openings,
    };
    match common.load {
        None => Digest::of("auction result", &preimage),
        Some(load) => Digest::of("run of a load", &(load, preimage)),
    }
}

pub(super) fn digest(common: &Common, all: &[PrivateOutput], openings: Option<Digest>) -> Digest {
    let private = match tree_size(all) {
        None => Private::Few(all),
        Some(_) => Private::Root(whole_tree(all).root()),
    };
    hash(common, private, openings)
}

/// `None` if the proof has the wrong shape, or leaves open whether `party` has a private output.
pub(super) fn view_digest(
    common: &Common,
    shown: &[PrivateOutput],
    openings: Option<Digest>,
    stretch: Option<&Stretch>,
    party: Party,
) -> Option<Digest> {
    let private = match stretch {
        None => Private::Few(shown),
        Some(stretch) => Private::Root(stretch.root(shown, party)?),
    };
    Some(hash(common, private, openings))
}

/// Which of so many outputs a party is shown, given where the search for its own has ended.
pub(super) fn shown(outputs: usize, own: Result<usize, usize>) -> Range<usize> {
    match own {
        _ if outputs <= FEW_RECIPIENTS => 0..outputs,
        Ok(own) => own..own + 1,
        Err(after) => after.saturating_sub(1)..outputs.min(after + 1),
    }
}

/// `None` if they are hashed together.
pub(super) fn tree_size(all: &[PrivateOutput]) -> Option<usize> {
    Some(all.len()).filter(|size| *size > FEW_RECIPIENTS)
}

/// How many a view has at most. A stretch has two ends, and so needs two from each level of the tree.
pub(super) fn digests(tree_size: Option<usize>) -> usize {
    1 + 2 * tree_size.map_or(0, |size| 1 + size.max(1).ilog2() as usize)
}

pub(super) fn tree(all: &[PrivateOutput]) -> merkle::LeaflessTree {
    whole_tree(all).without_leaves()
}

fn whole_tree(all: &[PrivateOutput]) -> merkle::Tree {
    merkle::Tree::new(all.iter().map(leaf).collect())
}

fn leaf(output: &PrivateOutput) -> Digest {
    Digest::of("private output", output)
}

impl Stretch {
    pub(super) fn of(
        tree: &merkle::LeaflessTree,
        all: &[PrivateOutput],
        shown: Range<usize>,
    ) -> Option<Box<Self>> {
        tree_size(all)?;
        let first = shown.start as u32;
        let proof = tree.prove(first..shown.end as u32, |index| leaf(&all[index]));
        Some(Box::new(Self { first, proof }))
    }

    fn root(&self, shown: &[PrivateOutput], party: Party) -> Option<Digest> {
        let end = self.first.checked_add(u32::try_from(shown.len()).ok()?)?;
        let is_not_before = self.first == 0 || shown.first()?.0 <= party;
        let is_not_after = end == self.proof.leaves || shown.last()?.0 >= party;
        if !is_not_before || !is_not_after {
            // The party's own output could be among those that are left out.
            return None;
        }
        self.proof
            .root((self.first..end).zip(shown.iter().map(leaf)))
    }
}
