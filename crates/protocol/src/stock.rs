//! Where in a stock of prepared products each window starts.
//!
//! A worker that has computed a window submits a [`Continuation`], which says where it stopped. If t + 1 equal ones
//! are in the log before the next window is agreed, that window goes on from there. One of them is honest, so the
//! positions are true. In every other case the window founds a new stock, which costs time and is always safe.
//!
//! So a window's start follows from the log alone, and is final before any share is sent. Nothing waits for it, and
//! no disk but the log's keeps it.

use crate::circuits::CircuitsSerial;
use bulkhead_primitives::{Digest, OperatorId, Shard, Signed, Statement};
use bulkhead_sharing::StockCursor;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// "I have computed all of the window before this one, under this serial, and it took nothing from here on."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuation {
    pub shard: Shard,
    /// Other circuits take other amounts, so the positions hold for this serial only.
    pub serial: CircuitsSerial,
    pub cursor: StockCursor,
}

impl Statement for Continuation {
    const DOMAIN: &'static str = "continuation";
}

/// The continuations in the log for one shard of one window.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Continuations {
    /// Only digests, so that a cheater's long statement takes no room.
    votes: BTreeMap<OperatorId, Digest>,
    pub confirmed: Option<Arc<Continuation>>,
}

impl Continuations {
    pub fn takes_vote_of(&self, signer: OperatorId) -> bool {
        self.confirmed.is_none() && !self.votes.contains_key(&signer)
    }

    pub fn add(&mut self, vote: &Signed<Continuation>, votes_needed: usize) {
        let digest = Digest::of("continuation vote", &vote.statement);
        self.votes.insert(vote.signer, digest);
        if self.votes.values().filter(|&&other| other == digest).count() >= votes_needed {
            self.confirmed = Some(Arc::new(vote.statement.clone()));
        }
    }
}
