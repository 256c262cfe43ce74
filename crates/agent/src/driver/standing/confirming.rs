//! Signing the answers that standing bids give to offers.

use super::{placing::Signed, recognizing::Unreadable};
use crate::{
    driver::{Bidder, TIMEOUT},
    model::{
        bids::Bid,
        confirming::Confirming,
        problem::Problem,
        standing::{
            StandingBid,
            confirming::{choose, live_together, value_for},
        },
    },
};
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
        let by_auction = BTreeMap::from_iter(offers.iter().map(|it| (it.auction, it)));
        let standing = Vec::from_iter(&live);
        let guess = |bid: &Bid| {
            let offer = by_auction.get(&bid.auction)?;
            let value = value_for(&standing, self.interface(), offer, &bid.input);
            value.filter(|_| bid.competes(self.interface()))
        };
        // What we cannot read may be a thief's.
        let recognizing = self.recognize(window.round, guess, Unreadable::Differs);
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
}
