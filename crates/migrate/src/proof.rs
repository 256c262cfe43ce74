//! The file of a proof, from format 12.

use crate::{convert, twelve::proof::Proof};
use bulkhead_client::proof::FILE_FORMAT;
use bulkhead_primitives::codec;
use bulkhead_protocol::bidder::REPLY_LIST_BYTES_MAX;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

const OLD_FILE_FORMAT: &str = "bulkhead proof 1";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    format: String,
    release: String,
    /// It stays text, so that the verifier sees a key that is there twice.
    proves: Box<RawValue>,
    encoded: String,
}

/// The text of today's file with the same claim, which has yet to be verified. `None` unless this is the
/// text of a proof of format 12.
pub fn convert(text: &str) -> Option<String> {
    let file: File = serde_json::from_str(text).ok()?;
    if file.format != OLD_FILE_FORMAT {
        return None;
    }
    let bytes = hex::decode(&file.encoded).ok()?;
    let old: Proof = codec::decode_within(&bytes, REPLY_LIST_BYTES_MAX).ok()?;
    let file = File {
        format: FILE_FORMAT.into(),
        encoded: hex::encode(codec::encode(&convert::proof(old))),
        ..file
    };
    serde_json::to_string(&file).ok()
}
