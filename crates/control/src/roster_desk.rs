//! Answers anybody's question about the roster, and takes rotations.
//!
//! Strangers can ask as often as they like, so the node's own task hears only of a rotation that holds.

use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::{
    ledger::{Entry, Ledger, Rejection},
    roster::{RosterHistory, RosterReply, RosterRequest},
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

#[derive(Default)]
pub(crate) struct RosterDesk {
    /// `None` until the node has one.
    ledger: Mutex<Option<Arc<Ledger>>>,
    /// One for each operator, since a cheater's root can sign any number.
    rotations: Mutex<BTreeMap<OperatorId, Entry>>,
}

impl RosterDesk {
    pub fn follow(&self, ledger: &Ledger) {
        let mut ours = self.ledger.lock();
        if ours
            .as_ref()
            .is_none_or(|it| !it.judges_rotations_as(ledger))
        {
            *ours = Some(Arc::new(ledger.for_rotations()));
        }
    }

    /// `None` while no key has been replaced.
    pub fn history(&self) -> Option<RosterHistory> {
        let history = self.ledger.lock().as_ref()?.roster_history().clone();
        (!history.changes.is_empty()).then_some(history)
    }

    /// Those that this ledger would take.
    pub fn rotations(&self, ledger: &Ledger) -> Vec<Entry> {
        let mut rotations = self.rotations.lock();
        rotations.retain(|_, entry| ledger.allows(entry).is_ok() && ledger.is_signed(entry));
        rotations.values().cloned().collect()
    }

    pub fn answer(&self, request: &[u8]) -> Option<Bytes> {
        let ledger = self.ledger.lock().clone()?;
        let mut refusal = None;
        if let RosterRequest::Rotate(signed) = codec::decode(request).ok()? {
            let operator = signed.rotation.operator;
            let entry = Entry::Rotation(signed);
            match ledger.allows(&entry) {
                Ok(()) if ledger.is_signed(&entry) => {
                    _ = self.rotations.lock().entry(operator).or_insert(entry)
                }
                Ok(()) => refusal = Some("it is not signed by that operator's root key".into()),
                Err(Rejection::Repeated) => {}
                Err(rejection) => refusal = Some(rejection.to_string()),
            }
        }
        let history = ledger.roster_history().clone();
        Some(codec::encode(&RosterReply { history, refusal }))
    }
}
