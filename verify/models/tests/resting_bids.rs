//! A design that is not built: one carrier's bid that rests in one load. Journal entry 3141 has its rules.
//!
//! In each round the carrier acts up to twice, and the round then closes with any mix of what others can do to it.
//! What the carrier believes follows from its receipts and from what it is told. What counts follows from the book
//! and the agreed sheets alone. Shards, epochs and pads are left out, since rows travel as in `resting_terms`.

use stateright::{Checker, Model, Property};

const ROUNDS: u8 = 4;
const ACTS_MAX: usize = 2;
const CHANGES_MAX: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    AWaitingLoadTakesSheets,
    AFloorDropsRows,
    OnlyTheFirstOpenRoundsFloorDropsRows,
    ABarDropsRows,
    ALostRoundEmptiesTheBook,
    AnAwardDropsSingleRows,
    AnOfferUsesTheRowUp,
    ChangesWhileWaitingAreCounted,
}

struct Exchange {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Bid {
    /// Stands for its price.
    serial: u8,
    is_single: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Sheet {
    Bid(Bid),
    Withdrawal,
    Floor,
    /// One that was signed while the round before was open.
    EarlyFloor,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Waits,
    Unsold,
    /// The carrier is offered the load in a later stage, and drops it.
    Dropped,
    /// The round's sheets are gone, as after a refounding. Parties are told so.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Send(Sheet),
    Close {
        fate: Fate,
        /// Suspended, or outside the load's network.
        is_barred: bool,
        wins_elsewhere: bool,
        changes_terms: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    round: u8,
    acts: usize,
    /// Of the open round, by rising version.
    sheets: Vec<Sheet>,
    has_early_floor: bool,
    book: Option<Bid>,
    believed: Option<Bid>,
    /// As the book counts them.
    changes: u8,
    has_untried_terms: bool,
    /// How many new terms have met the carrier's bids.
    probes: u8,
    is_wrong: bool,
    counted_a_rested_bid: bool,
}

impl Exchange {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    /// A resting row has version 0.
    fn standing(&self, state: &State, fate: Fate) -> Option<Bid> {
        if fate == Fate::Waits && !self.has(Safeguard::AWaitingLoadTakesSheets) {
            return state.book;
        }
        let after_floor = state.book.filter(|_| !self.has(Safeguard::AFloorDropsRows));
        state
            .sheets
            .iter()
            .fold(state.book, |row, sheet| match sheet {
                Sheet::Bid(bid) => Some(*bid),
                Sheet::Withdrawal => None,
                Sheet::EarlyFloor if self.has(Safeguard::OnlyTheFirstOpenRoundsFloorDropsRows) => {
                    row
                }
                Sheet::Floor | Sheet::EarlyFloor => after_floor,
            })
    }

    /// The carrier is told that its bid is gone, and the book drops it if it has this safeguard.
    fn end_bid(&self, state: &mut State, safeguard: Safeguard, ends: impl Fn(&Bid) -> bool) {
        state.believed.take_if(|it| ends(it));
        state.book.take_if(|it| ends(it) && self.has(safeguard));
    }

    fn send(state: &mut State, sheet: Sheet) {
        state.acts += 1;
        match sheet {
            Sheet::EarlyFloor => return state.has_early_floor = true,
            Sheet::Bid(bid) => state.believed = Some(bid),
            Sheet::Withdrawal | Sheet::Floor => state.believed = None,
        }
        state.sheets.push(sheet);
    }

    fn clear(&self, state: &mut State, fate: Fate, is_barred: bool) {
        let rested = state.book;
        if fate == Fate::Lost {
            return self.end_bid(state, Safeguard::ALostRoundEmptiesTheBook, |_| true);
        }
        state.book = self.standing(state, fate);
        if is_barred {
            self.end_bid(state, Safeguard::ABarDropsRows, |_| true);
        }
        if fate == Fate::Waits {
            return;
        }
        let counted = state.book.filter(|_| !is_barred);
        state.is_wrong |= counted != state.believed;
        state.counted_a_rested_bid |= counted.is_some() && counted == rested;
        state.probes += u8::from(std::mem::take(&mut state.has_untried_terms));
        if fate == Fate::Dropped {
            self.end_bid(state, Safeguard::AnOfferUsesTheRowUp, |_| true);
        }
    }
}

impl Model for Exchange {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_spent = state.changes >= CHANGES_MAX && !state.has_untried_terms;
        if state.round == ROUNDS || is_spent {
            return;
        }
        if state.acts < ACTS_MAX {
            let serial = state.round * ACTS_MAX as u8 + state.acts as u8;
            let bids = [false, true].map(|is_single| Sheet::Bid(Bid { serial, is_single }));
            let others = [Sheet::Withdrawal, Sheet::Floor, Sheet::EarlyFloor];
            actions.extend(bids.into_iter().chain(others).map(Action::Send));
        }
        for fate in [Fate::Waits, Fate::Unsold, Fate::Dropped, Fate::Lost] {
            actions.extend((0..8).map(|bits| Action::Close {
                fate,
                is_barred: bits & 1 != 0,
                wins_elsewhere: bits & 2 != 0,
                changes_terms: bits & 4 != 0,
            }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Send(sheet) => Self::send(&mut next, sheet),
            Action::Close {
                fate,
                is_barred,
                wins_elsewhere,
                changes_terms,
            } => {
                if changes_terms && fate != Fate::Lost {
                    let is_counted =
                        fate != Fate::Waits || self.has(Safeguard::ChangesWhileWaitingAreCounted);
                    next.changes += u8::from(is_counted);
                    next.has_untried_terms = true;
                }
                self.clear(&mut next, fate, is_barred);
                if wins_elsewhere {
                    self.end_bid(&mut next, Safeguard::AnAwardDropsSingleRows, |it| {
                        it.is_single
                    });
                }
                let has_floor = std::mem::take(&mut next.has_early_floor);
                next.sheets = Vec::from_iter(has_floor.then_some(Sheet::EarlyFloor));
                next.round += 1;
                next.acts = 0;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(AS_BELIEVED, |_, state: &State| !state.is_wrong),
            Property::always(FEW_PROBES, |_, state: &State| state.probes <= CHANGES_MAX),
            Property::sometimes("a bid counts in a later round", |_, state: &State| {
                state.counted_a_rested_bid
            }),
        ]
    }
}

const AS_BELIEVED: &str = "each run counts just the bid that its carrier believes to stand";
const FEW_PROBES: &str = "a shipper tries few terms against one bid";

#[test]
fn a_bid_counts_until_its_carrier_ends_it_or_is_told() {
    let model = Exchange { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::AWaitingLoadTakesSheets, AS_BELIEVED),
        (Safeguard::AFloorDropsRows, AS_BELIEVED),
        (Safeguard::OnlyTheFirstOpenRoundsFloorDropsRows, AS_BELIEVED),
        (Safeguard::ABarDropsRows, AS_BELIEVED),
        (Safeguard::ALostRoundEmptiesTheBook, AS_BELIEVED),
        (Safeguard::AnAwardDropsSingleRows, AS_BELIEVED),
        (Safeguard::AnOfferUsesTheRowUp, AS_BELIEVED),
        (Safeguard::ChangesWhileWaitingAreCounted, FEW_PROBES),
    ] {
        let without = Some(safeguard);
        let search = Exchange { without }.checker().spawn_bfs().join();
        search.assert_any_discovery(broken);
    }
}
