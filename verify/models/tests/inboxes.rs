//! Rules K7 to K9: one ceremony, and one operator that takes no part in it.
//!
//! The absentee may come and go, lose its disk, and rotate its identity key. One participant may cheat, and
//! seal anything. A thief may copy the absentee's disk and key once: before a rotation, or after the seeds are erased.
//! If the participants lose their disks, the absentee is the last holder of a seed.

use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

const INBOXES_MAX: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Safeguard {
    Seals,
    MakersCompareParcels,
    LedgerChecksTheInbox,
    InboxNamesItsEpoch,
    OpensBeforeReplacing,
    KeepsTheLoggedKey,
    ErasesTheUsedKey,
    SealsToTheIdentityToo,
}

struct Inboxes {
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Parcel {
    inbox: u8,
    identity: u8,
    is_true: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Disk {
    inboxes: BTreeSet<u8>,
    has_seeds: bool,
    /// Its node has seen one of its keys in the ledger, and lacked no seed.
    was_ready: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    disk: Disk,
    identity: u8,
    inboxes_drawn: u8,
    /// Each with whether the ledger had the epoch when it was signed.
    submitted: BTreeSet<(u8, bool)>,
    logged_inbox: u8,
    /// What the participants have signed.
    signed: Option<Parcel>,
    has_epoch: bool,
    /// The log keeps it for good, and the ledger until the next inbox.
    logged_parcel: Option<Parcel>,
    is_parcel_in_ledger: bool,
    are_seeds_erased: bool,
    /// The inbox keys and the identity key that the thief has.
    stolen: Option<(BTreeSet<u8>, u8)>,
    /// The thief's identity key was retired when the seeds were made, or the seeds erased when it came.
    is_owed_secrecy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Sign { is_true: bool },
    LogEpoch,
    Open,
    Fetch,
    DrawInbox,
    LogInbox(u8, bool),
    SeeInbox,
    LoseDisk,
    Rotate,
    EraseSeeds,
    Steal,
}

impl Inboxes {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn opens(&self, parcel: Option<Parcel>, inboxes: &BTreeSet<u8>, identity: u8) -> bool {
        parcel.is_some_and(|it| {
            let has_identity =
                it.identity == identity || !self.has(Safeguard::SealsToTheIdentityToo);
            it.is_true && inboxes.contains(&it.inbox) && has_identity
        })
    }

    fn can_open(&self, state: &State) -> bool {
        state.is_parcel_in_ledger
            && self.opens(state.logged_parcel, &state.disk.inboxes, state.identity)
    }

    fn needs_inbox(&self, state: &State) -> bool {
        let is_used = state.is_parcel_in_ledger
            && (state.disk.has_seeds || !self.has(Safeguard::OpensBeforeReplacing));
        // It may draw one in vain, as a process does that restarts before it has caught up.
        is_used || !self.can_open(state)
    }
}

impl Model for Inboxes {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.disk.inboxes.insert(0);
        state.disk.was_ready = true;
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([true, false].map(|is_true| Step::Sign { is_true }));
        let submitted = state.submitted.iter();
        steps.extend(submitted.map(|&(inbox, had_epoch)| Step::LogInbox(inbox, had_epoch)));
        steps.extend([
            Step::LogEpoch,
            Step::Open,
            Step::Fetch,
            Step::DrawInbox,
            Step::SeeInbox,
            Step::LoseDisk,
            Step::Rotate,
            Step::EraseSeeds,
            Step::Steal,
        ]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Sign { is_true: false } if self.has(Safeguard::MakersCompareParcels) => {
                return None;
            }
            Step::Sign { .. } | Step::LogEpoch if state.has_epoch => return None,
            Step::Sign { is_true } => {
                next.signed = Some(Parcel {
                    inbox: state.logged_inbox,
                    identity: state.identity,
                    is_true,
                });
            }
            Step::LogEpoch => {
                let parcel = state.signed.filter(|it| it.identity == state.identity)?;
                if parcel.inbox != state.logged_inbox && self.has(Safeguard::LedgerChecksTheInbox) {
                    return None;
                }
                next.has_epoch = true;
                next.logged_parcel = Some(parcel).filter(|_| self.has(Safeguard::Seals));
                next.is_parcel_in_ledger = next.logged_parcel.is_some();
                next.is_owed_secrecy = state
                    .stolen
                    .as_ref()
                    .is_some_and(|it| it.1 < state.identity);
            }
            Step::Open | Step::Fetch if state.are_seeds_erased => return None,
            Step::Open => next.disk.has_seeds |= self.can_open(state),
            Step::Fetch => next.disk.has_seeds |= state.has_epoch,
            Step::DrawInbox if state.inboxes_drawn == INBOXES_MAX => return None,
            Step::DrawInbox if !self.needs_inbox(state) => return None,
            Step::DrawInbox => {
                next.inboxes_drawn += 1;
                if !self.has(Safeguard::KeepsTheLoggedKey) {
                    next.disk.inboxes.clear();
                }
                next.disk.inboxes.insert(next.inboxes_drawn);
                next.submitted.insert((next.inboxes_drawn, state.has_epoch));
            }
            Step::LogInbox(inbox, had_epoch) => {
                let is_stale = had_epoch != state.has_epoch;
                if inbox <= state.logged_inbox
                    || (is_stale && self.has(Safeguard::InboxNamesItsEpoch))
                {
                    return None;
                }
                next.logged_inbox = inbox;
                next.is_parcel_in_ledger = false;
            }
            Step::SeeInbox if !state.disk.inboxes.contains(&state.logged_inbox) => return None,
            Step::SeeInbox => {
                if self.has(Safeguard::ErasesTheUsedKey) {
                    next.disk.inboxes.retain(|it| *it >= state.logged_inbox);
                }
                next.disk.was_ready |= state.disk.has_seeds || !state.has_epoch;
            }
            // What the old disk has submitted names an incarnation that ends before the new one is ready.
            Step::LoseDisk => next.disk = Disk::default(),
            Step::Rotate if state.identity > 0 => return None,
            Step::Rotate => {
                next.identity += 1;
                // An operator that gives up the key to its parcel is behind, as if it had lost its disk.
                next.disk.was_ready &= state.disk.has_seeds || !state.has_epoch;
            }
            // The seeds outlast the absentee's return, unless it stays away for a whole epoch.
            Step::EraseSeeds => {
                let mut later = state.clone();
                later = self.next_state(&later, Step::SeeInbox)?;
                if !state.has_epoch || state.is_parcel_in_ledger {
                    return None;
                }
                next = later;
                next.are_seeds_erased = true;
                next.disk.has_seeds = false;
            }
            Step::Steal if state.stolen.is_some() => return None,
            Step::Steal => {
                next.stolen = Some((state.disk.inboxes.clone(), state.identity));
                next.is_owed_secrecy = state.are_seeds_erased;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_LOSS, |model, state| {
                let is_owed = state.has_epoch && state.disk.was_ready && !state.are_seeds_erased;
                !is_owed || state.disk.has_seeds || model.can_open(state)
            }),
            Property::<Self>::always(NO_THEFT, |model, state| {
                let Some((inboxes, identity)) = &state.stolen else {
                    return true;
                };
                !state.is_owed_secrecy || !model.opens(state.logged_parcel, inboxes, *identity)
            }),
            Property::<Self>::sometimes("a rotated key opens its parcel", |model, state| {
                state.identity > 0 && model.can_open(state)
            }),
        ]
    }
}

const NO_LOSS: &str = "a disk that was ready has the seeds, or can open them";
const NO_THEFT: &str = "a retired key opens no later seeds, and a later theft no erased ones";

#[test]
fn an_absent_operator_can_always_open_its_seeds_and_no_thief_can() {
    let model = Inboxes { without: None };
    model.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_safeguard_is_needed() {
    for (safeguard, broken) in [
        (Safeguard::Seals, NO_LOSS),
        (Safeguard::MakersCompareParcels, NO_LOSS),
        (Safeguard::LedgerChecksTheInbox, NO_LOSS),
        (Safeguard::InboxNamesItsEpoch, NO_LOSS),
        (Safeguard::OpensBeforeReplacing, NO_LOSS),
        (Safeguard::KeepsTheLoggedKey, NO_LOSS),
        (Safeguard::ErasesTheUsedKey, NO_THEFT),
        (Safeguard::SealsToTheIdentityToo, NO_THEFT),
    ] {
        let model = Inboxes {
            without: Some(safeguard),
        };
        let checker = model.checker().spawn_bfs().join();
        checker.assert_any_discovery(broken);
    }
}
