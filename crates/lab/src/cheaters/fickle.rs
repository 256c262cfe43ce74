//! Is the first to hold every book, and at once announces a new incarnation, which voids its ack.
//!
//! A seal that rests on that hold is then refused by the log, if the announcement gets there first.

use super::books::{closing, hold_unseen};
use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_intake::IntakeMessage;
use bulkhead_primitives::Shard;
use bulkhead_protocol::{
    incarnation::{NewIncarnation, Scope},
    ledger::Entry,
};
use bulkhead_worker::wire::Note;

#[derive(Default)]
pub struct Fickle;

impl Meddler for Fickle {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let (
            Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))),
            Peer::Operator(author),
        ) = (&message, &line.peer)
        {
            insider.confess("voided its own hold");
            announce_an_incarnation(insider, seal.statement.shard);
            hold_unseen(insider, *author, seal.statement);
        }
        vec![message]
    }

    /// An announcement that leaves at the close is a hop ahead of any ack, and so of the leader's
    /// own assembly.
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Some((shard, _)) = closing(line, &message) {
            announce_an_incarnation(insider, shard);
        }
        vec![message]
    }
}

fn announce_an_incarnation(insider: &Insider, shard: Shard) -> Option<()> {
    let scope = Scope::of(shard);
    let incarnation = insider.ledger.as_ref()?.incarnation(scope, insider.me) + 1;
    insider.submit(Entry::Incarnation(insider.sign(NewIncarnation {
        scope,
        incarnation,
        nonce: [0; 16],
        folder: None,
    })?));
    Some(())
}
