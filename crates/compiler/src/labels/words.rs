//! Labels and coalitions in words, and in the syntax of the source.

use super::{
    Label, Labels,
    formula::{Coalition, Formula, Member, Principal},
    parties::Meaning,
};
use bulkhead_language::ir::{Op, Program, Var};
use bulkhead_primitives::Party;
use std::collections::{BTreeMap, BTreeSet};

/// Speaks of one program's labels.
pub struct Words<'a> {
    program: &'a Program,
    /// What the source calls each thing that a principal may stand for.
    names: BTreeMap<Meaning, &'a str>,
    /// The senders of each input that several parties may give, with its name.
    senders: BTreeMap<Var, &'a str>,
}

/// How a principal is known. The kinds are kept apart because a variable may be called `sender` or
/// `each`.
enum Called<'a> {
    /// The sender of each bid for this input.
    Sender(&'a str),
    /// The party of each row of a table, which is one that bid.
    Each,
    /// The party of each row, where the program may have put anyone there.
    Addressee,
    Name(String),
}

/// The words that mean something else in a label.
const LABEL_KEYWORDS: [&str; 5] = ["sender", "each", "all", "nobody", "committee"];

impl<'a> Words<'a> {
    pub fn new(program: &'a Program, labels: &Labels) -> Self {
        let mut words = Self {
            program,
            names: BTreeMap::new(),
            senders: BTreeMap::new(),
        };
        for (index, variable) in program.variables.iter().enumerate() {
            if let Some(name) = &variable.name {
                words
                    .names
                    .entry(
                        labels
                            .parties
                            .origin(labels.parties.name(Var(index as u32))),
                    )
                    .or_insert(name);
            }
        }
        program.visit(|statement| {
            let Op::Input { input, .. } = statement.op else {
                return;
            };
            let senders = statement.results[0];
            if labels.parties.origin(labels.parties.name(senders)) == Meaning::Variable(senders) {
                words
                    .senders
                    .insert(senders, &program.interface.inputs[input].name);
            }
        });
        words
    }

    /// `{read: shipper | winner, trust: all}`. `all of Carrier` is the whole family, and only
    /// together.
    pub fn label(&self, labels: &Labels, label: &Label) -> String {
        let read = self.read_clause(labels, &label.readers);
        let trust = self.trust_clause(labels, &label.corrupters);
        format!("{{read: {read}, trust: {trust}}}")
    }

    pub fn read_clause(&self, labels: &Labels, readers: &Formula) -> String {
        if readers.is_anyone() {
            return "all".into();
        }
        let terms = self.unconceded(readers).map(|coalition| {
            let members = coalition.members.iter().map(|member| match *member {
                Member::This(party) => self.party_in_label(labels, party),
                Member::Any(role) => self.role(role).into(),
                Member::Every(role) => format!("all of {}", self.role(role)),
            });
            let operators =
                (coalition.operators > 0).then(|| operators(coalition.operators.into()));
            // Two parties that the source calls alike are still two readers.
            let parties = Formula::coalition(coalition.members.clone());
            let parties: Vec<_> = parties
                .principals()
                .map(|party| labels.holder(party))
                .collect();
            (distinct(members.chain(operators)).join(" & "), parties)
        });
        let terms: Vec<_> = distinct(terms).into_iter().map(|(text, _)| text).collect();
        or_else(terms.join(" | "), "nobody")
    }

    fn trust_clause(&self, labels: &Labels, corrupters: &Formula) -> String {
        if corrupters.is_anyone() {
            return "nobody".into();
        }
        let several = self.unconceded(corrupters).count() > 1;
        let terms = self.unconceded(corrupters).map(|coalition| {
            let members = coalition.members.iter().map(|member| match *member {
                Member::This(party) => self.party_in_label(labels, party),
                Member::Any(role) => format!("all of {}", self.role(role)),
                Member::Every(role) => self.role(role).into(),
            });
            let trusting =
                self.program.interface.committee.size() + 1 - usize::from(coalition.operators);
            let operators = (coalition.operators > 0).then(|| operators(trusting));
            match &distinct(members.chain(operators))[..] {
                parts @ [_, _, ..] if several => format!("({})", parts.join(" | ")),
                parts => parts.join(" | "),
            }
        });
        or_else(distinct(terms).join(" & "), "all")
    }

