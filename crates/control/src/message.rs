//! What control nodes say to each other, outside the log. Each frame is one message.

use bulkhead_host::Limits;
use bulkhead_primitives::{Certificate, Digest, Epoch, Signature, Signed, Window};
use bulkhead_protocol::{
    genesis::{Genesis, Unanimous},
    results::{Cleared, Head},
};
use bulkhead_sharing::{Holders, Seed};
use serde::{Deserialize, Serialize};

pub const LIMITS: Limits = Limits { frame_bytes: 8 << 20, queue_bytes: 16 << 20 };

/// The first frame on a link between control nodes. The log has links of its own, so that no vote waits
/// behind anything else.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Greeting {
    /// [`bulkhead_log::Message`]s follow.
    Log,
    /// [`Message`]s follow.
    Control,
}

/// May hold seeds, so it cannot be printed.
#[derive(Clone, Serialize, Deserialize)]
pub enum Message {
    /// For the first ceremony. A node that is past it answers with `Founded`.
    Founding(Part),
    Founded(Unanimous<Genesis>),
    /// For a later ceremony, which `attempt` names.
    Renewing {
        attempt: Digest,
        part: Part,
    },
    WantSeeds(Epoch),
    /// Those that both of us are holders of.
    Seeds {
        epoch: Epoch,
        seeds: Vec<(Holders, Seed)>,
    },
    /// My signatures on motions, by their digests.
    Approvals(Vec<(Digest, Signature)>),
    Cleared(Certificate<Cleared>),
    Head(Signed<Head>),
    /// Asks for this window and some after it.
    WantPublished(Window),
    /// In order.
    Published(Vec<Published>),
    Standing(Vec<Standing>),
}

/// All that one operator has to say to another in a ceremony, so far.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub nonce: Digest,
    /// One for each seed that both of us hold, in rising order of holders.
    pub contributions: Vec<Seed>,
    /// One for each seed that I hold, once I have everybody's contributions.
    pub commitments: Option<Vec<Digest>>,
    /// On the outcome, once all commitments agree and my seeds are on my disk.
    pub signature: Option<Signature>,
}

/// A certified window, with every shard's place in it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub head: Certificate<Head>,
    pub shards: Vec<Cleared>,
}

/// How one deployment stands with the sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The first window that it has not published.
    pub unpublished: Window,
    /// For each shard, the address of the worker that has it.
    pub routes: Vec<String>,
    /// For each shard, whether that worker takes bids and is to go on doing so.
    pub serving: Vec<bool>,
}
