//! The dearest forms of all that has to do with a change of the roster.

use super::entries::forged_certificate;
use crate::intercept::{Insider, Message};
use bulkhead_control::message::ControlMessage;
use bulkhead_primitives::{SecretKey, Term};
use bulkhead_protocol::{
    ledger::{Entry, Ledger},
    roster::{KeyChange, LoggedChange},
};
use bytes::Bytes;
use std::sync::Arc;

fn next_change(insider: &Insider, ledger: &Ledger) -> KeyChange {
    KeyChange {
        serial: ledger.roster().serial() as u32 + 1,
        operator: insider.me,
        key: SecretKey::from_seed(&[0xff; 32]).public().clone(),
        newcomer: None,
    }
}

/// It is in turn, so both the log and the ledger check it. A rotation costs less, at the same price.
pub fn forged_entry(insider: &Insider, ledger: &Ledger) -> Option<Entry> {
    let certificate = forged_certificate(insider, next_change(insider, ledger))?;
    Some(Entry::KeyChange(certificate.into()))
}

/// Each key in a history is a point that has to be decoded.
pub fn for_control(insider: &Insider) -> Option<Vec<Bytes>> {
    let ledger = insider.ledger.as_ref()?;
    let change = next_change(insider, ledger);
    let forged = LoggedChange {
        genesis: *ledger.roster().genesis(),
        certificate: forged_certificate(insider, change.clone())?,
        term: Term::Unknown,
    };
    let mut history = ledger.roster_history().clone();
    Arc::make_mut(&mut history.changes).resize(4_000, forged);
    let messages = [
        ControlMessage::Roster(history),
        ControlMessage::KeyChange(insider.sign(change)?.into()),
    ];
    Some(messages.map(|it| Message::Control(it).encode()).into())
}
