//! Which of a party's keys counts for what, once it has replaced one: rules AC3 to AC7 of
//! `docs/protocol/governance.md`.

use super::{Admission, Deployment};
use crate::twelve::protocol::account::KeyBytes;
use bulkhead_primitives::{PublicKey, Window};
use serde::{Deserialize, Serialize};

/// A key that its party has replaced.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerKey {
    pub key: PublicKey,
    /// The first round that was not open. In earlier ones, the next key signs as a later key.
    pub until_round: u64,
    /// The first window that was not agreed. Outputs are for the next key from this one on.
    pub until_window: Window,
    /// The ledger's height with the change. The next key reserves versions from this one on.
    pub until_height: u64,
}

impl FormerKey {
    pub fn later<'a>(
        former_keys: &'a [Self],
        present: &'a PublicKey,
        round: u64,
    ) -> impl Iterator<Item = &'a PublicKey> {
        let of_round = former_keys.iter().filter(move |it| round < it.until_round);
        of_round.map(|it| &it.key).chain([present]).skip(1)
    }
}

impl Admission {
    pub fn bars(&self, round: u64, later_key: Option<&KeyBytes>) -> bool {
        match later_key {
            None => self.is_barred(round),
            Some(key) => self.until_round.is_some() || *key != self.key.to_bytes(),
        }
    }

    pub fn first_round_of_key(&self) -> u64 {
        self.former_keys.last().map_or(0, |it| it.until_round)
    }

    pub fn is_barred(&self, round: u64) -> bool {
        self.until_round.is_some() || round < self.first_round_of_key()
    }
}

impl Deployment {
    pub fn replace_key(&mut self, old: &[u8; 32], new: &PublicKey, height: u64) {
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
