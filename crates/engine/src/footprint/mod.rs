//! The most that one auction can cost, from the program alone.
//!
//! This is an abstract interpretation: it runs the program on bounds for the lengths of its lists,
//! in place of the lists. The bounds on rows and turns hold whatever the bids say. The bytes that a
//! row takes are an estimate. They leave out what the engine spends on a small batch to save
//! exchanges, which it keeps to some tens of MiB.
//!
//! Three things rest on it: which parties may be admitted, what a round's results can add up to,
//! and how a round is cut into batches. The last picks the mask of every gate, so it must follow
//! from the program alone.

mod analysis;
mod operations;
mod size;

pub use analysis::reads;

use crate::{Engine, machine};
use std::sync::atomic::Ordering;

/// A wire takes this much however few its lanes are, while its gate waits and is run.
const WIRE_BYTES: u64 = 400;
/// So many wires fit beside the waiting gates, in what a worker sets aside for any batch.
const UNCOUNTED_WIRES_MAX: u64 = 1 << 15;
/// What each recipient of a private output takes beyond its bytes: its entry in the result (32), a
/// node of the result's Merkle tree and its place there (36), and its entry in a worker's index (12).
pub const RECIPIENT_BYTES: u64 = 80;
/// Rows are numbered in 32 bits.
pub const BIDS_MAX: u64 = 1 << 31;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Footprint {
    /// Of the longest list.
    pub rows: u64,
    /// Of the step that takes the most, or of all the variables that are alive at once if that is
    /// more. Where rows are very wide, it includes their wires.
    pub memory_bytes: u64,
    /// Of all loops, which run one after another.
    pub turns: u64,
    /// Of the outputs of all stages, and of the state and the variables that they carry on. Unlike
    /// the rest, these outlast the auction's batch. The openings of commitments are left out, since
    /// they are as large as their bids. It includes an entry for each recipient, but only one for
    /// all that get an output as the senders of bids.
    pub result_bytes: u64,
    /// Whether an output goes to the senders of bids. Each of them then adds [`RECIPIENT_BYTES`].
    pub has_sender_entries: bool,
}

/// A line that lies above what one auction takes, so that it bounds a round however its bids are
/// spread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinearPrice {
    pub bytes_an_auction: u64,
    pub bytes_a_bid: u64,
}

impl LinearPrice {
    /// `bytes` gives what an auction takes in which no input has more than so many bids.
    pub(crate) fn above(bids_max: u64, bytes: impl Fn(u64) -> u64) -> Self {
        let bytes_an_auction = bytes(1);
        let mut bytes_a_bid = 0;
        let mut fewest = 2;
        // More bids never take less. So in each step, the fewest bids pay for the most.
        while fewest <= bids_max.min(BIDS_MAX) {
            let most = bids_max.min(fewest + fewest / 4);
            let added_bytes = bytes(most).saturating_sub(bytes_an_auction);
            bytes_a_bid = added_bytes.div_ceil(fewest).max(bytes_a_bid);
            fewest = most + 1;
        }
        Self {
            bytes_an_auction,
            bytes_a_bid,
        }
    }
}

/// The most that one statement works on, in any of its runs.
#[derive(Debug, Clone, Copy, Default)]
pub struct Extent {
    pub lanes: u64,
    /// Of the first list that it goes through, in any one lane.
    pub longest: u64,
    /// Of that list, in all lanes.
    pub rows: u64,
    /// Of its largest result.
    pub result_rows: u64,
}

impl Engine {
    /// The most that an auction can cost in which no input has more than so many bids.
    ///
    /// In a program with groups it is that of a round, with at most so many auctions, and so many
    /// bids for each input in all of them together.
    pub fn footprint(&self, bids: u64) -> Footprint {
        match self.analyse(bids) {
            Some(analysis) => analysis.footprint,
            // A program that cannot be followed fits no budget.
            None => Footprint {
                rows: u64::MAX,
                memory_bytes: u64::MAX,
                turns: u64::MAX,
                result_bytes: u64::MAX,
                has_sender_entries: true,
            },
        }
    }

    /// Of [`Footprint::result_bytes`], for auctions in which no input has more than `bids_max` bids.
    pub fn result_price(&self, bids_max: u64) -> LinearPrice {
        LinearPrice::above(bids_max, |bids| self.footprint(bids).result_bytes)
    }

    /// For an auction in which no input has more than so many bids, by each statement's first
    /// result.
    pub(crate) fn extents(&self, bids: u64) -> Option<Vec<Extent>> {
        Some(self.analyse(bids)?.extents)
    }

    /// What the width of the rows takes, however few they are. The auctions of a batch share their
    /// wires, but each is charged for them all.
    pub(crate) fn wire_bytes(&self) -> u64 {
        let wires = self
            .most_wires
            .get_or_init(|| machine::most_wires(&self.compiled));
        if *wires <= UNCOUNTED_WIRES_MAX {
            return 0;
        }
        wires * WIRE_BYTES
    }

    /// The most rows that any variable has had, in any batch that this engine or a clone of it has
    /// cleared. It is what [`Footprint::rows`] bounds, if each batch was one auction.
    pub fn most_rows_built(&self) -> u64 {
        self.most_rows.load(Ordering::Relaxed)
    }

    /// The memory that each bid may take, in an auction of about so many. It is remembered, so it
    /// is cheap.
    pub fn bytes_a_bid(&self, bids: u64) -> u64 {
        let bids = bids.clamp(1, BIDS_MAX).next_power_of_two();
        *self.bytes_a_bid[bids.ilog2() as usize]
            .get_or_init(|| self.footprint(bids).memory_bytes / bids)
    }
}
