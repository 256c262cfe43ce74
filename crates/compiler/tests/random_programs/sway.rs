//! If changing one thing alone changes an output or an abort, `explain` must have listed that
//! thing.

use super::{Counts, programs};
use bulkhead_compiler::explain::{Means, Release, ReleaseKind};
use bulkhead_language::{
    Source,
    interface::Shape,
    interpreter::{Auction, Bid, Verdict},
    ir::{Op, Program},
    scalar::Scalar,
};
use bulkhead_primitives::Party;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::Value as Json;
use std::collections::BTreeMap;

const ROUNDS: usize = 2;
const MEMBERS: u32 = 3;
const SLOTS: u8 = 4;
const WORLDS: usize = 12;
const CHANGES: usize = 20;

/// All that one round of one auction takes from outside.
#[derive(Clone)]
struct Round {
    /// By input, party and slot.
    bids: BTreeMap<(usize, Party, u8), Vec<u64>>,
    equivocators: Vec<Party>,
    parameters: Vec<u64>,
    number: u32,
    random_word: u64,
}

/// What was changed, as `explain` would have to call it.
#[derive(Debug)]
struct Change {
    through: Means,
    input: Option<String>,
    field: Option<String>,
}

/// How the last round ended.
#[derive(Default)]
struct Outcome {
    /// By name, and then by recipient.
    outputs: BTreeMap<String, BTreeMap<Option<Party>, Json>>,
    abort: Option<(usize, Party)>,
}

/// Small numbers tie, index and bound loops, where large ones do nothing.
fn word(scalar: Scalar, rng: &mut StdRng) -> u64 {
    let word = if rng.random_bool(0.5) {
        rng.random_range(..5u64)
    } else {
        rng.random()
    };
    word & scalar.mask()
}

fn member(program: &Program, role: u8, rng: &mut StdRng) -> Party {
    let members = if program.interface.roles[usize::from(role)].family {
        MEMBERS
    } else {
        1
    };
    Party {
        role,
        number: rng.random_range(..members),
    }
}

fn anyone(program: &Program, rng: &mut StdRng) -> Party {
    member(
        program,
        rng.random_range(..program.interface.roles.len() as u8),
        rng,
    )
}

/// The generator's parameters are one word each.
fn parameter(program: &Program, place: usize, rng: &mut StdRng) -> u64 {
    match &program.interface.parameters[place].shape {
        Shape::Member(role) => member(program, *role, rng).to_word(),
        shape => word(shape.columns()[0].scalar, rng),
    }
}

impl Round {
    fn draw(program: &Program, parameters: &[u64], number: u32, rng: &mut StdRng) -> Self {
        let mut round = Self {
            bids: BTreeMap::new(),
            equivocators: Vec::new(),
            parameters: parameters.to_vec(),
            number,
            random_word: rng.random(),
        };
        for _ in 0..rng.random_range(..16 * program.interface.inputs.len()) {
            round.toggle_bid(program, rng);
        }
        round
    }

    /// Adds a bid or takes it away, and returns its input.
    fn toggle_bid(&mut self, program: &Program, rng: &mut StdRng) -> Option<usize> {
        let input = rng.random_range(..program.interface.inputs.len());
        let declared = &program.interface.inputs[input];
        let party = anyone(program, rng);
        let slot = if declared.slots > 1 {
            rng.random_range(..SLOTS)
        } else {
            0
        };
        if !program
            .interface
            .may_give(declared, party, slot, &self.parameters)
        {
            return None;
        }
        if self.bids.remove(&(input, party, slot)).is_none() {
            let words = declared
                .shape
                .columns()
                .iter()
                .map(|column| word(column.scalar, rng))
                .collect();
            self.bids.insert((input, party, slot), words);
        }
        Some(input)
    }

    fn change(&mut self, program: &Program, rng: &mut StdRng) -> Option<Change> {
        let interface = &program.interface;
        let of_input = |through, input: usize, field| {
            Some(Change {
                through,
                input: Some(interface.inputs[input].name.clone()),
                field,
            })
        };
        let some_bid = self
            .bids
            .keys()
            .copied()
            .nth(rng.random_range(..=self.bids.len()));
        match rng.random_range(..10u8) {
            0..=2 => {
                let bid @ (input, ..) = some_bid?;
                let columns = interface.inputs[input].shape.columns();
                let column = rng.random_range(..columns.len());
                self.bids.get_mut(&bid)?[column] = word(columns[column].scalar, rng);
                of_input(Means::Value, input, column_name(program, input, column))
            }
            3 | 4 => {
                let bid @ (input, party, _) = some_bid?;
                let moved = (input, party, rng.random_range(..SLOTS));
                if self.bids.contains_key(&moved)
                    || !interface.may_give(
                        &interface.inputs[input],
                        party,
                        moved.2,
                        &self.parameters,
                    )
                {
                    return None;
                }
                let words = self.bids.remove(&bid)?;
                self.bids.insert(moved, words);
                of_input(Means::Slot, input, None)
            }
            5 | 6 => of_input(Means::Presence, self.toggle_bid(program, rng)?, None),
            7 => {
                // Any other equivocator only loses its bids, which is a change of presence.
                self.equivocators
                    .push(interface.blame([anyone(program, rng)], &self.parameters)?);
                Some(Change {
                    through: Means::Equivocation,
                    input: None,
                    field: None,
                })
            }
            8 => {
                let place = rng.random_range(..=self.parameters.len());
                let field = if let Some(declared) = interface.parameters.get(place) {
                    self.parameters[place] = parameter(program, place, rng);
                    declared.name.clone()
                } else {
                    self.number += 1;
                    "auction".into()
                };
                Some(Change {
                    through: Means::Listing,
                    input: None,
                    field: Some(field),
                })
            }
            _ => {
                self.random_word = rng.random();
                Some(Change {
                    through: Means::Chance,
                    input: None,
                    field: None,
                })
            }
        }
    }

