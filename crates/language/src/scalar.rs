//! Scalars and their arithmetic: the one definition that folding, the interpreter and circuits all
//! follow.
//!
//! A scalar is a word that holds its bits at the low end and zeros above, negative numbers too.
//! Every operation is total, because a failure that depended on a secret would reveal it.

use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scalar {
    Bool,
    /// Of 1 to 64 bits.
    Unsigned(u8),
    /// Of 2 to 64 bits, in two's complement.
    Signed(u8),
    /// The 32 bits of [`bulkhead_primitives::Party::to_word`], which sort in bidder order.
    Party,
}

impl Scalar {
    /// The type of lengths, positions and auction numbers.
    pub const COUNT: Self = Self::Unsigned(32);
    pub const SLOT: Self = Self::Unsigned(8);

    pub const fn bits(self) -> u32 {
        match self {
            Self::Bool => 1,
            Self::Unsigned(bits) | Self::Signed(bits) => bits as u32,
            Self::Party => 32,
        }
    }

    pub const fn is_signed(self) -> bool {
        matches!(self, Self::Signed(_))
    }

    pub const fn is_integer(self) -> bool {
        matches!(self, Self::Unsigned(_) | Self::Signed(_))
    }

    /// The word with all of this type's bits set.
    pub const fn mask(self) -> u64 {
        u64::MAX >> (64 - self.bits())
    }

    pub const fn lowest(self) -> i128 {
        if self.is_signed() {
            -self.highest() - 1
        } else {
            0
        }
    }

    pub const fn highest(self) -> i128 {
        (self.mask() >> self.is_signed() as u32) as i128
    }

    pub const fn holds(self, number: i128) -> bool {
        self.lowest() <= number && number <= self.highest()
    }

    /// The number that a word stands for.
    #[inline]
    pub const fn number(self, word: u64) -> i128 {
        let spare = 64 - self.bits();
        if self.is_signed() {
            ((word << spare) as i64 >> spare) as i128
        } else {
            word as i128
        }
    }

    /// The word for a number, wrapping around.
    #[inline]
    pub const fn wrap(self, number: i128) -> u64 {
        number as u64 & self.mask()
    }

    /// A word whose unsigned order is this type's order.
    #[inline]
    pub const fn rank(self, word: u64) -> u64 {
        word ^ (self.is_signed() as u64) << (self.bits() - 1)
    }

    /// Extends by this type's sign, or cuts off high bits.
    #[inline]
    pub const fn cast(self, word: u64, to: Self) -> u64 {
        to.wrap(self.number(word))
    }
}

impl fmt::Display for Scalar {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Bool => f.write_str("bool"),
            Self::Unsigned(bits) => write!(f, "u{bits}"),
            Self::Signed(bits) => write!(f, "i{bits}"),
            Self::Party => f.write_str("party"),
        }
    }
}

/// An operation whose operands and result have one type, except that a shift's amount has any
/// unsigned one. `And`, `Or` and `Xor` take booleans or integers; the others take integers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Binary {
    Add,
    Subtract,
    Multiply,
    SaturatingAdd,
    SaturatingSubtract,
    SaturatingMultiply,
    /// Rounds towards zero. `x / 0` is 0, and the lowest number over -1 wraps to itself.
    Divide,
    /// Has the sign of the dividend. `x % 0` is `x`.
    Remainder,
    And,
    Or,
    Xor,
    /// By the width or more, gives 0.
    ShiftLeft,
    /// Fills with the sign if the type has one, also when by the width or more.
    ShiftRight,
}

impl Binary {
    pub const ALL: [Self; 13] = [
        Self::Add,
        Self::Subtract,
        Self::Multiply,
        Self::SaturatingAdd,
        Self::SaturatingSubtract,
        Self::SaturatingMultiply,
        Self::Divide,
        Self::Remainder,
        Self::And,
        Self::Or,
        Self::Xor,
        Self::ShiftLeft,
        Self::ShiftRight,
    ];

    #[inline]
    pub fn apply(self, scalar: Scalar, left: u64, right: u64) -> u64 {
        let x = scalar.number(left);
        let y = scalar.number(right);
        let clamp = |number: i128| number.clamp(scalar.lowest(), scalar.highest());
        scalar.wrap(match self {
            Self::Add => x + y,
            Self::Subtract => x - y,
            Self::Multiply => x.wrapping_mul(y),
            Self::SaturatingAdd => clamp(x + y),
            Self::SaturatingSubtract => clamp(x - y),
            Self::SaturatingMultiply => clamp(x.saturating_mul(y)),
            Self::Divide => x.checked_div(y).unwrap_or(0),
            Self::Remainder => x.checked_rem(y).unwrap_or(x),
            Self::And => x & y,
            Self::Or => x | y,
            Self::Xor => x ^ y,
            Self::ShiftLeft => x << right.min(64),
            Self::ShiftRight => x >> right.min(64),
        })
    }

    pub const fn symbol(self) -> &'static str {
        match self {
            Self::Add => "+",
            Self::Subtract => "-",
            Self::Multiply => "*",
            Self::SaturatingAdd => "+|",
            Self::SaturatingSubtract => "-|",
            Self::SaturatingMultiply => "*|",
            Self::Divide => "/",
            Self::Remainder => "%",
            Self::And => "&",
            Self::Or => "|",
            Self::Xor => "^",
            Self::ShiftLeft => "<<",
            Self::ShiftRight => ">>",
        }
    }
}
