//! Who may read the log and the records: every operator's key, and the keys that a motion has named.

use super::{Deployment, Ledger, Rejection, require, require_now};
use crate::account::KeyBytes;
use bulkhead_primitives::{Party, PublicKey};
use std::collections::BTreeMap;

const AUDITORS_MAX: usize = 256;
/// No rule has so many roles.
const ROLE: u8 = u8::MAX;
/// Operators have the numbers above this.
const NUMBER_MAX: u32 = u32::MAX - u8::MAX as u32 - 1;

/// Each named key, with a number that no other has had.
pub(super) type Auditors = BTreeMap<KeyBytes, u32>;

impl Ledger {
    /// The party as which a gateway welcomes an auditor that is not admitted. `None` unless this is an
    /// auditor's key.
    pub fn auditor(&self, key: &PublicKey) -> Option<Party> {
        let number = match self.roster.operator(key) {
            Some(operator) => u32::MAX - u32::from(operator.0),
            None => *self.state.auditors.get(&key.to_bytes())?,
        };
        Some(Party { number, role: ROLE })
    }

    /// Whether an admitted party's key is an auditor's.
    pub fn is_auditor(&self, deployment: &Deployment, party: Party) -> bool {
        let admission = deployment.admission(party);
        admission.is_some_and(|it| self.auditor(&it.key).is_some())
    }

    pub fn named_auditors(&self) -> impl Iterator<Item = &KeyBytes> {
        self.state.auditors.keys()
    }

    /// The log enacts a motion once. So a key is named once, and dismissed for good.
    pub(super) fn allows_auditor(&self, key: &PublicKey, is_named: bool) -> Result<(), Rejection> {
        let auditors = &self.state.auditors;
        if !is_named {
            let is_auditor = auditors.contains_key(&key.to_bytes());
            return require_now(is_auditor, "no motion has named this key as an auditor");
        }
        require(
            self.roster.operator(key).is_none(),
            "an operator's key is an auditor's already",
        )?;
        require_now(
            auditors.len() < AUDITORS_MAX,
            "there are 256 auditors already; dismiss one first",
        )
    }

    pub(super) fn set_auditor(&mut self, key: &PublicKey, is_named: bool) {
        let number = (self.motions_enacted() % u64::from(NUMBER_MAX)) as u32;
        if is_named {
            self.state.auditors.insert(key.to_bytes(), number);
        } else {
            self.state.auditors.remove(&key.to_bytes());
        }
    }
}
