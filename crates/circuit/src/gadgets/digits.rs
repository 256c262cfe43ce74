//! What searches and divisions need to work on several bits at a step.

use super::{CostModel, Number, lanes};
use crate::{Circuit, Cost, Route, Wire};

impl CostModel {
    /// How many of so many `bits` a step should find. `step` gives its cost if it tries so many
    /// values: all but zero.
    pub fn cheapest_digit(self, bits: usize, widest: usize, step: impl Fn(usize) -> Cost) -> usize {
        let cost = |&digit_bits: &usize| {
            let steps = bits.div_ceil(digit_bits);
            let trials = (1 << digit_bits) - 1;
            steps as u128 * self.total(step(trials))
        };
        let cheapest = (1..=widest).min_by_key(cost).unwrap_or(1);
        // Wider digits also take processor time, which the shape does not price. So they must save
        // a fifth.
        if 5 * cost(&cheapest) <= 4 * cost(&1) {
            cheapest
        } else {
            1
        }
    }
}

impl Circuit {
    /// For each value that a number can have, whether it has it.
    pub fn one_hot(&mut self, number: &[Wire]) -> Vec<Wire> {
        if let [bit] = number {
            return vec![!bit, bit.clone()];
        }
        if number.is_empty() {
            return vec![Wire::ONE];
        }
        let (low, high) = number.split_at(number.len() / 2);
        let lows = self.one_hot(low);
        let mut flags = Vec::new();
        for high in self.one_hot(high) {
            // The low flags add up to one, so the last product follows from the others.
            let mut rest = high.clone();
            for low in &lows[..lows.len() - 1] {
                let both = self.and(&high, low);
                rest = self.xor(&rest, &both);
                flags.push(both);
            }
            flags.push(rest);
        }
        flags
    }

    /// Replaces `current` by the number of the last trial that holds, and returns how many hold.
    /// Those that hold must come first.
    pub fn take_last_that_holds(
        &mut self,
        current: &mut Number,
        trials: &[(Wire, Number)],
    ) -> Number {
        let count_bits = (trials.len() + 1).next_power_of_two().ilog2() as usize;
        let mut count = vec![Wire::ZERO; count_bits];
        let mut previous = &current.clone();
        for (place, (holds, number)) in (1usize..).zip(trials) {
            // Counting from one place to the next flips these bits.
            for bit in &mut count[..=place.trailing_zeros() as usize] {
                *bit = self.xor(bit, holds);
            }
            let difference = self.bitwise(previous, number, Self::xor);
            let change = self.keep(holds, &difference);
            *current = self.bitwise(current, &change, Self::xor);
            previous = number;
        }
        count
    }

    /// Adds each pair. They go through one adder, so that it knows of all its lanes when it weighs
    /// depth against size.
    pub fn add_each(&mut self, pairs: &[[Number; 2]]) -> Vec<Number> {
        let lanes = pairs
            .iter()
            .flatten()
            .map(|number| lanes(number))
            .max()
            .unwrap_or(0);
        if lanes == 0 || pairs.len() == 1 {
            return pairs.iter().map(|[x, y]| self.add(x, y)).collect();
        }
        let mut operands = [Number::new(), Number::new()];
        for (side, operand) in operands.iter_mut().enumerate() {
            for column in 0..pairs[0][side].len() {
                let parts: Vec<_> = pairs
                    .iter()
                    .map(|pair| (pair[side][column].clone(), lanes))
                    .collect();
                operand.push(self.concatenate(&parts));
            }
        }
        let all = self.add(&operands[0], &operands[1]);
        let mut sums = Vec::new();
        for pair in 0..pairs.len() {
            let own_lanes = (pair * lanes..(pair + 1) * lanes).map(|lane| lane as u32);
            let own_lanes = Route::new(pairs.len() * lanes, own_lanes.collect());
            sums.push(all.iter().map(|bit| self.take(bit, &own_lanes)).collect());
        }
        sums
    }

    /// For each wire, whether it or an earlier one is set.
    pub(super) fn running_any(&mut self, wires: &[Wire]) -> Vec<Wire> {
        let mut so_far = wires.to_vec();
        let rounds = wires.len().next_power_of_two().ilog2();
        let extra_ands = wires.len() * rounds as usize / 2 * lanes(wires);
        let layers_saved = (wires.len() as u32).saturating_sub(rounds);
        if !self.shape.pays(layers_saved, extra_ands) {
            for place in 1..wires.len() {
                so_far[place] = self.or(&so_far[place - 1], &so_far[place]);
            }
            return so_far;
        }
        // Sklansky's network, as for carries.
        for half in (0..rounds).map(|round| 1 << round) {
            for upper in (0..wires.len()).filter(|place| place & half != 0) {
                let end_of_lower = upper / half * half - 1;
                so_far[upper] = self.or(&so_far[end_of_lower], &so_far[upper]);
            }
        }
        so_far
    }
}
