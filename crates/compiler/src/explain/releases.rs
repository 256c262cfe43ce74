//! Who learns what, in words that a bidder's lawyer could read.
//!
//! The checker accepts a program that endorses every bid and then declassifies it. So this report, and not the
//! absence of errors, is what tells a bidder whether a rule is fair.

use super::Lines;
use crate::{
    Split,
    choreography::givers_name,
    labels::{Labels, Words, formula::Formula},
};
use bulkhead_language::{
    Source, Span,
    interface::Interface,
    ir::{Op, Program, Statement, Var},
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ReleaseKind {
    /// An input whose own label lets others than its sender read it.
    Input,
    Declassify,
    Output,
    Abort,
}

#[derive(Debug, Clone, Serialize)]
pub struct Release {
    pub kind: ReleaseKind,
    pub line: usize,
    pub what: String,
    pub to: String,
    /// Whether it happens in some auctions, or for some rows, only.
    pub conditional: bool,
    /// The secrets from which it is worked out.
    pub depends_on: Vec<String>,
    /// All of this as a sentence or two.
    pub text: String,
}

/// Tracing a release back to its secrets may search the whole program.
const MAX_TRACED: usize = 500;

/// The statements that one piece of source became, in one call from the program's body.
struct Gathered {
    kind: ReleaseKind,
    span: Span,
    call: Span,
    /// The place of its input or output in the interface.
    place: usize,
    audience: Formula,
    /// For each statement, its `when`.
    conditions: Vec<Option<Var>>,
    values: Vec<Var>,
    results: Vec<Var>,
}

struct Reporter<'a> {
    program: &'a Program,
    labels: Labels,
    gathered: Vec<Gathered>,
    places: BTreeMap<(ReleaseKind, Span, Span, usize), usize>,
    /// What to call each input's column, each recalled state and each random value.
    secrets: BTreeMap<Var, String>,
    columns: BTreeSet<Var>,
    /// The list that collects each yield of a `Map`.
    collected: BTreeMap<Var, Var>,
}

pub fn report(split: &Split, source: Source) -> Vec<Release> {
    let mut reporter = Reporter {
        program: &split.central,
        labels: split.labels.clone(),
        gathered: Vec::new(),
        places: BTreeMap::new(),
        secrets: BTreeMap::new(),
        columns: BTreeSet::new(),
        collected: BTreeMap::new(),
    };
    split.central.visit(|statement| reporter.statement(statement));
    let (words, lines) = (Words::new(reporter.program, &reporter.labels), Lines::of(source));
    let describe = |(place, gathered): (usize, &Gathered)| {
        let depends_on = match place < MAX_TRACED {
            true => reporter.depends_on(&gathered.values),
            false => vec!["any of the secrets".into()],
        };
        reporter.describe(gathered, depends_on, &words, source, lines.line(gathered.call))
    };
    reporter.gathered.iter().enumerate().map(describe).collect()
}

