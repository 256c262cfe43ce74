//! An abort takes back an auction's changes to state, and cannot take back what it has released.
//!
//! A rule may meter what it tells of secret state, by a balance or a count of tries. A party that
//! gets its answer and then aborts would ask for nothing, round after round. So where state
//! changes, nothing that follows from secret state may be disclosed before an abort.

use super::{Labels, parties::parameter_role, reach::Reach};
use crate::rewrite;
use bulkhead_language::{
    Diagnostic,
    interface::{Interface, SenderRole},
    ir::{Op, Program, Statement, Var},
};

/// The first release whose charge an abort can take back.
pub fn check(program: &Program, labels: &Labels) -> Option<Diagnostic> {
    let changed = &program.state[first_changed(program)?].name;
    let secrets = recalls(program).filter(|(state, _)| !labels.of_state(*state).is_public());
    let from_secrets = Reach::of(program, rewrite::dependencies).onward(secrets.map(|it| it.1));
    let backward = Reach::of(program, |statement| {
        let flows = rewrite::dependencies(statement).into_iter();
        flows.map(|(from, to)| (to, from)).collect()
    });

    let mut of_earlier_stage: Option<&Statement> = None;
    for (stage, statements) in program.stages.iter().enumerate() {
        if let Some(release) = of_earlier_stage
            && can_abort_by_equivocation(&program.interface, stage)
        {
            let name = &program.interface.stages[stage];
            return Some(refusal(program, release, changed).note(format!(
                "a party can abort by equivocating in the stage `{name}`. Without `abort if`, it would just lose its bids there"
            )));
        }
        let mut releases = Vec::new();
        for statement in statements {
            statement.visit(&mut |inner| {
                if matches!(inner.op, Op::Declassify { .. })
                    && from_secrets.contains(&inner.results[0])
                {
                    releases.push(inner);
                }
            });
            if !matches!(statement.op, Op::Abort { .. }) {
                continue;
            }
            // This stage gives no outputs, but the operators have opened what is public. If the
            // abort follows from that, the author means it as the answer.
            let causes = backward.onward(statement.op.operands());
            let opened = releases.iter().copied().find(|release| {
                let result = release.results[0];
                labels.of(result).is_public() && !causes.contains(&result)
            });
            if let Some(release) = of_earlier_stage.or(opened) {
                let abort = program.authored(statement.site);
                return Some(refusal(program, release, changed).related(abort, "this comes later"));
            }
        }
        of_earlier_stage = of_earlier_stage.or(releases.first().copied());
    }
    None
}

/// Each scalar of state, with the variable that holds it at the start.
fn recalls(program: &Program) -> impl Iterator<Item = (usize, Var)> {
    let statements = program.stages.iter().flatten();
    statements.filter_map(|statement| match statement.op {
        Op::Recall(state) => Some((state, statement.results[0])),
        _ => None,
    })
}

/// The first scalar of state that may be left otherwise than it was found.
fn first_changed(program: &Program) -> Option<usize> {
    let mut copy_of = vec![None; program.variables.len()];
    for Statement { results, op, .. } in program.stages.iter().flatten() {
        match *op {
            Op::Recall(state) => copy_of[results[0].index()] = Some(state),
            Op::Annotate { value, .. } => copy_of[results[0].index()] = copy_of[value.index()],
            Op::Keep { state, value } if copy_of[value.index()] != Some(state) => {
                return Some(state);
            }
            _ => {}
        }
    }
    None
}

fn can_abort_by_equivocation(interface: &Interface, stage: usize) -> bool {
    let role = |sender: &SenderRole| match *sender {
        SenderRole::Role(role) => Some(role),
        SenderRole::Parameter(word) => parameter_role(interface, word),
    };
    let may_abort = |sender: &SenderRole| {
        let mut named = interface.equivocation_aborts.iter();
        named.any(|it| role(it).zip(role(sender)).is_none_or(|(a, b)| a == b))
    };
    // To equivocate on a group's input aborts nothing.
    let mut inputs = interface.inputs.iter().filter(|input| !input.of_group);
    inputs.any(|input| usize::from(input.stage) == stage && input.senders.iter().any(may_abort))
}

fn refusal(program: &Program, release: &Statement, changed: &str) -> Diagnostic {
    Diagnostic::new(
        "undone-state",
        program.authored(release.site),
        format!("an abort would take back the change to `{changed}`, and not this release"),
    )
    .here("a party could ask this of the secret state again and again, and leave no trace there")
    .help("release it after the last abort")
}
