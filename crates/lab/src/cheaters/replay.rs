//! Says in each window what was said in an earlier one, and passes off others' words as its own.
//!
//! Every signature that it shows is real, and was made for something else. Among them is an honest
//! prover's claim with one product changed: a single answer to that would give the triples away.

use crate::intercept::{Insider, Meddler, Message, MpcAddress, TappedLink};
use bulkhead_control::message::ControlMessage;
use bulkhead_intake::IntakeMessage;
use bulkhead_mpc_net::wire::{MpcMessage, Part};
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    bidder::{self, Reply},
    results::ProvedResults,
};
use bulkhead_worker::wire::Note;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Replay {
    /// The first message of each kind that the node sent or got.
    first: BTreeMap<&'static str, Message>,
    /// The latest claim that it got.
    claim: Option<MpcMessage>,
}

fn kind(message: &Message) -> Option<&'static str> {
    Some(match message {
        Message::Mpc(_, MpcMessage::Vector { .. }) => "replayed a vector",
        Message::Note(Note::Intake(_, IntakeMessage::Ack(_))) => "replayed a hold",
        Message::Note(Note::Vote(_)) => "replayed a vote",
        Message::Control(ControlMessage::Head(_)) => "replayed a head",
        Message::Reply(Reply::Receipt(_)) => "replayed a receipt",
        Message::Reply(Reply::Results(_) | Reply::Extracts(_)) => "replayed results",
        _ => return None,
    })
}

impl Meddler for Replay {
    fn incoming(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Mpc(
            _,
            claim @ MpcMessage::Block {
                part: Part::TripleProof { .. },
                ..
            },
        ) = &message
        {
            self.claim = Some(claim.clone());
        }
        if let Some(kind) = kind(&message) {
            self.first.entry(kind).or_insert_with(|| message.clone());
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Mpc(
            address,
            MpcMessage::Block {
                part: Part::Products { .. } | Part::TripleProof { .. },
                ..
            },
        ) = message
        {
            return self.altered_claim(insider, address).into_iter().collect();
        }
        let Some(kind) = kind(&message) else {
            return vec![message];
        };
        let mut old = self
            .first
            .entry(kind)
            .or_insert_with(|| message.clone())
            .clone();
        if old.encode() != message.encode() {
            insider.confess(kind);
            readdress(&mut old, message);
        }
        vec![old]
    }
}

impl Replay {
    fn altered_claim(&self, insider: &mut Insider, address: MpcAddress) -> Option<Message> {
        let mut claim = self.claim.clone()?;
        let products = claim.bulk_mut()?;
        *products = [&[!products.first()?], &products[1..]].concat().into();
        insider.confess("relayed an altered claim");
        Some(Message::Mpc(address, claim))
    }
}

/// Changes just enough of an old message that it is looked at in the new one's place.
fn readdress(old: &mut Message, new: Message) {
    match (old, new) {
        (
            Message::Mpc(address, MpcMessage::Vector { name, .. }),
            Message::Mpc(now, MpcMessage::Vector { name: new, .. }),
        ) => {
            *address = now;
            *name = new;
        }
        (Message::Note(Note::Intake(window, _)), Message::Note(Note::Intake(now, _))) => {
            *window = now
        }
        (Message::Note(Note::Vote(vote)), Message::Note(Note::Vote(new))) => {
            vote.statement.shard = new.statement.shard
        }
        (
            Message::Control(ControlMessage::Head(head)),
            Message::Control(ControlMessage::Head(new)),
        ) => {
            head.statement.window = new.statement.window;
        }
        (Message::Reply(Reply::Receipt(receipt)), Message::Reply(Reply::Receipt(new))) => {
            receipt.sheets = new.sheets;
            receipt.promise.statement.shard = new.promise.statement.shard;
        }
        (Message::Reply(Reply::Extracts(answer)), Message::Reply(Reply::Extracts(new))) => {
            answer.head = new.head;
        }
        (Message::Reply(Reply::Results(answer)), Message::Reply(Reply::Results(new))) => {
            answer.head = new.head;
            for ((_, part), (_, new)) in answer.parts.iter_mut().zip(&new.parts) {
                readdress_part(part, new);
            }
        }
        _ => {}
    }
}

/// Puts old results under the new shard result, so that only their own proof gives them away.
fn readdress_part(old: &mut bidder::Part, new: &bidder::Part) -> Option<()> {
    let mut excerpt: ProvedResults = codec::decode(old.excerpt.as_ref()?).ok()?;
    let new: ProvedResults = codec::decode(new.excerpt.as_ref()?).ok()?;
    excerpt.cleared = new.cleared;
    excerpt.shard_proof = new.shard_proof;
    old.excerpt = Some(codec::encode(&excerpt));
    Some(())
}
