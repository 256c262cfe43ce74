//! Requests that may be repeated at no cost: rule V7 of `docs/protocol.md`.
//!
//! A caller that has had no answer cannot tell whether its request was signed. To sign it again would
//! use quota, and to compare it with earlier sheets would show everybody which values have not changed.
//! So the caller names the request, and the name is synced with its sheets. A repeat signs nothing.
//!
//! A name never leaves the folder. If that is lost, a repeat is one more amendment.

use crate::{
    Client, Error, Ticket, Verdict,
    journal::{JournalRecord, Subject},
    register::Register,
    signing::Signing,
};
use bulkhead_primitives::{Digest, Window};
use bulkhead_protocol::sheet::SheetId;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::oneshot;

/// A caller's own name for one request of one round. Postings count as requests of the round in which
/// they are sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestName(Digest);

impl RequestName {
    /// Any bytes will do, of any length. Only their hash is kept.
    pub fn new(name: impl AsRef<[u8]>) -> Self {
        Self(Digest::of("name of a request", name.as_ref()))
    }
}

/// A request's name, and what the request is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Naming {
    name: RequestName,
    /// Covers what is public of each order, and none of its values.
    subjects: Digest,
}

impl Naming {
    /// `subjects` has each order's subject, and whether it withdraws.
    pub fn new(
        name: RequestName,
        window: Window,
        subjects: impl Iterator<Item = (Subject, bool)>,
    ) -> Self {
        let subjects = Digest::of("subjects of a request", &(window, Vec::from_iter(subjects)));
        Self { name, subjects }
    }

    pub fn carried_by(self, signing: &Signing) -> NamedRequest {
        NamedRequest {
            naming: self,
            fresh: signing.fresh.iter().map(|sheet| sheet.id).collect(),
            orders_by_sheet: signing.orders_by_sheet.clone(),
        }
    }

    /// Fails unless a request of this name can be a repeat of `first`.
    fn check_repeats(&self, first: &NamedRequest) -> Result<(), Error> {
        // The first one's tickets would tell of bids that this one has not made.
        if self.subjects != first.naming.subjects {
            return Err(Error::NameTaken);
        }
        Ok(())
    }
}

/// What became of the first request of a name.
#[derive(Serialize, Deserialize)]
pub(crate) struct NamedRequest {
    naming: Naming,
    /// The sheets that were signed for it.
    fresh: Vec<SheetId>,
    orders_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

/// The named requests of the rounds that matter.
#[derive(Default)]
pub(crate) struct Names {
    by_round: BTreeMap<u64, BTreeMap<RequestName, Arc<NamedRequest>>>,
    /// Only the disk has all those of earlier rounds.
    first_kept_round: u64,
}

impl Names {
    pub fn remember(&mut self, round: u64, request: &Arc<NamedRequest>) {
        let names = self.by_round.entry(round).or_default();
        names.insert(request.naming.name, request.clone());
    }

    pub fn forget_before(&mut self, round: u64) {
        self.by_round = self.by_round.split_off(&round);
        self.first_kept_round = round;
    }

    fn get(&self, round: u64, name: RequestName) -> Option<&Arc<NamedRequest>> {
        self.by_round.get(&round)?.get(&name)
    }
}

/// Leaves out each named request of which a crash has let only some sheets reach the disk. None of
/// those has been sent, since that waits for all to be synced. So a repeat finds all or nothing.
pub(crate) fn drop_torn_requests(records: &mut Vec<JournalRecord>) {
    let mut kept = BTreeSet::new();
    for record in records.iter() {
        if let JournalRecord::Sheet(sheet) = record {
            kept.insert(sheet.id);
        }
    }
    let mut unsent = BTreeSet::new();
    records.retain(|record| match record {
        JournalRecord::Named(request) => {
            let is_whole = request.fresh.iter().all(|id| kept.contains(id));
            if !is_whole {
                unsent.extend(request.fresh.iter().copied());
            }
            is_whole
        }
        JournalRecord::Sheet(sheet) => !unsent.contains(&sheet.id),
        _ => true,
    });
}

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
        naming.check_repeats(&first)?;
        self.tickets_of(round, &first).await.map(Some)
    }

    /// As [`Self::repeat`], for one that holds the register. It does not look on the disk.
    pub(crate) fn repeat_in(
        &self,
        register: &Register,
        round: u64,
        naming: Option<Naming>,
    ) -> Result<Option<Vec<Ticket>>, Error> {
        if let Some(naming) = naming
            && let Some(first) = register.names.get(round, naming.name)
        {
            naming.check_repeats(first)?;
            return Ok(Some(self.tickets_again(first.orders_by_sheet.clone())));
        }
        Ok(None)
    }

    async fn find_named(
        &self,
        round: u64,
        name: RequestName,
    ) -> Result<Option<Arc<NamedRequest>>, Error> {
        let register = self.0.register.lock().await;
        if round >= register.names.first_kept_round {
            return Ok(register.names.get(round, name).cloned());
        }
        drop(register);
        let records = self.0.journal.reread(round).await.ok_or(Error::Stopped)?;
        Ok(records.into_iter().find_map(|record| match record {
            JournalRecord::Named(first) if first.naming.name == name => Some(first),
            _ => None,
        }))
    }

    fn tickets_again(&self, orders_by_sheet: BTreeMap<SheetId, Vec<usize>>) -> Vec<Ticket> {
        let mut tickets = self.send_after_sync(Vec::new(), orders_by_sheet);
        for ticket in &mut tickets {
            ticket.is_repeat = true;
        }
        tickets
    }

    /// The submitter may forget the settled sheets of a round at any moment, so their tickets do not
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
        tickets.extend(self.tickets_again(unsettled));
        Ok(tickets)
    }
}
