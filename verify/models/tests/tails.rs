//! Fixing a window's sheets first, and checking them afterwards. The nodes do not work so yet:
//! `journal/2202-commit-first-and-check-afterwards.md` has the rules that this searches.
//!
//! A worker's door *reads* a sheet without checking it, and sights its bytes. Checks and receipts follow as time
//! allows. At the close it sends a *last word*, waits for a quorum's, and seals a checked part and an unchecked *tail*.
//!
//! There are three honest workers, a cheater, and one party with a quota of one sheet. Beside its own sheet there is
//! either a second one over its quota, or a forgery in its name from another party's link. The cheater's sightings,
//! last word and receipts are there whenever they do harm, and it seals anything that an honest worker would ack.
//! The close may move once.
//!
//! Time, restarts and the copying of books are left out. `receipts` and `one_close` search those.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const QUORUM: usize = 3;
const ONE_HONEST: usize = 2;

/// One bit for each sheet. A lower bit is a lower hash.
type Sheets = u8;
const OTHER: Sheets = 1;
const OWN: Sheets = 2;
const BOTH: Sheets = OTHER | OWN;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Other {
    OverTheQuota,
    Forged,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Safeguard {
    /// And not the party that unchecked bytes name.
    TheDoorChargesTheLink,
    NothingIsReadAfterTheLastWord,
    /// Earlier sightings may have been lost.
    TheLastWordCoversAllSightings,
    TheLastWordNamesTheMove,
    TheSealWaitsForLastWords,
    /// Today it is seals that close a worker whose own close has not come.
    LastWordsCloseTheOthers,
    NoReceiptAfterTheSeal,
    AnAckNeedsSightings,
    AnAckNeedsNoCheck,
    /// A cheater calls checked whatever it likes.
    CheckedPartsAreCheckedAgain,
    InvalidSheetsTakeNoQuota,
    CheckedPartsComeFirst,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Seal {
    checked: Sheets,
    tail: Sheets,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Worker {
    /// What came to its door before its close, whether or not that had room.
    arrived_in_time: Sheets,
    sighted: Sheets,
    receipted: Sheets,
    is_closed: bool,
    /// Its last word before the move, where that still counts.
    stale_word: Option<Sheets>,
    seal: Option<Seal>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    other: Other,
    /// Sorted, since none refers to another.
    workers: [Worker; HONEST],
    has_moved: bool,
    /// The sheets that count, once the window is agreed.
    counted: Option<Sheets>,
}

impl State {
    fn valid(&self) -> Sheets {
        match self.other {
            Other::OverTheQuota => BOTH,
            Other::Forged => OWN,
        }
    }

    fn anywhere(&self, sheets_of: impl Fn(&Worker) -> Sheets) -> Sheets {
        self.workers.iter().fold(0, |all, it| all | sheets_of(it))
    }

    fn closed(&self) -> usize {
        self.workers.iter().filter(|it| it.is_closed).count()
    }

    /// With the cheater's receipt.
    fn saved(&self) -> Sheets {
        held_by(QUORUM - 1, &self.workers.map(|it| it.receipted))
    }

    /// A party beyond its quota is promised nothing.
    fn timely(&self) -> Sheets {
        let is_within_quota = self.anywhere(|it| it.arrived_in_time) & self.valid() != BOTH;
        let everywhere = held_by(QUORUM, &self.workers.map(|it| it.arrived_in_time));
        if is_within_quota {
            everywhere & self.valid()
        } else {
            0
        }
    }
}

/// The sheets that are in at least so many of the sets.
fn held_by(count: usize, sets: &[Sheets]) -> Sheets {
    let holders = |sheet: Sheets| sets.iter().filter(|set| **set & sheet != 0).count();
    [OTHER, OWN]
        .into_iter()
        .filter(|it| holders(*it) >= count)
        .sum()
}

fn lowest(sheets: Sheets) -> Sheets {
    sheets & sheets.wrapping_neg()
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Arrive(usize, Sheets),
    Check(usize, Sheets),
    /// By its clock, or by its administrator.
    Close(usize),
    FollowTheOthers(usize),
    /// On the last words of both honest peers, or of the one that is named and the cheater's empty one.
    Seal(usize, Option<usize>),
    Move,
    /// The log takes the three honest seals, or the cheater's in the place of one.
    Agree(Option<(usize, Seal)>),
}

struct Tails {
    without: Option<Safeguard>,
}

impl Tails {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn arrive(&self, other: Other, worker: &mut Worker, sheet: Sheets) {
        if !worker.is_closed {
            worker.arrived_in_time |= sheet;
        } else if self.has(Safeguard::NothingIsReadAfterTheLastWord) {
            return;
        }
        let share_a_quota =
            other == Other::OverTheQuota || !self.has(Safeguard::TheDoorChargesTheLink);
        if !share_a_quota || worker.sighted == 0 {
            worker.sighted |= sheet;
        }
    }

    /// The sightings that a worker's last word is sure to bring. `None` if it has sent none.
    fn last_word(&self, worker: &Worker) -> Option<Sheets> {
        let word = worker
            .stale_word
            .or(worker.is_closed.then_some(worker.sighted));
        if !self.has(Safeguard::TheSealWaitsForLastWords) {
            return word.or(Some(0));
        }
        word.map(|it| {
            if self.has(Safeguard::TheLastWordCoversAllSightings) {
                it
            } else {
                0
            }
        })
    }

    /// The least that it may seal.
    fn seal(&self, state: &State, sealer: usize, only: Option<usize>) -> Option<Seal> {
        let own = &state.workers[sealer];
        if !own.is_closed || own.seal.is_some() || only == Some(sealer) {
            return None;
        }
        let mut sightings = vec![own.sighted];
        for peer in (0..HONEST).filter(|it| *it != sealer && only.is_none_or(|only| only == *it)) {
            sightings.push(self.last_word(&state.workers[peer])?);
        }
        Some(Seal {
            checked: own.receipted,
            tail: own.sighted & held_by(ONE_HONEST, &sightings) & !own.receipted,
        })
    }

    fn is_acked(&self, state: &State, seal: Seal) -> bool {
        let sheets = seal.checked | seal.tail;
        let is_sighted = sheets & !state.anywhere(|it| it.sighted) == 0;
        let is_checked = sheets & !state.anywhere(|it| it.receipted) == 0;
        (is_sighted || !self.has(Safeguard::AnAckNeedsSightings))
            && (is_checked || self.has(Safeguard::AnAckNeedsNoCheck))
    }

    fn agree(&self, state: &State, cheater: Option<(usize, Seal)>) -> Option<Sheets> {
        let mut seals = state.workers.map(|it| it.seal);
        if let Some((place, seal)) = cheater {
            seals[place] = Some(seal);
        }
        let mut union = Seal::default();
        for seal in seals {
            let seal = seal.filter(|it| self.is_acked(state, *it))?;
            union.checked |= seal.checked;
            union.tail |= seal.tail;
        }
        Some(self.check_afterwards(union, state.valid()))
    }

    fn check_afterwards(
        &self,
        Seal {
            mut checked,
            mut tail,
        }: Seal,
        valid: Sheets,
    ) -> Sheets {
        if self.has(Safeguard::CheckedPartsAreCheckedAgain) {
            checked &= valid;
        }
        if !self.has(Safeguard::CheckedPartsComeFirst) {
            tail |= std::mem::take(&mut checked);
        }
        if self.has(Safeguard::InvalidSheetsTakeNoQuota) {
            tail &= valid;
        }
        if checked == 0 {
            lowest(tail) & valid
        } else {
            checked
        }
    }

    /// Whether nothing is left that honest workers do unprompted, apart from checks.
    fn has_settled(&self, state: &State) -> bool {
        let own_steps =
            (0..HONEST).flat_map(|it| [Step::FollowTheOthers(it), Step::Seal(it, None)]);
        let mut steps = own_steps.chain([Step::Agree(None)]);
        steps.all(|step| self.next_state(state, step).is_none())
    }
}

impl Model for Tails {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state_with = |other| State {
            other,
            workers: Default::default(),
            has_moved: false,
            counted: None,
        };
        [Other::OverTheQuota, Other::Forged].map(state_with).into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.counted.is_some() {
            return;
        }
        steps.extend([Step::Move, Step::Agree(None)]);
        for worker in 0..HONEST {
            steps.extend([
                Step::Close(worker),
                Step::FollowTheOthers(worker),
                Step::Seal(worker, None),
            ]);
            steps.extend((0..HONEST).map(|peer| Step::Seal(worker, Some(peer))));
            for sheet in [OTHER, OWN] {
                steps.extend([Step::Arrive(worker, sheet), Step::Check(worker, sheet)]);
            }
            for checked in 0..=BOTH {
                let tails = (0..=BOTH).filter(|tail| tail & checked == 0);
                steps.extend(tails.map(|tail| Step::Agree(Some((worker, Seal { checked, tail })))));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Arrive(worker, sheet) => {
                self.arrive(state.other, &mut next.workers[worker], sheet)
            }
            Step::Check(worker, sheet) => {
                let worker = &mut next.workers[worker];
                if worker.seal.is_none() || !self.has(Safeguard::NoReceiptAfterTheSeal) {
                    worker.receipted |= sheet & worker.sighted & state.valid();
                }
            }
            Step::Close(worker) => next.workers[worker].is_closed = true,
            Step::FollowTheOthers(worker) => {
                let sealed = state.workers.iter().filter(|it| it.seal.is_some()).count();
                let signs = if self.has(Safeguard::LastWordsCloseTheOthers) {
                    state.closed()
                } else {
                    sealed
                };
                next.workers[worker].is_closed |= signs >= ONE_HONEST;
            }
            Step::Seal(worker, only) => {
                next.workers[worker].seal = Some(self.seal(state, worker, only)?)
            }
            Step::Move if state.has_moved => {}
            Step::Move => {
                next.has_moved = true;
                for worker in &mut next.workers {
                    if worker.is_closed && !self.has(Safeguard::TheLastWordNamesTheMove) {
                        worker.stale_word = Some(worker.sighted);
                    }
                    worker.is_closed = false;
                    worker.seal = None;
                }
            }
            Step::Agree(cheater) => next.counted = Some(self.agree(state, cheater)?),
        }
        next.workers.sort();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED, |_, state: &State| {
                state.counted.is_none_or(|it| state.saved() & !it == 0)
            }),
            Property::always(TIMELY, |_, state: &State| {
                state.counted.is_none_or(|it| state.timely() & !it == 0)
            }),
            Property::always(NOT_LATE, |_, state: &State| {
                state.counted.unwrap_or(0) & !state.anywhere(|it| it.arrived_in_time) == 0
            }),
            Property::always(VALID, |_, state: &State| {
                state.counted.unwrap_or(0) & !state.valid() == 0
            }),
            Property::always(AGREES, |model: &Self, state: &State| {
                state.counted.is_some() || state.closed() < ONE_HONEST || !model.has_settled(state)
            }),
            Property::sometimes(
                "a sheet counts that nobody had checked",
                |_, state: &State| {
                    state.counted == Some(OWN) && state.anywhere(|it| it.receipted) == 0
                },
            ),
            Property::sometimes(
                "a sheet that one honest worker has missed does not count",
                |_, state: &State| {
                    let arrivals = state.workers.map(|it| it.arrived_in_time);
                    state.counted == Some(0) && held_by(HONEST - 1, &arrivals) == OWN
                },
            ),
        ]
    }
}

const SAVED: &str = "a saved sheet counts";
const TIMELY: &str = "a sheet counts that reached a quorum of honest workers before their close";
const NOT_LATE: &str = "no sheet counts that reached no honest worker before its close";
const VALID: &str = "no invalid sheet counts";
const AGREES: &str = "a close is agreed without the cheater, and without any check";

#[test]
fn a_timely_sheet_counts_although_nobody_has_had_time_to_check_it() {
    let checker = Tails { without: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::TheDoorChargesTheLink, TIMELY),
        (Safeguard::NothingIsReadAfterTheLastWord, NOT_LATE),
        (Safeguard::TheLastWordCoversAllSightings, TIMELY),
        (Safeguard::TheLastWordNamesTheMove, TIMELY),
        (Safeguard::TheSealWaitsForLastWords, TIMELY),
        (Safeguard::LastWordsCloseTheOthers, AGREES),
        (Safeguard::NoReceiptAfterTheSeal, SAVED),
        (Safeguard::AnAckNeedsSightings, NOT_LATE),
        (Safeguard::AnAckNeedsNoCheck, AGREES),
        (Safeguard::CheckedPartsAreCheckedAgain, VALID),
        (Safeguard::InvalidSheetsTakeNoQuota, TIMELY),
        (Safeguard::CheckedPartsComeFirst, SAVED),
    ] {
        let without = Some(safeguard);
        let checker = Tails { without }.checker().spawn_bfs().join();
        assert!(
            checker.discovery(broken).is_some(),
            "{safeguard:?} is not needed"
        );
    }
}
