//! Sends wrong shares, triples, proofs, pad keys and commitments to pads, under good signatures.
//!
//! It changes one bit of a message, which is as hard to notice as a lie can be.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_mpc_core::{
    opening::Vector,
    proof::{TripleProof, VerifierShares},
};
use bulkhead_mpc_net::wire::{Message as Mpc, Part};
use bulkhead_primitives::{Certificate, Digest, OperatorId, Signed, merkle};
use bulkhead_protocol::{
    bidder::Reply,
    voucher::{StoredVoucher, Voucher},
};
use bulkhead_worker::{VouchingMessage, wire::Note};
use bytes::Bytes;

#[derive(Default)]
pub struct Lie;

impl Meddler for Lie {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        match &mut message {
            Message::Mpc(_, mpc) => {
                falsify(insider, mpc);
            }
            Message::Reply(Reply::PadKeys { keys, .. }) => {
                insider.confess("gave a wrong pad key");
                flip_a_bit(keys);
            }
            Message::Reply(Reply::SeedCommitments { commitments, .. }) => {
                insider.confess("gave a wrong commitment to a seed");
                for commitment in commitments.iter_mut().take(1) {
                    commitment.0[0] ^= 1;
                }
            }
            Message::Note(Note::Vouching(_, VouchingMessage::Column(_, column))) => {
                column.fill(Digest::ZERO);
            }
            Message::Note(Note::Vouching(_, vouching)) => {
                if let VouchingMessage::Vote(vote) = vouching {
                    *vouching = VouchingMessage::Voucher(false_voucher(vote));
                }
            }
            _ => {}
        }
        vec![message]
    }
}

/// A voucher for no pads at all, under copies of one signature.
fn false_voucher(vote: &Signed<Voucher>) -> StoredVoucher {
    let statement = Voucher {
        pads: merkle::Tree::new(Vec::new()).root(),
        ..vote.statement.clone()
    };
    let signatures = (0..5).map(|signer| (OperatorId(signer), vote.signature));
    StoredVoucher {
        certificate: Certificate {
            statement,
            signatures: signatures.collect(),
        },
        leaves: Vec::new(),
    }
}

fn falsify(insider: &Insider, message: &mut Mpc) -> Option<()> {
    if let Some(bulk) = message.bulk_mut() {
        flip_a_bit(bulk);
    }
    match message {
        Mpc::Vector {
            name,
            signature,
            shares,
        } => *signature = insider.sign(Vector::of(*name, shares))?.signature,
        Mpc::Block {
            part:
                Part::TripleProof {
                    triple_proof,
                    products,
                },
            ..
        } => {
            *triple_proof = insider
                .sign(TripleProof {
                    products: Digest::of_bytes(products),
                    ..triple_proof.statement.clone()
                })?
                .into();
        }
        Mpc::Block {
            part: Part::Answers(answers),
            ..
        } => {
            for (_, answer) in answers {
                let VerifierShares {
                    claim,
                    shares: [a, b, c],
                } = answer.statement;
                *answer = insider.sign(VerifierShares {
                    claim,
                    shares: [b, c, a],
                })?;
            }
        }
        _ => {}
    }
    Some(())
}

/// Which bit follows from the bytes, so that every peer is told the same lie.
fn flip_a_bit(bytes: &mut Bytes) {
    let mut changed = bytes.to_vec();
    let choice = changed
        .iter()
        .rev()
        .take(4)
        .fold(0, |choice, byte| choice << 8 | usize::from(*byte));
    if let Some(index) = choice.checked_rem(changed.len()) {
        changed[index] ^= 1;
    }
    *bytes = changed.into();
}