    /// "`shipper` or any Carrier". Too many operators are left out, as they are from labels.
    pub fn who(&self, labels: &Labels, formula: &Formula, conjunction: &str) -> String {
        let each = distinct(
            self.unconceded(formula)
                .map(|coalition| self.coalition(labels, coalition)),
        );
        or_else(each.join(&format!(" {conjunction} ")), "nobody")
    }

    pub fn coalition(&self, labels: &Labels, coalition: &Coalition) -> String {
        let members = coalition.members.iter().map(|member| match *member {
            Member::This(party) => self.party_in_prose(labels, party),
            Member::Any(role) => format!("any {}", self.role(role)),
            Member::Every(role) => format!("every {} together", self.role(role)),
        });
        let operators = match coalition.operators {
            0 => None,
            1 => Some("any one operator".into()),
            count => Some(format!("any {count} operators")),
        };
        or_else(
            distinct(members.chain(operators)).join(" together with "),
            "anyone",
        )
    }

    fn unconceded<'f>(
        &self,
        formula: &'f Formula,
    ) -> impl Iterator<Item = &'f Coalition> + use<'f> {
        let tolerated = self.program.interface.committee.faults();
        formula
            .coalitions()
            .iter()
            .filter(move |coalition| usize::from(coalition.operators) <= tolerated)
    }

    /// Whether a variable has taken the name of a parameter or a role, which a reader would take it
    /// for.
    fn is_impostor(&self, labels: &Labels, party: Principal, name: &str) -> bool {
        let interface = &self.program.interface;
        let parameters = interface.parameters.iter().map(|parameter| &parameter.name);
        let single = interface
            .roles
            .iter()
            .filter(|role| !role.family)
            .map(|role| &role.name);
        matches!(
            labels.parties.origin(labels.parties.party_of(party)),
            Meaning::Variable(_)
        ) && parameters
            .chain(single)
            .any(|taken| taken.eq_ignore_ascii_case(name))
    }

    fn role(&self, role: u8) -> &str {
        &self.program.interface.roles[usize::from(role)].name
    }

    fn party_in_label(&self, labels: &Labels, party: Principal) -> String {
        match self.called(labels, party) {
            Called::Sender(_) => "sender".into(),
            Called::Each | Called::Addressee => "each".into(),
            Called::Name(name) if LABEL_KEYWORDS.contains(&name.as_str()) => {
                format!("the variable {name}")
            }
            Called::Name(name) => name,
        }
    }

    fn party_in_prose(&self, labels: &Labels, party: Principal) -> String {
        match self.called(labels, party) {
            Called::Sender(input) if self.senders.len() > 1 => {
                format!("the sender of that row of `{input}`")
            }
            Called::Sender(_) => "the bid's sender".into(),
            Called::Each => "the row's own party".into(),
            Called::Addressee => "whichever party the program puts in that row".into(),
            Called::Name(name) if LABEL_KEYWORDS.contains(&name.as_str()) => {
                format!("the party in the variable `{name}`")
            }
            Called::Name(name) if self.is_impostor(labels, party, &name) => {
                format!("whichever party the program calls `{name}` in place of the real one")
            }
            Called::Name(name) => format!("`{name}`"),
        }
    }

    fn called(&self, labels: &Labels, party: Principal) -> Called<'a> {
        let meaning = labels.parties.origin(labels.parties.party_of(party));
        match (meaning, self.names.get(&meaning)) {
            (Meaning::Variable(var), _) if self.senders.contains_key(&var) => {
                Called::Sender(self.senders[&var])
            }
            (Meaning::Constant(word), _) => {
                match self.program.interface.roles.get(word as u8 as usize) {
                    Some(role) if !role.family => Called::Name(role.name.clone()),
                    _ => Called::Name(self.program.interface.party_name(Party::from_word(word))),
                }
            }
            (_, Some(name)) => Called::Name((*name).into()),
            (_, None) if labels.parties.has_known_role(party) => Called::Each,
            (_, None) => Called::Addressee,
        }
    }
}

fn operators(count: usize) -> String {
    format!("{count} operator{}", if count == 1 { "" } else { "s" })
}

fn distinct<T: Clone + Ord>(all: impl Iterator<Item = T>) -> Vec<T> {
    let mut seen = BTreeSet::new();
    all.filter(|text| seen.insert(text.clone())).collect()
}

fn or_else(text: String, if_empty: &str) -> String {
    if text.is_empty() {
        if_empty.into()
    } else {
        text
    }
}
