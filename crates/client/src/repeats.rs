//! The tickets of a named request, for one who repeats it: rule V7 of `docs/protocol/inputs.md`.

use crate::{
    Client, Error, Fate, Order, Origin, Posted, Progress, Ticket, Verdict,
    bidding::{
        Input, JournalRecord, NameMark, NamedRequest, Naming, OrdersBySheet, RequestName,
        is_outranked_unawares,
    },
    orders,
    sheet::Subject,
};
use bulkhead_primitives::Window;
use bulkhead_protocol::{ledger::NEWS_ROUNDS, load::Reference};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::oneshot;

/// A named request about loads, as its caller gave it. What is signed for it may be less, or nothing.
///
/// Such a request names no round. In the round in which it is signed, its name and references tell a repeat, whatever the
/// values are. Later the caller may use the name anew, so only an equal request is one.
#[derive(Clone)]
pub struct Asked {
    name: RequestName,
    /// Follows from the name and all that was asked.
    lasting_name: RequestName,
    kind: Option<&'static str>,
    subjects: Arc<[(Subject, bool)]>,
}

impl Asked {
    /// Each reference comes with whether it is cancelled. `kind` is for a request that is no list of posts.
    pub fn of_loads<'a>(
        name: RequestName,
        kind: Option<&'static str>,
        references: impl Iterator<Item = (&'a Reference, bool)>,
        contents: &str,
    ) -> Self {
        let subjects = references.map(|(it, cancels)| (Subject::load(it), cancels));
        Self {
            name,
            lasting_name: name.with(&(kind, contents)),
            kind,
            subjects: subjects.collect(),
        }
    }

    /// For bids that change loads. [`Client::submit_named`] knows their repeat too.
    pub fn of_bids(name: RequestName, round: u64, orders: &[Order]) -> Self {
        let subjects = Vec::from_iter(orders::subjects_of(orders));
        Self {
            name,
            lasting_name: name.with(&(round, &subjects)),
            kind: None,
            subjects: subjects.into(),
        }
    }

    /// The same request, when it is planned again because it came too late for this window.
    #[must_use]
    pub fn after(&self, window: Window) -> Self {
        Self {
            name: self.name.after(window),
            lasting_name: self.lasting_name.after(window),
            ..self.clone()
        }
    }

    /// It is the same in every window of a round.
    pub(crate) fn naming(&self, window: Window) -> Naming {
        let first = Window { stage: 0, ..window };
        let naming = Naming::new(self.name, first, self.subjects.iter().copied());
        self.kind.map_or(naming, |kind| naming.of_kind(kind))
    }

    pub(crate) fn lasting_name(&self) -> RequestName {
        self.lasting_name
    }
}

impl Client {
    /// What this folder has signed for the first request, if this is a repeat. It waits for no operator.
    pub async fn earlier_request(
        &self,
        open: Window,
        asked: &Asked,
    ) -> Result<Option<Posted>, Error> {
        let mut found = None;
        for round in (open.round.saturating_sub(NEWS_ROUNDS)..=open.round).rev() {
            if let Some(first) = self.find_named(round, asked.lasting_name).await? {
                found = Some((round, self.tickets_of(round, &first).await?));
                break;
            }
        }
        if found.is_none() {
            let tickets = self.repeat(open.round, Some(asked.naming(open))).await?;
            found = tickets.map(|it| (open.round, it));
        }
        let Some((round, tickets)) = found else {
            return Ok(None);
        };
        let sheets = self.sheets(round).await?;
        let is_ours = |it: &&Progress| tickets.iter().any(|ticket| ticket.sheet == it.sheet.id);
        let window = (sheets.iter().find(is_ours)).map_or(open, |it| it.sheet.window());
        Ok(Some(Posted { window, tickets }))
    }

    /// The sheets that another folder has signed for this request in the open round, as far as they have been taken back.
    pub async fn signed_elsewhere(
        &self,
        open: Window,
        asked: &Asked,
    ) -> Result<Vec<Progress>, Error> {
        let naming = asked.naming(open);
        let keys = [&self.0.key].into_iter().chain(&self.0.former_keys);
        let marks = Vec::from_iter(keys.map(|key| NameMark::new(naming, key)));
        let mut sheets = self.sheets(open.round).await?;
        sheets.retain(|it| it.sheet.origin == Origin::TakenBack);
        sheets.retain(|it| (marks.iter()).any(|mark| mark.is_on(it.sheet.sheet.header.salt)));
        Ok(sheets)
    }

    /// Binds a name to a request for which this folder signs nothing. `sheets` are those that were
    /// [signed elsewhere](Self::signed_elsewhere), if any. Gives their tickets.
    pub async fn keep_name(
        &self,
        open: Window,
        asked: &Asked,
        sheets: &[Progress],
    ) -> Result<Vec<Ticket>, Error> {
        let mut orders_by_sheet = OrdersBySheet::new();
        let mut orders = 0..;
        for Progress { sheet, .. } in sheets {
            let rows = sheet.sheet.header.load_rows().len().max(1);
            orders_by_sheet.insert(sheet.id, orders.by_ref().take(rows).collect());
        }
        for name in [asked.name, asked.lasting_name] {
            let first = NamedRequest {
                naming: asked.naming(open).under(name),
                fresh: Vec::new(),
                orders_by_sheet: orders_by_sheet.clone(),
            };
            self.0.driver.tell(Input::Adopt(open.round, first.into()));
        }
        self.flush().await?;
        let tickets = self.repeat(open.round, Some(asked.naming(open))).await?;
        Ok(tickets.unwrap_or_default())
    }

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
