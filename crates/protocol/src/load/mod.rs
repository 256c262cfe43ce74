//! Loads, which are auctions that parties post themselves: rules D1 to D8 of `docs/protocol/inputs.md`.
//!
//! A poster asks for a load with a [`LoadRow`] in a sheet, so the request is saved as a bid is.
//! Control nodes never see a sheet. So after each round the workers [report](RoundReport) its rows,
//! and how its runs ended. The ledger holds each [`Load`] from then on, and lists it as an auction
//! whenever it is due. When it ends, its poster has [`News`].
//!
//! Only the ledger decides whether a load runs, so no device or backup can have it awarded twice.

mod carried;
mod news;
mod numbering;
mod packing;
mod reading;
mod report;
mod round;
mod row;

pub use carried::{CarriedPosting, CarriedRows, CarriedTerms, PostingId, SheetRow, Terms};
pub use news::{Chain, End, Ending, News, Obstacle, RowRefusal, Win};
pub use numbering::Turn;
pub use reading::{LoadsPart, NewsPart, NewsQuestion};
pub use report::{
    LoadsPage, LoadsVote, PadName, ReportedPost, ReportedRow, RoundReport, RowTerms, RunEnd,
};
pub use round::{LoadRun, RoundLoads, SealedTerms, TermsRow};
pub(crate) use row::BARE_ROW_BYTES_MAX;
pub use row::{LoadRow, Offer, row_bytes_max};

use crate::network::NetworkName;
use bulkhead_primitives::{AuctionId, Party, Time, Window};
use serde::{Deserialize, Serialize};
use std::{cmp::Ordering, fmt, sync::Arc};

/// The most words that the parameters of a load may have.
pub const PARAMETER_WORDS_MAX: usize = 4096;
/// The most that the terms of one load may take. With the bound on its parameters, any load fits a
/// page, and any page fits an operator's share of a block.
pub const TERMS_BYTES_MAX: usize = 16 << 10;
pub const REFERENCE_BYTES_MAX: usize = 64;
/// A party may hold so many loads that [rest](Load::rests) for each posting that the capacity counts for it.
pub const LOADS_A_POSTING: u64 = 4;
/// A party may bring so many keys of persistent state into being, over all rounds, for each posting
/// of its quota.
pub const STATE_KEYS_A_POSTING: u64 = 16;

/// Names a load in one deployment, for good. The ledger counts them from 1.
pub type LoadId = u64;

/// A poster's own name for a load, such as its order number. No other party is shown it.
///
/// Shorter ones sort first, so numbers sort as numbers.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Reference(Box<str>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("a reference is text of 1 to {REFERENCE_BYTES_MAX} bytes, on one line")]
pub struct BadReference;

impl Reference {
    pub fn new(text: &str) -> Result<Self, BadReference> {
        let reference = Self(text.into());
        if !reference.is_well_formed() {
            return Err(BadReference);
        }
        Ok(reference)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// One that has been decoded need not be.
    pub(crate) fn is_well_formed(&self) -> bool {
        (1..=REFERENCE_BYTES_MAX).contains(&self.0.len()) && !self.0.contains(char::is_control)
    }
}

impl From<u64> for Reference {
    fn from(number: u64) -> Self {
        Self(number.to_string().into())
    }
}

impl std::str::FromStr for Reference {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        Self::new(text)
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(to)
    }
}

impl Ord for Reference {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.0.len(), &self.0).cmp(&(other.0.len(), &other.0))
    }
}

impl PartialOrd for Reference {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// In which rounds a load may run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first_round: u64,
    /// An unsold load is due again so many rounds after its run. At least 1.
    pub every: u32,
    pub last_round: u64,
    /// It runs in no round that is due to close after this.
    pub expires: Option<Time>,
}

impl Span {
    /// That of a posting, which is a load with one run.
    pub fn once(round: u64) -> Self {
        Self {
            first_round: round,
            every: 1,
            last_round: round,
            expires: None,
        }
    }

    /// The round from which a load is due. `None` if its rounds have run out.
    pub fn next_run(&self, last_run: Option<Run>) -> Option<u64> {
        let due = match last_run {
            Some(run) => run.round.checked_add(self.every.into())?,
            None => self.first_round,
        };
        (due <= self.last_round).then_some(due)
    }
}

/// One auction of a load.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub round: u64,
    pub auction: AuctionId,
}

/// What a saved row has asked for. It never changes: to post its reference again makes another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    pub id: LoadId,
    pub poster: Party,
    pub reference: Reference,
    pub parameters: Vec<u64>,
    pub span: Span,
    /// `None` if it is open to all.
    pub network: Option<NetworkName>,
    /// The window of its row. The ledger has had it since the listing of the next round.
    pub posted_in: Window,
    /// That of its row.
    pub version: u64,
}

impl Load {
    /// Whether it may outlive the first round that could list it.
    pub fn rests(&self) -> bool {
        self.span.last_round > self.posted_in.round + 1
    }
}

/// A load that has not ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveLoad {
    pub load: Arc<Load>,
    /// The latest auction that lists it, which may still be open.
    pub last_run: Option<Run>,
}

impl LiveLoad {
    pub fn next_run(&self) -> Option<u64> {
        self.load.span.next_run(self.last_run)
    }
}
