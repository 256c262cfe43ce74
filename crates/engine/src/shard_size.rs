//! What the batches of one shard know of each other, so that all their searches take as many steps.

use crate::{Batch, Engine, machine::Scale};
use bulkhead_language::ir::Op;
use bulkhead_mpc_core::{PlaintextBackend, Usage};
use futures::FutureExt;

/// A dry run also prepares for one more bid in so many, which may come before the next.
const LATE_BIDS_SHARE: usize = 4;

/// Of a shard or a batch, for all inputs together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RoundSize {
    pub auctions: usize,
    pub bids: usize,
}

impl RoundSize {
    pub fn of(batch: &Batch) -> Self {
        Self {
            auctions: batch.auctions.len(),
            bids: batch.inputs.iter().map(|bids| bids.senders.len()).sum(),
        }
    }
}

/// The middle of all the counts that have the same two leading bits. Those span a third at least, so
/// the bids that a dry run allows for cannot pass over them.
fn rounded(count: usize) -> usize {
    let dropped = count.max(2).ilog2() - 1;
    (count >> dropped << dropped) + (1 << dropped) / 2
}

impl Engine {
    /// For the batches of a shard of this size. It gives the same results. The size picks the
    /// circuits, and so the masks: it must follow from the agreed bids alone.
    pub fn for_shard(&self, shard: RoundSize) -> Self {
        let batches = self.batches_of(shard);
        let typical = RoundSize {
            auctions: rounded(shard.auctions).div_ceil(batches),
            bids: rounded(shard.bids).div_ceil(batches),
        };
        Self {
            typical_batch: Some(typical),
            ..self.clone()
        }
    }

    fn batches_of(&self, shard: RoundSize) -> usize {
        let auctions = rounded(shard.auctions).max(1) as u64;
        self.deal(auctions, &[rounded(shard.bids)]).batches() as usize
    }

    pub(crate) fn scale_of(&self, batch: &Batch) -> Scale {
        let own = RoundSize::of(batch);
        let typical = self.typical_batch.unwrap_or(own);
        Scale {
            own,
            typical,
            typical_shape: self.typical_shape,
        }
    }

    /// What clearing this batch would use, from its public part alone, in a shard of this size or
    /// with a few more bids. `None` if it cannot be run as it stands.
    pub fn usage_of(&self, mut batch: Batch, shard: RoundSize) -> Option<Usage> {
        let now = self.for_shard(shard);
        let mut usage = now.blank_and_count(&mut batch)?;
        let bids = shard.bids + shard.bids / LATE_BIDS_SHARE;
        let later = self.for_shard(RoundSize { bids, ..shard });
        if later.typical_batch != now.typical_batch && self.has_search() {
            usage.cover(&later.blank_and_count(&mut batch)?);
        }
        Some(usage)
    }

    /// For a dry run that stands for a batch so many times larger. With fewer lanes and a cheaper
    /// exchange, gadgets take the forms that they would there.
    pub(crate) fn for_sample(mut self, times_smaller: f64) -> Self {
        self.typical_shape = Some(self.shape);
        self.shape.exchange = (self.shape.exchange as f64 / times_smaller) as u64;
        self
    }

    fn blank_and_count(&self, batch: &mut Batch) -> Option<Usage> {
        // Peers see how much we prepare. If that depended on our shares, it would tell two cheaters
        // of a third.
        for plane in batch.inputs.iter_mut().flat_map(|bids| &mut bids.sealed) {
            plane.fill(0);
        }
        let mut mpc = PlaintextBackend::default();
        self.clear(batch, &mut mpc).now_or_never()?.ok()?;
        Some(mpc.usage)
    }

    fn has_search(&self) -> bool {
        let mut has_search = false;
        for statement in self.compiled.program.stages.iter().flatten() {
            statement.visit(&mut |inner| has_search |= matches!(inner.op, Op::Reach { .. }));
        }
        has_search
    }
}
