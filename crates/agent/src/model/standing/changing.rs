//! A change to a standing bid reaches its open bids, or is refused.
//!
//! The bids are amended first, and the change is kept only once that is saved. So whoever is told that it is
//! kept knows that no bid is open at the old price, or beyond the new cap.

use super::{
    StandingBid,
    choosing::Room,
    confirming::Recognized,
    market::{Lot, Market, Reach},
};
use crate::model::{
    bids::{Author, Bid},
    confirming::{CONFIRM, Confirming},
    problem::{Kind, Problem},
};
use bulkhead_client::Order;
use std::{collections::BTreeSet, sync::Arc};

pub const UNSAVED: &str = "its open bids could not all be amended, though some may have been; look at them, and send this again";
pub const UNCOUNTED: &str = "its bids of a closed round may still win more than that; send this again once the results are in";
const CLOSED: &str = "the bidding has closed, and its bids may win more than that; send this again once the results are in, or once you have dropped some";
const FOREIGN: &str = "it may have placed open bids from another folder, or one that is lost; amend or withdraw those by hand, or send this again after the close";

/// A standing bid that is new or changed, in the market that it would make.
#[derive(Clone)]
pub struct Change {
    pub market: Arc<Market>,
    pub before: Option<StandingBid>,
    pub after: StandingBid,
    /// Whether it can be at odds with bids that this folder has not heard of.
    pub is_narrower: bool,
    /// For one that was superseded: the bids of other folders that have the value which it would give them.
    pub agreeing: Recognized,
}

pub fn refusal(reason: &str) -> Problem {
    let text = format!("the standing bid is as it was, because {reason}");
    Problem::new(Kind::Conflict, text)
}

pub fn lowers_cap(before: &StandingBid, after: &StandingBid) -> bool {
    after.terms.wins_max < before.terms.wins_max
}

impl Change {
    /// Its place in the market, if its cap is new or lower. An unchanged cap may have been passed by hand.
    fn tightened(&self) -> Option<usize> {
        // The copy that has superseded it may have had a higher one.
        let is_lowered = |it: &StandingBid| it.is_superseded || lowers_cap(it, &self.after);
        let is_tighter = self.before.as_ref().is_none_or(is_lowered);
        let mut standing = self.market.standing.iter();
        standing.position(|it| is_tighter && it.name == self.after.name)
    }

    /// Where winners confirm, only an answer of yes can still win once the bidding has closed.
    fn can_win(&self, bid: &Bid) -> bool {
        let rule = Confirming::of(&self.market.interface);
        if rule.is_none_or(|it| self.market.window.stage < it.answer_stage) {
            return true;
        }
        bid.input == CONFIRM && !bid.is_saved_as(&false.into())
    }

    /// Whether it is an open bid of the kind that this standing bid places.
    fn concerns(&self, bid: &Bid) -> bool {
        let market = &self.market;
        let terms = &self.after.terms;
        let Some(lot) = market.lot(bid.auction) else {
            return false;
        };
        if bid.input != terms.input || !market.takes(&bid.input) || !bid.may_count() {
            return false;
        }
        let covers = |parameters| terms.covers(&market.interface, parameters);
        if market.reach(lot, &bid.input) != Reach::ItsAuction {
            return market
                .group_of(lot)
                .any(|it| covers(&it.auction.parameters));
        }
        covers(&lot.auction.parameters)
    }

    /// The withdrawals and the new values that it calls for.
    pub fn amendments(&self, held: &[Bid]) -> Vec<Order> {
        let market = &self.market;
        let tightened = self.tightened();
        let mut orders =
            market.to_withdraw(held, |it| self.can_win(it), |it| Some(it) == tightened);
        let withdrawn = BTreeSet::from_iter(orders.iter().map(|it| (it.auction, it.input)));
        for bid in held {
            if !market.can_amend(bid) || !self.concerns(bid) || bid.was_sent_as(None) {
                continue;
            }
            let value = (market.lot(bid.auction)).and_then(|it| market.value_for(it, &bid.input));
            if value.is_none() && self.limits_others(bid) {
                continue;
            }
            let order = market.amendment(bid, value);
            orders.extend(order.filter(|it| !withdrawn.contains(&(it.auction, it.input))));
        }
        orders
    }

    /// Such a bid is never withdrawn: without its trucks, a party could win more than before.
    fn limits_others(&self, bid: &Bid) -> bool {
        let lot = self.market.lot(bid.auction);
        lot.is_some_and(|it| self.market.reach(it, &bid.input) == Reach::Nothing)
    }

    /// Its withdrawals once the new values have been sent. A bid for whose new value the quota had no room goes too.
    pub fn withdrawals(&self, held: &[Bid]) -> Vec<Order> {
        let inputs = &self.market.interface.inputs;
        let due = self.amendments(held).into_iter();
        let due =
            BTreeSet::from_iter(due.map(|it| (it.auction, &inputs[usize::from(it.input)].name)));
        let mut orders = Vec::new();
        for bid in held
            .iter()
            .filter(|it| self.market.can_amend(it) && !self.limits_others(it))
        {
            if due.contains(&(bid.auction, &bid.input)) {
                orders.extend(self.market.amendment(bid, None));
            }
        }
        orders
    }

    /// Why no amendment of ours can make the open bids agree with it.
    pub fn obstacle(&self, held: &[Bid]) -> Option<&'static str> {
        let market = &self.market;
        let before = self.before.as_ref()?;
        let may_be_unmarked = before.last_unmarked_round == Some(market.window.round);
        // Another folder's values are not known.
        let may_be_its_own = |bid: &&Bid| {
            let lot = market.lot(bid.auction);
            let value = |it: &Lot| {
                before
                    .terms
                    .value_for(&market.interface, &it.auction.parameters)
            };
            let has_its_price = || {
                lot.and_then(value)
                    .is_some_and(|it| bid.was_sent_as(Some(&it)))
            };
            match bid.author {
                Author::StandingBid => false,
                Author::OtherStandingBid => self.concerns(bid),
                Author::OtherHand => may_be_unmarked && self.concerns(bid),
                Author::Hand => may_be_unmarked && self.concerns(bid) && has_its_price(),
            }
        };
        let foreign = Vec::from_iter(held.iter().filter(may_be_its_own));
        let is_live = market.standing.iter().any(|it| it.name == before.name);
        let agrees = |bid: &&Bid| match before.is_superseded {
            true => (self.agreeing).contains(&(bid.auction, bid.input.clone(), bid.slot)),
            false => before.terms.bids_the_same_as(&self.after.terms),
        };
        if !foreign.iter().all(|it| is_live && agrees(it)) {
            return Some(FOREIGN);
        }
        let index = self.tightened()?;
        let is_closed = |bid: &&Bid| !market.takes(&bid.input) && self.can_win(bid);
        let closed = Vec::from_iter(held.iter().filter(is_closed));
        if Room::beside(market, closed.iter().copied()).left[index] < 0 {
            return Some(CLOSED);
        }
        let fixed = closed.into_iter().chain(foreign);
        (Room::beside(market, fixed).left[index] < 0).then_some(FOREIGN)
    }
}
