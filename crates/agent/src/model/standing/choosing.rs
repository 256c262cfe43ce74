//! Which bids to place, and which to take back, so that no cap can be passed.

use super::{
    Hindrances, StandingBid,
    market::{Lot, Market, Reach},
};
use crate::model::{
    bids::{Author, Bid},
    confirming::{CONFIRM, Confirming},
};
use bulkhead_client::Order;
use bulkhead_primitives::AuctionId;
use bulkhead_protocol::sheet::Refusal;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// What is left of each cap once the auctions at stake count as won.
pub struct Room<'a> {
    market: &'a Market,
    at_stake: BTreeSet<AuctionId>,
    /// For each of the market's standing bids. Bids by hand can take it below zero.
    pub left: Vec<i64>,
}

impl<'a> Room<'a> {
    pub fn beside<'b>(market: &'a Market, bids: impl IntoIterator<Item = &'b Bid>) -> Self {
        let mut room = Self {
            market,
            at_stake: BTreeSet::new(),
            left: Vec::from_iter(market.standing.iter().map(|it| it.wins_left().into())),
        };
        for bid in bids.into_iter().filter(|bid| bid.may_count()) {
            match market.lot(bid.auction) {
                Some(lot) => room.take(lot, &bid.input),
                // Only an auction that is known to be outside the limits is let off.
                None if room.at_stake.insert(bid.auction) => {
                    room.left.iter_mut().for_each(|left| *left -= 1);
                }
                None => {}
            }
        }
        room
    }

    fn take(&mut self, lot: &Lot, input: &str) {
        for lot in self.market.at_stake(lot, input) {
            if self.at_stake.insert(lot.auction.auction) {
                for &index in self.market.covering(lot) {
                    self.left[index] -= 1;
                }
            }
        }
    }

    /// The standing bids that have no room for this bid. A win counts against each that covers it, whatever its input.
    fn lacking(&self, lot: &Lot, input: &str) -> impl Iterator<Item = usize> {
        let mut needed = BTreeMap::<usize, i64>::new();
        for lot in self.market.at_stake(lot, input) {
            let is_new = !self.at_stake.contains(&lot.auction.auction);
            for &index in self.market.covering(lot) {
                *needed.entry(index).or_default() += i64::from(is_new);
            }
        }
        needed.retain(|index, needed| *needed > self.left[*index]);
        needed.into_keys()
    }
}

impl Market {
    /// The bids to place. Those that limit others come first, so that a short quota cuts them last. `ahead` is what
    /// each standing bid has at stake in the next round.
    pub fn to_place(&self, held: &[Bid], ahead: &[i64]) -> Vec<Order> {
        // An earlier round may yet bring wins.
        let mut standing = self.standing.iter();
        if standing.any(|it| it.uncounted_round != self.window.round) {
            return Vec::new();
        }
        let mut room = Room::beside(self, held);
        for (left, ahead) in room.left.iter_mut().zip(ahead) {
            *left -= ahead;
        }
        // What the party has said by hand stands, even if it was a withdrawal.
        let is_taken = |bid: &&Bid| bid.author != Author::StandingBid || bid.is_on_its_way();
        let taken = held.iter().filter(is_taken);
        let taken = BTreeSet::from_iter(taken.map(|bid| (bid.auction, &bid.input)));
        let wanted = BTreeSet::from_iter(self.standing.iter().map(|it| &it.terms.input));

        let mut limiting = Vec::new();
        let mut competing = Vec::new();
        for lot in &self.lots {
            for &input in &wanted {
                if !self.takes(input) || taken.contains(&(lot.auction.auction, input)) {
                    continue;
                }
                let bidder = self.bidder_for(lot, input).filter(|it| it.wins_left() > 0);
                if bidder.is_none() || room.lacking(lot, input).next().is_some() {
                    continue;
                }
                let Some(value) = self.value_for(lot, input) else {
                    continue;
                };
                room.take(lot, input);
                let order = self.order(lot.auction.auction, input, Some(value));
                match self.reach(lot, input) {
                    Reach::Nothing => limiting.extend(order),
                    Reach::ItsAuction | Reach::WholeGroup => competing.extend(order),
                }
            }
        }
        limiting.extend(competing);
        limiting
    }

