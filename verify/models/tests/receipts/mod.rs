//! Receipts, seals, recovery and moves: is a saved sheet always in the agreed set, and always on an
//! honest disk? And is a sheet that no honest operator took before its close always kept out?
//!
//! There is one sheet, three honest operators and a cheater. The search tries every order of the
//! [`Action`]s, with up to [`RESTARTS_MAX`] restarts, lost disks, moves of the shard and moves of
//! its close in all. The close moves once at most. At most one honest operator at a time has lost
//! its disk and not yet recovered. Each process sees the log as late as it likes, and one whose
//! shard has moved may go on giving receipts. What a process does is decided by the real `Intake`,
//! what the log takes by the real `Ledger`, and what counts as saved by the real `Tally`.
//!
//! A second search lets the sheet be pending while other things happen: see [`Sightings`].
//!
//! In a third, the window has no clock, and any operator may miss the close. A sheet is then in time
//! only if it exists while at most one honest operator has closed.
//!
//! In a fourth, the window stays open, and the party may be revoked at any time. No saved sheet may
//! then be struck.
//!
//! The cheater does the worst that it can: it gives a receipt that nothing voids, reports an empty
//! book, and seals one. It gives its sighting to whom and when it likes. In each state, the search
//! also tries what a process would do with a book of the cheater's that has the sheet.
//!
//! Left out:
//! - Holds. Every seal gets those that it needs, which only gives the search more to try.
//! - Honest peers' sightings. To its recipient, each is as good as the cheater's.
//! - Seals that have the sheet. Once one is in the log, the sheet counts.
//! - Time. A window closes, and its close moves, whenever the search likes.
//! - Crashes between a write and its sync, quotas, and the worker's judgement of its disk, which is
//!   a [`Belief`] here.

mod bidder;
mod log;
mod memo;
mod process;

use bidder::Receipt;
use bulkhead_primitives::{Committee, OperatorId, Shard, Window};
use log::Log;
use process::{Belief, Input, OutageStatus, Process, Step};
use stateright::{Checker, HasDiscoveries, Model, Property};

const COMMITTEE: Committee = Committee::Four;
const OPERATORS: usize = 4;
const HONEST: usize = 3;
const CHEATER: OperatorId = OperatorId(3);
const SHARD: Shard = Shard {
    window: Window {
        deployment: 0,
        round: 0,
        stage: 0,
    },
    index: 0,
};
const RESTARTS_MAX: u32 = 2;

const COUNTS: &str = "a saved sheet is in the agreed set";
const IS_KEPT: &str = "a saved sheet is on an honest disk";
const IS_PROVABLE: &str = "an honest operator can hand over its book with its sightings";
const IS_KEPT_OUT: &str = "nobody honest vouches for a sheet that nobody honest took in time";

/// A safeguard that the model takes out, in its own wiring around the real code.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    /// Receipts do not show the incarnations that their signer knew of.
    NoCrashVectors,
    /// A peer that has said nothing counts as having reported an empty book.
    RecoveryFromTooFew,
    ReceiptAfterTheSeal,
    /// A shard that has moved takes its empty disk for the one that it had.
    MoveKeepsItsDisk,
    /// The log takes a seal from before the close moved.
    VoidSealCounts,
    /// The cheater can sign a sighting in an honest operator's name.
    CheaterAloneSights,
    /// A peer answers a roll call although it has closed.
    ClosedPeerAnswers,
    /// A process that knows of the revocation gives a receipt for a sheet in its book.
    ReceiptAfterTheRevocation,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    log: Log,
    operators: [Operator; HONEST],
    /// All that have been signed, until the sheet is saved.
    receipts: Vec<Receipt>,
    is_saved: bool,
    /// The sheet has been sent to an honest process. Kept only where the window has no clock.
    is_made: bool,
    /// The sheet has reached an honest process that had neither closed nor yet to recover. Without
    /// a clock: it has existed before [the close](State::is_closed_by_hand).
    was_in_time: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Operator {
    process: Process,
    /// The process from which the shard has moved. It does not know that, until it hands its
    /// journal over.
    left_behind: Option<Process>,
    /// Since it lost its disk and until it recovers: what it makes of the one that it has.
    loss: Option<Belief>,
}

