//! What is released to `operators` reaches everyone only by another `declassify`.
//!
//! One cheating operator could tell everyone, so all other checks take such a value as public. But honest
//! operators tell nobody, and a rule must not do so by a slip.

use super::reach::Reach;
use crate::rewrite;
use bulkhead_language::{
    Diagnostic, Span,
    ir::{Label, Op, Program, Statement, Var},
};
use std::collections::{BTreeMap, BTreeSet};

/// All that follows from what only the operators may read, and has not been released to all since.
pub fn followers(program: &Program) -> BTreeSet<Var> {
    let (sources, reach) = trace(program);
    reach.onward(sources.into_iter().map(|(var, _)| var))
}

/// The variables that a label gives to the operators alone, each with that label, and what follows from what.
fn trace(program: &Program) -> (Vec<(Var, Span)>, Reach) {
    let mut sources = Vec::new();
    let mut recalls = BTreeMap::<usize, Vec<Var>>::new();
    program.visit(|statement| {
        if let Op::Recall(state) = statement.op {
            recalls.entry(state).or_default().extend(&statement.results);
        }
        let read = label_of(&statement.op).and_then(|it| it.read.as_ref());
        if let Some(clause) = read.filter(|it| it.who.is_public_through_operators()) {
            // Who has sent an input is not among what its label protects.
            let skipped = 2 * usize::from(matches!(statement.op, Op::Input { .. }));
            sources.extend(
                statement.results[skipped..]
                    .iter()
                    .map(|it| (*it, clause.span)),
            );
        }
    });
    (
        sources,
        Reach::of(program, |statement| flows(statement, &recalls)),
    )
}

/// The first output to all, or abort, that shows something which only the operators may read.
pub fn check(program: &Program) -> Option<Diagnostic> {
    let (sources, reach) = trace(program);
    let reached = reach.onward(sources.iter().map(|(var, _)| *var));
    let mut first = None;
    program.visit(|statement| {
        let here = match statement.op {
            Op::Output { output, .. } if program.interface.outputs[output].is_public() => {
                "this output goes to all"
            }
            Op::Abort { .. } => "an abort is shown to every party that reads the result",
            _ => return,
        };
        let mut shown = statement.op.operands().into_iter();
        if let Some(var) = shown.find(|it| reached.contains(it)) {
            first.get_or_insert((statement.site, here, var));
        }
    });
    let (site, here, var) = first?;
    let (_, label) = sources
        .iter()
        .find(|(it, _)| reach.onward([*it]).contains(&var))?;
    let error = Diagnostic::new(
        "operators-only",
        program.authored(site),
        "parties would learn what only the operators may read",
    )
    .here(here)
    .related(*label, "it follows from this")
    .help("send it only to those whom it concerns, as in `output winner to shipper | winner;`")
    .help("or `declassify` it to {read: all} first. That lets every rival learn it");
    Some(error)
}

fn label_of(op: &Op) -> Option<&Label> {
    match op {
        Op::Input { label, .. } | Op::Annotate { label, .. } => Some(label),
        Op::Declassify { to, .. } | Op::Endorse { to, .. } => Some(to),
        _ => None,
    }
}

fn flows(statement: &Statement, recalls: &BTreeMap<usize, Vec<Var>>) -> Vec<(Var, Var)> {
    match &statement.op {
        Op::Declassify { to, .. } if to.read.as_ref().is_some_and(|it| it.who.is_everyone()) => {
            Vec::new()
        }
        Op::Keep { state, value } => {
            let later = recalls.get(state).into_iter().flatten();
            later.map(|recalled| (*value, *recalled)).collect()
        }
        _ => rewrite::dependencies(statement),
    }
}
