//! Rules NW1 to NW3 and SU1 to SU3: one carrier's bid in one round, while its shipper changes a network and the
//! registrar suspends it and lifts that.
//!
//! An honest operator may be at any point of the log: one that shows the load is past the listing, and one that
//! computes is past the agreement. A cheater can submit any earlier entry again. Its lies to parties are left
//! out, since they believe only t + 1 operators. So are limits and stages.

use stateright::{Checker, Model, Property};

const ENTRIES_MAX: usize = 6;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    ListingFixesTheNetwork,
    AgreementFixesSuspensions,
    LiftSparesListedRounds,
    ChangesHaveSerials,
}

struct Exchange {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Entry {
    /// With its serial.
    Invite(bool, u8),
    Suspend(bool, u8),
    List,
    Agree,
}

/// What an operator makes of the log so far.
#[derive(Clone, Copy, Default)]
struct View {
    changes: u8,
    decisions: u8,
    is_in_network: bool,
    is_listed: bool,
    is_agreed: bool,
    /// In the round.
    is_invited: bool,
    is_suspended: bool,
}

impl View {
    fn counts_the_bid(self) -> bool {
        self.is_invited && !self.is_suspended
    }
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    log: Vec<Entry>,
    /// What the shipper has last asked for.
    is_wanted: bool,
}

impl Exchange {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn after(&self, mut view: View, entry: Entry) -> View {
        let takes = |serial, next| serial == next || !self.has(Safeguard::ChangesHaveSerials);
        match entry {
            Entry::Invite(is_in, serial) if takes(serial, view.changes) => {
                view.changes += 1;
                view.is_in_network = is_in;
                if !view.is_listed || !self.has(Safeguard::ListingFixesTheNetwork) {
                    view.is_invited = is_in;
                }
            }
            Entry::Suspend(suspends, serial) if takes(serial, view.decisions) => {
                view.decisions += 1;
                let is_final = view.is_agreed && self.has(Safeguard::AgreementFixesSuspensions);
                let is_spared =
                    !suspends && view.is_listed && self.has(Safeguard::LiftSparesListedRounds);
                if !is_final && !is_spared {
                    view.is_suspended = suspends;
                }
            }
            Entry::List => view.is_listed = true,
            Entry::Agree => view.is_agreed = true,
            Entry::Invite(..) | Entry::Suspend(..) => {}
        }
        view
    }

    /// After each entry.
    fn views(&self, state: &State) -> Vec<View> {
        let next = |view: &mut View, entry: &Entry| {
            *view = self.after(*view, *entry);
            Some(*view)
        };
        state.log.iter().scan(View::default(), next).collect()
    }

    /// Whether this holds between each operator that has the listing and each that computes.
    fn holds(&self, state: &State, between: fn(View, View) -> bool) -> bool {
        let views = self.views(state);
        let computing = || views.iter().filter(|it| it.is_agreed);
        let mut listing = views.iter().filter(|it| it.is_listed);
        listing.all(|one| computing().all(|other| between(*one, *other)))
    }
}

impl Model for Exchange {
    type State = State;
    type Action = Entry;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Entry>) {
        let view = self.views(state).pop().unwrap_or_default();
        for flag in [false, true] {
            actions.extend([
                Entry::Invite(flag, view.changes),
                Entry::Suspend(flag, view.decisions),
            ]);
        }
        actions.extend(
            state
                .log
                .iter()
                .filter(|it| matches!(it, Entry::Invite(..) | Entry::Suspend(..))),
        );
        if !view.is_agreed {
            actions.push(if view.is_listed {
                Entry::Agree
            } else {
                Entry::List
            });
        }
    }

    fn next_state(&self, state: &State, entry: Entry) -> Option<State> {
        let mut next = state.clone();
        if let Entry::Invite(is_in, _) = entry
            && !state.log.contains(&entry)
        {
            next.is_wanted = is_in;
        }
        next.log.push(entry);
        (next.log.len() <= ENTRIES_MAX).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_RESULT, |model: &Self, state| {
                model.holds(state, |one, other| {
                    !one.is_agreed || one.counts_the_bid() == other.counts_the_bid()
                })
            }),
            Property::always(AS_SHOWN, |model: &Self, state| {
                model.holds(state, |one, other| one.is_invited == other.is_invited)
            }),
            Property::always(STAYS_VOID, |model: &Self, state| {
                model.holds(state, |one, other| {
                    !one.is_suspended || !other.counts_the_bid()
                })
            }),
            Property::always(NOT_UNDONE, |model: &Self, state: &State| {
                model.views(state).pop().unwrap_or_default().is_in_network == state.is_wanted
            }),
            Property::sometimes("a bid counts after a lift", |model: &Self, state| {
                let views = model.views(state);
                views.iter().any(|it| it.is_suspended)
                    && views.iter().any(|it| it.is_agreed && it.counts_the_bid())
            }),
        ]
    }
}

const ONE_RESULT: &str = "all who compute count the same bids";
const AS_SHOWN: &str = "the load is shown to just those who are invited when it is cleared";
const STAYS_VOID: &str = "a bid that was called void never counts";
const NOT_UNDONE: &str = "the network is as its shipper has last asked";

#[test]
fn operators_at_any_point_of_the_log_bar_the_same_bids() {
    let model = Exchange { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::ListingFixesTheNetwork, AS_SHOWN),
        (Safeguard::AgreementFixesSuspensions, ONE_RESULT),
        (Safeguard::LiftSparesListedRounds, STAYS_VOID),
        (Safeguard::ChangesHaveSerials, NOT_UNDONE),
    ] {
        let without = Some(safeguard);
        let search = Exchange { without }.checker().spawn_bfs().join();
        search.assert_any_discovery(broken);
    }
}