/// Honest operators are named by their index.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Action {
    SendSheet(usize),
    SendSheetToOldProcess(usize),
    SendSighting(usize),
    SendSightingToOldProcess(usize),
    AnswerRollCall {
        from: usize,
        to: usize,
    },
    CatchUpWithLog(usize),
    /// It closes, and its seal goes into the log. Closing any earlier would only keep it from
    /// giving receipts.
    Seal(usize),
    /// It closes, and its seal stays on its way, so that a move of the close can overtake it.
    SealIsDelayed(usize),
    CloseMoves,
    OldProcessSeals(usize),
    CheaterSeals,
    Revoke,
    /// Its party seal, which lacks the sheet, goes into the log.
    List(usize),
    OldProcessLists(usize),
    CheaterLists,
    Report {
        from: usize,
        to: usize,
    },
    CheaterReports {
        to: usize,
    },
    RestartOnSameDisk(usize),
    /// On a copy from before the window, which looks whole. That is safe only without a grace
    /// period.
    RestartOnOldDisk(usize),
    /// To an empty disk. If the old process does nothing more, this is a disk that is simply lost.
    Move(usize),
    Inherit(usize),
    /// Only with [`Bug::RecoveryFromTooFew`].
    SkipReport {
        from: usize,
        to: usize,
    },
}

struct Intakes {
    bug: Option<Bug>,
    sightings: Sightings,
    is_by_hand: bool,
    /// Party seals take the place of seals and moves.
    is_revoking: bool,
}

/// When the cheater's sighting reaches a process that has the sheet.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sightings {
    AtOnce,
    /// At any later time, or never. That multiplies the states, so there is one fault fewer.
    Delayed,
}

fn id(index: usize) -> OperatorId {
    OperatorId(index as u8)
}

impl State {
    fn processes(&self) -> impl Iterator<Item = &Process> {
        let operators = self.operators.iter();
        operators.flat_map(|it| it.left_behind.iter().chain([&it.process]))
    }

    /// Whether t + 1 honest operators take no bids, in any of their processes.
    fn is_closed_by_hand(&self) -> bool {
        let has_closed = |operator: &&Operator| {
            let mut processes = operator.left_behind.iter().chain([&operator.process]);
            processes.all(|process| process.summary.is_closed)
        };
        self.operators.iter().filter(has_closed).count() >= COMMITTEE.one_honest()
    }

    fn give(&mut self, to: usize, input: Input) -> Step {
        let operator = &mut self.operators[to];
        let step = operator.process.step(input);
        operator.process = step.process.clone();
        if operator.process.summary.recovery.is_none() {
            operator.loss = None;
        }
        step
    }

    fn hear_empty_book(&mut self, from: usize, to: usize) {
        let incarnation = self.operators[to].process.summary.view.incarnations[from];
        let outage_status = OutageStatus {
            incarnation,
            has_sheet: false,
            is_rebuilding: false,
        };
        self.give(to, Input::Hears(id(from), outage_status));
    }

    fn restart(&mut self, index: usize, belief: Belief, keeps_disk: bool) {
        self.log.incarnations[index] += 1;
        let operator = &mut self.operators[index];
        let before = if keeps_disk {
            Some(&operator.process)
        } else {
            None
        };
        operator.process = Process::start(id(index), self.log, belief, before);
        if !keeps_disk {
            operator.loss = Some(belief);
            operator.left_behind = None;
        }
        if operator.process.summary.recovery.is_none() {
            operator.loss = None;
        }
    }
}

impl Intakes {
    fn with(bug: Option<Bug>) -> Self {
        Self {
            bug,
            sightings: Sightings::AtOnce,
            is_by_hand: false,
            is_revoking: false,
        }
    }

    fn by_hand(bug: Option<Bug>) -> Self {
        Self {
            bug,
            sightings: Sightings::Delayed,
            is_by_hand: true,
            is_revoking: false,
        }
    }

    fn revoking(bug: Option<Bug>, sightings: Sightings) -> Self {
        Self {
            sightings,
            is_revoking: true,
            ..Self::with(bug)
        }
    }

    fn faults_max(&self) -> u32 {
        match self.sightings {
            Sightings::AtOnce => RESTARTS_MAX,
            Sightings::Delayed => RESTARTS_MAX - 1,
        }
    }

    fn has_faults_left(&self, state: &State) -> bool {
        let log = &state.log;
        log.incarnations.iter().sum::<u32>() + u32::from(log.has_close_moved) < self.faults_max()
    }

    fn may_close_move(&self, state: &State) -> bool {
        let log = &state.log;
        !self.is_by_hand
            && !self.is_revoking
            && self.has_faults_left(state)
            && !log.has_close_moved
            && log.with_moved_close().is_some()
    }

