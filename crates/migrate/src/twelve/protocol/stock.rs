//! Where in a stock of triples each window starts.

use crate::twelve::protocol::circuits::CircuitsSerial;
use bulkhead_mpc_core::StockCursor;
use bulkhead_primitives::{Digest, OperatorId, Shard, Signed, Statement};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// "I have computed all of the window before this one, under this serial, and it took nothing from
/// here on."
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
pub struct Continuations {
    /// Only digests, so that a cheater's long statement takes no room.
    pub votes: BTreeMap<OperatorId, Digest>,
    pub confirmed: Option<Arc<Continuation>>,
}

impl Continuations {
    pub fn takes_vote_of(&self, signer: OperatorId) -> bool {
        self.confirmed.is_none() && !self.votes.contains_key(&signer)
    }

    pub fn add(&mut self, vote: &Signed<Continuation>, votes_needed: usize) {
        let digest = Digest::of("continuation vote", &vote.statement);
        self.votes.insert(vote.signer, digest);
        let equal_votes = self.votes.values().filter(|&&other| other == digest);
        // A false position could use a triple twice, which leaks. So one vote must be honest.
        if equal_votes.count() >= votes_needed {
            self.confirmed = Some(Arc::new(vote.statement.clone()));
        }
    }
}
