//! Accuses honest operators: to the log, of lying, and to themselves, of having an old disk.
//!
//! Its evidence is as near to the real thing as it can get. It signs a wrong vector itself, makes
//! the true evidence of that, and puts an honest name on it.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_consensus::LogMessage;
use bulkhead_intake::IntakeMessage;
use bulkhead_mpc_core::{
    Evidence,
    opening::{Vector, VectorName},
};
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::{OperatorId, Signature, codec};
use bulkhead_protocol::ledger::Entry;
use bulkhead_worker::wire::Note;
use bytes::Bytes;

type Received = (OperatorId, Signature, Bytes);

#[derive(Default)]
pub struct Slander {
    /// The first opening of the latest shard, and the vectors that have come for it.
    opening: Option<(VectorName, Vec<Received>)>,
    /// A vote that a peer was shown of its own, to show to the next peer.
    vote: Option<Bytes>,
}

impl Meddler for Slander {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let (
            Message::Mpc(
                _,
                MpcMessage::Vector {
                    name,
                    signature,
                    shares,
                },
            ),
            Peer::Operator(sender),
        ) = (&message, &line.peer)
            && (name.stream, name.index) == (0, 0)
        {
            self.opening
                .take_if(|(known, _)| known.shard.window < name.shard.window);
            let (known, vectors) = self.opening.get_or_insert((*name, Vec::new()));
            if known == name && vectors.iter().all(|(other, ..)| other != sender) {
                vectors.push((*sender, *signature, shares.clone()));
                accuse(insider, *name, vectors);
            }
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        match &mut message {
            Message::Note(Note::Intake(_, IntakeMessage::Report(report))) => {
                insider.confess("called a current disk old");
                report.my_sheets = u32::MAX;
                report.your_sheets = u32::MAX;
            }
            Message::Log(LogMessage::Heartbeat(heartbeat)) => {
                std::mem::swap(&mut heartbeat.your_vote, &mut self.vote)
            }
            _ => {}
        }
        vec![message]
    }
}

fn accuse(insider: &mut Insider, name: VectorName, vectors: &[Received]) -> Option<()> {
    let wrong = vec![0xff; vectors.first()?.2.len()];
    let lie = (
        insider.me,
        insider.sign(Vector::of(name, &wrong))?.signature,
        &wrong[..],
    );
    let others = vectors
        .iter()
        .map(|(sender, signature, shares)| (*sender, *signature, &shares[..]));
    let evidence = codec::encode(&Evidence::of_opening(
        insider.ledger.as_ref()?.roster(),
        name,
        lie,
        others,
    )?);
    // Evidence begins with the name of the accused.
    let victim = codec::encode(&vectors.last()?.0);
    let forged: Evidence = codec::decode(&[&victim, &evidence[victim.len()..]].concat()).ok()?;
    insider.confess("submitted false evidence");
    insider.submit(Entry::Evidence(forged.into()));
    Some(())
}
