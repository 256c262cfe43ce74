//! Loads between real cities, and offers for them, for `examples/freight.bh`. The companies are made
//! up. A small board is for showing the page, and a whole market for benchmarks.

mod market;

pub(crate) use market::market;

use crate::{Listing, Row, Workload};
use bulkhead_language::{date, interface::Interface};
use bulkhead_primitives::{AuctionId, Party};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;

/// With latitude and longitude.
const CITIES: [(&str, f64, f64); 24] = [
    ("Atlanta, GA", 33.75, -84.39),
    ("Baltimore, MD", 39.29, -76.61),
    ("Charlotte, NC", 35.23, -80.84),
    ("Chicago, IL", 41.88, -87.63),
    ("Columbus, OH", 39.96, -83.00),
    ("Dallas, TX", 32.78, -96.80),
    ("Denver, CO", 39.74, -104.99),
    ("Detroit, MI", 42.33, -83.05),
    ("Harrisburg, PA", 40.27, -76.88),
    ("Houston, TX", 29.76, -95.37),
    ("Indianapolis, IN", 39.77, -86.16),
    ("Jacksonville, FL", 30.33, -81.66),
    ("Kansas City, MO", 39.10, -94.58),
    ("Laredo, TX", 27.53, -99.49),
    ("Los Angeles, CA", 34.05, -118.24),
    ("Louisville, KY", 38.25, -85.76),
    ("Memphis, TN", 35.15, -90.05),
    ("Minneapolis, MN", 44.98, -93.27),
    ("Nashville, TN", 36.16, -86.78),
    ("Newark, NJ", 40.74, -74.17),
    ("Norfolk, VA", 36.85, -76.29),
    ("Phoenix, AZ", 33.45, -112.07),
    ("Savannah, GA", 32.08, -81.09),
    ("St. Louis, MO", 38.63, -90.20),
];
const SHIPPERS: [&str; LoadBoard::MEMBERS as usize] = [
    "Alderwick Paper",
    "Brinemoor Foods",
    "Cindervale Steel",
    "Dunmarsh Mills",
    "Elmhollow Glass",
    "Fennwater Farms",
];
const CARRIERS: [&str; LoadBoard::MEMBERS as usize] = [
    "Gullwing Haulage",
    "Harrowgap Lines",
    "Ironfern Freight",
    "Junipass Trucking",
    "Kestrelrun Cargo",
    "Larkmile Express",
];
const EQUIPMENT: [&str; 5] = ["Van", "Van", "Van", "Reefer", "Flatbed"];
/// The chance that a carrier confirms or stands by, if the rule asks it to.
const RELIABILITY: f64 = 0.75;
const EARTH_RADIUS_MILES: f64 = 3959.0;
/// How much longer a road is than the great circle.
const DETOUR: f64 = 1.18;

pub struct LoadBoard<'a> {
    interface: &'a Interface,
    /// Posts nothing that is made up, so that its list holds only its own loads.
    user: Option<Party>,
    today: u64,
    /// The chance that one carrier makes an offer for one load.
    eagerness: f64,
    rng: StdRng,
}

impl<'a> LoadBoard<'a> {
    /// Of each family.
    pub const MEMBERS: u32 = 6;

    /// `None` if the rule does not take such loads. `today` is in days since 1970, and `bids` is the
    /// mean for a load, of which each carrier makes at most one.
    pub fn new(
        interface: &'a Interface,
        user: Party,
        today: u64,
        bids: u32,
        seed: u64,
    ) -> Option<Self> {
        let mut board = Self {
            interface,
            user: Some(user),
            today,
            eagerness: (f64::from(bids) / f64::from(Self::MEMBERS)).min(1.0),
            rng: StdRng::seed_from_u64(seed),
        };
        board.round(1)?;
        Some(board)
    }

