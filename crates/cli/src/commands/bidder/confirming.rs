//! Confirming and dropping, under a rule that asks its winners to.

use super::Bidder;
use crate::{
    home::{self, Shown},
    print_line,
};
use anyhow::{Context, Result, ensure};
use bulkhead_agent::model::confirming::{Confirming, OFFERED};
use bulkhead_client::{Ending, Focus, Order};
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::bidder::Calendar;
use serde_json::json;
use std::collections::BTreeSet;

impl Bidder {
    fn confirming(&self) -> Result<Confirming> {
        Confirming::of(self.interface())
            .context("under this rule an award is final, and nobody confirms it")
    }

    pub(super) async fn offered(&self) -> Result<()> {
        let stage = self.confirming()?.offer_stage;
        let calendar = self.calendar_and_time().await?;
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
        for shown in [Shown::Offers, Shown::Auctions] {
            home::forget_listed(&self.home, shown)?;
        }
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
        for shown in [Shown::Offers, Shown::Auctions] {
            home::note_listed(&self.home, shown, self.client.welcome(), round)?;
        }
        Ok(())
    }

    /// The rule's parts, if this input answers an offer and the user has not named the round.
    fn answering_unnamed(&self, input: u8) -> Option<Confirming> {
        Confirming::of(self.interface()).filter(|it| it.input == input && self.round.is_none())
    }

    /// An answer is for the offers that its user last saw, whichever auctions have been listed since.
    pub(super) fn round_of_offers(&self, input: u8) -> Result<Option<u64>> {
        if self.answering_unnamed(input).is_none() {
            return Ok(None);
        }
        home::last_listed(&self.home, Shown::Offers, self.client.welcome())
    }

    /// Refuses an answer whose round is only implied, unless that round is taking answers to its offers.
    pub(super) fn check_has_offers(
        &self,
        calendar: &Calendar,
        window: Window,
        input: u8,
    ) -> Result<()> {
        let Some(rule) = self.answering_unnamed(input) else {
            return Ok(());
        };
        let offering = Window {
            stage: rule.offer_stage,
            ..window
        };
        ensure!(
            offering < calendar.open || self.round_of_offers(input)?.is_some(),
            "nothing was sent: round {} has made no offers yet; `offered` lists those that take an answer",
            window.round
        );
        ensure!(
            window >= calendar.open,
            "nothing was sent: round {} has closed for answers; `offered` lists the next offers",
            window.round
        );
        Ok(())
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
        self.send(self.round_to_bid_in(input)?, orders.collect(), None)
            .await
    }
}
