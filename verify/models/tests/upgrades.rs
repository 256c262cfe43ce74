//! Rules I1 to I5: five honest operators and two liars go back and forth between two releases.
//!
//! The old release has the old circuits and the old protocol. The new one has both of each. Any honest
//! operator restarts on either at any time, its word reaches the log late, and its worker may read any
//! earlier ledger. The liars log what they like, and administrators approve any motion that the ledger
//! takes. Left out are stocks of triples, whose names have the serial too, and consensus.

use stateright::{Checker, Model, Property};

const HONEST: usize = 5;
const OPERATORS: usize = 7;
const QUORUM: usize = 5;
/// Enough to raise, return, and raise again.
const SERIALS: usize = 4;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    ComparesCircuits,
    ReturnRaisesSerial,
    WaitsForAll,
    RemembersReturn,
    StopsAtRaise,
}

struct Upgrades {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Operator {
    runs_new: bool,
    has_logged_new: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    /// Sorted, since they are all alike.
    honest: [Operator; HONEST],
    liars_on_new: usize,
    /// Each serial that the ledger has named, and whether it was for the new circuits.
    circuits: Vec<(usize, bool)>,
    has_returned: bool,
    is_protocol_raised: bool,
    /// For each serial, a bit for each set of circuits that has used its masks.
    masks: [u8; SERIALS],
    has_outrun_an_operator: bool,
    has_undone_a_return: bool,
    has_skipped_an_entry: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    RestartOnOther(usize),
    Log(usize),
    Lie(usize),
    SwitchByMotion,
    RaiseByMotion,
    Compute { operator: usize, ledger: usize },
    ReadNewEntry(usize),
}

impl State {
    fn logged_new(&self) -> usize {
        self.liars_on_new + self.honest.iter().filter(|it| it.has_logged_new).count()
    }

    fn is_on_new_circuits(&self) -> bool {
        self.circuits.last().is_some_and(|&(_, is_new)| is_new)
    }
}

impl Upgrades {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn switch(&self, state: &mut State) -> Option<()> {
        let is_return = state.is_on_new_circuits();
        let mut serial = state.circuits.len();
        if is_return && !self.has(Safeguard::ReturnRaisesSerial) {
            serial -= 1;
        }
        state.has_returned = is_return;
        state.circuits.push((serial, !is_return));
        (state.circuits.len() <= SERIALS).then_some(())
    }

    fn follow_releases(&self, state: &mut State) -> Option<()> {
        let needed = if self.has(Safeguard::WaitsForAll) {
            OPERATORS
        } else {
            QUORUM
        };
        if state.logged_new() < needed {
            return Some(());
        }
        state.has_outrun_an_operator |= state.honest.iter().any(|it| !it.has_logged_new);
        state.is_protocol_raised = true;
        let is_held = state.has_returned && self.has(Safeguard::RemembersReturn);
        if state.is_on_new_circuits() || is_held {
            return Some(());
        }
        state.has_undone_a_return |= state.has_returned;
        self.switch(state)
    }
}

impl Model for Upgrades {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            circuits: vec![(0, false)],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend((0..=OPERATORS - HONEST).map(Step::Lie));
        let has_quorum = state.logged_new() >= QUORUM;
        if has_quorum || state.is_on_new_circuits() {
            steps.push(Step::SwitchByMotion);
        }
        if has_quorum {
            steps.push(Step::RaiseByMotion);
        }
        for operator in 0..HONEST {
            steps.extend([Step::RestartOnOther(operator), Step::Log(operator)]);
            steps
                .extend((0..state.circuits.len()).map(|ledger| Step::Compute { operator, ledger }));
            if state.is_protocol_raised {
                steps.push(Step::ReadNewEntry(operator));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::RestartOnOther(operator) => next.honest[operator].runs_new ^= true,
            Step::Log(operator) => {
                next.honest[operator].has_logged_new = state.honest[operator].runs_new;
                self.follow_releases(&mut next)?;
            }
            Step::Lie(liars) => {
                next.liars_on_new = liars;
                self.follow_releases(&mut next)?;
            }
            Step::SwitchByMotion => self.switch(&mut next)?,
            Step::RaiseByMotion => next.is_protocol_raised = true,
            Step::Compute { operator, ledger } => {
                let (serial, wants_new) = state.circuits[ledger];
                let uses_new = wants_new && state.honest[operator].runs_new;
                if uses_new != wants_new && self.has(Safeguard::ComparesCircuits) {
                    return None;
                }
                next.masks[serial] |= 1 << u8::from(uses_new);
            }
            Step::ReadNewEntry(operator) => {
                next.has_skipped_an_entry |=
                    !state.honest[operator].runs_new && !self.has(Safeguard::StopsAtRaise);
            }
        }
        next.honest.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a mask covers one value", |_, state: &State| {
                state.masks.iter().all(|users| users.count_ones() <= 1)
            }),
            Property::always("liars leave nobody behind", |_, state: &State| {
                !state.has_outrun_an_operator
            }),
            Property::always("a return stands", |_, state: &State| {
                !state.has_undone_a_return
            }),
            Property::always("no entry is skipped", |_, state: &State| {
                !state.has_skipped_an_entry
            }),
            Property::sometimes("liars hold nothing back", |_, state: &State| {
                state.liars_on_new == 0 && state.masks == [1, 2, 1, 2]
            }),
        ]
    }
}

#[test]
fn any_mix_of_releases_is_safe() {
    let model = Upgrades { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::ComparesCircuits, "a mask covers one value"),
        (Safeguard::ReturnRaisesSerial, "a mask covers one value"),
        (Safeguard::WaitsForAll, "liars leave nobody behind"),
        (Safeguard::RemembersReturn, "a return stands"),
        (Safeguard::StopsAtRaise, "no entry is skipped"),
    ] {
        let without = Some(safeguard);
        let search = Upgrades { without }.checker().spawn_bfs().join();
        search.assert_any_discovery(broken);
    }
}
