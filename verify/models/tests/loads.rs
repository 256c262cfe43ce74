//! Rules D1 to D6: the life of one reference, which two devices post, change and cancel.
//!
//! A device may rest for any time, or be restored from a backup of any age. A row that is signed may
//! or may not be in the agreed set, and its signer need not know. The operators may lose the loads'
//! terms with a round's results, and the rule may get a new version. Cheaters are left out, since all
//! that the ledger and a device learn comes on t + 1 operators' word. So are quotas and stages.
//!
//! The owner gives the freight away once a device shows an end. It posts the reference again only on a
//! device that has shown it the last end, which makes new freight: each such load has a higher *tender*.

use stateright::{Checker, Model, Property};

const LAST_ROUND: u8 = 4;
/// The ledger keeps the news of so many listings. The product's 4 would only take more rounds to search.
const NEWS_ROUNDS: u8 = 1;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    ListingAwaitsResults,
    AwardsComeBeforeRows,
    RowsStateWhatTheyHaveSeen,
    ForgottenNewsMakesStale,
    CancellationMakesStale,
    ExpiryMakesStale,
    LostLoadsEnd,
}

struct Exchange {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum End {
    Awarded,
    Cancelled,
    Expired,
    NewVersion,
    /// Its poster cannot tell whether the lost round had awarded it.
    Lost,
}

/// A load, or the row that asks for it.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Load {
    tender: u8,
    last_round: u8,
    seen: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    /// The last that is listed.
    round: u8,
    is_agreed: bool,
    /// The latest row that posts in that round's agreed set, and whether a later one cancels.
    post: Option<Load>,
    cancels: bool,
    live: Option<Load>,
    /// Whether that round lists it.
    runs: bool,
    /// Once the round has its results.
    is_won: Option<bool>,
    /// By the round of their listing, with the load's tender.
    ends: [Option<(End, u8)>; LAST_ROUND as usize + 1],
    /// For each device, the round up to which it has read the news.
    seen: [u8; 2],
    /// How often each tender has been awarded.
    awards: [u8; LAST_ROUND as usize + 1],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Read(usize),
    Restore(usize, u8),
    Post { device: usize, runs: u8 },
    Cancel,
    Agree,
    Clear { is_won: bool },
    List { is_new_version: bool },
    LoseTheRound,
}

impl State {
    /// The tender that the owner means on a device that has read so far.
    fn tender_after(&self, seen: u8) -> u8 {
        let ends = self.ends[..=seen.into()].iter().flatten();
        ends.map(|(_, tender)| tender + 1).max().unwrap_or(0)
    }

    fn end(&mut self, end: End) {
        if let Some(load) = self.live.take() {
            self.ends[usize::from(self.round)] = Some((end, load.tender));
        }
    }

    fn begin_listing(&mut self) {
        self.round += 1;
        self.is_agreed = false;
    }

    fn finish_listing(&mut self) {
        self.post = None;
        self.cancels = false;
        self.is_won = None;
        self.runs = self.live.is_some();
    }
}

impl Exchange {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn is_stale(&self, state: &State, row: Load) -> bool {
        let makes_stale = |round: u8| match state.ends[usize::from(round)] {
            None => false,
            Some(_) if round + NEWS_ROUNDS < state.round => {
                self.has(Safeguard::ForgottenNewsMakesStale)
            }
            Some((End::Cancelled, _)) => self.has(Safeguard::CancellationMakesStale),
            Some((End::Expired, _)) => self.has(Safeguard::ExpiryMakesStale),
            Some(_) => true,
        };
        self.has(Safeguard::RowsStateWhatTheyHaveSeen)
            && (row.seen + 1..=state.round).any(makes_stale)
    }

    fn apply_rows(&self, state: &mut State) {
        let post = state.post.filter(|row| !self.is_stale(state, *row));
        state.live = post.or(state.live);
        if state.cancels {
            state.end(End::Cancelled);
        }
    }

