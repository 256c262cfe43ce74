//! A change to a standing bid reaches its open bids, or is refused.
//!
//! The bids are amended first, and the change is kept only once that is saved. So whoever is told that it is
//! kept knows that no bid is open at the old price, or beyond the new cap.

use super::{
    StandingBid,
    choosing::Room,
    market::{Lot, Market, Reach},
    placing::{Empty, Signed},
};
use crate::{
    bidder::{Bidder, ListSource, TIMEOUT},
    bids::{Author, Bid},
    confirming::{CONFIRM, Confirming},
    problem::Problem,
};
use axum::http::StatusCode;
use bulkhead_client::Order;
use rand::RngExt;
use std::{collections::BTreeSet, sync::Arc};

const UNSAVED: &str = "its open bids could not all be amended, though some may have been; look at them, and send this again";
const UNCOUNTED: &str = "its bids of a closed round may still win more than that; send this again once the results are in";
const CLOSED: &str = "the bidding has closed, and its bids may win more than that; send this again once the results are in, or once you have dropped some";
const FOREIGN: &str = "it may have placed open bids from another folder, or one that is lost; amend or withdraw those by hand, or send this again after the close";

/// A standing bid that is new or changed, in the market that it would make.
#[derive(Clone)]
pub(super) struct Change {
    pub market: Arc<Market>,
    pub before: Option<StandingBid>,
    pub after: StandingBid,
    /// Whether it can be at odds with bids that this folder has not heard of.
    pub is_narrower: bool,
}

fn refusal(reason: &str) -> Problem {
    let text = format!("the standing bid is as it was, because {reason}");
    Problem::new(StatusCode::CONFLICT, text)
}

fn lowers_cap(before: &StandingBid, after: &StandingBid) -> bool {
    after.terms.wins_max < before.terms.wins_max
}

