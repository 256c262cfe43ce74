//! A disowning undoes what the owner's own devices have sent too, and `withdraw-all` withdraws changed terms with the other
//! bids. So the folder that asks for either sends its own part again, and names the other loads that were hit.

use super::{
    Bidder,
    arrivals::{Arrivals, Position},
};
use crate::model::{
    bids::{BidStatus, judge},
    load_orders::{LoadOrder, Terms, Undoing},
    load_plan::{Undone, UndoneRow, named},
    problem::Problem,
};
use anyhow::Result;
use bulkhead_client::{Order, Origin, PendingRow, Progress};
use bulkhead_protocol::{load::Reference, timing};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

fn is_own(sheet: &Progress) -> bool {
    sheet.sheet.origin != Origin::TakenBack
}

fn may_count(sheet: &Progress) -> bool {
    judge(sheet.fate).0 != BidStatus::Refused
}

impl Bidder {
    /// By what this folder has of the party's sheets.
    pub(super) async fn undone(&self, undoing: Undoing) -> Result<BTreeMap<Reference, Undone>> {
        let mut all = BTreeMap::new();
        self.add_undone_terms(&mut all).await?;
        if undoing == Undoing::Disown {
            self.add_disowned_rows(&mut all).await?;
        }
        Ok(all)
    }

    /// Under each reference, the last row that would have counted, if it is disowned.
    async fn add_disowned_rows(&self, all: &mut BTreeMap<Reference, Undone>) -> Result<()> {
        let listed = self.store.state().market.loads.listed;
        let mut last = BTreeMap::<Reference, PendingRow>::new();
        for row in self.client.signed_rows(listed).await? {
            let stands = (last.get(&row.row.reference)).is_some_and(|it| !it.progress.is_replaced);
            if may_count(&row.progress) && !stands {
                last.insert(row.row.reference.clone(), row);
            }
        }
        last.retain(|_, it| it.progress.is_replaced);
        for (reference, old) in last {
            let undone = all.entry(reference).or_default();
            if is_own(&old.progress) {
                undone.row = Some(self.undone_row(old)?);
            } else {
                undone.has_others_row = true;
            }
        }
        Ok(())
    }

    fn undone_row(&self, PendingRow { row, inputs, .. }: PendingRow) -> Result<UndoneRow> {
        let Some(offer) = row.offer else {
            return Ok(UndoneRow::Cancellation);
        };
        let mut terms = Terms::new();
        for (input, value) in inputs {
            let name = self.interface().inputs[usize::from(input)].name.clone();
            terms.insert(name, value.unwrap_or_default().parse()?);
        }
        let load = self.describe_load(
            &row.reference,
            &offer.parameters,
            offer.span,
            &offer.network,
        )?;
        Ok(UndoneRow::Posting(load.into(), terms, offer.seen))
    }

    /// In each open auction, the last amendment or withdrawal of a term, if that is disowned or below a floor.
    async fn add_undone_terms(&self, all: &mut BTreeMap<Reference, Undone>) -> Result<()> {
        let window = self.calendar().open;
        let mut sheets = self.client.sheets(window.round).await?;
        sheets.retain(|it| may_count(it) && it.sheet.sheet.header.shard.window == window);
        let floor_of = |it: &Progress| it.sheet.sheet.header.series().floor;
        let floors = sheets.iter().filter(|it| !it.is_replaced).map(floor_of);
        let floor = floors.max().unwrap_or(0);
        // What another device has withdrawn stays so. This folder only repairs what its own request has hit.
        let of_others = sheets.iter().filter(|it| floor_of(it) > 0 && !is_own(it));
        let of_others = of_others.filter(|it| !self.client.is_disowned(it, &sheets));
        let floor_of_others = of_others.map(floor_of).max().unwrap_or(0);
        let sealable = self.sealable_inputs();
        let is_term = |input: u8| {
            let input = self.interface().inputs.get(usize::from(input));
            input.is_some_and(|it| sealable.contains(&it.name.as_str()))
        };
        let mut words = Vec::new();
        // The withdrawals beside a floor are no word of the owner's.
        for sheet in sheets.iter().filter(|it| floor_of(it) == 0) {
            let bids = sheet
                .sheet
                .sheet
                .header
                .bids
                .iter()
                .zip(&sheet.sheet.values);
            let terms = bids.filter(|(bid, _)| bid.slot == 0 && is_term(bid.input));
            words.extend(terms.map(|(bid, value)| (bid, value, sheet)));
        }
        words.sort_by_key(|(bid, _, sheet)| (bid.version, !sheet.is_replaced));
        let words = words.into_iter();
        let mut last = BTreeMap::new();
        last.extend(words.map(|it| ((it.0.auction, it.0.input), it)));
        last.retain(|_, (bid, _, sheet)| {
            sheet.is_replaced || (!bid.withdrawn && bid.version < floor)
        });
        if last.is_empty() {
            return Ok(());
        }
        let running = self.store.state().market.loads.running_in(window.round);
        for (bid, value, sheet) in last.into_values() {
            let Some(reference) = running.get(&bid.auction) else {
                continue;
            };
            let undone = all.entry(reference.clone()).or_default();
            if !is_own(sheet) || (!bid.withdrawn && bid.version < floor_of_others) {
                undone.has_others_terms = true;
                continue;
            }
            undone.bids.push(Order {
                auction: bid.auction,
                input: bid.input,
                slot: 0,
                version: None,
                value: value.as_deref().map(str::parse).transpose()?,
            });
        }
        Ok(())
    }