    /// Rule D5.
    fn list(&self, state: &mut State, is_new_version: bool) {
        state.begin_listing();
        if !self.has(Safeguard::AwardsComeBeforeRows) {
            self.apply_rows(state);
        }
        if state.is_won == Some(true) {
            state.end(End::Awarded);
        }
        if self.has(Safeguard::AwardsComeBeforeRows) {
            self.apply_rows(state);
        }
        if state.live.is_some_and(|load| load.last_round < state.round) {
            state.end(End::Expired);
        }
        if is_new_version {
            state.end(End::NewVersion);
        }
        state.finish_listing();
    }
}

impl Model for Exchange {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for device in 0..2 {
            actions.push(Action::Read(device));
            actions.extend((0..state.seen[device]).map(|seen| Action::Restore(device, seen)));
            actions.extend([1, LAST_ROUND].map(|runs| Action::Post { device, runs }));
        }
        actions.extend([Action::Cancel, Action::Agree, Action::LoseTheRound]);
        actions.extend([false, true].map(|is_won| Action::Clear { is_won }));
        actions.extend([false, true].map(|is_new_version| Action::List { is_new_version }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        let has_next = state.round < LAST_ROUND;
        match action {
            Action::Read(device) => state.seen[device] = state.round,
            Action::Restore(device, seen) => state.seen[device] = seen,
            // A row that is in no agreed set has no effect, so only the others are actions.
            Action::Post { device, runs } if !state.is_agreed => {
                let seen = state.seen[device];
                state.cancels = false;
                state.post = Some(Load {
                    tender: state.tender_after(seen),
                    last_round: state.round + runs,
                    seen,
                });
            }
            Action::Cancel if !state.is_agreed => state.cancels = true,
            Action::Agree => state.is_agreed = true,
            Action::Clear { is_won } if state.is_agreed && state.is_won.is_none() => {
                let won = state.live.filter(|_| state.runs && is_won);
                state.is_won = Some(won.is_some());
                if let Some(load) = won {
                    state.awards[usize::from(load.tender)] += 1;
                }
            }
            Action::List { is_new_version } if state.is_agreed && has_next => {
                if !self.has(Safeguard::ListingAwaitsResults) {
                    state.is_won = Some(false);
                }
                state.is_won?;
                self.list(&mut state, is_new_version);
            }
            Action::LoseTheRound if has_next => {
                state.begin_listing();
                if self.has(Safeguard::LostLoadsEnd) {
                    state.end(End::Lost);
                }
                state.finish_listing();
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |_, state: &State| {
                state.awards.iter().all(|awards| *awards <= 1)
            }),
            Property::always(TRUE_ENDS, |_, state: &State| {
                state.ends.iter().flatten().all(|&(end, tender)| {
                    let is_awarded = state.awards[usize::from(tender)] > 0;
                    end == End::Lost || is_awarded == (end == End::Awarded)
                })
            }),
            Property::sometimes("it is tendered again, and won again", |_, state: &State| {
                state.awards[..2] == [1, 1]
            }),
            Property::sometimes("it is won after a new version", |_, state: &State| {
                state.ends.contains(&Some((End::NewVersion, 0))) && state.awards[1] == 1
            }),
        ]
    }
}

const ONCE: &str = "it is awarded once";
const TRUE_ENDS: &str = "it is awarded exactly if its end says so";

#[test]
fn a_load_is_never_awarded_twice_nor_after_it_was_called_off() {
    let model = Exchange { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::ListingAwaitsResults, ONCE),
        (Safeguard::AwardsComeBeforeRows, TRUE_ENDS),
        (Safeguard::RowsStateWhatTheyHaveSeen, ONCE),
        (Safeguard::ForgottenNewsMakesStale, ONCE),
        (Safeguard::CancellationMakesStale, TRUE_ENDS),
        (Safeguard::ExpiryMakesStale, TRUE_ENDS),
        (Safeguard::LostLoadsEnd, ONCE),
    ] {
        let without = Some(safeguard);
        let search = Exchange { without }.checker().spawn_bfs().join();
        search.assert_any_discovery(broken);
    }
}
