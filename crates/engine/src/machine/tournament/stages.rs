//! How large the heats of a tournament are. Only public sizes decide, and only whole numbers are
//! used.
//!
//! All the lists of a batch go through the same stages, so the longest decides how many there are.
//! Each list then takes the smallest heats that get it to the top in that many: a heat costs the
//! square of its size.

use super::{
    Merge,
    losers::Draw,
    placing::{challengers, classes, first_holds},
};
use crate::{column::Column, segments::Segments};
use bulkhead_circuit::{Circuit, Cost, CostModel, Number};
use bulkhead_mpc_core::Template;
use std::collections::BTreeMap;

/// The limits on a heat's size that are tried. Each is the most that some number of wide gates can
/// count.
const LARGEST_HEATS: [u32; 6] = [2, 4, 8, 15, 22, 50];
/// A list with no more rows than this before the last stage but one may finish in that.
const EARLY_LIST_MAX: u32 = Template::FAN_IN_MAX as u32 + 1;
/// A winner that misses the early heats of the next tournament adds about so many meetings to it.
const MEETINGS_A_LATE_WINNER: usize = 16;
/// Spent to save one layer, however dear it is. Heats can cost the square of their rows, and this
/// keeps a batch's work in proportion to its bids, which is what an estimate counts on.
const ANDS_A_BID_MAX: u64 = 6;
const WIDE_ANDS_A_BID_MAX: u64 = 48;
/// How many leading bits of a list's length a plan looks at.
const LENGTH_BITS: u32 = 5;
/// This bounds the memory of one stage.
pub(super) const COMPARED_BITS_MAX: u64 = 1 << 25;

/// Where a tournament stands before a stage.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// As in [`Entry`].
    pub filled: usize,
    pub lone_percent: usize,
    /// Whether its winners may go on to another tournament.
    pub feeds_another: bool,
    pub follows_early_heats: bool,
}

impl Standing {
    pub fn with_places(filled: usize) -> Self {
        Self {
            filled,
            ..Self::default()
        }
    }
}

/// What to play next.
#[derive(Clone, Copy)]
pub enum Stage {
    /// One level, which runs the body as it stands.
    Pairs,
    Heats(Heats),
}

/// The first of some stages of heats.
#[derive(Clone, Copy)]
pub struct Heats {
    largest: u32,
    stages: u32,
}

impl Heats {
    /// The most entrants that a heat of a list of this length has now. If the tournament
    /// `feeds_another`, short lists finish a stage before the long ones.
    pub fn size(self, length: u32, feeds_another: bool) -> u32 {
        if feeds_another && self.stages == 2 && length <= EARLY_LIST_MAX.min(self.largest) {
            return length.max(2);
        }
        (2..self.largest)
            .find(|&size| self.reach(size) >= u64::from(length))
            .unwrap_or(self.largest)
    }

    /// How long a list can be that starts with heats of this size.
    ///
    /// A stage with heats of h costs h/2 meetings an entrant, and leaves one entrant in h. So the
    /// total is least when each stage's heats are half the square of those before.
    fn reach(self, mut size: u32) -> u64 {
        let mut reach = 1u64;
        for _ in 0..self.stages {
            reach = reach.saturating_mul(size.into());
            size = (size * size / 2).clamp(size, self.largest);
        }
        reach
    }
}

/// For each length of a list that is still contested, how many lists have it.
pub(super) type Lengths = BTreeMap<u32, u64>;

/// A plan takes time for each length, so they are rounded up to a few. The longest stays as it is.
pub(super) fn contested(lists: &Segments) -> Lengths {
    let longest = lists.longest();
    let mut lengths = Lengths::new();
    for (length, count) in lists.tally().filter(|&(length, _)| length > 1) {
        let step = 1 << length.ilog2().saturating_sub(LENGTH_BITS - 1);
        let rounded = length.next_multiple_of(step).min(longest);
        *lengths.entry(rounded).or_default() += count as u64;
    }
    lengths
}

#[derive(Clone, Copy)]
pub(super) struct Prices {
    pub shape: CostModel,
    places: usize,
    pub key_bits: usize,
    pub row_bits: usize,
    feeds_another: bool,
}

/// The rows as they enter a stage.
#[derive(Clone, Copy)]
struct Entry {
    /// How many places of an array can hold a row.
    filled: usize,
    /// By how many layers most bits of the key are ready before the last. A comparison gets those
    /// layers for free.
    lead: u32,
    /// Of a hundred arrays that meet, how many are known to have one row only.
    lone_percent: usize,
}

/// What one stage of heats comes to.
#[derive(Default)]
pub(super) struct Field {
    /// By the size of their heats.
    pub entrants: BTreeMap<u32, usize>,
    pub meetings: usize,
}

