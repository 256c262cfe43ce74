//! Who learns what, in words that a bidder's lawyer could read.
//!
//! The checker accepts a program that endorses every bid and then declassifies it. So this report, and not the
//! absence of errors, is what tells a bidder whether a rule is fair.

use super::{
    Lines,
    content::Content,
    influence::{Causes, Influence},
    prose::{self, capitalised, listed, whole},
    sway::{self, Sway},
};
use crate::{
    Split,
    choreography::givers_name,
    labels::{Labels, Words, formula::Formula},
};
use bulkhead_language::{
    Source, Span,
    interface::{Interface, Shape},
    ir::{Op, Program, Statement, Var},
    scalar::Scalar,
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
    /// The above as a sentence or two.
    pub text: String,
    #[serde(flatten)]
    pub content: Content,
    /// All who can change it, or whether it happens. It may list a means that has no effect, and it misses none.
    pub swayed_by: Vec<Sway>,
    /// The same as sentences.
    #[serde(skip)]
    pub sway_sentences: Vec<String>,
}

impl Release {
    /// What stands above [`Self::sway_sentences`]. `None` for an input, which is whatever its sender likes.
    pub fn sway_heading(&self) -> Option<&'static str> {
        match self.kind {
            ReleaseKind::Input => None,
            _ if self.swayed_by.is_empty() => Some("Nobody can sway it."),
            ReleaseKind::Declassify => Some("Who can sway what is revealed:"),
            ReleaseKind::Output => Some("Who can sway what is sent, to whom, or whether:"),
            ReleaseKind::Abort => Some("Who can sway whether it aborts, or whom it blames:"),
        }
    }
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
    /// All that has a say in it: values, conditions, and the parties that get it.
    deciders: Vec<Var>,
    /// How many of the program's aborts can forestall it.
    aborts: usize,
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
    /// The results of the statements that run once in an auction, not being in a body.
    top_level: BTreeSet<Var>,
    /// How many aborts have been met so far.
    aborts: usize,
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
        top_level: BTreeSet::new(),
        aborts: 0,
    };
    for stage in &split.central.stages {
        reporter.stage(stage);
    }
    let influence = Influence::of(&split.central);
    let (words, lines) = (Words::new(reporter.program, &reporter.labels), Lines::of(source));
    let mut releases = Vec::from_iter(equivocation(&split.central, &influence, source));
    for (place, gathered) in reporter.gathered.iter().enumerate() {
        let (depends_on, causes) = if gathered.kind == ReleaseKind::Input {
            (Vec::new(), Causes::default())
        } else if place < MAX_TRACED {
            (reporter.depends_on(&gathered.values), influence.behind(&gathered.deciders, gathered.aborts))
        } else {
            (vec!["any of the secrets".into()], influence.everything())
        };
        releases.push(reporter.describe(
            gathered,
            depends_on,
            &causes,
            &words,
            source,
            lines.line(gathered.call),
        ));
    }
    releases
}

/// `abort if .. equivocates` is a part of the interface, and no statement.
fn equivocation(program: &Program, influence: &Influence, source: Source) -> Option<Release> {
    let interface = &program.interface;
    if interface.equivocation_aborts.is_empty() {
        return None;
    }
    let who = sway::parties(interface, &interface.equivocation_aborts);
    let swayed_by = sway::sways(program, &influence.behind(&[], 0));
    let line = source.text.lines().position(|line| prose::without_comment(line).contains("equivocates"));
    Some(Release {
        kind: ReleaseKind::Abort,
        line: line.unwrap_or(0) + 1,
        to: "everyone".into(),
        conditional: true,
        depends_on: Vec::new(),
        text: format!("If {who} signs two versions of one bid, the auction aborts and blames that party."),
        content: Content::of_shape(&Shape::Scalar(Scalar::Party), Some(who.clone())),
        what: who,
        sway_sentences: sway::sentences(interface, &swayed_by),
        swayed_by,
    })
}

impl Reporter<'_> {
    fn stage(&mut self, statements: &[Statement]) {
        let first = self.gathered.len();
        for statement in statements {
            self.top_level.extend(&statement.results);
            statement.visit(&mut |inner| self.statement(inner));
        }
        // An abort takes back the outputs of its whole stage, those before it too.
        for gathered in &mut self.gathered[first..] {
            if gathered.kind == ReleaseKind::Output {
                gathered.aborts = self.aborts;
            }
        }
    }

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
                self.aborts += 1;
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
                deciders: Vec::new(),
                aborts: 0,
            });
        }
        let gathered = &mut self.gathered[index];
        gathered.audience = gathered.audience.or(&to);
        gathered.conditions.push(when);
        gathered.values.extend(values);
        gathered.results.extend(&at.results);
        gathered.deciders.extend(&at.results);
        gathered.deciders.extend(at.op.operands());
        gathered.deciders.extend(at.op.clone().named_in_labels_mut().into_iter().map(|party| *party));
        gathered.aborts = self.aborts;
    }

    fn describe(
        &self,
        gathered: &Gathered,
        depends_on: Vec<String>,
        causes: &Causes,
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
        let excerpt = source.excerpt(gathered.span);
        let what = match kind {
            ReleaseKind::Input => interface.inputs[place].name.clone(),
            ReleaseKind::Output => interface.outputs[place].name.clone(),
            ReleaseKind::Declassify => {
                self.name(gathered).unwrap_or_else(|| prose::shortened(&prose::declassified(excerpt)))
            }
            ReleaseKind::Abort => prose::shortened(&prose::blamed(excerpt)),
        };
        let text = match kind {
            ReleaseKind::Input if gathered.audience.is_anyone() => format!(
                "`{what}`, from {}, may be read by {to}. \
                 It travels in the clear, so operators can read it before the close.",
                givers_name(interface, place)
            ),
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
        let content = self.content(gathered, excerpt);
        let swayed_by = sway::sways(self.program, causes);
        let sway_sentences = sway::sentences(interface, &swayed_by);
        let text = capitalised(text);
        Release { kind, line, what, to, conditional, depends_on, text, content, swayed_by, sway_sentences }
    }

    fn content(&self, gathered: &Gathered, excerpt: &str) -> Content {
        let interface = &self.program.interface;
        match gathered.kind {
            ReleaseKind::Input => Content::of_shape(&interface.inputs[gathered.place].shape, None),
            ReleaseKind::Declassify => {
                let is_repeated = |result| !self.top_level.contains(&result);
                Content::of_declassify(
                    self.program,
                    &gathered.results,
                    is_repeated,
                    prose::declassified(excerpt),
                )
            }
            ReleaseKind::Output => {
                let output = &interface.outputs[gathered.place];
                let expression = prose::output_value(excerpt).unwrap_or_else(|| output.name.clone());
                Content::of_shape(&output.shape, Some(expression))
            }
            ReleaseKind::Abort => {
                Content::of_shape(&Shape::Scalar(Scalar::Party), Some(prose::blamed(excerpt)))
            }
        }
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
