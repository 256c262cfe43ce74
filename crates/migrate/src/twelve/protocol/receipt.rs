//! Receipts, and when five of them mean that a sheet is saved.

use crate::twelve::protocol::{
    incarnation::{Incarnation, NewIncarnation},
    sheet::SheetId,
};
use bulkhead_primitives::{Digest, Shard, Signed, Statement, Window, merkle};
use serde::{Deserialize, Serialize};

/// "These sheets are on my disk, and will count."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub shard: Shard,
    pub sheets: Digest,
    pub basis: Basis,
}

impl Statement for Promise {
    const DOMAIN: &'static str = "promise";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Basis {
    /// Before the close: the sheets are in my book, which I will seal.
    Book {
        incarnation: Incarnation,
        /// The latest incarnation of each operator that has ever restarted, under its own
        /// signature.
        seen: Vec<Signed<NewIncarnation>>,
    },
    /// After it: the sheets are in the agreed set.
    AgreedSet,
}

/// One operator's receipt for one or more sheets of one party.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub promise: Signed<Promise>,
    /// Each with its index in the group, rising.
    pub sheets: Vec<(u32, SheetId)>,
    pub proof: merkle::Proof,
}
