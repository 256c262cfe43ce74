//! Rules G1 to G4: one open window and one sheet, among three honest operators and a cheater.
//!
//! The cheater signs everything, so a quorum is any two honest operators. Any plan at all may be put
//! before anybody at any time, which covers false and stale reports. The old cluster runs on wherever
//! it is not fenced, and nobody learns that its close has become final. Left out are motions, which a
//! signer checks as it does a close, and lost disks.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
/// A plan is the set of the sheets that it carries, a bit for each. Sheets do not bear on each other.
const PLANS: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    ChecksOwnBook,
    ChecksOwnVotes,
    FencesBeforeSigning,
    JoinsOnce,
}

struct Refounding {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Operator {
    book: u8,
    has_voted_for_close: bool,
    is_fenced: bool,
    /// These two have a bit for each plan.
    signed: u8,
    joined: u8,
}

type State = [Operator; HONEST];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Receipt(u8),
    VoteForClose,
    Sign(u8),
    Finish(u8),
}

fn has_quorum(state: &State, holds: impl Fn(&Operator) -> bool) -> bool {
    state.iter().filter(|it| holds(it)).count() >= 2
}

/// The plans whose clusters can clear the window.
fn running(state: &State) -> impl Iterator<Item = u8> {
    (0..PLANS).filter(|plan| has_quorum(state, |it| it.joined >> plan & 1 == 1))
}

fn saved(state: &State) -> u8 {
    has_quorum(state, |it| it.book != 0).into()
}

impl Model for Refounding {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let mut steps = vec![Step::Receipt(1), Step::VoteForClose];
        steps.extend((0..PLANS).flat_map(|plan| [Step::Sign(plan), Step::Finish(plan)]));
        for operator in 0..HONEST {
            actions.extend(steps.iter().map(|step| (operator, *step)));
        }
    }

    fn next_state(&self, state: &State, (operator, step): Self::Action) -> Option<State> {
        let has = |safeguard| self.without != Some(safeguard);
        let mut next = *state;
        let me = &mut next[operator];
        match step {
            Step::Receipt(_) | Step::VoteForClose if me.is_fenced => return None,
            Step::Receipt(sheet) => me.book |= sheet,
            Step::VoteForClose => me.has_voted_for_close = true,
            Step::Sign(plan) if has(Safeguard::ChecksOwnBook) && me.book & !plan != 0 => {
                return None;
            }
            Step::Sign(_) if has(Safeguard::ChecksOwnVotes) && me.has_voted_for_close => {
                return None;
            }
            Step::Sign(plan) => {
                me.signed |= 1 << plan;
                me.is_fenced |= has(Safeguard::FencesBeforeSigning);
            }
            Step::Finish(_) if has(Safeguard::JoinsOnce) && me.joined != 0 => return None,
            Step::Finish(plan) if !has_quorum(state, |it| it.signed >> plan & 1 == 1) => {
                return None;
            }
            Step::Finish(plan) => {
                me.joined |= 1 << plan;
                me.is_fenced = true;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("saved sheets are carried", |_, state| {
                running(state).all(|plan| saved(state) & !plan == 0)
            }),
            Property::always("the window's pads are used once", |_, state| {
                let in_old_cluster = has_quorum(state, |it| it.has_voted_for_close);
                usize::from(in_old_cluster) + running(state).count() <= 1
            }),
            Property::sometimes("a cluster goes on with the sheet", |_, state| {
                saved(state) == 1 && running(state).count() == 1
            }),
        ]
    }
}

#[test]
fn a_refounding_keeps_saved_sheets_and_clears_a_window_once() {
    Refounding { without: None }
        .checker()
        .spawn_bfs()
        .join()
        .assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::ChecksOwnBook, "saved sheets are carried"),
        (Safeguard::FencesBeforeSigning, "saved sheets are carried"),
        (
            Safeguard::FencesBeforeSigning,
            "the window's pads are used once",
        ),
        (Safeguard::ChecksOwnVotes, "the window's pads are used once"),
        (Safeguard::JoinsOnce, "the window's pads are used once"),
    ] {
        let model = Refounding {
            without: Some(safeguard),
        };
        model
            .checker()
            .spawn_bfs()
            .join()
            .assert_any_discovery(broken);
    }
}
