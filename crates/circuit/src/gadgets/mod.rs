//! Arithmetic on numbers made of wires. Operands of one operation have the same width.
//!
//! Comparison and addition come in a small form, with the fewest ANDs, a shallow one, with the
//! fewest layers of ANDs, and wide ones, with fewer layers still. Each use picks its own by the
//! circuit's [`CostModel`], its number of lanes, and when its operands' bits will be ready.
//! Everything else is built from those two.

mod add;
mod carry;
mod compare;
mod conjunction;
mod counter;
mod digits;
mod divide;
mod flags;
mod multiply;
mod select;
mod shift;
mod skewed_carry;
mod spread;
mod tree;
mod wide_carry;

use crate::{Circuit, CostModel, Wire};

/// Two's complement, least significant bit first.
pub type Number = Vec<Wire>;

pub fn constant(value: u64, width: usize) -> Number {
    (0..width)
        .map(|bit| Wire::constant(bit < 64 && value >> bit & 1 == 1))
        .collect()
}

/// Cuts a number down, or extends it with its sign or with zeros.
pub fn resize(number: &[Wire], width: usize, signed: bool) -> Number {
    let extension = sign(number, signed);
    number
        .iter()
        .chain(std::iter::repeat(&extension))
        .take(width)
        .cloned()
        .collect()
}

/// How many bits a number has below the zeros that are known to be at its top.
pub fn significant_bits(number: &[Wire]) -> usize {
    number
        .iter()
        .rposition(|bit| bit.as_constant() != Some(false))
        .map_or(0, |top| top + 1)
}

/// Zero if every bit is a constant.
fn lanes(number: &[Wire]) -> usize {
    number.iter().map(Wire::lanes).max().unwrap_or(0)
}

fn sign(number: &[Wire], signed: bool) -> Wire {
    match number.last() {
        Some(top) if signed => top.clone(),
        _ => Wire::ZERO,
    }
}

fn complement(number: &[Wire]) -> Number {
    number.iter().map(|wire| !wire).collect()
}

impl Circuit {
    /// Builds by other prices than the circuit's own.
    pub fn in_shape<T>(&mut self, shape: CostModel, build: impl FnOnce(&mut Self) -> T) -> T {
        let shape = std::mem::replace(&mut self.shape, shape);
        let built = build(self);
        self.shape = shape;
        built
    }

    pub fn bitwise(
        &mut self,
        x: &[Wire],
        y: &[Wire],
        mut gate: impl FnMut(&mut Self, &Wire, &Wire) -> Wire,
    ) -> Number {
        assert_eq!(x.len(), y.len(), "operands have the same width");
        x.iter().zip(y).map(|(x, y)| gate(self, x, y)).collect()
    }

    /// The nearest value that fits, where `overflow` says that `wrapped` does not.
    fn saturate(
        &mut self,
        wrapped: &[Wire],
        overflow: &Wire,
        too_low: &Wire,
        signed: bool,
    ) -> Number {
        let mut limit = vec![!too_low; wrapped.len()];
        if signed && let Some(top) = limit.last_mut() {
            *top = too_low.clone();
        }
        self.select(overflow, &limit, wrapped)
    }
}
