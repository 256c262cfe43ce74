//! Sealing a party that is revoked, or has replaced its key. `bulkhead_protocol::party_seal` says why.
//!
//! From the moment at which our ledger has the revocation, the party gets no receipt from our book
//! (`receipts.rs`). So the list needs no sync: it promises nothing of our disk, and has every sheet
//! that we have given a receipt for or ever will. If it enters the log, every later incarnation
//! starts from a ledger that has the revocation.

use crate::{Effect, Intake};
use bulkhead_primitives::{Party, Signed};
use bulkhead_protocol::{
    ledger::{Entry, Ledger},
    party_seal::PartySeal,
    sheet::SheetId,
};
use std::{collections::BTreeMap, mem};

#[derive(Default)]
pub(crate) struct OwnPartySeals {
    /// How many motions and replaced keys the ledger had when we last looked.
    changes_seen: u64,
    /// Those that the log may still take.
    unlogged: BTreeMap<Party, Signed<PartySeal>>,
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
        let mut lists: BTreeMap<Party, Vec<SheetId>> = BTreeMap::new();
        for party in deployment.admissions().barred(shard.window.round) {
            let is_new = !self.party_seals.unlogged.contains_key(&party)
                && ledger.wants_party_seals(shard, party);
            if is_new {
                lists.insert(party, Vec::new());
            }
        }
        if lists.is_empty() {
            return;
        }
        for &index in &self.book.indexes {
            let sheet = self.store.at(index);
            if let Some(list) = lists.get_mut(&sheet.party()) {
                list.push(sheet.id());
            }
        }
        for (party, sheets) in lists {
            let seal = PartySeal {
                shard,
                party,
                incarnation: self.seat.incarnation,
                sheets,
            };
            let seal = Signed::new(seal, ledger.roster(), self.seat.me, &self.seat.key);
            self.party_seals.unlogged.insert(party, seal);
        }
        self.submit_party_seals(ledger);
    }

    /// The ledger has the revocation, so what it refuses now it refuses for good.
    pub(crate) fn submit_party_seals(&mut self, ledger: &Ledger) {
        let unlogged = &mut self.party_seals.unlogged;
        unlogged.retain(|_, seal| ledger.allows(&Entry::PartySeal(seal.clone())).is_ok());
        for seal in unlogged.values() {
            self.effects.push(Effect::PartySeal(seal.clone()));
        }
    }
}
