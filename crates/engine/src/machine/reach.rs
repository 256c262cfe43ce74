//! [`Op::Reach`](bulkhead_language::ir::Op::Reach): a radix search for the key at which a total is
//! reached.
//!
//! Each step finds one digit of the key, from the highest. For every value of the digit but zero it
//! adds up the amounts of the candidates below that value, and sees whether that falls short of
//! what is still wanted. Wider digits mean fewer steps and more sums, so their width follows from
//! the circuit's shape and the public sizes. A gate takes memory however few its lanes are, so short
//! lists are stacked, and the sums of a step go through the same gates.
//!
//! **Invariant.** The width cannot change the result. Sums never wrap, and a digit is wider than
//! one bit only if no amount can be negative. Then the sums rise with the value, and trying them
//! all finds what bisection would.

use super::{Machine, counters::Counters, frame::Frame};
use crate::{Error, column::Column, segments::Segments};
use bulkhead_circuit::{
    Circuit, CostModel, Number, Route, Wire, constant, resize, significant_bits,
};
use bulkhead_language::ir::Var;
use bulkhead_mpc_core::MpcBackend;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// The number of gates doubles with each bit.
const WIDEST_DIGIT: usize = 5;
/// Bounds a step's memory: the bits that a row gives to all its sums together.
const BITS_A_ROW_MAX: usize = 256;
/// Bounds the memory of the routes through a stack of sums.
const STACKED_ROWS_MAX: usize = 1 << 19;
const ROUTE_BYTES_A_ROW: f64 = 24.0;

/// About the most memory that the routes of a search among so many rows take.
pub fn stack_bytes(rows: f64) -> f64 {
    let sums = f64::from((1 << WIDEST_DIGIT) - 1);
    (sums * rows).min(STACKED_ROWS_MAX as f64) * ROUTE_BYTES_A_ROW
}

impl<J: MpcBackend> Machine<'_, J> {
    pub(super) async fn reach(
        &mut self,
        [keys, amounts, wanted]: [Var; 3],
        frame: &Arc<Frame>,
    ) -> Result<Column, Error> {
        let (lists, rows) = self.table(&[keys, amounts], frame)?;
        let keys = &rows[0].column;
        let wanted = self.read(wanted, frame)?.column;
        let amounts = &rows[1].column;
        let key_bits = keys.wires(self.circuit);
        // Work in plaintext takes no exchange, so there are none to save.
        let is_secret = keys.is_shared() || amounts.is_shared() || wanted.is_shared();
        let mut shape = if is_secret {
            self.circuit.shape().thrifty()
        } else {
            CostModel::SMALL
        };
        let mut search = Search::new(
            self.circuit,
            shape,
            &lists,
            key_bits.len(),
            amounts,
            &wanted,
        );

        let mut found = Number::new();
        for digits in key_bits.rchunks(search.digit_bits) {
            let digit = self
                .circuit
                .in_shape(shape, |circuit| search.step(circuit, digits));
            found.splice(..0, digit);
            self.end_step().await;
            // A loop around the search may have gone over to narrow gates.
            if !self.circuit.shape().is_wide() {
                shape = shape.narrowed();
            }
        }
        Ok(Column::from_wires(keys.scalar, frame.lanes, found))
    }
}

struct Search<'a> {
    lists: &'a Segments,
    digit_bits: usize,
    /// How many layers the counters have.
    depth: u32,
    /// By how many sums they take at once.
    counters: BTreeMap<usize, Counters>,
    /// As wide as the balance.
    amounts: Number,
    /// For each row, whether its key starts with the digits that have been found.
    is_candidate: Wire,
    /// For each list, the amounts of the rows below the candidates, less what is wanted. Signed,
    /// and too wide to wrap.
    balance: Number,
}

impl<'a> Search<'a> {
    fn new(
        circuit: &mut Circuit,
        shape: CostModel,
        lists: &'a Segments,
        key_bits: usize,
        amounts: &Column,
        wanted: &Column,
    ) -> Self {
        let amount_bits = amounts.wires(circuit);
        let wanted_bits = wanted.wires(circuit);
        let total_width = significant_bits(&amount_bits) + lists.levels() as usize;
        let any_signed = amounts.scalar.is_signed() || wanted.scalar.is_signed();
        let width = total_width.max(significant_bits(&wanted_bits)) + 1 + usize::from(any_signed);
        let wanted_bits = resize(&wanted_bits, width, wanted.scalar.is_signed());
        let amounts = resize(&amount_bits, width, amounts.scalar.is_signed());

        let row_bits = significant_bits(&amounts);
        let may_be_negative = row_bits == width;
        let fitting = (BITS_A_ROW_MAX / row_bits.max(1) + 1).ilog2() as usize;
        let widest = if may_be_negative {
            1
        } else {
            WIDEST_DIGIT.min(fitting)
        };
        let counting = |sums: usize| Counters::cheapest(shape, lists.lengths(), sums * row_bits);
        let digit_bits = shape.cheapest_digit(key_bits, widest, |sums| {
            let masking = shape.keeping(1, row_bits, sums * lists.rows());
            let deciding = shape.addition(width, sums * lists.lanes());
            let choosing = shape.keeping(1, width, sums * lists.lanes());
            let narrowing = shape.keeping(1, row_bits, lists.rows());
            masking + counting(sums) + deciding + choosing + narrowing
        });
        Self {
            lists,
            digit_bits,
            depth: counting((1 << digit_bits) - 1).layers,
            counters: BTreeMap::new(),
            amounts,
            is_candidate: Wire::ONE,
            balance: circuit.subtract(&constant(0, width), &wanted_bits),
        }
    }

