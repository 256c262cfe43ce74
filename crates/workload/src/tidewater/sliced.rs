//! A market that is too large for one machine to generate, though its carriers bid all across it.
//!
//! The parties and the auctions are each split into equal runs, the *slices*. The bids of one
//! slice's parties in one slice's auctions are a *block*, which has a seed of its own. So a machine
//! can make all that its parties send, or all that its auctions get, without making the rest. A
//! shipper deals only in the auctions of its own slice.

use super::{Draw, Family, Kind, Tidewater, UnknownRule, busyness, by_busyness, draw_heat};
use crate::{Listing, Row, Workload};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::{AuctionId, Digest, Party};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::ops::Range;

pub struct SlicedMarket {
    whole: Tidewater,
    slices: u32,
    /// Of the whole market, with no rounds.
    empty: Workload,
    kinds: &'static [Kind],
    carrier: u8,
    shipper: u8,
}

/// What every block knows of an auction.
struct Lot {
    auction: AuctionId,
    miles: u64,
    /// From all slices together.
    bids: f64,
}

impl SlicedMarket {
    /// There are at most as many slices as carriers, as shippers and as auctions.
    pub fn new(whole: Tidewater, interface: &Interface, slices: u32) -> Result<Self, UnknownRule> {
        let empty = Tidewater { rounds: 0, ..whole }.generate(interface)?;
        let unknown = || UnknownRule(interface.name.clone());
        let kinds = Kind::of_inputs(interface).ok_or_else(unknown)?;
        let carrier = interface.role_named("carrier").ok_or_else(unknown)?;
        let shipper = interface.role_named("shipper").unwrap_or(u8::MAX);
        Ok(Self {
            whole,
            slices,
            empty,
            kinds,
            carrier,
            shipper,
        })
    }

    pub fn window_ms(&self) -> Vec<u64> {
        self.empty.window_ms.clone()
    }

    /// In bidder order.
    pub fn parties(&self, slice: u32) -> Vec<Party> {
        let mut parties = Vec::new();
        for (role, members) in (0..).zip(&self.empty.members) {
            parties.extend(
                self.share(*members, slice)
                    .map(|number| Party { number, role }),
            );
        }
        parties.sort_unstable();
        parties
    }

    pub fn auction_numbers(&self, slice: u32) -> Range<AuctionId> {
        self.share(self.whole.auctions, slice)
    }

    pub fn auctions(&self, round: u64, slice: u32) -> Vec<Listing> {
        self.shippers_part(round, slice).auctions
    }

    /// All that a slice's parties send in a round.
    pub fn rows_from(&self, round: u64, slice: u32) -> Vec<Row> {
        let mut workload = self.shippers_part(round, slice);
        let (carriers, weight) = self.carriers(round, slice);
        for auctions in 0..self.slices {
            let rng = self.rng("block", round, [slice, auctions]);
            self.add_block(
                &mut workload,
                rng,
                round,
                &self.lots(round, auctions),
                &carriers,
                weight,
            );
        }
        workload.rows
    }

    /// All that a slice's auctions get in a round.
    pub fn rows_into(&self, round: u64, slice: u32) -> Vec<Row> {
        let mut workload = self.shippers_part(round, slice);
        let lots = self.lots(round, slice);
        for parties in 0..self.slices {
            let (carriers, weight) = self.carriers(round, parties);
            let rng = self.rng("block", round, [parties, slice]);
            self.add_block(&mut workload, rng, round, &lots, &carriers, weight);
        }
        workload.rows
    }

    fn share(&self, total: u32, slice: u32) -> Range<u32> {
        let start =
            |slice: u32| (u64::from(total) * u64::from(slice) / u64::from(self.slices)) as u32;
        start(slice)..start(slice + 1)
    }

    fn rng(&self, purpose: &str, round: u64, slices: [u32; 2]) -> StdRng {
        StdRng::from_seed(Digest::of(purpose, &(self.whole.seed, round, slices)).0)
    }

    fn family(&self, rng: &mut StdRng, role: u8, numbers: Range<u32>) -> Family {
        let mut family = Family::new(rng, role, numbers.len() as u32, self.whole.sheets);
        for (party, _) in &mut family.members {
            party.number += numbers.start;
        }
        family
    }

    /// A slice's carriers, and the share of all carriers' bids that is theirs. The ranks of the
    /// whole market are dealt round the slices, so the busiest carrier is as busy however many
    /// slices there are.
    fn carriers(&self, round: u64, slice: u32) -> (Family, f64) {
        let mut rng = self.rng("carriers", round, [slice, 0]);
        let mut family = self.family(
            &mut rng,
            self.carrier,
            self.share(self.whole.carriers, slice),
        );
        let ranks = |slice: u32| {
            let size = self.share(self.whole.carriers, slice).len() as u32;
            (0..size).map(move |index| index * self.slices + slice + 1)
        };
        family.busyness = by_busyness(ranks(slice));
        let own = family.busyness.total_weight();
        let total: f64 = (0..self.slices).flat_map(ranks).map(busyness).sum();
        (family, own / total)
    }

    fn lots(&self, round: u64, slice: u32) -> Vec<Lot> {
        let mut rng = self.rng("lots", round, [slice, 0]);
        let numbers = self.auction_numbers(slice);
        let heat: Vec<f64> = numbers.clone().map(|_| draw_heat(&mut rng)).collect();
        let bids_per_heat =
            f64::from(self.whole.bids) * heat.len() as f64 / heat.iter().sum::<f64>();
        let lot = |(auction, heat)| Lot {
            auction,
            miles: rng.random_range(80..=2_800),
            bids: heat * bids_per_heat,
        };
        numbers.zip(heat).map(lot).collect()
    }

    fn draw<'a>(
        &self,
        workload: &'a mut Workload,
        rng: &'a mut StdRng,
        round: u64,
        lot: &Lot,
    ) -> Draw<'a> {
        let Lot {
            auction,
            miles,
            bids,
        } = *lot;
        Draw {
            rng,
            workload,
            round,
            auction,
            miles,
            bids: bids.round() as usize,
            equivocate: self.whole.equivocate,
        }
    }

    /// A slice's auctions, with the rows of its shippers.
    fn shippers_part(&self, round: u64, slice: u32) -> Workload {
        let mut workload = self.empty.clone();
        let mut rng = self.rng("shippers", round, [slice, 0]);
        let shippers = self.family(
            &mut rng,
            self.shipper,
            self.share(self.whole.shippers, slice),
        );
        for lot in self.lots(round, slice) {
            let mut draw = self.draw(&mut workload, &mut rng, round, &lot);
            let owner = draw.list(&shippers);
            match *self.kinds {
                [Kind::Order, Kind::Order] => {
                    draw.crowd(1, Kind::Order, &shippers, draw.bids.div_ceil(2))
                }
                [terms, _] => draw.send(0, terms, owner, 1),
                _ => {}
            }
        }
        workload
    }

    fn add_block(
        &self,
        workload: &mut Workload,
        mut rng: StdRng,
        round: u64,
        lots: &[Lot],
        carriers: &Family,
        weight: f64,
    ) {
        let (input, weight) = match *self.kinds {
            [Kind::Order, Kind::Order] => (0, weight / 2.0),
            _ => (self.kinds.len() - 1, weight),
        };
        for lot in lots {
            // Rounded by chance, since a block may have less than one bid in an auction.
            let bids = (lot.bids * weight + rng.random::<f64>()) as usize;
            self.draw(workload, &mut rng, round, lot).crowd(
                input,
                self.kinds[input],
                carriers,
                bids,
            );
        }
    }
}
