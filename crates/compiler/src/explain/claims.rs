//! The values that are taken at a bidder's word: those `claimed` ones that a sender really computes.

use super::Lines;
use crate::{Compiled, choreography::givers_name};
use bulkhead_language::{Source, ir::Op};
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Debug, Clone, Serialize)]
pub struct Claim {
    pub line: usize,
    /// The input whose sender is believed.
    pub input: String,
    /// As the source has it.
    pub expression: String,
    /// In plain words.
    pub text: String,
}

pub fn report(compiled: &Compiled, source: Source) -> Vec<Claim> {
    let interface = compiled.interface();
    let lines = Lines::of(source);
    let mut seen = BTreeSet::new();
    let mut claims = Vec::new();
    for (input, sender) in compiled.givers.iter().enumerate() {
        for statement in &sender.statements {
            let span = compiled.program.authored(statement.site);
            // A claimed record is one statement for each of its fields.
            if !matches!(statement.op, Op::Claim(_)) || !seen.insert((input, span)) {
                continue;
            }
            let written = source.text.get(span.start as usize..span.end as usize).unwrap_or("claimed(..)");
            let expression = written.split_whitespace().collect::<Vec<_>>().join(" ");
            let name = &interface.inputs[input].name;
            let text = format!(
                "`{expression}` is taken at the word of whoever sends `{name}` ({}). Nobody checks how it was \
                 worked out, so a dishonest sender can put any value of its type in its place.",
                givers_name(interface, input)
            );
            claims.push(Claim { line: lines.line(span), input: name.clone(), expression, text });
        }
    }
    claims
}
