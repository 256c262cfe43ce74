//! Gives each holder another contribution to a new seed, and wrong seeds to whoever has lost its
//! own.
//!
//! It leaves the first ceremony alone, since nobody promises a cluster that has not been founded
//! anything.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_control::message::ControlMessage;
use bulkhead_mpc_core::Seed;
use bulkhead_primitives::Digest;

#[derive(Default)]
pub struct SpoilSeeds;

impl Meddler for SpoilSeeds {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        let wrong = || Seed::from_bytes(Digest::of_bytes(format!("{:?}", line.peer).as_bytes()).0);
        match &mut message {
            Message::Control(ControlMessage::Renewing { part, .. }) => {
                insider.confess("spoilt a ceremony");
                part.contributions.fill_with(wrong);
            }
            Message::Control(ControlMessage::Seeds { seeds, .. }) => {
                insider.confess("lent wrong seeds");
                for (_, seed) in seeds.iter_mut() {
                    *seed = wrong();
                }
            }
            _ => {}
        }
        vec![message]
    }
}
