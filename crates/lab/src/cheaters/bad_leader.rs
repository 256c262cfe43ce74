//! Leaves everybody else's entries out of its blocks, and fills them with rubbish and with old
//! entries.
//!
//! Its node proposes what it has been sent, so it is enough to change that. The blocks are properly
//! voted for, and become final. A motion costs a third of what its voters allow it. So it spends
//! nothing until the first seal comes, and then begins with a motion that has been enacted.

use crate::intercept::{Insider, Meddler, Message, TappedLink};
use bulkhead_consensus::LogMessage;
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    feed::{Feed, Report},
    ledger::Entry,
};
use bytes::Bytes;
use rand::{RngExt, seq::IndexedRandom};

const ENTRIES_KEPT: usize = 256;

#[derive(Default)]
pub struct BadLeader {
    seen: Vec<Bytes>,
    /// Those that were enacted before the first seal.
    motions: Vec<Bytes>,
    has_seen_a_seal: bool,
}

impl BadLeader {
    /// Its first number is padded, by which its node tells it from a stale motion of its own.
    fn motion_to_replay(&mut self, insider: &mut Insider) -> Option<Bytes> {
        let motions = std::mem::take(&mut self.motions);
        let motion = motions.choose(&mut insider.random)?;
        Some([&[motion[0] | 0x80, 0], &motion[1..]].concat().into())
    }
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
        let Message::Log(LogMessage::Entry { entry, .. }) = message else {
            return vec![message];
        };
        if self.seen.contains(&entry) {
            return vec![];
        }
        let is_first_seal =
            !self.has_seen_a_seal && matches!(codec::decode(&entry), Ok(Entry::Seal(_)));
        self.has_seen_a_seal |= is_first_seal;
        let mut mangled = entry.to_vec();
        // An index just past the end leaves the entry whole.
        let index = insider.random.random_range(0..=entry.len());
        if let Some(byte) = mangled.get_mut(index) {
            *byte ^= 1;
        }
        let old = self.seen.choose(&mut insider.random).cloned();
        self.seen.insert(0, entry);
        self.seen.truncate(ENTRIES_KEPT);
        if !self.has_seen_a_seal {
            return vec![];
        }
        let motion = if is_first_seal {
            self.motion_to_replay(insider)
        } else {
            None
        };
        let entries = motion.into_iter().chain([mangled.into()]).chain(old);
        entries
            .map(|entry| {
                Message::Log(LogMessage::Entry {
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
        if let Message::Feed(_, Feed::Entry(motion @ Entry::Motion(_))) = &message
            && !self.has_seen_a_seal
        {
            self.motions.push(codec::encode(motion));
        }
        if let Message::Log(LogMessage::Block(block)) = &message
            && block.entries.iter().any(|entry| !self.seen.contains(entry))
        {
            insider.confess("proposed rubbish");
        }
        vec![message]
    }
}