impl Reporter<'_> {
    fn statement(&mut self, statement: &Statement) {
        let Statement { results, op, .. } = statement;
        match op {
            Op::Input { input, .. } => self.input(statement, *input),
            Op::Random => self.secrets.extend([(results[0], "a random value".into())]),
            Op::Recall(state) => {
                let variable = whole(&self.program.state[*state].name);
                let key = self.program.interface.state_key_parameters();
                let key: Vec<_> = key.map(|(field, _)| format!("`{}`", field.name)).collect();
                let name = if key.is_empty() {
                    format!("`{variable}` as all earlier auctions left it")
                } else {
                    format!("`{variable}` as earlier auctions with the same {} left it", key.join(" and "))
                };
                self.secrets.insert(results[0], name);
            }
            Op::Map { body, .. } => {
                self.collected.extend(body.yields.iter().copied().zip(results.iter().copied()))
            }
            Op::Declassify { value, to, when } => {
                let Some(clause) = &to.read else { return };
                let audience = self.labels.audience(self.program, clause);
                self.gather(ReleaseKind::Declassify, statement, 0, audience, *when, &[*value]);
            }
            Op::Output { output, to, when, values, .. } => {
                let audience = to.map_or_else(Formula::anyone, |to| self.labels.party(to, None));
                self.gather(ReleaseKind::Output, statement, *output, audience, *when, values);
            }
            Op::Abort { guilty, when } => {
                self.gather(ReleaseKind::Abort, statement, 0, Formula::anyone(), *when, &[*guilty]);
            }
            _ => {}
        }
    }

    fn input(&mut self, statement: &Statement, input: usize) {
        let (columns, name) = (&statement.results[2..], &self.program.interface.inputs[input].name);
        for &column in columns {
            self.secrets
                .insert(column, format!("`{}`", whole(self.program[column].name.as_ref().unwrap_or(name))));
        }
        self.columns.extend(columns);
        let sender = self.labels.party(statement.results[0], None);
        let readers =
            columns.first().map_or_else(Formula::no_one, |&column| self.labels.of(column).readers.clone());
        let faults = self.program.interface.committee.faults();
        let others = readers
            .coalitions()
            .iter()
            .filter(|reader| !sender.admits(reader) && usize::from(reader.operators) <= faults);
        let others = Formula::of(others.cloned().collect());
        if others != Formula::no_one() {
            self.gather(ReleaseKind::Input, statement, input, others, None, &[]);
        }
    }

    fn gather(
        &mut self,
        kind: ReleaseKind,
        at: &Statement,
        place: usize,
        to: Formula,
        when: Option<Var>,
        values: &[Var],
    ) {
        let span = self.program.authored(at.site);
        let call = self.program.call_chain(at.site).last().unwrap_or(span);
        let index = *self.places.entry((kind, span, call, place)).or_insert(self.gathered.len());
        if index == self.gathered.len() {
            let audience = Formula::no_one();
            self.gathered.push(Gathered {
                kind,
                span,
                call,
                place,
                audience,
                conditions: Vec::new(),
                values: Vec::new(),
                results: Vec::new(),
            });
        }
        let gathered = &mut self.gathered[index];
        gathered.audience = gathered.audience.or(&to);
        gathered.conditions.push(when);
        gathered.values.extend(values);
        gathered.results.extend(&at.results);
    }

    fn describe(
        &self,
        gathered: &Gathered,
        depends_on: Vec<String>,
        words: &Words,
        source: Source,
        line: usize,
    ) -> Release {
        let (interface, &Gathered { kind, place, .. }) = (&self.program.interface, gathered);
        let row_by_row = self.labels.varies_by_row(&gathered.audience);
        let to = match gathered.audience.is_anyone() {
            true => "everyone".to_owned(),
            false => words.who(&self.labels, &gathered.audience, "and"),
        };
        let conditional = !gathered.conditions.contains(&None);
        let only_if = if conditional && !row_by_row { self.condition(gathered) } else { String::new() };
        let what = match kind {
            ReleaseKind::Input => interface.inputs[place].name.clone(),
            ReleaseKind::Output => interface.outputs[place].name.clone(),
            ReleaseKind::Declassify => {
                self.name(gathered).unwrap_or_else(|| quoted(source.excerpt(gathered.span)))
            }
            ReleaseKind::Abort => quoted(source.excerpt(gathered.span)),
        };
        let text = match kind {
            ReleaseKind::Input => {
                format!("`{what}`, from {}, may be read by {to}.", givers_name(interface, place))
            }
            ReleaseKind::Declassify if row_by_row => {
                format!("each row of `{what}` may be learnt by {to}.{}", self.origin(gathered, &depends_on))
            }
            ReleaseKind::Declassify => {
                format!("{only_if}{to} may learn `{what}`.{}", self.origin(gathered, &depends_on))
            }
            ReleaseKind::Output if row_by_row => {
                format!("each party that has a row in `{what}` is sent that row.")
            }
            ReleaseKind::Output => format!("{only_if}`{what}` is sent to {to}."),
            ReleaseKind::Abort => {
                format!("{only_if}the auction aborts, and everyone learns that it blames `{what}`.")
            }
        };
        let (to, depends_on) =
            (to.replace('`', ""), depends_on.iter().map(|name| name.replace('`', "")).collect());
        Release { kind, line, what, to, conditional, depends_on, text: capitalised(text) }
    }

    fn condition(&self, gathered: &Gathered) -> String {
        let Some(&Some(when)) = gathered.conditions.first() else { return String::new() };
        let alike = gathered.conditions.iter().all(|&other| other == Some(when));
        match self.program[when].name.as_deref().filter(|_| alike).map(|name| (name, name.strip_suffix('?')))
        {
            Some((_, Some(optional))) => format!("if `{optional}` has a value, "),
            Some((name, None)) => format!("if `{name}` holds, "),
            None => "in some cases, ".into(),
        }
    }

    fn depends_on(&self, values: &[Var]) -> Vec<String> {
        let behind = self.labels.secrets_behind(values);
        let mut seen = BTreeSet::new();
        behind
            .iter()
            .filter_map(|var| self.secrets.get(var))
            .filter(|name| seen.insert(*name))
            .cloned()
            .collect()
    }

    /// Says so plainly if what is released is a bid itself.
    fn origin(&self, gathered: &Gathered, depends_on: &[String]) -> String {
        let originals = gathered.values.iter().filter_map(|&value| self.labels.original(value));
        let mut raw: Vec<_> = originals
            .filter(|var| self.columns.contains(var))
            .map(|var| self.secrets[&var].clone())
            .collect();
        raw.dedup();
        match (&raw[..], depends_on) {
            (_, []) => " It depends on no secret.".into(),
            ([], _) => format!(" That is worked out from {}.", listed(depends_on)),
            _ if raw.len() >= depends_on.len() => {
                format!(" That is {}, exactly as it was sent.", listed(&raw))
            }
            _ => format!(
                " That is worked out from {}, and holds {} exactly as it was sent.",
                listed(depends_on),
                listed(&raw)
            ),
        }
    }

    /// The names of the results, without their fields.
    fn name(&self, gathered: &Gathered) -> Option<String> {
        let names = |vars: &[Var]| {
            let outermost =
                |&var: &Var| std::iter::successors(Some(var), |var| self.collected.get(var).copied());
            let paths = vars
                .iter()
                .filter_map(|var| outermost(var).find_map(|var| self.program[var].name.as_deref()));
            let paths: BTreeSet<&str> = paths.collect();
            let roots: BTreeSet<&str> =
                paths.iter().filter_map(|path| path.split(['.', '[', '?']).next()).collect();
            Vec::from_iter(if paths.len() == 1 { paths } else { roots }).join(", ")
        };
        Some(names(&gathered.results)).filter(|name| !name.is_empty())
    }
}

