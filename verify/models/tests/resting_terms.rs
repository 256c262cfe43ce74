//! How terms rest from run to run: rules RT1 to RT6 of `docs/protocol/computing.md`.
//!
//! Two loads live through five rounds. In each round anything may happen at once: a load is posted,
//! runs, waits or ends, its poster changes its terms, the seeds are renewed, and the number of shards
//! changes between one and three. A round may also be agreed a second time with other changes, as it
//! could be after five faults. Whoever serves another shard's terms may offer an older round's.
//!
//! A shard is taken to be one honest worker, since its results are a function of the log. Operators,
//! messages and stages are left out, and so is the ledger's side of a load's life.

use stateright::{Checker, Model, Property};
use std::collections::{BTreeMap, BTreeSet};

const LOADS: usize = 2;
const ROUNDS: u8 = 5;
const SHARDS_MAX: usize = 3;
const CHANGES_MAX: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    EveryShardIsSearched,
    AShardLetsGoOfWhatAnotherRuns,
    EndedShardsAreAdopted,
    OnlyTheLastRoundsTermsAreTaken,
    ANewEpochMasksAnew,
    /// Otherwise by the load and the round in which the terms were given.
    ThePadIsNamedByTheCiphertext,
    ChangesTravelWithTheTerms,
}

/// Stands for a secret, and for the sheet's ciphertext that it came in: the load, the round in which it
/// was given, and in which agreement of that round.
type Value = (usize, u8, bool);
/// An epoch and a name.
type Pad = (u8, Value);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Row {
    value: Value,
    epoch: u8,
    changes: u8,
}

/// By load.
type Kept = BTreeMap<usize, Row>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Life {
    Unposted,
    /// With the terms that its poster gave last, and how often it has changed them.
    Live(Value, u8),
    Ended,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    round: u8,
    epoch: u8,
    loads: [Life; LOADS],
    /// What each shard handed on in the last round.
    shards: Vec<Kept>,
    /// The same of the round before.
    older: Vec<Kept>,
    /// What has been opened under each of this epoch's pads.
    opened: BTreeMap<Pad, Value>,
    broken: BTreeSet<&'static str>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Turn {
    Waits,
    Runs,
    RunsWithNewTerms,
    Ends,
}

#[derive(Debug, Clone, Copy, PartialEq)]
struct Round {
    /// For a load that is not posted yet, any but [`Turn::Ends`] posts it.
    turns: [Turn; LOADS],
    shards: usize,
    /// How many auctions come before the loads'.
    first_auction: usize,
    renews_seeds: bool,
    is_offered_older: bool,
}

impl Round {
    fn runs(&self, load: usize) -> bool {
        matches!(self.turns[load], Turn::Runs | Turn::RunsWithNewTerms)
    }

    fn clearing_shard(&self, load: usize) -> Option<usize> {
        let auction = self.first_auction + (0..load).filter(|it| self.runs(*it)).count();
        self.runs(load).then_some(auction % self.shards)
    }
}

struct Resting {
    without: Option<Safeguard>,
}

impl Resting {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// Rule RT2.
    fn inherit(&self, state: &State, round: &Round, shard: usize) -> Kept {
        let is_fooled =
            round.is_offered_older && !self.has(Safeguard::OnlyTheLastRoundsTermsAreTaken);
        let mut kept = Kept::new();
        for (keeper, own) in state.shards.iter().enumerate() {
            let older = state
                .older
                .get(keeper)
                .filter(|_| is_fooled && keeper != shard);
            for (&load, row) in older.unwrap_or(own) {
                let is_adopted =
                    self.has(Safeguard::EndedShardsAreAdopted) && keeper % round.shards == shard;
                let stays = keeper == shard || is_adopted;
                let takes = match round.clearing_shard(load) {
                    _ if round.turns[load] == Turn::Ends => false,
                    None => stays,
                    Some(clearing) if clearing == shard => {
                        stays || keeper == 0 || self.has(Safeguard::EveryShardIsSearched)
                    }
                    Some(_) => stays && !self.has(Safeguard::AShardLetsGoOfWhatAnotherRuns),
                };
                if takes && (keeper == shard || !kept.contains_key(&load)) {
                    let is_counted =
                        keeper == shard || self.has(Safeguard::ChangesTravelWithTheTerms);
                    let changes = if is_counted { row.changes } else { 0 };
                    kept.insert(load, Row { changes, ..*row });
                }
            }
        }
        kept
    }

    /// Rule RT4.
    fn open(&self, next: &mut State, row: &mut Row) {
        let (load, round, _) = row.value;
        let by_ciphertext = self.has(Safeguard::ThePadIsNamedByTheCiphertext);
        let name = if by_ciphertext {
            row.value
        } else {
            (load, round, false)
        };
        row.epoch = next.epoch;
        if *next.opened.entry((next.epoch, name)).or_insert(row.value) != row.value {
            next.broken.insert(ONE_VALUE);
        }
    }

