//! Multiplication, by adding up columns of partial products.

use super::{Number, resize};
use crate::{Circuit, Wire};

/// Roughly, for one lane of a product of 16 to 64 bits.
const SHALLOW_ANDS_PER_LAYER_SAVED: usize = 6;

impl Circuit {
    /// Wraps. Each column's bits are added three at a time, earliest first, until two numbers are
    /// left.
    pub fn multiply(&mut self, x: &[Wire], y: &[Wire]) -> Number {
        let mut first = Vec::new();
        let mut second = Vec::new();
        let mut carries = Vec::new();
        let lanes = x.iter().chain(y).map(Wire::lanes).max().unwrap_or(0);
        let shallow = self.shape.pays(1, SHALLOW_ANDS_PER_LAYER_SAVED * lanes);
        for place in 0..x.len() {
            let mut column = std::mem::take(&mut carries);
            column.extend((0..=place).map(|low| self.and(&x[low], &y[place - low])));
            column.retain(|wire| wire.as_constant() != Some(false));
            // An odd column would end as one bit, after waiting for the last carry of the column
            // before. With a zero to even it out, that carry is left for the final addition, which
            // can be shallow.
            if shallow && column.len() % 2 == 1 {
                column.push(Wire::ZERO);
            }
            column.sort_by_key(|wire| self.lateness(wire));
            while let Some([c, b, a]) = column.last_chunk().cloned() {
                column.truncate(column.len() - 3);
                // A full adder with one AND: the carry is c where a and b differ, and otherwise a.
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
}
