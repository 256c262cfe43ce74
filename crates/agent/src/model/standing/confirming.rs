//! A standing bid confirms what it is offered, and stands by on its other bids.
//!
//! It answers for an auction only if the party's bids there are just what
//! it would bid now. So it never binds the party to a bid by hand, or to a price that has since been changed.

use super::StandingBid;
use crate::model::{
    bids::Bid,
    confirming::{CONFIRM, Confirming, OFFERED},
    results::AuctionResult,
};
use bulkhead_client::Order;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Time};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// The auction, input and slot of each bid of another folder that is just what the standing bids would bid.
pub type Recognized = BTreeSet<(AuctionId, String, u8)>;

/// What the oldest of those that cover the auction would bid.
pub fn value_for(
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
pub fn live_together(all: &[StandingBid], round: u64, close: Time) -> Vec<Vec<StandingBid>> {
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
pub fn choose(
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
    let mut offers = Vec::from_iter(offers.iter().filter(|it| rule.may_be_offered(it)));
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