    fn note_sheet(&self, state: &mut State, is_recipient_open: bool) {
        if self.is_by_hand {
            state.is_made = true;
        } else {
            state.was_in_time |= is_recipient_open;
        }
    }

    fn send_sheet(&self, process: &Process) -> Step {
        let step = process.step(Input::Sheet);
        if self.sightings == Sightings::AtOnce && step.process.summary.is_sheet_pending {
            return step.process.step(Input::Sighting);
        }
        step
    }

    /// Offers the log each empty seal that the process has made.
    fn log_seal(&self, state: &mut State, process: &Process) -> Option<()> {
        let summary = &process.summary;
        let mut counts = summary.empty_seals?;
        if self.bug == Some(Bug::VoidSealCounts) {
            counts[0] = state.log.moves();
        }
        state.log = counts.iter().find_map(|moves| {
            state
                .log
                .with_empty_seal(summary.me, summary.incarnation, *moves)
        })?;
        Some(())
    }

    fn log_list(state: &mut State, process: &Process) -> Option<()> {
        let summary = &process.summary;
        if !summary.has_empty_list {
            return None;
        }
        state.log = state.log.with_empty_list(summary.me, summary.incarnation)?;
        Some(())
    }

    fn take_receipt(&self, state: &mut State, step: &Step) {
        let summary = &step.process.summary;
        let mut receipt = step.receipt;
        let is_forced = match self.bug {
            Some(Bug::ReceiptAfterTheSeal) => summary.empty_seals.is_some() && summary.is_closed,
            Some(Bug::ReceiptAfterTheRevocation) => summary.is_open() && summary.has_sheet_in_book,
            _ => false,
        };
        if is_forced {
            receipt = Some(Receipt {
                signer: summary.me,
                incarnation: Some(summary.incarnation),
                seen: summary.view.incarnations,
            });
        }
        let Some(mut receipt) = receipt else { return };
        if self.bug == Some(Bug::NoCrashVectors) {
            receipt.seen = [0; OPERATORS];
        }
        if let Err(index) = state.receipts.binary_search(&receipt) {
            state.receipts.insert(index, receipt);
        }
        if state.is_saved || bidder::may_be_saved(&state.receipts) {
            state.is_saved = true;
            state.receipts.clear();
        }
    }

    fn actions_of(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let Operator {
            process,
            left_behind,
            ..
        } = &state.operators[index];
        actions.push(Action::SendSheet(index));
        // One that comes before the sheet only waits for it.
        if process.summary.is_sheet_pending {
            actions.push(Action::SendSighting(index));
        }
        if left_behind
            .as_ref()
            .is_some_and(|old| old.summary.is_sheet_pending)
        {
            actions.push(Action::SendSightingToOldProcess(index));
        }
        if self.is_revoking {
            actions.extend([Action::List(index), Action::OldProcessLists(index)]);
        } else if state.log.empty_seals[index].is_none() {
            actions.push(Action::Seal(index));
        }
        if self.may_close_move(state) || self.is_by_hand {
            actions.push(Action::SealIsDelayed(index));
        }
        if process.summary.view != state.log {
            actions.push(Action::CatchUpWithLog(index));
        }
        if left_behind.is_some() {
            actions.push(Action::SendSheetToOldProcess(index));
            if !self.is_revoking {
                actions.push(Action::OldProcessSeals(index));
            }
            actions.push(Action::Inherit(index));
        }

        let peers = (0..HONEST).filter(|peer| *peer != index);
        if process.summary.awaits_roll_call {
            let answer = |from| Action::AnswerRollCall { from, to: index };
            actions.extend(peers.clone().map(answer));
        }
        if let Some(recovery) = process.summary.recovery {
            actions.push(Action::CheaterReports { to: index });
            actions.extend(peers.clone().map(|from| Action::Report { from, to: index }));
            let silent = (index + 1) % HONEST;
            if self.bug == Some(Bug::RecoveryFromTooFew) && recovery.heard[silent].is_none() {
                actions.push(Action::SkipReport {
                    from: silent,
                    to: index,
                });
            }
        }

        // The honest operators are alike, so the first to restart may as well be the first of them,
        // and so on.
        let is_next_in_order = index == 0 || state.log.incarnations[index - 1] > 0;
        if self.has_faults_left(state) && is_next_in_order {
            actions.push(Action::RestartOnSameDisk(index));
            if peers
                .clone()
                .all(|peer| state.operators[peer].loss.is_none())
            {
                actions.extend([Action::RestartOnOldDisk(index), Action::Move(index)]);
            }
        }
    }
}

