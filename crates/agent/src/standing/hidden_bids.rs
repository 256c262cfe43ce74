//! Keeping a cap beside bids that no operator shows.
//!
//! Another folder with the same standing bid may have signed a sheet that stays hidden until the close. To bound
//! where that can be, a standing bid is *allotted* the first auctions within its limits, as many as it may win. All
//! folders agree on those, whatever else they hold.
//!
//! 1. A folder bids beyond an allotment, or in a slot that has been used, only once it has saved a withdrawal there.
//!    That is a write-ahead record, which every later reader sees.
//! 2. So a hidden bid lies in an allotted slot, or in one that has a row of some standing bids. A folder counts all
//!    those as won, unless it has saved a withdrawal there itself, which outranks whatever was hidden.
//!
//! A folder that keeps to its allotments, as most do, withdraws nothing.

use super::market::{Lot, Market};
use crate::bids::Bid;
use bulkhead_client::Order;
use bulkhead_primitives::AuctionId;
use bulkhead_protocol::sheet::SheetId;
use std::collections::{BTreeMap, BTreeSet};

/// A standing bid's place in the market, and an auction within its limits.
type Stake = (usize, AuctionId);

/// What is known of slot 0 of one input in one auction.
#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Unused,
    /// No standing bid ever touches it.
    ByHand,
    /// This process has saved a withdrawal there.
    Cleared,
    /// Another process has, or ours is contested. A hidden bid may have followed.
    InDoubt,
    /// It has a withdrawal that is not saved.
    Clearing,
    /// It has a standing bid's bid.
    Occupied,
}

/// For each standing bid, the places of the lots before this one are its allotment. `None` if it may win them all.
struct Allotments(Vec<Option<usize>>);

impl Allotments {
    fn of(market: &Market) -> Self {
        let mut left = Vec::from_iter(market.standing.iter().map(|it| it.wins_left()));
        let mut ends = vec![None; left.len()];
        for (place, lot) in market.lots.iter().enumerate() {
            for &index in market.covering(lot) {
                if left[index] == 0 {
                    ends[index].get_or_insert(place);
                }
                left[index] = left[index].saturating_sub(1);
            }
        }
        Self(ends)
    }

    /// What a bid there puts at stake under the caps that bind, and whose allotments it goes beyond.
    fn stakes(&self, market: &Market, lot: &Lot, input: &str) -> (Vec<Stake>, BTreeSet<usize>) {
        let mut stakes = Vec::new();
        let mut exceeded = BTreeSet::new();
        for lot in market.at_stake(lot, input) {
            for &index in market.covering(lot) {
                let Some(end) = self.0[index] else { continue };
                stakes.push((index, lot.auction.auction));
                if market.place_of(lot) >= end {
                    exceeded.insert(index);
                }
            }
        }
        (stakes, exceeded)
    }
}

/// For each standing bid, the auctions that may be won, and through how many slots each.
struct Exposure(Vec<BTreeMap<AuctionId, usize>>);

impl Exposure {
    fn add(&mut self, stakes: &[Stake]) {
        for &(index, auction) in stakes {
            *self.0[index].entry(auction).or_default() += 1;
        }
    }

    fn remove(&mut self, stakes: &[Stake]) {
        for &(index, auction) in stakes {
            if let Some(slots @ 2..) = self.0[index].remove(&auction) {
                self.0[index].insert(auction, slots - 1);
            }
        }
    }

    fn passes_cap(&self, market: &Market, index: usize) -> bool {
        self.0[index].len() > market.standing[index].wins_left() as usize
    }
}

impl Slot {
    fn of(bid: &Bid, own_sheets: &BTreeSet<SheetId>) -> Self {
        let is_own = bid.sheet.is_some_and(|it| own_sheets.contains(&it));
        if bid.author.is_hand() {
            Self::ByHand
        } else if !bid.was_sent_as(None) {
            Self::Occupied
        } else if !bid.has_receipts() {
            Self::Clearing
        } else if is_own && !bid.may_count() {
            Self::Cleared
        } else {
            Self::InDoubt
        }
    }
}

