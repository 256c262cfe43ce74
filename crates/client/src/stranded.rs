//! Signing again what was pending when the party's key changed: rule V8 of `docs/protocol/inputs.md`.
//!
//! The former key's party seals strike such a *stranded* sheet, so it would stay pending until the close. Only the
//! folder that has signed it does this, so no thief's sheet ever gets the new key's signature.

use crate::{Client, Error, Order, Post, Progress, SheetWithValues, Ticket, bidding::SUPERSEDED};
use bulkhead_protocol::{ledger::OPEN_ROUNDS, timing};
use futures::future::join_all;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

impl Client {
    /// Starts the task that does so. A process has one key, so no sheet is stranded later.
    pub(crate) fn signing_stranded_sheets(mut self) -> Self {
        if self.first_round_of_key() == 0 {
            return self;
        }
        let client = self.clone();
        let signing = async move {
            let calendar = client.0.subscription.until(|_| true).await;
            let end = client.first_round_of_key();
            let rounds = calendar.open.round.max(end.saturating_sub(OPEN_ROUNDS))..end;
            join_all(rounds.map(|round| client.sign_round_again(round))).await;
        };
        self.1._signing_again = Some(Arc::new(self.0.host.spawn(signing)));
        self
    }

    async fn sign_round_again(&self, round: u64) {
        let sign = async |sheet: Arc<SheetWithValues>| {
            if let Err(error) = self.sign_again(&sheet).await {
                tracing::warn!(%error, round, "what was pending when the key changed cannot be signed again");
            }
        };
        // If the disk has failed, the next bid will tell.
        let stranded = self.stranded_sheets(round).await.unwrap_or_default();
        join_all(stranded.into_iter().map(sign)).await;
    }

    /// Gives the operators a moment to receipt them. To sign a saved sheet again would only cost quota.
    async fn stranded_sheets(&self, round: u64) -> Result<Vec<Arc<SheetWithValues>>, Error> {
        let host = &self.0.host;
        let give_up = host.now() + timing::SUSPECT_AFTER;
        let is_stranded = |it: &Progress| {
            it.fate.is_none()
                && it.receipts < self.committee().quorum()
                && it.sheet.origin.range().is_some()
                && !self.is_under_our_key(&it.sheet.sheet.header)
        };
        loop {
            let mut sheets = self.sheets(round).await?;
            sheets.retain(is_stranded);
            let is_turned_away = |it: &Progress| it.objection.is_some_and(|it| it.is_objection());
            if sheets.iter().all(is_turned_away) || host.now() >= give_up {
                return Ok(sheets.into_iter().map(|it| it.sheet).collect());
            }
            host.sleep(timing::HEDGE).await;
        }
    }

    async fn sign_again(&self, sheet: &Arc<SheetWithValues>) -> Result<(), Error> {
        let window = sheet.window();
        if self.known_calendar().is_some_and(|it| it.open > window) {
            return Ok(());
        }
        let mut client = self.for_request();
        client.1.stranded = Some(sheet.clone());
        if sheet.sheet.header.bids.is_empty() {
            let posts = posts_of(sheet, &self.sheets(window.round + 1).await?);
            unless_superseded(posts, |posts| client.post(window, posts)).await
        } else if self.is_standing(&sheet.sheet) {
            unless_superseded(orders_of(sheet), |orders| {
                client.submit_standing(window, orders)
            })
            .await
        } else {
            unless_superseded(orders_of(sheet), |orders| client.submit(window, orders)).await
        }
    }
}

/// Signs those of the rows that no later version has replaced.
async fn unless_superseded<Row: Clone, Signing: Future<Output = Result<Vec<Ticket>, Error>>>(
    rows: Option<Vec<Row>>,
    sign: impl Fn(Vec<Row>) -> Signing,
) -> Result<(), Error> {
    let mut rows = rows.unwrap_or_default();
    while !rows.is_empty() {
        let superseded = match sign(rows.clone()).await {
            Err(Error::Orders(complaints)) if complaints.iter().all(|(_, it)| it == SUPERSEDED) => {
                BTreeSet::from_iter(complaints.into_iter().map(|(index, _)| index))
            }
            outcome => return outcome.map(drop),
        };
        let left = rows
            .into_iter()
            .enumerate()
            .filter(|(index, _)| !superseded.contains(index));
        rows = left.map(|(_, row)| row).collect();
    }
    Ok(())
}

/// `None` if the folder lacks a value.
fn orders_of(sheet: &SheetWithValues) -> Option<Vec<Order>> {
    let mut orders = Vec::new();
    for (bid, json) in sheet.sheet.header.bids.iter().zip(&sheet.values) {
        let mut value = None;
        if !bid.withdrawn {
            value = Some(json.as_ref()?.parse().ok()?);
        }
        orders.push(Order {
            auction: bid.auction,
            input: bid.input,
            slot: bid.slot,
            version: None,
            value,
        });
    }
    Some(orders)
}

/// The same. Terms name one version of their posting, so they are signed again too. `next_round` has their sheets.
fn posts_of(sheet: &SheetWithValues, next_round: &[Progress]) -> Option<Vec<Post>> {
    let mut posts = BTreeMap::new();
    for posting in &sheet.sheet.header.postings {
        let post = match &posting.parameters {
            Some(parameters) => Post::new(posting.reference, parameters.clone()),
            None => Post::withdrawal(posting.reference),
        };
        posts.insert((posting.reference, posting.version), post);
    }
    for Progress { sheet, .. } in next_round {
        let header = &sheet.sheet.header;
        for (terms, json) in header.terms.iter().zip(&sheet.values[header.bids.len()..]) {
            if let Some(post) = posts.get_mut(&(terms.posting.reference, terms.posting.version)) {
                post.inputs
                    .insert(terms.input, json.as_ref()?.parse().ok()?);
            }
        }
    }
    Some(posts.into_values().collect())
}
