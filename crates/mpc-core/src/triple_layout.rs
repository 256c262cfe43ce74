//! How triples are cut into groups, blocks and streams, and what a block is called.

use crate::Template;
use bulkhead_primitives::{Digest, SeedEpoch, Shard};
use serde::{Deserialize, Serialize};

/// Bits are opened and multiplied in groups: three lines of 512, which travel as 512 elements of
/// GF(8).
pub const GROUP_BITS: usize = 64 * GROUP_WORDS;
pub const GROUP_WORDS: usize = 24;
/// A group's size on the wire: one bit for each bit that it opens.
pub(crate) const GROUP_BYTES: usize = GROUP_BITS / 8;

/// How a shard's computation is cut up. It decides which gate takes which mask, so it is a constant
/// of the deployment, and never follows from a machine.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "UncheckedTripleLayout")]
pub struct TripleLayout {
    streams: u8,
    block_doublings: u8,
}

#[derive(Deserialize)]
struct UncheckedTripleLayout {
    streams: u8,
    block_doublings: u8,
}

impl TryFrom<UncheckedTripleLayout> for TripleLayout {
    type Error = &'static str;

    fn try_from(from: UncheckedTripleLayout) -> Result<Self, Self::Error> {
        Self::new(from.streams, from.block_doublings)
            .ok_or("a shape has 1 to 32 streams, and at most 9 block doublings")
    }
}

impl TripleLayout {
    pub const STANDARD: Self = Self {
        streams: 4,
        block_doublings: 8,
    };
    /// For rounds of a few bids, and for simulation.
    pub const SMALL: Self = Self {
        streams: 2,
        block_doublings: 4,
    };
    pub const LARGEST: Self = Self {
        streams: 32,
        block_doublings: 9,
    };

    /// A block of triples holds one group, doubled so many times.
    pub fn new(streams: u8, block_doublings: u8) -> Option<Self> {
        let fits = (1..=Self::LARGEST.streams).contains(&streams)
            && block_doublings <= Self::LARGEST.block_doublings;
        if !fits {
            return None;
        }
        Some(Self {
            streams,
            block_doublings,
        })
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

    /// The layout of a template's blocks. They are larger than an AND's only if no gate would fit
    /// in one otherwise.
    pub fn of_template(self, template: Template) -> Self {
        let needed = template.products().next_power_of_two().ilog2() as u8;
        Self {
            block_doublings: self.block_doublings.max(needed),
            ..self
        }
    }

    /// How many groups of gates one of a template's blocks serves.
    pub fn gate_groups(self, template: Template) -> usize {
        self.of_template(template).block_groups() / template.products()
    }

    /// The most groups that one vector opens. The gates of a whole block always fit.
    pub fn vector_groups(self) -> usize {
        (2 * self.block_groups()).max(2 * Template::INPUTS_MAX)
    }

    pub fn vector_bytes(self) -> usize {
        self.vector_groups() * GROUP_BYTES
    }

    pub(crate) fn block_doublings(self) -> usize {
        self.block_doublings.into()
    }
}

/// Counts the circuits that a deployment has had. The log ties each serial to one release and one
/// network, for good.
///
/// Other circuits give a block's masks to other gates. So the serial is in the name of every block,
/// and of every vector: what is sent under one serial says nothing about another, and is no
/// evidence there.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CircuitsSerial(pub u32);

/// One block of triples. Each stream takes its own blocks of each template in order, from 0.
///
/// Every mask of the block is derived from this whole name, and every proof about it signs the
/// whole name.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockName {
    /// Of the window that founded the block's [stock](crate::StockName).
    pub shard: Shard,
    pub epoch: SeedEpoch,
    pub serial: CircuitsSerial,
    /// As [`TripleLayout::of_template`] gives it.
    pub shape: TripleLayout,
    pub stream: u8,
    pub template: Template,
    /// The hash of the template's wiring.
    pub wiring: Digest,
    pub index: u32,
}

impl BlockName {
    pub fn new(
        shard: Shard,
        epoch: SeedEpoch,
        serial: CircuitsSerial,
        shape: TripleLayout,
        stream: u8,
        template: Template,
        index: u32,
    ) -> Self {
        let wiring = template.wiring().digest;
        Self {
            shard,
            epoch,
            serial,
            shape: shape.of_template(template),
            stream,
            template,
            wiring,
            index,
        }
    }

    /// Of products.
    pub fn groups(&self) -> usize {
        self.shape.block_groups()
    }

    /// The length of one operator's products.
    pub fn bytes(&self) -> usize {
        self.shape.block_bytes()
    }

    /// How many groups of gates it serves.
    pub fn gate_groups(&self) -> usize {
        self.shape.gate_groups(self.template)
    }
}
