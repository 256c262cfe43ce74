//! The founder's machine and one other: on an empty folder, or on a copy of the founder's that
//! knows itself to be old. A copy that does not know is the stated risk of the grace period.
//!
//! The grace period may end at any moment, since two cheaters and two laggards make any node think
//! itself level. The log stores blocks apart from the node, so a disk may hold a block that no
//! process has looked at. Only this operator's announcements are in the log, so an epoch is a
//! length of the log.

use super::{GENESIS, ME, assert_breaks, assert_sound, unsigned};
use bulkhead_protocol::{
    folder::{Folder, Identity, Role},
    incarnation::{Announced, NewIncarnation, Scope},
    ledger::{Entry, Ledger, Process},
};
use stateright::{Model, Property};
use std::collections::BTreeSet;

const ONE_DISK: &str = "one disk votes in each epoch";
const STAYS_REPLACED: &str = "a replaced folder begins no incarnation";
const GRACE_USED: &str = "the second machine votes by the grace period";
const STARTS_MAX: u8 = 4;
const INCARNATIONS_MAX: usize = 3;
const FOUNDER: Identity = Identity {
    id: Folder::FOUNDER.id,
    generation: Some(Folder::FOUNDER.generation),
};
const EMPTY: Identity = Identity {
    id: [1; 16],
    generation: None,
};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Design {
    Bulkhead,
    /// What it did: only a block that arrives is compared with the disk, and not those that are
    /// replayed.
    ReplayUnchecked,
}

