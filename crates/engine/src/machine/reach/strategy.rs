//! How many steps a search takes, and on what blocks. Only public sizes decide, and only whole
//! numbers are used.
//!
//! The slowest batch of a shard sets its wait, so one that hurries alone spends in vain. All of them
//! therefore price their steps for the same made-up batch: see [`Scale`].

use super::blocks::{BLOCK_ROWS, total_bits};
use crate::{RoundSize, machine::counters::Counters, segments::Segments};
use bulkhead_circuit::{Cost, CostModel, Wire};
use bulkhead_mpc_core::Template;

/// Bounds a step's memory: the bits that a row gives to all its sums together.
const BITS_A_ROW_MAX: usize = 352;
/// Bounds the memory of the routes through a stack of sums.
pub const STACKED_ROWS_MAX: usize = 1 << 19;
const ROUTE_BYTES_A_ROW: f64 = 24.0;
/// The gates that order blocks grow with the largest, and their lanes with the pairs of rows.
const BLOCK_ROWS_MAX: u32 = 128;
const PAIRS_A_ROW_MAX: usize = 8;
/// Bound the memory that ordering takes. A larger batch does without blocks.
const ORDERED_ROWS_MAX: usize = 168_000;
const PAIRS_MAX: usize = 4 * ORDERED_ROWS_MAX;
const BYTES_A_PAIR: f64 = 64.0;
/// A pool prepares for each size that a round passes through as its bids come. The widest digit
/// would fill it with templates that no large round takes.
const WIDEST_DIGIT_ROWS_MAX: usize = 8_192;
/// A search among so many rows pays the usual price for an exchange: see [`Size::prices`].
const ROWS_AT_PAR: usize = 88_000;
/// In a made-up batch, the longest list has so many times the rows of the others.
const UNEVENNESS: usize = 4;

/// About the most memory that the routes and blocks of a search among so many rows take.
pub fn stack_bytes(rows: f64) -> f64 {
    let sums = f64::from((1 << Template::DIGIT_BITS_MAX) - 1);
    let pairs = (PAIRS_A_ROW_MAX as f64 * rows).min(PAIRS_MAX as f64);
    (sums * rows).min(STACKED_ROWS_MAX as f64) * ROUTE_BYTES_A_ROW + pairs * BYTES_A_PAIR
}

/// How a batch compares with a typical one of its shard.
#[derive(Clone, Copy)]
pub struct Scale {
    pub own: RoundSize,
    pub typical: RoundSize,
    /// The prices in the typical batch, if they are not this one's.
    pub typical_shape: Option<CostModel>,
}

/// The size of a search.
#[derive(Clone, Copy)]
pub struct Size {
    lists: usize,
    rows: usize,
    fits_blocks: bool,
}

impl Scale {
    /// What these lists would be in a typical batch. Their share of the batch's auctions and bids is
    /// rounded to a power of two, so that all batches arrive at the same.
    pub fn typical(self, lists: &Segments) -> Size {
        let scaled = |count: usize, own: usize, typical: usize| {
            // A stage may search what an earlier one left, and have no bids of its own.
            if own == 0 {
                return count.max(1);
            }
            // The factor 3/2 keeps the usual shares, 1 and 1/2, away from where the rounding flips.
            let share = ((3 * count as u128) << 31) / own as u128;
            let scaled = (typical.min(u32::MAX as usize) as u128) << share.max(1).ilog2() >> 32;
            scaled.clamp(1, u32::MAX.into()) as usize
        };
        // A batch of one huge auction is not like the others, and must not hurry as they do.
        let rows = scaled(lists.rows(), self.own.bids, self.typical.bids);
        Size {
            lists: scaled(lists.lanes(), self.own.auctions, self.typical.auctions),
            rows: rows.max(lists.rows() / 2),
            fits_blocks: rows.max(lists.rows()) <= ORDERED_ROWS_MAX,
        }
    }
}

