//! Answers every pulse at once, so that nobody passes over it, and then neither proposes nor votes.
//!
//! Only its first vote goes out, since the engine does not wait for a leader that it has never heard from.

use crate::intercept::{Insider, Line, Meddler, Message};
use bulkhead_log::{Channel, Message as Log};

#[derive(Default)]
pub struct MuteLeader {
    votes: usize,
}

impl Meddler for MuteLeader {
    fn outgoing(&mut self, insider: &mut Insider, _: &Line, message: Message) -> Vec<Message> {
        match message {
            Message::Log(Log::Block(_)) => insider.confess("kept its block to itself"),
            Message::Log(Log::Engine(Channel::Votes, _)) if self.votes < insider.peers().len() => {
                self.votes += 1;
                return vec![message];
            }
            Message::Log(Log::Engine(..) | Log::Finals(_)) => {}
            _ => return vec![message],
        }
        vec![]
    }
}
