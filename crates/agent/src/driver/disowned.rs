//! A disowning undoes what the owner's own devices have sent too. So the folder that disowns sends its own loads again.

use super::{Bidder, arrivals::Arrival};
use crate::model::{
    bids::{BidStatus, judge},
    load_rows::{Intent, Request},
    loads::Span,
    problem::Problem,
};
use anyhow::Result;
use bulkhead_client::{Origin, PendingRow};
use bulkhead_language::table::Posting;
use bulkhead_protocol::load::Reference;
use serde_json::Map;
use std::{collections::BTreeMap, time::Duration};

/// A note names so many references.
const NAMED_MAX: usize = 20;

fn is_own(row: &PendingRow) -> bool {
    row.progress.sheet.origin != Origin::TakenBack
}

fn named(rows: &[PendingRow]) -> String {
    let names = rows
        .iter()
        .take(NAMED_MAX)
        .map(|it| it.row.reference.as_str());
    let names = Vec::from_iter(names).join(", ");
    match rows.len().saturating_sub(NAMED_MAX) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

impl Bidder {
    /// Under each reference, the last row that would have counted, if it is disowned.
    async fn disowned_rows(&self) -> Result<Vec<PendingRow>, Problem> {
        self.catch_up_on_loads().await?;
        let listed = self.store.state().market.loads.listed;
        let rows = self.client.signed_rows(listed).await;
        let mut last = BTreeMap::<Reference, PendingRow>::new();
        for row in rows.map_err(anyhow::Error::from)? {
            let stands = last
                .get(&row.row.reference)
                .is_some_and(|it| !it.progress.is_replaced);
            if judge(row.progress.fate).0 != BidStatus::Refused && !stands {
                last.insert(row.row.reference.clone(), row);
            }
        }
        Ok(last
            .into_values()
            .filter(|it| it.progress.is_replaced)
            .collect())
    }

    /// `None` if it has nothing left to do.
    fn row_like(&self, old: &PendingRow, intent: &mut Intent) -> Result<Option<(Posting, Span)>> {
        let reference = &old.row.reference;
        let listed = self
            .store
            .state()
            .market
            .loads
            .get(reference, &BTreeMap::new());
        let Some(offer) = &old.row.offer else {
            let cancellation = Posting {
                reference: reference.to_string(),
                parameters: None,
                inputs: Map::new(),
                network: None,
            };
            return Ok(listed
                .filter(|it| it.state.is_live())
                .map(|_| (cancellation, Span::default())));
        };
        // The owner meant to tender it again only if it had read the end.
        let ended = listed.filter(|it| !it.state.is_live() && it.ended_in <= Some(offer.seen));
        intent.again.extend(ended.map(|it| it.id.unwrap_or(0)));
        let mut inputs = Map::new();
        for (input, value) in &old.inputs {
            let name = self.interface().inputs[usize::from(*input)].name.clone();
            inputs.insert(
                name,
                serde_json::from_str(value.as_deref().unwrap_or_default())?,
            );
        }
        let load = self.describe_load(reference, &offer.parameters, offer.span, &offer.network)?;
        Ok(Some(load.row_with(inputs)))
    }

    async fn send_again(
        &self,
        arrival: Arrival,
        own: &[PendingRow],
        wait: Duration,
    ) -> Result<BidStatus, Problem> {
        let mut intent = Intent {
            is_unusual: true,
            may_replace: true,
            ..Intent::default()
        };
        let mut rows = Vec::new();
        for (number, old) in own.iter().enumerate() {
            rows.extend(self.row_like(old, &mut intent)?.map(|it| (number, Ok(it))));
        }
        let request = Request::of(rows, intent, self.interface(), self.client.party())?;
        Ok(self.post(arrival, None, request, wait).await?.sent.status)
    }

    /// Gives notes for the owner. Another device's rows may be the thief's, so those are only named.
    pub async fn restore_loads(&self, arrival: Arrival, wait: Duration) -> Vec<String> {
        if !self.may_post() {
            return Vec::new();
        }
        let Ok(rows) = self.disowned_rows().await else {
            return vec![
                "the agent could not look which loads are undone; send this request again".into(),
            ];
        };
        let (own, others): (Vec<_>, Vec<_>) = rows.into_iter().partition(is_own);
        let mut notes = Vec::new();
        if !own.is_empty() {
            let outcome = match self.send_again(arrival, &own, wait).await {
                Ok(BidStatus::Saved) => "is saved again".into(),
                Ok(_) => "is not saved again yet; look at those loads".into(),
                Err(problem) => format!("is undone, so send it again ({:#})", problem.into_error()),
            };
            notes.push(format!(
                "what this folder had sent for {} {outcome}",
                named(&own)
            ));
        }
        if !others.is_empty() {
            let others = named(&others);
            notes.push(format!(
                "another device had last posted or cancelled {others}; send again what was yours"
            ));
        }
        notes
    }
}