    fn clear(&self, state: &State, round: &Round, shard: usize, next: &mut State) -> Kept {
        let mut kept = self.inherit(state, round, shard);
        // A window has its own seeds, and those of the window before.
        if kept.values().any(|row| row.epoch < state.epoch) {
            next.broken.insert(OPENS);
        }
        for load in 0..LOADS {
            let keeper = round.clearing_shard(load).unwrap_or(load % round.shards);
            if let (Life::Unposted, Life::Live(value, _)) = (state.loads[load], next.loads[load])
                && keeper == shard
            {
                let mut row = Row {
                    value,
                    epoch: state.epoch,
                    changes: 0,
                };
                self.open(next, &mut row);
                kept.insert(load, row);
            }
            let Life::Live(value, changes) = next.loads[load] else {
                continue;
            };
            if round.clearing_shard(load) != Some(shard) {
                continue;
            }
            let Some(row) = kept.get_mut(&load).filter(|row| row.value == value) else {
                next.broken.insert(LATEST);
                continue;
            };
            if round.turns[load] == Turn::RunsWithNewTerms {
                row.changes += 1;
                for is_second_agreement in [true, false] {
                    row.value = (load, next.round, is_second_agreement);
                    self.open(next, row);
                }
                next.loads[load] = Life::Live(row.value, changes + 1);
                if row.changes == CHANGES_MAX {
                    next.loads[load] = Life::Ended;
                    kept.remove(&load);
                }
            }
        }
        for row in kept.values_mut() {
            if row.epoch != next.epoch && self.has(Safeguard::ANewEpochMasksAnew) {
                self.open(next, row);
            }
        }
        kept
    }
}

impl Model for Resting {
    type State = State;
    type Action = Round;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            round: 0,
            epoch: 0,
            loads: [Life::Unposted; LOADS],
            shards: vec![Kept::new()],
            older: Vec::new(),
            opened: BTreeMap::new(),
            broken: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, rounds: &mut Vec<Round>) {
        const TURNS: [Turn; 4] = [Turn::Waits, Turn::Runs, Turn::RunsWithNewTerms, Turn::Ends];
        if state.round == ROUNDS || !state.broken.is_empty() {
            return;
        }
        for shards in 1..=SHARDS_MAX {
            for bits in 0..128 {
                let turns = [TURNS[bits & 3], TURNS[bits >> 2 & 3]];
                if (0..LOADS).all(|it| state.loads[it] != Life::Ended || turns[it] == Turn::Ends) {
                    rounds.push(Round {
                        turns,
                        shards,
                        first_auction: bits >> 4 & 1,
                        renews_seeds: bits >> 5 & 1 == 1,
                        is_offered_older: bits >> 6 == 1,
                    });
                }
            }
        }
    }

    fn next_state(&self, state: &State, round: Round) -> Option<State> {
        let mut next = state.clone();
        next.round += 1;
        if round.renews_seeds {
            next.epoch += 1;
            next.opened.clear();
        }
        for (load, life) in next.loads.iter_mut().enumerate() {
            *life = match (*life, round.turns[load]) {
                (Life::Unposted, Turn::Ends) => Life::Unposted,
                (Life::Unposted, _) => Life::Live((load, state.round, false), 0),
                (_, Turn::Ends) => Life::Ended,
                (life, _) => life,
            };
        }
        let shards = (0..round.shards).map(|shard| self.clear(state, &round, shard, &mut next));
        next.shards = shards.collect();
        // Only a model that can be fooled has to remember more.
        if !self.has(Safeguard::OnlyTheLastRoundsTermsAreTaken) {
            next.older.clone_from(&state.shards);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LATEST, |_, state: &State| !state.broken.contains(LATEST)),
            Property::always(OPENS, |_, state: &State| !state.broken.contains(OPENS)),
            Property::always(ONE_VALUE, |_, state: &State| {
                !state.broken.contains(ONE_VALUE)
            }),
            Property::always(ONE_KEEPER, |_, state: &State| {
                (0..LOADS).all(|load| {
                    let keepers = state.shards.iter().filter(|it| it.contains_key(&load));
                    keepers.count() == usize::from(matches!(state.loads[load], Life::Live(..)))
                })
            }),
            Property::always(BOUNDED, |_, state: &State| {
                let has_walked = |life: &Life| matches!(life, Life::Live(_, CHANGES_MAX..));
                !state.loads.iter().any(has_walked)
            }),
            Property::sometimes("terms outlive three epochs", |_, state: &State| {
                state.epoch > 3 && matches!(state.loads[0], Life::Live((_, 0, _), _))
            }),
        ]
    }
}

const LATEST: &str = "every run has the terms that its poster gave last";
const OPENS: &str = "no terms are under seeds that may have been erased";
const ONE_VALUE: &str = "no pad covers two values";
const ONE_KEEPER: &str = "one shard keeps the terms of a live load, and none those of another";
const BOUNDED: &str = "a load ends once its terms have changed often enough";

#[test]
fn every_run_has_its_terms_and_every_pad_one_value() {
    let checker = Resting { without: None }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::EveryShardIsSearched, LATEST),
        (Safeguard::AShardLetsGoOfWhatAnotherRuns, ONE_KEEPER),
        (Safeguard::EndedShardsAreAdopted, LATEST),
        (Safeguard::OnlyTheLastRoundsTermsAreTaken, LATEST),
        (Safeguard::ANewEpochMasksAnew, OPENS),
        (Safeguard::ThePadIsNamedByTheCiphertext, ONE_VALUE),
        (Safeguard::ChangesTravelWithTheTerms, BOUNDED),
    ] {
        let model = Resting {
            without: Some(safeguard),
        };
        let finish = stateright::HasDiscoveries::AnyOf([broken].into());
        let checker = model.checker().finish_when(finish).spawn_bfs().join();
        checker.assert_any_discovery(broken);
    }
}