impl Merge {
    /// The first stage of the cheapest way to the top.
    pub fn next_stage(
        &self,
        segments: &Segments,
        rows: &[Column],
        standing: Standing,
        circuit: &mut Circuit,
        bids: usize,
    ) -> Stage {
        let (prices, lengths, entry) = self.survey(segments, rows, standing, circuit, bids);
        prices.cheapest(&lengths, entry).0
    }

    /// What the whole of that way costs.
    pub fn cost(
        &self,
        segments: &Segments,
        rows: &[Column],
        filled: usize,
        circuit: &mut Circuit,
        bids: usize,
    ) -> Cost {
        let standing = Standing::with_places(filled);
        let (prices, lengths, entry) = self.survey(segments, rows, standing, circuit, bids);
        prices.cheapest(&lengths, entry).1
    }

    /// For rows that have met nobody yet. `None` unless it pays for winners to take their
    /// [losers](super::losers) along.
    pub(super) fn draw_with_losers(
        &self,
        segments: &Segments,
        rows: &[Column],
        circuit: &mut Circuit,
        bids: usize,
    ) -> Option<Draw> {
        if !self.keeps_only_keys_of_second() {
            return None;
        }
        let standing = Standing::with_places(1);
        let (prices, lengths, entry) = self.survey(segments, rows, standing, circuit, bids);
        let (_, plain) = prices.cheapest(&lengths, entry);
        Draw::cheaper_than(plain, prices, &lengths, entry.lead)
    }

    fn survey(
        &self,
        segments: &Segments,
        rows: &[Column],
        standing: Standing,
        circuit: &mut Circuit,
        bids: usize,
    ) -> (Prices, Lengths, Entry) {
        let Standing {
            filled,
            lone_percent,
            ..
        } = standing;
        let mut shape = circuit.shape();
        // The shard waits for its deepest batch, so a close call goes to the plan with fewer stages.
        shape.exchange = shape.exchange.saturating_add(shape.exchange / 10 * 3);
        // Early heats were played in vain unless they save a stage, in every batch of the shard.
        if standing.follows_early_heats {
            shape.exchange = shape.exchange.saturating_add(shape.exchange / 2);
        }
        let bits = |fields: &[Vec<usize>]| {
            fields
                .iter()
                .map(|field| rows[field[0]].varying_bits() as usize)
                .sum()
        };
        let ands_a_bid = if shape.is_wide() {
            WIDE_ANDS_A_BID_MAX
        } else {
            ANDS_A_BID_MAX
        };
        let exchange_max = ands_a_bid * shape.price(Template::AND, bids.max(segments.rows()));
        shape.exchange = shape.exchange.min(exchange_max);
        let prices = Prices {
            shape,
            places: self.places,
            key_bits: bits(&self.keys),
            row_bits: bits(&self.fields),
            feeds_another: standing.feeds_another,
        };
        let key: Number = self
            .keys
            .iter()
            .flat_map(|key| rows[key[0]].wires(circuit))
            .collect();
        let lead = circuit.lead(&key);
        let entry = Entry {
            filled,
            lead,
            lone_percent,
        };
        (prices, contested(segments), entry)
    }
}

impl Prices {
    /// Of all plans that play some levels in pairs, and the rest in heats.
    fn cheapest(&self, lengths: &Lengths, entry: Entry) -> (Stage, Cost) {
        let Some((&longest, _)) = lengths.last_key_value() else {
            return (Stage::Pairs, Cost::default());
        };
        let (halved, field) = advance(lengths, |_| 2);
        let next_entry = Entry {
            filled: self.places.min(2 * entry.filled),
            lead: 0,
            lone_percent: 0,
        };
        let (_, rest) = self.cheapest(&halved, next_entry);
        let mut best_stage = Stage::Pairs;
        let mut best_cost = self.pairs(field.meetings, entry) + rest;

        for largest in LARGEST_HEATS {
            let fewest_stages = (longest - 1).ilog(largest) + 1;
            let heats = Heats {
                largest,
                stages: fewest_stages,
            };
            if let Some(cost) = self.all_heats(heats, lengths, entry)
                && self.shape.total(cost) < self.shape.total(best_cost)
            {
                best_stage = Stage::Heats(heats);
                best_cost = cost;
            }
            if largest >= longest {
                break;
            }
        }
        (best_stage, best_cost)
    }

    /// One level. The later places of a merge overlap with the next level, but for two layers.
    fn pairs(&self, pairs: usize, Entry { filled, lead, .. }: Entry) -> Cost {
        let comparing = self.shape.comparison(self.key_bits, pairs * filled, lead);
        let choosing = self
            .shape
            .keeping(1, self.row_bits, pairs * filled * filled);
        let later_places = Cost {
            layers: if self.places > 1 { 2 } else { 0 },
            work: 0,
        };
        comparing + choosing + later_places
    }

