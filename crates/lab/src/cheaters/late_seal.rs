//! Holds nobody's book, and keeps its own seal back until the results are known.
//!
//! If the log took it then, a round would have a second set of inputs. It takes the log's own door
//! for this, since its control node would not pass the seal on. No honest leader proposes it, so its
//! own log is handed it too.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_consensus::LogMessage;
use bulkhead_intake::IntakeMessage;
use bulkhead_primitives::{Digest, codec};
use bulkhead_protocol::{feed::Report, ledger::Entry, seal::CertifiedSeal};
use bulkhead_worker::wire::Note;

#[derive(Default)]
pub struct LateSeal {
    kept: Vec<CertifiedSeal>,
    for_own_log: Vec<LogMessage>,
}

impl Meddler for LateSeal {
    fn incoming(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        if let Message::Log(LogMessage::Heartbeat(_)) = message {
            let entries = self.for_own_log.drain(..).map(Message::Log);
            return entries.chain([message]).collect();
        }
        if let Message::Report(Report::Seals(_)) = message {
            return vec![];
        }
        let Message::Report(Report::Submit(Entry::Seal(seal))) = message else {
            return vec![message];
        };
        self.kept.retain(|kept| kept.seal != seal.seal);
        self.kept.push(seal);
        vec![]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        match message {
            Message::Note(Note::Intake(_, IntakeMessage::Ack(_))) => vec![],
            Message::Note(Note::Intake(window, IntakeMessage::Sealed(mut seal))) => {
                // Peers still hold the book, but with this signature none of them can put the seal
                // in the log.
                seal.signature = insider.identity.key.sign(&Digest::ZERO);
                vec![Message::Note(Note::Intake(
                    window,
                    IntakeMessage::Sealed(seal),
                ))]
            }
            Message::Log(LogMessage::Heartbeat(ref heartbeat)) => {
                let is_over = |held: &mut CertifiedSeal| {
                    let window = held.seal.statement.shard.window;
                    let deployment = insider
                        .ledger
                        .as_ref()
                        .and_then(|it| it.deployment(window.deployment));
                    deployment.is_some_and(|deployment| window < deployment.first_open())
                };
                let late: Vec<_> = self.kept.extract_if(.., is_over).collect();
                if !late.is_empty() {
                    insider.confess("submitted a seal after the agreement");
                }
                let tip = heartbeat.tip;
                let entries = late.into_iter().map(|held| LogMessage::Entry {
                    tip,
                    entry: codec::encode(&Entry::Seal(held)),
                });
                let entries: Vec<_> = entries.collect();
                self.for_own_log.extend(entries.clone());
                entries
                    .into_iter()
                    .map(Message::Log)
                    .chain([message])
                    .collect()
            }
            _ => vec![message],
        }
    }
}