impl Model for Intakes {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let log = Log {
            is_by_hand: self.is_by_hand,
            ..Log::default()
        };
        let operator = |index| Operator {
            process: Process::start(id(index), log, Belief::FirstIncarnation, None),
            left_behind: None,
            loss: None,
        };
        vec![State {
            log,
            operators: std::array::from_fn(operator),
            receipts: Vec::new(),
            is_saved: false,
            is_made: false,
            was_in_time: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // Its seal needs the ack of an honest operator that has closed.
        if state.log.empty_seals.iter().any(Option::is_some) {
            actions.push(Action::CheaterSeals);
        }
        if self.may_close_move(state) {
            actions.push(Action::CloseMoves);
        }
        if self.is_revoking {
            actions.extend([Action::Revoke, Action::CheaterLists]);
        }
        for index in 0..HONEST {
            self.actions_of(state, index, actions);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::SendSighting(index) => {
                let step = state.give(index, Input::Sighting);
                self.take_receipt(&mut state, &step);
            }
            Action::SendSightingToOldProcess(index) => {
                let old = state.operators[index].left_behind.as_mut()?;
                let step = old.step(Input::Sighting);
                *old = step.process.clone();
                self.take_receipt(&mut state, &step);
            }
            Action::AnswerRollCall { from, to } => {
                let Operator {
                    process,
                    left_behind,
                    ..
                } = &before.operators[from];
                let mut processes = left_behind.iter().chain([process]);
                let is_answered = processes.any(|it| it.step(Input::AskedIfOpen).says_open);
                if is_answered || self.bug == Some(Bug::ClosedPeerAnswers) {
                    let step = state.give(to, Input::HearsOpen);
                    self.take_receipt(&mut state, &step);
                }
            }
            Action::SendSheet(index) => {
                self.note_sheet(
                    &mut state,
                    before.operators[index].process.summary.is_open(),
                );
                let step = self.send_sheet(&before.operators[index].process);
                state.operators[index].process = step.process.clone();
                self.take_receipt(&mut state, &step);
            }
            Action::SendSheetToOldProcess(index) => {
                let old = state.operators[index].left_behind.as_mut()?;
                let was_open = old.summary.is_open();
                let step = self.send_sheet(old);
                *old = step.process.clone();
                self.note_sheet(&mut state, was_open);
                self.take_receipt(&mut state, &step);
            }
            Action::CatchUpWithLog(index) => {
                // A move of the close lets it book a sheet that was sighted after it had sealed.
                let step = state.give(index, Input::Sees(before.log));
                if step.receipt.is_some() {
                    self.take_receipt(&mut state, &step);
                }
            }
            Action::Seal(index) => {
                let step = state.give(index, Input::Close);
                self.log_seal(&mut state, &step.process)?;
            }
            Action::SealIsDelayed(index) => {
                state.give(index, Input::Close);
            }
            Action::CloseMoves => state.log = state.log.with_moved_close()?,
            Action::OldProcessSeals(index) => {
                let old = state.operators[index].left_behind.as_mut()?;
                let step = old.step(Input::Close);
                *old = step.process.clone();
                self.log_seal(&mut state, &step.process)?;
            }
            Action::CheaterSeals => {
                state.log = state.log.with_empty_seal(CHEATER, 0, state.log.moves())?
            }
            Action::Revoke => state.log.is_revoked = true,
            Action::List(index) => Self::log_list(&mut state, &before.operators[index].process)?,
            Action::OldProcessLists(index) => {
                Self::log_list(&mut state, before.operators[index].left_behind.as_ref()?)?;
            }
            Action::CheaterLists => state.log = state.log.with_empty_list(CHEATER, 0)?,
            Action::Report { from, to } => {
                let question = Input::AskedForReport(id(to), before.log.incarnations[to]);
                let outage_status = state.give(from, question).outage_status?;
                // It would ignore a report from an incarnation that it has not seen begin.
                if outage_status.incarnation
                    != before.operators[to].process.summary.view.incarnations[from]
                {
                    return None;
                }
                state.give(to, Input::Hears(id(from), outage_status));
            }
            Action::CheaterReports { to } => state.hear_empty_book(CHEATER.index(), to),
            Action::SkipReport { from, to } => state.hear_empty_book(from, to),
            Action::RestartOnSameDisk(index) => {
                state.restart(
                    index,
                    before.operators[index]
                        .loss
                        .unwrap_or(Belief::WholeWithGrace),
                    true,
                );
            }
            Action::RestartOnOldDisk(index) => {
                state.restart(index, Belief::WholeWithoutGrace, false)
            }
            Action::Move(index) => {
                let is_deceived = self.bug == Some(Bug::MoveKeepsItsDisk);
                state.restart(
                    index,
                    if is_deceived {
                        Belief::WholeWithGrace
                    } else {
                        Belief::Lacking
                    },
                    false,
                );
                // A worker offers only a disk that is whole.
                if before.operators[index].loss.is_none() {
                    state.operators[index].left_behind =
                        Some(before.operators[index].process.clone());
                }
            }
            Action::Inherit(index) => {
                let old = state.operators[index].left_behind.take()?;
                state.give(index, Input::Inherits(old));
            }
        }
        state.was_in_time |= state.is_made && !state.is_closed_by_hand();
        if state == *before { None } else { Some(state) }
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_rebuilt_sheet(operator: &Operator) -> bool {
            let summary = &operator.process.summary;
            let lacked_it = operator
                .left_behind
                .as_ref()
                .is_some_and(|old| !old.summary.has_sheet_on_disk);
            lacked_it
                && summary.recovery.is_none()
                && summary.is_closed
                && summary.has_sheet_in_book
        }
        fn has_inherited_sheet(operator: &Operator) -> bool {
            let summary = &operator.process.summary;
            summary
                .recovery
                .is_some_and(|recovery| recovery.has_inherited)
                && summary.has_sheet_in_book
        }
        fn has_reopened_for_sheet(operator: &Operator) -> bool {
            let summary = &operator.process.summary;
            summary.empty_seals.is_some() && !summary.is_closed && summary.has_sheet_in_book
        }
        let mut properties = vec![
            Property::always(COUNTS, |_, state: &State| {
                !(state.is_saved && (state.log.is_agreed() || state.log.strikes_sheet()))
            }),
            Property::always(IS_KEPT, |_, state: &State| {
                !state.is_saved
                    || state
                        .processes()
                        .any(|it| it.summary.has_sheet_on_disk && it.summary.leaves_sheet_behind)
            }),
            Property::always(IS_PROVABLE, |_, state: &State| {
                let mut summaries = state.processes().map(|process| &process.summary);
                summaries.all(|it| !it.has_sheet_in_book || it.has_sheet_on_disk)
            }),
            Property::always(IS_KEPT_OUT, |model: &Self, state: &State| {
                let can_forge = model.bug == Some(Bug::CheaterAloneSights);
                state.was_in_time
                    || !state
                        .processes()
                        .any(|it| it.takes_cheaters_sheet(can_forge))
            }),
        ];
        // These show that the search gets to where it could fail.
        if self.is_revoking {
            properties.extend([
                Property::sometimes(
                    "a booked sheet is struck after all the restarts",
                    |model: &Self, state: &State| {
                        state.log.empty_lists[0] == Some(model.faults_max())
                            && state.log.strikes_sheet()
                            && state.processes().any(|it| it.summary.has_sheet_in_book)
                    },
                ),
                Property::sometimes(
                    "a saved sheet is missing from a list",
                    |_, state: &State| {
                        state.is_saved
                            && state.log.empty_lists[..HONEST].iter().any(Option::is_some)
                    },
                ),
            ]);
            return properties;
        }
        properties.extend([
            Property::sometimes(
                "a window is agreed after all the restarts",
                |model: &Self, state: &State| {
                    let has_sealed_last = state.log.empty_seals[0] == Some(model.faults_max());
                    has_sealed_last && state.log.is_agreed()
                },
            ),
            Property::sometimes(
                "one that had sealed takes a sheet that is saved",
                |model: &Self, state: &State| {
                    // Without a clock no close moves.
                    let has_reopened = state.operators.iter().any(has_reopened_for_sheet);
                    state.is_saved && (has_reopened || model.is_by_hand)
                },
            ),
            Property::sometimes("an empty disk gets a saved sheet", |_, state: &State| {
                state.is_saved && state.operators.iter().any(has_rebuilt_sheet)
            }),
            Property::sometimes("an heir is handed a saved sheet", |_, state: &State| {
                state.is_saved && state.operators.iter().any(has_inherited_sheet)
            }),
        ]);
        properties
    }
}

#[test]
fn a_saved_sheet_is_never_lost() {
    search_everything(Intakes::with(None));
}

#[test]
fn nor_is_it_however_late_the_sightings_come() {
    search_everything(Intakes {
        sightings: Sightings::Delayed,
        ..Intakes::with(None)
    });
}

#[test]
fn nor_in_a_window_that_is_closed_by_hand_where_no_late_sheet_counts_whoever_misses_the_close() {
    search_everything(Intakes::by_hand(None));
}

#[test]
fn nor_is_it_struck_when_its_party_is_revoked() {
    search_everything(Intakes::revoking(None, Sightings::Delayed));
}

#[test]
fn a_receipt_after_the_revocation_is_for_a_sheet_that_is_struck() {
    let search = Intakes::revoking(Some(Bug::ReceiptAfterTheRevocation), Sightings::Delayed)
        .checker()
        .finish_when(HasDiscoveries::AnyOf([COUNTS].into()));
    search.spawn_bfs().join().assert_any_discovery(COUNTS);
}

/// On one thread, since the order of the search decides which history stands for a summary.
fn search_everything(model: Intakes) {
    let search = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = search.spawn_dfs().join();
    println!(
        "{} states, to a depth of {}",
        checker.unique_state_count(),
        checker.max_depth()
    );
    checker.assert_no_discovery(COUNTS);
    checker.assert_no_discovery(IS_KEPT);
    checker.assert_no_discovery(IS_PROVABLE);
    checker.assert_no_discovery(IS_KEPT_OUT);
    checker.assert_properties();
}

/// A shortest way to lose a saved sheet with this bug.
fn way_to_lose_a_sheet(bug: Bug) -> Vec<Action> {
    let search = Intakes::with(Some(bug))
        .checker()
        .finish_when(HasDiscoveries::AnyOf([COUNTS].into()));
    let actions = search
        .spawn_bfs()
        .join()
        .assert_any_discovery(COUNTS)
        .into_actions();
    println!("{bug:?}: {actions:?}");
    actions
}

#[test]
fn without_crash_vectors_a_receipt_from_a_lost_disk_counts() {
    let actions = way_to_lose_a_sheet(Bug::NoCrashVectors);
    assert!(
        actions
            .iter()
            .any(|action| matches!(action, Action::RestartOnOldDisk(_) | Action::Move(_)))
    );
}

#[test]
fn recovery_from_too_few_peers_loses_a_sheet() {
    let actions = way_to_lose_a_sheet(Bug::RecoveryFromTooFew);
    assert!(
        actions
            .iter()
            .any(|action| matches!(action, Action::SkipReport { .. }))
    );
}

#[test]
fn a_receipt_after_the_seal_is_for_a_sheet_that_does_not_count() {
    let actions = way_to_lose_a_sheet(Bug::ReceiptAfterTheSeal);
    assert!(
        actions
            .iter()
            .any(|action| matches!(action, Action::Seal(_)))
    );
}

#[test]
fn a_move_that_is_taken_to_keep_its_disk_loses_a_sheet() {
    let actions = way_to_lose_a_sheet(Bug::MoveKeepsItsDisk);
    assert!(
        actions
            .iter()
            .any(|action| matches!(action, Action::Move(_)))
    );
}

#[test]
fn a_seal_from_before_the_close_moved_lacks_a_sheet_that_was_saved_since() {
    let actions = way_to_lose_a_sheet(Bug::VoidSealCounts);
    assert!(actions.contains(&Action::CloseMoves));
}

#[test]
fn if_the_cheater_alone_can_sight_a_sheet_a_late_one_is_taken() {
    let bug = Some(Bug::CheaterAloneSights);
    let search = Intakes::with(bug)
        .checker()
        .finish_when(HasDiscoveries::AnyOf([IS_KEPT_OUT].into()));
    search.spawn_bfs().join().assert_any_discovery(IS_KEPT_OUT);
}

#[test]
fn if_a_peer_that_has_closed_answers_a_roll_call_a_late_sheet_is_taken() {
    let search = Intakes::by_hand(Some(Bug::ClosedPeerAnswers))
        .checker()
        .finish_when(HasDiscoveries::AnyOf([IS_KEPT_OUT].into()));
    search.spawn_bfs().join().assert_any_discovery(IS_KEPT_OUT);
}
