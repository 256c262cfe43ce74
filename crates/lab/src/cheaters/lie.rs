//! Sends wrong shares, triples, proofs and pad keys, under good signatures.
//!
//! It changes one bit of a message, which is as hard to notice as a lie can be.

use crate::intercept::{Insider, Line, Meddler, Message};
use bulkhead_joint::wire::{Message as Joint, Part};
use bulkhead_primitives::Digest;
use bulkhead_protocol::bidder::Reply;
use bulkhead_sharing::{
    opening::Vector,
    proof::{Answer, Claim},
};
use bytes::Bytes;

#[derive(Default)]
pub struct Lie;

impl Meddler for Lie {
    fn outgoing(&mut self, insider: &mut Insider, _: &Line, mut message: Message) -> Vec<Message> {
        match &mut message {
            Message::Joint(_, joint) => falsify(insider, joint).unwrap_or(()),
            Message::Reply(Reply::PadKeys { keys, .. }) => {
                insider.confess("gave a wrong pad key");
                flip_a_bit(keys);
            }
            _ => {}
        }
        vec![message]
    }
}

fn falsify(insider: &Insider, message: &mut Joint) -> Option<()> {
    flip_a_bit(message.bulk_mut().unwrap_or(&mut Bytes::new()));
    match message {
        Joint::Vector { name, signature, shares } => {
            *signature = insider.sign(Vector::of(*name, shares))?.signature
        }
        Joint::Block { part: Part::Claim { claim, products }, .. } => {
            *claim = insider
                .sign(Claim { products: Digest::of_bytes(products), ..claim.statement.clone() })?
                .into();
        }
        Joint::Block { part: Part::Answers(answers), .. } => {
            for (_, answer) in answers {
                let Answer { claim, shares: [a, b, c] } = answer.statement;
                *answer = insider.sign(Answer { claim, shares: [b, c, a] })?;
            }
        }
        _ => {}
    }
    Some(())
}

/// Which bit follows from the bytes, so that every peer is told the same lie.
fn flip_a_bit(bytes: &mut Bytes) {
    let mut changed = bytes.to_vec();
    let choice = changed.iter().rev().take(4).fold(0, |choice, byte| choice << 8 | usize::from(*byte));
    if let Some(place) = choice.checked_rem(changed.len()) {
        changed[place] ^= 1;
    }
    *bytes = changed.into();
}
