//! A new cluster raises its protocol without its administrators: rule I6.
//!
//! Honest operators start on either release, upgrade and step back. The cheater logs and approves whatever
//! suits it. The raise on the word of all, and motions of administrators, are in the model of upgrades.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const QUORUM: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    OnlyFirstReleasesCount,
    SpeaksOnlyIfNewItself,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Operator {
    runs_new: bool,
    /// How many releases it has logged.
    logged: u8,
    has_logged_old: bool,
    approves: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// The cheater is the last.
    operators: [Operator; HONEST + 1],
    /// The honest operators at the raise.
    at_raise: Option<[Operator; HONEST]>,
}

#[derive(Debug, Clone, PartialEq)]
enum Step {
    Start { operator: usize, runs_new: bool },
    Approve(usize),
    Enact,
}

struct FirstRaise {
    without: Option<Safeguard>,
}

impl FirstRaise {
    fn began_with_new(&self, operator: &Operator) -> bool {
        operator.runs_new
            && (operator.logged == 1 || self.without == Some(Safeguard::OnlyFirstReleasesCount))
    }
}

impl Model for FirstRaise {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.at_raise.is_some() {
            return;
        }
        steps.push(Step::Enact);
        for operator in 0..=HONEST {
            steps.push(Step::Approve(operator));
            steps.extend([false, true].map(|runs_new| Step::Start { operator, runs_new }));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Start { operator, runs_new } => {
                let it = &mut next.operators[operator];
                if it.logged == 0 || it.runs_new != runs_new {
                    it.logged = 2.min(it.logged + 1);
                }
                it.runs_new = runs_new;
                it.has_logged_old |= !runs_new;
                // An approval ends with its incarnation.
                it.approves = false;
            }
            Step::Approve(HONEST) => next.operators[HONEST].approves = true,
            Step::Approve(operator) => {
                let me = &mut next.operators[operator];
                let may_speak = self.began_with_new(me)
                    || (me.runs_new && self.without == Some(Safeguard::SpeaksOnlyIfNewItself));
                let new = state.operators.iter().filter(|it| self.began_with_new(it));
                me.approves |= may_speak && new.count() >= QUORUM;
            }
            Step::Enact => {
                if state.operators.iter().filter(|it| it.approves).count() >= QUORUM {
                    next.at_raise = state.operators.first_chunk().copied();
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an old cluster can step back", |_, state: &State| {
                let honest = state.at_raise.iter().flatten();
                honest.filter(|it| it.has_logged_old).count() <= HONEST + 1 - QUORUM
            }),
            Property::always("who has upgraded is asked", |_, state: &State| {
                state.operators[..HONEST]
                    .iter()
                    .all(|it| !(it.approves && it.has_logged_old))
            }),
            Property::sometimes("the cheater's silence stops nothing", |_, state: &State| {
                state.at_raise.is_some() && state.operators[HONEST] == Operator::default()
            }),
            // That is the rule's cost: the operator stops until it has upgraded.
            Property::sometimes("one founder is left behind", |_, state: &State| {
                state.at_raise.iter().flatten().any(|it| !it.runs_new)
            }),
        ]
    }
}

#[test]
fn only_a_new_cluster_raises_itself() {
    let model = FirstRaise { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (
            Safeguard::OnlyFirstReleasesCount,
            "an old cluster can step back",
        ),
        (
            Safeguard::SpeaksOnlyIfNewItself,
            "who has upgraded is asked",
        ),
    ] {
        let without = Some(safeguard);
        let search = FirstRaise { without }.checker().spawn_bfs().join();
        search.assert_any_discovery(broken);
    }
}