pub fn public_anyway(interface: &Interface) -> Vec<String> {
    let mut facts = vec![
        "Who sent a bid, for which auction, slot and version, when, and whether it is a withdrawal."
            .to_owned(),
        "Who is handed a private output, and how long it is.".to_owned(),
        "Who signed two versions of one bid.".to_owned(),
        "Whatever follows from these and from what is released above.".to_owned(),
    ];
    let parameters: Vec<_> = interface.parameters.iter().map(|field| format!("`{}`", field.name)).collect();
    if !parameters.is_empty() {
        facts.insert(0, format!("Each auction's {}.", listed(&parameters)));
    }
    facts
}

/// A path without the positions in its arrays, or the mark of an optional's flag.
fn whole(path: &str) -> &str {
    path.split(['[', '?']).next().unwrap_or(path)
}

/// The operand of a `declassify` or an `abort`, on one line.
fn quoted(source: &str) -> String {
    const MAX_CHARACTERS: usize = 60;
    let words: Vec<_> = source.trim_end_matches(';').split_whitespace().skip(1).collect();
    let operand = words[..words.iter().rposition(|&word| word == "to").unwrap_or(words.len())].join(" ");
    match operand.char_indices().nth(MAX_CHARACTERS) {
        Some((cut, _)) => format!("{}...", &operand[..cut]),
        None => operand,
    }
}

fn listed(items: &[String]) -> String {
    match items {
        [most @ .., last] if !most.is_empty() => format!("{} and {last}", most.join(", ")),
        _ => items.concat(),
    }
}

fn capitalised(mut text: String) -> String {
    text.get_mut(..1).into_iter().for_each(str::make_ascii_uppercase);
    text
}
