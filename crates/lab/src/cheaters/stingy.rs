//! Grants a bidder no versions, and says in its heartbeats that it is able to.
//!
//! It treats the workers that pass an appeal on differently. Some get a true grant, some nothing, and the
//! rest an answer that the bidder could not use.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_intake::IntakeMessage;
use bulkhead_protocol::{appeal::Answer, bidder::Request, incarnation::Incarnation};
use bulkhead_worker::wire::Note;

#[derive(Default)]
pub struct Stingy;

impl Meddler for Stingy {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Request(Request::Reserve { .. } | Request::Appeal(_)) = message {
            insider.confess("granted a bidder nothing");
            return vec![];
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        let (
            Message::Note(Note::Intake(_, IntakeMessage::Answer(_, answer))),
            Peer::Operator(peer),
        ) = (&mut message, &line.peer)
        else {
            return vec![message];
        };
        let Answer::Granted(grant) = &**answer else {
            return vec![];
        };
        let mut grant = grant.statement.clone();
        // Accomplices treat each peer alike.
        match peer.0 % 4 {
            0 => {}
            1 => return vec![],
            2 => {
                insider.confess("said that an appeal had outbid itself");
                **answer = Answer::Outbid(grant.appeal.wanted);
            }
            _ => {
                insider.confess("said that every other grant had ended");
                grant.incarnations.fill(Incarnation::MAX);
                let Some(grant) = insider.sign(grant) else {
                    return vec![];
                };
                **answer = Answer::Granted(grant);
            }
        }
        vec![message]
    }
}
