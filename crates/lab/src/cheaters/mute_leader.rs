//! Answers every pulse at once, so that nobody passes over it, and then neither proposes nor votes.

use crate::intercept::{Insider, Line, Meddler, Message};
use bulkhead_log::Message as Log;

#[derive(Default)]
pub struct MuteLeader;

impl Meddler for MuteLeader {
    fn outgoing(&mut self, insider: &mut Insider, _: &Line, message: Message) -> Vec<Message> {
        match message {
            Message::Log(Log::Block(_)) => insider.confess("kept its block to itself"),
            Message::Log(Log::Engine(..) | Log::Finals(_)) => {}
            _ => return vec![message],
        }
        vec![]
    }
}
