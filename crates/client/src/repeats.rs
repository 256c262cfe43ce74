//! The tickets of a named request, for one who repeats it: rule V7 of `docs/protocol/inputs.md`.

use crate::{
    Client, Error, Fate, Order, Origin, Ticket, Verdict,
    bidding::{
        Input, JournalRecord, NameMark, NamedRequest, Naming, RequestName, is_outranked_unawares,
    },
    orders,
};
use bulkhead_primitives::Window;
use std::{collections::BTreeMap, sync::Arc};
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

    /// Asks the operators whether another folder of the party has signed these orders under this name. If so, they are
    /// a repeat here too. [`Self::submit_named`] finds that out by itself, so this is for a caller that would refuse
    /// them before that, as after the close.
    pub async fn recognize_orders(
        &self,
        window: Window,
        name: RequestName,
        orders: &[Order],
    ) -> Result<bool, Error> {
        let subjects = Vec::from_iter(orders::subjects_of(orders));
        self.catch_up(window.round).await?;
        let sheets = self.sheets(window.round).await?;
        let naming = Naming::new(name, window, subjects.iter().copied());
        let find = |key| {
            let sheets = sheets.iter().map(|it| &it.sheet);
            NameMark::new(naming, key).find(sheets, subjects.iter().map(|it| it.0))
        };
        let mut keys = [&self.0.key].into_iter().chain(&self.0.former_keys);
        let Some(orders_by_sheet) = keys.find_map(find) else {
            return Ok(false);
        };
        let first = NamedRequest {
            naming,
            fresh: Vec::new(),
            orders_by_sheet,
        };
        self.0.driver.tell(Input::Adopt(window.round, first.into()));
        self.flush().await?;
        Ok(true)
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
                    objection: None,
                });
            }
        }
        tickets.extend(self.0.driver.tickets_again(unsettled).await?);
        self.look_for_rivals(round, &mut tickets).await?;
        Ok(tickets)
    }

    /// The ticket will say contested in the place of saved.
    fn contest(&self, ticket: &mut Ticket) {
        let (waiter, verdict) = oneshot::channel();
        let by_receipts = std::mem::replace(&mut ticket.verdict, verdict);
        let passing_on = async move {
            if let Ok(mut verdict) = by_receipts.await {
                if verdict.fate == Fate::Saved {
                    verdict.fate = Fate::Contested;
                }
                waiter.send(verdict).ok();
            }
        };
        self.0.host.spawn(passing_on).detach();
    }

    /// Receipts do not show whether another folder's sheet was contested, so its repeat must not go by those alone.
    pub(crate) async fn look_for_rivals(
        &self,
        round: u64,
        tickets: &mut [Ticket],
    ) -> Result<(), Error> {
        if !tickets.iter().any(|it| it.is_repeat) {
            return Ok(());
        }
        let sheets = self.sheets(round).await?;
        for ticket in tickets {
            let mut taken_back = sheets
                .iter()
                .filter(|it| it.sheet.origin == Origin::TakenBack);
            let Some(first) = taken_back.find(|it| it.sheet.id == ticket.sheet) else {
                continue;
            };
            let mut all =
                BTreeMap::from_iter(first.sheet.versions().map(|(it, _)| (it, Vec::new())));
            let counting = sheets
                .iter()
                .filter(|it| !matches!(it.fate, Some(Fate::Refused(_))));
            for (subject, version) in counting.flat_map(|it| it.sheet.versions()) {
                all.entry(subject).and_modify(|it| it.push(version));
            }
            all.values_mut().for_each(|it| it.sort_unstable());
            let mut rows = first.sheet.versions();
            if rows.any(|(it, version)| is_outranked_unawares(version, &all[&it])) {
                self.contest(ticket);
            }
        }
        Ok(())
    }
}
