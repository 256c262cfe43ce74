//! A running account of what a client sends and gets.

use crate::sheet::{Fate, SheetWithValues};
use bulkhead_primitives::{OperatorId, Party, Shard, Time, Window};
use bulkhead_protocol::{
    receipt::Receipt,
    sheet::{Refusal, SheetId},
};
use std::sync::Arc;

/// Is called from the client's own tasks, so it must be quick.
pub type Observer = Arc<dyn Fn(Party, Event) + Send + Sync>;

/// Something that a client has sent, received or concluded.
pub enum Event {
    /// A sheet is on the bidder's disk, and goes to every operator. It is newly signed, or was
    /// taken back from the operators because the disk lacked it.
    Sent(Arc<SheetWithValues>),
    /// There is a new link to an operator. What it had to tell while there was none, such as its
    /// receipts for another process of the party, has been missed.
    Connected,
    /// Unsettled sheets were sent to one operator whose receipt they lack, because it is overdue or
    /// the link is new. Sheets from before a restart are told of in this way, and not as `Sent`.
    Resent {
        /// The operator that they were sent to.
        operator: OperatorId,
        /// The sheets that were sent.
        sheets: Vec<SheetId>,
    },
    /// One operator sent a receipt, which may cover many sheets.
    Receipt {
        /// The operator that sent it.
        operator: OperatorId,
        /// The receipt, as it arrived.
        receipt: Arc<Receipt>,
        /// Whether the receipt verifies, and is its sender's own. `None` if it was not needed, and
        /// so not checked.
        valid: Option<bool>,
    },
    /// One operator refused some sheets. That alone does not settle them.
    Refusal {
        /// The operator that refused.
        operator: OperatorId,
        /// The sheets that it refused.
        sheets: Vec<SheetId>,
        /// The reason that it gave.
        reason: Refusal,
    },
    /// A sheet's fate has become known.
    Settled {
        /// The sheet that is settled.
        sheet: Arc<SheetWithValues>,
        /// What became of it.
        fate: Fate,
    },
    /// After an outage the window takes bids until this later time. Its unsettled sheets are sent
    /// again.
    CloseMoved {
        /// The window whose close has moved.
        window: Window,
        /// Its new close.
        close: Time,
    },
    /// An operator sent some of a shard's results. A mere table of contents is not reported, nor
    /// are results that the client has already.
    Excerpt {
        /// The operator that answered.
        operator: OperatorId,
        /// The shard that the answer is about.
        shard: Shard,
        /// How many auctions' results the answer held.
        results: usize,
        /// Whether the client accepted the answer.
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
