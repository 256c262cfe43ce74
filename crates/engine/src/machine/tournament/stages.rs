//! Which levels of a tournament to play at once. Only public sizes decide, and only whole numbers are used.

use super::{Merge, Stage};
use crate::{column::Column, segments::Segments};
use bulkhead_circuit::Shape;

/// Spent to save one layer, however dear it is. Heats can cost the square of their rows, and this keeps a batch's
/// ANDs in proportion to its bids, which is what an estimate counts on.
const MOST_ANDS_A_BID: u64 = 6;
/// These two bound the memory of one stage.
const MOST_COMPARISONS: u64 = 1 << 18;
const MOST_ANDS: u64 = 1 << 25;

/// Prices are in ANDs, and so is a layer.
struct Prices {
    layer: u64,
    places: u64,
    key_bits: u64,
    row_bits: u64,
    /// Each length that some lists have, and how many they are.
    lengths: Vec<(u64, u64)>,
}

impl Merge {
    /// The cheapest way from the foot of the tree to its top. A stage of one level runs the body as it stands.
    pub fn stages(&self, segments: &Segments, rows: &[Column], shape: Shape, bids: usize) -> Vec<Stage> {
        let bits =
            |fields: &[Vec<usize>]| fields.iter().map(|field| rows[field[0]].varying_bits()).sum::<u64>();
        let mut lists = vec![0; segments.longest() as usize + 1];
        segments.lengths().for_each(|length| lists[length as usize] += 1);
        let prices = Prices {
            layer: shape.ands_per_layer().min(MOST_ANDS_A_BID * bids.max(segments.rows()) as u64),
            places: self.places as u64,
            key_bits: bits(&self.keys),
            row_bits: bits(&self.fields),
            lengths: (0..).zip(lists).filter(|&(length, lists)| length > 1 && lists > 0).collect(),
        };

        // The cheapest way up to each level.
        let mut ways = vec![(0, Vec::new())];
        for top in 1..=segments.levels() {
            let through = |foot: u32| {
                let ((below, stages), levels) = (&ways[foot as usize], top - foot);
                let price = if levels == 1 { prices.pairs(foot) } else { prices.heats(foot, levels)? };
                let stage = Stage { levels, filled: prices.filled(foot) as usize };
                Some((below + price, [&stages[..], &[stage]].concat()))
            };
            ways.extend((0..top).rev().filter_map(through).min_by_key(|(price, _)| *price));
        }
        ways.pop().map_or(Vec::new(), |(_, stages)| stages)
    }
}

impl Prices {
    fn filled(&self, level: u32) -> u64 {
        self.places.min(1 << level)
    }

    /// Each size that the groups of a stage have, if they are contested, and how many have it.
    fn groups(&self, foot: u32, levels: u32) -> impl Iterator<Item = (u64, u64)> + Clone {
        let sizes = self.lengths.iter().flat_map(move |&(length, lists)| {
            let (entrants, groups) = (length.div_ceil(1 << foot), length.div_ceil(1 << (foot + levels)));
            let (size, larger) = (entrants / groups, entrants % groups);
            [(size, (groups - larger) * lists), (size + 1, larger * lists)]
        });
        sizes.filter(|&(size, groups)| size > 1 && groups > 0)
    }

    /// Small or shallow, whichever is cheaper.
    fn comparing(&self, comparisons: u64) -> u64 {
        let small = self.key_bits * (self.layer + comparisons);
        small.min(log2(self.key_bits + 1) * self.layer + 2 * self.key_bits * comparisons)
    }

    /// One level. The later places of a merge overlap with the next level, but for two layers.
    fn pairs(&self, level: u32) -> u64 {
        let (pairs, filled) =
            (self.groups(level, 1).map(|(_, groups)| groups).sum::<u64>(), self.filled(level));
        let layers = if filled > 1 { 3 } else { 1 };
        self.comparing(pairs * filled) + layers * self.layer + pairs * self.row_bits * filled * filled
    }

    fn heats(&self, foot: u32, levels: u32) -> Option<u64> {
        let (heats, filled) = (self.groups(foot, levels), self.filled(foot));
        let entrants: u64 = heats.clone().map(|(size, heats)| size * heats).sum();
        let meetings: u64 = heats.clone().map(|(size, heats)| size * (size - 1) / 2 * heats).sum();
        let comparisons = meetings * (0..filled).map(|place| filled.min(self.places - place)).sum::<u64>();
        if comparisons > MOST_COMPARISONS {
            return None;
        }
        let counting = meetings * filled * self.places * (self.places + 1);
        let placing = entrants * self.row_bits * (0..filled).map(|place| self.places - place).sum::<u64>();
        let layers = log2(heats.map(|(size, _)| size - 1).max()?) + 1;
        (2 * self.key_bits * comparisons + counting + placing <= MOST_ANDS)
            .then(|| self.comparing(comparisons) + layers * self.layer + counting + placing)
    }
}

/// Rounded up.
fn log2(number: u64) -> u64 {
    number.next_power_of_two().ilog2().into()
}
