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
    scalar::Scalar,
};
use std::{cell::LazyCell, collections::BTreeSet};

/// The first release whose charge an abort can take back.
pub fn check(program: &Program, labels: &Labels) -> Option<Diagnostic> {
    let changed = &program.state[changes(program).next()?.0].name;
    let secrets = recalls(program).filter(|(state, _)| !labels.of_state(*state).is_public());
    let from_secrets = Reach::of(program, rewrite::dependencies).onward(secrets.map(|it| it.1));
    let backward = Reach::of(program, |statement| {
        let flows = rewrite::dependencies(statement).into_iter();
        flows.map(|(from, to)| (to, from)).collect()
    });

    let versions = LazyCell::new(|| Versions::of_each_state(program));
    let mut defined = BTreeSet::new();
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
                defined.extend(&inner.results);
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
            // abort follows from that and nothing is charged yet, the author gives it as a free answer.
            let mut free_answers = BTreeSet::new();
            if !releases.is_empty() && versions.iter().all(|it| it.are_all_after(&defined)) {
                free_answers = backward.onward(statement.op.operands());
            }
            let opened = releases.iter().copied().find(|release| {
                let result = release.results[0];
                labels.of(result).is_public() && !free_answers.contains(&result)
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

/// For each variable, the scalar of state that it holds just as that was found.
fn copies(program: &Program) -> Vec<Option<usize>> {
    let mut copy_of = vec![None; program.variables.len()];
    for Statement { results, op, .. } in program.stages.iter().flatten() {
        match *op {
            Op::Recall(state) => copy_of[results[0].index()] = Some(state),
            Op::Annotate { value, .. } => copy_of[results[0].index()] = copy_of[value.index()],
            _ => {}
        }
    }
    copy_of
}

/// Each scalar of state that may be left otherwise than it was found, with what is left.
fn changes(program: &Program) -> impl Iterator<Item = (usize, Var)> {
    let copy_of = copies(program);
    let statements = program.stages.iter().flatten();
    statements.filter_map(move |statement| match statement.op {
        Op::Keep { state, value } if copy_of[value.index()] != Some(state) => Some((state, value)),
        _ => None,
    })
}

/// The values through which a scalar of state may pass, from the one found to the one left.
struct Versions(BTreeSet<Var>);

impl Versions {
    fn of_each_state(program: &Program) -> Vec<Self> {
        // A comparison of a balance is no new balance, though it may decide on one.
        let flows = |statement: &Statement| {
            let is_flag = |var: Var| program[var].ty.scalar == Scalar::Bool;
            let flows = rewrite::dependencies(statement).into_iter();
            flows.filter(move |&(from, to)| is_flag(from) == is_flag(to))
        };
        let forward = Reach::of(program, |it| flows(it).collect());
        let backward = Reach::of(program, |it| {
            flows(it).map(|(from, to)| (to, from)).collect()
        });
        let copy_of = copies(program);
        let versions = |(state, left)| {
            let found = recalls(program).filter(|it| it.0 == state).map(|it| it.1);
            let mut between = &forward.onward(found) & &backward.onward([left]);
            between.retain(|var| copy_of[var.index()] != Some(state));
            Self(between)
        };
        changes(program).map(versions).collect()
    }

    /// State that is simply overwritten has no versions, and nothing shows when that happens.
    fn are_all_after(&self, defined: &BTreeSet<Var>) -> bool {
        !self.0.is_empty() && self.0.is_disjoint(defined)
    }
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
