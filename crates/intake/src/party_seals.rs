//! Sealing a party that is revoked, or has replaced its key. `bulkhead_protocol::party_seal` says why.
//!
//! From the moment at which our ledger has the revocation, the party gets no receipt from our book
//! (`receipts.rs`). So the list needs no sync: it promises nothing of our disk, and has every sheet
//! that we have given a receipt for or ever will. If it enters the log, every later incarnation
//! starts from a ledger that has the revocation.

use crate::{Effect, Intake};
use bulkhead_primitives::{Party, Signed};
use bulkhead_protocol::{
    account::KeyBytes,
    ledger::{Entry, Ledger},
    party_seal::{LaterKeySeal, PartySeal},
    sheet::SheetId,
};
use std::{collections::BTreeMap, mem};

/// A party, and a later key of its or none.
type Signer = (Party, Option<KeyBytes>);

#[derive(Default)]
pub(crate) struct OwnPartySeals {
    /// How many motions, replaced keys and protocols the ledger had when we last looked.
    changes_seen: u64,
    /// Those that the log may still take.
    unlogged: BTreeMap<Signer, Entry>,
}

impl Intake {
    /// Only once we have recovered, since the book must have all that earlier incarnations promised.
    pub(crate) fn seal_revoked_parties(&mut self, ledger: &Ledger) {
        let changes = ledger.motions_enacted() + ledger.keys_replaced();
        if mem::replace(&mut self.party_seals.changes_seen, changes) == changes {
            return;
        }
        let shard = self.seat.shard;
        let Some(deployment) = ledger.deployment(shard.window.deployment) else {
            return;
        };
        let mut lists: BTreeMap<Signer, Vec<SheetId>> = BTreeMap::new();
        for party in deployment.admissions().barred(shard.window.round) {
            for later_key in ledger.unsealed_keys(shard, party) {
                if !self.party_seals.unlogged.contains_key(&(party, later_key)) {
                    lists.insert((party, later_key), Vec::new());
                }
            }
        }
        if lists.is_empty() {
            return;
        }
        for &index in &self.book.indexes {
            let sheet = self.store.at(index);
            if let Some(list) = lists.get_mut(&(sheet.party(), sheet.later_key().copied())) {
                list.push(sheet.id());
            }
        }
        let (roster, seat) = (ledger.roster(), &self.seat);
        for ((party, later_key), sheets) in lists {
            let seal = PartySeal {
                shard,
                party,
                incarnation: self.seat.incarnation,
                sheets,
            };
            let entry = match later_key {
                None => Entry::PartySeal(Signed::new(seal, roster, seat.me, &seat.key)),
                Some(key) => {
                    let seal = LaterKeySeal { key, seal };
                    Entry::LaterKeySeal(Signed::new(seal, roster, seat.me, &seat.key))
                }
            };
            self.party_seals.unlogged.insert((party, later_key), entry);
        }
        self.submit_party_seals(ledger);
    }

    /// The ledger has the revocation, so what it refuses now it refuses for good.
    pub(crate) fn submit_party_seals(&mut self, ledger: &Ledger) {
        let unlogged = &mut self.party_seals.unlogged;
        unlogged.retain(|_, seal| ledger.allows(seal).is_ok());
        for seal in unlogged.values() {
            self.effects.push(Effect::PartySeal(Box::new(seal.clone())));
        }
    }
}
