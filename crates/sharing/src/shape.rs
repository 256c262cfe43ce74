use bulkhead_primitives::{Epoch, Shard};
use serde::{Deserialize, Serialize};

/// Bits are opened and multiplied in groups: three lines of 512, which travel as 512 elements of GF(8).
pub const GROUP_BITS: usize = 64 * GROUP_WORDS;
pub const GROUP_WORDS: usize = 24;
/// A group's size on the wire: one bit for each bit that it opens.
pub(crate) const GROUP_BYTES: usize = GROUP_BITS / 8;

/// How a shard's computation is cut up. It decides which gate takes which mask, so it is a constant of the
/// deployment, and never follows from a machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedShape")]
pub struct Shape {
    streams: u8,
    block_doublings: u8,
}

#[derive(Deserialize)]
struct UncheckedShape {
    streams: u8,
    block_doublings: u8,
}

impl TryFrom<UncheckedShape> for Shape {
    type Error = &'static str;

    fn try_from(from: UncheckedShape) -> Result<Self, Self::Error> {
        Self::new(from.streams, from.block_doublings)
            .ok_or("a shape has 1 to 32 streams, and at most 9 block doublings")
    }
}

impl Shape {
    pub const STANDARD: Self = Self { streams: 4, block_doublings: 8 };
    /// For rounds of a few bids, and for simulation.
    pub const SMALL: Self = Self { streams: 2, block_doublings: 4 };
    pub const LARGEST: Self = Self { streams: 32, block_doublings: 9 };

    /// A block of triples holds one group, doubled so many times.
    pub fn new(streams: u8, block_doublings: u8) -> Option<Self> {
        let fits = (1..=Self::LARGEST.streams).contains(&streams)
            && block_doublings <= Self::LARGEST.block_doublings;
        fits.then_some(Self { streams, block_doublings })
    }

    /// How many computations run side by side, each with triples of its own.
    pub const fn streams(self) -> u8 {
        self.streams
    }

    pub const fn block_groups(self) -> usize {
        1 << self.block_doublings
    }

    pub const fn block_ands(self) -> u64 {
        (self.block_groups() * GROUP_BITS) as u64
    }

    /// The length of one operator's products for a block.
    pub const fn block_bytes(self) -> usize {
        self.block_groups() * GROUP_BYTES
    }

    pub(crate) fn block_doublings(self) -> usize {
        self.block_doublings.into()
    }
}

/// One block of triples. Each stream takes its own blocks in order, from 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockName {
    pub shard: Shard,
    pub epoch: Epoch,
    pub shape: Shape,
    pub stream: u8,
    pub index: u32,
}
