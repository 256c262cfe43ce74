//! Colleagues' tokens, which last until the owner revokes them.
//!
//! The folder keeps only their hashes. They count only over TLS: on the plain port, whoever held it
//! while the agent was down would be sent a token that still works.
//!
//! A token that a restored or copied folder brings is *held*: it may have been revoked since, so it
//! counts again only on the owner's word. A snapshot of the file system passes for the folder itself, so a
//! revocation also leaves a [tombstone](super::tombstones).

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Colleague {
    /// Whose token it is. No two have the same name.
    pub name: String,
    /// Whether it can only look. It still sees all of this party's bids.
    pub read_only: bool,
}

/// By the hashes of their tokens, in force or held.
pub type Tokens = BTreeMap<String, Colleague>;

/// A lookup by this leaks, by its timing, nothing that helps to find a token.
pub fn hash(token: &[u8]) -> String {
    blake3::hash(token).to_string()
}

pub fn tombstone_name(hash: &str) -> String {
    format!("token {hash}")
}
