//! Addition and subtraction, wrapping or saturating.

use super::{CostModel, Number, complement, resize, sign};
use crate::{Circuit, Cost, Wire};
use bulkhead_mpc_core::Template;

impl CostModel {
    /// About what [`Circuit::add`] costs for so many pairs of secret numbers.
    pub fn addition(self, bits: usize, lanes: usize) -> Cost {
        let rippling = Cost {
            layers: bits as u32,
            work: self.price(Template::AND, bits * lanes),
        };
        let shallow = if self.is_wide() {
            let (_, cost) = self.cheapest_radix(bits, lanes);
            cost
        } else {
            let rounds = (bits + 1).next_power_of_two().ilog2();
            Cost {
                layers: rounds,
                work: rippling.work * u64::from(rounds.saturating_sub(1).max(1)),
            }
        };
        std::cmp::min_by_key(rippling, shallow, |&cost| self.total(cost))
    }
}

impl Circuit {
    /// `x + y + carry`, one bit wider than the operands. That bit costs nothing if it is dropped.
    pub(super) fn sum(&mut self, x: &[Wire], y: &[Wire], carry: Wire) -> Number {
        let columns = self.columns(x, y);
        let carries = self.all_carries(columns, carry);
        let halves = resize(&self.bitwise(x, y, Self::xor), carries.len(), false);
        self.bitwise(&halves, &carries, Self::xor)
    }

    pub fn add(&mut self, x: &[Wire], y: &[Wire]) -> Number {
        resize(&self.sum(x, y, Wire::ZERO), x.len(), false)
    }

    pub fn subtract(&mut self, x: &[Wire], y: &[Wire]) -> Number {
        resize(&self.sum(x, &complement(y), Wire::ONE), x.len(), false)
    }

    pub fn saturating_add(&mut self, x: &[Wire], y: &[Wire], signed: bool) -> Number {
        let [wide_x, wide_y] = [x, y].map(|number| resize(number, x.len() + 1, signed));
        let exact = self.add(&wide_x, &wide_y);
        self.clamp(&exact, signed, x.len(), signed)
    }

    pub fn saturating_subtract(&mut self, x: &[Wire], y: &[Wire], signed: bool) -> Number {
        let [wide_x, wide_y] = [x, y].map(|number| resize(number, x.len() + 1, signed));
        let exact = self.subtract(&wide_x, &wide_y);
        self.clamp(&exact, true, x.len(), signed)
    }

    /// The value nearest to `exact` among those of a narrower type.
    pub(super) fn clamp(
        &mut self,
        exact: &[Wire],
        from_signed: bool,
        width: usize,
        signed: bool,
    ) -> Number {
        let wrapped = &exact[..width];
        let negative = sign(exact, from_signed);
        let misfits = self.bitwise(exact, &resize(wrapped, exact.len(), signed), Self::xor);
        let overflow = self.any(&misfits);
        // With one bit to spare, a signed number that does not fit an unsigned type is negative.
        let too_low = if from_signed && !signed && exact.len() == width + 1 {
            Wire::ONE
        } else {
            negative
        };
        self.saturate(wrapped, &overflow, &too_low, signed)
    }

    /// `-x` where `condition` holds, and `x` elsewhere.
    pub(super) fn negate_if(&mut self, condition: &Wire, x: &[Wire]) -> Number {
        let flipped = self.bitwise(x, &vec![condition.clone(); x.len()], Self::xor);
        // In two's complement, -x is !x + 1.
        let zero = vec![Wire::ZERO; x.len()];
        let sum = self.sum(&flipped, &zero, condition.clone());
        resize(&sum, x.len(), false)
    }
}
