//! Lists that are cut into blocks, whose order is found once for all the steps of a search.
//!
//! Every two rows of a block are compared. For each row, let P be the total of those that come
//! before it by key, and Q be P plus its own amount. The rows below any threshold are the front of
//! that order, in which each row's Q is the next one's P. So their total is the XOR of their P ⊕ Q,
//! which takes no adder, and a trial has only one number for each block to add up.
//!
//! **Invariant.** The order is total: of two rows with one key, the earlier comes first.

use crate::{
    machine::{counters::RunSums, tournament::Meetings},
    segments::Segments,
};
use bulkhead_circuit::{Circuit, CostModel, Number, Route, Wire, resize};
use std::ops::Range;

/// The rows of a usual block. Those of a long list may have more.
pub const BLOCK_ROWS: u32 = 8;
/// A row's amount goes to so many others of its block through one gate.
const RIVALS_AT_ONCE: u32 = BLOCK_ROWS - 1;

pub struct Blocks {
    of_lists: Segments,
    sums: RunSums,
    /// P ⊕ Q, as far as the total of a usual block reaches.
    changes: Number,
    /// From the rows to those of larger blocks, and the bits of their P ⊕ Q above that.
    large: Route,
    high_changes: Number,
}

impl Blocks {
    /// Takes the blocks of each list and the rows of each block, as [`Segments::cut`] gives them.
    pub fn new(
        circuit: &mut Circuit,
        (of_lists, blocks): (Segments, Segments),
        keys: &[Wire],
        amounts: &[Wire],
    ) -> Self {
        let order = Order::find(circuit, &blocks, keys);
        let before = order.totals_before(circuit, amounts);
        let after = add(circuit, &before, amounts, blocks.longest(), amounts.len());
        let before = resize(&before, after.len(), false);
        let mut changes = circuit.bitwise(&before, &after, Circuit::xor);

        let large = blocks.rows_where(|_, length| length > BLOCK_ROWS);
        let high = changes.split_off(changes.len().min(total_bits(BLOCK_ROWS, amounts.len())));
        Self {
            of_lists,
            sums: RunSums::of(&blocks),
            changes,
            high_changes: take(circuit, &high, &large),
            large,
        }
    }

    pub fn of_lists(&self) -> &Segments {
        &self.of_lists
    }

    /// What [`Circuit::below_each_value`] turns into each block's totals below the values of a
    /// digit. The digit must not fall as the key rises.
    pub fn spread(&self, circuit: &mut Circuit, digit: &[Wire]) -> Vec<Number> {
        let low = circuit.spread(digit, &self.changes);
        let digit = take(circuit, digit, &self.large);
        let high = circuit.spread(&digit, &self.high_changes);
        let mut each = Vec::with_capacity(low.len());
        for (mut bits, high) in low.into_iter().zip(high) {
            bits.extend(high.iter().map(|bit| circuit.place(bit, &self.large)));
            each.push(bits.iter().map(|bit| self.sums.xor(circuit, bit)).collect());
        }
        each
    }
}

/// Of the total of so many amounts.
pub fn total_bits(rows: u32, amount_bits: usize) -> usize {
    amount_bits + rows.next_power_of_two().ilog2() as usize
}

/// Which of every two rows of a block comes first.
struct Order<'a> {
    blocks: &'a Segments,
    pairs: Meetings,
    /// For each pair, whether its earlier row comes first. Then the same for its later row, and
    /// last a zero.
    comes_first: Wire,
}

impl<'a> Order<'a> {
    fn find(circuit: &mut Circuit, blocks: &'a Segments, keys: &[Wire]) -> Self {
        let pairs = Meetings::of(blocks);
        let [earlier, later] = pairs.sides.each_ref().map(|side| take(circuit, keys, side));
        let overtakes = circuit.less(&later, &earlier, &Wire::ZERO);
        let comes_first = circuit.concatenate(&[
            (!&overtakes, pairs.count()),
            (overtakes, pairs.count()),
            (Wire::ZERO, 1),
        ]);
        Self {
            blocks,
            pairs,
            comes_first,
        }
    }

