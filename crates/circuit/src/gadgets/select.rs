//! Choosing between numbers.
//!
//! A choice takes one AND for each bit, in the layer after its condition. The condition is most
//! often a comparison, whose last step is `rest ^ (early & late)`. Then `condition & bit` is also
//! `(rest & bit) ^ ((early & bit) & late)`, which is ready with the condition itself, for three
//! ANDs. With wide gates, a condition that is an AND is taken apart instead, and its factors go
//! into the choice.

use super::Number;
use crate::{Circuit, Cost, CostModel, Wire, gate::Gate};
use bulkhead_mpc_core::Template;

/// The columns of a row are chosen one by one, and hurrying some of them is of no use. So each is
/// judged as if it were a whole row of this many bits.
const ROW_BITS: usize = 48;

/// A condition that is `rest ^ (early & late)`.
struct LastStep {
    rest: Wire,
    early: Wire,
    late: Wire,
}

impl CostModel {
    /// What it costs to keep so many bits where some secret flags all hold.
    pub fn keeping(self, flags: usize, bits: usize, lanes: usize) -> Cost {
        let under = |flags: usize| {
            let work = if self.is_wide() {
                self.price(
                    Template::keep(flags),
                    bits.div_ceil(Template::KEEP_BITS) * lanes,
                )
            } else {
                self.price(Template::AND, bits * lanes)
            };
            Cost { layers: 1, work }
        };
        let apart = self.conjunction(flags, lanes) + under(1);
        if !self.is_wide() || flags < 2 {
            return apart;
        }
        // The last gate of the flags' AND can be merged into the choice, if it has few enough
        // inputs.
        let last_flags = if flags <= Template::KEEP_FLAGS_MAX {
            flags
        } else {
            flags.div_ceil(Template::FAN_IN_MAX).max(2)
        };
        if last_flags > Template::KEEP_FLAGS_MAX {
            return apart;
        }
        let group = self.conjunction(flags.div_ceil(last_flags), last_flags * lanes);
        std::cmp::min_by_key(apart, group + under(last_flags), |&cost| self.total(cost))
    }
}

impl Circuit {
    /// `yes` where `condition` holds and `no` elsewhere. The opposite choice shares its ANDs.
    pub fn select(&mut self, condition: &Wire, yes: &[Wire], no: &[Wire]) -> Number {
        let is_zero = |number: &[Wire]| number.iter().all(|wire| wire.as_constant() == Some(false));
        // Built this way the result is plainly an AND, which a later gate can take apart.
        if self.shape.is_wide() && is_zero(no) {
            return self.keep(condition, yes);
        }
        if self.shape.is_wide() && is_zero(yes) {
            return self.keep(&!condition, no);
        }
        if condition.inverted {
            return self.select(&!condition, no, yes);
        }
        let differences = self.bitwise(yes, no, Self::xor);
        let changes = self.keep(condition, &differences);
        self.bitwise(no, &changes, Self::xor)
    }

    /// The number where `condition` holds, and zero elsewhere.
    pub fn keep(&mut self, condition: &Wire, number: &[Wire]) -> Number {
        if self.shape.is_wide() {
            return self.keep_wide(condition, number);
        }
        let hurry = self.shape.pays(1, 2 * ROW_BITS * condition.lanes());
        let last_step = if hurry {
            self.last_step(condition)
        } else {
            None
        };
        let ready = self.ready(condition);
        let keep = |bit: &Wire| match &last_step {
            Some(LastStep { rest, early, late })
                if bit.is_shared() && self.ready(bit) + 2 <= ready =>
            {
                let with_rest = self.and(rest, bit);
                let with_early = self.and(early, bit);
                let with_both = self.and(&with_early, late);
                self.xor(&with_rest, &with_both)
            }
            _ => self.and(condition, bit),
        };
        number.iter().map(keep).collect()
    }

    fn keep_wide(&mut self, condition: &Wire, number: &[Wire]) -> Number {
        if let [bit] = number {
            return vec![self.both(condition, bit)];
        }
        let shape = self.shape;
        let gates = condition.lanes() * ROW_BITS / Template::KEEP_BITS;
        let price = |flags: usize| shape.price(Template::keep(flags), gates);
        let flags = self.hurried(vec![condition.clone()], Template::KEEP_FLAGS_MAX, price);
        let mut kept = Number::with_capacity(number.len());
        for bit in number {
            // The scheduler gathers products with the same flags into gates of many bits.
            let is_held_up =
                flags.len() > 1 && bit.is_shared() && self.ready(bit) < self.ready(condition);
            if is_held_up {
                kept.push(self.product(&[&flags[..], std::slice::from_ref(bit)].concat()));
            } else {
                kept.push(self.and(condition, bit));
            }
        }
        kept
    }

    /// The parts of a condition that has not run yet, if they are ready soon enough to be of use.
    fn last_step(&self, condition: &Wire) -> Option<LastStep> {
        let Some(Gate::Xor(rest, product)) = &*condition.node.as_ref()?.gate() else {
            return None;
        };
        let Some(Gate::And(x, y)) = &*product.gate() else {
            return None;
        };
        let mut factors = [x, y].map(|(node, inverted)| Wire::of(node.clone()).flipped(*inverted));
        factors.sort_by_key(|factor| self.ready(factor));
        let [early, late] = factors;
        let rest = Wire::of(rest.clone()).flipped(condition.inverted);
        let ready = self.ready(condition);
        if self.ready(&rest) >= ready || self.ready(&early) + 2 > ready {
            return None;
        }
        Some(LastStep { rest, early, late })
    }
}
