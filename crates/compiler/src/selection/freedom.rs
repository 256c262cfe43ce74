//! Which computed values a sender may send, although nobody checks how it came by them.
//!
//! A dishonest client can send any bits. That gains it nothing if all that it sends, taken
//! together, is what some honest bid gives: the function from a bid to what is sent must be *onto*.
//! A value is called *free* here if an honest sender can make it anything, whatever it has made of
//! the values before it.
//!
//! - A field of the bid is free. The sender and the slot are not.
//! - A `claimed` value is free, because the author says so.
//! - An operation's result is free if it has *handles* that take it through every value of its
//!   type. A handle is a free operand that nothing else reads, so it can be set for this result's
//!   sake and no other value changes.
//! - Some operands only have to be kept out of the way. `base +| rate * miles` is free, since the
//!   sender can make the product zero. Such a value is *zeroable*, again by operands that nothing
//!   else reads.
//!
//! To find the honest bid behind some bits, go through the sent values in order and set the handles
//! of each.

use super::{Check, Draft, survey::Survey};
use bulkhead_language::{
    ir::{Op, Statement, Var},
    scalar::{Binary, Scalar},
};
use std::collections::{BTreeMap, BTreeSet};

pub fn free_values(draft: &Draft, survey: &Survey) -> BTreeSet<Var> {
    let mut known = Known {
        draft,
        survey,
        reads: count_reads(survey),
        free: BTreeSet::new(),
        zeroable: BTreeSet::new(),
    };
    for piece in &survey.pieces {
        let result = piece.results[0];
        if piece.input.is_none() || survey.is_header(result) {
            continue;
        }
        let Some(statement) = &piece.statement else {
            known.free.insert(result);
            continue;
        };
        if known.is_onto(statement) {
            known.free.insert(result);
        } else if known.can_give_zero(&statement.op) {
            known.zeroable.insert(result);
        }
    }
    known.free
}

/// How often each value is read. All that the committee does with a value counts as one more.
fn count_reads(survey: &Survey) -> BTreeMap<Var, usize> {
    let mut reads: Vec<Var> = survey.needed.iter().copied().collect();
    for piece in &survey.pieces {
        match &piece.statement {
            // `piece.reads` has each variable once, and `x + x` must count twice.
            Some(statement) if statement.op.body().is_none() => {
                reads.extend(
                    statement
                        .op
                        .operands()
                        .into_iter()
                        .map(|operand| survey.source(operand)),
                );
            }
            _ => reads.extend(&piece.reads),
        }
    }
    let mut counts = BTreeMap::new();
    for var in reads {
        *counts.entry(var).or_default() += 1;
    }
    counts
}

/// What has been found of the values so far.
struct Known<'a> {
    draft: &'a Draft,
    survey: &'a Survey,
    reads: BTreeMap<Var, usize>,
    free: BTreeSet<Var>,
    /// Those that are not free, but can be made zero.
    zeroable: BTreeSet<Var>,
}

impl Known<'_> {
    fn scalar(&self, var: Var) -> Scalar {
        self.draft.program[var].ty.scalar
    }

    fn is_read_once(&self, operand: Var) -> bool {
        Check::HandleIsReadOnce.passes(self.reads[&self.survey.source(operand)] == 1)
    }

    fn is_handle(&self, operand: Var) -> bool {
        // An honest bid holds only real parties, which are few of all the words.
        let is_party = self.scalar(operand) == Scalar::Party;
        !is_party && self.free.contains(&self.survey.source(operand)) && self.is_read_once(operand)
    }

    fn can_be_zero(&self, operand: Var) -> bool {
        let is_zeroable = self.zeroable.contains(&self.survey.source(operand));
        self.is_handle(operand) || (is_zeroable && self.is_read_once(operand))
    }

    /// Whether the sender can give it every result, whatever the operands are that it does not
    /// control.
    fn is_onto(&self, statement: &Statement) -> bool {
        let scalar = self.scalar(statement.results[0]);
        // A computed party could be taken for a sender.
        if scalar == Scalar::Party {
            return false;
        }
        match statement.op {
            Op::Claim(_) => true,
            Op::Not(value) => self.is_handle(value),
            Op::Cast(value) => self.is_handle(value) && scalar.bits() <= self.scalar(value).bits(),
            Op::Binary(binary, left, right) => self.is_binary_onto(binary, left, right),
            Op::Equal(left, right) => self.is_handle(left) || self.is_handle(right),
            // One side would not do: nothing is less than zero.
            Op::Less(ref pairs) => pairs
                .first()
                .is_some_and(|&(left, right)| self.is_handle(left) && self.is_handle(right)),
            Op::Select {
                condition,
                then,
                otherwise,
            } => {
                [condition, then, otherwise]
                    .into_iter()
                    .filter(|&operand| self.is_handle(operand))
                    .count()
                    >= 2
            }
            _ => false,
        }
    }

    fn is_binary_onto(&self, binary: Binary, left: Var, right: Var) -> bool {
        let passes_left = self.is_handle(left) && self.can_be_zero(right);
        let passes_right = self.can_be_zero(left) && self.is_handle(right);
        match binary {
            // These can be solved for either operand.
            Binary::Add | Binary::Subtract | Binary::Xor => {
                self.is_handle(left) || self.is_handle(right)
            }
            // A zero on either side lets the other through.
            Binary::SaturatingAdd | Binary::Or => passes_left || passes_right,
            // A zero on the right does.
            Binary::SaturatingSubtract
            | Binary::Remainder
            | Binary::ShiftLeft
            | Binary::ShiftRight => passes_left,
            // These need a one, or all ones, on the right.
            Binary::Multiply | Binary::SaturatingMultiply | Binary::Divide | Binary::And => {
                self.is_handle(left) && self.is_handle(right)
            }
        }
    }

    fn can_give_zero(&self, op: &Op) -> bool {
        match *op {
            Op::Cast(value) => self.can_be_zero(value),
            Op::Binary(
                Binary::Multiply | Binary::SaturatingMultiply | Binary::And,
                left,
                right,
            ) => self.can_be_zero(left) || self.can_be_zero(right),
            // Every operator gives zero for two zeros.
            Op::Binary(_, left, right) => self.can_be_zero(left) && self.can_be_zero(right),
            _ => false,
        }
    }
}