    /// Each party's company.
    pub fn names(&self) -> BTreeMap<String, &'static str> {
        let mut names = BTreeMap::new();
        for (number, (shipper, carrier)) in SHIPPERS.into_iter().zip(CARRIERS).enumerate() {
            names.insert(format!("shipper-{number}"), shipper);
            names.insert(format!("carrier-{number}"), carrier);
        }
        names
    }

    /// So many loads, with their shippers' terms and the carriers' offers.
    pub fn round(&mut self, loads: u32) -> Option<Workload> {
        let interface = self.interface;
        let mut workload = Workload {
            interface: interface.clone(),
            members: vec![Self::MEMBERS; interface.roles.len()],
            rounds: 1,
            window_ms: vec![0; interface.stages.len()],
            auctions: Vec::new(),
            rows: Vec::new(),
        };
        let mut shippers = self.members("shipper")?;
        shippers.retain(|shipper| Some(*shipper) != self.user);
        for auction in 0..loads {
            let shipper = *shippers.choose(&mut self.rng)?;
            let parameters = self.draw_load(shipper)?;
            workload.rows.push(self.terms(auction, &parameters)?);
            workload.rows.extend(self.offers(auction, &parameters)?);
            workload.auctions.push(Listing {
                round: 0,
                auction,
                parameters,
            });
        }
        Some(workload)
    }

    /// The parameters of a new load.
    fn draw_load(&mut self, shipper: Party) -> Option<Vec<u64>> {
        let interface = self.interface;
        let [origin, destination] = CITIES.sample_array(&mut self.rng)?;
        let miles = road_miles(origin, destination);
        let load = json!({
            "shipper": interface.party_name(shipper),
            "origin": origin.0,
            "destination": destination.0,
            "distance": miles,
            "pickup": date::show(self.today + self.rng.random_range(1..=7)),
            "equipment": EQUIPMENT.choose(&mut self.rng)?,
            "weight": 500 * self.rng.random_range(16..=88),
        });
        interface
            .from_json(&interface.parameter_shape(), &load)
            .ok()
    }

    /// Its shipper's terms for any load.
    pub fn terms(&self, auction: AuctionId, parameters: &[u64]) -> Option<Row> {
        let load = self.load(parameters);
        let miles = load["distance"].as_u64()?;
        let shipper = self.interface.party_named(load["shipper"].as_str()?)?;
        let terms = json!({"reserve": 400 + 3 * miles, "max_transit": 16 + miles / 30});
        self.row(auction, "terms", shipper, &terms)
    }

    /// The carriers' offers for any load.
    pub fn offers(&mut self, auction: AuctionId, parameters: &[u64]) -> Option<Vec<Row>> {
        let load = self.load(parameters);
        let miles = load["distance"].as_u64()?;
        let mut rows = Vec::new();
        for carrier in self.members("carrier")? {
            if !self.rng.random_bool(self.eagerness) {
                continue;
            }
            let cents_a_mile = self.rng.random_range(160..=240);
            let offer = json!({
                "linehaul": 150 + miles * cents_a_mile / 100,
                "fuel": format!("0.{}", self.rng.random_range(38..=52)),
                "transit": u8::try_from(4 + miles / 45).unwrap_or(u8::MAX),
                "trailer": load["equipment"],
                "payload": 45_000,
                "available": load["pickup"],
            });
            rows.push(self.row(auction, "offers", carrier, &offer)?);
            if self.interface.input_named("confirm").is_ok() {
                let will_haul = json!(self.rng.random_bool(RELIABILITY));
                rows.extend(self.row(auction, "confirm", carrier, &will_haul));
            }
        }
        Some(rows)
    }

    fn load(&self, parameters: &[u64]) -> Json {
        self.interface
            .words_to_json(&self.interface.parameter_shape(), parameters)
    }

    fn members(&self, role: &str) -> Option<Vec<Party>> {
        let member = |number| self.interface.party_named(&format!("{role}-{number}"));
        (0..Self::MEMBERS).map(member).collect()
    }

    fn row(&self, auction: AuctionId, input: &str, party: Party, value: &Json) -> Option<Row> {
        let input = usize::from(self.interface.input_named(input).ok()?);
        let words = self
            .interface
            .from_json(&self.interface.inputs[input].shape, value)
            .ok()?;
        Some(Row {
            round: 0,
            auction,
            input,
            party,
            slot: 0,
            version: 1,
            at_ms: 0,
            words: Some(words.into()),
        })
    }
}

fn road_miles(from: (&str, f64, f64), to: (&str, f64, f64)) -> u64 {
    let from_latitude = from.1.to_radians();
    let to_latitude = to.1.to_radians();
    let longitudes = (from.2 - to.2).to_radians();
    let cosine = from_latitude.sin() * to_latitude.sin()
        + from_latitude.cos() * to_latitude.cos() * longitudes.cos();
    (cosine.acos() * EARTH_RADIUS_MILES * DETOUR) as u64
}
