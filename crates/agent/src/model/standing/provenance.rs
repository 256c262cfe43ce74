//! Whose bids can make a winner, by a data-flow analysis of the rule.
//!
//! No operation makes a party of anything else. So a party in an output has been copied there from a parameter, from
//! state or from a bid. An input whose parties are only ever compared can limit what other bids win, but wins nothing.

use bulkhead_language::{
    ir::{Op, Program, Statement, Var},
    scalar::Scalar,
};
use std::collections::{BTreeMap, BTreeSet};

/// The outputs that can name a party, or go to it, just because it has given this input.
pub fn outputs_naming_senders(program: &Program, input: usize) -> BTreeSet<&str> {
    let mut copied_to = BTreeMap::<Var, Vec<Var>>::new();
    let mut unvisited = Vec::<Var>::new();
    program.visit(|statement| {
        if matches!(statement.op, Op::Input { input: it, .. } if it == input) {
            unvisited.extend(&statement.results);
        }
        for (from, to) in copies(statement) {
            copied_to.entry(from).or_default().push(to);
        }
    });
    let mut reached = BTreeSet::new();
    while let Some(var) = unvisited.pop() {
        if program[var].ty.scalar == Scalar::Party && reached.insert(var) {
            unvisited.extend(copied_to.get(&var).into_iter().flatten());
        }
    }
    let mut outputs = BTreeSet::new();
    program.visit(|Statement { op, .. }| {
        if let Op::Output { output, .. } = op
            && op.operands().iter().any(|it| reached.contains(it))
        {
            outputs.insert(program.interface.outputs[*output].name.as_str());
        }
    });
    outputs
}

/// Each pair of variables of which the second may get a value of the first.
fn copies(Statement { op, results, .. }: &Statement) -> Vec<(Var, Var)> {
    let mut pairs = Vec::new();
    // A body that combines two rows has each column twice among its parameters.
    let mut by_column = |from: &[Var], to: &[Var]| {
        pairs.extend(from.iter().copied().cycle().zip(to.iter().copied()));
    };
    match op {
        Op::Sort { lists, .. } | Op::Group { lists, .. } => by_column(lists, results),
        Op::Map { lists, body } => {
            by_column(lists, &body.parameters);
            by_column(&body.yields, results);
        }
        Op::Reduce { lists, body } | Op::Scan { lists, body } => {
            for from in [lists, &body.yields] {
                by_column(from, &body.parameters);
                by_column(from, results);
            }
        }
        Op::Loop {
            lists,
            initial,
            body,
        } => {
            let (carried, row) = body.parameters.split_at(initial.len());
            by_column(lists, row);
            for from in [initial, &body.yields] {
                by_column(from, carried);
                by_column(from, results);
            }
        }
        _ => {
            for operand in op.operands() {
                by_column(&[operand], results);
            }
        }
    }
    pairs
}
