//! Helps the others along, and stops at the worst moments.
//!
//! In about half of all windows it falls silent partway through the computation, towards only some
//! peers. Those that ran ahead on its shares must then wait for the laggards, who must still be
//! able to catch up.

use crate::intercept::{Insider, Meddler, Message, MpcAddress, Peer, TappedLink};
use bulkhead_control::message::ControlMessage;
use bulkhead_primitives::{Shard, Window};
use bulkhead_records::RecordMessage;
use bulkhead_worker::wire::Note;
use rand::RngExt;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Silent {
    /// How many more messages about each window each peer will get.
    allowances: BTreeMap<(Window, Peer), u32>,
}

impl Meddler for Silent {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let window = match &message {
            Message::Mpc(
                MpcAddress {
                    shard: Shard { window, .. },
                    ..
                },
                _,
            )
            | Message::Note(Note::Intake(window, _)) => *window,
            Message::Note(Note::Vote(_) | Note::Records(RecordMessage::Piece(_)))
            | Message::Control(ControlMessage::Head(_)) => {
                return vec![];
            }
            _ => return vec![message],
        };
        let draw = || {
            if insider.random.random() {
                u32::MAX
            } else {
                1 << insider.random.random_range(0..10)
            }
        };
        let allowance = self
            .allowances
            .entry((window, line.peer.clone()))
            .or_insert_with(draw);
        *allowance = allowance.saturating_sub(1);
        if *allowance > 0 {
            return vec![message];
        }
        insider.confess("fell silent halfway");
        vec![]
    }
}
