//! Widths that the compiler has chosen, in which no sum may wrap around.
//!
//! A product or a quotient of quantities gets the narrowest type that holds it, so that it converts
//! to any type that an author may declare for it. `60.00 / n` is a `u13.2`. The author cannot know
//! where such a type ends, so it grows with whatever is added to it.

use super::{
    Lowered, Lowerer,
    quantity_types::{Numeric, Range},
    term::Term,
    types::{Type, default_scalar},
};
use crate::{
    ir::Var,
    scalar::{Binary, Scalar},
};

/// A total has room for so many rows that each hold the largest amount.
const TOTAL_ROWS_MAX: i128 = 1 << 20;
/// An author who writes `+|` asks for an end. It comes no sooner than that of a bare literal.
const SATURATING_BITS_MIN: u32 = 32;

/// What becomes of a sum whose width the author did not write.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sums {
    Exact,
    /// It wraps around in that width. A rule that 8ac24a05 deployed keeps this meaning.
    Wrapping,
}

/// Who chose the width of a quantity.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Width {
    /// The author did, or it is a literal and has none yet.
    Written,
    Inferred,
    /// So is its sign: it follows from a difference of amounts that have none.
    InferredWithSign,
}

impl Width {
    pub fn is_inferred(self) -> bool {
        self != Self::Written
    }

    /// Of a type that the compiler makes for a result of these two.
    pub fn inferred_from(first: &Numeric, second: &Numeric) -> Self {
        let has_inferred_sign = |it: &&Numeric| it.width == Self::InferredWithSign;
        let has_no_own_sign = |it: &&Numeric| it.range.lowest >= 0 || has_inferred_sign(it);
        let both = [first, second];
        if both.iter().any(has_inferred_sign) && both.iter().all(has_no_own_sign) {
            Self::InferredWithSign
        } else {
            Self::Inferred
        }
    }
}

impl Type<'_> {
    pub fn width(&self) -> Width {
        self.numeric().map_or(Width::Written, |it| it.width)
    }
}

impl Numeric {
    /// Who chose the width of the same steps, if they have so many places.
    pub fn width_at(&self, places: u8) -> Width {
        if self.scalar.is_some() && places != self.measure.places {
            Width::Inferred
        } else {
            self.width
        }
    }

    /// The type to which a variable of this one grows when it is assigned a wider value. It takes
    /// all 64 bits at once, since a loop may go on adding to it.
    pub fn grown_to_hold<'a>(&self, value: &Self) -> Option<Type<'a>> {
        if self.width == Width::Written {
            return None;
        }
        let values = value.range_at(self.measure.places)?;
        values.narrowest()?;
        Some(self.in_steps_of(
            self.range.or(values).widest(),
            Width::inferred_from(self, value),
        ))
    }

    /// The narrowest type that holds its own values and these, or else one of 64 bits.
    fn widened_for<'a>(&self, results: Range) -> Type<'a> {
        let range = self.range.or(results);
        let gains_sign = self.range.lowest >= 0 && range.lowest < 0;
        let width = if gains_sign {
            Width::InferredWithSign
        } else {
            self.width
        };
        self.in_steps_of(range.narrowest().unwrap_or(range.widest()), width)
    }

    fn in_steps_of<'a>(&self, scalar: Scalar, width: Width) -> Type<'a> {
        Type::Scalar(scalar).measured(self.measure.clone(), width)
    }
}

impl<'a> Lowerer<'a> {
    /// The type in which an operator joins two quantities whose common type is this.
    pub fn type_of_sum(
        &mut self,
        binary: Binary,
        common: Type<'a>,
        operands: [&Numeric; 2],
    ) -> Type<'a> {
        if self.sums == Sums::Wrapping {
            return common;
        }
        let Some(number) = common.numeric().filter(|it| it.width.is_inferred()) else {
            return common;
        };
        // The library subtracts only what is smaller, and adds only in totals, for which `combine` makes room.
        if !self.span().is_authored() {
            self.total_needs_room |= binary == Binary::Add;
            return common;
        }
        let [left, right] =
            operands.map(|it| it.range_at(number.measure.places).unwrap_or(number.range));
        let is_narrow = (number.scalar).is_some_and(|it| it.bits() < SATURATING_BITS_MIN);
        match binary {
            Binary::Add => number.widened_for(left.plus(right)),
            Binary::Subtract => number.widened_for(left.minus(right)),
            Binary::SaturatingAdd if is_narrow => number.widened_for(left.plus(right)),
            // Without a sign it must stop at zero.
            Binary::SaturatingSubtract if is_narrow && number.range.lowest < 0 => {
                number.widened_for(left.minus(right))
            }
            _ => common,
        }
    }

    /// `-|` stops at zero unless the author has written a sign.
    pub fn at_least_zero(&mut self, steps: Var) -> Var {
        let zero = self.builder.constant(self.builder.scalar(steps), 0);
        let is_negative = self.builder.less(vec![(steps, zero)]);
        self.builder.select(is_negative, zero, steps)
    }

    /// The same row, with each of its amounts in the type that a total of them has.
    pub fn with_room_for_total(&mut self, row: Term<'a>) -> Lowered<Term<'a>> {
        match (self.type_of(&row).numeric(), row) {
            (Some(number), amount) if number.width.is_inferred() => {
                let totals = number.range.times(Range::only(TOTAL_ROWS_MAX));
                self.coerce(amount, &number.widened_for(totals))
            }
            (_, Term::Optional(present, value)) => {
                Ok(Term::optional(present, self.with_room_for_total(*value)?))
            }
            (_, other) => other.try_map_parts(|part| self.with_room_for_total(part)),
        }
    }

    /// A product or a quotient whose units have cancelled. A narrow one takes the type that it
    /// meets, as a literal does.
    pub fn inferred_integer(&mut self, var: Var) -> Term<'a> {
        let own = self.builder.scalar(var);
        let Range { lowest, highest } = Range::of(own);
        match default_scalar(lowest, highest) {
            Some(default @ (Scalar::Unsigned(32) | Scalar::Signed(32))) if default != own => {
                Term::Choice {
                    var: self.builder.cast(var, default),
                    lowest,
                    highest,
                }
            }
            _ => Term::Scalar(var),
        }
    }
}
