//! [`Op::Reach`](bulkhead_language::ir::Op::Reach): a radix search for the key at which a total is reached.
//!
//! Each step finds one digit of the key, from the highest. For every value of the digit but zero it adds up the
//! amounts of the candidates below that value, and sees whether that falls short of what is still wanted.
//! Wider digits mean fewer steps and more sums, so their width follows from the circuit's shape and the public sizes.
//!
//! **Invariant.** The width cannot change the result. Sums never wrap, and a digit is wider than one bit only if no
//! amount can be negative. Then the sums rise with the value, and trying them all finds what bisection would.

use super::{Machine, counters::Counters, frame::Frame};
use crate::{Error, column::Column, segments::Segments};
use bulkhead_circuit::{Circuit, Number, Wire, constant, resize, significant_bits};
use bulkhead_language::ir::Var;
use bulkhead_sharing::Joint;
use std::sync::Arc;

/// The number of gates doubles with each bit.
const WIDEST_DIGIT: usize = 5;
/// Bounds a step's memory: the bits that a row gives to all its sums together.
const MOST_BITS_A_ROW: usize = 256;
/// Between one step's sums and the next's: matching the digit, and two maskings.
const LAYERS_BETWEEN_SUMS: u32 = 3;

impl<J: Joint> Machine<'_, J> {
    pub(super) async fn reach(
        &mut self,
        [keys, amounts, wanted]: [Var; 3],
        frame: &Arc<Frame>,
    ) -> Result<Column, Error> {
        let (lists, rows) = self.table(&[keys, amounts], frame)?;
        let keys = &rows[0].column;
        let wanted = self.read(wanted, frame)?.column;
        let mut search = Search::new(self.circuit, &lists, &rows[1].column, &wanted);
        let key_bits = keys.wires(self.circuit);
        let is_secret = keys.is_shared() || rows[1].column.is_shared() || wanted.is_shared();
        let digit_bits = if is_secret { search.cheapest_digit(self.circuit, key_bits.len()) } else { 1 };

        let mut found = Number::new();
        for digits in key_bits.rchunks(digit_bits) {
            found.splice(..0, search.step(self.circuit, digits));
            self.circuit.relieve(self.joint).await;
        }
        Ok(Column::from_wires(keys.scalar, frame.lanes, found))
    }
}

struct Search<'a> {
    lists: &'a Segments,
    counters: Counters,
    /// As wide as the balance.
    amounts: Number,
    /// For each row, whether its key starts with the digits that have been found.
    is_candidate: Wire,
    /// For each list, the amounts of the rows below the candidates, less what is wanted. Signed, and too wide to wrap.
    balance: Number,
}

impl<'a> Search<'a> {
    fn new(circuit: &mut Circuit, lists: &'a Segments, amounts: &Column, wanted: &Column) -> Self {
        let amount_bits = amounts.wires(circuit);
        let wanted_bits = wanted.wires(circuit);
        let total_width = significant_bits(&amount_bits) + lists.levels() as usize;
        let any_signed = amounts.scalar.is_signed() || wanted.scalar.is_signed();
        let width = total_width.max(significant_bits(&wanted_bits)) + 1 + usize::from(any_signed);
        let wanted_bits = resize(&wanted_bits, width, wanted.scalar.is_signed());
        Self {
            lists,
            counters: Counters::new(lists.runs().collect(), lists.rows()),
            amounts: resize(&amount_bits, width, amounts.scalar.is_signed()),
            is_candidate: Wire::ONE,
            balance: circuit.subtract(&constant(0, width), &wanted_bits),
        }
    }

    /// The bits of a digit with which the whole search costs least.
    fn cheapest_digit(&self, circuit: &Circuit, key_bits: usize) -> usize {
        let amount_bits = significant_bits(&self.amounts);
        let may_be_negative = amount_bits == self.balance.len();
        if may_be_negative {
            return 1;
        }
        let shape = circuit.shape();
        let layers = LAYERS_BETWEEN_SUMS + self.counters.depth() + shape.adder_depth(self.balance.len());
        let masking = self.lists.rows() * (amount_bits + 1);
        let counting = self.counters.ands() as usize * amount_bits;
        let deciding = self.lists.lanes() * 3 * self.balance.len();
        let widest = WIDEST_DIGIT.min((MOST_BITS_A_ROW / amount_bits.max(1) + 1).ilog2() as usize);
        shape.cheapest_digit(key_bits, layers, masking + counting + deciding, widest)
    }

    /// Finds the next digit for each list, given that digit of each row's key.
    fn step(&mut self, circuit: &mut Circuit, digits: &[Wire]) -> Number {
        let mut trials = Vec::new();
        for balance in self.balances_below_each_value(circuit, digits) {
            let falls_short = balance[balance.len() - 1].clone();
            trials.push((falls_short, balance));
        }
        let found = circuit.take_last_that_holds(&mut self.balance, &trials);

        let mut misses = vec![!&self.is_candidate];
        for (own, found) in digits.iter().zip(&found) {
            let found = circuit.take(found, self.lists.owners());
            misses.push(circuit.xor(own, &found));
        }
        self.is_candidate = !circuit.any(&misses);
        found
    }

    /// For each value of the digit from 1, the balance with the amounts of the candidates below that value.
    fn balances_below_each_value(&self, circuit: &mut Circuit, digits: &[Wire]) -> Vec<Number> {
        let has_value = circuit.one_hot(digits);
        let mut compressed = Vec::new();
        let mut is_below = Wire::ZERO;
        for has_previous in &has_value[..has_value.len() - 1] {
            is_below = circuit.xor(&is_below, has_previous);
            let amounts = if has_value.len() <= significant_bits(&self.amounts) {
                let counts = circuit.and(&self.is_candidate, &is_below);
                circuit.keep(&counts, &self.amounts)
            } else {
                // All values share these gates, which are then fewer than one for each value.
                let amounts = circuit.keep(&self.is_candidate, &self.amounts);
                circuit.keep(&is_below, &amounts)
            };
            compressed.push(self.counters.compress(circuit, &self.balance, &amounts));
        }
        circuit.add_each(&compressed)
    }
}
