//! What the listing of one round has done to the loads. It never changes once the round's first window is
//! agreed, so a worker that computes the round late finds what its peers found.

use super::{CarriedTerms, End, LoadId, News};
use crate::{account::KeyBytes, network::NetworkName};
use bulkhead_mpc_core::PadStart;
use bulkhead_primitives::{AuctionId, Party};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundLoads {
    /// The number of the first run. The administrators have listed any other auctions.
    pub first_auction: AuctionId,
    /// In order of auction, which is that of their ids.
    pub runs: Vec<LoadRun>,
    /// Of the runs that are by invitation.
    pub networks: BTreeMap<AuctionId, NetworkName>,
    /// Of the loads that this listing has made and not ended, whenever they run. They are under
    /// pads of the round before.
    pub terms: Vec<SealedTerms>,
    /// How many loads have terms that the window before hands on: those that are live after this listing,
    /// and that an earlier one has made.
    pub resting: u64,
    /// The loads up to this one have lost their terms to a disaster, while the round was open. No bid
    /// counts in their runs.
    pub terms_lost_through: Option<LoadId>,
    pub news: BTreeMap<Party, News>,
    /// How many loads each party holds beyond its quota.
    pub borrowed: BTreeMap<Party, u64>,
    pub carried_terms: CarriedTerms,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadRun {
    pub id: LoadId,
    pub poster: Party,
    /// Whether its span has no round left after this one.
    pub is_last: bool,
}

/// The terms of some loads, as one sheet had them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedTerms {
    pub party: Party,
    pub pad: PadStart,
    /// That of the sheet, if it had [one](crate::later_key).
    pub later_key: Option<KeyBytes>,
    /// By rising load and input.
    pub rows: Vec<TermsRow>,
}

/// One input of one load.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermsRow {
    pub load: LoadId,
    pub input: u8,
    /// Where the ciphertext starts in that of its sheet, and so in the pad.
    pub offset: u32,
    pub plaintext: Bytes,
    pub ciphertext: Bytes,
}

impl RoundLoads {
    /// How many auctions the round had once the runs were added.
    pub fn listed(&self) -> u32 {
        self.first_auction + self.runs.len() as u32
    }

    /// `None` if the administrators have listed the auction.
    pub fn run_of(&self, auction: AuctionId) -> Option<&LoadRun> {
        self.runs
            .get(auction.checked_sub(self.first_auction)? as usize)
    }

    /// `None` if the load does not run in this round.
    pub fn auction_of(&self, load: LoadId) -> Option<AuctionId> {
        let index = self.runs.binary_search_by_key(&load, |run| run.id).ok()?;
        Some(self.first_auction + index as AuctionId)
    }

    pub fn has_lost_terms(&self, load: LoadId) -> bool {
        Some(load) <= self.terms_lost_through
    }

    /// The auctions in which no bid counts.
    pub fn void_runs(&self) -> Range<AuctionId> {
        let count = self.runs.partition_point(|run| self.has_lost_terms(run.id));
        self.first_auction..self.first_auction + count as AuctionId
    }

    /// Every load that this listing has ended.
    pub fn ended(&self) -> impl Iterator<Item = &End> {
        self.news.values().flat_map(|news| &news.ends)
    }
}