impl Size {
    /// The prices by which a search of this size is built.
    ///
    /// A search is most of a wait of seconds, so it pays more for an exchange than other work does.
    /// But a large round leaves neither the link nor the processors idle, and then it pays less.
    pub fn prices(self, mut shape: CostModel) -> CostModel {
        if shape.is_wide() {
            let percent = 100 * (ROWS_AT_PAR as u128).pow(2) / (self.rows as u128).pow(2);
            let exchange = u128::from(shape.exchange) * percent.clamp(50, 210) / 100;
            shape.exchange = exchange.try_into().unwrap_or(u64::MAX);
        }
        shape
    }
}

#[derive(Clone, Copy)]
pub struct Strategy {
    steps: usize,
    pub orders_blocks: bool,
    /// Whether the next digit is clamped in one exchange, for more products.
    pub clamps_at_once: bool,
}

impl Strategy {
    /// The digits' widths, from the highest. The first step has no blocks, so the wider come last.
    fn widths(self, key_bits: usize) -> impl Iterator<Item = usize> {
        (0..self.steps).map(move |step| (key_bits + step) / self.steps)
    }

    /// A key's digits, from the highest.
    pub fn cut(self, mut key: &[Wire]) -> Vec<&[Wire]> {
        let mut digits = Vec::new();
        for width in self.widths(key.len()) {
            let (rest, digit) = key.split_at(key.len() - width);
            digits.push(digit);
            key = rest;
        }
        digits
    }
}

/// What a search is asked, apart from its size.
#[derive(Clone, Copy)]
pub struct Task {
    pub shape: CostModel,
    pub key_bits: usize,
    pub amount_bits: usize,
    /// Of a sum, with its sign.
    pub total_bits: usize,
}

impl Task {
    pub fn cheapest(mut self, size: Size) -> Strategy {
        // These exchanges are saved in every batch of the shard. A gadget's count only in the slowest.
        if self.shape.is_wide() && size.rows < ROWS_AT_PAR {
            self.shape.exchange = self.shape.exchange.saturating_add(self.shape.exchange / 3);
        }
        let bisection = Strategy {
            steps: self.key_bits,
            orders_blocks: false,
            clamps_at_once: false,
        };
        let may_be_negative = self.amount_bits == self.total_bits;
        if may_be_negative {
            return bisection;
        }
        // Anything else also takes the engine's time, which the shape does not price. So it must
        // save a fifth.
        let widest = Template::DIGIT_BITS_MAX - usize::from(size.rows > WIDEST_DIGIT_ROWS_MAX);
        let mut best = bisection;
        let mut least = self.shape.total(self.cost(bisection, size)) * 4 / 5;
        for orders_blocks in [false, true] {
            if orders_blocks && !size.fits_blocks {
                break;
            }
            let term_bits = self.term_bits(orders_blocks).max(1);
            let fitting = (BITS_A_ROW_MAX / term_bits + 1).ilog2() as usize;
            let fewest_steps = self.key_bits.div_ceil(fitting.clamp(1, widest));
            for steps in fewest_steps..=self.key_bits.div_ceil(2) {
                let width = self.key_bits.div_ceil(steps);
                let [slow, quick] = [false, true].map(|it| self.clamping(width, size.rows, it));
                let strategy = Strategy {
                    steps,
                    orders_blocks,
                    clamps_at_once: self.shape.total(quick) < self.shape.total(slow),
                };
                let total = self.shape.total(self.cost(strategy, size));
                if total < least {
                    best = strategy;
                    least = total;
                }
            }
        }
        best
    }

