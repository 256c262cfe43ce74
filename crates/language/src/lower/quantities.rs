//! Arithmetic on quantities, brought down to that on their steps, which are integers.
//!
//! Units are checked here and leave no trace in the core form. Decimal places become
//! multiplications and divisions by powers of ten. A product is wide enough to be exact, up to 64
//! bits, and only `/` and `as` ever drop a digit.

use super::{
    Lowered, Lowerer,
    quantity_types::{Numeric, Range, ten_to},
    scope::Kind,
    term::Term,
    types::Type,
    widths::{Sums, Width},
};
use crate::{
    ir::Var,
    quantity::{FACTORS_MAX, Measure, PLACES_MAX, Unit},
    scalar::Binary,
    syntax::{self, Name},
};

impl<'a> Lowerer<'a> {
    /// `u32.2 dollars`, or `Money per mile` where `Money` is `base`.
    pub fn quantity_type(
        &mut self,
        base: Type<'a>,
        places: Option<u8>,
        unit: &syntax::Unit,
    ) -> Lowered<Type<'a>> {
        let Some(Numeric {
            scalar: Some(scalar),
            measure,
            ..
        }) = base.numeric()
        else {
            return self.fail(format!(
                "only a number has decimal places or a unit, and `{base}` is none"
            ));
        };
        if places.is_some() && measure.places > 0 {
            return self.fail(format!("`{base}` has decimal places already"));
        }
        let unit = measure.unit.times(&self.unit(unit)?);
        let measure = self.measure(places.unwrap_or(measure.places), unit)?;
        Ok(Type::Scalar(scalar).measured(measure, Width::Written))
    }

    /// `1.85 dollars per mile`
    pub fn quantity_literal(
        &mut self,
        steps: u64,
        places: u8,
        unit: &syntax::Unit,
    ) -> Lowered<Term<'a>> {
        let unit = self.unit(unit)?;
        let measure = self.measure(places, unit)?;
        Ok(Term::Literal(steps.into()).measured(measure, Width::Written))
    }

    fn unit(&mut self, written: &syntax::Unit) -> Lowered<Unit> {
        let above = self.product_of_units(&written.above);
        let below = self.product_of_units(&written.below);
        Ok(above?.times(&below?.inverse()))
    }

    fn product_of_units(&mut self, names: &[Name]) -> Lowered<Unit> {
        if names.len() > FACTORS_MAX {
            return self.fail(format!("a unit has at most {FACTORS_MAX} factors"));
        }
        let mut product = Unit::default();
        for name in names {
            let Some(factor) = self.globals.unit(&name.node) else {
                return self.step(name.span, |this| this.undefined(Kind::Unit, &name.node));
            };
            product = product.times(&factor);
        }
        Ok(product)
    }

    fn measure(&mut self, places: u8, unit: Unit) -> Lowered<Measure> {
        if unit.factors() > FACTORS_MAX {
            return self.fail(format!("a unit has at most {FACTORS_MAX} factors"));
        }
        if places > PLACES_MAX {
            return self.fail_with(
                format!("this has {places} decimal places, and the limit is {PLACES_MAX}"),
                "drop some places of a factor with `as`",
            );
        }
        Ok(Measure { places, unit })
    }

    /// An operator with a quantity on one side at least.
    pub fn quantity_arithmetic(
        &mut self,
        binary: Binary,
        left: Term<'a>,
        right: Term<'a>,
    ) -> Lowered<Term<'a>> {
        let left_type = self.type_of(&left);
        let right_type = self.type_of(&right);
        let symbol = binary.symbol();
        let is_bitwise = matches!(
            binary,
            Binary::And | Binary::Or | Binary::Xor | Binary::ShiftLeft | Binary::ShiftRight
        );
        if is_bitwise {
            let quantity = if left_type.is_quantity() {
                left_type
            } else {
                right_type
            };
            return self.fail(format!("`{symbol}` does not apply to `{quantity}`"));
        }
        let (Some(first), Some(second)) = (left_type.numeric(), right_type.numeric()) else {
            // This says what is wrong, as it would of integers.
            return self.common_type(&[&left, &right]).and(Err(super::Failed));
        };
        match binary {
            Binary::Multiply | Binary::SaturatingMultiply => {
                self.multiply(binary, (left, first), (right, second))
            }
            Binary::Divide => self.divide((left, first), (right, second)),
            _ if !first.has_unit_of(&second) => {
                let message = format!("`{symbol}` cannot join `{left_type}` and `{right_type}`");
                self.fail_with(message, advice_on_units(&second, &first))
            }
            _ => {
                let common = self.common_type(&[&left, &right])?;
                let common = self.type_of_sum(binary, common, [&first, &second]);
                let (left, measure) = self.coerce(left, &common)?.into_steps();
                let (right, _) = self.coerce(right, &common)?.into_steps();
                let mut steps = self.arithmetic(binary, left, right)?;
                if binary == Binary::SaturatingSubtract
                    && common.width() == Width::InferredWithSign
                    && let Term::Scalar(difference) = steps
                {
                    steps = Term::Scalar(self.at_least_zero(difference));
                }
                Ok(self.result(steps, measure, common.width()))
            }
        }
    }

    /// Places add up, and so do widths.
    fn multiply(
        &mut self,
        binary: Binary,
        (left, first): Operand<'a>,
        (right, second): Operand<'a>,
    ) -> Lowered<Term<'a>> {
        let places = first.measure.places + second.measure.places;
        let measure = self.measure(places, first.measure.unit.times(&second.measure.unit))?;
        let (left, _) = left.into_steps();
        let (right, _) = right.into_steps();
        // `count * 1 miles` only gives a number a unit, and costs nothing.
        let (steps, width) = match (first.literal(), second.literal()) {
            (Some(_), Some(_)) => (self.arithmetic(binary, left, right)?, Width::Written),
            (Some(1), None) => (right, second.width_at(places)),
            (None, Some(1)) => (left, first.width_at(places)),
            _ => {
                let factors = first.range.or(second.range);
                let exact = factors.or(first.range.times(second.range));
                let widest = exact.widest();
                if !factors.fits(widest) {
                    return self.too_wide();
                }
                let scalar = exact.narrowest().unwrap_or(widest);
                let left = self.as_scalar(left, scalar)?;
                let right = self.as_scalar(right, scalar)?;
                let product = self.builder.binary(binary, left, right);
                (Term::Scalar(product), Width::inferred_from(&first, &second))
            }
        };
        Ok(self.result(steps, measure, width))
    }

    /// The quotient has the places of the dividend, and is rounded towards zero.
    fn divide(
        &mut self,
        (left, first): Operand<'a>,
        (right, mut second): Operand<'a>,
    ) -> Lowered<Term<'a>> {
        let unit = first.measure.unit.times(&second.measure.unit.inverse());
        let measure = self.measure(first.measure.places, unit)?;
        let (left, _) = left.into_steps();
        let (mut right, _) = right.into_steps();
        // Zeros at the end of a literal would only make the division wider.
        while second.measure.places > 0
            && let Some(steps) = second.literal().filter(|steps| steps % 10 == 0)
        {
            right = Term::Literal(steps / 10);
            second.range = Range::only(steps / 10);
            second.measure.places -= 1;
        }
        let shift = second.measure.places;
        let dividend = first.range.finer(shift);
        let quotient = match second.literal() {
            Some(divisor @ (..0 | 1..)) => {
                Range::only(dividend.lowest / divisor).or(Range::only(dividend.highest / divisor))
            }
            Some(0) => Range::only(0),
            None if second.range.lowest < 0 => dividend.or(dividend.times(Range::only(-1))),
            None => dividend.or(Range::only(0)),
        };

        let (steps, width) = match (first.literal(), second.literal()) {
            (Some(_), Some(_)) => {
                let operands = first.range.or(second.range);
                let operands = (operands.lowest, operands.highest);
                (
                    self.literal(Some(quotient.lowest), operands)?,
                    Width::Written,
                )
            }
            (None, Some(1)) if shift == 0 => (left, first.width),
            _ => {
                let working = dividend.or(second.range).or(quotient).narrowest();
                let working = working.filter(|&scalar| first.range.fits(scalar));
                let (Some(working), Some(scalar)) = (working, quotient.or(first.range).narrowest())
                else {
                    return self.too_wide();
                };
                let left = self.as_scalar(left, working)?;
                let left = self.scale(Binary::Multiply, left, shift);
                let right = self.as_scalar(right, working)?;
                let quotient = self.builder.binary(Binary::Divide, left, right);
                self.remember(quotient, &measure);
                let is_as_dividend = first.scalar == Some(scalar);
                let width = if is_as_dividend {
                    first.width
                } else {
                    Width::inferred_from(&first, &second)
                };
                (Term::Scalar(self.builder.cast(quotient, scalar)), width)
            }
        };
        Ok(self.result(steps, measure, width))
    }

    fn too_wide<T>(&mut self) -> Lowered<T> {
        self.fail_with(
            "working this out exactly could take more than 64 bits",
            "narrow an operand with `as`, or give it fewer decimal places",
        )
    }

    /// `as`, from a quantity or to one. It changes the width and the places, and never the unit.
    pub fn cast_quantity(&mut self, value: Term<'a>, to: &Type<'a>) -> Lowered<Term<'a>> {
        let from = self.type_of(&value);
        let (Some(found), Some(wanted)) = (from.numeric(), to.numeric()) else {
            return self.fail(format!("`as` cannot turn `{from}` into `{to}`"));
        };
        if found.has_unit_of(&wanted) {
            let (steps, measure) = self.rescale(value, to)?.into_steps();
            return Ok(self.result(steps, measure, Width::Written));
        }
        let help = match wanted.scalar {
            Some(scalar) if wanted.measure.unit.is_none() => format!(
                "write `as {scalar}{}` to keep the unit, or divide by `1 {}` to drop it",
                found.measure, found.measure.unit
            ),
            _ => advice_on_units(&found, &wanted),
        };
        self.fail_with(
            format!("`as` keeps the unit, so it cannot turn `{from}` into `{to}`"),
            help,
        )
    }

    /// The same number in the type `to`, rounded towards zero and wrapped around if need be.
    pub fn rescale(&mut self, value: Term<'a>, to: &Type<'a>) -> Lowered<Term<'a>> {
        let (Some(found), Some(wanted)) = (self.type_of(&value).numeric(), to.numeric()) else {
            return Ok(value);
        };
        let more = wanted.measure.places.saturating_sub(found.measure.places);
        let fewer = found.measure.places.saturating_sub(wanted.measure.places);
        let (steps, _) = value.into_steps();
        let steps = match (steps, wanted.scalar) {
            (Term::Literal(steps), scalar) => {
                let steps = steps * ten_to(more) / ten_to(fewer);
                scalar.map_or(Term::Literal(steps), |scalar| {
                    Term::Scalar(self.builder.number(scalar, steps))
                })
            }
            (Term::Choice { var, .. }, None) => {
                let Range { lowest, highest } = found.range.finer(more);
                let settled = Type::Literal(lowest, highest).settled().numeric();
                let scalar = settled.and_then(|it| it.scalar).ok_or(super::Failed)?;
                let var = self.builder.cast(var, scalar);
                Term::Choice {
                    var: self.scale(Binary::Multiply, var, more),
                    lowest,
                    highest,
                }
            }
            (Term::Choice { var, .. } | Term::Scalar(var), Some(scalar)) => {
                // The steps are narrowed last, so that a warning of wrapping finds one cast.
                let exact = found.range.finer(more).or(Range::only(ten_to(fewer)));
                let working = match exact.narrowest() {
                    Some(narrowest) if fewer > 0 || !exact.fits(scalar) => narrowest,
                    _ => scalar,
                };
                let var = self.builder.cast(var, working);
                let var = self.scale(Binary::Multiply, var, more);
                let var = self.scale(Binary::Divide, var, fewer);
                self.remember(var, &wanted.measure);
                Term::Scalar(self.builder.cast(var, scalar))
            }
            (steps, _) => steps,
        };
        Ok(steps.measured(wanted.measure, wanted.width))
    }

    /// Multiplies or divides by ten, so many times.
    fn scale(&mut self, binary: Binary, steps: Var, places: u8) -> Var {
        if places == 0 {
            return steps;
        }
        let scalar = self.builder.scalar(steps);
        let factor = self.builder.constant(scalar, scalar.wrap(ten_to(places)));
        self.builder.binary(binary, steps, factor)
    }

    /// A quantity of these steps, whose measure messages and reports will name.
    pub fn result(&mut self, steps: Term<'a>, measure: Measure, width: Width) -> Term<'a> {
        if let Term::Scalar(var) = steps {
            if measure.is_plain() && width.is_inferred() && self.sums == Sums::Exact {
                return self.inferred_integer(var);
            }
            self.remember(var, &measure);
        }
        steps.measured(measure, width)
    }

    /// Notes a variable's measure for messages, unless the author knows it by a name already.
    pub fn remember(&mut self, var: Var, measure: &Measure) {
        let is_constant = self.builder.known(var).is_some();
        let variable = &mut self.builder.variables[var.index()];
        if variable.name.is_none() && !is_constant && !measure.is_plain() {
            variable.measure = Some(measure.clone());
        }
    }
}

