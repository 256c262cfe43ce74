//! What may be `claimed`. Who sent a bid, and in which slot, is signed, and is never taken at the
//! sender's word.
//!
//! A claim that holds either would let a bidder act in a rival's name, so no claim may follow from
//! them at all.

use super::reach::Reach;
use crate::rewrite;
use bulkhead_language::{
    Diagnostic,
    ir::{Op, Program, Var},
    scalar::Scalar,
};

/// The first claim that is not allowed.
pub fn check(program: &Program) -> Option<Diagnostic> {
    let mut claims = Vec::new();
    let mut headers: Vec<Var> = Vec::new();
    program.visit(|statement| match statement.op {
        Op::Claim(value) => claims.push((value, statement.site)),
        Op::Input { .. } => headers.extend(&statement.results[..2]),
        _ => {}
    });
    if claims.is_empty() {
        return None;
    }
    // Whether a single bid was given says nothing of who gave it.
    headers.retain(|&var| program[var].ty.scalar != Scalar::Bool);
    let from_header = Reach::of(program, rewrite::dependencies).onward(headers);

    for (value, site) in claims {
        let (message, help) = if program[value].ty.scalar == Scalar::Party {
            (
                "a party cannot be claimed",
                "claim the other fields, and take `sender` from the bid itself",
            )
        } else if from_header.contains(&value) {
            (
                "what follows from a bid's sender or slot cannot be claimed",
                "claim what follows from the bid's fields, and apply the sender or the slot to that",
            )
        } else {
            continue;
        };
        let error = Diagnostic::new("claimed-sender", program.authored(site), message);
        return Some(
            error
                .here("a dishonest bidder could pass for another here")
                .help(help),
        );
    }
    None
}

/// Each claim that follows from an endorsed value, with its operand. Everyone has come to rely on
/// that value, so its sender has no more say in it, and the claim has no effect.
pub fn late_claims(program: &Program) -> Vec<(Var, Var)> {
    let mut claims = Vec::new();
    let mut endorsed = Vec::new();
    program.visit(|statement| match statement.op {
        Op::Claim(value) => claims.push((statement.results[0], value)),
        Op::Endorse { .. } => endorsed.push(statement.results[0]),
        _ => {}
    });
    if !claims.is_empty() {
        let from_endorsed = Reach::of(program, rewrite::dependencies).onward(endorsed);
        claims.retain(|(_, value)| from_endorsed.contains(value));
    }
    claims
}
