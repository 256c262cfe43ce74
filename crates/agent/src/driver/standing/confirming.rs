//! Signing the answers that standing bids give to offers.

use super::placing::Signed;
use crate::{
    driver::{Bidder, TIMEOUT},
    model::{
        bids::Bid,
        confirming::Confirming,
        problem::Problem,
        results::AuctionResult,
        standing::{
            StandingBid,
            confirming::{Recognized, choose, live_together, value_for},
        },
    },
};
use bulkhead_client::{Fate, Order};
use bulkhead_primitives::Window;
use std::{collections::BTreeMap, sync::Arc};

impl Bidder {
    /// Does nothing unless this window takes answers, and its offers are in.
    pub(super) async fn confirm_standing_bids(
        &self,
        window: Window,
        all: &[StandingBid],
    ) -> Result<Signed, Problem> {
        let rule = Confirming::of(self.interface());
        let Some(rule) = rule.filter(|it| it.answer_stage == window.stage) else {
            return Ok(Signed::Nothing(None));
        };
        let offering = self.window(window.round, rule.offer_stage);
        if *self.awaited.borrow() <= offering {
            return Ok(Signed::Nothing(None));
        }
        for live in live_together(all, window.round, self.time_of(offering)) {
            let signed = self.confirm_for(live, offering, window, all).await?;
            if signed != Signed::Nothing(None) {
                return Ok(signed);
            }
        }
        Ok(Signed::Nothing(None))
    }

    async fn confirm_for(
        &self,
        live: Vec<StandingBid>,
        offering: Window,
        window: Window,
        all: &[StandingBid],
    ) -> Result<Signed, Problem> {
        let offers = self.host.timeout(TIMEOUT, self.results(offering)).await;
        let offers = Arc::new(offers.ok_or_else(Problem::unreachable)??.auctions);
        let recognizing = self.recognize(window.round, &live, &offers);
        let recognized = self.host.timeout(TIMEOUT, recognizing).await;
        let recognized = recognized.ok_or_else(Problem::unreachable)??;
        let party = self.description.party.clone();
        let interface = self.interface().clone();
        let answers = move |held: &[Bid]| {
            choose(
                &Vec::from_iter(&live),
                &interface,
                &party,
                &offers,
                held,
                &recognized,
            )
        };
        self.sign_chosen(window, all, answers).await
    }

    /// A sheet that was taken back has no values, so each of its bids is compared with the one that we would make.
    async fn recognize(
        &self,
        round: u64,
        live: &[StandingBid],
        offers: &[AuctionResult],
    ) -> anyhow::Result<Recognized> {
        self.catch_up(round).await?;
        let interface = self.interface();
        let live = Vec::from_iter(live);
        let offers = BTreeMap::from_iter(offers.iter().map(|it| (it.auction, it)));
        let mut guesses = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for bid in self.bids_in_folder(round).await? {
            if bid.author.is_other_folder()
                && bid.competes(interface)
                && let Some(offer) = offers.get(&bid.auction)
                && let Some(value) = value_for(&live, interface, offer, &bid.input)
                && let Ok(input) = interface.input_named(&bid.input)
            {
                let (places, orders) = guesses.entry(bid.sheet).or_default();
                orders.push(Order {
                    auction: bid.auction,
                    input,
                    slot: bid.slot,
                    version: None,
                    value: Some(value),
                });
                places.push((bid.auction, bid.input, bid.slot));
            }
        }
        let mut recognized = Recognized::new();
        for progress in self.client.sheets(round).await? {
            if progress.fate == Some(Fate::Saved)
                && let Some((places, orders)) = guesses.remove(&Some(progress.sheet.id))
            {
                let hold = self
                    .client
                    .has_signed(&progress.sheet.sheet, orders)
                    .await?;
                // What we cannot read may be a thief's.
                let places = places.into_iter().zip(hold.unwrap_or_default());
                recognized.extend(places.filter_map(|(place, holds)| holds.then_some(place)));
            }
        }
        Ok(recognized)
    }
}
