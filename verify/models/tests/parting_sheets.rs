//! Withdrawals that wait for room count, however the operators' closes fall: rule Q12.
//!
//! One process signs parting sheets, of which each says all that the earlier ones did. They reach the five honest
//! operators in any order, or never. The two cheaters sight and acknowledge whatever suits them, deny everything at
//! the close, and fill two of the five seals. No step takes any particular time, so every state is a way in which the
//! closes can fall. That a sheet was in time is in the model of receipts. Restarts are left out: a sheet that is held
//! is not saved, and its process sends it again.

use stateright::{Checker, Model, Property};

const HONEST: usize = 5;
const CHEATERS: usize = 2;
const QUORUM: usize = 5;
const SHEETS: u8 = 4;

const HELD_COUNTS: &str = "a sheet that a quorum holds counts";
const READ_COUNTS: &str = "a sheet that all honest operators have read counts";

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    KeepsTheSightedOne,
    KeepsTheLatestOne,
    GoesBySerial,
    AnswersOnlyOnceSighted,
    BooksByTheSightingsThatItKept,
    NextAwaitsAnswers,
    NextAwaitsAQuorum,
}

/// Sheets are named by their serials, from 1 on. 0 is none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    latest: u8,
    is_latest_sighted: bool,
    /// The latest that was sighted when a later one came.
    sighted: u8,
    /// The highest that it has told the process it holds.
    answered: u8,
    /// The highest that it has read.
    read: u8,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since they are alike.
    operators: [Operator; HONEST],
    signed: u8,
    /// The highest that a quorum has told the process it holds.
    held: u8,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Sign,
    Read {
        operator: usize,
        serial: u8,
    },
    /// The cheaters' sightings are enough, so this can happen at any time.
    GatherSightings(usize),
    Answer(usize),
}

struct Parting {
    without: Option<Safeguard>,
}

impl Parting {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn may_sign(&self, state: &State) -> bool {
        let needed = match self.without {
            Some(Safeguard::NextAwaitsAnswers) => 0,
            Some(Safeguard::NextAwaitsAQuorum) => QUORUM - 1,
            _ => QUORUM,
        };
        state.signed < SHEETS && state.answers() >= needed
    }

    fn read(&self, operator: &mut Operator, serial: u8) {
        operator.read = operator.read.max(serial);
        let is_repeat = serial == operator.latest
            || (serial < operator.latest && self.has(Safeguard::GoesBySerial));
        if is_repeat {
            return;
        }
        if operator.is_latest_sighted && self.has(Safeguard::KeepsTheSightedOne) {
            operator.sighted = operator.latest;
        }
        operator.latest = serial;
        operator.is_latest_sighted = false;
    }

    /// The latest sheet that is sure to be in this operator's book.
    fn booked(&self, state: &State, operator: &Operator) -> u8 {
        // Any other is denied by the cheaters and one honest operator, and a seal need not wait for it.
        let is_undeniable = |serial: u8| {
            let holds = |it: &Operator| serial == it.latest || serial == it.sighted;
            state.operators.iter().all(holds)
        };
        let is_booked = |serial, is_sighted: bool| {
            (is_sighted && self.has(Safeguard::BooksByTheSightingsThatItKept))
                || (is_undeniable(serial) && (is_sighted || self.has(Safeguard::KeepsTheLatestOne)))
        };
        let held = [
            (operator.latest, operator.is_latest_sighted),
            (operator.sighted, true),
        ];
        let booked = held.into_iter().filter(|it| is_booked(it.0, it.1));
        booked.map(|(serial, _)| serial).max().unwrap_or(0)
    }

    /// The latest sheet that counts, if the cheaters choose which honest seals do.
    fn counted(&self, state: &State) -> u8 {
        let mut books = state.operators.map(|it| self.booked(state, &it));
        books.sort_unstable();
        books[QUORUM - CHEATERS - 1]
    }
}

impl State {
    /// To the last sheet, with the cheaters'.
    fn answers(&self) -> usize {
        let honest = self.operators.iter();
        CHEATERS + honest.filter(|it| it.answered == self.signed).count()
    }
}

impl Model for Parting {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.may_sign(state).then_some(Step::Sign));
        for operator in 0..HONEST {
            steps.extend((1..=state.signed).map(|serial| Step::Read { operator, serial }));
            steps.extend([Step::GatherSightings(operator), Step::Answer(operator)]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Sign => next.signed += 1,
            Step::Read { operator, serial } => self.read(&mut next.operators[operator], serial),
            Step::GatherSightings(operator) => {
                let it = &mut next.operators[operator];
                it.is_latest_sighted = it.latest > 0;
            }
            Step::Answer(operator) => {
                let it = &mut next.operators[operator];
                if it.is_latest_sighted || !self.has(Safeguard::AnswersOnlyOnceSighted) {
                    it.answered = it.answered.max(it.latest);
                }
            }
        }
        if next.answers() >= QUORUM {
            next.held = next.signed;
        }
        next.operators.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HELD_COUNTS, |model: &Self, state: &State| {
                model.counted(state) >= state.held
            }),
            // This is all that a sheet with room is promised.
            Property::always(READ_COUNTS, |model: &Self, state: &State| {
                let counted = model.counted(state);
                state.operators.iter().any(|it| it.read <= counted)
            }),
            Property::sometimes("operators close far apart", |_, state: &State| {
                let latest = state.operators.map(|it| it.latest);
                (1..=SHEETS).all(|serial| latest.contains(&serial))
            }),
        ]
    }
}

#[test]
fn a_withdrawal_that_has_reached_the_operators_counts_whatever_is_signed_after_it() {
    let model = Parting { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::KeepsTheSightedOne, HELD_COUNTS),
        (Safeguard::KeepsTheLatestOne, READ_COUNTS),
        (Safeguard::GoesBySerial, READ_COUNTS),
        (Safeguard::AnswersOnlyOnceSighted, HELD_COUNTS),
        (Safeguard::BooksByTheSightingsThatItKept, HELD_COUNTS),
        (Safeguard::NextAwaitsAnswers, READ_COUNTS),
        (Safeguard::NextAwaitsAQuorum, READ_COUNTS),
    ] {
        let without = Some(safeguard);
        let search = Parting { without }.checker();
        let finished = stateright::HasDiscoveries::AnyOf([broken].into());
        let search = search.finish_when(finished).spawn_bfs().join();
        assert!(search.discovery(broken).is_some(), "{safeguard:?}");
    }
}
