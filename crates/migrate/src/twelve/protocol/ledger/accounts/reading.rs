//! What the ledger tells of accounts. All ledgers of one height give the same answers.

use super::store::KeyUse;
use crate::twelve::protocol::ledger::Ledger;
use bulkhead_primitives::PublicKey;

impl Ledger {
    pub fn is_replaced_key(&self, key: &PublicKey) -> bool {
        let accounts = &self.state.accounts;
        let owner = accounts.with_key(&key.to_bytes(), KeyUse::Replaced);
        owner.is_some()
    }
}
