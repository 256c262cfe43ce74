//! The blocks that one window has made and not used up, on their way to the next.
//!
//! They only save work. Every block can be made again from the seeds, and which gate takes which
//! follows from the [`StockCursor`](bulkhead_mpc_core::StockCursor) alone. They hold no seed and no
//! share of a bid.

use crate::{triple_block::Retired, wire::Series};
use bulkhead_mpc_core::{StockName, triples::Corrections};
use std::{collections::BTreeMap, sync::Arc};

pub struct Leftovers {
    pub(crate) stock: StockName,
    pub(crate) blocks: BTreeMap<(Series, u32), Leftover>,
}

pub struct Leftover {
    pub corrections: Arc<Corrections>,
    /// What we need in order to answer a peer that lacks the block.
    pub retired: Retired,
}
