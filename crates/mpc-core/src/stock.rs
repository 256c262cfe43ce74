//! Triples that outlive a window.
//!
//! A *stock* is an endless supply of blocks for each stream and template. The window that *founds*
//! it takes the first products. Each later window either goes on where the one before it stopped,
//! or founds a stock of its own. So the windows of a stock are consecutive, their parts of it do
//! not overlap, and no mask covers two values.

use crate::{BlockName, CircuitsSerial, Template, TripleLayout};
use bulkhead_primitives::{SeedEpoch, Shard, Window};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A stock ends once a position is this high, long before a block's index could wrap.
const POSITION_MAX: u32 = 1 << 31;

/// Stocks with different names share no mask.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StockName {
    pub founder: Shard,
    pub epoch: SeedEpoch,
    pub serial: CircuitsSerial,
    pub shape: TripleLayout,
}

impl StockName {
    pub fn block(self, stream: u8, template: Template, index: u32) -> BlockName {
        BlockName::new(
            self.founder,
            self.epoch,
            self.serial,
            self.shape,
            stream,
            template,
            index,
        )
    }
}

/// How many groups of gates each stream has taken of each template, since the stock was founded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions(BTreeMap<(u8, Template), u32>);

impl Positions {
    pub fn get(&self, stream: u8, template: Template) -> u32 {
        self.0.get(&(stream, template)).copied().unwrap_or(0)
    }

    /// It never lowers a position.
    pub fn advance(&mut self, stream: u8, template: Template, groups: u64) {
        let position = self.0.entry((stream, template)).or_default();
        // A position that wrapped or fell would lead back to used masks. At the top it ends the
        // stock.
        let groups = u32::try_from(groups).unwrap_or(u32::MAX);
        *position = groups.max(*position);
    }

    /// Takes the higher of each two positions.
    pub fn merge(&mut self, other: &Self) {
        for (stream, template, groups) in other.iter() {
            self.advance(stream, template, groups.into());
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (u8, Template, u32)> {
        self.0
            .iter()
            .map(|(&(stream, template), &groups)| (stream, template, groups))
    }

    /// Whether another window may start from here.
    pub fn has_room(&self) -> bool {
        self.0.values().all(|&groups| groups < POSITION_MAX)
    }
}

/// Where a window takes its first products.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StockCursor {
    pub founder: Window,
    pub positions: Positions,
}

impl StockCursor {
    /// The start of the window's own stock, which no earlier window has touched.
    pub fn founding(window: Window) -> Self {
        Self {
            founder: window,
            positions: Positions::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_never_fall_or_wrap() {
        let mut positions = Positions::default();
        positions.advance(0, Template::AND, 7);
        positions.advance(0, Template::AND, 3);
        positions.merge(&Positions::default());
        assert_eq!(positions.get(0, Template::AND), 7);
        assert!(positions.has_room());
        positions.advance(1, Template::AND, 1 << 32);
        assert!(!positions.has_room());
    }
}
