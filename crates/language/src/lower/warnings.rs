//! What is allowed, but is probably a mistake. A warning never changes what is compiled.

use super::{prune::needed_by, wrapping::wrapping};
use crate::{
    Diagnostic, ERRORS_MAX, Span,
    ir::{Op, Program},
};
use std::collections::BTreeMap;

/// The warnings for a lowered program, in the order of its source.
pub fn warnings(program: &Program) -> Vec<Diagnostic> {
    let mut warnings = Vec::new();
    // Each kind counts as a use of the other, so `declassify (endorse ..)` gets only one warning.
    let releases = unused(
        program,
        |op| matches!(op, Op::Declassify { .. }),
        |op| has_effect(op) || matches!(op, Op::Endorse { .. }),
    );
    for span in releases {
        let warning = Diagnostic::warning(
            "unused-declassify",
            span,
            "this is declassified, but never used",
        );
        warnings.push(
            warning
                .note("it lets its readers learn a value that no output, abort or state depends on")
                .help("remove the `declassify`, or use its result: the original stays secret"),
        );
    }
    let endorsements = unused(
        program,
        |op| matches!(op, Op::Endorse { .. }),
        |op| has_effect(op) || matches!(op, Op::Declassify { .. }),
    );
    for span in endorsements {
        let warning =
            Diagnostic::warning("unused-endorse", span, "this is endorsed, but never used");
        warnings.push(
            warning.help("remove the `endorse`, or use its result: the original gains no trust"),
        );
    }
    for (span, (binary, scalar)) in wrapping(program) {
        let symbol = binary.symbol();
        let message = format!("a large bid can make this `{symbol}` wrap around");
        warnings.push(
            Diagnostic::warning("wraps", span, message)
                .note(format!(
                    "a bid may hold any value of its type, and the result is a `{scalar}`"
                ))
                .help(format!(
                    "widen the operands with `as`, or write `{symbol}|`, which saturates"
                )),
        );
    }
    warnings.sort_by_key(|warning| warning.primary.span);
    warnings.truncate(ERRORS_MAX);
    warnings
}

fn has_effect(op: &Op) -> bool {
    matches!(op, Op::Output { .. } | Op::Abort { .. } | Op::Keep { .. })
}

/// The places in the author's source whose operations of one kind no goal needs. One place becomes
/// a statement for each scalar and each call, and it is used if any of those is.
fn unused(program: &Program, is_of_kind: fn(&Op) -> bool, is_goal: fn(&Op) -> bool) -> Vec<Span> {
    let needed = needed_by(program, is_goal);
    let mut places = BTreeMap::new();
    program.visit(|statement| {
        if is_of_kind(&statement.op) {
            let span = program.sites[statement.site.0 as usize].span;
            let is_used = places.entry(span).or_insert(false);
            *is_used |= needed[statement.results[0].index()];
        }
    });
    places.retain(|span, is_used| span.is_authored() && !*is_used);
    places.into_keys().collect()
}
