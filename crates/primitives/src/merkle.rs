//! Merkle trees over digests, with one proof for any number of leaves.
//!
//! Neighbours are joined level by level, and an odd one out moves up unchanged. The root covers the
//! number of leaves, which fixes the shape, so an inner node cannot pass for a leaf.

use crate::Digest;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone)]
pub struct Tree {
    /// The leaves first.
    levels: Vec<Vec<Digest>>,
}

/// Shows that some leaves are at their indexes in a tree.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    pub leaves: u32,
    /// The nodes that cannot be computed from the shown leaves, bottom up and left to right.
    pub siblings: Vec<Digest>,
}

impl Tree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last()
            && level.len() > 1
        {
            let parent =
                |pair: &[Digest]| pair.get(1).map_or(pair[0], |right| join(&pair[0], right));
            levels.push(level.chunks(2).map(parent).collect());
        }
        Self { levels }
    }

    pub fn leaves(&self) -> &[Digest] {
        &self.levels[0]
    }

    pub fn root(&self) -> Digest {
        let top = self.levels.last().and_then(|level| level.first());
        crown(self.leaves().len() as u32, top.unwrap_or(&Digest::ZERO))
    }

    /// `positions` must rise.
    pub fn prove(&self, positions: impl IntoIterator<Item = u32>) -> Proof {
        let node = |level: usize, position: usize| self.levels[level].get(position).copied();
        Proof {
            leaves: self.leaves().len() as u32,
            siblings: siblings(positions, self.levels.len(), node),
        }
    }

    pub fn without_leaves(mut self) -> LeaflessTree {
        let leaves = self.levels.remove(0).len();
        LeaflessTree {
            leaves,
            levels: self.levels,
        }
    }
}

/// Half the size of a [`Tree`], for leaves that are cheap to hash again.
#[derive(Debug, Clone)]
pub struct LeaflessTree {
    leaves: usize,
    /// The leaves' parents first.
    levels: Vec<Vec<Digest>>,
}

impl LeaflessTree {
    /// As [`Tree::prove`]. `leaf` gives the leaf at a position.
    pub fn prove(
        &self,
        positions: impl IntoIterator<Item = u32>,
        leaf: impl Fn(usize) -> Digest,
    ) -> Proof {
        let node = |level: usize, position: usize| match level {
            0 => (position < self.leaves).then(|| leaf(position)),
            _ => self.levels[level - 1].get(position).copied(),
        };
        Proof {
            leaves: self.leaves as u32,
            siblings: siblings(positions, 1 + self.levels.len(), node),
        }
    }
}

/// The part of a [`Tree`] that a [`Proof`] gives away.
pub struct PartialTree {
    leaves: u32,
    /// The leaves first.
    levels: Vec<Vec<Option<Digest>>>,
}

impl PartialTree {
    /// As [`Tree::prove`], for some of the leaves that were shown.
    pub fn prove(&self, positions: impl IntoIterator<Item = u32>) -> Proof {
        let node = |level: usize, position: usize| *self.levels[level].get(position)?;
        Proof {
            leaves: self.leaves,
            siblings: siblings(positions, self.levels.len(), node),
        }
    }
}

/// `node` gives the node at a position of a level, if the level is that wide.
fn siblings(
    positions: impl IntoIterator<Item = u32>,
    levels: usize,
    node: impl Fn(usize, usize) -> Option<Digest>,
) -> Vec<Digest> {
    let mut known: Vec<u32> = positions.into_iter().collect();
    let mut siblings = Vec::with_capacity(levels);
    for level in 0..levels {
        for family in known.chunk_by(|left, right| left / 2 == right / 2) {
            if let [only] = family {
                siblings.extend(node(level, *only as usize ^ 1));
            }
        }
        for position in known.iter_mut() {
            *position /= 2;
        }
        known.dedup();
    }
    siblings
}

