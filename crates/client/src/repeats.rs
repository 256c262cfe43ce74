//! The tickets of a named request, for one who repeats it: rule V7 of `docs/protocol/inputs.md`.

use crate::{
    Client, Error, Ticket, Verdict,
    bidding::{JournalRecord, NamedRequest, Naming, RequestName},
};
use bulkhead_primitives::Window;
use std::sync::Arc;
use tokio::sync::oneshot;

impl Client {
    /// The tickets of the request that had this name in the window's round, if this folder has one. This
    /// signs nothing and waits for no operator. It works for as long as
    /// [`Config::keep_rounds`](crate::Config::keep_rounds) keeps the round.
    pub async fn tickets_named(
        &self,
        window: Window,
        name: RequestName,
    ) -> Result<Option<Vec<Ticket>>, Error> {
        let Some(first) = self.find_named(window.round, name).await? else {
            return Ok(None);
        };
        self.tickets_of(window.round, &first).await.map(Some)
    }

    /// The first one's tickets, if a request with this naming is a repeat.
    pub(crate) async fn repeat(
        &self,
        round: u64,
        naming: Option<Naming>,
    ) -> Result<Option<Vec<Ticket>>, Error> {
        let Some(naming) = naming else {
            return Ok(None);
        };
        let Some(first) = self.find_named(round, naming.name).await? else {
            return Ok(None);
        };
        if !naming.can_repeat(&first) {
            return Err(Error::NameTaken);
        }
        self.tickets_of(round, &first).await.map(Some)
    }

    async fn find_named(
        &self,
        round: u64,
        name: RequestName,
    ) -> Result<Option<Arc<NamedRequest>>, Error> {
        let kept = self.0.driver.look(move |bidding| {
            let names = bidding.names(round)?;
            Some(names.get(round, name).cloned())
        });
        if let Some(first) = kept.await? {
            return Ok(first);
        }
        let records = self.0.journal.reread(round).await.ok_or(Error::Stopped)?;
        Ok(records.into_iter().find_map(|record| match record {
            JournalRecord::Named(first) if first.naming.name == name => Some(first),
            _ => None,
        }))
    }

    /// Bidding may forget the settled sheets of a round at any moment, so their tickets do not
    /// depend on it.
    async fn tickets_of(&self, round: u64, first: &NamedRequest) -> Result<Vec<Ticket>, Error> {
        let mut unsettled = first.orders_by_sheet.clone();
        let mut tickets = Vec::new();
        for progress in self.sheets(round).await? {
            let sheet = progress.sheet.id;
            if let Some(fate) = progress.fate
                && let Some(orders) = unsettled.remove(&sheet)
            {
                let (waiter, verdict) = oneshot::channel();
                let at = self.0.host.wall_clock();
                waiter.send(Verdict { fate, at }).ok();
                tickets.push(Ticket {
                    sheet,
                    orders,
                    is_repeat: true,
                    verdict,
                });
            }
        }
        tickets.extend(self.0.driver.tickets_again(unsettled).await?);
        Ok(tickets)
    }
}
