//! A standing bid confirms what it is offered, and stands by on its other bids.
//!
//! It answers for an auction only if the party's bids there are just what
//! it would bid now. So it never binds the party to a bid by hand, or to a price that has since been changed.

use super::{StandingBid, placing::Signed};
use crate::{
    bidder::{Bidder, TIMEOUT},
    bids::Bid,
    confirming::{CONFIRM, Confirming, OFFERED},
    problem::Problem,
    results::AuctionResult,
};
use bulkhead_client::Order;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::Window;
use std::{collections::BTreeMap, sync::Arc};

/// The answers to give. `live` are the standing bids that could bid in the round of these offers.
pub(super) fn choose(
    live: &[&StandingBid],
    interface: &Interface,
    party: &str,
    offers: &[AuctionResult],
    held: &[Bid],
) -> Vec<Order> {
    let Some(rule) = Confirming::of(interface) else {
        return Vec::new();
    };
    let mut bids: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut answers = BTreeMap::new();
    for bid in held {
        if bid.input == CONFIRM {
            answers.insert(bid.auction, bid);
        } else if bid.competes(interface) {
            bids.entry(bid.auction).or_default().push(bid);
        }
    }
    let mut offers = Vec::from_iter(offers.iter().filter(|it| it.named_as(OFFERED).is_some()));
    // Answers that are given take their room first, and then come the auctions that are ours to have.
    offers.sort_by_key(|it| {
        let is_answered = answers.contains_key(&it.auction);
        (!is_answered, it.named_as(OFFERED) != Some(party))
    });

    let mut room = Vec::from_iter(live.iter().map(|it| it.wins_left()));
    let mut orders = Vec::new();
    for offer in offers {
        if !bids.contains_key(&offer.auction) && !answers.contains_key(&offer.auction) {
            continue;
        }
        let covers = |index: &usize| live[*index].terms.covers(interface, &offer.parameters);
        let covering = Vec::from_iter((0..live.len()).filter(covers));
        let is_standing = |bid: &&Bid| {
            let mut terms = covering.iter().map(|&index| &live[index].terms);
            let oldest = terms.find(|it| it.input == bid.input);
            let value = oldest.and_then(|it| it.value_for(interface, &offer.parameters));
            value.is_some_and(|value| bid.has_counted_as(&value))
        };
        match answers.get(&offer.auction) {
            Some(answer) if answer.is_saved_as(&false.into()) => continue,
            Some(_) => {}
            None => {
                let own = bids.get(&offer.auction);
                let is_ours = own.is_some_and(|own| own.iter().all(is_standing));
                if !is_ours || covering.iter().any(|&index| room[index] == 0) {
                    continue;
                }
                orders.push(Order {
                    auction: offer.auction,
                    input: rule.input,
                    slot: 0,
                    version: None,
                    value: Some(true.into()),
                });
            }
        }
        for index in covering {
            room[index] = room[index].saturating_sub(1);
        }
    }
    orders
}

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
        // One that has expired since then still answers for its last bids.
        let close = self.time_of(offering);
        let is_live =
            |it: &&StandingBid| it.uncounted_round == window.round && !it.is_expired(close);
        let live = Vec::from_iter(all.iter().filter(is_live).cloned());
        if live.is_empty() || *self.awaited.borrow() <= offering {
            return Ok(Signed::Nothing(None));
        }
        let offers = self.host.timeout(TIMEOUT, self.results(offering)).await;
        let offers = Arc::new(offers.ok_or_else(Problem::unreachable)??.auctions);
        let party = self.description.party.clone();
        let interface = self.interface().clone();
        let answers =
            move |held: &[Bid]| choose(&Vec::from_iter(&live), &interface, &party, &offers, held);
        self.sign_chosen(window, all, answers).await
    }
}
