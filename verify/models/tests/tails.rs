//! Fixing a window's sheets first, and verifying their signatures afterwards: rules R3 and S1 to S3 of
//! `docs/protocol/inputs.md`.
//!
//! A worker's door *reads* a sheet. The worker *takes* it later, perhaps after its close, and sights its stamp. It
//! then says its *last word*, and seals once each sheet that it has taken is sighted or denied.
//!
//! There are three honest workers, a cheater, and one party. Beside its sheet there is a copy with a false signature,
//! from its own link or from that of a key that it has replaced. The cheater's sightings, denials and receipts are
//! there whenever they do harm, and it seals anything that an honest worker would ack. Any sighting may be lost.
//! The close may move once, and one worker may restart with no more than it has given receipts for.
//!
//! Time, and how books are copied and recovered, are left out. `receipts` and `one_close` search those.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const QUORUM: usize = 3;
const ONE_HONEST: usize = 2;

/// One bit for each stamp.
type Sheets = u8;
const SIGNED: Sheets = 1;
const FORGED: Sheets = 2;
const BOTH: Sheets = SIGNED | FORGED;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Forger {
    /// It has a quota for both.
    TheParty,
    /// The party has a quota for one.
    AThief,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    InTimeMeansReadInTime,
    NothingReadAfterTheCloseIsTaken,
    AThiefIsVerifiedFirst,
    TheLastWordWaitsForWhatWasRead,
    TheLastWordHasAChecksum,
    TheLastWordNamesTheMove,
    OneDenialIsNotEnough,
    LastWordsCloseTheOthers,
    AReceiptNeedsTheSignature,
    NoReceiptAfterTheSeal,
    AnAckNeedsSightings,
    AnAckNeedsNoSignature,
    TheStampCoversTheSignature,
    TheAgreedSetIsVerified,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Worker {
    /// What this process has read before its close.
    read_in_time: Sheets,
    waiting: Sheets,
    taken: Sheets,
    receipted: Sheets,
    is_closed: bool,
    has_spoken: bool,
    /// What it has denied before the move or its restart, where peers still go by that.
    old_denials: Sheets,
    /// An earlier process had said its last word.
    is_too_late: bool,
    seal: Option<Sheets>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Outcome {
    Counted(Sheets),
    /// Honest workers compute on different sets.
    Split,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    forger: Forger,
    /// Sorted, since none refers to another.
    workers: [Worker; HONEST],
    /// By any honest process. A sighting outlives its signer.
    ever_read_in_time: Sheets,
    ever_sighted: Sheets,
    has_moved: bool,
    has_restarted: bool,
    outcome: Option<Outcome>,
}

impl State {
    fn count(&self, holds: impl Fn(&Worker) -> bool) -> usize {
        self.workers.iter().filter(|it| holds(it)).count()
    }

    /// With the cheater's receipt.
    fn saved(&self) -> Sheets {
        let is_saved = |sheet: &Sheets| self.count(|it| it.receipted & sheet != 0) >= QUORUM - 1;
        [SIGNED, FORGED].into_iter().filter(is_saved).sum()
    }

    fn readers(&self) -> usize {
        self.count(|it| it.read_in_time & SIGNED != 0 && !it.is_too_late)
    }

    fn counted(&self) -> Option<Sheets> {
        match self.outcome? {
            Outcome::Counted(sheets) => Some(sheets),
            Outcome::Split => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Read(usize, Sheets),
    Take(usize, Sheets),
    GiveReceipt(usize, Sheets),
    /// By its clock, or by its administrator.
    Close(usize),
    FollowTheOthers(usize),
    SayLastWord(usize),
    /// With the cheater's denials or without.
    Seal(usize, bool),
    Restart(usize),
    Move,
    /// The log takes the three honest seals, or the cheater's in the place of one.
    Agree(Option<(usize, Sheets)>),
}

struct Tails {
    without: Option<Safeguard>,
}

impl Tails {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn take(&self, forger: Forger, worker: &mut Worker, sheet: Sheets) {
        if worker.waiting & sheet == 0 {
            return;
        }
        worker.waiting &= !sheet;
        let is_too_late =
            worker.has_spoken || (worker.is_closed && !self.has(Safeguard::InTimeMeansReadInTime));
        let is_stolen = forger == Forger::AThief && sheet == FORGED;
        let has_room = forger == Forger::TheParty || worker.taken == 0;
        if !is_too_late && has_room && !(is_stolen && self.has(Safeguard::AThiefIsVerifiedFirst)) {
            worker.taken |= sheet;
        }
    }

    /// What a peer may take it to have denied.
    fn denials(&self, worker: &Worker) -> Sheets {
        let denied = match worker.has_spoken {
            true if self.has(Safeguard::TheLastWordHasAChecksum) => BOTH & !worker.taken,
            true => BOTH,
            false => 0,
        };
        denied | worker.old_denials
    }

    /// The least that it may seal.
    fn seal(&self, state: &State, sealer: usize, does_cheater_deny: bool) -> Option<Sheets> {
        let own = &state.workers[sealer];
        if !own.has_spoken || own.seal.is_some() {
            return None;
        }
        let needed = if self.has(Safeguard::OneDenialIsNotEnough) {
            ONE_HONEST
        } else {
            1
        };
        let peers = (0..HONEST).filter(|it| *it != sealer);
        let peers = Vec::from_iter(peers.map(|it| &state.workers[it]));
        let mut book = own.receipted;
        for sheet in [SIGNED, FORGED] {
            let deniers = peers.iter().filter(|it| self.denials(it) & sheet != 0);
            let is_denied = deniers.count() + usize::from(does_cheater_deny) >= needed;
            if own.taken & sheet == 0 || book & sheet != 0 || is_denied {
                continue;
            }
            if peers.iter().all(|it| it.taken & sheet == 0) {
                return None;
            }
            book |= sheet;
        }
        Some(book)
    }

    fn is_acked(&self, state: &State, book: Sheets) -> bool {
        let is_sighted = book & !state.ever_sighted == 0;
        let is_verified = book == 0 || state.count(|it| book & !it.receipted == 0) > 0;
        (is_sighted || !self.has(Safeguard::AnAckNeedsSightings))
            && (is_verified || self.has(Safeguard::AnAckNeedsNoSignature))
    }

    fn agree(&self, state: &State, cheater: Option<(usize, Sheets)>) -> Option<Outcome> {
        let mut seals = state.workers.map(|it| it.seal);
        if let Some((place, book)) = cheater {
            seals[place] = Some(book);
        }
        let mut union = 0;
        for seal in seals {
            union |= seal.filter(|it| self.is_acked(state, *it))?;
        }
        // Under one name, each would verify the copy that it has.
        let holds_only = |sheet| state.count(|it| it.taken == sheet) > 0;
        let are_copies_different = holds_only(SIGNED) && holds_only(FORGED);
        if union != 0 && are_copies_different && !self.has(Safeguard::TheStampCoversTheSignature) {
            return Some(Outcome::Split);
        }
        if self.has(Safeguard::TheAgreedSetIsVerified) {
            union &= SIGNED;
        }
        Some(Outcome::Counted(union))
    }

    /// Whether nothing is left that honest workers do unprompted, apart from verifying.
    fn has_settled(&self, state: &State) -> bool {
        let steps_of = |it| {
            [
                Step::Take(it, SIGNED),
                Step::Take(it, FORGED),
                Step::FollowTheOthers(it),
                Step::SayLastWord(it),
                Step::Seal(it, false),
            ]
        };
        let mut steps = (0..HONEST).flat_map(steps_of).chain([Step::Agree(None)]);
        steps.all(|step| self.next_state(state, step).is_none())
    }

    fn step_worker(&self, state: &State, index: usize, step: Step) -> Option<Worker> {
        let mut worker = state.workers[index];
        match step {
            Step::Read(_, sheet) if !worker.is_closed => {
                worker.read_in_time |= sheet;
                worker.waiting |= sheet & !worker.taken;
            }
            Step::Read(_, sheet) if !self.has(Safeguard::NothingReadAfterTheCloseIsTaken) => {
                worker.waiting |= sheet & !worker.taken;
            }
            Step::Take(_, sheet) => self.take(state.forger, &mut worker, sheet),
            Step::GiveReceipt(_, sheet) => {
                let is_signed = sheet == SIGNED || !self.has(Safeguard::AReceiptNeedsTheSignature);
                let is_open = worker.seal.is_none() || !self.has(Safeguard::NoReceiptAfterTheSeal);
                if is_signed && is_open {
                    worker.receipted |= sheet & worker.taken;
                }
            }
            Step::Close(_) => worker.is_closed = true,
            Step::FollowTheOthers(_) => {
                let signs = if self.has(Safeguard::LastWordsCloseTheOthers) {
                    state.count(|it| it.has_spoken)
                } else {
                    state.count(|it| it.seal.is_some())
                };
                worker.is_closed |= signs >= ONE_HONEST;
            }
            Step::SayLastWord(_) => {
                let waits = self.has(Safeguard::TheLastWordWaitsForWhatWasRead);
                worker.has_spoken |= worker.is_closed && (worker.waiting == 0 || !waits);
            }
            Step::Seal(_, does_cheater_deny) => {
                worker.seal = Some(self.seal(state, index, does_cheater_deny)?);
            }
            _ => {}
        }
        Some(worker)
    }
}

impl Model for Tails {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state_with = |forger| State {
            forger,
            workers: Default::default(),
            ever_read_in_time: 0,
            ever_sighted: 0,
            has_moved: false,
            has_restarted: false,
            outcome: None,
        };
        [Forger::TheParty, Forger::AThief].map(state_with).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.outcome.is_some() {
            return;
        }
        steps.extend([Step::Move, Step::Agree(None)]);
        for worker in 0..HONEST {
            steps.extend([
                Step::Close(worker),
                Step::FollowTheOthers(worker),
                Step::SayLastWord(worker),
                Step::Seal(worker, false),
                Step::Seal(worker, true),
                Step::Restart(worker),
            ]);
            for sheet in [SIGNED, FORGED] {
                steps.extend(
                    [Step::Read, Step::Take, Step::GiveReceipt].map(|it| it(worker, sheet)),
                );
            }
            steps.extend((0..=BOTH).map(|book| Step::Agree(Some((worker, book)))));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Read(index, _)
            | Step::Take(index, _)
            | Step::GiveReceipt(index, _)
            | Step::Close(index)
            | Step::FollowTheOthers(index)
            | Step::SayLastWord(index)
            | Step::Seal(index, _) => {
                let worker = self.step_worker(state, index, step)?;
                next.ever_read_in_time |= worker.read_in_time;
                next.ever_sighted |= worker.taken;
                next.workers[index] = worker;
            }
            Step::Restart(_) if state.has_restarted => {}
            Step::Restart(index) => {
                next.has_restarted = true;
                let before = state.workers[index];
                next.workers[index] = Worker {
                    taken: before.receipted,
                    receipted: before.receipted,
                    old_denials: self.denials(&before),
                    is_too_late: before.has_spoken,
                    ..Worker::default()
                };
            }
            Step::Move if state.has_moved => {}
            Step::Move => {
                next.has_moved = true;
                for worker in &mut next.workers {
                    let stands = !self.has(Safeguard::TheLastWordNamesTheMove);
                    worker.old_denials = if stands { self.denials(worker) } else { 0 };
                    worker.is_closed = false;
                    worker.has_spoken = false;
                    worker.is_too_late = false;
                    worker.seal = None;
                }
            }
            Step::Agree(cheater) => next.outcome = Some(self.agree(state, cheater)?),
        }
        next.workers.sort();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED, |_, state: &State| {
                state.counted().is_none_or(|it| state.saved() & !it == 0)
            }),
            Property::always(TIMELY, |_, state: &State| {
                let is_promised = state.readers() >= QUORUM;
                !is_promised || state.counted().is_none_or(|it| it & SIGNED != 0)
            }),
            Property::always(NOT_LATE, |_, state: &State| {
                state.counted().unwrap_or(0) & !state.ever_read_in_time == 0
            }),
            Property::always(VALID, |_, state: &State| {
                state.counted().unwrap_or(0) & FORGED == 0
            }),
            Property::always(ONE_SET, |_, state: &State| {
                state.outcome != Some(Outcome::Split)
            }),
            Property::always(AGREES, |model: &Self, state: &State| {
                let has_closed = state.count(|it| it.is_closed) >= ONE_HONEST;
                state.outcome.is_some() || !has_closed || !model.has_settled(state)
            }),
            Property::sometimes(
                "a sheet counts that nobody had verified",
                |_, state: &State| {
                    state.counted() == Some(SIGNED) && state.count(|it| it.receipted != 0) == 0
                },
            ),
            Property::sometimes(
                "a sheet that one honest worker has missed does not count",
                |_, state: &State| state.counted() == Some(0) && state.readers() == HONEST - 1,
            ),
        ]
    }
}

const SAVED: &str = "a saved sheet counts";
const TIMELY: &str = "a sheet counts that a quorum of honest workers read before their close";
const NOT_LATE: &str = "no sheet counts that no honest worker read before its close";
const VALID: &str = "no sheet counts whose signature is false";
const ONE_SET: &str = "all honest workers count the same sheets";
const AGREES: &str = "a close is agreed without the cheater, and with no signature verified";

#[test]
fn a_timely_sheet_counts_although_nobody_has_had_time_to_verify_it() {
    let checker = Tails { without: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::InTimeMeansReadInTime, TIMELY),
        (Safeguard::NothingReadAfterTheCloseIsTaken, NOT_LATE),
        (Safeguard::AThiefIsVerifiedFirst, TIMELY),
        (Safeguard::TheLastWordWaitsForWhatWasRead, TIMELY),
        (Safeguard::TheLastWordHasAChecksum, TIMELY),
        (Safeguard::TheLastWordNamesTheMove, TIMELY),
        (Safeguard::OneDenialIsNotEnough, TIMELY),
        (Safeguard::LastWordsCloseTheOthers, AGREES),
        (Safeguard::AReceiptNeedsTheSignature, SAVED),
        (Safeguard::NoReceiptAfterTheSeal, SAVED),
        (Safeguard::AnAckNeedsSightings, NOT_LATE),
        (Safeguard::AnAckNeedsNoSignature, AGREES),
        (Safeguard::TheStampCoversTheSignature, ONE_SET),
        (Safeguard::TheAgreedSetIsVerified, VALID),
    ] {
        let without = Some(safeguard);
        let finish_when = stateright::HasDiscoveries::AllOf([broken].into());
        let checker = Tails { without }.checker().finish_when(finish_when);
        assert!(
            checker.spawn_bfs().join().discovery(broken).is_some(),
            "{safeguard:?} is not needed"
        );
    }
}
