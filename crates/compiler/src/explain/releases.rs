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

/// The statements that one piece of source became.
struct Gathered {
    kind: ReleaseKind,
    span: Span,
    /// The place of its input or output in the interface.
    place: usize,
    audience: Formula,
    conditional: bool,
    values: Vec<Var>,
    results: Vec<Var>,
}

struct Reporter<'a> {
    program: &'a Program,
    labels: Labels,
    gathered: Vec<Gathered>,
    places: BTreeMap<(ReleaseKind, Span, usize), usize>,
    /// What to call each input's column, each recalled state and each random value.
    secrets: BTreeMap<Var, String>,
    columns: Vec<Var>,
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
        columns: Vec::new(),
        collected: BTreeMap::new(),
    };
    split.central.visit(|statement| reporter.statement(statement));
    let (words, lines) = (Words::new(reporter.program, &reporter.labels), Lines::of(source));
    reporter
        .gathered
        .iter()
        .map(|gathered| reporter.describe(gathered, &words, lines.line(gathered.span)))
        .collect()
}

impl Reporter<'_> {
    fn statement(&mut self, statement: &Statement) {
        let Statement { results, op, .. } = statement;
        match op {
            Op::Input { input, .. } => self.input(statement, *input),
            Op::Random => self.secrets.extend([(results[0], "a random value".into())]),
            Op::Recall(state) => {
                let name = format!("`{}` as earlier rounds left it", self.program.state[*state].name);
                self.secrets.insert(results[0], name);
            }
            Op::Map { body, .. } => {
                self.collected.extend(body.yields.iter().copied().zip(results.iter().copied()))
            }
            Op::Declassify { value, to, when } => {
                let Some(clause) = &to.read else { return };
                let audience = self.labels.audience(self.program, clause);
                self.gather(ReleaseKind::Declassify, statement, 0, audience, when.is_some(), &[*value]);
            }
            Op::Output { output, to, when, values, .. } => {
                let audience = to.map_or_else(Formula::anyone, |to| self.labels.party(to, None));
                self.gather(ReleaseKind::Output, statement, *output, audience, when.is_some(), values);
            }
            Op::Abort { guilty, when } => {
                self.gather(ReleaseKind::Abort, statement, 0, Formula::anyone(), when.is_some(), &[*guilty]);
            }
            _ => {}
        }
    }

    fn input(&mut self, statement: &Statement, input: usize) {
        let (columns, name) = (&statement.results[2..], &self.program.interface.inputs[input].name);
        for &column in columns {
            self.secrets.insert(column, format!("`{}`", self.program[column].name.as_ref().unwrap_or(name)));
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
            self.gather(ReleaseKind::Input, statement, input, others, false, &[]);
        }
    }

    fn gather(
        &mut self,
        kind: ReleaseKind,
        at: &Statement,
        place: usize,
        to: Formula,
        conditional: bool,
        values: &[Var],
    ) {
        let span = self.program.authored(at.site);
        let index = *self.places.entry((kind, span, place)).or_insert(self.gathered.len());
        if index == self.gathered.len() {
            let audience = Formula::no_one();
            self.gathered.push(Gathered {
                kind,
                span,
                place,
                audience,
                conditional,
                values: Vec::new(),
                results: Vec::new(),
            });
        }
        let gathered = &mut self.gathered[index];
        gathered.audience = gathered.audience.or(&to);
        gathered.conditional &= conditional;
        gathered.values.extend(values);
        gathered.results.extend(&at.results);
    }

    fn describe(&self, gathered: &Gathered, words: &Words, line: usize) -> Release {
        let &Gathered { kind, place, conditional, .. } = gathered;
        let interface = &self.program.interface;
        let to = match gathered.audience.is_anyone() {
            true => "everyone".to_owned(),
            false => words.who(&self.labels, &gathered.audience, "and"),
        };
        let depends_on = self.depends_on(&gathered.values);
        let sometimes = if conditional { "Where the program's conditions hold, " } else { "" };
        let (what, text) = match kind {
            ReleaseKind::Input => {
                let (name, from) = (&interface.inputs[place].name, givers_name(interface, place));
                (name.clone(), format!("`{name}`, from {from}, is no secret from {to}."))
            }
            ReleaseKind::Declassify => {
                let what = self.name(gathered);
                let named = what
                    .as_ref()
                    .map_or("the value that is declassified here".into(), |what| format!("`{what}`"));
                let text =
                    format!("{sometimes}{to} may learn {named}.{}", self.origin(gathered, &depends_on));
                (what.unwrap_or_default(), text)
            }
            ReleaseKind::Output => {
                let name = &interface.outputs[place].name;
                (name.clone(), format!("{sometimes}`{name}` is delivered to {to}."))
            }
            ReleaseKind::Abort => {
                let guilty = self.program[gathered.values[0]].name.clone().unwrap_or_default();
                (
                    guilty,
                    format!("{sometimes}the auction ends in an abort, and everyone learns whom it blames."),
                )
            }
        };
        Release { kind, line, what, to, conditional, depends_on, text: capitalised(text) }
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
        let is_raw =
            |column: &&Var| gathered.values.iter().any(|&value| self.labels.are_copies(value, **column));
        let raw: Vec<String> =
            self.columns.iter().filter(is_raw).map(|column| self.secrets[column].clone()).collect();
        match (&raw[..], depends_on) {
            (_, []) => " It depends on no secret.".into(),
            ([], _) => format!(" It is worked out from {}.", listed(depends_on)),
            _ if raw.len() >= depends_on.len() => {
                format!(" That is {}, exactly as it was sent.", listed(&raw))
            }
            _ => format!(
                " It is worked out from {}, and holds {} exactly as it was sent.",
                listed(depends_on),
                listed(&raw)
            ),
        }
    }

    /// The names of the results, or else of the values, without their fields.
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
            Vec::from_iter(if paths.len() == 1 { paths } else { roots }).join("`, `")
        };
        [names(&gathered.results), names(&gathered.values)].into_iter().find(|name| !name.is_empty())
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
