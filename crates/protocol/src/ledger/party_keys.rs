//! Which of a party's keys counts for what, once it has replaced one: rules AC3 to AC7 of
//! `docs/protocol/governance.md`.
//!
//! Workers are at different points in the log. So each use goes over to the new key at a point that
//! nobody can have passed without knowing of the change.

use super::{Admission, Deployment};
use crate::account::KeyBytes;
use bulkhead_mpc_core::PadOwner;
use bulkhead_primitives::{Party, PublicKey, Window};
use serde::{Deserialize, Serialize};

/// A key that its party has replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerKey {
    pub key: PublicKey,
    /// The first round that was not open. In earlier ones, the next key signs as a [later key](crate::later_key).
    pub until_round: u64,
    /// The first window that was not agreed. Outputs are for the next key from this one on.
    pub until_window: Window,
    /// The ledger's height with the change. The next key reserves versions from this one on.
    pub until_height: u64,
}

impl FormerKey {
    /// The one among a party's that signs its sheets of a round. `None` if that is its present key.
    pub fn signing(former_keys: &[Self], round: u64) -> Option<&PublicKey> {
        let former = former_keys.iter().find(|it| round < it.until_round)?;
        Some(&former.key)
    }

    /// Those that have followed the key of a round, oldest first.
    pub fn later<'a>(
        former_keys: &'a [Self],
        present: &'a PublicKey,
        round: u64,
    ) -> impl Iterator<Item = &'a PublicKey> {
        let of_round = former_keys.iter().filter(move |it| round < it.until_round);
        of_round.map(|it| &it.key).chain([present]).skip(1)
    }

    /// The one that must have signed a sheet of this round. `None` if the party has no such later key.
    pub fn signer<'a>(
        former_keys: &'a [Self],
        present: &'a PublicKey,
        round: u64,
        later_key: Option<&KeyBytes>,
    ) -> Option<&'a PublicKey> {
        match later_key {
            None => Some(Self::signing(former_keys, round).unwrap_or(present)),
            Some(named) => {
                Self::later(former_keys, present, round).find(|it| it.to_bytes() == *named)
            }
        }
    }

    /// How many of the party's keys come before a sheet's signer, among those that may sign in this round.
    pub fn place(
        former_keys: &[Self],
        present: &PublicKey,
        round: u64,
        later_key: Option<&KeyBytes>,
    ) -> usize {
        let mut later = Self::later(former_keys, present, round);
        let place = later_key.and_then(|named| later.position(|it| it.to_bytes() == *named));
        place.map_or(0, |it| it + 1)
    }

    /// The one among a party's that opens its outputs in a window. `None` if that is its present key.
    pub fn reading(former_keys: &[Self], window: Window) -> Option<&PublicKey> {
        let former = former_keys.iter().find(|it| window < it.until_window)?;
        Some(&former.key)
    }
}

impl Admission {
    /// Final for any round that is not in the future.
    pub fn signing_key(&self, round: u64) -> &PublicKey {
        FormerKey::signing(&self.former_keys, round).unwrap_or(&self.key)
    }

    /// The key that the party's private outputs are for. Final once the window is agreed. `None` if the party was
    /// admitted later, and so gets its early output keys.
    pub fn reading_key(&self, window: Window) -> Option<&PublicKey> {
        // Operators are at different points in the log, and must all put on the same pad. They
        // all know of exactly those admissions that came before the window was agreed.
        if self.since > window {
            return None;
        }
        Some(FormerKey::reading(&self.former_keys, window).unwrap_or(&self.key))
    }

    /// See [`FormerKey::signer`].
    pub fn signer(&self, round: u64, later_key: Option<&KeyBytes>) -> Option<&PublicKey> {
        FormerKey::signer(&self.former_keys, &self.key, round, later_key)
    }

    /// Whether one of the party's keys gets no more receipts in a round.
    pub fn bars(&self, round: u64, later_key: Option<&KeyBytes>) -> bool {
        match later_key {
            None => self.is_barred(round),
            Some(key) => self.until_round.is_some() || *key != self.key.to_bytes(),
        }
    }

    /// The first round in which no former key has a part.
    pub fn first_round_of_key(&self) -> u64 {
        self.former_keys.last().map_or(0, |it| it.until_round)
    }

    /// Whether the key of a round gets no more receipts there: the party is revoked, or has replaced it.
    pub fn is_barred(&self, round: u64) -> bool {
        self.until_round.is_some() || round < self.first_round_of_key()
    }
}

impl Deployment {
    /// See [`Admission::reading_key`].
    pub fn reading_key(&self, party: Party, window: Window) -> Option<&PublicKey> {
        self.admission(party)?.reading_key(window)
    }

    /// The party's present key and the lowest height at which that reserves versions, if it is not its first.
    pub fn replacement_key(&self, party: Party) -> Option<(&PublicKey, u64)> {
        let admission = self.admissions.get_if_rekeyed(party)?;
        Some((&admission.key, admission.former_keys.last()?.until_height))
    }

    /// Gives the name of each party's pads in a round. Final for any round that is not in the future, and in any
    /// other those of the present key.
    pub fn pad_owners(&self, round: u64) -> impl Fn(Party) -> PadOwner + Send + Sync + use<> {
        let admissions = self.admissions.clone();
        move |party| {
            let admission = admissions.get_if_rekeyed(party);
            let has_replaced = |it: &&Admission| it.former_keys[0].until_round <= round;
            match admission.filter(has_replaced) {
                Some(admission) => PadOwner::Later(party, admission.signing_key(round).to_bytes()),
                None => PadOwner::First(party),
            }
        }
    }

    /// Does nothing unless a party has the old key. `height` counts this change.
    pub(super) fn replace_key(&mut self, old: &[u8; 32], new: &PublicKey, height: u64) {
        let Some(party) = self.admissions.with_key_bytes(old) else {
            return;
        };
        let until_round = self.first_future_round();
        let until_window = self.first_open();
        self.admissions.amend(party, |admission| {
            let former = FormerKey {
                key: std::mem::replace(&mut admission.key, new.clone()),
                // A refounding may have taken the rounds back.
                until_round: until_round.max(admission.first_round_of_key()),
                until_window,
                until_height: height,
            };
            admission.former_keys.push(former);
        });
    }
}
