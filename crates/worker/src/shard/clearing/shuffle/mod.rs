//! Moving bids from the shards that took them to the shards that clear them: rules X1 to X5 of
//! `docs/protocol/inputs.md`.
//!
//! | module | side | does |
//! | --- | --- | --- |
//! | `outbox` | intake | cuts sheets into fragments as they come, and streams those to the siblings |
//! | [`inflow`](super::inflow) | clearing | takes each intake shard's stream, up to its manifest |
//! | `rescue` | both | gets the fragments from other operators, if a manifest does not come |
//!
//! Streams begin long before the close, so that the clearing can make shares and triples ahead of
//! time. They therefore have sheets that the log will leave out, and the manifest says which.
//!
//! Each connection gets a stream from its start. Nothing is acknowledged: a reader that still lacks
//! something when the window is agreed asks for the stream again, from its first missing page.

pub mod outbox;
pub mod rescue;

use crate::wire::StreamId;
use bulkhead_host::{DiskError, Spooled};
use bulkhead_primitives::codec;
use bulkhead_protocol::shuffle::Fragment;

/// Some fragments of one stream, encoded one after another.
#[derive(Clone)]
pub struct Page {
    pub stream: StreamId,
    pub bytes: Spooled,
}

impl Page {
    /// Only honest operators' pages get this far, so one that is malformed was damaged on our disk.
    pub fn fragments(&self) -> Result<Vec<Fragment>, DiskError> {
        let bytes = self.bytes.read()?;
        let mut rest = &bytes[..];
        let mut fragments = Vec::new();
        while !rest.is_empty() {
            let (fragment, after) = codec::decode_start(rest).map_err(DiskError::of_scratch)?;
            fragments.push(fragment);
            rest = after;
        }
        Ok(fragments)
    }
}
