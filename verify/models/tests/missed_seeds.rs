//! Rules H9 and G11: one agreed round under a rule with state, among four operators of whom one has missed
//! its seeds. Any two may lose their disks at any step, and every disk may be as slow as it likes.
//!
//! One operator may cheat. It claims to have stored everything, and reports nothing. `disaster.rs` has the
//! rest of a refounding: the fences, the rival plans and the masks.

use stateright::{Checker, Model, Property};

const OPERATORS: usize = 4;
const QUORUM: usize = 3;
const ABSENTEE: usize = 0;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    Withholds,
    /// Without it, a worker waits only for its own record.
    AwaitsAQuorum,
    /// Without it, it waits only for records.
    AwaitsVouchers,
    CutsWhatIsAgreed,
    StopsAtACut,
}

struct MissedSeeds {
    cheater: Option<usize>,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Operator {
    has_seeds: bool,
    has_voted: bool,
    has_record: bool,
    has_voucher: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Fate {
    Kept {
        has_proofs: bool,
    },
    /// If the rule goes on, it has the state from before the round.
    Cut {
        goes_on: bool,
    },
    Void,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    operators: [Operator; OPERATORS],
    /// A bidder has the results from an honest worker.
    is_read: bool,
    survivors: Option<[usize; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    FetchSeeds,
    Vote(usize),
    StoreRecord(usize),
    StoreVoucher(usize),
    Answer(usize),
    Survive([usize; 2]),
}

impl MissedSeeds {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn claims(&self, state: &State, holds: impl Fn(&Operator) -> bool) -> usize {
        let claims = |it: &usize| Some(*it) == self.cheater || holds(&state.operators[*it]);
        (0..OPERATORS).filter(claims).count()
    }

    fn is_published(&self, state: &State) -> bool {
        self.claims(state, |it| it.has_voted) >= QUORUM
    }

    fn is_withheld(&self, state: &State, by: usize) -> bool {
        let has_stored = |it: &Operator| {
            it.has_voucher || (it.has_record && !self.has(Safeguard::AwaitsVouchers))
        };
        let is_stored = if self.has(Safeguard::AwaitsAQuorum) {
            self.claims(state, has_stored) >= QUORUM
        } else {
            state.operators[by].has_record
        };
        let all_have_seeds = state.operators[ABSENTEE].has_voted || self.cheater == Some(ABSENTEE);
        self.has(Safeguard::Withholds) && !all_have_seeds && !is_stored
    }

    fn fate(&self, state: &State) -> Option<Fate> {
        let mut disks = state.operators;
        if let Some(cheater) = self.cheater {
            disks[cheater] = Operator::default();
        }
        let reports = state.survivors?.map(|it| disks[it]);
        // Each survivor is the last holder of one seed.
        let can_compute = reports.iter().all(|it| it.has_seeds);
        Some(if can_compute || reports.iter().any(|it| it.has_record) {
            let has_proofs = can_compute || reports.iter().any(|it| it.has_voucher);
            Fate::Kept { has_proofs }
        } else if self.has(Safeguard::CutsWhatIsAgreed) {
            let goes_on = !self.has(Safeguard::StopsAtACut);
            Fate::Cut { goes_on }
        } else {
            Fate::Void
        })
    }

    /// The fate of a round that a bidder has read, if both survivors are honest.
    fn owed_fate(&self, state: &State) -> Option<Fate> {
        let are_honest = state.survivors?.iter().all(|it| Some(*it) != self.cheater);
        self.fate(state).filter(|_| state.is_read && are_honest)
    }
}

impl Model for MissedSeeds {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for (index, operator) in state.operators.iter_mut().enumerate() {
            operator.has_seeds = index != ABSENTEE;
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.survivors.is_some() {
            return;
        }
        steps.push(Step::FetchSeeds);
        for operator in 0..OPERATORS {
            let own = [
                Step::Vote,
                Step::StoreRecord,
                Step::StoreVoucher,
                Step::Answer,
            ];
            if Some(operator) != self.cheater {
                steps.extend(own.map(|it| it(operator)));
            }
            steps.extend((0..operator).map(|other| Step::Survive([other, operator])));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let is_published = self.is_published(state);
        match step {
            Step::FetchSeeds => next.operators[ABSENTEE].has_seeds = true,
            Step::Vote(it) => next.operators[it].has_voted = state.operators[it].has_seeds,
            Step::StoreRecord(it) => next.operators[it].has_record = is_published,
            Step::StoreVoucher(it) => {
                next.operators[it].has_voucher = self.claims(state, |it| it.has_record) >= QUORUM;
            }
            Step::Answer(it) => next.is_read |= is_published && !self.is_withheld(state, it),
            Step::Survive(survivors) => next.survivors = Some(survivors),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(KEPT, |model, state| {
                matches!(model.owed_fate(state), None | Some(Fate::Kept { .. }))
            }),
            Property::<Self>::always(PROVED, |model, state| {
                model.owed_fate(state) != Some(Fate::Kept { has_proofs: false })
            }),
            // A cheater can show anybody a result that is published and withheld.
            Property::<Self>::always(ONE_RESULT, |model, state| {
                !model.is_published(state) || model.fate(state) != Some(Fate::Void)
            }),
            Property::<Self>::always(SPENT_ONCE, |model, state| {
                !model.is_published(state) || model.fate(state) != Some(Fate::Cut { goes_on: true })
            }),
            Property::<Self>::sometimes("results come without the absentee", |_, state| {
                state.is_read && state.operators[ABSENTEE] == Operator::default()
            }),
            Property::<Self>::sometimes("results wait for no disk", |_, state| {
                state.is_read && state.operators.iter().all(|it| !it.has_record)
            }),
        ]
    }
}

const KEPT: &str = "honest survivors keep every result that was read";
const PROVED: &str = "and it can be proved";
const ONE_RESULT: &str = "a published round does not run again";
const SPENT_ONCE: &str = "no round begins from a state that lacks a published result";

#[test]
fn what_a_bidder_has_read_outlasts_a_disaster_although_a_survivor_lacks_its_seeds() {
    for cheater in [None, Some(ABSENTEE), Some(1)] {
        let without = None;
        let model = MissedSeeds { cheater, without };
        model.checker().spawn_bfs().join().assert_properties();
    }
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::Withholds, KEPT),
        (Safeguard::AwaitsAQuorum, KEPT),
        (Safeguard::AwaitsVouchers, PROVED),
        (Safeguard::CutsWhatIsAgreed, ONE_RESULT),
        (Safeguard::StopsAtACut, SPENT_ONCE),
    ] {
        let model = MissedSeeds {
            cheater: None,
            without: Some(safeguard),
        };
        model
            .checker()
            .spawn_bfs()
            .join()
            .assert_any_discovery(broken);
    }
}