    /// `None` if a stage would take too much memory.
    fn all_heats(&self, mut heats: Heats, lengths: &Lengths, mut entry: Entry) -> Option<Cost> {
        let mut cost = Cost::default();
        let mut lengths = lengths.clone();
        while !lengths.is_empty() {
            let (next, field) = advance(&lengths, |length| heats.size(length, self.feeds_another));
            if self.feeds_another && next.is_empty() {
                let late_lists = lengths.values().sum::<u64>() as usize;
                let meetings = MEETINGS_A_LATE_WINNER * late_lists;
                cost.work += self
                    .shape
                    .price(Template::AND, 2 * self.key_bits * meetings);
            }
            cost = cost + self.one_stage(&field, entry)?;
            entry = Entry {
                filled: self.places,
                lead: 0,
                lone_percent: 0,
            };
            lengths = next;
            heats.stages -= 1;
        }
        Some(cost)
    }

    fn one_stage(
        &self,
        field: &Field,
        Entry {
            filled,
            lead,
            lone_percent,
        }: Entry,
    ) -> Option<Cost> {
        let in_a_meeting: usize = (0..filled)
            .map(|place| filled.min(self.places - place))
            .sum();
        let comparisons =
            field.meetings + field.meetings * (in_a_meeting - 1) * (100 - lone_percent) / 100;
        if (comparisons * self.key_bits) as u64 > COMPARED_BITS_MAX {
            return None;
        }
        let placing = if first_holds([filled, self.places]) {
            let second_bits = (self.places - 1) * self.row_bits;
            self.challenging(field, self.row_bits, second_bits, self.places)
        } else {
            // Each row is kept once for each place that it may end up in.
            let destinations: usize = (0..filled).map(|place| self.places - place).sum();
            self.placing(&field.entrants, self.row_bits, destinations, self.places)
        };
        Some(self.shape.comparison(self.key_bits, comparisons, lead) + placing)
    }

    /// Of keeping so many bits of each winner and of each runner-up, where the [first holds](first_holds)
    /// each of the `places`.
    pub fn challenging(
        &self,
        field: &Field,
        winner_bits: usize,
        second_bits: usize,
        places: usize,
    ) -> Cost {
        let (pairs, others) = challengers(&field.entrants);
        let of_pairs = self.shape.keeping(1, winner_bits, pairs);
        let of_others = self.placing(&others, winner_bits + second_bits, 1, places);
        Cost {
            layers: of_pairs.layers.max(of_others.layers),
            work: of_pairs.work.saturating_add(of_others.work),
        }
    }

    /// Of counting who comes in so many `places`, and of keeping so many `bits` of each entrant, once
    /// for each of its `destinations`.
    fn placing(
        &self,
        entrants: &BTreeMap<u32, usize>,
        bits: usize,
        destinations: usize,
        places: usize,
    ) -> Cost {
        let classes = classes(self.shape, entrants);
        let mut placing = Cost::default();
        for &(size, entrants) in &classes {
            let lanes = entrants * destinations;
            let cost = self.shape.keeping(size as usize - 1, bits, lanes);
            placing.layers = placing.layers.max(cost.layers);
            placing.work = placing.work.saturating_add(cost.work);
        }
        // Wide gates count up to seven rivals at once, and each later place takes a further layer
        // beyond that.
        let largest_heat = classes.first().map_or(0, |&(size, _)| size as usize);
        let counts_in_one = !self.shape.is_wide() || largest_heat <= Template::FAN_IN_MAX + 1;
        if places > 1 && !counts_in_one {
            placing.layers = placing.layers.max(places as u32 + 1);
        }
        placing
    }
}

/// Plays one stage on paper, with each list cut as [`Segments::cut`] cuts it.
pub(super) fn advance(lengths: &Lengths, size: impl Fn(u32) -> u32) -> (Lengths, Field) {
    let mut next = Lengths::new();
    let mut field = Field::default();
    for (&length, &lists) in lengths {
        let heats = length.div_ceil(size(length));
        if heats > 1 {
            *next.entry(heats).or_default() += lists;
        }
        let smaller = (length / heats) as usize;
        let larger_heats = length % heats;
        for (entrants, heats) in [(smaller, heats - larger_heats), (smaller + 1, larger_heats)] {
            if entrants > 1 && heats > 0 {
                let heats = heats as usize * lists as usize;
                *field.entrants.entry(entrants as u32).or_default() += entrants * heats;
                field.meetings += entrants * (entrants - 1) / 2 * heats;
            }
        }
    }
    (next, field)
}
