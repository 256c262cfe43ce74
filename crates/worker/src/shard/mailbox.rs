//! What the intake and the clearing of one live window share: its [`lifecycle`], and the sheets that pass between them.

use super::lifecycle;
use bulkhead_host::Latest;
use bulkhead_intake::{AgreedSet, KeptSheet};
use bulkhead_protocol::stock::Continuation;
use bulkhead_records::{record::EncodedRecord, results::ResultIndex};
use std::sync::Arc;

pub type Lifecycle = lifecycle::Lifecycle<Arc<AgreedSet>, Arc<OwnResults>, EncodedRecord>;
pub type Event = lifecycle::Event<Arc<AgreedSet>, Arc<OwnResults>, EncodedRecord>;
pub type Effect = lifecycle::Effect<Arc<OwnResults>, EncodedRecord>;

/// What we have computed, in the form in which it is announced and stored.
pub struct OwnResults {
    pub agreed: Arc<AgreedSet>,
    pub index: Arc<ResultIndex>,
    pub continuation: Option<Continuation>,
}

/// Where a live window's events go.
pub struct Mailbox {
    /// All the sheets that we hold, in order, whether or not they will count.
    pub sheets: Latest<Vec<KeptSheet>>,
    lifecycle: Latest<Lifecycle>,
}

impl Mailbox {
    pub fn new(lifecycle: Lifecycle) -> Self {
        Self {
            sheets: Latest::default(),
            lifecycle: Latest::new(lifecycle),
        }
    }

    pub fn next_effect(&self) -> Option<Effect> {
        self.lifecycle.update(Lifecycle::next_effect)
    }

    /// The event takes effect at once, in the caller's task. So events need no queue, which a flood
    /// could fill, and the agreed set reaches the clearing without passing through the driver.
    pub fn handle(&self, event: Event) {
        self.lifecycle.update(|lifecycle| lifecycle.handle(event));
    }

    pub fn read<R>(&self, read: impl FnOnce(&Lifecycle) -> R) -> R {
        self.lifecycle.read(read)
    }

    pub async fn until(&self, holds: impl FnMut(&Lifecycle) -> bool) {
        self.lifecycle.until(holds).await;
    }

    pub async fn agreed_set(&self) -> Arc<AgreedSet> {
        let agreed = |lifecycle: &Lifecycle| lifecycle.agreed_set().cloned();
        self.lifecycle.find(agreed).await
    }
}
