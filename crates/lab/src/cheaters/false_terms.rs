//! Lies to the shards that fetch resting terms from it, so that a load would run without its terms, or
//! with older ones.
//!
//! In turn it offers the first terms that it ever offered, says that it has none, certifies that by
//! itself, and leaves the entries out of each page. Its own shards fetch from the next operator.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_primitives::{Digest, codec};
use bulkhead_protocol::{record::Carry, resting::HandOver, results::Publication};
use bulkhead_worker::wire::Greeting;
use bytes::Bytes;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct FalseTerms {
    turn: usize,
    /// By shard, the first opening that had any terms.
    first_openings: BTreeMap<u16, (Publication, HandOver)>,
    pages: BTreeMap<Digest, Vec<Bytes>>,
    /// For the digest of a true page, what is sent in its place.
    substitutes: BTreeMap<Digest, Vec<Bytes>>,
}

impl Meddler for FalseTerms {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Other(frame) = &message else {
            return vec![message];
        };
        if line.peer == Peer::Own && matches!(codec::decode(frame), Ok(Greeting::Resting(_))) {
            return Vec::new();
        }
        if let Ok((publication, handed_over)) = codec::decode::<(Publication, HandOver)>(frame)
            && !handed_over.resting.is_empty()
        {
            insider.confess("offered false terms");
            return vec![Message::Other(codec::encode(
                &self.forge(publication, handed_over),
            ))];
        }
        if let Ok(page) = codec::decode::<Vec<Bytes>>(frame) {
            let digest = Carry::page_digest(&page);
            if let Some(substitute) = self.substitutes.get(&digest) {
                self.pages.insert(digest, page);
                return vec![Message::Other(codec::encode(substitute))];
            }
        }
        vec![message]
    }
}

impl FalseTerms {
    fn forge(
        &mut self,
        mut publication: Publication,
        mut handed_over: HandOver,
    ) -> (Publication, HandOver) {
        let first = self.first_openings.entry(publication.cleared.shard.index);
        let first = first.or_insert((publication.clone(), handed_over.clone()));
        for digest in &handed_over.resting {
            self.substitutes.insert(*digest, Vec::new());
        }
        self.turn += 1;
        match self.turn % 4 {
            0 => {
                for (digest, old) in handed_over.resting.iter().zip(&first.1.resting) {
                    let old = self.pages.get(old).cloned().unwrap_or_default();
                    self.substitutes.insert(*digest, old);
                }
                return first.clone();
            }
            1 => {}
            2 => handed_over.resting.clear(),
            _ => {
                handed_over.resting.clear();
                publication.cleared.carry = handed_over.digest();
            }
        }
        (publication, handed_over)
    }
}
