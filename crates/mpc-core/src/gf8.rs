//! GF(8) = GF(2)\[α\] / (α³ + α + 1). Operator i is the point αⁱ, and a secret sits at 0.

use bulkhead_primitives::OperatorId;
use std::ops::{Add, Mul};

/// Bit k is the coefficient of αᵏ. Only public constants take this form; secrets are bit-sliced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Gf8(pub u8);

impl Gf8 {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(1);

    pub fn power_of_alpha(exponent: usize) -> Self {
        Self([1, 2, 4, 3, 6, 7, 5][exponent % 7])
    }

    pub fn point(operator: OperatorId) -> Self {
        Self::power_of_alpha(operator.index())
    }

    fn inverse(self) -> Self {
        Self([0, 1, 5, 6, 7, 2, 3, 4][usize::from(self.0)])
    }

    pub fn power(self, exponent: usize) -> Self {
        (0..exponent).fold(Self::ONE, |product, _| product * self)
    }

    pub fn bit(self, plane: usize) -> bool {
        self.0 >> plane & 1 == 1
    }

    /// The value at `self` of the least polynomial that is 1 at `one` and 0 at `zeros`.
    pub fn lagrange(self, one: Self, zeros: impl Iterator<Item = Self>) -> Self {
        let mut product = Self::ONE;
        for zero in zeros {
            // Subtraction is addition in this field.
            product = product * (self + zero) * (one + zero).inverse();
        }
        product
    }

    /// What to multiply a polynomial's values at `points` by, to get its value at `self`.
    pub fn weights(self, points: impl Iterator<Item = Self> + Clone) -> impl Iterator<Item = Self> {
        points
            .clone()
            .map(move |one| self.lagrange(one, points.clone().filter(|&point| point != one)))
    }

    /// What to multiply a polynomial's values at `points` by, to get its coefficient of this power.
    pub fn coefficient_weights(power: usize, points: &[Self]) -> Vec<Self> {
        let weight = |&one: &Self| {
            // The least polynomial that is 1 at `one` and 0 at the other points, lowest coefficient
            // first.
            let mut basis = vec![Self::ONE];
            for &zero in points.iter().filter(|&&point| point != one) {
                let scale = (one + zero).inverse();
                let mut product = vec![Self::ZERO; basis.len() + 1];
                for (index, &coefficient) in basis.iter().enumerate() {
                    product[index] = product[index] + coefficient * zero * scale;
                    product[index + 1] = coefficient * scale;
                }
                basis = product;
            }
            basis[power]
        };
        points.iter().map(weight).collect()
    }
}

/// Every choice of `count` among a committee's worth of items, each in order. Earlier items are
/// used first.
pub(crate) fn subsets<T: Copy>(items: &[T], count: usize) -> impl Iterator<Item = Vec<T>> {
    let choices =
        (0..1u32 << items.len()).filter(move |choice| choice.count_ones() as usize == count);
    choices.map(|choice| {
        (0..items.len())
            .filter(|index| choice >> index & 1 == 1)
            .map(|index| items[index])
            .collect()
    })
}

impl Add for Gf8 {
    type Output = Self;

    #[expect(clippy::suspicious_arithmetic_impl, reason = "the characteristic is 2")]
    fn add(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl Mul for Gf8 {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let mut wide = 0;
        for power in 0..3 {
            if other.bit(power) {
                wide ^= self.0 << power;
            }
        }
        // α³ is α + 1, so what lies above α² is added in twice: as it is, and times α.
        let low = wide & 7;
        let high = wide >> 3;
        Self(low ^ high ^ (high << 1))
    }
}
