//! The most that each variable can hold, as far as a glance at its definition shows.
//!
//! A range must be short in every run, and this is how that is known before any run. For a list,
//! the ceiling is that of its scalars.

use crate::{
    ir::{Op, Var},
    scalar::{Binary, Scalar},
};
use std::collections::HashMap;

#[derive(Default)]
pub struct Ceilings {
    words: Vec<u64>,
    /// The two sides of each comparison of single scalars.
    comparisons: HashMap<Var, [Var; 2]>,
    /// The two terms of each sum.
    sums: HashMap<Var, [Var; 2]>,
}

impl Ceilings {
    /// For the next variable, of which nothing is known yet.
    pub fn push(&mut self, scalar: Scalar) {
        self.words.push(scalar.mask());
    }

    pub fn of(&self, var: Var) -> u64 {
        self.words[var.index()]
    }

    pub fn lower(&mut self, var: Var, ceiling: u64) {
        self.words[var.index()] = self.of(var).min(ceiling);
    }

    /// The most by which `end` can exceed `start`.
    pub fn gap(&self, start: Var, end: Var) -> u64 {
        match self.sums.get(&end) {
            Some(&[base, step]) | Some(&[step, base]) if base == start => self.of(step),
            _ => self.of(end),
        }
    }

    pub fn note(&mut self, op: &Op, results: &[Var], scalar: impl Fn(Var) -> Scalar) {
        match (op, results) {
            (Op::Map { body, .. }, _) => {
                for (&list, &row) in results.iter().zip(&body.yields) {
                    self.lower(list, self.of(row));
                }
            }
            (Op::Less(pairs), &[result]) if let [(left, right)] = pairs[..] => {
                self.comparisons.insert(result, [left, right]);
            }
            (_, &[result])
                if op
                    .operands()
                    .iter()
                    .chain(results)
                    .all(|&var| !scalar(var).is_signed()) =>
            {
                if let Op::Binary(Binary::Add | Binary::SaturatingAdd, left, right) = *op {
                    self.sums.insert(result, [left, right]);
                }
                self.lower(result, self.of_unsigned(op));
            }
            _ => {}
        }
    }

    /// Nothing is known of a `claimed` value, for which a cheater can send any bits.
    fn of_unsigned(&self, op: &Op) -> u64 {
        match *op {
            Op::Constant(word) => word,
            Op::Cast(value) | Op::Annotate { value, .. } | Op::Declassify { value, .. } => {
                self.of(value)
            }
            Op::Endorse { value, .. } => self.of(value),
            Op::Range(count) => self.of(count).saturating_sub(1),
            Op::Select {
                condition,
                then,
                otherwise,
            } => match self.comparisons.get(&condition) {
                Some(&sides) if sides == [then, otherwise] => self.of(then).min(self.of(otherwise)),
                _ => self.of(then).max(self.of(otherwise)),
            },
            Op::Binary(binary, left, right) => match (binary, self.of(left), self.of(right)) {
                (Binary::Add | Binary::SaturatingAdd, left, right) => left.saturating_add(right),
                (Binary::Multiply | Binary::SaturatingMultiply, left, right) => {
                    left.saturating_mul(right)
                }
                (Binary::And, left, right) => left.min(right),
                (Binary::SaturatingSubtract | Binary::Divide | Binary::Remainder, left, _) => left,
                (Binary::ShiftRight, left, _) => left,
                _ => u64::MAX,
            },
            _ => u64::MAX,
        }
    }
}
