//! The types of quantities: which conversions lose nothing, and how wide a result must be.

use super::{
    types::{Meeting, Type, default_scalar},
    widths::Width,
};
use crate::{quantity::Measure, scalar::Scalar};

/// The type of any number, be it an integer or a quantity, and a literal or not.
#[derive(Clone)]
pub struct Numeric {
    /// `None` for literals, which have no width yet.
    pub scalar: Option<Scalar>,
    /// The fewest and the most steps that it can have.
    pub range: Range,
    pub measure: Measure,
    pub width: Width,
}

#[derive(Clone, Copy)]
pub struct Range {
    pub lowest: i128,
    pub highest: i128,
}

impl Range {
    pub fn of(scalar: Scalar) -> Self {
        Self {
            lowest: scalar.lowest(),
            highest: scalar.highest(),
        }
    }

    pub fn only(steps: i128) -> Self {
        Self {
            lowest: steps,
            highest: steps,
        }
    }

    pub fn or(self, other: Self) -> Self {
        Self {
            lowest: self.lowest.min(other.lowest),
            highest: self.highest.max(other.highest),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            lowest: self.lowest.saturating_add(other.lowest),
            highest: self.highest.saturating_add(other.highest),
        }
    }

    pub fn minus(self, other: Self) -> Self {
        self.plus(other.times(Self::only(-1)))
    }

    pub fn times(self, other: Self) -> Self {
        let corners = |steps: i128| {
            let first = Self::only(steps.saturating_mul(other.lowest));
            first.or(Self::only(steps.saturating_mul(other.highest)))
        };
        corners(self.lowest).or(corners(self.highest))
    }

    /// The same numbers, counted in steps that have so many more places.
    pub fn finer(self, places: u8) -> Self {
        self.times(Self::only(ten_to(places)))
    }

    pub fn fits(self, scalar: Scalar) -> bool {
        scalar.holds(self.lowest) && scalar.holds(self.highest)
    }

    /// The integer of 64 bits that has a sign if it needs one.
    pub fn widest(self) -> Scalar {
        if self.lowest < 0 {
            Scalar::Signed(64)
        } else {
            Scalar::Unsigned(64)
        }
    }

    /// The narrowest integer that holds it.
    pub fn narrowest(self) -> Option<Scalar> {
        let unsigned = (1..=64).map(Scalar::Unsigned);
        let signed = (2..=64).map(Scalar::Signed);
        unsigned.chain(signed).find(|&scalar| self.fits(scalar))
    }
}

pub fn ten_to(places: u8) -> i128 {
    10i128.pow(places.into())
}

impl<'a> Type<'a> {
    /// An integer or a literal, with a measure unless that is plain.
    pub fn measured(self, measure: Measure, width: Width) -> Self {
        if measure.is_plain() {
            return self;
        }
        Self::Quantity(Box::new(self), measure, width)
    }

    pub fn is_quantity(&self) -> bool {
        matches!(self, Self::Quantity(..))
    }

    /// `None` unless it is the type of a number.
    pub fn numeric(&self) -> Option<Numeric> {
        let (scalar, range) = match *self {
            Self::Quantity(ref steps, ref measure, width) => {
                return Some(Numeric {
                    measure: measure.clone(),
                    width,
                    ..steps.numeric()?
                });
            }
            Self::Literal(lowest, highest) => (None, Range { lowest, highest }),
            Self::Scalar(scalar) if scalar.is_integer() => (Some(scalar), Range::of(scalar)),
            _ => return None,
        };
        Some(Numeric {
            scalar,
            range,
            measure: Measure::default(),
            width: Width::Written,
        })
    }

    /// [`Type::meet`] for two types of which one at least is a quantity.
    pub fn meet_quantity(&self, other: &Self, meeting: Meeting) -> Option<Self> {
        let first = self.numeric()?;
        let second = other.numeric()?;
        if !first.has_unit_of(&second) {
            return None;
        }
        if first.converts_to(&second) {
            // Of two equal types, that which the author wrote prevails, on whichever side it stands.
            let is_first_written = meeting == Meeting::Equals
                && second.width == Width::Inferred
                && second.converts_to(&first);
            return Some(if is_first_written { self } else { other }.clone());
        }
        // A variable that holds only literals so far has not chosen its type.
        if meeting != Meeting::Equals && second.scalar.is_some() {
            return second.grown_to_hold(&first);
        }
        if second.converts_to(&first) {
            return Some(self.clone());
        }

        let places = first.measure.places.max(second.measure.places);
        let range = first.range_at(places)?.or(second.range_at(places)?);
        let (steps, width) = if first.scalar.is_none() && second.scalar.is_none() {
            default_scalar(range.lowest, range.highest)?;
            (Self::Literal(range.lowest, range.highest), Width::Written)
        } else {
            let width = Width::inferred_from(&first, &second);
            // A variable of 64 bits gives up the last for a sign, as a difference of such does.
            let gains_sign = width == Width::InferredWithSign
                && [&first, &second]
                    .iter()
                    .all(|it| it.width.is_inferred() && it.measure.places == places);
            (
                Self::Scalar(range.narrowest().or(gains_sign.then(|| range.widest()))?),
                width,
            )
        };
        let unit = if first.is_bare_zero() {
            second.measure.unit
        } else {
            first.measure.unit
        };
        Some(steps.measured(Measure { places, unit }, width))
    }
}

impl Numeric {
    /// The steps of one literal.
    pub fn literal(&self) -> Option<i128> {
        let Range { lowest, highest } = self.range;
        (self.scalar.is_none() && lowest == highest).then_some(lowest)
    }

    /// Zero is the same in every unit, so it needs none.
    pub fn is_bare_zero(&self) -> bool {
        self.literal() == Some(0) && self.measure.unit.is_none()
    }

    pub fn has_unit_of(&self, other: &Self) -> bool {
        self.measure.unit == other.measure.unit || self.is_bare_zero() || other.is_bare_zero()
    }

    /// Its range in steps of so many places, if no value loses a digit by that.
    pub fn range_at(&self, places: u8) -> Option<Range> {
        if let Some(more) = places.checked_sub(self.measure.places) {
            return Some(self.range.finer(more));
        }
        let step = ten_to(self.measure.places - places);
        let steps = self.literal().filter(|steps| steps % step == 0)?;
        Some(Range::only(steps / step))
    }

    /// Whether each of its values is one of the other's, which has a width. Units are not compared.
    fn converts_to(&self, other: &Self) -> bool {
        match (self.range_at(other.measure.places), other.scalar) {
            (Some(range), Some(scalar)) => range.fits(scalar),
            _ => false,
        }
    }
}
