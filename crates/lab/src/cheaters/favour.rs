//! Shows its products to a few operators only, and proves and answers nothing.
//!
//! Those few see everybody's products agree, and would never need a proof. The rest cannot finish
//! without theirs.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_mpc_net::wire::{MpcMessage, Part};

#[derive(Default)]
pub struct Favour;

impl Meddler for Favour {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let (Message::Mpc(_, MpcMessage::Block { part, .. }), Peer::Operator(peer)) =
            (&message, &line.peer)
        else {
            return vec![message];
        };
        // Accomplices favour the same ones.
        if matches!(part, Part::Products { .. }) && peer.0 % 3 == 2 {
            insider.confess("showed its products to a few");
            return vec![message];
        }
        vec![]
    }
}
