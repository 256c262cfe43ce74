//! Is the first to hold every book, and at once announces a new life, which voids its hold.
//!
//! A seal that rests on that hold is then refused by the log, if the announcement gets there first.

use super::books::{closing, hold_unseen};
use crate::intercept::{Insider, Line, Meddler, Message, Peer};
use bulkhead_intake::Message as Intake;
use bulkhead_primitives::Shard;
use bulkhead_protocol::{
    incarnation::{Incarnation, Scope},
    ledger::Entry,
};
use bulkhead_worker::wire::Note;

#[derive(Default)]
pub struct Fickle;

impl Meddler for Fickle {
    fn incoming(&mut self, insider: &mut Insider, line: &Line, message: Message) -> Vec<Message> {
        if let (Message::Note(Note::Intake(_, Intake::Sealed(seal))), Peer::Operator(author)) =
            (&message, &line.peer)
        {
            insider.confess("voided its own hold");
            announce_a_life(insider, seal.statement.shard);
            hold_unseen(insider, *author, seal.statement);
        }
        vec![message]
    }

    /// An announcement that leaves at the close is a hop ahead of any hold, and so of the leader's own assembly.
    fn outgoing(&mut self, insider: &mut Insider, line: &Line, message: Message) -> Vec<Message> {
        if let Some((shard, _)) = closing(line, &message) {
            announce_a_life(insider, shard);
        }
        vec![message]
    }
}

fn announce_a_life(insider: &Insider, shard: Shard) -> Option<()> {
    let scope = Scope::of(shard);
    let life = insider.ledger.as_ref()?.life(scope, insider.me) + 1;
    insider.submit(Entry::Incarnation(insider.sign(Incarnation {
        scope,
        life,
        nonce: [0; 16],
        folder: None,
    })?));
    Some(())
}
