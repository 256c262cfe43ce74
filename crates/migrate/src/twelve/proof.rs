//! What the file of a proof encodes. Frozen.

use super::protocol::{
    bidder::Welcome,
    receipt::Receipt,
    results::{Head, ProvedResults},
    roster::RosterHistory,
    sheet::Sheet,
    voucher::{Disclosure, Voucher},
};
use bulkhead_primitives::{AuctionId, Certificate};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Proof {
    pub subject: Welcome,
    pub claim: Claim,
    pub rosters: RosterHistory,
}

#[derive(Deserialize)]
pub enum Claim {
    Award {
        result: Box<VouchedResult>,
        disclosure: Option<Disclosure>,
    },
    Bids {
        auction: AuctionId,
        sheets: Vec<(Sheet, Vec<Receipt>)>,
        result: Option<Box<VouchedResult>>,
    },
}

#[derive(Deserialize)]
pub struct VouchedResult {
    pub head: Certificate<Head>,
    pub voucher: Certificate<Voucher>,
    pub proved: ProvedResults,
}
