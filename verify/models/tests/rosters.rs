//! Rules Y1 to Y8: two replacements among four operators, while rounds open and seeds are renewed.
//!
//! First the *leaver* loses its place. It keeps all that it had, and asks for more. A thief whose
//! victim rotates is the same. Then a cheating *newcomer* gets another place. No roster has more than
//! one cheater, but together the two read whatever both have seeds of. An honest operator's ledger may
//! lag by any number of entries. Left out are the votes of the log, which `consensus_epochs` has, and
//! bidders that have not heard of a change.

use stateright::{Checker, Model, Property};

const ROUNDS: usize = 6;
const EPOCHS: usize = 4;
/// So many of the latest rounds are unfinished, and may need their seeds.
const UNFINISHED: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    ClosesOldLinks,
    CeremonySignsRoster,
    DrawsNewLastingParts,
    OldKeyEndsWithItsRounds,
    OldKeyCountsInItsRounds,
    OneReplacementAtATime,
    LendsNoEarlierSeeds,
}

struct Rosters {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Epoch {
    /// How many key changes the log has before it.
    roster: u8,
    leaver_has_seeds: bool,
    leaver_has_lasting_part: bool,
    newcomer_has_seeds: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Round {
    epoch: usize,
    /// How many key changes the log had when it opened.
    roster: u8,
    /// One of a saved sheet's sightings is under the leaver's key.
    rests_on_old_key: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    roster: u8,
    /// How many key changes the honest lender's ledger has.
    lenders_roster: u8,
    epochs: Vec<Epoch>,
    rounds: Vec<Round>,
    /// The roster whose keys got the contributions to seeds that are not in the log yet.
    ceremony: Option<u8>,
    newcomers_first_epoch: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    ChangeKey,
    LenderFollows,
    HoldCeremony,
    LogEpoch,
    OpenRound,
    LendToLeaver(usize),
    LendToNewcomer(usize),
    SightWithOldKey(usize),
}

impl Rosters {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn old_key_counts(&self, state: &State, round: &Round) -> bool {
        if round.roster == 0 {
            state.roster == 0 || self.has(Safeguard::OldKeyCountsInItsRounds)
        } else {
            !self.has(Safeguard::OldKeyEndsWithItsRounds)
        }
    }

