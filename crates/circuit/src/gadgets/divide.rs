//! Restoring long division, with digits of one or several bits.
//!
//! A step tries every multiple of the divisor that the digit could stand for, all at once. So wider
//! digits mean fewer steps and more subtractions, and their width follows from the circuit's shape
//! and the number of lanes.

use super::{Number, complement, lanes, resize, sign, significant_bits};
use crate::{Circuit, Wire};

/// The number of gates doubles with each bit.
const WIDEST_DIGIT: usize = 5;

/// A multiple of the divisor.
struct Multiple {
    bits: Number,
    /// For each place, whether that bit or a higher one is set.
    reaches: Vec<Wire>,
}

impl Circuit {
    /// The quotient, rounded towards zero, and the remainder. Where `y` is zero, the quotient means
    /// nothing and the remainder is `x`.
    pub fn divide(&mut self, x: &[Wire], y: &[Wire], signed: bool) -> (Number, Number) {
        let x_negative = sign(x, signed);
        let y_negative = sign(y, signed);
        let x = self.negate_if(&x_negative, x);
        let y = self.negate_if(&y_negative, y);
        let (quotient, remainder) = self.long_division(&x, &y);
        let signs_differ = self.xor(&x_negative, &y_negative);
        let quotient = self.negate_if(&signs_differ, &quotient);
        let remainder = self.negate_if(&x_negative, &remainder);
        (quotient, remainder)
    }

    /// The remainder starts empty and grows with each step, until it is as long as the divisor.
    fn long_division(&mut self, x: &[Wire], y: &[Wire]) -> (Number, Number) {
        let dividend = &x[..significant_bits(x)];
        let divisor = &y[..significant_bits(y)];
        let lanes = lanes(x).max(lanes(y));
        let digit_bits = self.cheapest_digit(dividend.len(), divisor.len(), lanes);
        let multiples = self.multiples(divisor, digit_bits);

        let mut quotient = Number::new();
        let mut remainder = Number::new();
        for digits in dividend.rchunks(digit_bits) {
            remainder.splice(..0, digits.iter().cloned());
            let trials = self.try_each(&remainder, &multiples[..(1 << digits.len()) - 1]);
            let digit = self.take_last_that_holds(&mut remainder, &trials);
            quotient.splice(..0, digit);
            remainder.truncate(divisor.len());
        }

        // Only a divisor of zero leaves a remainder that is longer than itself.
        let is_zero = !self.any(divisor);
        remainder.extend(self.keep(&is_zero, &x[remainder.len()..]));
        (resize(&quotient, x.len(), false), remainder)
    }

    fn cheapest_digit(&self, dividend_bits: usize, divisor_bits: usize, lanes: usize) -> usize {
        let width = divisor_bits.min(dividend_bits / 2) + 1;
        let shape = self.shape;
        shape.cheapest_digit(dividend_bits, WIDEST_DIGIT, |trials| {
            shape.addition(width, trials * lanes) + shape.keeping(1, width, trials * lanes)
        })
    }

    /// The divisor times 1, 2, and so on up to the highest digit.
    fn multiples(&mut self, divisor: &[Wire], digit_bits: usize) -> Vec<Multiple> {
        let width = divisor.len() + digit_bits;
        let mut multiples = Vec::new();
        for factor in 1..1u64 << digit_bits {
            let factor_bits = factor.next_power_of_two().ilog2() as usize;
            let wide = resize(divisor, divisor.len() + factor_bits, false);
            let product = self.multiply(&wide, &super::constant(factor, wide.len()));
            let bits = resize(&product, width + 1, false);
            let from_the_top: Number = bits.iter().rev().cloned().collect();
            let mut reaches = self.running_any(&from_the_top);
            reaches.reverse();
            multiples.push(Multiple { bits, reaches });
        }
        multiples
    }

    /// For each multiple, whether it fits into the remainder, and what is left then.
    fn try_each(&mut self, remainder: &[Wire], multiples: &[Multiple]) -> Vec<(Wire, Number)> {
        // r - m is !(!r + m), and that sum carries exactly where m > r. One more column stands for
        // all the higher bits.
        let width = remainder.len();
        let mut flipped = complement(remainder);
        flipped.extend([Wire::ONE, Wire::ZERO]);
        let mut pairs = Vec::new();
        for Multiple { bits, reaches } in multiples {
            let mut cut = bits[..width].to_vec();
            cut.extend([reaches[width].clone(), Wire::ZERO]);
            pairs.push([flipped.clone(), cut]);
        }
        let sums = self.add_each(&pairs);
        let mut trials = Vec::new();
        for sum in &sums {
            let fits = !&sum[width + 1];
            trials.push((fits, complement(&sum[..width])));
        }
        trials
    }
}
