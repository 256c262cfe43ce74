//! A market's parties and auctions, dealt out to the slices of a load.

use anyhow::{Result, ensure};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_workload::{Listing, Row, SlicedMarket, Tidewater, Workload};
use serde::{Deserialize, Serialize};
use std::{ops::Range, path::PathBuf};

/// Where a load's bids come from.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Traffic {
    Generated(Tidewater),
    /// A workload's folder, which every machine has at this path.
    Folder(PathBuf),
}

pub(super) enum Market {
    Generated(SlicedMarket, Tidewater),
    /// Each slice has a run of each round's auctions. Parties are dealt round by their numbers.
    Read {
        whole: Workload,
        slices: u32,
    },
}

impl Market {
    pub fn new(traffic: &Traffic, interface: &Interface, slices: u32) -> Result<Self> {
        const TOO_MANY: &str = "each slice needs an auction, a carrier and a shipper";
        match traffic {
            Traffic::Generated(whole) => {
                let fewest = whole.auctions.min(whole.carriers).min(whole.shippers);
                ensure!(slices <= fewest, TOO_MANY);
                let market = SlicedMarket::new(*whole, interface, slices)?;
                Ok(Self::Generated(market, *whole))
            }
            Traffic::Folder(folder) => {
                let whole = Workload::read(folder, interface)?;
                let has_auctions = |round| whole.listings(round).len() >= slices as usize;
                let has_parties = whole.members.iter().any(|members| *members >= slices);
                ensure!(
                    has_parties && (0..whole.rounds).all(has_auctions),
                    "each slice needs a party, and an auction in every round"
                );
                Ok(Self::Read { whole, slices })
            }
        }
    }

    pub fn rounds(&self) -> u64 {
        match self {
            Self::Generated(_, whole) => whole.rounds,
            Self::Read { whole, .. } => whole.rounds,
        }
    }

    pub fn window_ms(&self) -> Vec<u64> {
        match self {
            Self::Generated(market, _) => market.window_ms(),
            Self::Read { whole, .. } => whole.window_ms.clone(),
        }
    }

    /// Of all slices together.
    pub fn count_auctions(&self, round: u64) -> u32 {
        match self {
            Self::Generated(_, whole) => whole.auctions,
            Self::Read { whole, .. } => whole.listings(round).len() as u32,
        }
    }

    /// In bidder order.
    pub fn parties(&self, slice: u32) -> Vec<Party> {
        match self {
            Self::Generated(market, _) => market.parties(slice),
            Self::Read { whole, slices } => {
                let own = whole.parties().filter(|it| it.number % slices == slice);
                let mut parties = Vec::from_iter(own);
                parties.sort_unstable();
                parties
            }
        }
    }

    pub fn auction_numbers(&self, round: u64, slice: u32) -> Range<AuctionId> {
        match self {
            Self::Generated(market, _) => market.auction_numbers(slice),
            Self::Read { slices, .. } => {
                let count = u64::from(self.count_auctions(round));
                let start = |slice: u32| (count * u64::from(slice) / u64::from(*slices)) as u32;
                start(slice)..start(slice + 1)
            }
        }
    }

    pub fn auctions(&self, round: u64, slice: u32) -> Vec<Listing> {
        match self {
            Self::Generated(market, _) => market.auctions(round, slice),
            Self::Read { whole, .. } => {
                let Range { start, end } = self.auction_numbers(round, slice);
                whole.listings(round)[start as usize..end as usize].to_vec()
            }
        }
    }

    /// All that a slice's parties send in a round.
    pub fn rows_from(&self, round: u64, slice: u32) -> Vec<Row> {
        match self {
            Self::Generated(market, _) => market.rows_from(round, slice),
            Self::Read { whole, slices } => {
                rows_where(whole, round, |row| row.party.number % slices == slice)
            }
        }
    }

    /// All that a slice's auctions get in a round.
    pub fn rows_into(&self, round: u64, slice: u32) -> Vec<Row> {
        match self {
            Self::Generated(market, _) => market.rows_into(round, slice),
            Self::Read { whole, .. } => {
                let auctions = self.auction_numbers(round, slice);
                rows_where(whole, round, |row| auctions.contains(&row.auction))
            }
        }
    }
}

fn rows_where(whole: &Workload, round: u64, is_wanted: impl Fn(&Row) -> bool) -> Vec<Row> {
    let of_round = whole.rows.iter().filter(|row| row.round == round);
    of_round.filter(|row| is_wanted(row)).cloned().collect()
}
