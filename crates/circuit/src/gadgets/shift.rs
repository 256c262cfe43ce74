//! Shifts by an amount that may be secret.

use super::{Number, lanes, sign};
use crate::{Circuit, CostModel, Wire};

/// The flags for the values of a wider digit would take as many layers as it saves.
const WIDEST_DIGIT: usize = 2;

impl Circuit {
    /// A shift by the whole width or more leaves zero.
    pub fn shift_left(&mut self, x: &[Wire], amount: &[Wire]) -> Number {
        let reversed: Number = x.iter().rev().cloned().collect();
        let mut shifted = self.shift_right(&reversed, amount, false);
        shifted.reverse();
        shifted
    }

    /// A shift by the whole width or more leaves only the sign. The amount is unsigned.
    pub fn shift_right(&mut self, x: &[Wire], amount: &[Wire], signed: bool) -> Number {
        let distance_bits = x.len().next_power_of_two().ilog2() as usize;
        let useful = amount.len().min(distance_bits);
        let too_far = self.any(&amount[useful..]);
        let filler = sign(x, signed);
        let shifted = |x: &[Wire], distance: usize| -> Number {
            (0..x.len())
                .map(|place| x.get(place + distance).unwrap_or(&filler).clone())
                .collect()
        };

        // Each step takes one digit of the amount. Only a secret one makes a step cost an exchange.
        let shape = if amount.iter().any(Wire::is_shared) {
            self.shape
        } else {
            CostModel::SMALL
        };
        let digit_bits = shape.cheapest_digit(useful, WIDEST_DIGIT, |trials| {
            shape.keeping(1, x.len(), trials * lanes(amount))
        });
        let mut x = x.to_vec();
        for (step, digit) in amount[..useful].chunks(digit_bits).enumerate() {
            let unmoved = x.clone();
            for (value, has_value) in self.one_hot(digit).iter().enumerate().skip(1) {
                let moved = shifted(&unmoved, value << (step * digit_bits));
                let difference = self.bitwise(&unmoved, &moved, Self::xor);
                let change = self.keep(has_value, &difference);
                x = self.bitwise(&x, &change, Self::xor);
            }
        }
        self.select(&too_far, &shifted(&x, x.len()), &x)
    }
}
