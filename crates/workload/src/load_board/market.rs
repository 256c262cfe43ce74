//! A board of any size, with Tidewater's parties and its closing rush.

use super::{EQUIPMENT, LoadBoard};
use crate::{
    Listing, Row, Tidewater, Workload,
    tidewater::{Family, WINDOW_MS},
};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::Party;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

/// In days since 1970. It is fixed, so that a seed always gives the same bids.
const TODAY: u64 = 20_000;
/// The share of carriers that state a limit on their trucks.
const LIMITED: f64 = 0.9;
/// The share of offers whose trailer is drawn without a look at the load.
const CARELESS: f64 = 0.2;

/// `None` if the rule does not take the loads and offers of `freight`.
///
/// No two offers for a load come to the same price. So no lot decides anything, and the results can
/// be checked against [`evaluate`](crate::evaluate()), which draws other lots than a cluster does.
pub fn market(plan: &Tidewater, interface: &Interface) -> Option<Workload> {
    let carrier = interface.role_named("carrier")?;
    let shipper = interface.role_named("shipper")?;
    let offers = usize::from(interface.input_named("offers").ok()?);
    let slots = interface.inputs[offers].slots;
    let size_of = |role| {
        let size = if role == carrier {
            plan.carriers
        } else {
            plan.shippers
        };
        size.max(1)
    };
    let places = f64::from(size_of(carrier)) * f64::from(slots);
    let mut market = Market {
        board: LoadBoard {
            interface,
            user: None,
            today: TODAY,
            eagerness: (f64::from(plan.bids) / places).min(1.0),
            rng: StdRng::seed_from_u64(plan.seed),
        },
        plan,
        slots: slots.into(),
        round: 0,
        rows: Vec::new(),
    };
    let mut auctions = Vec::new();
    for round in 0..plan.rounds {
        market.round = round;
        let [carriers, shippers] = [carrier, shipper]
            .map(|role| Family::new(&mut market.board.rng, role, size_of(role), plan.sheets));
        for auction in 0..plan.auctions {
            let (shipper, moments) = &shippers.members[shippers.draw(&mut market.board.rng)];
            let parameters = market.board.draw_load(*shipper)?;
            let terms = market.board.terms(auction, &parameters)?;
            market.send(vec![terms], moments)?;
            let listing = Listing {
                round,
                auction,
                parameters,
            };
            market.offer(&listing, &carriers)?;
            auctions.push(listing);
        }
        for (carrier, moments) in &carriers.members {
            market.limit(*carrier, moments)?;
        }
    }
    Some(Workload {
        interface: interface.clone(),
        members: (0..).take(interface.roles.len()).map(size_of).collect(),
        rounds: plan.rounds,
        window_ms: vec![WINDOW_MS],
        auctions,
        rows: market.rows,
    })
}

struct Market<'a> {
    /// Its eagerness is for each slot.
    board: LoadBoard<'a>,
    plan: &'a Tidewater,
    /// Of each carrier, for each load.
    slots: usize,
    round: u64,
    rows: Vec<Row>,
}

impl Market<'_> {
    fn offer(&mut self, listing: &Listing, carriers: &Family) -> Option<()> {
        let load = self.board.load(&listing.parameters);
        let mut prices = BTreeSet::new();
        for (carrier, moments) in &carriers.members {
            let mut rows = Vec::new();
            for _ in 0..self.slots {
                if self.board.rng.random_bool(self.board.eagerness) {
                    let offer = self.draw_offer(&load, &mut prices)?;
                    rows.push(
                        self.board
                            .row(listing.auction, "offers", *carrier, &offer)?,
                    );
                }
            }
            self.send(rows, moments)?;
        }
        Some(())
    }

    /// An offer that comes to none of these `prices`, in cents. Its own joins them.
    fn draw_offer(&mut self, load: &Json, prices: &mut BTreeSet<u64>) -> Option<Json> {
        let rng = &mut self.board.rng;
        let miles = load["distance"].as_u64()?;
        let fuel: u64 = rng.random_range(38..=52);
        let mut cents = 15_000 + rng.random_range(160 * miles..=240 * miles);
        while !prices.insert(cents + fuel * miles) {
            cents += 1;
        }
        let trailer = if rng.random_bool(CARELESS) {
            json!(EQUIPMENT.choose(rng)?)
        } else {
            load["equipment"].clone()
        };
        Some(json!({
            "linehaul": format!("{}.{:02}", cents / 100, cents % 100),
            "fuel": format!("0.{fuel}"),
            "transit": 4 + miles / 45 + rng.random_range(0..24),
            "trailer": trailer,
            "payload": 45_000,
            "available": load["pickup"],
        }))
    }

    /// The mean limit is a carrier's share of the loads, so about half of them run out of trucks.
    fn limit(&mut self, carrier: Party, moments: &[u64]) -> Option<()> {
        let rng = &mut self.board.rng;
        if self.plan.auctions == 0 || !rng.random_bool(LIMITED) {
            return Some(());
        }
        let share = self.plan.auctions / self.plan.carriers.max(1);
        let trucks = rng.random_range(0..=2 * u64::from(share) + 1);
        let fleet = json!({"trucks": trucks.min(u16::MAX.into())});
        let row = self.board.row(0, "fleet", carrier, &fleet)?;
        self.send(vec![row], moments)
    }

    /// Puts one party's rows into its first slots, at one of its moments.
    fn send(&mut self, rows: Vec<Row>, moments: &[u64]) -> Option<()> {
        let at_ms = *moments.choose(&mut self.board.rng)?;
        for (slot, row) in (0..=u8::MAX).zip(rows) {
            let row = Row {
                round: self.round,
                slot,
                at_ms,
                ..row
            };
            if self.board.rng.random_bool(self.plan.equivocate) {
                let mut other = row.clone();
                other.words.as_mut()?[0] ^= 1;
                self.rows.push(other);
            }
            self.rows.push(row);
        }
        Some(())
    }
}
