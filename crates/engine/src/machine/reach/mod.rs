//! [`Op::Reach`](bulkhead_language::ir::Op::Reach): a radix search for the key at which a total is
//! reached.
//!
//! Each step finds one digit of the key, from the highest. For every value of the digit but zero it
//! adds up the amounts of the rows below that value, and sees whether that falls short of what is
//! wanted. A row whose key has left the digits found so far is *clamped*: its later digits count as
//! the lowest value if it is below them, and as the highest if it is above. So a step reads nothing
//! of a row but one digit and the amount.
//!
//! Wider digits mean fewer steps and more sums, and [ordered blocks](blocks) make each sum shorter.
//! The [`Strategy`] follows from the circuit's shape and the public sizes.
//!
//! **Invariant.** The strategy cannot change the result. Sums never wrap, and a search is more than
//! plain bisection only if no amount can be negative. Then the sums rise with the value, and trying
//! them all finds what bisection would.

mod blocks;
mod sides;
mod strategy;

pub use sides::Sides;
pub use strategy::{Scale, stack_bytes};

use super::{Machine, counters::Counters, frame::Frame};
use crate::{Error, column::Column, segments::Segments};
use blocks::Blocks;
use bulkhead_circuit::{Circuit, CostModel, Number, Route, Wire, resize, significant_bits};
use bulkhead_language::ir::Var;
use bulkhead_mpc_core::MpcBackend;
use std::{collections::BTreeMap, sync::Arc};
use strategy::{STACKED_ROWS_MAX, Strategy, Task};

impl<J: MpcBackend> Machine<'_, J> {
    pub(super) async fn reach(
        &mut self,
        [keys, amounts, wanted]: [Var; 3],
        frame: &Arc<Frame>,
    ) -> Result<Column, Error> {
        let (lists, rows) = self.table(&[keys, amounts], frame)?;
        let keys = &rows[0].column;
        let amounts = &rows[1].column;
        let wanted = self.read(wanted, frame)?.column;
        // Work in plaintext takes no exchange, so there are none to save.
        let is_secret = keys.is_shared() || amounts.is_shared() || wanted.is_shared();
        let size = self.given.scale.typical(&lists);
        let mut shape = if is_secret {
            size.prices(self.circuit.shape())
        } else {
            CostModel::SMALL
        };
        // Above the keys' own bits, the result's are all alike: set if the total is never reached.
        let mut key_bits = keys.wires(self.circuit);
        key_bits.truncate(significant_bits(&key_bits) + 1);

        let mut search = Search::new(self.circuit, &lists, amounts, &wanted);
        let task = Task {
            shape,
            key_bits: key_bits.len(),
            amount_bits: search.amounts.len(),
            total_bits: search.start.len(),
        };
        let mut typical_task = task;
        if is_secret && let Some(typical) = self.given.scale.typical_shape {
            typical_task.shape.exchange = size.prices(typical).exchange;
        }
        let strategy = typical_task.cheapest(size);
        let digits = strategy.cut(&key_bits);
        let mut digit = digits[0].to_vec();
        let mut found = Number::new();
        for step in 0..digits.len() {
            self.circuit.in_shape(shape, |circuit| {
                // The blocks are put in order during the first step, which does without them.
                if step == 1 && strategy.orders_blocks {
                    let cut = task.cut_into_blocks(&lists, strategy);
                    search.use_blocks(Blocks::new(circuit, cut, &key_bits, &search.amounts));
                }
                let value = search.find_digit(circuit, &digit);
                if let Some(next) = digits.get(step + 1) {
                    digit = search.clamp(circuit, strategy, [&digit, &value, next]);
                }
                found.splice(..0, value);
            });
            self.end_step().await;
            // A loop around the search may have gone over to narrow gates.
            if !self.circuit.shape().is_wide() {
                shape = shape.narrowed();
            }
        }
        let found = resize(&found, keys.scalar.bits() as usize, true);
        let found = Column::from_wires(keys.scalar, frame.lanes, found);
        self.sides = Some(Sides {
            keys: keys.clone(),
            found: found.clone(),
            owners: lists.owners().clone(),
            last_digit: digit,
            is_candidate: search.is_candidate,
        });
        Ok(found)
    }
}

