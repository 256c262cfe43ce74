//! Answers every heartbeat at once, so that nobody passes over it, and then neither proposes nor
//! votes.
//!
//! Each peer gets its first vote, since the engine does not wait for a leader that it has never
//! heard from.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_consensus::{Channel, LogMessage};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct MuteLeader {
    heard_by: BTreeSet<Peer>,
}

impl Meddler for MuteLeader {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        match message {
            Message::Log(LogMessage::Block(_)) => insider.confess("kept its block to itself"),
            Message::Log(LogMessage::Engine(_, Channel::Votes, _))
                if self.heard_by.insert(line.peer.clone()) =>
            {
                return vec![message];
            }
            Message::Log(LogMessage::Engine(..) | LogMessage::Finals(_)) => {}
            _ => return vec![message],
        }
        vec![]
    }
}
