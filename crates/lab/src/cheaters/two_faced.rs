//! Tells half of its peers the truth, and the other half something else, all of it properly signed.

use super::lie::Lie;
use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_control::message::ControlMessage;
use bulkhead_intake::IntakeMessage;
use bulkhead_primitives::{Digest, Party, Shard, codec};
use bulkhead_protocol::{
    bidder::{Part, Reply},
    extract::Extract,
    results::{Head, ProvedResults, ShardResult},
    seal::{BookPrefix, Seal},
};
use bulkhead_worker::wire::Note;
use std::collections::BTreeSet;

#[derive(Default)]
pub struct TwoFaced {
    lie: Lie,
    voted_on: BTreeSet<Shard>,
}

impl Meddler for TwoFaced {
    /// Once it is blamed it gets no vectors in time to compute. So it votes on the results that
    /// its peers show it.
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Note(Note::Vote(vote)) = &message
            // A fellow cheater's false vote would leave us only one result to vote for.
            && vote.statement.results != Digest::ZERO
            && self.voted_on.insert(vote.statement.shard)
        {
            for peer in insider.peers() {
                let mut cleared = vote.statement.clone();
                if peer.0 % 2 == 1 {
                    cleared.results = Digest::ZERO;
                    insider.confess("voted for two results");
                }
                if let Some(own_vote) = insider.sign(cleared) {
                    insider.tell(peer, vote.statement.shard, Note::Vote(own_vote));
                }
            }
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        let is_deceived = match &line.peer {
            Peer::Own => false,
            Peer::Operator(operator) => operator.0 % 2 == 1,
            Peer::Outsider(key) => key.to_bytes()[0] % 2 == 1,
        };
        if !is_deceived {
            return vec![message];
        }
        if let Message::Note(Note::Vote(_)) = message {
            insider.confess("voted for two results");
        }
        twist(insider, &mut message);
        self.lie.outgoing(insider, line, message)
    }
}

fn twist(insider: &Insider, message: &mut Message) -> Option<()> {
    match message {
        Message::Log(bulkhead_consensus::LogMessage::Block(block)) => {
            block.entries.push("another block".into())
        }
        Message::Control(ControlMessage::Head(head)) => {
            *head = insider.sign(Head {
                shards: Digest::ZERO,
                ..head.statement.clone()
            })?;
        }
        Message::Note(Note::Vote(vote)) => {
            *vote = insider.sign(ShardResult {
                results: Digest::ZERO,
                ..vote.statement.clone()
            })?;
        }
        Message::Note(Note::Intake(_, IntakeMessage::Page { ids, .. })) => ids.reverse(),
        Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))) => {
            *seal = insider.sign(Seal {
                book: BookPrefix::of(&[]),
                ..seal.statement
            })?;
        }
        Message::Reply(Reply::Auctions { auctions, .. } | Reply::Selection { auctions, .. }) => {
            for word in auctions.iter_mut().flat_map(|it| &mut it.parameters) {
                *word ^= 1;
            }
        }
        Message::Reply(Reply::Extracts(answer)) => {
            answer.parts = vec![(0, Extract::Hash(Digest::ZERO))];
        }
        // An answer without an excerpt has only its head to lie about.
        Message::Reply(Reply::Results(answer))
            if answer.parts.iter().all(|(_, part)| part.excerpt.is_none()) =>
        {
            let other = Head {
                shards: Digest::ZERO,
                ..answer.head.statement.clone()
            };
            answer.head = insider.sign(other)?.into();
        }
        Message::Reply(Reply::Results(answer)) => {
            for (_, part) in &mut answer.parts {
                twist_part(part);
            }
        }
        Message::Reply(Reply::Page { bytes, .. }) => {
            let mut excerpt: ProvedResults = codec::decode(bytes).ok()?;
            for result in &mut excerpt.results {
                result.blamed.push(Party::from_word(0));
            }
            *bytes = codec::encode(&excerpt);
        }
        _ => {}
    }
    Some(())
}

fn twist_part(part: &mut Part) -> Option<()> {
    for (auction, _) in &mut part.contents {
        *auction ^= 1;
    }
    let mut excerpt: ProvedResults = codec::decode(part.excerpt.as_ref()?).ok()?;
    for result in &mut excerpt.results {
        result.auction ^= 1;
    }
    part.excerpt = Some(codec::encode(&excerpt));
    Some(())
}
