//! The number of a posted auction is not a fair lot.
//!
//! Numbers follow from which postings were saved, so a poster shifts those after its own by posting
//! once more. That leaves two things as they were: which rows belong to an auction, and which of
//! two auctions comes first. So a rule may carry numbers around, compare them with each other, and
//! deal rows by them. Whatever else it works out from one may be shown, and must decide nothing.
//!
//! An `endorse` of the number itself lifts this. One of a value that was worked out from it does
//! not, or the `endorse` that a rule needs for its bids would hide the mistake.

use super::reach::Reach;
use crate::rewrite;
use bulkhead_language::{
    Diagnostic,
    ir::{Op, Program, Statement, Var},
};
use std::collections::BTreeSet;

/// The first decision that a poster can steer by shifting the auction's number.
pub fn check(program: &Program) -> Option<Diagnostic> {
    program.interface.poster?;
    let shifted = Reach::of(program, rewrite::dependencies).onward(shifted_values(program));
    let mut first = None;
    program.visit(|statement| {
        if deciders(&statement.op)
            .iter()
            .any(|it| shifted.contains(it))
        {
            first.get_or_insert(statement.site);
        }
    });
    let error = Diagnostic::new(
        "steered-order",
        program.authored(first?),
        "a poster can steer this by shifting the auction's number",
    )
    .here("this is decided by `auction`, which changes when somebody posts one more")
    .help("draw a lot in its place: `let lot = declassify random(u32) to {read: all};`")
    .help(
        "or `endorse` it: `let auction = endorse auction to {trust: all};`. \
         That lets the posters, and the operator that seals last, choose the number",
    );
    Some(error)
}

/// The values that first take something from a number which a shift would change.
fn shifted_values(program: &Program) -> BTreeSet<Var> {
    let mut numbers = Vec::new();
    let mut others = Vec::new();
    program.visit(|statement| match statement.op {
        Op::Auction => numbers.extend(&statement.results),
        // It fills the place of a row that is absent.
        Op::Constant(0) => {}
        _ if is_move(&statement.op) => {}
        _ => others.extend(&statement.results),
    });
    let moves = Reach::of(program, moves);
    let numbers = moves.onward(numbers);
    let others = moves.onward(others);

    // A variable that holds a number in some rows and something else in others compares the two.
    let mut shifted = &numbers & &others;
    program.visit(|Statement { results, op, .. }| match op {
        Op::Equal(left, right) if numbers.contains(left) != numbers.contains(right) => {
            shifted.extend(results);
        }
        Op::Less(pairs) => {
            let is_mixed = |(left, right): &_| numbers.contains(left) != numbers.contains(right);
            if pairs.iter().any(is_mixed) {
                shifted.extend(results);
            }
        }
        Op::Index { index, .. } | Op::Range(index) if numbers.contains(index) => {
            shifted.insert(*index);
        }
        Op::Not(_) | Op::Binary(..) | Op::Cast(_) | Op::Reach { .. }
            if op.operands().iter().any(|it| numbers.contains(it)) =>
        {
            shifted.extend(results);
        }
        _ => {}
    });
    shifted
}

/// Whether its results only hold values that were there before.
fn is_move(op: &Op) -> bool {
    op.body().is_some()
        || matches!(
            op,
            Op::Select { .. }
                | Op::List(_)
                | Op::Index { .. }
                | Op::Flatten(_)
                | Op::Sort { .. }
                | Op::Group { .. }
                | Op::Annotate { .. }
                | Op::Declassify { .. }
                | Op::Claim(_)
                | Op::Gather(_)
                | Op::Deal { .. }
        )
}

/// Each variable with one that it may be copied to.
fn moves(statement @ Statement { results, op, .. }: &Statement) -> Vec<(Var, Var)> {
    let sources = match op {
        Op::Sort { lists, .. } | Op::Group { lists, .. } => {
            return lists.iter().copied().zip(results.clone()).collect();
        }
        Op::Select {
            then, otherwise, ..
        } => vec![*then, *otherwise],
        Op::Index { list, .. } | Op::Deal { list, .. } => vec![*list],
        Op::Declassify { value, .. } => vec![*value],
        _ if is_move(op) => return rewrite::dependencies(statement),
        _ => Vec::new(),
    };
    sources.into_iter().map(|from| (from, results[0])).collect()
}

/// The operands that order rows, pick among values, or say whether and for whom something happens.
fn deciders(op: &Op) -> Vec<Var> {
    match op {
        Op::Sort { keys, .. } | Op::Group { keys, .. } => keys.clone(),
        Op::Select { condition: var, .. }
        | Op::Index { index: var, .. }
        | Op::Range(var)
        | Op::Deal { numbers: var, .. }
        // State would carry it to where this check cannot follow.
        | Op::Keep { value: var, .. } => vec![*var],
        Op::Declassify { when, .. } => Vec::from_iter(*when),
        Op::Output { to, when, .. } => to.iter().chain(when).copied().collect(),
        Op::Reach { .. } | Op::Abort { .. } => op.operands(),
        _ => Vec::new(),
    }
}
