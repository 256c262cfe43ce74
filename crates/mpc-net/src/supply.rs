//! One series of blocks: how many are wanted, being made and ready.

use crate::{
    context::Context,
    leftovers::Leftover,
    per_operator::PerOperator,
    triple_block::{Retired, TripleBlock},
};
use bulkhead_mpc_core::triples::Corrections;
use bulkhead_primitives::OperatorId;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// A block is old once so many after it are finished. By then a prompt peer's answers have come,
/// and been judged.
const YOUNG_BLOCKS: u32 = 16;

#[derive(Default)]
pub struct Supply {
    /// The blocks below this were used up by earlier windows.
    pub first: u32,
    pub blocks: BTreeMap<u32, TripleBlock>,
    /// The old blocks, from `first` on. `None` for one that is among `blocks` for now.
    retired: Vec<Option<Retired>>,
    /// The old blocks that a peer has had us revive.
    pub revived: BTreeMap<u32, OperatorId>,
    /// Finished, and not yet taken.
    pub ready: BTreeMap<u32, Arc<Corrections>>,
    /// The block that was taken last. The next window may use the rest of it.
    in_use: Option<(u32, Arc<Corrections>)>,
    /// The inherited blocks for which the peers have no credit yet.
    uncredited: Range<u32>,
    /// From the first block that is not finished to the first that is not started.
    pub in_the_making: Range<u32>,
    /// The blocks that we have not started and keep messages for, each with the peer that spoke of
    /// it first.
    pub early: BTreeMap<u32, OperatorId>,
    /// Those below this are expected to be of use. They are started at a pace that leaves room on
    /// the links.
    pub wanted: u32,
    /// Those below this are worth having for a burst. They come after all that are wanted.
    pub spare: u32,
    /// t + 1 peers have started those below this. One of them is honest, so cheaters cannot make us
    /// work.
    pub joined: u32,
    /// Those below this are waited for, or soon will be. They are started at once.
    pub needed: u32,
    /// How many blocks are made beyond those that the stream needs. It grows whenever the stream
    /// has to wait.
    pub lead: u32,
    /// How many blocks each peer seems to have started.
    pub heard: PerOperator<u32>,
    /// What a peer sent for blocks below this may have gone astray.
    pub missed: PerOperator<u32>,
}

impl Supply {
    pub fn starting_at(first: u32) -> Self {
        Self {
            first,
            in_the_making: first..first,
            uncredited: first..first,
            ..Self::default()
        }
    }

    /// Takes the first block that is not started, as an earlier window finished it.
    pub fn inherit(
        &mut self,
        context: &Context,
        Leftover {
            corrections,
            retired,
        }: Leftover,
    ) {
        let index = self.in_the_making.end;
        self.ready.insert(index, corrections);
        self.retired.push(Some(retired.kept_in(&context.spool)));
        self.in_the_making = index + 1..index + 1;
        self.uncredited.end = index + 1;
    }

    /// This window is expected to use the blocks below this.
    pub fn expected(&self) -> u32 {
        self.needed.max(self.wanted)
    }

    /// How many inherited blocks lie below `end`, and were not counted by an earlier call.
    pub fn take_uncredited(&mut self, end: u32) -> u32 {
        let end = end.clamp(self.uncredited.start, self.uncredited.end);
        let blocks = end - self.uncredited.start;
        self.uncredited.start = end;
        blocks
    }

    /// The finished blocks that are not used up.
    pub fn leftovers(&self, context: &Context) -> Vec<(u32, Leftover)> {
        let in_use = self
            .in_use
            .iter()
            .map(|(index, corrections)| (index, corrections));
        let mut leftovers = Vec::new();
        for (&index, corrections) in in_use.chain(&self.ready) {
            let retired = match (
                self.blocks.get(&index),
                self.retired.get((index - self.first) as usize),
            ) {
                (Some(block), _) => block.summary(context).handed_on(),
                (None, Some(Some(retired))) => retired.handed_on(),
                (None, _) => Retired::default(),
            };
            leftovers.push((
                index,
                Leftover {
                    corrections: corrections.clone(),
                    retired,
                },
            ));
        }
        leftovers
    }

    pub fn take(&mut self, index: u32) -> Option<Arc<Corrections>> {
        let corrections = self.ready.remove(&index)?;
        self.in_use = Some((index, corrections.clone()));
        Some(corrections)
    }

    /// Where an old block is kept while it is retired.
    pub fn retired_slot(&mut self, index: u32) -> Option<&mut Option<Retired>> {
        self.retired
            .get_mut(index.checked_sub(self.first)? as usize)
    }

    pub fn hear(&mut self, context: &Context, from: OperatorId, blocks: u32) {
        self.heard[from] = self.heard[from].max(blocks);
        self.joined = vouched_for(context, &self.heard);
    }

    /// The blocks below this are started at once: those that we need, and those that peers are
    /// making right now.
    pub fn urgent(&self, context: &Context) -> u32 {
        // After a restart we lack the whole stock. Making it all at once would hold up the few
        // blocks that are needed.
        let is_catching_up = self.in_the_making.end < vouched_for(context, &self.missed);
        if is_catching_up {
            self.needed
        } else {
            self.needed.max(self.joined)
        }
    }

    /// What part of the blocks below `end` is started, in units of 2^-32. `None` if all are.
    pub fn part_started(&self, end: u32) -> Option<u64> {
        if self.in_the_making.end >= end {
            return None;
        }
        Some((u64::from(self.in_the_making.end - self.first) << 32) / u64::from(end - self.first))
    }

    /// Whether one more may be started, if no more than `depth` are to be in the making at once.
    pub fn has_room(&self, depth: u32) -> bool {
        self.in_the_making.end < self.in_the_making.start + depth
    }

    pub fn shelve(&mut self, index: u32, corrections: Corrections) {
        self.ready.insert(index, Arc::new(corrections));
        while self
            .blocks
            .get(&self.in_the_making.start)
            .is_some_and(|block| block.finished)
        {
            self.in_the_making.start += 1;
        }
    }

    /// Gives the blocks that have just become old.
    pub fn age(&mut self) -> Range<u32> {
        let newly_old = self.first + self.retired.len() as u32
            ..self.in_the_making.start.saturating_sub(YOUNG_BLOCKS);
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
        let Some(retired) = self
            .blocks
            .get(&index)
            .and_then(|block| block.retired(context))
        else {
            return false;
        };
        self.blocks.remove(&index);
        self.retired[(index - self.first) as usize] = Some(retired);
        true
    }

    pub fn ask_for_missed(&mut self, context: &Context, index: u32) {
        let Some(block) = self.blocks.get_mut(&index) else {
            return;
        };
        for peer in context.peers() {
            if index < self.missed[peer] {
                block.ask_once(context, peer);
            }
        }
    }
}

/// The highest count that t + 1 peers have reached.
fn vouched_for(context: &Context, counts: &PerOperator<u32>) -> u32 {
    let mut counts: Vec<_> = context.peers().map(|peer| counts[peer]).collect();
    counts.sort_unstable_by(|a, b| b.cmp(a));
    counts[context.committee.faults()]
}
