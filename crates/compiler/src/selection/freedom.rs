//! Which computed values a sender may send, although nobody checks how it came by them.
//!
//! A dishonest client can send any bits. That gains it nothing if all that it sends, taken together, is what some
//! honest bid gives: the function from a bid to what is sent must be *onto*. A value is called *free* here if an
//! honest sender can make it anything, whatever it has made of the values before it.
//!
//! - A field of the bid is free. The sender and the slot are not.
//! - A `claimed` value is free, because the author says so.
//! - An operation's result is free if it has *handles* that take it through every value of its type. A handle is
//!   a free operand that nothing else reads, so it can be set for this result's sake and no other value changes.
//!
//! To find the honest bid behind some bits, go through the sent values in order and set the handles of each.

use super::{Check, Draft, survey::Survey};
use bulkhead_language::{
    ir::{Op, Statement, Var},
    scalar::{Binary, Scalar},
};
use std::collections::{BTreeMap, BTreeSet};

pub fn free_values(draft: &Draft, survey: &Survey) -> BTreeSet<Var> {
    let reads = count_reads(survey);
    let mut free = BTreeSet::new();
    for piece in &survey.pieces {
        let result = piece.results[0];
        if piece.input.is_none() || survey.is_header(result) {
            continue;
        }
        let is_handle = |operand: Var| {
            let source = survey.source(operand);
            // An honest bid holds only real parties, which are few of all the words.
            let is_party = draft.program[operand].ty.scalar == Scalar::Party;
            !is_party && free.contains(&source) && Check::HandleIsReadOnce.passes(reads[&source] == 1)
        };
        let is_free = match &piece.statement {
            None => true,
            Some(statement) => is_onto(draft, statement, is_handle),
        };
        if is_free {
            free.insert(result);
        }
    }
    free
}

/// How often each value is read. All that the committee does with a value counts as one more.
fn count_reads(survey: &Survey) -> BTreeMap<Var, usize> {
    let mut reads: Vec<Var> = survey.needed.iter().copied().collect();
    for piece in &survey.pieces {
        match &piece.statement {
            // `piece.reads` has each variable once, and `x + x` must count twice.
            Some(statement) if statement.op.body().is_none() => {
                reads.extend(statement.op.operands().into_iter().map(|operand| survey.source(operand)));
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

/// Whether the handles among its operands can give it every result, whatever the other operands are.
fn is_onto(draft: &Draft, statement: &Statement, is_handle: impl Fn(Var) -> bool) -> bool {
    let scalar = draft.program[statement.results[0]].ty.scalar;
    // A computed party could be taken for a sender.
    if scalar == Scalar::Party {
        return false;
    }
    match &statement.op {
        Op::Claim(_) => true,
        Op::Not(value) => is_handle(*value),
        Op::Cast(value) => is_handle(*value) && scalar.bits() <= draft.program[*value].ty.scalar.bits(),
        // These can be solved for either operand.
        Op::Binary(Binary::Add | Binary::Subtract | Binary::Xor, left, right) => {
            is_handle(*left) || is_handle(*right)
        }
        // Each of the others gives its left operand for some right one: `x * 1`, `x % 0`, `x << 0`.
        Op::Binary(_, left, right) => is_handle(*left) && is_handle(*right),
        Op::Equal(left, right) => is_handle(*left) || is_handle(*right),
        // One side would not do: nothing is less than zero.
        Op::Less(pairs) => pairs.first().is_some_and(|&(left, right)| is_handle(left) && is_handle(right)),
        Op::Select { condition, then, otherwise } => {
            [condition, then, otherwise].into_iter().filter(|&&operand| is_handle(operand)).count() >= 2
        }
        _ => false,
    }
}
