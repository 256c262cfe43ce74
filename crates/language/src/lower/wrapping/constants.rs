//! Arithmetic on constants that has wrapped around.
//!
//! Lowering folds it away, so the core form shows nothing of it. These notes are taken meanwhile,
//! and are no part of the program or its hash.

use super::{Cause, interval::Interval};
use crate::{
    Span,
    ir::{Op, Var},
    scalar::{Binary, Scalar},
};
use std::collections::HashMap;

/// An operation whose constant result its type does not hold.
pub struct FoldedWrap {
    pub span: Span,
    pub cause: Cause,
    pub scalar: Scalar,
    pub is_too_high: bool,
}

#[derive(Default)]
pub struct FoldedWraps {
    /// In the order of lowering, which drops those of code that never runs.
    pub found: Vec<FoldedWrap>,
    /// The flags that are the same in every run. `bid > 0 && false` is one, though it is not folded.
    decided: HashMap<Var, bool>,
}

impl FoldedWraps {
    pub fn note_binary(&mut self, span: Span, binary: Binary, scalar: Scalar, operands: [i128; 2]) {
        // The others stay within their type, and their intervals are not exact.
        if let Binary::Add
        | Binary::Subtract
        | Binary::Multiply
        | Binary::Divide
        | Binary::ShiftLeft = binary
        {
            let [left, right] = operands.map(Interval::only);
            let exact = left.exactly(binary, right, scalar).lowest;
            self.note(span, Cause::Operator(binary), scalar, exact);
        }
    }

    pub fn note(&mut self, span: Span, cause: Cause, scalar: Scalar, exact: i128) {
        // The library's totals are never folded, and it uses no other wrapped number.
        if span.is_authored() && !scalar.holds(exact) {
            self.found.push(FoldedWrap {
                span,
                cause,
                scalar,
                is_too_high: exact > scalar.highest(),
            });
        }
    }

    /// Takes the definition of a flag.
    pub fn note_flag(&mut self, flag: Var, definition: &Op) {
        let of = |var| self.decided.get(&var).copied();
        let value = match *definition {
            Op::Constant(word) => Some(word == 1),
            Op::Not(denied) => of(denied).map(|value| !value),
            Op::Binary(binary @ (Binary::And | Binary::Or), left, right) => {
                let deciding = Some(binary == Binary::Or);
                if of(left) == deciding || of(right) == deciding {
                    deciding
                } else {
                    of(left).and(of(right))
                }
            }
            _ => None,
        };
        self.decided.extend(value.map(|value| (flag, value)));
    }

    pub fn never_holds(&self, flag: Var) -> bool {
        self.decided.get(&flag) == Some(&false)
    }
}
