//! Signing nothing beyond a strict quota: rule Q1 of `docs/protocol.md`.
//!
//! Honest operators would refuse the excess, but a cheater could put it into its book. With enough
//! of that the party would have overdrawn, and its saved bids would not stand either.

use crate::{Error, bidding::Signing};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    limits::Quota,
    sheet::{Header, Refusal},
};
use std::collections::BTreeMap;

/// What this party is known to have signed in each window, whatever became of it.
#[derive(Default)]
pub(crate) struct Spending(BTreeMap<Window, Spent>);

#[derive(Default, Clone, Copy)]
struct Spent {
    bids: u64,
    postings: u64,
}

impl Spent {
    fn add(&mut self, header: &Header) {
        self.bids += header.bids_and_terms() as u64;
        self.postings += header.postings.len() as u64;
    }
}

impl Spending {
    pub fn remember(&mut self, header: &Header) {
        self.0.entry(header.shard.window).or_default().add(header);
    }

    pub fn forget_before(&mut self, window: Window) {
        self.0 = self.0.split_off(&window);
    }

    /// Fails if the fresh sheets do not fit. They must then never leave this process.
    pub fn check_room(
        &self,
        window: Window,
        signing: &Signing,
        strict_quota: Option<Quota>,
    ) -> Result<(), Error> {
        let Some(quota) = strict_quota else {
            return Ok(());
        };
        let mut spent = self.0.get(&window).copied().unwrap_or_default();
        for fresh in &signing.fresh {
            let header = &fresh.sheet.header;
            spent.add(header);
            let refusal = if header.bids_and_terms() > 0 && spent.bids > quota.bids {
                Refusal::OverBidQuota(quota.bids)
            } else if !header.postings.is_empty() && spent.postings > quota.postings {
                Refusal::OverPostingQuota(quota.postings)
            } else {
                continue;
            };
            let orders = signing.orders_by_sheet.get(&fresh.id).into_iter().flatten();
            let complaints = orders.map(|order| (*order, refusal.to_string()));
            return Err(Error::Orders(complaints.collect()));
        }
        Ok(())
    }
}