impl Change {
    /// Its place in the market, if its cap is new or lower. An unchanged cap may have been passed by hand.
    fn tightened(&self) -> Option<usize> {
        let is_tighter = (self.before.as_ref()).is_none_or(|it| lowers_cap(it, &self.after));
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
    fn withdrawals(&self, held: &[Bid]) -> Vec<Order> {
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
        let bids_the_same = is_live && before.terms.bids_the_same_as(&self.after.terms);
        if !foreign.is_empty() && !bids_the_same {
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

impl Bidder {
    /// Brings the open bids into line with an `edit`, which gives all the standing bids and the one that is new or
    /// changed. The caller holds `placing`. A dry run stops before it signs.
    pub(super) async fn amend_open_bids(
        &self,
        edit: impl Fn(&[StandingBid]) -> Result<(Vec<StandingBid>, StandingBid), Problem>,
        is_dry_run: bool,
    ) -> Result<(), Problem> {
        let mut has_signed = false;
        let mut has_stopped_copies = false;
        let amending = async {
            loop {
                let Some((all, change)) = self.plan_change(&edit).await? else {
                    return Ok(());
                };
                // A folder that takes over after our amendments must find that its copy has ended.
                if !is_dry_run && change.is_narrower && !has_stopped_copies {
                    self.stop_copies_of(&change.after.name).await?;
                    self.tombstones.until_saved().await;
                    has_stopped_copies = true;
                    continue;
                }
                if is_dry_run || self.amend(&all, &change, &mut has_signed).await? {
                    return Ok(());
                }
            }
        };
        match self.host.timeout(TIMEOUT, amending).await {
            Some(Ok(())) => Ok(()),
            Some(Err(problem)) if !has_signed => Err(problem),
            None if !has_signed => Err(Problem::unreachable()),
            _ => Err(refusal(UNSAVED)),
        }
    }

    /// Gives the standing bid a new edition, and the last one a tombstone.
    pub(super) async fn stop_copies_of(&self, name: &str) -> Result<(), Problem> {
        let all = self.standing.lock().await;
        let mut next = all.clone();
        let Some(standing) = next.iter_mut().find(|it| it.name == name) else {
            return Ok(());
        };
        self.tombstones.add([standing.tombstone_name()]).await?;
        standing.edition = Some(self.host.rng().random());
        self.standing.replace(all, next).await?;
        Ok(())
    }

    /// The standing bids as they are, and the change. `None` if it bears on no open bid.
    async fn plan_change(
        &self,
        edit: impl Fn(&[StandingBid]) -> Result<(Vec<StandingBid>, StandingBid), Problem>,
    ) -> Result<Option<(Vec<StandingBid>, Change)>, Problem> {
        let window = self.calendar().open;
        let all = self.standing.lock().await.clone();
        let (_, after) = edit(&all)?;
        let before = all.into_iter().find(|it| it.name == after.name);
        let is_lower = before.as_ref().is_some_and(|it| lowers_cap(it, &after));
        if is_lower {
            self.count_wins(window.round).await?;
        }
        let all = self.standing.lock().await.clone();
        let (next, after) = edit(&all)?;
        if is_lower && after.uncounted_round < window.round {
            return Err(refusal(UNCOUNTED));
        }
        if self.calendar().retired_before(window.round).is_some() {
            return Ok(None);
        }

        // Only such a change can be at odds with bids that this folder has not heard of.
        let is_live = |it: &StandingBid| self.live_in(window, std::slice::from_ref(it)).len() == 1;
        let narrows = |before: &StandingBid| {
            let is_repriced = !before.terms.bids_the_same_as(&after.terms);
            is_lower || (is_live(before) && (is_repriced || !is_live(&after)))
        };
        let is_narrower = before.as_ref().is_some_and(narrows);
        let mut source = ListSource::Unchecked;
        if is_narrower {
            source = ListSource::Operators;
            self.open_bids(window.round).await?;
        }
        let held = self.bids_in_folder(window.round).await?;
        if !is_narrower && !held.iter().any(|it| it.author == Author::StandingBid) {
            return Ok(None);
        }
        let live = self.live_in(window, &next);
        let change = Change {
            market: self.market_of(window, live, source).await?,
            before,
            after,
            is_narrower,
        };
        let judging = move || {
            if is_narrower && let Some(obstacle) = change.obstacle(&held) {
                return Err(refusal(obstacle));
            }
            let bears = is_narrower || !change.amendments(&held).is_empty();
            Ok(bears.then_some((all, change)))
        };
        self.host.compute(judging).await
    }

    /// False if it must be tried again.
    async fn amend(
        &self,
        all: &[StandingBid],
        change: &Change,
        has_signed: &mut bool,
    ) -> Result<bool, Problem> {
        let window = change.market.window;
        let held = self.bids_in_folder(window.round).await?;
        let planned = change.clone();
        let orders = self.host.compute(move || planned.amendments(&held)).await;
        if !orders.is_empty() {
            self.check_open(window).await?;
        }
        let mut has_planned = false;
        // Withdrawals go in a sheet of their own, for which a party at its quota still has room.
        for withdraws in [false, true] {
            let change = change.clone();
            let choose = move |held: &[Bid]| {
                if withdraws {
                    return change.withdrawals(held);
                }
                let mut orders = change.amendments(held);
                orders.retain(|order| order.value.is_some());
                orders
            };
            match self.sign_chosen(window, all, choose).await? {
                Signed::Nothing(_) => {}
                Signed::Overtaken => return Ok(false),
                Signed::Something => {
                    *has_signed = true;
                    has_planned = true;
                    self.until_answered(window.round).await;
                }
            }
        }
        // No reading shows a sheet that is on its way, or with a minority. Only a plan of ours replaces those.
        let needs_plan = change.is_narrower && change.market.takes(&change.after.terms.input);
        if needs_plan && !has_planned {
            let signed = self.sign_plan(window, all, |_| Vec::new(), Empty::Signed);
            if signed.await? == Signed::Overtaken {
                return Ok(false);
            }
            *has_signed = true;
        }
        // An earlier attempt's amendments may still be on their way.
        self.until_answered(window.round).await;
        // If our plan was contested, another folder's may be the one in force.
        if needs_plan && !self.client.has_reserved(window) {
            return Ok(false);
        }
        let held = self.bids_in_folder(window.round).await?;
        let change = change.clone();
        let checking = move || {
            let is_in_doubt = |bid: &Bid| change.market.can_amend(bid) && bid.leaves_another();
            if change.is_narrower
                && let Some(obstacle) = change.obstacle(&held)
            {
                return Err(refusal(obstacle));
            }
            if held.iter().any(is_in_doubt) || !change.amendments(&held).is_empty() {
                return Err(refusal(UNSAVED));
            }
            Ok(true)
        };
        self.host.compute(checking).await
    }
}