struct Search<'a> {
    lists: &'a Segments,
    /// Without the zeros at their top.
    amounts: Number,
    blocks: Option<Blocks>,
    /// For each list, the complement of what is wanted, which is one less than its negative. Too wide
    /// for any sum to wrap.
    start: Number,
    /// By how many sums they take at once.
    counters: BTreeMap<usize, Counters>,
    /// For each row, whether its key starts with the digits that have been found.
    is_candidate: Wire,
}

impl<'a> Search<'a> {
    fn new(circuit: &mut Circuit, lists: &'a Segments, amounts: &Column, wanted: &Column) -> Self {
        let amount_bits = amounts.wires(circuit);
        let wanted_bits = wanted.wires(circuit);
        let total_width = significant_bits(&amount_bits) + lists.levels() as usize;
        let any_signed = amounts.scalar.is_signed() || wanted.scalar.is_signed();
        let width = total_width.max(significant_bits(&wanted_bits)) + 1 + usize::from(any_signed);
        let wanted_bits = resize(&wanted_bits, width, wanted.scalar.is_signed());
        let mut amounts = resize(&amount_bits, width, amounts.scalar.is_signed());
        amounts.truncate(significant_bits(&amounts));
        Self {
            lists,
            amounts,
            blocks: None,
            start: wanted_bits.iter().map(|bit| !bit).collect(),
            counters: BTreeMap::new(),
            is_candidate: Wire::ONE,
        }
    }

    fn use_blocks(&mut self, blocks: Blocks) {
        self.blocks = Some(blocks);
        self.counters.clear();
    }

    /// Finds the next digit for each list, given that digit of each row's clamped key.
    fn find_digit(&mut self, circuit: &mut Circuit, digit: &[Wire]) -> Number {
        let spread = match &self.blocks {
            Some(blocks) => blocks.spread(circuit, digit),
            None => circuit.spread(digit, &self.amounts),
        };
        let trials = circuit.below_each_value(spread);
        let [running, last] = self.add_up(circuit, &trials);
        let falls_short = is_negative(circuit, &running, &last);

        // The trials that fall short come first, and the digit is their number.
        let lanes = self.lists.lanes();
        let mut found = vec![Wire::ZERO; digit.len()];
        for value in 1..=trials.len() {
            let own = ((value - 1) * lanes..value * lanes).map(|lane| lane as u32);
            let own = Route::new(trials.len() * lanes, own.collect());
            let holds = circuit.take(&falls_short, &own);
            // Counting from one value to the next flips these bits.
            for bit in &mut found[..=value.trailing_zeros() as usize] {
                *bit = circuit.xor(bit, &holds);
            }
        }
        found
    }