    async fn find_undone(&self, undoing: Undoing) -> Result<BTreeMap<Reference, Undone>, Problem> {
        // A withdrawal is answered in an outage too.
        if undoing == Undoing::Disown || self.client.is_in_touch() {
            self.catch_up_on_loads().await?;
        }
        Ok(self.undone(undoing).await?)
    }

    /// Waits until no disowning of the open round is pending.
    pub async fn until_disowning_is_settled(&self) -> Result<()> {
        let is_pending = |it: &Progress| {
            let header = &it.sheet.sheet.header;
            it.fate.is_none() && header.series().disowns && !header.has_rows()
        };
        loop {
            let sheets = self.client.sheets(self.calendar().open.round).await?;
            if !sheets.iter().any(is_pending) {
                return Ok(());
            }
            self.host.sleep(timing::BACKOFF_MIN).await;
        }
    }

    /// Gives notes for the owner. What another device has sent is sealed, and may be a thief's. So that is only named.
    pub async fn restore_loads(
        &self,
        arrivals: &Arrivals,
        undoing: Undoing,
        wait: Duration,
    ) -> Vec<String> {
        if !self.may_post() {
            return Vec::new();
        }
        let Ok(undone) = self.find_undone(undoing).await else {
            return vec![
                "the agent could not look which loads are undone; send this request again".into(),
            ];
        };
        let those = |is_wanted: fn(&Undone) -> bool| {
            let wanted = undone.iter().filter(|(_, it)| is_wanted(it));
            BTreeSet::from_iter(wanted.map(|(reference, _)| reference.clone()))
        };
        let mut notes = Vec::new();
        let own = those(|it| it.row.is_some() || !it.bids.is_empty());
        if !own.is_empty() {
            let names = named(&own);
            // It comes after every request so far, and restores only what none of those has replaced.
            let arrival = arrivals.add(Position::next());
            let order = LoadOrder::Restore(undoing, own);
            let outcome = match self.order(arrival, None, order, wait).await {
                Ok(posted) if posted.sent.status == BidStatus::Saved => "is saved again".into(),
                Ok(_) => "is not saved again yet; look at those loads".into(),
                Err(problem) => format!("is undone, so send it again ({:#})", problem.into_error()),
            };
            notes.push(format!("what this folder had sent for {names} {outcome}"));
        }
        let posted = those(|it| it.has_others_row);
        if !posted.is_empty() {
            notes.push(format!(
                "another device had last posted or cancelled {}; send again what was yours",
                named(&posted)
            ));
        }
        let amended = those(|it| it.has_others_terms);
        if !amended.is_empty() {
            let outcome = match undoing {
                Undoing::WithdrawAll => "those are withdrawn too, so give them again",
                Undoing::Disown => "the earlier ones are back, so send again what was yours",
            };
            notes.push(format!(
                "another device had changed the terms of {}; {outcome}",
                named(&amended)
            ));
        }
        notes
    }
}
