//! A Merkle tree over one result's private outputs, in which a path shows nothing of the other leaves.
//!
//! - Each leaf has a salt of its own, so no recipient can test a guess against a sibling.
//! - The leaves are in the order of their salts, and two nodes are joined in the order of their digests.
//!   So a path has no position, and recipients who compare paths do not learn who lies between them.
//! - The rule fixes the number of levels, and a node without a sibling gets a pseudorandom one. So a path
//!   does not show how many leaves there are.

use super::{PrivateOutput, Rest};
use crate::{
    results::Withheld,
    salt::{self, Salt},
};
use bulkhead_primitives::Digest;

/// For a rule that gives outputs to any number of parties. Only beyond a million does a path grow.
const LEVELS_OF_A_TABLE: u8 = 20;
/// Recipients are counted in 32 bits.
const LEVELS_MAX: usize = 32;

/// The [levels](Withheld::levels) under a rule whose results have at most so many recipients.
pub fn levels_for(recipients_max: Option<usize>) -> u8 {
    recipients_max.map_or(LEVELS_OF_A_TABLE, |most| levels_needed(most) as u8)
}

fn levels_needed(leaves: usize) -> usize {
    leaves.next_power_of_two().ilog2() as usize
}

/// How many siblings each path has.
pub(super) fn path_length(withheld: &Withheld, leaves: usize) -> usize {
    1 + usize::from(withheld.levels).clamp(levels_needed(leaves), LEVELS_MAX)
}

/// The leaves are not kept, since they are cheap to hash again.
pub(super) struct OutputTree {
    /// For each leaf, the index of its output.
    order: Vec<u32>,
    /// Level after level, from the leaves' parents up to the first level that has one node.
    nodes: Vec<Digest>,
    /// The siblings that all paths have above that.
    shared: Vec<Digest>,
    root: Digest,
}

impl OutputTree {
    /// `beside` stands for all else that no view shows. It is the last sibling of every path.
    pub fn new(withheld: &Withheld, outputs: &[PrivateOutput], beside: Digest) -> Self {
        let salted = |index| (leaf_salt(withheld, index), index);
        let mut salts = Vec::from_iter((0..outputs.len() as u32).map(salted));
        salts.sort_unstable();
        let hash = |(salt, index): &(Salt, u32)| leaf(salt, &outputs[*index as usize]);
        let mut row = Vec::from_iter(salts.iter().map(hash));
        let mut nodes = Vec::new();
        let mut level = 0;
        while row.len() > 1 {
            if row.len() % 2 == 1 {
                row.push(filler(withheld, level));
            }
            row = row.chunks(2).map(|it| join(it[0], it[1])).collect();
            nodes.extend(&row);
            level += 1;
        }
        nodes.shrink_to_fit();
        let mut shared = Vec::new();
        let mut root = beside;
        if let [top] = row[..] {
            let above = level..path_length(withheld, outputs.len()) - 1;
            shared.extend(above.map(|it| filler(withheld, it)).chain([beside]));
            root = shared.iter().copied().fold(top, join);
        }
        Self {
            order: salts.iter().map(|(_, index)| *index).collect(),
            nodes,
            shared,
            root,
        }
    }

    pub fn root(&self) -> Digest {
        self.root
    }

    /// Of the output at this index.
    pub fn path(&self, withheld: &Withheld, outputs: &[PrivateOutput], own: usize) -> Rest {
        let salt = leaf_salt(withheld, own as u32);
        let is_earlier = |index: &u32| (leaf_salt(withheld, *index), *index) < (salt, own as u32);
        let mut position = self.order.partition_point(is_earlier);
        let mut siblings = Vec::with_capacity(path_length(withheld, outputs.len()));
        let mut width = self.order.len();
        if width > 1 {
            let hash = |index: &u32| leaf(&leaf_salt(withheld, *index), &outputs[*index as usize]);
            let sibling = self.order.get(position ^ 1).map(hash);
            siblings.push(sibling.unwrap_or_else(|| filler(withheld, 0)));
        }
        let mut nodes = &self.nodes[..];
        while width > 2 {
            position /= 2;
            width = width.div_ceil(2);
            let (row, above) = nodes.split_at(width);
            let sibling = row.get(position ^ 1).copied();
            siblings.push(sibling.unwrap_or_else(|| filler(withheld, siblings.len())));
            nodes = above;
        }
        siblings.extend(&self.shared);
        Rest::Path { salt, siblings }
    }
}

/// The root that this path leads to. `None` if no tree is so high.
pub(super) fn climb(salt: &Salt, output: &PrivateOutput, siblings: &[Digest]) -> Option<Digest> {
    (siblings.len() <= 1 + LEVELS_MAX)
        .then(|| siblings.iter().copied().fold(leaf(salt, output), join))
}

/// It covers the index, so the root fixes the order of the outputs in a record.
fn leaf_salt(withheld: &Withheld, index: u32) -> Salt {
    salt::derive("salt of an output", &(withheld.salt, index))
}

fn leaf(salt: &Salt, (party, ciphertext): &PrivateOutput) -> Digest {
    let ciphertext = serde_bytes::Bytes::new(ciphertext);
    Digest::of("salted output", &(salt, party, ciphertext))
}

fn filler(withheld: &Withheld, level: usize) -> Digest {
    Digest::of("filler", &(withheld.salt, level as u8))
}

fn join(one: Digest, other: Digest) -> Digest {
    Digest::of("two outputs", &(one.min(other), one.max(other)))
}
