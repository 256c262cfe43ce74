//! Where the owner wants the events sent.

use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;

/// Its address may hold a token, so none of it goes to a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub secret: [u8; 32],
    /// For plain http, the local user who had the port when the owner set it.
    pub user: Option<u32>,
    #[serde(flatten)]
    pub wishes: Wishes,
}

/// What the receiver can take, besides one event in a request.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Wishes {
    /// Each request is a list of up to so many.
    pub batch: Option<NonZeroUsize>,
    pub new_loads: bool,
    pub lost_bids: bool,
}

impl Endpoint {
    /// The endpoint that takes the place of `old`.
    pub fn after(old: Option<&Self>, new: Self) -> Self {
        // An earlier receiver must not be able to sign for a later one, so only the same address keeps its secret.
        let Some(same) = old.filter(|it| it.url == new.url) else {
            return new;
        };
        Self {
            user: new.user.or(same.user),
            secret: same.secret,
            ..new
        }
    }
}