    /// Two numbers for each trial and list, whose sum is that of the start and the trial's terms.
    ///
    /// A gate takes memory however few its lanes are, so the trials are stacked, and go through the
    /// same gates.
    fn add_up(&mut self, circuit: &mut Circuit, trials: &[Number]) -> [Number; 2] {
        let lists = self.blocks.as_ref().map_or(self.lists, Blocks::of_lists);
        let lanes = lists.lanes();
        // What is wanted may itself be a sum. The counters then do not wait for it.
        let is_late = circuit.all_ready(&self.start) > circuit.all_ready(&trials[0]) + 1;
        let start = if is_late {
            vec![Wire::ZERO; self.start.len()]
        } else {
            self.start.clone()
        };
        let at_once = (STACKED_ROWS_MAX / lists.rows().max(lanes).max(1)).max(1);
        let mut running = Vec::new();
        let mut last = Vec::new();
        for some in trials.chunks(at_once) {
            let terms: Vec<_> = some.iter().map(|it| (it.clone(), lists.rows())).collect();
            let terms = stack(circuit, &terms);
            let starts = stack(circuit, &vec![(start.clone(), lanes); some.len()]);
            let counters = self.counters.entry(some.len()).or_insert_with(|| {
                let columns = trials.len() * terms.len();
                let cost = Counters::cheapest(circuit.shape(), lists.lengths(), columns);
                let stacked = Segments::new(some.iter().flat_map(|_| lists.lengths()));
                Counters::new(stacked.runs().collect(), stacked.rows(), cost.layers)
            });
            let [own_running, own_last] = counters.compress(circuit, &starts, &terms);
            running.push((own_running, some.len() * lanes));
            last.push((own_last, some.len() * lanes));
        }
        let running = stack(circuit, &running);
        let last = stack(circuit, &last);
        if !is_late {
            return [running, last];
        }
        let starts = stack(circuit, &vec![(self.start.clone(), lanes); trials.len()]);
        carry_save(circuit, [&running, &last, &starts])
    }

    /// Takes note of the value that was `found` for a `digit`, and returns the `next` digit of each
    /// row's key, clamped.
    fn clamp(
        &mut self,
        circuit: &mut Circuit,
        strategy: Strategy,
        [digit, found, next]: [&[Wire]; 3],
    ) -> Number {
        let owners = self.lists.owners();
        let found: Number = found.iter().map(|bit| circuit.take(bit, owners)).collect();
        let agrees = circuit.bitwise(digit, &found, |circuit, x, y| !circuit.xor(x, y));
        let was_candidate = self.is_candidate.clone();
        let conditions = [&agrees[..], std::slice::from_ref(&was_candidate)].concat();
        // The row's own bit where the two first differ, or else its lowest. All the bits of a
        // clamped digit are alike, so such a row stays on its side.
        let side = |circuit: &mut Circuit| circuit.less(&found[1..], &digit[1..], &digit[0]);

        if !strategy.clamps_at_once || !circuit.shape().is_wide() {
            let is_above = side(circuit);
            self.is_candidate = circuit.all(&conditions);
            let clamped = vec![is_above; next.len()];
            return circuit.select(&self.is_candidate, next, &clamped);
        }
        let is_above = circuit.in_shape(CostModel::WIDEST, side);
        // Nothing reads this before the next step ends.
        self.is_candidate = circuit.in_shape(CostModel::SMALL, |circuit| circuit.all(&conditions));
        let changes: Number = next.iter().map(|bit| circuit.xor(bit, &digit[0])).collect();
        let changes: Number = changes
            .iter()
            .map(|bit| circuit.and(&was_candidate, bit))
            .collect();
        let changes = circuit.spread(&agrees, &changes).pop().unwrap_or_default();
        changes
            .iter()
            .map(|change| circuit.xor(change, &is_above))
            .collect()
    }
}

/// The sign of `x + y + 1`.
fn is_negative(circuit: &mut Circuit, x: &[Wire], y: &[Wire]) -> Wire {
    let top = x.len() - 1;
    let complement: Number = x[..top].iter().map(|bit| !bit).collect();
    let carry = circuit.less(&complement, &y[..top], &Wire::ONE);
    let tops = circuit.xor(&x[top], &y[top]);
    circuit.xor(&tops, &carry)
}

/// Two numbers with the sum of these three, in one exchange. They wrap.
fn carry_save(circuit: &mut Circuit, [x, y, z]: [&[Wire]; 3]) -> [Number; 2] {
    let differ = circuit.bitwise(x, y, Circuit::xor);
    let mut carries = vec![Wire::ZERO];
    carries.extend((0..x.len() - 1).map(|bit| circuit.pick(&differ[bit], &z[bit], &x[bit])));
    [circuit.bitwise(&differ, z, Circuit::xor), carries]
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
