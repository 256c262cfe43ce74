//! Made-up traffic for Tidewater's four rules, with the distributions of
//! `verify/oracle/generate.py`.

mod sliced;

pub use sliced::SlicedMarket;

use crate::{Listing, Row, Workload, load_board};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Party};
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::StdRng,
    seq::SliceRandom,
};
use std::{collections::BTreeMap, f64::consts::TAU};

pub(crate) const WINDOW_MS: u64 = 600_000;
/// Half of all sheets are sent in the last so many milliseconds.
const RUSH_MS: u64 = 30_000;
const SLOTS: usize = 256;

/// The default is one normal round: 2,000 auctions and 400,000 bids.
#[derive(Debug, Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Tidewater {
    pub rounds: u64,
    /// In each round.
    pub auctions: u32,
    /// The mean for one auction. 1,000 is the burst.
    pub bids: u32,
    pub carriers: u32,
    pub shippers: u32,
    /// The moments in a round at which a party may send.
    pub sheets: u32,
    /// The share of bids that are signed twice.
    pub equivocate: f64,
    pub seed: u64,
}

impl Default for Tidewater {
    fn default() -> Self {
        Self {
            rounds: 1,
            auctions: 2_000,
            bids: 200,
            carriers: 40,
            shippers: 600,
            sheets: 500,
            equivocate: 0.0,
            seed: 0,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` does not take the bids of lane, capacity, market, tender or freight")]
pub struct UnknownRule(String);

/// What a bid is, by its input's fields.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    LaneTerms,
    LaneOffer,
    CapacityTerms,
    Order,
    Price,
}

impl Kind {
    fn of_inputs(interface: &Interface) -> Option<&'static [Self]> {
        match interface.name.as_str() {
            "lane" => Some(&[Self::LaneTerms, Self::LaneOffer]),
            "capacity" => Some(&[Self::CapacityTerms, Self::Order]),
            "market" => Some(&[Self::Order, Self::Order]),
            "tender" => Some(&[Self::Price]),
            _ => None,
        }
    }
}

impl Tidewater {
    /// Moves a generated moment, so that the closing rush lasts its real time when the round is played
    /// in `played_ms`. A window of under twice that time is pressed evenly.
    pub fn keep_pace(at_ms: u64, played_ms: u64) -> u64 {
        if played_ms < 2 * RUSH_MS {
            return at_ms;
        }
        let rush_ms = RUSH_MS * WINDOW_MS / played_ms;
        match at_ms.checked_sub(WINDOW_MS - RUSH_MS) {
            Some(into_rush_ms) => WINDOW_MS - rush_ms + into_rush_ms * rush_ms / RUSH_MS,
            None => at_ms * (WINDOW_MS - rush_ms) / (WINDOW_MS - RUSH_MS),
        }
    }

    /// `interface` is that of one of the four rules, or of `freight`. The same seed gives the same
    /// workload.
    pub fn generate(&self, interface: &Interface) -> Result<Workload, UnknownRule> {
        let unknown = || UnknownRule(interface.name.clone());
        if interface.name == "freight" {
            return load_board::market(self, interface).ok_or_else(unknown);
        }
        let kinds = Kind::of_inputs(interface).ok_or_else(unknown)?;
        if kinds.len() != interface.inputs.len() {
            return Err(unknown());
        }
        let carrier = interface.role_named("carrier").ok_or_else(unknown)?;
        let shipper = interface.role_named("shipper").unwrap_or(u8::MAX);
        let carriers = self.carriers.max(1);
        let shippers = self.shippers.max(1);
        let mut workload = Workload {
            interface: interface.clone(),
            members: (0..)
                .zip(&interface.roles)
                .map(|(role, _)| if role == carrier { carriers } else { shippers })
                .collect(),
            rounds: self.rounds,
            window_ms: vec![WINDOW_MS],
            auctions: Vec::new(),
            rows: Vec::new(),
        };
        let mut rng = StdRng::seed_from_u64(self.seed);
        for round in 0..self.rounds {
            let carriers = Family::new(&mut rng, carrier, carriers, self.sheets);
            let shippers = Family::new(&mut rng, shipper, shippers, self.sheets);
            let heat: Vec<_> = (0..self.auctions).map(|_| draw_heat(&mut rng)).collect();
            let bids_per_heat =
                f64::from(self.bids) * f64::from(self.auctions) / heat.iter().sum::<f64>();
            for (auction, heat) in (0..).zip(heat) {
                let miles = rng.random_range(80..=2_800);
                let bids = (heat * bids_per_heat).round() as usize;
                let rng = &mut rng;
                let equivocate = self.equivocate;
                Draw {
                    rng,
                    workload: &mut workload,
                    round,
                    auction,
                    miles,
                    bids,
                    equivocate,
                }
                .auction(kinds, &carriers, &shippers);
            }
        }
        Ok(workload)
    }
}

/// A family of parties, a few of them far busier than the rest.
pub(crate) struct Family {
    /// The busiest first, each with the moments at which it may send.
    pub members: Vec<(Party, Vec<u64>)>,
    busyness: WeightedIndex<f64>,
}

impl Family {
    pub fn new(rng: &mut StdRng, role: u8, size: u32, sheets: u32) -> Self {
        let mut rush = || {
            let start = if rng.random_bool(0.5) {
                WINDOW_MS - RUSH_MS
            } else {
                0
            };
            rng.random_range(start..WINDOW_MS - 2_000)
        };
        let member = |number| {
            (
                Party { role, number },
                (0..sheets.max(1)).map(|_| rush()).collect(),
            )
        };
        let mut members: Vec<_> = (0..size).map(member).collect();
        members.shuffle(rng);
        Self {
            members,
            busyness: by_busyness(1..=size),
        }
    }

    pub fn draw(&self, rng: &mut StdRng) -> usize {
        self.busyness.sample(rng)
    }
}

/// One auction in the making.
struct Draw<'a> {
    rng: &'a mut StdRng,
    workload: &'a mut Workload,
    round: u64,
    auction: AuctionId,
    miles: u64,
    bids: usize,
    equivocate: f64,
}

impl Draw<'_> {
    /// Lists the auction, and gives its shipper.
    fn list<'a>(&mut self, shippers: &'a Family) -> &'a (Party, Vec<u64>) {
        let shipper = &shippers.members[shippers.draw(self.rng)];
        let parameters = [shipper.0.to_word(), self.miles]
            .into_iter()
            .take(self.workload.interface.parameters.len());
        self.workload.auctions.push(Listing {
            round: self.round,
            auction: self.auction,
            parameters: parameters.collect(),
        });
        shipper
    }

    fn auction(&mut self, kinds: &[Kind], carriers: &Family, shippers: &Family) {
        let shipper = self.list(shippers);
        match *kinds {
            [Kind::Order, Kind::Order] => {
                self.crowd(0, Kind::Order, carriers, self.bids / 2);
                self.crowd(1, Kind::Order, shippers, self.bids.div_ceil(2));
            }
            [terms, offer] => {
                self.crowd(1, offer, carriers, self.bids);
                if self.rng.random_bool(0.998) {
                    self.send(0, terms, shipper, 1);
                }
            }
            _ => self.crowd(0, kinds[0], carriers, self.bids),
        }
    }

    fn crowd(&mut self, input: usize, kind: Kind, family: &Family, bids: usize) {
        let mut counts = BTreeMap::new();
        for _ in 0..bids {
            *counts.entry(family.draw(self.rng)).or_insert(0) += 1;
        }
        for (member, count) in counts {
            self.send(input, kind, &family.members[member], count);
        }
    }

    /// A party's bids on one sheet, and its second thoughts on a later one.
    fn send(
        &mut self,
        input: usize,
        kind: Kind,
        (party, moments): &(Party, Vec<u64>),
        count: usize,
    ) {
        let first = moments[self.rng.random_range(0..moments.len())];
        let second = moments[self.rng.random_range(0..moments.len())];
        let round = self.round;
        let auction = self.auction;
        let party = *party;
        for slot in (0..=u8::MAX).take(count.min(SLOTS)) {
            let row = |version, at_ms, words| Row {
                round,
                auction,
                input,
                party,
                slot,
                version,
                at_ms,
                words,
            };
            let mut words = self.fields(kind);
            self.workload.rows.push(row(1, first, Some(words.clone())));
            let luck = self.rng.random::<f64>();
            if second <= first {
                continue;
            }
            if luck < 2.0 * self.equivocate {
                // It signs another bid under the same version.
                words[0] += 1;
                self.workload.rows.push(row(1, second, Some(words)));
            } else if luck > 0.99 {
                // It withdraws.
                self.workload.rows.push(row(2, second, None));
            } else if luck > 0.94 {
                let amended = self.fields(kind);
                self.workload.rows.push(row(2, second, Some(amended)));
            }
        }
    }

    fn fields(&mut self, kind: Kind) -> Box<[u64]> {
        let hours = self.miles / 50 + 4;
        match kind {
            Kind::LaneTerms => [self.cents(225.0), hours + self.rng.random_range(0..12)].into(),
            Kind::LaneOffer => [
                self.cents(200.0),
                35 + 5 * self.rng.random_range(0..3),
                hours + self.rng.random_range(0..16),
            ]
            .into(),
            Kind::CapacityTerms => [
                self.cents(240.0),
                self.rng
                    .random_range(1..=(3 * self.bids as u64 + 1).min(65_535)),
            ]
            .into(),
            Kind::Order => [self.cents(240.0), self.rng.random_range(1..=12)].into(),
            Kind::Price => [self.cents(240.0)].into(),
        }
    }

    /// Prices are round, so that there are ties.
    fn cents(&mut self, per_mile: f64) -> u64 {
        let rate = per_mile + 20.0 * normal(self.rng);
        let steps = (self.miles as f64 * rate / 500.0).round().max(1.0);
        steps as u64 * 500
    }
}

/// How many bids an auction draws, relative to the others.
fn draw_heat(rng: &mut StdRng) -> f64 {
    (0.9 * normal(rng)).exp()
}

/// A standard normal variable, by Box and Muller. That of `rand_distr` draws other numbers, so the
/// seeds that are kept as tests would come to stand for other workloads.
fn normal(rng: &mut StdRng) -> f64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    let angle = TAU * rng.random::<f64>();
    radius * angle.cos()
}

/// Zipf's law. The busiest party has rank 1.
fn busyness(rank: u32) -> f64 {
    f64::from(rank).powf(-0.8)
}

/// Draws an index into `ranks`, the busier the more often.
fn by_busyness(ranks: impl Iterator<Item = u32>) -> WeightedIndex<f64> {
    WeightedIndex::new(ranks.map(busyness)).expect("a family has members")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shorter_window_keeps_the_pace_of_the_rush() {
        let played = |at_ms| Tidewater::keep_pace(at_ms, 120_000) * 120_000 / WINDOW_MS;
        assert_eq!(
            [0, 285_000, 570_000, 598_000].map(played),
            [0, 45_000, 90_000, 118_000]
        );
        assert_eq!(Tidewater::keep_pace(598_000, 20_000), 598_000);
    }
}
