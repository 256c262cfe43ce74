//! Finding out which of a party's bids stand.

use super::{Bidder, ListSource, TIMEOUT};
use crate::{
    model::{
        bids::{Author, Bid, latest_bids},
        page::Page,
        problem::Problem,
    },
    store::Shelf,
};
use anyhow::Result;
use bulkhead_client::{Origin, Progress, SheetWithValues};
use bulkhead_protocol::timing;

impl Bidder {
    /// The folder may be old, and another process may have bid, so only the operators can say which
    /// bids stand. The archive has what they said once that could no longer change.
    pub async fn bids(&self, round: u64, source: ListSource) -> Result<Vec<Bid>, Problem> {
        if let ListSource::Unchecked = source {
            return Ok(self.known_bids(round).await?);
        }
        if let Some(archived) = self.kept(Shelf::Bids, Page::listing(round)).await {
            return Ok(archived);
        }
        if round < self.awaited.borrow().round {
            let bids = self.archive_bids(round).await?;
            return bids.ok_or_else(Problem::unreachable);
        }
        self.open_bids(round).await
    }

    /// Without asking the operators.
    pub async fn known_bids(&self, round: u64) -> Result<Vec<Bid>> {
        match self.kept(Shelf::Bids, Page::listing(round)).await {
            Some(archived) => Ok(archived),
            None => self.bids_in_folder(round).await,
        }
    }

    /// The bids of a round that is not published yet.
    pub async fn open_bids(&self, round: u64) -> Result<Vec<Bid>, Problem> {
        let caught_up = self.host.timeout(TIMEOUT, self.catch_up(round)).await;
        caught_up.ok_or_else(Problem::unreachable)??;
        Ok(self.bids_in_folder(round).await?)
    }

    pub async fn bids_in_folder(&self, round: u64) -> Result<Vec<Bid>> {
        let sheets = self.client.sheets(round).await?;
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await?;
        Ok(self.latest_bids(round, &sheets))
    }

    /// Takes back the sheets of other folders. Most were saved long ago, so it waits a little for
    /// their receipts.
    pub async fn catch_up(&self, round: u64) -> Result<()> {
        self.client.catch_up(round).await?;
        let give_up = self.host.now() + timing::HEARTBEAT;
        let is_due = |it: &Progress| {
            it.sheet.origin == Origin::TakenBack && it.fate.is_none() && it.objection.is_none()
        };
        while self.client.sheets(round).await?.iter().any(is_due) && self.host.now() < give_up {
            self.host.sleep(timing::BACKOFF_MIN).await;
        }
        Ok(())
    }

    /// The bids of a round that is published, or `None` if too few operators answer. They are
    /// archived only if they can no longer change.
    pub async fn archive_bids(&self, round: u64) -> Result<Option<Vec<Bid>>> {
        let give_up = self.host.now() + TIMEOUT;
        let catching_up = self.client.catch_up(round);
        let Some(outcome) = self.host.timeout(TIMEOUT, catching_up).await else {
            return Ok(None);
        };
        outcome?;

        // A sheet that was on its way at the close learns its fate a moment after the results.
        let is_unsettled = |sheets: &[Progress]| sheets.iter().any(|sheet| sheet.fate.is_none());
        let mut sheets = self.client.sheets(round).await?;
        while is_unsettled(&sheets) && self.host.now() < give_up {
            self.host.sleep(timing::BACKOFF_MIN).await;
            sheets = self.client.sheets(round).await?;
        }
        let mut bids = self.latest_bids(round, &sheets);
        if is_unsettled(&sheets) {
            for bid in &mut bids {
                bid.give_up();
            }
        } else {
            self.keep(Shelf::Bids, Page::listing(round), &bids).await?;
        }
        Ok(Some(bids))
    }

    fn author_of(&self, sheet: &SheetWithValues) -> Author {
        match (sheet.origin, sheet.sheet.header.series().plan.is_some()) {
            (Origin::TakenBack, true) => Author::OtherStandingBid,
            (Origin::TakenBack, false) => Author::OtherHand,
            (_, true) => Author::StandingBid,
            (_, false) => Author::Hand,
        }
    }

    pub fn latest_bids(&self, round: u64, sheets: &[Progress]) -> Vec<Bid> {
        let author_of = |sheet: &SheetWithValues| self.author_of(sheet);
        let reference_of = |auction| self.load_in(round, auction).1;
        latest_bids(self.interface(), sheets, author_of, reference_of)
    }
}