    /// Each list's blocks, and each block's rows.
    ///
    /// The list with most blocks sets the depth of every step's sums. So the longest lists take
    /// larger blocks, as far as that pays.
    pub fn cut_into_blocks(&self, lists: &Segments, strategy: Strategy) -> (Segments, Segments) {
        let size = |length: u32, blocks_max: u32| length.div_ceil(blocks_max).max(BLOCK_ROWS);
        let trials = (1 << self.key_bits.div_ceil(strategy.steps)) - 1;
        let cost = |blocks_max: u32| {
            let blocks = |length: u32| length.div_ceil(size(length, blocks_max));
            let pairs = |length: u32| length as usize * (size(length, blocks_max) - 1) as usize / 2;
            let pairs: usize = lists.lengths().map(pairs).sum();
            if size(lists.longest(), blocks_max) > BLOCK_ROWS_MAX
                || pairs > PAIRS_MAX.min(PAIRS_A_ROW_MAX * lists.rows())
            {
                return u128::MAX;
            }
            let columns = trials * self.term_bits(true);
            let counting = Counters::cheapest(self.shape, lists.lengths().map(blocks), columns);
            let counting = self.shape.total(counting) * (strategy.steps - 1) as u128;
            u128::from(self.ordering(pairs).work) + counting
        };
        let limits = (0..=lists.levels()).map(|layers| Counters::most_rows(self.shape, layers));
        let blocks_max = limits.min_by_key(|&limit| cost(limit)).unwrap_or(u32::MAX);
        lists.cut(|length| size(length, blocks_max))
    }

    fn cost(&self, strategy: Strategy, size: Size) -> Cost {
        let mut cost = Cost::default();
        for (step, width) in strategy.widths(self.key_bits).enumerate() {
            cost = cost + self.finding(width, size, strategy.orders_blocks && step > 0);
            cost = cost + self.clamping(width, size.rows, strategy.clamps_at_once);
            if step == 0 && strategy.orders_blocks {
                let rivals = size.rows.div_ceil(size.lists).min(BLOCK_ROWS as usize) - 1;
                let ordering = self.ordering(size.rows * rivals / 2);
                cost.layers = cost.layers.max(ordering.layers);
                cost.work = cost.work.saturating_add(ordering.work);
            }
        }
        cost
    }

    /// Of the numbers that a trial adds up.
    fn term_bits(&self, has_blocks: bool) -> usize {
        total_bits(if has_blocks { BLOCK_ROWS } else { 1 }, self.amount_bits)
    }

    /// Of blocks with so many pairs of rows in all.
    fn ordering(&self, pairs: usize) -> Cost {
        let rivals = BLOCK_ROWS as usize - 1;
        let bits = self.term_bits(true);
        let adding = Cost {
            layers: bits as u32,
            work: self.shape.price(Template::AND, 2 * pairs * (bits - 1)),
        };
        let keeping = self
            .shape
            .keeping_each(rivals, self.amount_bits, 2 * pairs / rivals);
        self.shape.comparison(self.key_bits, pairs, 0) + keeping + adding
    }

    fn finding(&self, width: usize, Size { lists, rows, .. }: Size, has_blocks: bool) -> Cost {
        let trials = (1 << width) - 1;
        let bits = self.term_bits(has_blocks);
        let rows_a_term = if has_blocks { BLOCK_ROWS as usize } else { 1 };
        let usual = rows.div_ceil(lists);
        let longest = rows.min(UNEVENNESS * usual);
        // A few lists stand for them all, with as many times the columns.
        let few = lists.min(16);
        let lengths = std::iter::repeat_n(usual, few - 1).chain([longest]);
        let terms = lengths.map(|length| length.div_ceil(rows_a_term) as u32);
        let counting = Counters::cheapest(self.shape, terms, trials * bits * lists / few);
        let deciding = self.shape.comparison(self.total_bits, trials * lists, 0);
        self.shape.spreading(width, bits, rows) + counting + deciding
    }

    fn clamping(&self, width: usize, rows: usize, at_once: bool) -> Cost {
        if at_once && self.shape.is_wide() {
            let mut cost = self.shape.spreading(width, width, rows);
            cost.work += self.shape.price(Template::AND, 2 * width * rows);
            return cost;
        }
        self.shape.conjunction(width + 1, rows) + self.shape.keeping(1, width, rows)
    }
}
