//! A running account of what a client sends and gets.

use crate::{Fate, SheetWithValues};
use bulkhead_primitives::{Digest, OperatorId, Party, Shard, Time};
use bulkhead_protocol::{
    receipt::Receipt,
    sheet::{Refusal, SheetId},
};
use std::sync::Arc;

/// Is called from the client's own tasks, so it must be quick.
pub type Observer = Arc<dyn Fn(Party, Event) + Send + Sync>;

pub enum Event {
    /// A new sheet is on the bidder's disk, and goes to every operator.
    Sent(Arc<SheetWithValues>),
    Resent {
        operator: OperatorId,
        sheets: Vec<SheetId>,
    },
    /// `valid` is `None` for a receipt that was not needed, and so not checked.
    Receipt {
        operator: OperatorId,
        receipt: Arc<Receipt>,
        valid: Option<bool>,
    },
    Refusal {
        operator: OperatorId,
        sheets: Vec<SheetId>,
        reason: Refusal,
    },
    Settled {
        sheet: Arc<SheetWithValues>,
        fate: Fate,
    },
    /// After an outage the shard takes bids until this later time. Its unsettled sheets are sent
    /// again.
    CloseMoved { shard: Shard, close: Time },
    /// An operator's answer about a shard's results, and the link of the head that it showed.
    Excerpt {
        operator: OperatorId,
        shard: Shard,
        head: Digest,
        results: usize,
        valid: bool,
    },
}

#[derive(Clone)]
pub(crate) struct Reporter {
    pub party: Party,
    pub observer: Option<Observer>,
}

impl Reporter {
    pub fn report(&self, event: impl FnOnce() -> Event) {
        if let Some(observer) = &self.observer {
            observer(self.party, event());
        }
    }
}
