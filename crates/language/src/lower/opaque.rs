//! Enums, strings and dates: types that are integers in the core form, and whose parts the source
//! cannot reach.
//!
//! Each value has exactly one form, so it is compared, chosen, sorted, released and kept part by
//! part, like a tuple. For strings and dates, any bits are such a form. For enums,
//! [`Lowerer::normalise`] makes one of whatever bits come from outside.

use super::{Lowered, Lowerer, enums::Enumeration, term::Term, types::Type};
use crate::{
    date,
    interface::Shape,
    ir::Var,
    scalar::{Binary, Scalar},
    syntax::Expression,
    text,
};
use std::{fmt, rc::Rc};

/// Of the difference between two dates.
const DAYS: Scalar = Scalar::Signed(32);

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Opaque<'a> {
    /// The parts are the tag, and then the payload of each variant that has one.
    Enum(Rc<Enumeration<'a>>),
    /// With room for so many bytes. The parts are its [words](text::scalars).
    Text(u16),
    /// The one part is its [word](date::SCALAR).
    Date,
}

impl<'a> Opaque<'a> {
    pub fn parts(&self) -> Vec<Type<'a>> {
        match self {
            Self::Enum(enumeration) => enumeration.parts(),
            Self::Text(capacity) => text::scalars(*capacity).map(Type::Scalar).collect(),
            Self::Date => vec![Type::Scalar(date::SCALAR)],
        }
    }

    pub fn shape(&self) -> Shape {
        match self {
            Self::Enum(enumeration) => Shape::Enum(enumeration.shape.clone()),
            Self::Text(capacity) => Shape::Text(*capacity),
            Self::Date => Shape::Date,
        }
    }
}

impl fmt::Display for Opaque<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Enum(enumeration) => enumeration.fmt(f),
            Self::Text(capacity) => write!(f, "string({capacity})"),
            Self::Date => f.write_str("date"),
        }
    }
}

impl<'a> Lowerer<'a> {
    /// `string(capacity)`
    pub fn text_type(&mut self, capacity: &'a Expression) -> Lowered<Type<'a>> {
        let term = self.expression(capacity)?;
        match self.known_number(&term).map(u16::try_from) {
            Some(Ok(capacity @ 1..=text::BYTES_MAX)) => Ok(Type::Opaque(Opaque::Text(capacity))),
            _ => {
                if matches!(term, Term::Scalar(_) | Term::Choice { .. }) {
                    self.unless_a_constant_could_help()?;
                }
                self.fail(format!(
                    "a string's length must be a constant from 1 to {} bytes",
                    text::BYTES_MAX
                ))
            }
        }
    }

    /// A literal has the shortest type that holds it.
    pub fn text_literal(&mut self, literal: &str) -> Lowered<Term<'a>> {
        // `explain` quotes expressions in backticks, and no string may pass for its own words.
        if literal.contains('`') {
            return self.fail("a string in a program cannot hold a backtick");
        }
        let capacity = literal.len().clamp(1, text::BYTES_MAX.into()) as u16;
        let Some(words) = text::parse(literal, capacity) else {
            return self.fail(format!(
                "a string holds at most {} bytes, of visible characters and plain spaces",
                text::BYTES_MAX
            ));
        };
        let parts = text::scalars(capacity)
            .zip(words)
            .map(|(scalar, word)| Term::Scalar(self.builder.constant(scalar, word)));
        Ok(Term::Opaque(Opaque::Text(capacity), parts.collect()))
    }

