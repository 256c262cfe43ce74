//! The sheets in which a party's bids and loads have travelled.

use super::bids::{BidStatus, canonical, judge};
use bulkhead_client::Progress;
use bulkhead_language::interface::Interface;
use serde::Serialize;
use serde_json::{Value, json};
use utoipa::ToSchema;

#[derive(Serialize, ToSchema)]
pub struct Sheet {
    /// Its hash, by which the record knows it.
    #[schema(value_type = String)]
    sheet: Value,
    status: BidStatus,
    /// Why it is refused or contested.
    reason: Option<String>,
    /// From how many operators there is a receipt, up to the number that saves it.
    receipts: usize,
    /// What the operators hold against it while it is pending.
    objection: Option<String>,
    bids: Vec<SentBid>,
    /// Set if a saved sheet has replaced it. None of its rows counts then.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    replaced: bool,
    /// The references of its loads.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    postings: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct SentBid {
    input: Option<String>,
    auction: u32,
    slot: u8,
    version: u64,
    withdrawn: bool,
    /// Null for a withdrawal, and for a bid that was taken back from the operators.
    value: Option<Value>,
}

/// A later sheet has a higher one.
pub fn highest_version(progress: &Progress) -> u64 {
    let header = &progress.sheet.sheet.header;
    let of_loads = header.loads.iter().map(|it| it.version);
    let of_rows = header.bids.iter().map(|it| it.version).chain(of_loads);
    of_rows.fold(header.series().floor, u64::max)
}

impl Sheet {
    pub fn of(interface: &Interface, progress: &Progress) -> Self {
        let filled = &progress.sheet;
        let header = &filled.sheet.header;
        let mut bids = Vec::new();
        for (bid, value) in header.bids.iter().zip(&filled.values) {
            let input = interface.inputs.get(usize::from(bid.input));
            let value = value.as_deref();
            bids.push(SentBid {
                input: input.map(|it| it.name.clone()),
                auction: bid.auction,
                slot: bid.slot,
                version: bid.version,
                withdrawn: bid.withdrawn,
                value: value.and_then(|text| canonical(interface, bid.input, text)),
            });
        }
        let (status, reason) = judge(progress.fate);
        let references = header.loads.iter().map(|it| it.reference.as_str().into());
        Self {
            sheet: json!(filled.id),
            status,
            reason,
            receipts: progress.receipts,
            objection: progress.objection.map(|it| it.to_string()),
            bids,
            replaced: progress.is_replaced,
            postings: references.collect(),
        }
    }
}
