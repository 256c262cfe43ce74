//! A file of bids, and what is checked of it before anything is signed.

use super::Bidder;
use crate::tables;
use anyhow::{Result, anyhow, ensure};
use bulkhead_agent::bid_files;
use bulkhead_client::{Listing, Order};
use bulkhead_language::table::AuctionDescription;
use bulkhead_primitives::Window;
use bulkhead_protocol::bidder::Interest;
use std::{collections::BTreeSet, path::Path};

pub(super) struct Upload<'a> {
    file: &'a Path,
    /// Each order's line, and what that says of its auction.
    rows: Vec<(usize, AuctionDescription)>,
    may_revive: bool,
}

/// Each complaint has the index of its order.
pub(super) fn refusal(upload: Option<&Upload>, complaints: Vec<(usize, String)>) -> anyhow::Error {
    let lines = complaints.into_iter().map(|(index, why)| match upload {
        Some(upload) => tables::complaint(upload.file, upload.rows[index].0, &why),
        None => why,
    });
    anyhow!("nothing was sent:\n{}", Vec::from_iter(lines).join("\n"))
}

impl Bidder {
    pub(super) async fn upload(&self, input: &str, file: &Path, may_revive: bool) -> Result<()> {
        let input = self.input(input)?;
        let round = self.round_to_bid_in(input)?;
        let interface = self.interface();
        let declared = &interface.inputs[usize::from(input)];
        let mut rows = Vec::new();
        let mut orders = Vec::new();
        for (line, bid) in tables::read_bids(file, interface, declared, round)? {
            rows.push((line, bid.description));
            orders.push(Order {
                auction: bid.auction,
                input,
                slot: bid.slot,
                version: None,
                value: bid.value,
            });
        }
        let upload = Upload {
            file,
            rows,
            may_revive,
        };
        self.send(round, orders, Some(&upload)).await
    }

    async fn listing_for(&self, round: u64, orders: &[Order]) -> Listing {
        let wanted = BTreeSet::from_iter(orders.iter().map(|it| it.auction));
        let wanted = Interest::These(wanted.into_iter().collect());
        self.client.auctions(round, wanted).await
    }

    pub(super) async fn check_file(
        &self,
        window: Window,
        orders: &[Order],
        upload: &Upload<'_>,
    ) -> Result<()> {
        let listing = self
            .patiently(self.listing_for(window.round, orders))
            .await?;
        let mut complaints = Vec::new();
        for (index, (order, (_, description))) in orders.iter().zip(&upload.rows).enumerate() {
            let auction = order.auction;
            let outcome = match listing.get(&auction) {
                Some(parameters) => description.check(self.interface(), auction, parameters),
                None if description.is_empty() => Ok(()),
                // If it were listed before the signing, nothing would have compared it.
                None => Err(format!("this round has no auction {auction}")),
            };
            complaints.extend(outcome.err().map(|why| (index, why)));
        }
        ensure!(complaints.is_empty(), refusal(Some(upload), complaints));

        if upload.may_revive {
            return Ok(());
        }
        let revived = bid_files::revived(&self.client, window, orders);
        let why = format!("{}; if that is meant, add --revive", bid_files::REVIVED);
        for index in self.patiently(revived).await?? {
            complaints.push((index, why.clone()));
        }
        ensure!(complaints.is_empty(), refusal(Some(upload), complaints));
        Ok(())
    }
}
