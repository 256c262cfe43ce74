//! Takes part until it sees how things are going, and walks away from a window that it does not
//! like.
//!
//! It judges each value that is opened, and last of all the results themselves. What it likes is
//! arbitrary, but accomplices like the same, so they leave at the same moment.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_control::message::ControlMessage;
use bulkhead_mpc_core::{
    folding,
    opening::{self, VectorName},
};
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::bidder::Reply;
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use bytes::Bytes;
use std::collections::BTreeSet;

/// One opened value in so many puts it off.
const DISLIKED_OPENINGS: u64 = 64;

#[derive(Default)]
pub struct SoreLoser {
    abandoned: BTreeSet<Window>,
    /// The latest opening of the first stream, and the vectors that have come for it.
    opening: Option<(VectorName, Vec<(OperatorId, Bytes)>)>,
}

impl Meddler for SoreLoser {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let (Message::Mpc(_, MpcMessage::Vector { name, shares, .. }), Peer::Operator(sender)) =
            (&message, &line.peer)
            && name.stream == 0
            && let Some(ledger) = &insider.ledger
        {
            self.opening.take_if(|(known, _)| {
                (known.shard.window, known.index) < (name.shard.window, name.index)
            });
            let (known, vectors) = self.opening.get_or_insert((*name, Vec::new()));
            if known == name {
                vectors.push((*sender, shares.clone()));
            }
            let points: Vec<_> = vectors
                .iter()
                .map(|(sender, shares)| (*sender, &shares[..]))
                .collect();
            let committee = ledger.roster().committee();
            let opened = opening::open(committee, &points)
                .or_else(|| folding::first_half(committee, &points));
            let first = opened.and_then(|it| it.words().next());
            if first.is_some_and(|word| word % DISLIKED_OPENINGS == 0) {
                insider.confess("walked away from what it saw");
                self.abandoned.insert(known.shard.window);
            }
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let (window, outcome) = match &message {
            Message::Mpc(address, _) => (address.shard.window, None),
            Message::Note(Note::Vote(vote)) => {
                (vote.statement.shard.window, Some(vote.statement.results))
            }
            Message::Note(Note::Records(RecordMessage::Piece(piece))) => (piece.shard.window, None),
            Message::Control(ControlMessage::Head(head)) => {
                (head.statement.window, Some(head.statement.shards))
            }
            Message::Reply(Reply::Results(answer)) => (answer.head.statement.window, None),
            Message::Reply(Reply::Extracts(answer)) => (answer.head.statement.window, None),
            Message::Reply(Reply::Certified(head)) => (head.statement.window, None),
            Message::Reply(Reply::Page { name, .. }) => (name.shard.window, None),
            _ => return vec![message],
        };
        if outcome.is_some_and(|outcome| outcome.0[0] % 4 != 0) {
            insider.confess("walked away from what it saw");
            self.abandoned.insert(window);
        }
        if self.abandoned.contains(&window) {
            vec![]
        } else {
            vec![message]
        }
    }
}
