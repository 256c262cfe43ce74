//! A workload, one round at a time, so that a long one need never be in memory at once.

use bulkhead_primitives::Party;
use bulkhead_workload::{Listing, Row, Workload};
use serde::{Deserialize, Serialize};

/// The same round is always the same. The methods that give one may take long.
pub trait Script: Send + Sync {
    /// In bidder order.
    fn parties(&self) -> Vec<Party>;

    /// Those of all slices together, in bidder order.
    fn everybody(&self) -> Vec<Party> {
        self.parties()
    }

    fn rounds(&self) -> u64;

    /// Numbered without gaps.
    fn auctions(&self, round: u64) -> Vec<Listing>;

    fn round(&self, round: u64) -> Round;

    /// The auctions of all slices together, in order.
    fn market(&self, round: u64) -> Vec<Listing> {
        self.auctions(round)
    }

    /// `None` if this is the whole workload.
    fn company(&self) -> Option<Company> {
        None
    }

    /// Whether the first party fetches the result of every auction, and not just of its own.
    fn hears_every_result(&self) -> bool {
        true
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Round {
    pub auctions: Vec<Listing>,
    pub rows: Vec<Row>,
    /// For each stage, the span that the rows' `at_ms` are out of.
    pub window_ms: Vec<u64>,
}

/// The other players, for a script that is one slice of a workload.
///
/// Each slice has parties and auctions of its own. Its parties may bid in any slice's auctions, and
/// get outputs only where they bid or are named.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Company {
    /// Which slice this is, from 0.
    pub index: u32,
    pub slices: u32,
    /// How many auctions all the slices have in the first round.
    pub auctions: u64,
}

impl Company {
    /// Whether this slice starts the clock. Exactly one does.
    pub fn conducts(self) -> bool {
        self.index == 0
    }
}

impl Script for Workload {
    fn parties(&self) -> Vec<Party> {
        let mut parties: Vec<_> = Workload::parties(self).collect();
        parties.sort_unstable();
        parties
    }

    fn rounds(&self) -> u64 {
        self.rounds
    }

    fn auctions(&self, round: u64) -> Vec<Listing> {
        self.listings(round).to_vec()
    }

    fn round(&self, round: u64) -> Round {
        let rows = self
            .rows
            .iter()
            .filter(|row| row.round == round)
            .cloned()
            .collect();
        Round {
            auctions: Script::auctions(self, round),
            rows,
            window_ms: self.window_ms.clone(),
        }
    }
}
