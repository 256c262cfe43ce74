//! Where the owner wants the events sent.

use serde::{Deserialize, Serialize};

/// Its address may hold a token, so none of it goes to a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub secret: [u8; 32],
    /// For plain http, the local user who had the port when the owner set it.
    pub user: Option<u32>,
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
            ..same.clone()
        }
    }
}
