//! One series of blocks: how many are wanted, being made and ready.

use crate::{
    context::Context,
    each::Each,
    making::{Making, Retired},
};
use bulkhead_primitives::OperatorId;
use bulkhead_sharing::triples::Corrections;
use std::{collections::BTreeMap, ops::Range};

/// A block is old once so many after it are finished. By then a prompt peer's answers have come, and been judged.
const YOUNG_BLOCKS: u32 = 16;

#[derive(Default)]
pub struct Supply {
    pub blocks: BTreeMap<u32, Making>,
    /// The old blocks, by index. `None` for one that is among `blocks` for now.
    pub retired: Vec<Option<Retired>>,
    /// The old blocks that a peer has had us revive.
    pub revived: BTreeMap<u32, OperatorId>,
    /// Finished, and not yet taken.
    pub ready: BTreeMap<u32, Corrections>,
    /// From the first block that is not finished to the first that is not started.
    pub in_the_making: Range<u32>,
    /// The blocks that we have not started and keep messages for, each with the peer that spoke of it first.
    pub early: BTreeMap<u32, OperatorId>,
    /// So many are expected to be of use. They are started at a pace that leaves room on the links.
    pub wanted: u32,
    /// So many are waited for, or soon will be. They are started at once.
    pub needed: u32,
    /// How many blocks are made beyond those that the stream needs. It grows whenever the stream has to wait.
    pub lead: u32,
    /// How many blocks each peer seems to have started.
    pub heard: Each<u32>,
    /// What a peer sent for blocks below this may have gone astray.
    pub missed: Each<u32>,
}

impl Supply {
    /// How many blocks we need, or t + 1 peers have started. One of those is honest, so cheaters cannot make us work.
    pub fn urgent(&self, context: &Context) -> u32 {
        let mut heard: Vec<_> = context.peers().map(|peer| self.heard[peer]).collect();
        heard.sort_unstable_by(|a, b| b.cmp(a));
        self.needed.max(heard[context.committee.faults()])
    }

    /// Whether one more may be started, if no more than `depth` are to be in the making at once.
    pub fn has_room(&self, depth: u32) -> bool {
        self.in_the_making.end < self.in_the_making.start + depth
    }

    pub fn shelve(&mut self, index: u32, corrections: Corrections) {
        self.ready.insert(index, corrections);
        while self.blocks.get(&self.in_the_making.start).is_some_and(|block| block.finished) {
            self.in_the_making.start += 1;
        }
    }

    /// Gives the blocks that have just become old.
    pub fn age(&mut self) -> Range<u32> {
        let newly_old = self.retired.len() as u32..self.in_the_making.start.saturating_sub(YOUNG_BLOCKS);
        for index in newly_old.clone() {
            self.retired.push(None);
            if let Some(block) = self.blocks.get_mut(&index) {
                block.grow_old();
            }
        }
        newly_old
    }

    /// Whether the block has been retired by this call.
    pub fn retire(&mut self, context: &Context, index: u32) -> bool {
        let Some(retired) = self.blocks.get(&index).and_then(|block| block.retired(context)) else {
            return false;
        };
        self.blocks.remove(&index);
        self.retired[index as usize] = Some(retired);
        true
    }

    pub fn ask_for_missed(&mut self, context: &Context, index: u32) {
        let Some(block) = self.blocks.get_mut(&index) else { return };
        for peer in context.peers() {
            if index < self.missed[peer] {
                block.ask_once(context, peer);
            }
        }
    }
}
