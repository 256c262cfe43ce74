//! Whether winners take their losers along, in how many stages, and how large each heat is. Only
//! public sizes decide, and only whole numbers are used.

use crate::machine::tournament::stages::{
    COMPARED_BITS_MAX, Field, Lengths, Prices, advance, contested,
};
use crate::segments::Segments;
use bulkhead_circuit::Cost;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// A winner takes along a key for each stage, so its gates grow as the square of this.
const STAGES_MAX: u32 = 8;
/// The largest heat that is tried in the last stage, in the one before, and in any other.
const LARGEST_HEATS: [u32; 3] = [50, 15, 8];
/// The limits on all heats that are tried. One large heat costs every list of its batch a layer.
const HEAT_LIMITS: [u32; 3] = [4, 8, 50];
/// A comparison takes about so many times the work of keeping its key.
const COMPARING: u64 = 3;

/// The cheapest heats that take a list of any length to the top in some number of stages.
pub struct Draw {
    prices: Prices,
    stages: u32,
    heat_max: u32,
    /// By a list's length, and the stages that it has played. It is only looked up.
    known: FxHashMap<(u32, u32), Option<Way>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way {
    /// In bits that are kept.
    work: u64,
    /// Of its next heats.
    size: u32,
}

impl Draw {
    /// `None` unless one costs less than a `plain` tournament does.
    pub(in crate::machine::tournament) fn cheaper_than(
        plain: Cost,
        prices: Prices,
        lengths: &Lengths,
        lead: u32,
    ) -> Option<Self> {
        Self::cheapest(prices, lengths, 0, lead, prices.shape.total(plain))
    }

    /// For the lists that a first stage has left, whose heats were not of this draw.
    pub(super) fn after_early_stage(self, lists: &Segments) -> Self {
        Self::cheapest(self.prices, &contested(lists), 1, 0, u128::MAX).unwrap_or(self)
    }

    fn cheapest(
        prices: Prices,
        lengths: &Lengths,
        played: u32,
        lead: u32,
        mut cost_max: u128,
    ) -> Option<Self> {
        let (&longest, _) = lengths.last_key_value()?;
        let levels = longest.next_power_of_two().ilog2();
        let mut best = None;
        for stages in played + 1..=STAGES_MAX.min(played + levels) {
            // Each stage takes a comparison and a choice.
            let least = Cost {
                layers: 2 * (stages - played),
                work: 0,
            };
            if prices.shape.total(least) >= cost_max {
                break;
            }
            for heat_max in HEAT_LIMITS {
                let mut draw = Self {
                    prices,
                    stages,
                    heat_max,
                    known: FxHashMap::default(),
                };
                if let Some(cost) = draw.cost(lengths, played, lead)
                    && prices.shape.total(cost) < cost_max
                {
                    cost_max = prices.shape.total(cost);
                    best = Some(draw);
                }
            }
        }
        best
    }

    /// For each length that a list has after so many stages, the most entrants of its next heats.
    pub(super) fn sizes(
        &mut self,
        lengths: impl Iterator<Item = u32>,
        played: u32,
    ) -> BTreeMap<u32, u32> {
        let mut sizes = BTreeMap::new();
        for length in lengths {
            let size = || self.way(length, played).map_or(2, |way| way.size);
            sizes.entry(length).or_insert_with(size);
        }
        sizes
    }

    /// `None` if the stages are too few, or one would take too much memory.
    fn cost(&mut self, lengths: &Lengths, mut played: u32, mut lead: u32) -> Option<Cost> {
        self.way(*lengths.last_key_value()?.0, played)?;
        let prices = self.prices;
        let lists = lengths.values().sum::<u64>() as usize;
        let mut lengths = lengths.clone();
        let mut cost = Cost::default();
        while !lengths.is_empty() {
            let sizes = self.sizes(lengths.keys().copied(), played);
            let (next, field) = advance(&lengths, |length| sizes[&length]);
            let winner_bits = prices.row_bits + played as usize * prices.key_bits;
            cost = cost + stage(prices, field, lead, winner_bits, prices.key_bits)?;
            lengths = next;
            lead = 0;
            played += 1;
        }
        if played == 1 {
            return Some(cost);
        }
        let losers = Field {
            entrants: BTreeMap::from([(played, played as usize * lists)]),
            meetings: (played * (played - 1) / 2) as usize * lists,
        };
        Some(cost + stage(prices, losers, 0, prices.key_bits, 0)?)
    }

    /// `None` if the stages that are left are too few.
    fn way(&mut self, length: u32, played: u32) -> Option<Way> {
        if length <= 1 {
            return Some(Way { work: 0, size: 2 });
        }
        let later_stages = self.stages.checked_sub(played + 1)?;
        if let Some(&known) = self.known.get(&(length, played)) {
            return known;
        }
        let largest = LARGEST_HEATS[(later_stages as usize).min(LARGEST_HEATS.len() - 1)];
        let largest = largest.min(self.heat_max).min(length);
        let with_size = |size: u32| {
            let heats = length.div_ceil(size);
            let rest = self.way(heats, played + 1)?;
            let larger_heats = length % heats;
            let work = u64::from(heats - larger_heats) * self.heat(length / heats, played)
                + u64::from(larger_heats) * self.heat(length / heats + 1, played)
                + rest.work;
            Some(Way { work, size })
        };
        let way = (2..=largest).filter_map(with_size).min();
        self.known.insert((length, played), way);
        way
    }

    /// The work of one heat.
    fn heat(&self, size: u32, played: u32) -> u64 {
        let size = u64::from(size);
        let key_bits = self.prices.key_bits as u64;
        let winner_bits = self.prices.row_bits as u64 + u64::from(played) * key_bits;
        let keeping = match size {
            0 | 1 => 0,
            2 => winner_bits,
            _ => (size - 1) * (winner_bits + key_bits),
        };
        size * (size - 1) / 2 * COMPARING * key_bits + keeping
    }
}

/// One stage, which keeps so many bits of each winner and of each runner-up. `None` if it would take
/// too much memory.
fn stage(
    prices: Prices,
    field: Field,
    lead: u32,
    winner_bits: usize,
    second_bits: usize,
) -> Option<Cost> {
    if (field.meetings * prices.key_bits) as u64 > COMPARED_BITS_MAX {
        return None;
    }
    let shape = prices.shape;
    let places = 1 + usize::from(second_bits > 0);
    let keeping = prices.challenging(&field, winner_bits, second_bits, places);
    Some(shape.comparison(prices.key_bits, field.meetings, lead) + keeping)
}
