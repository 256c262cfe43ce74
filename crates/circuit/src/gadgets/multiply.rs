use super::{Number, complement, resize, sign};
use crate::{Circuit, Wire};

/// Roughly, for one lane of a product of 16 to 64 bits.
const SHALLOW_ANDS_PER_LAYER_SAVED: usize = 6;

impl Circuit {
    /// Wraps. Each column's bits are added three at a time, earliest first, until two numbers are left.
    pub fn multiply(&mut self, x: &[Wire], y: &[Wire]) -> Number {
        let (mut first, mut second, mut carries) = (Vec::new(), Vec::new(), Vec::new());
        let lanes = x.iter().chain(y).map(Wire::lanes).max().unwrap_or(0);
        let shallow = self.shape.pays(1, SHALLOW_ANDS_PER_LAYER_SAVED * lanes);
        for place in 0..x.len() {
            let mut column = std::mem::take(&mut carries);
            column.extend((0..=place).map(|low| self.and(&x[low], &y[place - low])));
            column.retain(|wire| wire.as_constant() != Some(false));
            // An odd column would end as one bit, after waiting for the last carry of the column before. With a
            // zero to even it out, that carry is left for the final addition, which can be shallow.
            if shallow && column.len() % 2 == 1 {
                column.push(Wire::ZERO);
            }
            column.sort_by_key(|wire| self.lateness(wire));
            while let Some([c, b, a]) = column.last_chunk().cloned() {
                column.truncate(column.len() - 3);
                let differ = self.xor(&a, &b);
                carries.push(self.pick(&differ, &c, &a));
                let sum = self.xor(&differ, &c);
                self.enqueue(&mut column, sum);
            }
            first.push(column.pop().unwrap_or(Wire::ZERO));
            second.push(column.pop().unwrap_or(Wire::ZERO));
        }
        self.add(&first, &second)
    }

    pub fn saturating_multiply(&mut self, x: &[Wire], y: &[Wire], signed: bool) -> Number {
        let [wide_x, wide_y] = [x, y].map(|number| resize(number, 2 * x.len(), signed));
        let exact = self.multiply(&wide_x, &wide_y);
        self.clamp(&exact, signed, x.len(), signed)
    }

    /// The quotient, rounded towards zero, and the remainder. Where `y` is zero, the quotient means nothing
    /// and the remainder is `x`.
    pub fn divide(&mut self, x: &[Wire], y: &[Wire], signed: bool) -> (Number, Number) {
        let (x_negative, y_negative) = (sign(x, signed), sign(y, signed));
        let (x, y) = (self.negate_if(&x_negative, x), self.negate_if(&y_negative, y));
        let (quotient, remainder) = self.long_division(&x, &y);
        let signs_differ = self.xor(&x_negative, &y_negative);
        (self.negate_if(&signs_differ, &quotient), self.negate_if(&x_negative, &remainder))
    }

    /// The remainder starts empty and grows a bit at each step, which halves the work.
    fn long_division(&mut self, x: &[Wire], y: &[Wire]) -> (Number, Number) {
        let mut too_long = vec![Wire::ZERO];
        for bit in y.iter().skip(1).rev() {
            let longer = self.or(bit, &too_long[too_long.len() - 1]);
            too_long.push(longer);
        }
        let (mut quotient, mut remainder) = (Number::new(), Number::new());
        for (bit, too_long) in x.iter().rev().zip(too_long.iter().rev()) {
            remainder.insert(0, bit.clone());
            let width = remainder.len();
            let difference = self.sum(&remainder, &complement(&y[..width]), Wire::ONE);
            let fits = self.and(&difference[width], &!too_long);
            remainder = self.select(&fits, &difference[..width], &remainder);
            quotient.insert(0, fits);
        }
        (quotient, remainder)
    }
}
