//! The carrier's bid in one auction, by `docs/bidding.md` and `docs/csv.md`.

use super::search::{Rules, Turn};
use crate::tests::random_orders::history::*;
use std::collections::BTreeSet;

pub struct Model {
    round: u64,
    auction: u32,
    /// What the auction has run with.
    offer: Option<u32>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    price: Option<u32>,
    /// All that it has had.
    prices: BTreeSet<u32>,
}

impl Model {
    pub fn of_each_auction(history: &History) -> impl Iterator<Item = Self> {
        (0..).zip(&history.closes).flat_map(|(round, close)| {
            close.outcomes.iter().map(move |outcome| Self {
                round,
                auction: outcome.auction,
                offer: outcome.offer,
            })
        })
    }
}

impl Rules for Model {
    type State = Slot;
    const PROMISE: &'static str = "the last saved bid counts";

    fn subject(&self) -> Subject {
        Subject::Slot {
            round: self.round,
            auction: self.auction,
        }
    }

    fn start(&self) -> Slot {
        Slot::default()
    }

    fn apply(&self, slot: &Slot, round: u64, turn: &Turn) -> Vec<Slot> {
        let price = match &turn.request.order {
            Order::Bid { price, .. } => *price,
            Order::FileOfBids { prices, .. } => {
                let (_, price) = prices.iter().find(|it| it.0 == self.auction).unwrap();
                // Only `revive` lets a file bring back a bid that was withdrawn.
                if slot.price.is_none() && slot.prices.contains(price) {
                    return Vec::new();
                }
                Some(*price)
            }
            Order::WithdrawAll { .. } => None,
            other => unreachable!("{other:?} is for no slot"),
        };
        if round != self.round {
            return Vec::new();
        }
        let mut prices = slot.prices.clone();
        prices.extend(price);
        vec![Slot { price, prices }]
    }

    fn must_take(&self, _: &Slot, round: u64, order: &Order) -> bool {
        round == self.round && !matches!(order, Order::FileOfBids { .. })
    }

    fn close(&self, slot: &Slot, round: u64) -> Option<Slot> {
        (round != self.round || slot.price == self.offer).then(|| slot.clone())
    }
}
