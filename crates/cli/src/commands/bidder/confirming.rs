//! Confirming and dropping, under a rule that asks its winners to.

use super::Bidder;
use crate::{home, print_line};
use anyhow::{Context, Result, ensure};
use bulkhead_agent::confirming::{Confirming, OFFERED};
use bulkhead_client::{Ending, Focus, Order};
use bulkhead_primitives::{AuctionId, Window};
use serde_json::json;
use std::collections::BTreeSet;

impl Bidder {
    fn confirming(&self) -> Result<Confirming> {
        Confirming::of(self.interface())
            .context("under this rule an award is final, and nobody confirms it")
    }

    pub(super) async fn offered(&self) -> Result<()> {
        let stage = self.confirming()?.offer_stage;
        let calendar = self.patiently(self.client.calendar()).await?;
        let round = self.round.unwrap_or(self.round_now(&calendar));
        let window = Window {
            round,
            stage,
            ..calendar.open
        };
        ensure!(
            self.is_over(&calendar, window),
            "round {round} has made no offers yet"
        );
        let published = self
            .patiently(self.client.results(window, &Focus::OWN))
            .await??;
        let profiles = self
            .patiently(self.client.counterparties(&published))
            .await??;
        let interface = self.interface();
        let party = interface.party_name(self.client.party());
        let shape = interface.parameter_shape();
        // If the command is cut short, nobody can tell which round its user last saw.
        home::forget_listed(&self.home)?;
        for result in &published.results {
            let Ending::Result { public, .. } = &result.ending else {
                continue;
            };
            let public = self.client.engine().public(public)?;
            let Some(offered) = public.get(OFFERED).and_then(|it| it.as_str()) else {
                continue;
            };
            let mut line = json!({
                "round": round,
                "auction": result.auction,
                "to_you": offered == party,
                "offered": offered,
                "parameters": interface.words_to_json(&shape, &result.parameters),
            });
            for (party, profile) in profiles.get(&result.auction).into_iter().flatten() {
                line["profiles"][interface.party_name(*party)] = json!(profile);
            }
            print_line(line)?;
        }
        home::note_listed(&self.home, self.client.welcome(), round)
    }

    pub(super) async fn answer(&self, auctions: Vec<AuctionId>, will_haul: bool) -> Result<()> {
        let input = self.confirming()?.input;
        let order = |auction| Order {
            auction,
            input,
            slot: 0,
            version: None,
            value: Some(will_haul.into()),
        };
        let orders = BTreeSet::from_iter(auctions).into_iter().map(order);
        self.send(self.round_to_bid_in()?, orders.collect(), &[], |_, why| why)
            .await
    }
}