    /// For each row, the total of the amounts that come before it in its block.
    ///
    /// A row's *rivals* are the next row of its block, the one after that, and so on around the
    /// block. Only the few rows of large blocks have far rivals, so the total begins with those.
    fn totals_before(&self, circuit: &mut Circuit, amounts: &[Wire]) -> Number {
        let longest = self.blocks.longest();
        let mut total = Number::new();
        let mut terms = 0;
        for nearest in (1..longest).step_by(RIVALS_AT_ONCE as usize).rev() {
            let rows = self.blocks.rows_where(|_, length| length > nearest);
            let distances = nearest..longest.min(nearest + RIVALS_AT_ONCE);
            let own = take(circuit, amounts, &rows);
            let mut sum = Number::new();
            for (count, term) in (1..).zip(self.terms(circuit, distances, &own)) {
                sum = add(circuit, &sum, &term, count, amounts.len());
                terms += 1;
            }
            // The sum so far is zero in every row that has no farther rival.
            let farther = nearest + RIVALS_AT_ONCE;
            let farther = self.blocks.rows_where(|_, length| length > farther);
            let sum = resize(&sum, total_bits(terms, amounts.len()), false);
            let sum: Number = sum.iter().map(|bit| circuit.place(bit, &rows)).collect();
            let [old, far] = [&sum, &total].map(|number| take(circuit, number, &farther));
            let new = add(circuit, &old, &far, terms, amounts.len());
            let changes = circuit.bitwise(&old, &new, Circuit::xor);
            total = circuit.bitwise(&sum, &changes, |circuit, bit, change| {
                let change = circuit.place(change, &farther);
                circuit.xor(bit, &change)
            });
        }
        total
    }

    /// For each distance, the amount that each row gets from the row so far behind it, if that comes
    /// first. The lanes are the rows that have a rival at the least of the distances.
    fn terms(&self, circuit: &mut Circuit, distances: Range<u32>, amounts: &[Wire]) -> Vec<Number> {
        let all_pairs = self.pairs.count() as u32;
        let mut flags = Vec::new();
        let mut deliveries = Vec::new();
        for distance in distances.clone() {
            let mut views = Vec::new();
            let mut givers = Vec::new();
            let blocks = self.blocks.lengths().enumerate();
            for (block, rows) in blocks.filter(|&(_, rows)| rows > distances.start) {
                let first = givers.len() as u32;
                if distance >= rows {
                    views.resize(views.len() + rows as usize, 2 * all_pairs);
                    givers.extend(first..first + rows);
                    continue;
                }
                let turn = rows - distance;
                let rivals = (distance..rows).chain(0..distance);
                views.extend(
                    (0..)
                        .zip(rivals)
                        .map(|(own, rival)| self.pairs.view(block, own, rival)),
                );
                givers.extend((first + turn..first + rows).chain(first..first + turn));
            }
            let views = Route::sparse(2 * all_pairs as usize + 1, views);
            flags.push(circuit.take(&self.comes_first, &views));
            deliveries.push(Route::new(givers.len(), givers));
        }
        let kept = circuit.keep_each(&flags, amounts);
        let terms = kept.iter().zip(&deliveries);
        terms.map(|(kept, to)| take(circuit, kept, to)).collect()
    }
}

/// The sum of two numbers that are so many amounts together. The carries of all these adders ripple
/// side by side, so the smallest are the quickest too.
fn add(circuit: &mut Circuit, x: &[Wire], y: &[Wire], amounts: u32, amount_bits: usize) -> Number {
    let [x, y] = [x, y].map(|number| resize(number, total_bits(amounts, amount_bits), false));
    circuit.in_shape(CostModel::SMALL, |circuit| circuit.add(&x, &y))
}

fn take(circuit: &mut Circuit, number: &[Wire], route: &Route) -> Number {
    number.iter().map(|bit| circuit.take(bit, route)).collect()
}
