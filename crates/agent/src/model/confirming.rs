//! Rules in which the carrier that is offered a load confirms it or drops it.
//!
//! The answer is a bid in a later stage, and the rule gives the verdict, so both sides learn the same at the same
//! close. The agent knows such a rule by three names, and keeps no state of its own for it.

mod dropping;
mod routes;

pub use dropping::{are_drops, submit};
pub(crate) use routes::routes;

use crate::{
    awards::Award,
    bidder::Bidder,
    events::{Event, News},
    losses::LOST,
    results::{AuctionResult, Results},
};
use anyhow::Result;
use bulkhead_language::{
    interface::{Interface, Output, Shape},
    scalar::Scalar,
};
use bulkhead_primitives::Window;
use std::collections::BTreeSet;

/// The public output that names who is asked to confirm.
pub const OFFERED: &str = "offered";
/// The input that takes its answer. From any other bidder, `true` means that it stands by.
pub const CONFIRM: &str = "confirm";
/// The public output that names the final winner, in any rule.
pub(crate) const WINNER: &str = "winner";
/// Before the name of a window's awards, this makes the name of its events about offers.
pub(crate) const OFFERS: &str = "offers-";

/// Where a rule has its three parts.
#[derive(Clone, Copy)]
pub struct Confirming {
    /// The place of [`CONFIRM`] among the inputs.
    pub input: u8,
    pub offer_stage: u8,
    pub answer_stage: u8,
    winner_stage: u8,
}

impl Confirming {
    /// `None` if the rule's winners do not confirm.
    pub fn of(interface: &Interface) -> Option<Self> {
        let input = interface.input_named(CONFIRM).ok()?;
        let answer = &interface.inputs[usize::from(input)];
        let offer_stage = public_party(interface, OFFERED)?.stage;
        let winner_stage = public_party(interface, WINNER)?.stage;
        let is_flag = answer.shape == Shape::Scalar(Scalar::Bool) && !answer.of_group;
        let is_in_order = offer_stage < answer.stage && answer.stage <= winner_stage;
        (is_flag && is_in_order).then_some(Self {
            input,
            offer_stage,
            answer_stage: answer.stage,
            winner_stage,
        })
    }
}

/// The output of this name, if it is public and a party or none.
pub(crate) fn public_party<'a>(interface: &'a Interface, name: &str) -> Option<&'a Output> {
    let output = interface.outputs.iter().find(|it| it.name == name)?;
    let shape = match &output.shape {
        Shape::Optional(value) => value,
        shape => shape,
    };
    let is_party = matches!(shape, Shape::Member(_) | Shape::Scalar(Scalar::Party));
    (output.public && is_party).then_some(output)
}

impl AuctionResult {
    /// The party in a public output.
    pub(crate) fn named_as(&self, output: &str) -> Option<&str> {
        self.public.as_ref()?.get(output)?.as_str()
    }
}

impl Bidder {
    /// The offers that a window has made or seen dropped, to this party or in its own auctions. They have no ids yet.
    pub(crate) async fn offer_events(
        &self,
        window: Window,
        results: &Results,
    ) -> Result<Vec<Event>> {
        let Some(rule) = Confirming::of(self.interface()) else {
            return Ok(Vec::new());
        };
        if window.stage == rule.offer_stage {
            return self
                .tell_of_offers(OFFERS, window, results, News::AwardOffered)
                .await;
        }
        if window.stage != rule.winner_stage {
            return Ok(Vec::new());
        }
        // Whatever does not end in a win is a drop, an abort too.
        let verdicts = results.auctions.iter();
        let won = BTreeSet::from_iter(verdicts.map(|it| (it.auction, it.named_as(WINNER))));
        let mut offers =
            Box::pin(self.results(self.window(window.round, rule.offer_stage))).await?;
        let is_dropped = |it: &AuctionResult| !won.contains(&(it.auction, it.named_as(OFFERED)));
        offers.auctions.retain(is_dropped);
        self.tell_of_offers(OFFERS, window, &offers, News::AwardDropped)
            .await
    }

    /// The same for those that a lost window would have decided.
    pub(crate) async fn undecided_offers(&self, window: Window) -> Result<Vec<Event>> {
        let rule = Confirming::of(self.interface());
        let Some(rule) = rule.filter(|it| it.winner_stage == window.stage) else {
            return Ok(Vec::new());
        };
        let offers = Box::pin(self.results(self.window(window.round, rule.offer_stage))).await?;
        self.tell_of_offers(LOST, window, &offers, News::AwardUnknown)
            .await
    }

    async fn tell_of_offers(
        &self,
        prefix: &str,
        window: Window,
        offers: &Results,
        news: fn(Award) -> News,
    ) -> Result<Vec<Event>> {
        let party = &self.description.party;
        let concerns_us = |result: &AuctionResult| {
            let offered = result.named_as(OFFERED);
            offered.is_some_and(|it| it == party || result.is_of(self.interface(), party))
        };
        let source = self.batch_name(window);
        let event = |offer: Award| {
            let subject = format!("{prefix}{source}/{}", offer.auction);
            Event::new(party, &subject, news(offer))
        };
        let offers = self.as_awards(window, offers, concerns_us).await?;
        Ok(offers.into_iter().map(event).collect())
    }
}