impl Market {
    /// What to sign next in order to place the `wanted` bids. That is either withdrawals, which must be saved first, or
    /// those of the bids that keep every cap whatever is hidden. This process's standing bids have signed `own_sheets`.
    pub fn next_step(
        &self,
        wanted: Vec<Order>,
        held: &[Bid],
        own_sheets: &BTreeSet<SheetId>,
    ) -> Vec<Order> {
        if wanted.is_empty() {
            return wanted;
        }
        let allotments = Allotments::of(self);
        let mut slots = BTreeMap::new();
        for bid in held.iter().filter(|it| it.slot == 0) {
            slots.insert((bid.auction, &bid.input), Slot::of(bid, own_sheets));
        }
        let slot_of = |auction, input| *slots.get(&(auction, input)).unwrap_or(&Slot::Unused);
        let name_of = |order: &Order| &self.interface.inputs[usize::from(order.input)].name;
        let mut wanted = BTreeMap::from_iter(
            (wanted.into_iter().enumerate())
                .map(|(turn, it)| ((it.auction, name_of(&it)), (turn, it))),
        );

        let mut exposure = Exposure(vec![BTreeMap::new(); self.standing.len()]);
        let mut withdrawals = Vec::new();
        let mut ready = BTreeMap::new();
        let mut clearable = Vec::new();
        let mut bound = BTreeSet::new();
        for lot in &self.lots {
            let auction = lot.auction.auction;
            for input in lot.auction.inputs.iter().filter(|it| self.may_stand(it)) {
                let slot = slot_of(auction, input);
                let (mut stakes, exceeded) = allotments.stakes(self, lot, input);
                if let Some((turn, order)) = wanted.remove(&(auction, input)) {
                    exposure.add(&stakes);
                    bound.extend(stakes.iter().map(|(index, _)| *index));
                    let is_on_record = match slot {
                        Slot::Unused => exceeded.is_empty(),
                        Slot::InDoubt | Slot::Clearing => stakes.is_empty(),
                        Slot::Cleared | Slot::Occupied => true,
                        Slot::ByHand => continue,
                    };
                    if is_on_record {
                        ready.insert(turn, (order, stakes));
                    } else if slot != Slot::Clearing {
                        withdrawals.extend(self.order(auction, input, None));
                    }
                    continue;
                }
                match slot {
                    Slot::ByHand | Slot::Cleared => continue,
                    Slot::Unused => stakes.retain(|(index, _)| !exceeded.contains(index)),
                    Slot::InDoubt | Slot::Clearing | Slot::Occupied => {}
                }
                exposure.add(&stakes);
                if matches!(slot, Slot::Unused | Slot::InDoubt) && !stakes.is_empty() {
                    clearable.push((auction, input, stakes));
                }
            }
        }
        for (auction, input, stakes) in clearable.into_iter().rev() {
            let is_in_the_way =
                |&(index, _): &Stake| bound.contains(&index) && exposure.passes_cap(self, index);
            if stakes.iter().any(is_in_the_way) {
                exposure.remove(&stakes);
                withdrawals.extend(self.order(auction, input, None));
            }
        }
        if !withdrawals.is_empty() {
            return withdrawals;
        }
        let fits = |stakes: &[Stake]| !stakes.iter().any(|it| exposure.passes_cap(self, it.0));
        let fitting = ready.into_values().filter(|(_, stakes)| fits(stakes));
        fitting.map(|(order, _)| order).collect()
    }

    /// Whether some folder's standing bids may give this input now. A poster's terms are never withdrawn on that suspicion.
    fn may_stand(&self, input: &str) -> bool {
        let is_terms = self.interface.posted_inputs().any(|it| it.name == input);
        self.takes(input) && (!is_terms || self.standing.iter().any(|it| it.terms.input == input))
    }
}
