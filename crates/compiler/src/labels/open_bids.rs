//! An input that all may read is *open*: it travels in the clear, and operators see it before the close.
//!
//! The central program takes a stage's bids at one stroke, as if all were sealed. With open bids, an operator's
//! friend can send last, and fit its bid to the others: undercut the best by a cent, or decide a sum that was meant
//! as a lot. So a plain `endorse` is refused for open bids that *meet* another party's open bids of the same stage
//! in one value. The author seals them, or accepts them as open with `endorse .. to {read: all, trust: all}`.
//!
//! One party's open input beside sealed bids meets no rival. It is an announcement, which the others may see.

use super::{Labels, reach::Reach};
use crate::rewrite;
use bulkhead_language::{
    Diagnostic, Span,
    interface::{Giver, Interface},
    ir::{Op, Program, Statement, Var},
};
use std::collections::BTreeSet;

struct OpenInput {
    input: usize,
    span: Span,
    /// Its columns, and all that follows from them.
    reached: BTreeSet<Var>,
}

/// One error for each open input that is endorsed as if it were sealed.
pub fn check(program: &Program, labels: &Labels) -> Vec<Diagnostic> {
    let mut inputs =
        program.stages.iter().flatten().filter(|statement| is_open(labels, statement)).peekable();
    if inputs.peek().is_none() {
        return Vec::new();
    }
    let reach = Reach::of(program, |statement| foreseeable_flows(labels, statement));
    let mut open = Vec::new();
    for statement in inputs {
        let Op::Input { input, .. } = statement.op else { continue };
        let reached = reach.onward(statement.results[2..].iter().copied());
        open.push(OpenInput { input, span: program.authored(statement.site), reached });
    }

    let mut errors = Vec::new();
    for own in &open {
        let met = reach.onward(meetings(program, own, &open));
        let mut endorsements = Vec::new();
        program.visit(|statement| {
            if matches!(statement.op, Op::Endorse { .. }) && own.reached.contains(&statement.results[0]) {
                endorsements.push(statement);
            }
        });
        let endorsed = reach.onward(endorsements.iter().map(|statement| statement.results[0]));
        if !endorsed.is_disjoint(&met) {
            errors.push(refusal(program, own, program.authored(endorsements[0].site)));
        }
    }
    errors
}

fn is_open(labels: &Labels, statement: &Statement) -> bool {
    matches!(statement.op, Op::Input { .. }) && labels.of(statement.results[2]).is_public()
}

/// The flows along which the last sender can aim, and that the author has not accepted.
fn foreseeable_flows(labels: &Labels, statement: &Statement) -> Vec<(Var, Var)> {
    match &statement.op {
        // A `read` clause cannot add readers here, so this one says that the author knows the value to be open.
        Op::Endorse { to, .. } if to.read.is_some() && labels.of(statement.results[0]).is_public() => {
            Vec::new()
        }
        // What a secret had a part in cannot be worked out before the close.
        Op::Declassify { value, .. } if !labels.of(*value).is_public() => Vec::new(),
        // Choosing a group is like choosing an auction to bid in, which everyone sees in any case.
        Op::Group { lists, .. } => lists.iter().copied().zip(statement.results.iter().copied()).collect(),
        _ => rewrite::dependencies(statement),
    }
}

/// The values in which a bid for this input meets an open bid of another party, for the same close.
fn meetings(program: &Program, own: &OpenInput, open: &[OpenInput]) -> Vec<Var> {
    let interface = &program.interface;
    let mut meetings = Vec::new();
    for other in open {
        if other.input != own.input && are_rivals(interface, own.input, other.input) {
            meetings.extend(own.reached.intersection(&other.reached));
        }
    }
    if are_rivals(interface, own.input, own.input) {
        program.visit(|statement| {
            let is_across_rows = match &statement.op {
                Op::Reduce { .. } | Op::Scan { .. } | Op::Loop { .. } | Op::Index { .. } => true,
                Op::Sort { keys, .. } => keys.iter().any(|key| own.reached.contains(key)),
                _ => false,
            };
            if is_across_rows {
                meetings.extend(statement.results.iter().filter(|result| own.reached.contains(result)));
            }
        });
    }
    meetings
}

/// Whether two different parties can bid for these inputs before one close.
fn are_rivals(interface: &Interface, one: usize, other: usize) -> bool {
    let one = &interface.inputs[one];
    let other = &interface.inputs[other];
    let is_one_party = match one.givers[..] {
        [Giver::Parameter(_)] => true,
        [Giver::Role(role)] => !interface.roles[usize::from(role)].family,
        _ => false,
    };
    one.stage == other.stage && !(is_one_party && one.givers == other.givers)
}

fn refusal(program: &Program, own: &OpenInput, at: Span) -> Diagnostic {
    let name = &program.interface.inputs[own.input].name;
    Diagnostic::new("open-endorse", at, format!("`{name}` is endorsed as if it were sealed"))
        .here("whoever sends last can fit its bid to the others")
        .related(own.span, "this travels in the clear, so operators read it before the close")
        .help(
            "seal it with `read: sender`, and `declassify` it after the `endorse`. \
               That lets everyone read it after the close, and nobody before",
        )
        .note(
            "if bidders are meant to see each other's bids, say so: `endorse` it to {read: all, trust: all}. \
             That lets an operator's friend send last, and decide the outcome",
        )
}
