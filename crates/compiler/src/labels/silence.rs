//! Whether a party has bid is public, and the labels take it as trusted. Yet it is that party's
//! choice, as its bid is, so it could pick which of another's secrets is released.
//!
//! An `endorse` of an input accepts both choices. If nothing of an input is endorsed, then who has
//! sent it must have no say in the release of anybody else's secret.

use super::{
    Labels, idioms,
    open_bids::{have_one_sender, length_flows},
    reach::Reach,
};
use crate::rewrite;
use bulkhead_language::{
    Diagnostic,
    ir::{Op, Program, Statement, Var},
};
use std::collections::BTreeSet;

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
    let lengths = Lengths::of(program);
    let secrecy = Reach::of(program, |statement| {
        let mut flows = rewrite::dependencies(statement);
        flows.retain(|&(from, to)| !labels.of(from).is_public() && !labels.of(to).is_public());
        flows
    });

    let harmless = idioms::that_count_nothing(program);

    let mut errors = Vec::new();
    for declaration in program.stages.iter().flatten() {
        let Op::Input { input, .. } = declaration.op else {
            continue;
        };
        let columns = declaration.results[2..].iter().copied();
        if !values.onward(columns.clone()).is_disjoint(&endorsed) {
            continue;
        }
        let sized = lengths.sized_by(&declaration.results);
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

/// How lengths pass from list to list. A list of lists has lengths at two levels, and a table of answers
/// is as long as there are senders, whatever the length of each answer.
struct Lengths<'a> {
    program: &'a Program,
    /// Keeps the lengths of each level, counted from the innermost.
    copies: Reach,
    /// From one list's own length to another's.
    outermost: Reach,
}

impl<'a> Lengths<'a> {
    fn of(program: &'a Program) -> Self {
        let outermost = Reach::of(program, |statement| match statement.op {
            Op::Group { .. } | Op::Flatten(_) => rewrite::dependencies(statement),
            _ => length_flows(statement),
        });
        Self {
            program,
            copies: Reach::of(program, rewrite::dependencies),
            outermost,
        }
    }

    /// The lists whose own length follows from that of these variables.
    fn sized_by(&self, sources: &[Var]) -> BTreeSet<Var> {
        let depth = |var: Var| self.program[var].ty.depth;
        let own_length = |var: &Var| (*var, depth(*var));
        let mut pending = Vec::from_iter(sources.iter().map(own_length));
        let mut reached = BTreeSet::new();
        while let Some((var, level)) = pending.pop() {
            if !(1..=depth(var)).contains(&level) || !reached.insert((var, level)) {
                continue;
            }
            pending.extend(self.copies.next(var).iter().map(|&it| (it, level)));
            if level == depth(var) {
                pending.extend(self.outermost.next(var).iter().map(own_length));
            }
        }
        reached.retain(|&(var, level)| level == depth(var));
        reached.into_iter().map(|(var, _)| var).collect()
    }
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
            if let Op::Declassify { value, .. } = inner.op
                && !labels.of(value).is_public()
                && labels.of(inner.results[0]).is_public()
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
