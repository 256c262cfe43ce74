//! What a program looks like from outside: who takes part, what they give and what they get.

use crate::{ir::Type, scalar::Scalar};
use bulkhead_primitives::{Committee, Party};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interface {
    pub name: String,
    /// The program trusts that no more than [`Committee::faults`] of these operators collude.
    pub committee: Committee,
    /// [`Party::role`] is a place in this list.
    pub roles: Vec<Role>,
    /// Public, and given for each auction. They travel as words: each one's [`Shape::columns`] in
    /// turn.
    pub parameters: Vec<Field>,
    /// The places of the parameters' words that make up the key of persistent state, rising. State
    /// passes to the next auction with the same key, and no round has two such. A program that has
    /// state has a key.
    pub state_key: Option<Vec<usize>>,
    /// The name of each stage. There is at least one.
    pub stages: Vec<String>,
    pub inputs: Vec<Input>,
    pub outputs: Vec<Output>,
    /// The policy for equivocators. If one of them is among these, the stage aborts before it
    /// starts, naming the first in bidder order. Any other loses all its bids in that stage of that
    /// auction.
    pub equivocation_aborts: Vec<SenderRole>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Role {
    /// As in the source: `Carrier`. Outside, its members are `carrier-0`, `carrier-1`, and so on.
    pub name: String,
    /// Whether it has any number of members. If not, it has only number 0.
    pub family: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub shape: Shape,
}

/// What a list has if its declaration does not say.
pub const SLOTS_MAX: u16 = 256;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input {
    pub name: String,
    pub stage: u8,
    pub senders: Vec<SenderRole>,
    /// A party may hold a bid in each slot below this: from 1 to [`SLOTS_MAX`].
    pub slots: u16,
    /// One bid. It holds no list.
    pub shape: Shape,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SenderRole {
    /// Any member of this role.
    Role(u8),
    /// The party in this word of the parameters.
    Parameter(usize),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    pub name: String,
    pub stage: u8,
    /// Whether it goes to everyone.
    pub public: bool,
    /// What one recipient gets.
    pub shape: Shape,
}

/// The type of a value that enters or leaves a program. It fixes both its JSON and its core
/// variables.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Shape {
    /// One column.
    Scalar(Scalar),
    /// A party that is declared to be of this role. One column.
    Member(u8),
    /// A flag that is set if there is a value, then the value's columns.
    Optional(Box<Shape>),
    /// Each part's columns in turn.
    Tuple(Vec<Shape>),
    Record(Vec<Field>),
    Array(Box<Shape>, usize),
    /// A flag that is set for each row that is there, then the row's columns, all one level deeper.
    List(Box<Shape>),
    /// A value for each of some parties. The columns are those of a list of (party, value).
    Table(Box<Shape>),
}

impl Shape {
    /// The types of the core variables that hold such a value.
    pub fn columns(&self) -> Vec<Type> {
        let mut columns = Vec::new();
        self.list_columns(0, &mut columns);
        columns
    }

    fn list_columns(&self, depth: u8, columns: &mut Vec<Type>) {
        match self {
            Self::Scalar(scalar) => columns.push(Type {
                scalar: *scalar,
                depth,
            }),
            Self::Member(_) => columns.push(Type {
                scalar: Scalar::Party,
                depth,
            }),
            Self::Optional(value) => {
                columns.push(Type {
                    scalar: Scalar::Bool,
                    depth,
                });
                value.list_columns(depth, columns);
            }
            Self::Tuple(parts) => {
                for part in parts {
                    part.list_columns(depth, columns);
                }
            }
            Self::Record(fields) => {
                for field in fields {
                    field.shape.list_columns(depth, columns);
                }
            }
            Self::Array(item, length) => {
                for _ in 0..*length {
                    item.list_columns(depth, columns);
                }
            }
            Self::List(row) | Self::Table(row) => {
                columns.push(Type {
                    scalar: Scalar::Bool,
                    depth: depth + 1,
                });
                if matches!(self, Self::Table(_)) {
                    columns.push(Type {
                        scalar: Scalar::Party,
                        depth: depth + 1,
                    });
                }
                row.list_columns(depth + 1, columns);
            }
        }
    }
}

/// What one set of persistent state belongs to: the words of some of an auction's parameters.
pub type StateKey = Vec<u64>;

/// The line of source that makes a key of these parameters.
pub fn state_key_line(names: &[&str]) -> String {
    if names.is_empty() {
        "state per ();".into()
    } else {
        format!("state per {};", names.join(", "))
    }
}

impl Interface {
    /// Each parameter, with the places of its words.
    pub fn parameter_words(&self) -> impl Iterator<Item = (&Field, Range<usize>)> {
        let mut end = 0;
        self.parameters.iter().map(move |field| {
            let start = end;
            end += field.shape.columns().len();
            (field, start..end)
        })
    }

    /// Whether this word of the parameters is part of the key of persistent state.
    pub fn is_in_state_key(&self, word: usize) -> bool {
        self.state_key
            .as_ref()
            .is_some_and(|words| words.contains(&word))
    }

    /// The parameters that make up the key of persistent state, with the places of their words.
    pub fn state_key_parameters(&self) -> impl Iterator<Item = (&Field, Range<usize>)> {
        self.parameter_words()
            .filter(|(_, words)| self.is_in_state_key(words.start))
    }

    /// The key of an auction with these parameters. It is empty if the program declares none.
    pub fn state_key_of(&self, parameters: &[u64]) -> StateKey {
        self.state_key
            .iter()
            .flatten()
            .filter_map(|&word| parameters.get(word).copied())
            .collect()
    }

    /// Whether `party` is this sender, in an auction with these parameters.
    pub fn is_sender(&self, sender: SenderRole, party: Party, parameters: &[u64]) -> bool {
        match sender {
            SenderRole::Role(role) => {
                let admits = |declared: &Role| declared.family || party.number == 0;
                party.role == role && self.roles.get(usize::from(role)).is_some_and(admits)
            }
            SenderRole::Parameter(word) => parameters.get(word) == Some(&party.to_word()),
        }
    }

    pub fn may_give(&self, input: &Input, party: Party, slot: u8, parameters: &[u64]) -> bool {
        u16::from(slot) < input.slots
            && input
                .senders
                .iter()
                .any(|&sender| self.is_sender(sender, party, parameters))
    }

    /// Whether an auction has at most one bid for this input: it comes once, from one party.
    pub fn is_single(&self, input: &Input) -> bool {
        let one_party = match input.senders[..] {
            [SenderRole::Parameter(_)] => true,
            [SenderRole::Role(role)] => self
                .roles
                .get(usize::from(role))
                .is_some_and(|role| !role.family),
            _ => false,
        };
        one_party && input.slots == 1
    }

    /// The one party that may give an input that [`Self::is_single`].
    pub fn sole_sender(&self, input: &Input, parameters: &[u64]) -> Option<Party> {
        if !self.is_single(input) {
            return None;
        }
        input.senders.first().map(|sender| match *sender {
            SenderRole::Role(role) => Party { role, number: 0 },
            SenderRole::Parameter(word) => {
                Party::from_word(parameters.get(word).copied().unwrap_or(0))
            }
        })
    }

    /// The equivocator, if any, whom the policy names in an abort.
    pub fn blame(
        &self,
        equivocators: impl IntoIterator<Item = Party>,
        parameters: &[u64],
    ) -> Option<Party> {
        let aborts = |party: &Party| {
            self.equivocation_aborts
                .iter()
                .any(|&sender| self.is_sender(sender, *party, parameters))
        };
        equivocators.into_iter().filter(aborts).min()
    }

    /// `carrier-3`. A word of no role is `nobody-3`.
    pub fn party_name(&self, party: Party) -> String {
        let role = self
            .roles
            .get(usize::from(party.role))
            .map_or("nobody", |role| &role.name);
        format!("{}-{}", role.to_ascii_lowercase(), party.number)
    }

    pub fn party_named(&self, name: &str) -> Option<Party> {
        let (role, number) = name.rsplit_once('-')?;
        let party = Party {
            role: self.role_named(role)?,
            number: number.parse().ok()?,
        };
        (party.number <= Party::NUMBER_MAX
            && self.is_sender(SenderRole::Role(party.role), party, &[]))
        .then_some(party)
    }

    /// An input's place, or what to tell whoever asked for it.
    pub fn input_named(&self, name: &str) -> Result<u8, String> {
        let names: Vec<_> = self
            .inputs
            .iter()
            .map(|input| input.name.as_str())
            .collect();
        let place = names
            .iter()
            .position(|known| *known == name)
            .map(|place| place as u8);
        place.ok_or_else(|| format!("there is no input `{name}`, only {}", names.join(", ")))
    }

    pub fn role_named(&self, name: &str) -> Option<u8> {
        self.roles
            .iter()
            .position(|role| role.name.eq_ignore_ascii_case(name))?
            .try_into()
            .ok()
    }
}
