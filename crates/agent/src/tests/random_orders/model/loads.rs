//! All that becomes of one reference, by `docs/loads.md`.

use super::{
    claims::{Fate, is_for_the_auction_alone},
    search::{Rules, Turn},
};
use crate::tests::random_orders::history::*;

/// "A load ends after its third auction with changed terms."
const CHANGED_RUNS_MAX: u8 = 3;

pub struct Model<'a> {
    history: &'a History,
    reference: Reference,
}

/// A load as it is to be from the next round on.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    miles: u32,
    terms: Terms,
    is_private: bool,
    /// The round of its next auction, unless that is after its last.
    due: u64,
    last: u64,
    every: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Life {
    Unused,
    Draft(Load),
    Live(Load),
    /// It ends with the next listing.
    Cancelled(Load),
    Ended {
        /// One listing may end a load, and the change that waited to replace it.
        ids: Vec<u64>,
        /// The round whose close has ended it.
        round: u64,
        is_private: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    life: Life,
    /// The terms of its auction in the open round, if it has one.
    auction: Option<Terms>,
    /// Whether its terms were changed in this round.
    is_changed: bool,
    /// In how many earlier rounds they were, since it was tendered.
    changed_rounds: u8,
}

/// For each input, `Some` sets or withdraws it.
type Change = [Option<Option<u32>>; 2];

fn changed(mut terms: Terms, change: Change) -> Terms {
    for (term, new) in terms.iter_mut().zip(change) {
        *term = new.unwrap_or(*term);
    }
    terms
}

impl Load {
    /// As it is posted in this round. By default it runs once, in the next.
    fn new(row: &Row, span: Option<Span>, is_private: bool, round: u64) -> Self {
        let next = round + 1;
        Self {
            miles: row.miles,
            terms: row.terms,
            is_private,
            due: span.map_or(next, |it| it.first.max(next)),
            last: span.map_or(next, |it| it.last),
            every: span.map_or(1, |it| it.every),
        }
    }

    /// What a change can leave in its place. It keeps the span and network that the change leaves out.
    fn replacements(&self, row: &Row, posting: &Posting, round: u64) -> Vec<Self> {
        let is_private = posting.is_private.unwrap_or(self.is_private);
        let new = Self::new(row, posting.span, is_private, round);
        if posting.span.is_some() {
            // The manual leaves open whether a new span begins a new interval.
            let due = new.due.max(self.due.min(round + self.every));
            return vec![Self { due, ..new.clone() }, new];
        }
        if self.due > self.last {
            return vec![new];
        }
        vec![Self {
            due: self.due,
            last: self.last,
            every: self.every,
            ..new
        }]
    }
}

impl State {
    fn with(&self, life: Life) -> Self {
        Self {
            life,
            ..self.clone()
        }
    }
}

impl<'a> Model<'a> {
    pub fn new(history: &'a History, reference: Reference) -> Self {
        Self { history, reference }
    }

    fn ends(&self, round: u64) -> impl Iterator<Item = &(Listed, Ending)> {
        let close = self.history.closes.get(round as usize);
        let ends = close.into_iter().flat_map(|it| &it.ends);
        ends.filter(|(load, _)| load.reference == self.reference)
    }

    /// As the round has listed them.
    fn miles_in(&self, round: u64) -> Option<u32> {
        let close = self.history.closes.get(round.checked_sub(1)? as usize)?;
        let listed = close.live.iter().find(|it| it.reference == self.reference);
        listed.map(|it| it.miles)
    }

    /// A row that was signed as its load ended is saved, and then refused by the ledger. Its owner gets an event.
    fn refused_by_the_ledger(&self, state: &State, round: u64, turn: &Turn) -> Vec<State> {
        let is_refused = self.ends(round).any(|(_, it)| *it == Ending::Refused);
        Vec::from_iter((is_refused && !turn.is_calm).then(|| state.clone()))
    }

    fn post(&self, state: &State, round: u64, turn: &Turn, posting: &Posting) -> Vec<State> {
        let mut rows = posting.rows.iter();
        let row = rows.find(|it| it.reference == self.reference).unwrap();
        let passed_over = turn.request.field("ended").as_array();
        if passed_over.is_some_and(|it| it.contains(&self.reference.into())) {
            let is_over = matches!(state.life, Life::Ended { .. } | Life::Cancelled(_));
            return Vec::from_iter((is_over || !turn.is_calm).then(|| state.clone()));
        }
        let anew = |was_private| {
            let is_private = posting.is_private.unwrap_or(was_private);
            Load::new(row, posting.span, is_private, round)
        };
        let loads = match &state.life {
            Life::Unused => vec![anew(false)],
            // Whatever the answer says, a file without `replace` changes no live load.
            Life::Live(_) | Life::Cancelled(_) if posting.form == Form::File => {
                return vec![state.clone()];
            }
            // Nor does any file take back a cancellation.
            Life::Cancelled(_) if posting.form != Form::Single && turn.is_calm => {
                return vec![state.clone()];
            }
            Life::Live(load) => load.replacements(row, posting, round),
            Life::Draft(load) | Life::Cancelled(load) => {
                let mut loads = load.replacements(row, posting, round);
                loads.push(anew(load.is_private));
                loads
            }
            Life::Ended {
                ids,
                round: ended_in,
                is_private,
            } => {
                // One who was told to give the id of a live load has not agreed to a second carrier.
                let ended = self.history.closes[*ended_in as usize].during.start;
                let is_meant = turn.request.advised.is_none_or(|it| it > ended);
                if is_meant && posting.again.is_some_and(|id| ids.contains(&id)) {
                    vec![anew(*is_private)]
                } else if posting.form == Form::Single {
                    return self.refused_by_the_ledger(state, round, turn);
                } else {
                    return vec![state.clone()];
                }
            }
        };
        let in_time = loads.into_iter().filter(|it| it.last > round);
        Vec::from_iter(in_time.map(|load| state.with(Life::Live(load))))
    }

    /// Terms count at once, and in every later auction.
    fn change_terms(&self, state: &State, round: u64, turn: &Turn, change: Change) -> Vec<State> {
        let mut whole = state.clone();
        let (Life::Live(load) | Life::Cancelled(load)) = &mut whole.life else {
            return self.refused_by_the_ledger(state, round, turn);
        };
        // A bid by an auction's number leaves alone a waiting change with other details and terms.
        let is_by_number = matches!(turn.request.order, Order::ReserveAsBid { .. });
        let is_apart = is_by_number && self.miles_in(round).is_some_and(|it| it != load.miles);
        let is_surely_apart = is_apart && turn.is_calm && state.auction != Some(load.terms);
        load.terms = changed(load.terms, change);
        whole.auction = state.auction.map(|it| changed(it, change));
        whole.is_changed = true;

        let mut states = Vec::from_iter((!is_surely_apart).then(|| whole.clone()));
        // Another device may outrank either part.
        let is_outranked = turn.is_contested && turn.claim.fate == Fate::MayCount;
        if is_apart || is_outranked || is_for_the_auction_alone(turn.request) {
            states.push(whole.with(state.life.clone()));
        }
        if is_outranked {
            states.push(State {
                auction: state.auction,
                ..whole
            });
        }
        states
    }

    /// "Loads stay." Terms that were changed in this auction may go only if the answer names the load, or could not.
    fn withdraw_all(&self, state: &State, turn: &Turn) -> Vec<State> {
        let notes = turn.request.field("notes").to_string();
        let is_sure = turn.request.status() == Some(200) && !turn.is_contested;
        let mut states = vec![state.clone()];
        if state.auction.is_none() || (is_sure && !notes.contains(self.reference)) {
            return states;
        }
        for change in [[Some(None), None], [None, Some(None)], [Some(None); 2]] {
            let mut stripped = State {
                auction: state.auction.map(|it| changed(it, change)),
                is_changed: true,
                ..state.clone()
            };
            states.push(stripped.clone());
            if let Life::Live(load) | Life::Cancelled(load) = &mut stripped.life {
                load.terms = changed(load.terms, change);
                states.push(stripped);
            }
        }
        states
    }

    fn cancel(&self, state: &State, turn: &Turn) -> Vec<State> {
        let is_single = matches!(turn.request.order, Order::Cancel(_));
        let is_called_free = is_single && turn.request.status() == Some(200);
        match &state.life {
            Life::Unused => Vec::new(),
            Life::Live(_)
                if is_called_free && !self.history.is_near_a_close(&turn.claim.during) =>
            {
                Vec::new()
            }
            Life::Draft(load) | Life::Live(load) => vec![state.with(Life::Cancelled(load.clone()))],
            Life::Cancelled(_) | Life::Ended { .. } => vec![state.clone()],
        }
    }

    fn is_listed_as(&self, load: &Load, listed: &Listed, next: u64) -> bool {
        (listed.miles, listed.is_private) == (load.miles, load.is_private)
            && listed.last_round == load.last
            && listed.auction.is_some() == (load.due == next)
    }
}

impl Rules for Model<'_> {
    type State = State;
    const PROMISE: &'static str = "a load is what its last orders say";

    fn subject(&self) -> Subject {
        Subject::Load(self.reference)
    }

    fn start(&self) -> State {
        let mut drafts = self.history.drafts.iter();
        let draft = drafts.find(|(row, _)| row.reference == self.reference);
        let life = draft.map_or(Life::Unused, |(row, last)| {
            Life::Draft(Load {
                last: *last,
                ..Load::new(row, None, false, 0)
            })
        });
        State {
            life,
            auction: None,
            is_changed: false,
            changed_rounds: 0,
        }
    }

    fn apply(&self, state: &State, round: u64, turn: &Turn) -> Vec<State> {
        match (&turn.request.order, &state.life) {
            (Order::Post(posting), _) => self.post(state, round, turn, posting),
            (Order::Terms(_, terms), _) => {
                self.change_terms(state, round, turn, terms.map(|it| it.map(Some)))
            }
            (Order::ReserveAsBid { round: its, .. }, _) if *its != round => Vec::new(),
            (Order::ReserveAsBid { reserve, .. }, _) => {
                self.change_terms(state, round, turn, [Some(*reserve), None])
            }
            (Order::Cancel(_) | Order::CancelAll(_), _) => self.cancel(state, turn),
            (Order::WithdrawAll { .. }, _) => self.withdraw_all(state, turn),
            (Order::Resume(_), Life::Draft(load)) => {
                let due = round + 1;
                vec![state.with(Life::Live(Load {
                    due,
                    ..load.clone()
                }))]
            }
            (Order::Resume(_), _) => vec![state.clone()],
            (other, _) => unreachable!("{other:?} is for no load"),
        }
    }

    fn must_take(&self, state: &State, round: u64, order: &Order) -> bool {
        let is_live = matches!(state.life, Life::Live(_));
        let has_room = !self.history.has_small_quota;
        match order {
            Order::Cancel(_) => is_live,
            Order::Terms(_, terms) => is_live && has_room && !terms.contains(&None),
            Order::Post(posting) if posting.rows.len() == 1 => {
                let may_post = match (&state.life, posting.again) {
                    (Life::Unused, None) => true,
                    (Life::Live(_), None) => posting.form != Form::File,
                    (Life::Ended { ids, .. }, Some(id)) => ids.last() == Some(&id),
                    _ => false,
                };
                may_post && has_room && posting.span.is_none_or(|it| it.last > round)
            }
            _ => false,
        }
    }

    fn close(&self, state: &State, round: u64) -> Option<State> {
        let close = &self.history.closes[round as usize];
        let outcome = (close.outcomes.iter()).find(|it| it.reference == self.reference);
        if outcome.map(|it| it.terms) != state.auction {
            return None;
        }
        let changed_rounds = state.changed_rounds + u8::from(state.is_changed);
        let is_spent = self.ends(round).any(|(_, it)| *it == Ending::TermsSpent);
        if is_spent && changed_rounds < CHANGED_RUNS_MAX {
            return None;
        }
        let is_over = is_spent || outcome.is_some_and(|it| it.is_awarded);
        let listed = close.live.iter().find(|it| it.reference == self.reference);
        if let Life::Live(load) = &state.life
            && !is_over
            && load.due <= load.last
        {
            let listed = listed.filter(|it| self.is_listed_as(load, it, round + 1))?;
            let runs = listed.auction.is_some();
            let due = load.due + if runs { load.every } else { 0 };
            return Some(State {
                life: Life::Live(Load {
                    due,
                    ..load.clone()
                }),
                auction: runs.then_some(load.terms),
                is_changed: false,
                changed_rounds: changed_rounds.min(CHANGED_RUNS_MAX),
            });
        }

        let ended = Vec::from_iter(self.ends(round).filter(|(_, it)| *it != Ending::Refused));
        let life = match &state.life {
            _ if listed.is_some() => return None,
            Life::Live(_) | Life::Cancelled(_) => Life::Ended {
                ids: ended.iter().map(|(load, _)| load.id).collect(),
                round,
                is_private: ended.last().is_some_and(|(load, _)| load.is_private),
            },
            _ if !ended.is_empty() => return None,
            life => life.clone(),
        };
        Some(State {
            life,
            auction: None,
            is_changed: false,
            changed_rounds: 0,
        })
    }
}
