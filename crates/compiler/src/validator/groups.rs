//! The committee's steps keep the auctions of a group in step, through all stages.

use super::{Flaw, Verdict};
use crate::choreography::{Action, Choreography, Location};
use bulkhead_language::ir::{Op, Program};

pub fn check(choreography: &Choreography) -> Verdict {
    if choreography.program.interface.group_key.is_none() {
        return Ok(());
    }
    let mut statements = Vec::new();
    let mut may_have_aborted = false;
    for step in choreography.stages.iter().flatten() {
        let (Location::Committee, Action::Run(statement)) = (step.at, &step.action) else {
            continue;
        };
        may_have_aborted |= matches!(statement.op, Op::Abort { .. });
        if may_have_aborted && matches!(statement.op, Op::Gather(_)) {
            return Err(Flaw::LateGather(statement.results[0]));
        }
        statements.push(statement.clone());
    }
    let committee = Program {
        stages: vec![statements],
        ..choreography.program.clone()
    };
    match committee.contested_state() {
        Some((state, _)) => Err(Flaw::ContestedState(state)),
        None => Ok(()),
    }
}