    fn log_epoch(&self, state: &mut State) -> Option<()> {
        let held_under = state.ceremony.take()?;
        if self.has(Safeguard::CeremonySignsRoster) && held_under != state.roster {
            return None;
        }
        let last = state.epochs.last()?;
        let draws_anew = self.has(Safeguard::DrawsNewLastingParts) && last.roster < held_under;
        let took_part = held_under == 0;
        state.epochs.push(Epoch {
            roster: state.roster,
            leaver_has_seeds: took_part,
            leaver_has_lasting_part: took_part || (last.leaver_has_lasting_part && !draws_anew),
            newcomer_has_seeds: held_under == 2,
        });
        Some(())
    }
}

impl Model for Rosters {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let first = Epoch {
            roster: 0,
            leaver_has_seeds: true,
            leaver_has_lasting_part: true,
            newcomer_has_seeds: false,
        };
        vec![State {
            roster: 0,
            lenders_roster: 0,
            epochs: vec![first],
            rounds: vec![Round::default(); UNFINISHED],
            ceremony: None,
            newcomers_first_epoch: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([ChangeKey, LenderFollows, HoldCeremony, LogEpoch, OpenRound]);
        for (number, epoch) in state.epochs.iter().enumerate() {
            // Seeds are lent only once the lender's ledger has their commitments.
            if epoch.roster <= state.lenders_roster {
                steps.extend([LendToLeaver(number), LendToNewcomer(number)]);
            }
        }
        let unfinished = state.rounds.len() - UNFINISHED..state.rounds.len();
        steps.extend(unfinished.map(SightWithOldKey));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::ChangeKey if state.roster == 0 => next.roster = 1,
            Step::ChangeKey if state.roster == 1 => {
                let first_needed = state.rounds[state.rounds.len() - UNFINISHED].epoch;
                let is_settled = state.epochs[first_needed].roster == 1;
                if self.has(Safeguard::OneReplacementAtATime) && !is_settled {
                    return None;
                }
                next.roster = 2;
                next.newcomers_first_epoch = first_needed;
            }
            Step::LenderFollows if state.lenders_roster < state.roster => next.lenders_roster += 1,
            Step::HoldCeremony => next.ceremony = Some(state.lenders_roster),
            Step::LogEpoch if state.epochs.len() < EPOCHS => self.log_epoch(&mut next)?,
            Step::OpenRound if state.rounds.len() < ROUNDS => next.rounds.push(Round {
                epoch: state.epochs.len() - 1,
                roster: state.roster,
                rests_on_old_key: false,
            }),
            Step::LendToLeaver(epoch)
                if state.lenders_roster == 0 || !self.has(Safeguard::ClosesOldLinks) =>
            {
                next.epochs[epoch].leaver_has_seeds = true;
                next.epochs[epoch].leaver_has_lasting_part = true;
            }
            Step::LendToNewcomer(epoch) if state.lenders_roster == 2 => {
                if self.has(Safeguard::LendsNoEarlierSeeds) && epoch < state.newcomers_first_epoch {
                    return None;
                }
                next.epochs[epoch].newcomer_has_seeds = true;
            }
            Step::SightWithOldKey(round) if self.old_key_counts(state, &state.rounds[round]) => {
                next.rounds[round].rests_on_old_key = true;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATER_MASK, |_, state: &State| {
                let mut later = state.epochs.iter().filter(|it| it.roster > 0);
                later.all(|it| !it.leaver_has_seeds && !it.leaver_has_lasting_part)
            }),
            Property::always(NO_COMMON_EPOCH, |_, state: &State| {
                let mut epochs = state.epochs.iter();
                epochs.all(|it| !(it.leaver_has_seeds && it.newcomer_has_seeds))
            }),
            Property::always(NO_LATER_SAY, |_, state: &State| {
                let mut rounds = state.rounds.iter();
                rounds.all(|it| it.roster == 0 || !it.rests_on_old_key)
            }),
            Property::always(SAVED_SHEETS_COUNT, |model: &Self, state: &State| {
                let mut saved = state.rounds.iter().filter(|it| it.rests_on_old_key);
                saved.all(|it| model.old_key_counts(state, it))
            }),
            Property::sometimes("the newcomer finishes an old round", |_, state: &State| {
                let mut unfinished = state.rounds.iter().rev().take(UNFINISHED);
                unfinished.any(|it| it.roster < 2 && state.epochs[it.epoch].newcomer_has_seeds)
            }),
        ]
    }
}

const NO_LATER_MASK: &str = "the leaver has no part of a later mask";
const NO_COMMON_EPOCH: &str = "the leaver and the newcomer have no epoch in common";
const NO_LATER_SAY: &str = "the old key has no say in a later round";
const SAVED_SHEETS_COUNT: &str = "saved sheets still count";

#[test]
fn a_leaver_has_no_part_in_what_comes_later() {
    let checker = Rosters { without: None }.checker();
    checker.spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::ClosesOldLinks, NO_LATER_MASK),
        (Safeguard::CeremonySignsRoster, NO_LATER_MASK),
        (Safeguard::DrawsNewLastingParts, NO_LATER_MASK),
        (Safeguard::OldKeyEndsWithItsRounds, NO_LATER_SAY),
        (Safeguard::OldKeyCountsInItsRounds, SAVED_SHEETS_COUNT),
        (Safeguard::OneReplacementAtATime, NO_COMMON_EPOCH),
        (Safeguard::LendsNoEarlierSeeds, NO_COMMON_EPOCH),
    ] {
        let model = Rosters {
            without: Some(safeguard),
        };
        model
            .checker()
            .spawn_bfs()
            .join()
            .assert_any_discovery(broken);
    }
}
