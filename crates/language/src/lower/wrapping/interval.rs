//! Interval arithmetic on the whole numbers that scalars stand for.

use crate::scalar::{Binary, Scalar};

/// The numbers from `lowest` to `highest`, or none if those are the wrong way round.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Interval {
    pub lowest: i128,
    pub highest: i128,
}

impl Interval {
    pub const EMPTY: Self = Self::new(i128::MAX, i128::MIN);
    pub const ZERO: Self = Self::only(0);

    pub const fn new(lowest: i128, highest: i128) -> Self {
        Self { lowest, highest }
    }

    pub const fn only(number: i128) -> Self {
        Self::new(number, number)
    }

    pub const fn all(scalar: Scalar) -> Self {
        Self::new(scalar.lowest(), scalar.highest())
    }

    pub fn is_empty(self) -> bool {
        self.lowest > self.highest
    }

    pub fn is_within(self, other: Self) -> bool {
        self.is_empty() || (other.lowest <= self.lowest && self.highest <= other.highest)
    }

    pub fn union(self, other: Self) -> Self {
        Self::new(
            self.lowest.min(other.lowest),
            self.highest.max(other.highest),
        )
    }

    pub fn intersection(self, other: Self) -> Self {
        let common = Self::new(
            self.lowest.max(other.lowest),
            self.highest.min(other.highest),
        );
        if common.is_empty() {
            Self::EMPTY
        } else {
            common
        }
    }

    pub fn plus(self, other: Self) -> Self {
        self.between_corners(other, i128::saturating_add)
    }

    pub fn minus(self, other: Self) -> Self {
        self.between_corners(other, i128::saturating_sub)
    }

    pub fn times(self, other: Self) -> Self {
        self.between_corners(other, i128::saturating_mul)
    }

    /// What an operation on `scalar` would give if its result had no end to wrap around at.
    pub fn exactly(self, binary: Binary, other: Self, scalar: Scalar) -> Self {
        if self.is_empty() || other.is_empty() {
            return Self::EMPTY;
        }
        let all = Self::all(scalar);
        let has_sign = self.lowest < 0 || other.lowest < 0;
        match binary {
            Binary::Add => self.plus(other),
            Binary::Subtract => self.minus(other),
            Binary::Multiply => self.times(other),
            Binary::SaturatingAdd => self.plus(other).saturated(all),
            Binary::SaturatingSubtract => self.minus(other).saturated(all),
            Binary::SaturatingMultiply => self.times(other).saturated(all),
            Binary::Divide => self.quotient(other),
            Binary::Remainder => self.remainder(other),
            Binary::And | Binary::Or | Binary::Xor if has_sign => all,
            Binary::And => Self::new(0, self.highest.min(other.highest)),
            Binary::Or | Binary::Xor => {
                let bits = i128::BITS - (self.highest | other.highest).leading_zeros();
                Self::new(0, (1 << bits) - 1)
            }
            Binary::ShiftLeft => {
                self.between_corners(other, |number, by| number.saturating_mul(1 << by.min(64)))
            }
            Binary::ShiftRight => self.between_corners(other, |number, by| number >> by.min(64)),
        }
    }

    /// The results of an operation that only rises or only falls with each operand.
    fn between_corners(self, other: Self, operation: fn(i128, i128) -> i128) -> Self {
        if self.is_empty() || other.is_empty() {
            return Self::EMPTY;
        }
        let corners = [self.lowest, self.highest].into_iter().flat_map(|left| {
            [
                operation(left, other.lowest),
                operation(left, other.highest),
            ]
        });
        corners.map(Self::only).fold(Self::EMPTY, Self::union)
    }

    fn saturated(self, ends: Self) -> Self {
        let clamp = |number: i128| number.clamp(ends.lowest, ends.highest);
        Self::new(clamp(self.lowest), clamp(self.highest))
    }

    fn quotient(self, divisor: Self) -> Self {
        let signs = [Self::new(i128::MIN, -1), Self::new(1, i128::MAX)];
        let quotients = signs
            .map(|sign| self.between_corners(divisor.intersection(sign), i128::saturating_div));
        // Division by zero gives zero.
        quotients
            .into_iter()
            .fold(divisor.intersection(Self::ZERO), Self::union)
    }

    fn remainder(self, divisor: Self) -> Self {
        let towards_zero = self.union(Self::ZERO);
        if Self::ZERO.is_within(divisor) {
            return towards_zero;
        }
        let largest = divisor.lowest.abs().max(divisor.highest.abs()) - 1;
        towards_zero.intersection(Self::new(-largest, largest))
    }
}
