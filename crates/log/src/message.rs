//! What the operators' logs say to each other. Any message may be lost, repeated or reordered.

use crate::{BLOCK_BYTES_MAX, Block, Final, Place, View};
use bulkhead_host::Limits;
use bulkhead_primitives::Time;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const LIMITS: Limits = Limits { frame_bytes: 2 * BLOCK_BYTES_MAX, queue_bytes: 8 * BLOCK_BYTES_MAX };

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Simplex's own traffic, in its own encoding.
    Engine(Channel, Bytes),
    /// Please order this. It was not final up to my `tip`, so if you have seen it since, forget it.
    Entry {
        tip: View,
        entry: Bytes,
    },
    /// A leader's proposal, or the answer to `Want`.
    Block(Block),
    Want(Place),
    /// What became final after this view?
    Since(View),
    Finals(Vec<Final>),
    Pulse(Pulse),
    /// The answer to the pulse that was sent at this time.
    Echo(Time),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    Votes,
    Certificates,
    Resolver,
}

/// The only thing that an idle log sends.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    pub sent: Time,
    pub tip: View,
    /// The view that my engine is in; `None` if I only follow.
    pub view: Option<View>,
    /// The last vote that I had from you, in case your disk has forgotten it.
    pub your_vote: Option<Bytes>,
}
