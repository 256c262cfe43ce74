//! Choosing between numbers.
//!
//! A choice takes one AND for each bit, in the layer after its condition. The condition is most often a
//! comparison, whose last step is `rest ^ (early & late)`. Then `condition & bit` is also
//! `(rest & bit) ^ ((early & bit) & late)`, which is ready with the condition itself, for three ANDs.

use super::Number;
use crate::{Circuit, Wire, gate::Gate};

/// The columns of a row are chosen one by one, and hurrying some of them is of no use. So each is judged as
/// if it were a whole row of this many bits.
const ROW_BITS: usize = 48;

/// A condition that is `rest ^ (early & late)`.
struct LastStep {
    rest: Wire,
    early: Wire,
    late: Wire,
}

impl Circuit {
    /// `yes` where `condition` holds and `no` elsewhere. The opposite choice shares its ANDs.
    pub fn select(&mut self, condition: &Wire, yes: &[Wire], no: &[Wire]) -> Number {
        if condition.inverted {
            return self.select(&!condition, no, yes);
        }
        let differences = self.bitwise(yes, no, Self::xor);
        let changes = self.keep(condition, &differences);
        self.bitwise(no, &changes, Self::xor)
    }

    /// The number where `condition` holds, and zero elsewhere.
    pub fn keep(&mut self, condition: &Wire, number: &[Wire]) -> Number {
        let hurry = self.shape.pays(1, 2 * ROW_BITS * condition.lanes());
        let (last_step, ready) = (hurry.then(|| self.last_step(condition)).flatten(), self.ready(condition));
        let keep = |bit: &Wire| match &last_step {
            Some(LastStep { rest, early, late }) if bit.is_shared() && self.ready(bit) + 2 <= ready => {
                let (with_rest, with_early) = (self.and(rest, bit), self.and(early, bit));
                let with_both = self.and(&with_early, late);
                self.xor(&with_rest, &with_both)
            }
            _ => self.and(condition, bit),
        };
        number.iter().map(keep).collect()
    }

    /// The parts of a condition that has not run yet, if they are ready soon enough to be of use.
    fn last_step(&self, condition: &Wire) -> Option<LastStep> {
        let Some(Gate::Xor(rest, product)) = &*condition.node.as_ref()?.gate() else { return None };
        let Some(Gate::And(x, y)) = &*product.gate() else { return None };
        let mut factors = [x, y].map(|(node, inverted)| Wire::of(node.clone()).flipped(*inverted));
        factors.sort_by_key(|factor| self.ready(factor));
        let ([early, late], rest) = (factors, Wire::of(rest.clone()).flipped(condition.inverted));
        let ready = self.ready(condition);
        (self.ready(&rest) < ready && self.ready(&early) + 2 <= ready).then_some(LastStep {
            rest,
            early,
            late,
        })
    }
}
