//! Sends wrong shares, triples, proofs, pad keys and commitments to pads, under good signatures.
//!
//! It changes one bit of a message, which is as hard to notice as a lie can be.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_mpc_core::{
    opening::Vector,
    proof::{TripleProof, VerifierShares},
};
use bulkhead_mpc_net::wire::{MpcMessage, Part};
use bulkhead_primitives::Digest;
use bulkhead_protocol::{
    bidder::Reply,
    voucher::{Leaves, VoucherPage},
};
use bulkhead_records::{RecordMessage, VouchingMessage};
use bulkhead_worker::wire::Note;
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
            Message::Note(Note::Records(RecordMessage::Vouching(
                _,
                VouchingMessage::Column { column, .. },
            ))) => {
                column.fill(Digest::ZERO);
            }
            Message::Note(Note::Records(RecordMessage::Vouching(
                _,
                VouchingMessage::Vote(vote),
            ))) => {
                vote.statement.pads = Digest::ZERO;
                if let Some(signed) = insider.sign(vote.statement.clone()) {
                    **vote = signed;
                }
            }
            Message::Note(Note::Records(RecordMessage::VoucherPage(_, Some(page)))) => {
                falsify_voucher(page)
            }
            _ => {}
        }
        vec![message]
    }
}

/// Makes it a voucher for no pads at all, which its signatures are not for.
fn falsify_voucher(page: &mut VoucherPage) {
    let mut leaves = Leaves::default();
    leaves.add_page(Vec::new());
    page.certificate.statement.pads = leaves.root();
    *page = leaves.into_pages(&page.certificate).remove(0);
}

fn falsify(insider: &Insider, message: &mut MpcMessage) -> Option<()> {
    if let Some(bulk) = message.bulk_mut() {
        flip_a_bit(bulk);
    }
    match message {
        MpcMessage::Vector {
            name,
            signature,
            shares,
        } => *signature = insider.sign(Vector::of(*name, shares))?.signature,
        MpcMessage::Block {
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
        MpcMessage::Block {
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
