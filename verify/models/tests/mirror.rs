//! A shard's move to a spare that has its mirror: rules Z1 to Z4 of `docs/protocol/recovery.md`.
//!
//! One operator has an owner and a spare. The owner promises things, such as receipts and grants, and
//! answers questions about grants. The spare may take the shard at any moment, also while the owner
//! runs and knows nothing of it. The spare may restart, and the owner may give its mirror up, at any
//! moment too. So no timer has a part.
//!
//! The other operators are left out. A successor without a mirror recovers from five of them, which
//! `receipts` searches.

use stateright::{Checker, Model, Property};

const PROMISES_MAX: u8 = 3;
const MIRRORS_MAX: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    PromisesWaitForTheSpare,
    AnswersWaitForTheSpare,
    OwnerWaitsForTheLog,
    LogRefusesALateDrop,
    SpareStopsConfirming,
    SpareNeedsAWholeMirror,
    SpareHeedsDrops,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Mirror {
    serial: u8,
    records: u8,
    is_whole: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    written: u8,
    promised: u8,
    serial: u8,
    /// The owner has called this serial's mirror whole.
    is_bound: bool,
    confirmed: u8,
    is_dropping: bool,
    mirror: Option<Mirror>,
    has_spare_taken_over: bool,
    /// The log's: mirrors below this serial are dropped.
    dropped: u8,
    is_successor_logged: bool,
    /// What the successor has, once it has gone on from its mirror.
    inherited: Option<u8>,
    has_answered_beside_successor: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Write,
    Promise,
    Answer,
    Bind,
    Copy,
    AskToDrop,
    LogDrop,
    BeginAnew,
    RestartSpare,
    TakeOver,
    LogSuccessor,
    Inherit,
}

struct Mirroring {
    without: Option<Safeguard>,
}

impl Model for Mirroring {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Write, Promise, Answer, Bind, Copy, AskToDrop, LogDrop]);
        steps.extend([BeginAnew, RestartSpare, TakeOver, LogSuccessor, Inherit]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let has = |safeguard| self.without != Some(safeguard);
        let spare_confirms = !(state.has_spare_taken_over && has(Safeguard::SpareStopsConfirming));
        let mut next = state.clone();
        match step {
            Step::Write if state.written < PROMISES_MAX => next.written += 1,
            Step::Promise if state.is_bound && has(Safeguard::PromisesWaitForTheSpare) => {
                next.promised = state.promised.max(state.confirmed);
            }
            Step::Promise => next.promised = state.written,
            Step::Answer => {
                let waits = state.is_bound && has(Safeguard::AnswersWaitForTheSpare);
                if waits && !spare_confirms {
                    return None;
                }
                next.has_answered_beside_successor |= state.inherited.is_some();
            }
            Step::Bind => next.is_bound = true,
            Step::Copy if spare_confirms => {
                next.confirmed = state.written;
                next.mirror = Some(Mirror {
                    serial: state.serial,
                    records: state.written,
                    is_whole: state.is_bound,
                });
            }
            Step::AskToDrop => next.is_dropping = true,
            Step::LogDrop if state.is_successor_logged && has(Safeguard::LogRefusesALateDrop) => {
                return None;
            }
            Step::LogDrop if state.is_dropping => next.dropped = state.serial + 1,
            Step::BeginAnew if state.is_dropping && state.serial < MIRRORS_MAX => {
                let is_in_force = state.is_bound && state.dropped <= state.serial;
                if is_in_force && has(Safeguard::OwnerWaitsForTheLog) {
                    return None;
                }
                next.serial += 1;
                next.is_bound = false;
                next.is_dropping = false;
                next.confirmed = 0;
            }
            Step::RestartSpare => next.mirror = None,
            Step::TakeOver => next.has_spare_taken_over = true,
            Step::LogSuccessor if state.has_spare_taken_over => next.is_successor_logged = true,
            Step::Inherit if state.is_successor_logged && state.inherited.is_none() => {
                let mirror = state.mirror?;
                if !mirror.is_whole && has(Safeguard::SpareNeedsAWholeMirror) {
                    return None;
                }
                if mirror.serial < state.dropped && has(Safeguard::SpareHeedsDrops) {
                    return None;
                }
                next.inherited = Some(mirror.records);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| {
                state.inherited.is_none_or(|it| it >= state.promised)
            }),
            Property::always(SILENT, |_, state: &State| {
                !state.has_answered_beside_successor
            }),
            Property::sometimes("a later mirror serves", |_, state: &State| {
                state.inherited == Some(PROMISES_MAX) && state.dropped > 0
            }),
        ]
    }
}

const KEPT: &str = "the successor has all that the owner ever promises";
const SILENT: &str = "the owner answers nothing once the successor may grant";

#[test]
fn a_spare_with_a_mirror_keeps_every_promise() {
    let model = Mirroring { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::PromisesWaitForTheSpare, KEPT),
        (Safeguard::AnswersWaitForTheSpare, SILENT),
        (Safeguard::OwnerWaitsForTheLog, KEPT),
        (Safeguard::LogRefusesALateDrop, KEPT),
        (Safeguard::SpareStopsConfirming, KEPT),
        (Safeguard::SpareNeedsAWholeMirror, KEPT),
        (Safeguard::SpareHeedsDrops, KEPT),
    ] {
        let without = Some(safeguard);
        let checker = Mirroring { without }.checker().spawn_bfs().join();
        checker.assert_any_discovery(broken);
    }
}
