//! As many operators as may cheat send garbled copies of all that they send, to peers and to
//! bidders.

use super::{garble::garbled, scenario, seeds, survive};
use bulkhead_consensus::LogMessage;
use bulkhead_control::message::ControlMessage;
use bulkhead_intake::IntakeMessage;
use bulkhead_lab::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_mpc_core::{mask_ledger, opening::Vector};
use bulkhead_mpc_net::wire::{MpcMessage, Part};
use bulkhead_primitives::{OperatorId, Signed, Statement, codec};
use bulkhead_protocol::{bidder::Reply, feed::Feed, ledger::Entry};
use bulkhead_simulator::damage::damaged;
use bulkhead_worker::wire::Note;
use rand::RngExt;
use std::sync::Arc;

struct Garbler {
    cheaters: Vec<OperatorId>,
    /// Of frames that get a garbled copy, and of copies that are mere damaged bytes. Those often
    /// end a link.
    shares: (f64, f64),
    /// Whether what an operator's own processes say to each other is garbled too.
    at_home: bool,
}

impl Meddler for Garbler {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.meddle(insider, message, self.at_home || line.peer != Peer::Own)
    }

    /// A cheater's node also hears garbled bidders and administrators. It may misbehave for it, but
    /// not panic.
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        self.meddle(insider, message, matches!(line.peer, Peer::Outsider(_)))
    }
}

impl Garbler {
    fn meddle(&self, insider: &mut Insider, message: Message, is_target: bool) -> Vec<Message> {
        // The first ceremony needs everybody to behave.
        let is_founded = insider
            .ledger
            .as_ref()
            .is_some_and(|ledger| ledger.height() > 0);
        let is_cheating = is_target && is_founded && self.cheaters.contains(&insider.me);
        if !is_cheating || !insider.random.random_bool(self.shares.0) {
            return vec![message];
        }
        let copy = match insider.random.random_bool(self.shares.1) {
            true => Some(Message::Other(damaged(
                &message.encode(),
                &mut insider.random,
            ))),
            false => garble(insider, &message),
        };
        copy.iter().for_each(|_| tracing::info!(path = "garbled"));
        if copy.is_some() && matches!(message, Message::Feed(_, Feed::Seeds { .. })) {
            mask_ledger::expect_wrong_shares(insider.me);
        }
        // The copy goes first, since a node often heeds only the first word on a matter.
        copy.into_iter().chain([message]).collect()
    }
}

fn garble(insider: &mut Insider, message: &Message) -> Option<Message> {
    let random = &mut insider.random;
    let mut copy = match message {
        Message::Log(LogMessage::Entry { tip, entry }) => {
            let entry = codec::encode(&garbled::<Entry>(&codec::decode(entry).ok()?, random)?);
            Message::Log(LogMessage::Entry { tip: *tip, entry })
        }
        Message::Log(LogMessage::Engine(epoch, channel, bytes)) => {
            Message::Log(LogMessage::Engine(*epoch, *channel, damaged(bytes, random)))
        }
        Message::Log(log) => Message::Log(garbled(log, random)?),
        Message::Control(control) => Message::Control(garbled(control, random)?),
        Message::Note(note) => Message::Note(garbled(note, random)?),
        Message::Request(request) => Message::Request(garbled(request, random)?),
        Message::Reply(reply) => Message::Reply(garbled(reply, random)?),
        Message::Mpc(address, mpc) => {
            let (address, mut copy) = garbled(&(*address, mpc.clone()), random)?;
            if let (Some(bulk), Some(original)) = (copy.bulk_mut(), mpc.clone().bulk_mut()) {
                *bulk = if random.random() {
                    original.clone()
                } else {
                    damaged(original, random)
                };
            }
            Message::Mpc(address, copy)
        }
        Message::Other(frame) => Message::Other(damaged(frame, random)),
        Message::Feed(sequence, feed) => Message::Feed(*sequence, garbled(feed, random)?),
        Message::Report(report) => Message::Report(garbled(report, random)?),
    };
    sign_again(insider, &mut copy);
    Some(copy)
}

/// Nonsense under a good signature goes further than nonsense under a bad one.
fn sign_again(insider: &Insider, message: &mut Message) -> Option<()> {
    match message {
        Message::Control(ControlMessage::Head(head)) => sign(insider, head),
        Message::Note(Note::Vote(vote)) => sign(insider, vote),
        Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))) => sign(insider, seal),
        Message::Note(Note::Intake(_, IntakeMessage::Ack(ack))) => sign(insider, ack),
        Message::Reply(Reply::Receipt(receipt)) => sign(insider, &mut receipt.promise),
        Message::Mpc(
            _,
            MpcMessage::Vector {
                name,
                signature,
                shares,
            },
        ) => {
            *signature = insider.sign(Vector::of(*name, shares))?.signature;
        }
        Message::Mpc(
            _,
            MpcMessage::Block {
                part: Part::TripleProof { triple_proof, .. },
                ..
            },
        ) => {
            sign(insider, Arc::make_mut(triple_proof));
        }
        Message::Mpc(
            _,
            MpcMessage::Block {
                part: Part::Answers(answers),
                ..
            },
        ) => {
            answers
                .iter_mut()
                .for_each(|(_, answer)| sign(insider, answer));
        }
        Message::Log(LogMessage::Entry { entry, .. }) => {
            let mut decoded = codec::decode(entry).ok()?;
            match &mut decoded {
                Entry::Incarnation(announcement) => sign(insider, announcement),
                Entry::Seal(held) => sign(insider, &mut held.seal),
                _ => {}
            }
            *entry = codec::encode(&decoded);
        }
        _ => {}
    }
    Some(())
}

fn sign<T: Statement + Clone>(insider: &Insider, signed: &mut Signed<T>) {
    if let Some(again) = insider.sign(signed.statement.clone()) {
        signed.signature = again.signature;
    }
}

fn garble_frames(seed: u64, at_home: bool) {
    let mut scenario = scenario(seed);
    let (size, faults) = (
        scenario.committee.size() as u64,
        scenario.committee.faults() as u64,
    );
    let count = if at_home { 1 } else { faults };
    let cheaters: Vec<_> = (0..count)
        .map(|nth| OperatorId(((seed + nth) % size) as u8))
        .collect();
    let shares = [(1.0, 0.0), (0.3, 0.02), (0.1, 0.5)][seed as usize % 3];
    scenario.cheats = cheaters
        .iter()
        .map(|&cheater| (cheater, Vec::new()))
        .collect();
    scenario.may_stop = at_home.then_some(cheaters[0]);
    let garbler = move || Garbler {
        cheaters: cheaters.clone(),
        shares,
        at_home,
    };
    scenario
        .meddlers
        .push(Box::new(move || Box::new(garbler())));
    let garbled = survive(seed, scenario, async |_| ()).took("garbled");
    println!("{garbled} frames");
    assert!(garbled > if at_home { 0 } else { 100 });
}

#[test]
fn garbled_frames_harm_nobody() {
    seeds(0..6)
        .into_iter()
        .for_each(|seed| garble_frames(seed, false));
}

#[test]
fn garbled_frames_within_an_operator_may_stop_it_and_harm_nobody_else() {
    seeds(0..6)
        .into_iter()
        .for_each(|seed| garble_frames(seed, true));
}

/// Seed 26 draws `market` on seven operators with two streams. Each stream's circuit once took over
/// 20 MiB however few bids it had, so the limit was passed with no garbled frame at all.
#[test]
fn the_cluster_of_seed_26_stays_within_memory_when_nothing_is_garbled() {
    survive(26, scenario(26), async |_| ());
}
