//! When may a restarted control node vote, if the ledger does not name it?
//!
//! Operator 0 cheats, and signs everything. Operator 1 restarts once, on a disk that has forgotten
//! its votes from some view on, or none of them. That is one fault more than four operators bear.
//! Operators 2 and 3 remember. The network does as it likes.
//!
//! **Real code** decides which votes of the restarted node may be sent (`Wariness`). Of Simplex we
//! keep the rules of one voter: it enters a view on a certificate of the one before, votes for one
//! block in it, and votes to nullify or to finalize it but not both. The log cannot fork unless one
//! view has two certificates that conflict.
//!
//! Each search looks for a conflict in its last view, which is the first, second or third. Earlier
//! views are only notarized or nullified. In the longest search they are only nullified, and no answer
//! names its last view. Three more things keep the search small, and lose no run:
//!
//! - Operator 2 only ever votes for the first of a view's two blocks, which are alike.
//! - The cheater repeats whatever an honest operator has just answered, since any other answer could
//!   only hold votes back.
//! - A vote that is held back matters only if it is to nullify. Any other can be cast later.

use bulkhead_consensus::{LastVote, View, Vote, Wariness};
use bulkhead_primitives::{Committee, OperatorId};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NO_CONFLICT: &str = "no view has two certificates that conflict";
const FINALIZES: &str = "a node that has forgotten a vote helps to make a later block final";
const VIEWS: usize = 3;
const CHEATER: OperatorId = OperatorId(0);
/// Among the honest operators, who are numbered from 0 here.
const RESTARTER: usize = 0;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Design {
    /// It trusts a disk only if the witness or the administrator says truly that it is whole.
    Bulkhead,
    /// It trusts any disk after a while.
    GracePeriod,
    /// It trusts any disk once every peer has been heard.
    HearFromAll,
    /// It votes freely in the view after one that is abandoned.
    FreeOneViewEarly,
    /// It takes an answer that was given before it started.
    NoNonce,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Kind {
    First = 1,
    Second = 2,
    Nullify = 4,
    Finalize = 8,
}

const KINDS: [Kind; 4] = [Kind::First, Kind::Second, Kind::Nullify, Kind::Finalize];

/// For each view, a set of kinds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Votes([u8; VIEWS]);

impl Votes {
    fn has(self, view: usize, kind: Kind) -> bool {
        self.0[view] & kind as u8 != 0
    }

    fn add(&mut self, view: usize, kind: Kind) {
        self.0[view] |= kind as u8;
    }

    fn highest(self) -> usize {
        self.0.iter().rposition(|kinds| *kinds != 0).unwrap_or(0)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// What each honest operator has sent, in any of its processes.
    sent: [Votes; 3],
    restarted: Option<Restarted>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Restarted {
    disk: Votes,
    is_whole: bool,
    wariness: Wariness,
    /// Only for [`Design::HearFromAll`].
    heard: [bool; 3],
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    /// An operator's engine votes, unless it has, and the vote is sent if it may be.
    Vote(usize, usize, Kind),
    Restart {
        forgets_from: usize,
    },
    Answer(usize, usize),
    TrustDisk,
}

impl State {
    /// The cheater's vote is the third.
    fn is_certified(&self, view: usize, kind: Kind) -> bool {
        self.sent.iter().filter(|it| it.has(view, kind)).count() >= 2
    }

    fn is_notarized(&self, view: usize) -> bool {
        self.is_certified(view, Kind::First) || self.is_certified(view, Kind::Second)
    }

    fn disk(&self, operator: usize) -> Votes {
        match &self.restarted {
            Some(restarted) if operator == RESTARTER => restarted.disk,
            _ => self.sent[operator],
        }
    }

    fn simplex_would_cast(&self, disk: Votes, view: usize, kind: Kind) -> bool {
        let has_entered =
            view == 0 || self.is_notarized(view - 1) || self.is_certified(view - 1, Kind::Nullify);
        let is_consistent = match kind {
            Kind::First => !disk.has(view, Kind::Second),
            Kind::Second => !disk.has(view, Kind::First),
            Kind::Nullify => !disk.has(view, Kind::Finalize),
            Kind::Finalize => !disk.has(view, Kind::Nullify) && self.is_notarized(view),
        };
        has_entered && is_consistent && view >= disk.highest()
    }
}

struct Voting {
    design: Design,
    last_view: usize,
}

impl Voting {
    fn allows(&self, wariness: &Wariness, view: usize, kind: Kind) -> bool {
        let view = view as View + 1;
        let vote = match kind {
            Kind::First | Kind::Second => Vote::Notarize(view),
            Kind::Nullify => Vote::Nullify(view),
            Kind::Finalize => Vote::Finalize(view),
        };
        let is_early = self.design == Design::FreeOneViewEarly && wariness.is_over_in(view + 1);
        wariness.allows(vote) || is_early
    }

    fn step(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Vote(operator, view, kind) => {
                let disk = state.disk(operator);
                if !disk.has(view, kind) && !state.simplex_would_cast(disk, view, kind) {
                    return None;
                }
                if let Some(restarted) = state.restarted.as_mut().filter(|_| operator == RESTARTER)
                {
                    restarted.disk.add(view, kind);
                    if !self.allows(&restarted.wariness, view, kind) {
                        return (kind == Kind::Nullify).then_some(());
                    }
                }
                state.sent[operator].add(view, kind);
            }
            Action::Restart { forgets_from } => {
                if state.restarted.is_some() {
                    return None;
                }
                let mut disk = state.sent[RESTARTER];
                disk.0[forgets_from..].fill(0);
                state.restarted = Some(Restarted {
                    disk,
                    is_whole: disk == state.sent[RESTARTER],
                    wariness: Wariness::new(Committee::Four),
                    heard: [false; 3],
                });
            }
            Action::Answer(operator, view) => {
                let disk = state.disk(operator);
                let restarted = state.restarted.as_mut()?;
                let is_fresh = view == disk.highest() || self.design == Design::NoNonce;
                if self.design == Design::HearFromAll {
                    restarted.heard[operator] = true;
                } else if disk.has(view, Kind::Nullify) && is_fresh {
                    let answer = LastVote::Nullify(view as View + 1);
                    restarted.wariness.hear(CHEATER, answer);
                    restarted
                        .wariness
                        .hear(OperatorId(operator as u8 + 1), answer);
                }
            }
            Action::TrustDisk => {
                let restarted = state.restarted.as_mut()?;
                let has_heard_all = restarted.heard == [true; 3];
                if restarted.is_whole || has_heard_all || self.design == Design::GracePeriod {
                    restarted.wariness = Wariness::new(Committee::Four);
                    restarted.wariness.trust_disk();
                }
            }
        }
        Some(())
    }
}

impl Model for Voting {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for view in 0..=self.last_view {
            let possible: &[Kind] = if view == self.last_view {
                &KINDS[..]
            } else if self.last_view == 1 {
                &[Kind::Nullify, Kind::First]
            } else {
                &[Kind::Nullify]
            };
            for operator in 0..3 {
                let kinds = possible
                    .iter()
                    .copied()
                    .filter(|it| (operator, *it) != (1, Kind::Second));
                actions.extend(kinds.map(|kind| Action::Vote(operator, view, kind)));
                if view < VIEWS - 1 {
                    actions.push(Action::Answer(operator, view));
                }
            }
        }
        actions
            .extend((0..=self.last_view + 1).map(|forgets_from| Action::Restart { forgets_from }));
        actions.push(Action::TrustDisk);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.step(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let no_conflict = |_: &Self, state: &State| {
            let conflicts = [(Kind::First, Kind::Second), (Kind::Nullify, Kind::Finalize)];
            (0..VIEWS).all(|view| {
                conflicts.iter().all(|&(one, other)| {
                    !state.is_certified(view, one) || !state.is_certified(view, other)
                })
            })
        };
        let finalizes = |_: &Self, state: &State| {
            state.restarted.as_ref().is_some_and(|restarted| {
                let last = VIEWS - 1;
                !restarted.is_whole
                    && restarted.disk.has(last, Kind::Finalize)
                    && restarted.wariness.is_over_in(VIEWS as View)
                    && state.is_certified(last, Kind::Finalize)
            })
        };
        let mut properties = vec![Property::always(NO_CONFLICT, no_conflict)];
        if self.last_view == VIEWS - 1 {
            properties.push(Property::sometimes(FINALIZES, finalizes));
        }
        properties
    }
}

#[test]
fn a_wary_voter_contradicts_no_vote_that_it_has_forgotten() {
    for last_view in 0..VIEWS {
        let design = Design::Bulkhead;
        let checker = Voting { design, last_view }
            .checker()
            .threads(2)
            .spawn_dfs()
            .join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

fn assert_conflict(design: Design, last_view: usize) {
    let search = Voting { design, last_view }.checker();
    let search = search.finish_when(HasDiscoveries::AnyOf([NO_CONFLICT].into()));
    let run = search.spawn_bfs().join().assert_any_discovery(NO_CONFLICT);
    println!("{design:?}: {:?}", run.into_actions());
}

#[test]
fn one_that_trusts_its_disk_after_a_while_does() {
    assert_conflict(Design::GracePeriod, 0);
}

#[test]
fn so_does_one_that_only_waits_to_hear_from_everybody() {
    assert_conflict(Design::HearFromAll, 0);
}

#[test]
fn so_does_one_that_votes_freely_a_view_too_early() {
    assert_conflict(Design::FreeOneViewEarly, 1);
}

#[test]
fn so_does_one_that_takes_answers_from_before_its_start() {
    assert_conflict(Design::NoNonce, 2);
}
