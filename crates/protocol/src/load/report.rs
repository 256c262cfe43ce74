//! What the workers tell the ledger after each round: rules D3 and D4.
//!
//! Each shard's [`RoundReport`] follows from the agreed sets and the certified results, so all honest
//! operators cut it into the same pages. One of t + 1 equal [votes](LoadsVote) on those is honest, and
//! the ledger then takes the pages from anybody.

use super::{Offer, Reference, packing};
use crate::{account::KeyBytes, input_schema::InputSchema};
use bulkhead_mpc_core::PadStart;
use bulkhead_primitives::{AuctionId, Digest, Party, Shard, Statement};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RoundReport {
    /// Of the runs that the shard has cleared, by rising auction. Those that are unsold are left out.
    pub run_ends: Vec<(AuctionId, RunEnd)>,
    /// One for each reference under which the shard's parties have asked for something.
    pub rows: Vec<ReportedRow>,
}

/// Why a load's run is its last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunEnd {
    Awarded(Option<Party>),
    /// The rule has no output that tells of an award.
    Untold,
    TermsSpent,
}

/// What the agreed sets of one round say under one reference of one party.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReportedRow {
    pub party: Party,
    pub reference: Reference,
    /// The latest row that posts.
    pub post: Option<ReportedPost>,
    /// Whether the latest row of all cancels.
    pub cancels: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReportedPost {
    pub stage: u8,
    pub version: u64,
    pub offer: Offer,
    /// Whether two sheets of its window gave one version under its reference.
    pub is_equivocated: bool,
    /// `None` if the offer has no inputs.
    pub terms: Option<RowTerms>,
}

/// The values of an offer's inputs, one after another.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RowTerms {
    pub pad: PadName,
    /// Where the ciphertext starts in that of its sheet, and so in the pad.
    pub offset: u32,
    pub plaintext: Bytes,
    pub ciphertext: Bytes,
}

/// Selects one sheet's pad among those of its party in its round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PadName {
    pub sheet: PadStart,
    pub later_key: Option<KeyBytes>,
}

/// "This shard's report on its round has the pages with these digests."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadsVote {
    /// In the round's last window.
    pub shard: Shard,
    pub pages: Vec<Digest>,
}

impl Statement for LoadsVote {
    const DOMAIN: &'static str = "loads";
}

impl LoadsVote {
    pub fn on(shard: Shard, pages: &[LoadsPage]) -> Self {
        Self {
            shard,
            pages: pages.iter().map(LoadsPage::digest).collect(),
        }
    }
}

/// Part of a shard's report. Nobody signs it, so all operators submit the same bytes, and the log
/// carries them once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadsPage {
    pub shard: Shard,
    pub number: u32,
    /// It is decoded only once it is known to be honest, so a false page costs one hash.
    pub bytes: Bytes,
}

impl LoadsPage {
    pub fn digest(&self) -> Digest {
        Digest::of("page of loads", &self.bytes)
    }

    /// How many pages a report can fill, if its parts take so many bytes each at most.
    pub fn count_max(bytes: u64) -> u64 {
        bytes.div_ceil(packing::PAGE_BYTES as u64)
    }
}

impl RoundReport {
    /// The most that one of the runs' ends takes in a page.
    pub const RUN_END_BYTES_MAX: u64 = packing::RUN_END_BYTES_MAX;

    /// An empty report has no page.
    pub fn pages(&self, shard: Shard, form: &InputSchema) -> Vec<LoadsPage> {
        let numbered = (0..).zip(packing::pack(self, form));
        let page = |(number, bytes)| LoadsPage {
            shard,
            number,
            bytes,
        };
        numbered.map(page).collect()
    }

    /// Adds what a page has. An honest worker must have made it.
    pub fn add_page(&mut self, bytes: &[u8], form: &InputSchema) {
        packing::unpack(bytes, form, self);
    }
}