    fn run(&self, program: &Program, state: Option<Vec<u64>>) -> (Outcome, Vec<u64>) {
        let interface = &program.interface;
        let mut auction = Auction::new(program, self.number, &self.parameters, state);
        let mut outcome = Outcome::default();
        for stage in 0..program.stages.len() {
            let mut bids = Vec::new();
            for (&(input, party, slot), words) in &self.bids {
                let declared = &interface.inputs[input];
                if usize::from(declared.stage) == stage
                    && interface.may_give(declared, party, slot, &self.parameters)
                {
                    bids.push(Bid {
                        input,
                        party,
                        slot,
                        words,
                    });
                }
            }
            match auction
                .stage(&bids, &self.equivocators, &mut || self.random_word)
                .expect("its lists are short")
            {
                Verdict::Abort { guilty } => {
                    outcome.abort.get_or_insert((stage, guilty));
                }
                Verdict::Result { public, private } => {
                    let private = private
                        .into_iter()
                        .map(|(party, outputs)| (Some(party), outputs));
                    for (recipient, outputs) in private.chain([(None, public)]) {
                        for (name, value) in outputs {
                            outcome
                                .outputs
                                .entry(name)
                                .or_default()
                                .insert(recipient, value);
                        }
                    }
                }
            }
        }
        (outcome, auction.into_state())
    }
}

fn column_name(program: &Program, wanted: usize, column: usize) -> Option<String> {
    let mut statements = program.stages.iter().flatten();
    let input =
        statements.find(|it| matches!(it.op, Op::Input { input, .. } if input == wanted))?;
    program[input.results[2 + column]].name.clone()
}

fn last_outcome(program: &Program, rounds: &[Round]) -> Outcome {
    let mut last = Outcome::default();
    let mut states = BTreeMap::new();
    for round in rounds {
        let key = program.interface.state_key_of(&round.parameters);
        let (outcome, left) = round.run(program, states.remove(&key));
        last = outcome;
        states.insert(key, left);
    }
    last
}

impl Change {
    fn is_listed_in(&self, release: &Release, in_earlier_rounds: bool) -> bool {
        release.swayed_by.iter().any(|sway| {
            sway.through == self.through
                && sway.input == self.input
                && sway.in_earlier_rounds == in_earlier_rounds
                && self
                    .field
                    .as_ref()
                    .is_none_or(|field| sway.fields.contains(field))
        })
    }
}

#[test]
fn explain_lists_whatever_changes_an_output_or_an_abort() {
    let mut counts = Counts::default();
    programs(2 << 32, &mut counts, |counts, source, split, seed| {
        let program = split.central();
        let releases = split
            .explain(Source {
                path: "drawn.bh",
                text: source,
            })
            .releases;
        let of_kind = |kind| releases.iter().filter(move |release| release.kind == kind);
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..WORLDS {
            let parameters: Vec<_> = (0..program.interface.parameters.len())
                .map(|place| parameter(program, place, rng))
                .collect();
            let number = rng.random_range(..4);
            let rounds: Vec<_> = (0..ROUNDS)
                .map(|_| Round::draw(program, &parameters, number, rng))
                .collect();
            let before = last_outcome(program, &rounds);
            for _ in 0..CHANGES {
                let mut changed = rounds.clone();
                let round = rng.random_range(..ROUNDS);
                let Some(change) = changed[round].change(program, rng) else {
                    continue;
                };
                let after = last_outcome(program, &changed);
                let is_earlier = round + 1 < ROUNDS;
                for output in of_kind(ReleaseKind::Output) {
                    let is_listed = change.is_listed_in(output, is_earlier);
                    if before.outputs.get(&output.what) != after.outputs.get(&output.what) {
                        assert!(
                            is_listed,
                            "seed {seed}: {change:?} in round {round} sways {output:#?}\n{source}"
                        );
                        counts.add(format!("outputs swayed through {:?}", change.through), 1);
                        counts.add("outputs swayed from an earlier round", is_earlier.into());
                    }
                    counts.add("changes that were rightly not listed", (!is_listed).into());
                }
                if before.abort != after.abort {
                    let is_listed = of_kind(ReleaseKind::Abort)
                        .any(|abort| change.is_listed_in(abort, is_earlier));
                    assert!(
                        is_listed,
                        "seed {seed}: {change:?} in round {round} sways an abort\n{source}"
                    );
                    counts.add("aborts swayed", 1);
                }
            }
        }
    });
    let means = [
        Means::Value,
        Means::Slot,
        Means::Presence,
        Means::Equivocation,
        Means::Listing,
        Means::Chance,
    ];
    let others = [
        "outputs swayed from an earlier round",
        "aborts swayed",
        "changes that were rightly not listed",
    ];
    let means = means.map(|means| format!("outputs swayed through {means:?}"));
    counts.require(means.into_iter().chain(others.map(String::from)));
}