impl Proof {
    /// The root of the tree that has these leaves at these rising indexes; `None` if the proof has
    /// the wrong shape. The caller compares it with a root that it trusts.
    pub fn root(&self, shown: impl IntoIterator<Item = (u32, Digest)>) -> Option<Digest> {
        self.climb(shown, |_, _, _| {})
    }

    /// As much of the tree as it takes to prove any of these leaves. Its memory grows with
    /// [`Self::leaves`], so the proof must be one that the caller trusts.
    pub fn unfold(&self, shown: impl IntoIterator<Item = (u32, Digest)>) -> Option<PartialTree> {
        let mut levels: Vec<Vec<Option<Digest>>> = Vec::new();
        self.climb(shown, |level, parent, children| {
            while levels.len() <= level {
                levels.push(vec![None; self.leaves.div_ceil(1 << levels.len()) as usize]);
            }
            levels[level][2 * parent as usize..][..2].copy_from_slice(&children.map(Some));
        })?;
        Some(PartialTree {
            leaves: self.leaves,
            levels,
        })
    }

    /// `note` is given each pair of nodes that are joined, with their level and their parent's
    /// position.
    fn climb(
        &self,
        shown: impl IntoIterator<Item = (u32, Digest)>,
        mut note: impl FnMut(usize, u32, [Digest; 2]),
    ) -> Option<Digest> {
        let mut known: Vec<(u32, Digest)> = shown.into_iter().collect();
        if !known.is_sorted_by(|left, right| left.0 < right.0) || known.last()?.0 >= self.leaves {
            return None;
        }
        let mut siblings = self.siblings.iter();
        let mut width = self.leaves;
        let mut level = 0;
        while width > 1 {
            let parent = |family: &[(u32, Digest)]| {
                let (position, node) = family[0];
                let [left, right] = match family.get(1) {
                    Some(&(_, right)) => [node, right],
                    None if position ^ 1 >= width => return Some((position / 2, node)),
                    None if position % 2 == 0 => [node, *siblings.next()?],
                    None => [*siblings.next()?, node],
                };
                note(level, position / 2, [left, right]);
                Some((position / 2, join(&left, &right)))
            };
            known = known
                .chunk_by(|left, right| left.0 / 2 == right.0 / 2)
                .map(parent)
                .collect::<Option<_>>()?;
            width = width.div_ceil(2);
            level += 1;
        }
        // A proof with siblings to spare is not the proof of these leaves.
        if siblings.next().is_some() {
            return None;
        }
        Some(crown(self.leaves, &known[0].1))
    }
}

fn join(left: &Digest, right: &Digest) -> Digest {
    Digest(
        blake3::keyed_hash(
            b"bulkhead: a Merkle tree's branch",
            [left.0, right.0].as_flattened(),
        )
        .into(),
    )
}

fn crown(leaves: u32, top: &Digest) -> Digest {
    Digest::of("merkle root", &(leaves, top))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_of_every_small_tree_is_proved_and_nothing_else() {
        for size in 1..=9u32 {
            let leaf = |position: u32| (position, Digest::of("leaf", &position));
            let tree = Tree::new((0..size).map(|position| leaf(position).1).collect());
            for subset in 1..1u32 << size {
                let positions = || (0..size).filter(move |position| subset >> position & 1 == 1);
                let proof = tree.prove(positions());
                assert_eq!(proof.root(positions().map(leaf)), Some(tree.root()));
                let partial = proof.unfold(positions().map(leaf)).unwrap();
                assert!(positions().all(|at| partial.prove([at]) == tree.prove([at])));
                let leafless = tree.clone().without_leaves();
                assert_eq!(leafless.prove(positions(), |at| tree.leaves()[at]), proof);
                assert_ne!(
                    proof.root(positions().map(|position| (position, leaf(position + 1).1))),
                    Some(tree.root())
                );
                assert_ne!(
                    proof.root(positions().map(|position| (position + 1, leaf(position).1))),
                    Some(tree.root())
                );
            }
        }
    }
}
