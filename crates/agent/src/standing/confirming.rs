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
use bulkhead_client::{Fate, Order};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Time, Window};
use serde_json::Value;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The auction, input and slot of each bid of another folder that is just what the standing bids would bid.
pub(super) type Recognized = BTreeSet<(AuctionId, String, u8)>;

/// What the oldest of those that cover the auction would bid.
fn value_for(
    live: &[&StandingBid],
    interface: &Interface,
    offer: &AuctionResult,
    input: &str,
) -> Option<Value> {
    let mut terms = live.iter().map(|it| &it.terms);
    let oldest = terms.find(|it| it.input == input && it.covers(interface, &offer.parameters))?;
    oldest.value_for(interface, &offer.parameters)
}

/// Each set of standing bids that may have bid in a round: those before each expiry, and then those left at its close.
/// One that has expired still answers for its last bids, and a younger one for those that it placed afterwards.
fn live_together(all: &[StandingBid], round: u64, close: Time) -> Vec<Vec<StandingBid>> {
    let mut left = all.to_vec();
    left.retain(|it| it.uncounted_round == round && !it.is_superseded);
    left.retain(|it| it.last_live_round == Some(round) || !it.is_expired(close));
    let mut sets = Vec::new();
    while let Some(first) = left.iter().min_by_key(|it| it.terms.expiry_micros()) {
        sets.push(left.clone());
        if !first.is_expired(close) {
            break;
        }
        let expiry = first.terms.expiry_micros();
        left.retain(|it| it.terms.expiry_micros() > expiry);
    }
    sets
}

/// The answers to give. `live` are the standing bids that could bid in the round of these offers.
pub(super) fn choose(
    live: &[&StandingBid],
    interface: &Interface,
    party: &str,
    offers: &[AuctionResult],
    held: &[Bid],
    recognized: &Recognized,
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
            if recognized.contains(&(bid.auction, bid.input.clone(), bid.slot)) {
                return true;
            }
            let value = value_for(live, interface, offer, &bid.input);
            value.is_some_and(|value| bid.has_counted_as(&value))
        };
        match answers.get(&offer.auction) {
            Some(answer) if answer.is_saved_as(&false.into()) || !answer.may_count() => continue,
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
