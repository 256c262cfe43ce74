//! Gives bidders false extracts, and all such cheaters give the same.
//!
//! It answers each watch at once, long before there are results, under a head that it has made up. The
//! first such answer to each bidder has 256 KiB for it to hash and keep. Every other bidder is spared that, and is
//! lied to under the true head: in even rounds that it has no results, and in odd ones that they aborted.

use crate::intercept::{Insider, Meddler, Message, Peer, TappedLink};
use bulkhead_primitives::{Digest, Party, PublicKey, Window, codec};
use bulkhead_protocol::{
    bidder::{Answer, Packing, Reply, Request},
    extract::{Extract, ExtractedResult},
    page,
    results::Head,
};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct FalseExtracts {
    burdened: BTreeSet<PublicKey>,
}

impl Meddler for FalseExtracts {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Request(Request::Watch {
            window,
            also,
            packing: Packing::Extracts,
        }) = &message
            && let Peer::Outsider(key) = &line.peer
            && u64::from(key.to_bytes()[0] % 2) == window.round / 2 % 2
            && let Some(answer) = self.made_up(insider, key, *window, also.name())
        {
            insider.confess("gave extracts under a head of its own");
            line.send(&Message::Reply(Reply::Extracts(Box::new(answer))));
        }
        vec![message]
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        if let Message::Reply(Reply::Extracts(answer)) = &mut message {
            if answer.head.statement.window.round.is_multiple_of(2) {
                insider.confess("hid a party's extracts");
                answer.parts.clear();
            }
            for (_, extract) in &mut answer.parts {
                insider.confess("forged an extract");
                *extract = aborted(extract).unwrap_or(Extract::TooLong);
            }
        }
        vec![message]
    }
}

impl FalseExtracts {
    fn made_up(
        &mut self,
        insider: &Insider,
        bidder: &PublicKey,
        window: Window,
        question: Digest,
    ) -> Option<Answer<Extract>> {
        let head = Head {
            auctions: u32::MAX,
            ..Head::superseded(window)
        };
        let mut parts = Vec::new();
        if self.burdened.insert(bidder.clone()) {
            let bytes = vec![0; page::unasked_bytes_max(u16::MAX) as usize];
            parts.push((0, Extract::Whole(bytes.into())));
        }
        Some(Answer {
            question,
            head: insider.sign(head)?.into(),
            absent: Vec::new(),
            parts,
        })
    }
}

fn aborted(extract: &Extract) -> Option<Extract> {
    let Extract::Whole(bytes) = extract else {
        return None;
    };
    let mut forged = Vec::new();
    for mut result in ExtractedResult::all_in(bytes).ok()? {
        result.guilty = Some(Party::from_word(0));
        codec::append(&mut forged, &result);
    }
    Some(Extract::Whole(forged.into()))
}