    /// Finds the next digit for each list, given that digit of each row's key.
    fn step(&mut self, circuit: &mut Circuit, digits: &[Wire]) -> Number {
        let balances = self.balances_below_each_value(circuit, digits);
        let found = self.take_last_that_falls_short(circuit, balances, digits.len());

        let mut misses = vec![!&self.is_candidate];
        for (own, found) in digits.iter().zip(&found) {
            let found = circuit.take(found, self.lists.owners());
            misses.push(circuit.xor(own, &found));
        }
        self.is_candidate = !circuit.any(&misses);
        found
    }

    /// For each value of the digit from 1, the balances with the amounts of the candidates below
    /// that value. They are stacked by rising value.
    fn balances_below_each_value(&mut self, circuit: &mut Circuit, digits: &[Wire]) -> Number {
        let has_value = circuit.one_hot(digits);
        let mut below_each = Vec::new();
        let mut is_below = Wire::ZERO;
        for has_previous in &has_value[..has_value.len() - 1] {
            is_below = circuit.xor(&is_below, has_previous);
            below_each.push(is_below.clone());
        }

        let lanes = self.lists.lanes();
        let at_once = (STACKED_ROWS_MAX / self.lists.rows().max(lanes).max(1)).max(1);
        let mut running = Vec::new();
        let mut last = Vec::new();
        for flags in below_each.chunks(at_once) {
            let amounts = self.amounts_below(circuit, flags, has_value.len());
            let starts = stack(circuit, &vec![(self.balance.clone(), lanes); flags.len()]);
            let counters = self.counters.entry(flags.len()).or_insert_with(|| {
                let lists = Segments::new(flags.iter().flat_map(|_| self.lists.lengths()));
                Counters::new(lists.runs().collect(), lists.rows(), self.depth)
            });
            let [own_running, own_last] = counters.compress(circuit, &starts, &amounts);
            running.push((own_running, flags.len() * lanes));
            last.push((own_last, flags.len() * lanes));
        }
        // One adder takes them all, so that it knows of all its lanes when it weighs depth against
        // size.
        let running = stack(circuit, &running);
        let last = stack(circuit, &last);
        circuit.add(&running, &last)
    }

    /// For each flag, the amounts of the candidates that have it, stacked. The digit has so many
    /// `values`.
    fn amounts_below(&self, circuit: &mut Circuit, flags: &[Wire], values: usize) -> Number {
        let rows = self.lists.rows();
        if values <= significant_bits(&self.amounts) {
            let mut each = Vec::new();
            for is_below in flags {
                let counts = circuit.and(&self.is_candidate, is_below);
                each.push((circuit.keep(&counts, &self.amounts), rows));
            }
            return stack(circuit, &each);
        }
        // All values share these gates, which are then fewer than one for each value.
        let amounts = circuit.keep(&self.is_candidate, &self.amounts);
        let amounts = stack(circuit, &vec![(amounts, rows); flags.len()]);
        let flags: Vec<_> = flags.iter().map(|flag| (flag.clone(), rows)).collect();
        let is_below = circuit.concatenate(&flags);
        circuit.keep(&is_below, &amounts)
    }

    /// Replaces each list's balance by the last of its stacked `trials` that is negative, and returns
    /// how many are. Those that are come first.
    fn take_last_that_falls_short(
        &mut self,
        circuit: &mut Circuit,
        trials: Number,
        digit_bits: usize,
    ) -> Number {
        let lanes = self.lists.lanes();
        let count = (1 << digit_bits) - 1;
        let part = |circuit: &mut Circuit, number: &[Wire], of: usize, places: Range<usize>| {
            let own = (places.start * lanes..places.end * lanes).map(|lane| lane as u32);
            let own = Route::new(of * lanes, own.collect());
            let bits = number.iter().map(|bit| circuit.take(bit, &own));
            bits.collect::<Number>()
        };
        let falls_short = &trials[trials.len() - 1..];

        let mut found = vec![Wire::ZERO; digit_bits];
        for place in 1..=count {
            let holds = part(circuit, falls_short, count, place - 1..place);
            // Counting from one place to the next flips these bits.
            for bit in &mut found[..=place.trailing_zeros() as usize] {
                *bit = circuit.xor(bit, &holds[0]);
            }
        }

        // The new balance is the XOR of the old one and of each step up to a trial that falls short.
        let old = (self.balance.clone(), lanes);
        let earlier = part(circuit, &trials, count, 0..count - 1);
        let previous = stack(circuit, &[old.clone(), (earlier, (count - 1) * lanes)]);
        let steps = circuit.bitwise(&previous, &trials, Circuit::xor);
        let steps = circuit.keep(&falls_short[0], &steps);
        let mut terms = stack(circuit, &[old, (steps, count * lanes)]);
        for half in (0..digit_bits).rev().map(|bit| 1 << bit) {
            let front = part(circuit, &terms, 2 * half, 0..half);
            let back = part(circuit, &terms, 2 * half, half..2 * half);
            terms = circuit.bitwise(&front, &back, Circuit::xor);
        }
        self.balance = terms;
        found
    }
}

/// Numbers of one width, end to end. Each comes with its number of lanes.
fn stack(circuit: &mut Circuit, numbers: &[(Number, usize)]) -> Number {
    let width = numbers.first().map_or(0, |(number, _)| number.len());
    let mut stacked = Number::new();
    for bit in 0..width {
        let parts: Vec<_> = numbers
            .iter()
            .map(|(number, lanes)| (number[bit].clone(), *lanes))
            .collect();
        stacked.push(circuit.concatenate(&parts));
    }
    stacked
}
