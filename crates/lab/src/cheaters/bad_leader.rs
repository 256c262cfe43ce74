//! Leaves everybody else's entries out of its blocks, and fills them with rubbish and with old
//! entries.
//!
//! Its node proposes what it has been sent, so it is enough to change that. The blocks are properly
//! voted for, and become final.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_consensus::Message as Log;
use bulkhead_protocol::feed::Report;
use bytes::Bytes;
use rand::{RngExt, seq::IndexedRandom};

const ENTRIES_KEPT: usize = 256;

#[derive(Default)]
pub struct BadLeader {
    seen: Vec<Bytes>,
}

impl Meddler for BadLeader {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Report(Report::Seals(_)) = message {
            return vec![];
        }
        let Message::Log(Log::Entry { entry, .. }) = message else {
            return vec![message];
        };
        if self.seen.contains(&entry) {
            return vec![];
        }
        let mut mangled = entry.to_vec();
        // An index just past the end leaves the entry whole.
        let index = insider.random.random_range(0..=entry.len());
        if let Some(byte) = mangled.get_mut(index) {
            *byte ^= 1;
        }
        let old = self.seen.choose(&mut insider.random).cloned();
        self.seen.insert(0, entry);
        self.seen.truncate(ENTRIES_KEPT);
        let entries = old.into_iter().chain([mangled.into()]);
        entries
            .map(|entry| {
                Message::Log(Log::Entry {
                    tip: u64::MAX,
                    entry,
                })
            })
            .collect()
    }

    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Message::Log(Log::Block(block)) = &message
            && block.entries.iter().any(|entry| !self.seen.contains(entry))
        {
            insider.confess("proposed rubbish");
        }
        vec![message]
    }
}