    /// The withdrawals of those of this folder's standing bids for which a cap that `binds` has no room. Of the
    /// party's other bids, only those that `come_first` take room.
    pub fn to_withdraw(
        &self,
        held: &[Bid],
        come_first: impl Fn(&Bid) -> bool,
        binds: impl Fn(usize) -> bool,
    ) -> Vec<Order> {
        let (placed, others): (Vec<_>, Vec<_>) = held.iter().partition(|it| self.can_amend(it));
        let mut room = Room::beside(self, others.into_iter().filter(|it| come_first(it)));
        let mut by_auction = BTreeMap::<_, Vec<_>>::new();
        for bid in placed.into_iter().filter(|it| it.may_count()) {
            by_auction.entry(bid.auction).or_default().push(bid);
        }
        let mut orders = Vec::new();
        for lot in &self.lots {
            for bid in by_auction.get(&lot.auction.auction).into_iter().flatten() {
                if room.lacking(lot, &bid.input).any(&binds) {
                    orders.extend(self.amendment(bid, None));
                } else {
                    room.take(lot, &bid.input);
                }
            }
        }
        orders
    }

    /// Whether this folder's standing bids have placed it, and its window is still open.
    pub fn can_amend(&self, bid: &Bid) -> bool {
        bid.author == Author::StandingBid && self.takes(&bid.input)
    }

    /// Whether the window takes standing bids of this input. An answer to an offer is none.
    pub fn takes(&self, input: &str) -> bool {
        if input == CONFIRM && Confirming::of(&self.interface).is_some() {
            return false;
        }
        let mut inputs = self.interface.inputs.iter();
        inputs.any(|it| it.name == input && it.stage == self.window.stage)
    }

    /// What the standing bids would bid there if they had room.
    pub fn value_for(&self, lot: &Lot, input: &String) -> Option<Value> {
        let terms = &self.bidder_for(lot, input)?.terms;
        let value = terms.value_for(&self.interface, &lot.auction.parameters)?;
        let is_passed_over = terms.passes_over_unsuited() && self.is_unsuited(lot, input, &value);
        (!is_passed_over).then_some(value)
    }

    fn is_unsuited(&self, Lot { auction, .. }: &Lot, input: &str, value: &Value) -> bool {
        (self.suiting).denies(input, value, auction.auction, &auction.parameters)
    }

    /// The order that gives a bid this value or withdraws it, unless that has been sent.
    pub fn amendment(&self, bid: &Bid, value: Option<Value>) -> Option<Order> {
        if bid.was_sent_as(value.as_ref()) {
            return None;
        }
        self.order(bid.auction, &bid.input, value)
    }

    fn order(&self, auction: AuctionId, input: &str, value: Option<Value>) -> Option<Order> {
        Some(Order {
            auction,
            input: self.interface.input_named(input).ok()?,
            slot: 0,
            version: None,
            value,
        })
    }
}

const NO_GROUP_FITS: &str = "a bid for a group can win any of its auctions, and no open group is wholly followed, within its limits and within its cap";

const UNSUITED: &str = "some of its cap is taken by bids that do not suit their auctions; save it again, and say whether it is to bid only where it suits";

impl Market {
    /// Once all has been placed that can be.
    pub fn hindrances(
        &self,
        held: &[Bid],
        ahead: &[i64],
        over_quota: Option<Refusal>,
    ) -> Hindrances {
        let mut hindrances = Hindrances::new();
        let mut hinder = |standing: Option<&StandingBid>, reason: &dyn ToString| {
            if let Some(standing) = standing {
                let entry = hindrances.entry(standing.name.clone());
                entry.or_insert_with(|| reason.to_string());
            }
        };
        if let Some(reason) = over_quota {
            for order in self.to_place(held, ahead) {
                let input = &self.interface.inputs[usize::from(order.input)].name;
                let lot = self.lot(order.auction);
                hinder(lot.and_then(|lot| self.bidder_for(lot, input)), &reason);
            }
        }
        for bid in held
            .iter()
            .filter(|it| self.can_amend(it) && it.may_count())
        {
            if let Some(lot) = self.lot(bid.auction)
                && let Some(value) = self.value_for(lot, &bid.input)
                && self.is_unsuited(lot, &bid.input, &value)
            {
                let bidder = self.bidder_for(lot, &bid.input);
                hinder(
                    bidder.filter(|it| it.terms.only_suited.is_none()),
                    &UNSUITED,
                );
            }
        }
        for input in self.interface.inputs.iter().filter(|it| it.of_group) {
            let input = &input.name;
            if !self.takes(input) || held.iter().any(|bid| bid.input == *input) {
                continue;
            }
            for lot in &self.lots {
                if lot.auction.is_followed && self.reach(lot, input) == Reach::WholeGroup {
                    hinder(self.oldest_for(lot, input), &NO_GROUP_FITS);
                }
            }
        }
        hindrances
    }
}
