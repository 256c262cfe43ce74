//! Whether a party has bid is public, and the labels take it as trusted. Yet it is that party's
//! choice, as its bid is, so it could pick which of another's secrets is released.
//!
//! An `endorse` of an input accepts both choices. If nothing of an input is endorsed, then who has
//! sent it must have no say in the release of anybody else's secret.

use super::{
    Labels,
    open_bids::{have_one_sender, length_flows},
    reach::Reach,
};
use crate::rewrite;
use bulkhead_language::{
    Diagnostic,
    ir::{Op, Program, Statement, Var},
    scalar::Binary,
};
use std::collections::{BTreeMap, BTreeSet};

/// One error for each input that is never endorsed, and whose absence steers a release.
pub fn check(program: &Program, labels: &Labels) -> Vec<Diagnostic> {
    let mut endorsed = BTreeSet::new();
    let mut releases = Vec::new();
    program.visit(|statement| match statement.op {
        Op::Endorse { value, .. } => drop(endorsed.insert(value)),
        Op::Declassify { value, .. } => releases.push((value, statement)),
        _ => {}
    });
    let values = Reach::of(program, rewrite::dependencies);
    let steering = Reach::of(program, steering_flows);
    let lengths = Reach::of(program, |statement| {
        let mut flows = steering_flows(statement);
        flows.retain(|&(from, to)| program[from].ty.depth > 0 && program[to].ty.depth > 0);
        flows
    });
    let secrecy = Reach::of(program, |statement| {
        let mut flows = rewrite::dependencies(statement);
        flows.retain(|&(from, to)| !labels.of(from).is_public() && !labels.of(to).is_public());
        flows
    });

    let harmless = facts_of_any_group(program);

    let mut errors = Vec::new();
    for declaration in program.stages.iter().flatten() {
        let Op::Input { input, .. } = declaration.op else {
            continue;
        };
        let columns = declaration.results[2..].iter().copied();
        if !values.onward(columns.clone()).is_disjoint(&endorsed) {
            continue;
        }
        let sized = lengths.onward(declaration.results.iter().copied());
        // Whether a single input is given, or the slots of a list.
        let mut choices = vec![declaration.results[1]];
        program.visit(|statement| {
            if !statement.results.iter().any(|it| harmless.contains(it)) {
                choices.extend(summaries(statement, &sized));
            }
            choices.extend(public_releases_by_row(statement, labels, &sized));
        });
        let steered = steering.onward(choices);
        let foreign = secrecy.onward(sources_of_others(program, input));
        // One sender's rows meet the other senders only outside a body.
        let mut steered_by_rivals = BTreeSet::new();
        if !have_one_sender(&program.interface, input, input) {
            let outermost = program.stages.iter().flatten();
            steered_by_rivals =
                steering.onward(outermost.flat_map(|it| summaries(it, &sized)).copied());
        }
        let own = secrecy.onward(columns);
        let is_steered = |secret: &Var, release: &Var| {
            (foreign.contains(secret) && steered.contains(release))
                || (own.contains(secret) && steered_by_rivals.contains(release))
        };
        let found = releases.iter().find(|(value, release)| {
            !labels.of(*value).is_public() && is_steered(value, &release.results[0])
        });
        errors.extend(found.map(|(_, release)| refusal(program, input, declaration, release)));
    }
    errors
}

/// The flows of values and of lengths, as far as an `endorse`.
fn steering_flows(statement: &Statement) -> Vec<(Var, Var)> {
    if matches!(statement.op, Op::Endorse { .. }) {
        return Vec::new();
    }
    [rewrite::dependencies(statement), length_flows(statement)].concat()
}

/// State, random numbers, and the other inputs that another party may have sent.
fn sources_of_others(program: &Program, own: usize) -> Vec<Var> {
    let mut sources = Vec::new();
    program.visit(|statement| match statement.op {
        Op::Input { input, .. }
            if input == own || have_one_sender(&program.interface, own, input) => {}
        Op::Input { .. } | Op::Recall(_) | Op::Random => sources.extend(&statement.results),
        _ => {}
    });
    sources
}

/// What `by_sender` and `group_by` read from a column that is the same in all rows of a group: its
/// key, and that it is not empty. A group always has a row, so neither tells how many it has.
fn facts_of_any_group(program: &Program) -> BTreeSet<Var> {
    let mut constants = BTreeMap::new();
    let mut uniform_lists = BTreeSet::new();
    let mut of_all_groups = BTreeSet::new();
    let mut of_one_group = BTreeSet::new();
    let mut facts = BTreeSet::new();
    program.visit(|Statement { results, op, .. }| match op {
        Op::Constant(word) => {
            constants.insert(results[0], *word);
        }
        Op::Map { body, .. } => {
            let columns = body.yields.iter().zip(results);
            uniform_lists.extend(
                columns
                    .filter(|(it, _)| constants.contains_key(it))
                    .map(|it| it.1)
                    .copied(),
            );
            let rows = rewrite::rows(op).filter(|(list, _)| of_all_groups.contains(list));
            of_one_group.extend(rows.map(|(_, row)| row));
        }
        Op::Group { keys, lists } => {
            for (list, &grouped) in lists.iter().zip(results) {
                if keys.contains(list) || uniform_lists.contains(list) {
                    of_all_groups.insert(grouped);
                }
            }
        }
        Op::Index { list, index }
            if of_one_group.contains(list) && constants.get(index) == Some(&0) =>
        {
            facts.extend(results);
        }
        Op::Reduce { lists, body } if lists.iter().all(|it| of_one_group.contains(it)) => {
            if let [
                Statement {
                    op: Op::Binary(Binary::Or, ..),
                    ..
                },
            ] = body.statements[..]
            {
                facts.extend(results);
            }
        }
        _ => {}
    });
    facts
}

/// Its results, if it reads across the rows of one of these lists, as a count does.
fn summaries<'a>(statement: &'a Statement, sized: &BTreeSet<Var>) -> &'a [Var] {
    let lists = match &statement.op {
        Op::Length(list) | Op::Index { list, .. } => std::slice::from_ref(list),
        Op::Reduce { lists, .. } | Op::Scan { lists, .. } | Op::Loop { lists, .. } => lists,
        reach @ Op::Reach { .. } => &reach.operands(),
        _ => return &[],
    };
    if lists.iter().any(|list| sized.contains(list)) {
        &statement.results
    } else {
        &[]
    }
}

/// What it shows to everyone once for each row of one of these lists, and so not at all without a row.
/// A private release for each row only answers those who ask.
fn public_releases_by_row(
    statement: &Statement,
    labels: &Labels,
    sized: &BTreeSet<Var>,
) -> Vec<Var> {
    let mut releases = Vec::new();
    if rewrite::rows(&statement.op).any(|(list, _)| sized.contains(&list)) {
        statement.visit(&mut |inner| {
            if matches!(inner.op, Op::Declassify { .. }) && labels.of(inner.results[0]).is_public()
            {
                releases.push(inner.results[0]);
            }
        });
    }
    releases
}

fn refusal(
    program: &Program,
    input: usize,
    declaration: &Statement,
    release: &Statement,
) -> Diagnostic {
    let name = &program.interface.inputs[input].name;
    Diagnostic::new(
        "steered-release",
        program.authored(release.site),
        format!("a party can steer this release by sending no `{name}`"),
    )
    .here("whether it has bid decides what this shows of another's secret")
    .related(program.authored(declaration.site), "this is never endorsed")
    .help(format!(
        "`endorse` it: `let {name} = endorse {name} to {{trust: all}};`. That lets its senders choose, by their bids and by their silence"
    ))
}