    /// The same string in a type with at least as much room.
    pub fn pad_text(&mut self, words: &[Term<'a>], capacity: u16) -> Term<'a> {
        let mut parts = Vec::new();
        for (index, scalar) in text::scalars(capacity).enumerate() {
            let mut word = match words.get(index) {
                Some(word) => word.columns()[0],
                None => self.builder.constant(scalar, 0),
            };
            let padding = scalar.bits() - self.builder.scalar(word).bits();
            if padding > 0 {
                let widened = self.builder.cast(word, scalar);
                let padding = self.builder.constant(Scalar::SLOT, padding.into());
                word = self.builder.binary(Binary::ShiftLeft, widened, padding);
            }
            parts.push(Term::Scalar(word));
        }
        Term::Opaque(Opaque::Text(capacity), parts)
    }

    pub fn date_literal(&mut self, word: u64) -> Term<'a> {
        date_of(self.builder.constant(date::SCALAR, word))
    }

    /// An operation of which at least one operand is a date.
    pub fn date_arithmetic(
        &mut self,
        binary: Binary,
        left: Term<'a>,
        right: Term<'a>,
    ) -> Lowered<Term<'a>> {
        match (binary, day_of(&left), day_of(&right)) {
            (Binary::Subtract, Some(later), Some(earlier)) => {
                let later = self.builder.cast(later, DAYS);
                let earlier = self.builder.cast(earlier, DAYS);
                Ok(Term::Scalar(self.builder.binary(binary, later, earlier)))
            }
            (Binary::Add, Some(day), None) => self.move_date(Binary::SaturatingAdd, day, right),
            (Binary::Add, None, Some(day)) => self.move_date(Binary::SaturatingAdd, day, left),
            (Binary::Subtract, Some(day), None) => {
                self.move_date(Binary::SaturatingSubtract, day, right)
            }
            _ => self.fail_with(
                format!(
                    "`{}` does not apply to `{}` and `{}`",
                    binary.symbol(),
                    self.type_of(&left),
                    self.type_of(&right)
                ),
                "add days to a date, as in `pickup + 3`, or take one date from another",
            ),
        }
    }

    /// It stops at the first and the last date. If it wrapped, a bidder could name so many days
    /// that a late delivery came out early.
    fn move_date(&mut self, saturating: Binary, day: Var, days: Term<'a>) -> Lowered<Term<'a>> {
        let days = match days {
            Term::Quantity(steps, measure, _)
                if measure.places == 0 && measure.unit.to_string() == "days" =>
            {
                return self.move_date(saturating, day, *steps);
            }
            Term::Literal(number) if date::SCALAR.holds(number) => {
                self.as_scalar(days, date::SCALAR)?
            }
            _ => self.as_integer(days)?,
        };
        let date_bits = date::SCALAR.bits() as u8;
        let wide = match self.builder.scalar(days) {
            Scalar::Signed(bits) => Scalar::Signed(bits.max(date_bits + 1)),
            unsigned => unsigned.max(date::SCALAR),
        };
        let day = self.builder.cast(day, wide);
        let days = self.builder.cast(days, wide);
        let mut moved = self.builder.binary(saturating, day, days);
        if wide.is_signed() {
            let first = self.builder.constant(wide, 0);
            let is_before = self.builder.less(vec![(moved, first)]);
            moved = self.builder.select(is_before, first, moved);
        }
        let moved = self.at_most(moved, date::SCALAR.mask());
        Ok(date_of(self.builder.cast(moved, date::SCALAR)))
    }

    /// The smaller of an integer and a limit that its type holds.
    pub fn at_most(&mut self, value: Var, limit: u64) -> Var {
        let scalar = self.builder.scalar(value);
        if scalar.highest() == i128::from(limit) {
            return value;
        }
        let limit = self.builder.constant(scalar, limit);
        let is_beyond = self.builder.less(vec![(limit, value)]);
        self.builder.select(is_beyond, limit, value)
    }
}

fn date_of<'a>(day: Var) -> Term<'a> {
    Term::Opaque(Opaque::Date, vec![Term::Scalar(day)])
}

/// The word of a term that is a date.
pub fn day_of(term: &Term) -> Option<Var> {
    match term {
        Term::Opaque(Opaque::Date, _) => term.columns().first().copied(),
        _ => None,
    }
}
