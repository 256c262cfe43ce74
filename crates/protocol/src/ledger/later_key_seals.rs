//! Where the ledger keeps the party seals of [later keys](crate::later_key). `party_seals` has the rules.

use crate::{
    account::KeyBytes,
    party_seal::{LaterKeySeal, PartySeals},
};
use bulkhead_primitives::{Party, Shard, Signed, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// A party has one intake shard in a window.
type OfWindow = BTreeMap<(Party, KeyBytes), Arc<PartySeals>>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LaterKeySeals(BTreeMap<Window, Arc<OfWindow>>);

impl LaterKeySeals {
    pub fn of_window(&self, window: Window) -> Option<&OfWindow> {
        Some(self.0.get(&window)?)
    }

    pub fn get(&self, shard: Shard, party: Party, key: &KeyBytes) -> Option<&PartySeals> {
        Some(self.of_window(shard.window)?.get(&(party, *key))?)
    }

    pub fn add(&mut self, signed: &Signed<LaterKeySeal>) {
        let LaterKeySeal { key, seal } = &signed.statement;
        let of_window = Arc::make_mut(self.0.entry(seal.shard.window).or_default());
        let logged = Arc::make_mut(of_window.entry((seal.party, *key)).or_default());
        logged.signers.insert(signed.signer);
        logged.sheets.extend(&seal.sheets);
    }

    pub fn forget_before(&mut self, first: Window) {
        self.0
            .retain(|it, _| it.deployment != first.deployment || *it >= first);
    }
}
