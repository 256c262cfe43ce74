//! An operator makes folder after folder for one worker's address. Each earlier machine may be
//! dead, or run on.
//!
//! A worker may be told the holder by any prefix of the log: its control node may be behind, or
//! replaced itself, and frames may be late. So restarts of either add no run, since all that a
//! worker goes by is on its disk.

use super::{GENESIS, ME, assert_breaks, assert_sound, unsigned};
use bulkhead_protocol::{
    folder::{Folder, Identity, NewGeneration, Role, worker_seat},
    ledger::{Entry, Ledger},
};
use stateright::{Model, Property};
use std::collections::BTreeSet;

const LATEST_KEEPS_SEAT: &str = "once the latest folder has been fed, it holds the seat";
const EMPTY_GETS_SEAT: &str = "a latest folder that names none is never retired";
const ALL_FED: &str = "every folder is fed in its turn";
const FOLDERS: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Design {
    Bulkhead,
    /// A folder does not write down its generation.
    GenerationUnsaved,
    /// The control node claims the seat for any folder that has called, which may be dead by then.
    ControlNodeClaims,
    /// The operator lets a folder that names none, and has never been fed, run on. This is the
    /// stated limit.
    UnnamedRunsOn,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Worker {
    identity: Identity,
    is_named: bool,
    is_dead: bool,
    is_retired: bool,
    was_fed: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// In the order in which they were made.
    workers: Vec<Worker>,
    log: Vec<Folder>,
    submitted: BTreeSet<Folder>,
}

#[derive(Debug, Clone, PartialEq)]
enum Action {
    /// With the operator's command, which names the holder, or by starting on an empty folder.
    Make {
        is_named: bool,
    },
    Tell {
        worker: usize,
        prefix: usize,
    },
    Order(Folder),
}

fn claim(folder: Folder) -> Entry {
    Entry::Seat(unsigned(NewGeneration {
        seat: worker_seat("worker:1"),
        folder,
    }))
}

fn ledger_of(log: &[Folder]) -> Ledger {
    let mut ledger = GENESIS.clone();
    for &folder in log {
        ledger.replay(&claim(folder)).unwrap();
    }
    ledger
}

fn holder(log: &[Folder]) -> Option<Folder> {
    ledger_of(log).worker_folder(ME, worker_seat("worker:1"))
}

impl Design {
    fn make(self, state: &mut State, is_named: bool) {
        if let Some(last) = state.workers.last_mut() {
            last.is_dead = !last.is_named && !last.was_fed && self != Self::UnnamedRunsOn;
        }
        let next = holder(&state.log).map_or(1, |holder| holder.generation + 1);
        let identity = Identity {
            id: [state.workers.len() as u8; 16],
            generation: is_named.then_some(next),
        };
        state.workers.push(Worker {
            identity,
            is_named,
            is_dead: false,
            is_retired: false,
            was_fed: false,
        });
    }

    fn tell(self, state: &mut State, worker: usize, prefix: usize) {
        let worker = &mut state.workers[worker];
        match worker.identity.role(holder(&state.log[..prefix])) {
            Role::Claimant(folder) if !worker.is_dead || self == Self::ControlNodeClaims => {
                if ledger_of(&state.log).allows(&claim(folder)).is_ok() {
                    state.submitted.insert(folder);
                }
            }
            _ if worker.is_dead => {}
            Role::Holder(folder) => {
                if self != Self::GenerationUnsaved {
                    worker.identity.generation.get_or_insert(folder.generation);
                }
                worker.was_fed = true;
            }
            Role::Retired { .. } => worker.is_retired = true,
            Role::Claimant(_) | Role::Early => {}
        }
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.workers.len() < FOLDERS {
            actions.extend([true, false].map(|is_named| Action::Make { is_named }));
        }
        for worker in (0..state.workers.len()).filter(|&worker| !state.workers[worker].is_retired) {
            actions.extend((0..=state.log.len()).map(|prefix| Action::Tell { worker, prefix }));
        }
        actions.extend(state.submitted.iter().copied().map(Action::Order));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Make { is_named } => self.make(&mut next, is_named),
            Action::Tell { worker, prefix } => self.tell(&mut next, worker, prefix),
            Action::Order(folder) => {
                next.log.push(folder);
                // A claim that the ledger refuses now, it refuses for good.
                let ledger = ledger_of(&next.log);
                next.submitted
                    .retain(|&other| ledger.allows(&claim(other)).is_ok());
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let latest_keeps_seat = |_: &Self, state: &State| {
            let Some(latest) = state.workers.last().filter(|latest| latest.was_fed) else {
                return true;
            };
            holder(&state.log).is_some_and(|holder| holder.id == latest.identity.id)
        };
        let empty_gets_seat = |_: &Self, state: &State| {
            state
                .workers
                .last()
                .is_none_or(|latest| latest.is_named || !latest.is_retired)
        };
        let all_fed = |_: &Self, state: &State| {
            state.workers.iter().filter(|it| it.was_fed).count() == FOLDERS
        };
        vec![
            Property::always(LATEST_KEEPS_SEAT, latest_keeps_seat),
            Property::always(EMPTY_GETS_SEAT, empty_gets_seat),
            Property::sometimes(ALL_FED, all_fed),
        ]
    }
}

#[test]
fn no_earlier_folder_takes_the_seat_from_the_latest() {
    assert_sound(Design::Bulkhead);
}

#[test]
fn one_does_if_it_does_not_write_down_its_generation() {
    assert_breaks(Design::GenerationUnsaved, LATEST_KEEPS_SEAT);
}

#[test]
fn or_if_the_control_node_claims_on_its_behalf() {
    assert_breaks(Design::ControlNodeClaims, LATEST_KEEPS_SEAT);
}

#[test]
fn or_if_it_names_no_folder_and_calls_late() {
    assert_breaks(Design::UnnamedRunsOn, LATEST_KEEPS_SEAT);
}
