//! Rules AC3 to AC7: one party's key is replaced once, among three honest workers and a cheater.
//!
//! The cheater says and signs anything, so a quorum is any two honest workers, and one is enough for a
//! fact or a booked sheet. Round 0 is open. The log may agree it, which opens round 1, before or after
//! the change, and each worker follows the log in its own time. A thief has the old key, and so has
//! an honest device that has not heard of the change. Left out are restarts, which `receipts`
//! covers, and the order among the new key's own processes, which is that of any party.

use stateright::{Checker, Model, Property};

const HONEST: usize = 3;
const QUORUM: usize = 2;
/// A bit for each sheet of round 0: the owner's, and one that the thief signs once the removal has been
/// reported.
const OWNERS: u8 = 1;
const THIEFS: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    PadsNameTheKey,
    OpenRoundsKeepTheirPads,
    OldKeyLearnsNoRound,
    OldKeyGetsNoPads,
    NoReceiptAfterTheChange,
    StrikesUnlistedSheets,
    OutputsGoByTheAgreement,
    HeightsBelongToOneKey,
}

struct KeyChange {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Key {
    Old,
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Worker {
    height: u8,
    book: u8,
    has_receipted: bool,
    has_listed: bool,
    /// The thief asks for the last number of a height, so nobody else can have that height.
    thiefs_height: Option<u8>,
    /// The pads that it took off round 0's sheets, and the key that it put on the outputs.
    cleared: Option<(Key, Key)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct State {
    workers: [Worker; HONEST],
    changed_at: Option<u8>,
    agreed_at: Option<u8>,
    listed: u8,
    thief_has_new_pads: bool,
    /// The pads of round 1's bids by the device with the old key, and by that with the new.
    later_bids: [Option<Key>; 2],
}

impl State {
    fn count(&self, holds: impl Fn(&Worker) -> bool) -> usize {
        self.workers.iter().filter(|it| holds(it)).count()
    }

    fn height(&self) -> u8 {
        self.changed_at.max(self.agreed_at).unwrap_or(0)
    }

    fn is_reported(&self) -> bool {
        self.count(|it| it.has_listed) >= QUORUM
    }

    fn was_changed_while_open(&self) -> bool {
        self.changed_at == Some(1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Change,
    Agree,
    Follow,
    Book(u8),
    List,
    GivePadsToThief,
    BidInRoundOne(Key),
    GrantToThief,
    Clear,
}

impl KeyChange {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn pads_of(&self, key: Key) -> Key {
        if self.has(Safeguard::PadsNameTheKey) {
            key
        } else {
            Key::Old
        }
    }

    fn may_count(&self, state: &State, sheet: u8) -> bool {
        let is_struck = self.has(Safeguard::StrikesUnlistedSheets)
            && state.is_reported()
            && state.listed & sheet == 0;
        state.count(|it| it.book & sheet != 0) > 0 && !is_struck
    }
}

impl Model for KeyChange {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        actions.extend([(0, Step::Change), (0, Step::Agree)]);
        let steps = [
            Step::Follow,
            Step::Book(OWNERS),
            Step::Book(THIEFS),
            Step::List,
            Step::GivePadsToThief,
            Step::BidInRoundOne(Key::Old),
            Step::BidInRoundOne(Key::New),
            Step::GrantToThief,
            Step::Clear,
        ];
        for worker in 0..HONEST {
            actions.extend(steps.map(|step| (worker, step)));
        }
    }

    fn next_state(&self, state: &State, (worker, step): Self::Action) -> Option<State> {
        let mut next = *state;
        let me = &mut next.workers[worker];
        let height = me.height;
        let knows = |entry: Option<u8>| entry.is_some_and(|at| at <= height);
        let knows_change = knows(state.changed_at);
        let current = if knows_change { Key::New } else { Key::Old };
        let refuses_by = |safeguard| knows_change && self.has(safeguard);
        match step {
            Step::Change if state.changed_at.is_none() => {
                next.changed_at = Some(state.height() + 1)
            }
            Step::Agree if state.agreed_at.is_none() => next.agreed_at = Some(state.height() + 1),
            Step::Follow if height < state.height() => me.height += 1,
            Step::Book(_) if refuses_by(Safeguard::NoReceiptAfterTheChange) => return None,
            Step::Book(_) | Step::List if state.agreed_at.is_some() => return None,
            Step::Book(sheet) if sheet == OWNERS || state.is_reported() => {
                me.book |= sheet;
                me.has_receipted |= sheet == OWNERS;
            }
            Step::List if knows_change && !state.is_reported() && !me.has_listed => {
                me.has_listed = true;
                next.listed |= me.book;
            }
            Step::GivePadsToThief if !refuses_by(Safeguard::OldKeyGetsNoPads) => {
                next.thief_has_new_pads |= knows_change;
            }
            Step::BidInRoundOne(Key::Old) if refuses_by(Safeguard::OldKeyLearnsNoRound) => {
                return None;
            }
            Step::BidInRoundOne(Key::New) if !knows_change => return None,
            Step::BidInRoundOne(key)
                if knows(state.agreed_at) && state.was_changed_while_open() =>
            {
                next.later_bids[key as usize] = Some(self.pads_of(key));
            }
            // A sibling that lags may relay the request, so the link's key does not keep it out.
            Step::GrantToThief if !refuses_by(Safeguard::HeightsBelongToOneKey) => {
                me.thiefs_height = Some(height);
            }
            Step::Clear if knows(state.agreed_at) => {
                let (mut pads, mut reader) = (current, current);
                if self.has(Safeguard::OpenRoundsKeepTheirPads) {
                    pads = Key::Old;
                }
                if self.has(Safeguard::OutputsGoByTheAgreement) && !state.was_changed_while_open() {
                    reader = Key::Old;
                }
                me.cleared = Some((self.pads_of(pads), reader));
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("saved bids stand", |model: &Self, state: &State| {
                let is_saved = state.count(|it| it.has_receipted) >= QUORUM;
                let garbled = state.count(|it| matches!(it.cleared, Some((Key::New, _))));
                !is_saved || (model.may_count(state, OWNERS) && garbled == 0)
            }),
            Property::always("the thief cannot bid", |model: &Self, state: &State| {
                !model.may_count(state, THIEFS)
            }),
            Property::always("the thief reads no later bid", |_, state: &State| {
                let mut pads = state.later_bids.iter().flatten();
                pads.all(|pads| *pads == Key::New && !state.thief_has_new_pads)
            }),
            Property::always("all put one key on an output", |_, state: &State| {
                let mut cleared = state.workers.iter().filter_map(|it| it.cleared);
                cleared.all(|(_, reader)| (reader == Key::New) == state.was_changed_while_open())
            }),
            Property::always("the new key gets versions", |_, state: &State| {
                let first = state.changed_at;
                first.is_none() || state.count(|it| it.thiefs_height >= first) == 0
            }),
            Property::sometimes("the party goes on", |model: &Self, state: &State| {
                state.is_reported()
                    && model.may_count(state, OWNERS)
                    && state.later_bids[Key::New as usize].is_some()
            }),
        ]
    }
}

#[test]
fn a_change_of_key_keeps_saved_bids_and_shuts_the_thief_out() {
    let checker = KeyChange { without: None }.checker();
    checker.spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::PadsNameTheKey, "the thief reads no later bid"),
        (
            Safeguard::OldKeyLearnsNoRound,
            "the thief reads no later bid",
        ),
        (Safeguard::OldKeyGetsNoPads, "the thief reads no later bid"),
        (Safeguard::OpenRoundsKeepTheirPads, "saved bids stand"),
        (Safeguard::NoReceiptAfterTheChange, "saved bids stand"),
        (Safeguard::StrikesUnlistedSheets, "the thief cannot bid"),
        (
            Safeguard::OutputsGoByTheAgreement,
            "all put one key on an output",
        ),
        (
            Safeguard::HeightsBelongToOneKey,
            "the new key gets versions",
        ),
    ] {
        let without = Some(safeguard);
        let checker = KeyChange { without }.checker();
        checker.spawn_bfs().join().assert_any_discovery(broken);
    }
}
