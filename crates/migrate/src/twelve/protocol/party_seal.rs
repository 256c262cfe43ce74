//! Which of a revoked party's sheets count in the rounds that were open. A key that its account has
//! replaced is treated in the same way.

use crate::twelve::protocol::{account::KeyBytes, incarnation::Incarnation, sheet::SheetId};
use bulkhead_primitives::{OperatorId, Party, Shard, Statement};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The longest list, whatever the party's quota. It takes half of what the log allows an entry. No
/// default quota has more sheets.
pub const PARTY_SEAL_SHEETS_MAX: u64 = 1 << 14;

/// "I give this party no more receipts from my book, and all that I gave are for these sheets."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartySeal {
    pub shard: Shard,
    pub party: Party,
    pub incarnation: Incarnation,
    pub sheets: Vec<SheetId>,
}

impl Statement for PartySeal {
    const DOMAIN: &'static str = "party seal";
}

/// The same for the sheets of one later key, of which a `PartySeal` says nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaterKeySeal {
    pub key: KeyBytes,
    pub seal: PartySeal,
}

impl Statement for LaterKeySeal {
    const DOMAIN: &'static str = "party seal of a later key";
}

/// What the ledger keeps of one key's seals in one shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartySeals {
    pub signers: BTreeSet<OperatorId>,
    /// The union of their lists.
    pub sheets: BTreeSet<SheetId>,
}
