//! The large field, whose size makes a false proof unlikely to pass.

use crate::{gf8::Gf8, kernel};
use bulkhead_primitives::codec;
use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{
    fmt,
    iter::Sum,
    ops::{Add, Mul},
};

/// An element of GF(2¹²⁶) = GF(2)\[x\] / (x¹²⁶ + x²¹ + 1), in which proofs are made. It contains
/// GF(8).
///
/// Values are kept modulo x² times that polynomial, so that reduction falls on a word's edge. They
/// are reduced fully when compared or sent.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct Gf2p126(pub(crate) u128);

impl Gf2p126 {
    pub const ZERO: Self = Self(0);
    pub const ONE: Self = Self(1);

    pub(crate) fn reduced(self) -> u128 {
        let top = self.0 >> 126;
        // x¹²⁶ = x²¹ + 1
        self.0 ^ (top << 126) ^ (top << 21) ^ top
    }

    pub(crate) fn powers<const N: usize>(self) -> [Self; N] {
        let mut power = Self::ONE;
        std::array::from_fn(|_| {
            let next = power * self;
            std::mem::replace(&mut power, next)
        })
    }
}

impl From<Gf8> for Gf2p126 {
    fn from(small: Gf8) -> Self {
        const POWERS_OF_ALPHA: [u128; 3] = [
            1,
            1 << 21 | 1 << 42 | 1 << 63,
            1 | 1 << 21 | 1 << 42 | 1 << 84,
        ];
        let mut element = Self::ZERO;
        for (plane, power) in POWERS_OF_ALPHA.into_iter().enumerate() {
            if small.bit(plane) {
                element = element + Self(power);
            }
        }
        element
    }
}

impl Add for Gf2p126 {
    type Output = Self;

    #[expect(clippy::suspicious_arithmetic_impl, reason = "the characteristic is 2")]
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

impl Sum for Gf2p126 {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::ZERO, Add::add)
    }
}

impl Mul for Gf2p126 {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        kernel::multiply(self, other)
    }
}

impl PartialEq for Gf2p126 {
    fn eq(&self, other: &Self) -> bool {
        self.reduced() == other.reduced()
    }
}

impl Eq for Gf2p126 {}

impl fmt::Debug for Gf2p126 {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:#x}", self.reduced())
    }
}

impl Serialize for Gf2p126 {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        codec::array::serialize(&self.reduced().to_le_bytes(), to)
    }
}

impl<'de> Deserialize<'de> for Gf2p126 {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        codec::array::deserialize(from).map(|bytes| Self(u128::from_le_bytes(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_small_field_is_a_subfield() {
        for (a, b) in (0..64).map(|pair| (Gf8(pair / 8), Gf8(pair % 8))) {
            assert_eq!(Gf2p126::from(a) * Gf2p126::from(b), Gf2p126::from(a * b));
        }
    }

    /// Rabin's test. 126 = 2 · 3² · 7, and an element is a unit if it has an inverse by Fermat.
    #[test]
    fn the_modulus_is_irreducible() {
        let squared =
            |value: Gf2p126, times: usize| (0..times).fold(value, |value, _| value * value);
        let x = Gf2p126(2);
        assert_eq!(squared(x, 126), x);
        for degree in [63, 42, 18] {
            let difference = squared(x, degree) + x;
            assert_eq!(
                (0..126)
                    .map(|k| squared(difference, k))
                    .fold(Gf2p126::ONE, Mul::mul),
                Gf2p126::ONE
            );
        }
    }
}