struct Voting {
    design: Design,
    second: Identity,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Machine {
    identity: Identity,
    is_retired: bool,
    announced: Announced,
    is_rebuilding: bool,
    /// How much of the log is on the disk.
    stored: usize,
    node: Option<Node>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Node {
    process: Process,
    /// How much of the log its ledger has taken.
    applied: usize,
    is_recorded: bool,
    has_announced: bool,
    has_grace: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    machines: [Machine; 2],
    starts: u8,
    log: Vec<NewIncarnation>,
    submitted: BTreeSet<NewIncarnation>,
    /// Each is an epoch and a machine.
    votes: BTreeSet<(usize, usize)>,
}

#[derive(Debug, Clone, PartialEq)]
enum Action {
    /// Kills the machine's process, if it has one.
    Start(usize),
    Store(usize),
    Apply(usize),
    Announce(usize),
    EndGrace(usize),
    Order(NewIncarnation),
}

fn ledger_of(log: &[NewIncarnation]) -> Ledger {
    let mut ledger = GENESIS.clone();
    for announcement in log {
        ledger
            .replay(&Entry::Incarnation(unsigned(announcement.clone())))
            .unwrap();
    }
    ledger
}

impl Voting {
    fn check_disk(&self, machine: &mut Machine, ledger: &Ledger) {
        match machine.identity.role(Some(ledger.control_folder(ME))) {
            Role::Retired { .. } => return retire(machine),
            Role::Holder(folder) => {
                machine.identity.generation.get_or_insert(folder.generation);
            }
            Role::Claimant(_) | Role::Early => {}
        }
        machine.is_rebuilding |= ledger.refutes_disk(ME, machine.identity.id, &machine.announced);
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Start(index) => {
                let machine = &mut state.machines[index];
                if machine.is_retired || state.starts == STARTS_MAX {
                    return None;
                }
                state.starts += 1;
                let process = Process::Successor([state.starts; 16]);
                let applied = machine.stored;
                machine.node = Some(Node {
                    process,
                    applied,
                    is_recorded: false,
                    has_announced: false,
                    has_grace: false,
                });
                if self.design != Design::ReplayUnchecked {
                    self.check_disk(machine, &ledger_of(&state.log[..applied]));
                }
            }
            Action::Store(index) => {
                let machine = &mut state.machines[index];
                if machine.node.is_none() || machine.stored == state.log.len() {
                    return None;
                }
                machine.stored += 1;
            }
            Action::Apply(index) => {
                let machine = &mut state.machines[index];
                let node = machine.node.as_mut()?;
                node.applied += 1;
                node.has_announced = false;
                let ledger = ledger_of(state.log.get(..node.applied)?);
                let was_recorded = node.is_recorded;
                node.is_recorded = ledger.names(ME, node.process);
                self.check_disk(machine, &ledger);
                if was_recorded {
                    retire(machine);
                }
                vote_if_entitled(state, index);
            }
            Action::Announce(index) => {
                let machine = &mut state.machines[index];
                let node = machine
                    .node
                    .as_mut()
                    .filter(|node| !node.is_recorded && !node.has_announced)?;
                let Process::Successor(nonce) = node.process else {
                    return None;
                };
                let ledger = ledger_of(&state.log[..node.applied]);
                let role = machine.identity.role(Some(ledger.control_folder(ME)));
                let folder = match role {
                    Role::Holder(folder) | Role::Claimant(folder) => folder,
                    // Only a node that has not looked at its replay gets here. The ledger will
                    // refuse it.
                    Role::Retired { .. } | Role::Early => Folder::FOUNDER,
                };
                let incarnation = ledger.incarnation(Scope::Control, ME) + 1;
                let announcement = NewIncarnation {
                    scope: Scope::Control,
                    incarnation,
                    nonce,
                    folder: Some(folder),
                };
                node.has_announced = true;
                machine.announced.note(&announcement);
                state.submitted.insert(announcement);
            }
            Action::EndGrace(index) => {
                let machine = &mut state.machines[index];
                let node = machine
                    .node
                    .as_mut()
                    .filter(|node| node.has_announced && !machine.is_rebuilding)?;
                node.has_grace = true;
                vote_if_entitled(state, index);
            }
            Action::Order(announcement) => {
                ledger_of(&state.log)
                    .allows(&Entry::Incarnation(unsigned(announcement.clone())))
                    .ok()?;
                state
                    .submitted
                    .retain(|other| other.incarnation > announcement.incarnation);
                state.log.push(announcement);
            }
        }
        Some(())
    }
}

fn retire(machine: &mut Machine) {
    machine.is_retired = true;
    machine.node = None;
}

fn vote_if_entitled(state: &mut State, index: usize) {
    let machine = &mut state.machines[index];
    let Some(node) = machine.node else { return };
    if node.is_recorded || (node.has_grace && !machine.is_rebuilding) {
        // The log starts an engine only once its epoch's first block is on the disk.
        machine.stored = machine.stored.max(node.applied);
        machine.is_rebuilding = false;
        state.votes.insert((node.applied, index));
    }
}

impl Model for Voting {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node = Node {
            process: Process::Founder,
            applied: 0,
            is_recorded: true,
            has_announced: false,
            has_grace: false,
        };
        let founder = Machine {
            identity: FOUNDER,
            is_retired: false,
            announced: Announced::default(),
            is_rebuilding: false,
            stored: 0,
            node: Some(node),
        };
        let second = Machine {
            identity: self.second,
            is_rebuilding: true,
            node: None,
            ..founder.clone()
        };
        let votes = [(0, 0)].into();
        vec![State {
            machines: [founder, second],
            starts: 0,
            log: Vec::new(),
            submitted: BTreeSet::new(),
            votes,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for action in [
            Action::Start,
            Action::Store,
            Action::Apply,
            Action::Announce,
            Action::EndGrace,
        ] {
            actions.extend([action(0), action(1)]);
        }
        if state.log.len() < INCARNATIONS_MAX {
            actions.extend(state.submitted.iter().cloned().map(Action::Order));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.step(&mut next, action)?;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let one_disk = |_: &Self, state: &State| {
            state
                .votes
                .iter()
                .all(|&(epoch, machine)| !state.votes.contains(&(epoch, 1 - machine)))
        };
        let stays_replaced = |_: &Self, state: &State| {
            state
                .log
                .is_sorted_by_key(|incarnation| incarnation.folder.map(|folder| folder.id))
        };
        let grace_used =
            |_: &Self, state: &State| state.machines[1].node.is_some_and(|node| node.has_grace);
        vec![
            Property::always(ONE_DISK, one_disk),
            Property::always(STAYS_REPLACED, stays_replaced),
            Property::sometimes(GRACE_USED, grace_used),
        ]
    }
}

#[test]
fn a_replaced_control_node_never_votes_beside_its_successor() {
    assert_sound(Voting {
        design: Design::Bulkhead,
        second: EMPTY,
    });
}

#[test]
fn nor_beside_one_on_a_copy_of_its_folder() {
    assert_sound(Voting {
        design: Design::Bulkhead,
        second: FOUNDER,
    });
}

#[test]
fn both_do_if_the_log_is_replayed_unchecked() {
    for second in [EMPTY, FOUNDER] {
        assert_breaks(
            Voting {
                design: Design::ReplayUnchecked,
                second,
            },
            ONE_DISK,
        );
    }
}