/// A number, with its type.
type Operand<'a> = (Term<'a>, Numeric);

/// How to mend two numbers that have no common type, or of which the first is not a `wanted`.
pub fn advice_on_numbers(found: &Numeric, wanted: &Numeric) -> String {
    if !found.has_unit_of(wanted) {
        return advice_on_units(found, wanted);
    }
    let Some(scalar) = wanted.scalar else {
        return "give both one type with `as`".into();
    };
    let conversion = format!("`as {scalar}{}`", wanted.measure);
    if found.range_at(wanted.measure.places).is_none() {
        format!("drop the last places with {conversion}, which rounds towards zero")
    } else {
        format!("convert it with {conversion}, which wraps around")
    }
}

fn advice_on_units(first: &Numeric, second: &Numeric) -> String {
    for (bare, other) in [(first, second), (second, first)] {
        if !bare.measure.unit.is_none() {
            continue;
        }
        let unit = &other.measure.unit;
        return match bare.literal() {
            Some(steps) => {
                let number = bare.measure.digits(steps);
                format!("only zero needs no unit: write `{number} {unit}`")
            }
            None => format!("one has no unit: if it counts {unit}, multiply it by `1 {unit}`"),
        };
    }
    let from = &first.measure.unit;
    let to = &second.measure.unit;
    let rate = to.times(&from.inverse());
    format!("to turn {from} into {to}, multiply by a number in `{rate}`")
}
