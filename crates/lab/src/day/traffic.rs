//! A day of a spot market under `lane`, which follows from a seed alone. So every process knows what all parties do, and
//! what each auction must come to.

use bulkhead_primitives::{Digest, Party, SecretKey};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::Serialize;
use std::{f64::consts::PI, ops::Range, time::Duration};

// Region, of which the rest is a scale.
const BROKERS: f64 = 40.0;
const TRUCKERS: f64 = 8_760.0;
const SHIPPERS: f64 = 1_200.0;
const LANES: f64 = 2_720.0;
const LOADS_A_SECOND: f64 = 5_000.0 / 600.0;
const TRUCKERS_A_LANE: usize = 17;
const BROKERS_BIDS_A_LOAD: u32 = 170;

/// The part of a day that has no loads.
const NIGHT: f64 = 0.2;
const BURST: f64 = 5.0;
const SHORTEST_LANE_MILES: u16 = 80;
/// One load in so many has terms that no offer meets, and so runs in [`LASTING_RUNS`] rounds.
const LASTING_ODDS: u32 = 32;
const LASTING_RUNS: u64 = 3;
const WITHDRAWAL_ODDS: u32 = 20;

const CARRIER: u8 = 0;
const SHIPPER: u8 = 1;

/// The market and its day.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Shape {
    #[arg(long)]
    seed: u64,
    /// Of Region's parties and loads
    #[arg(long)]
    scale: f64,
    /// Further carriers, who never bid
    #[arg(long)]
    idle: u32,
    #[arg(long)]
    period_s: u64,
    /// How many rounds a day has
    #[arg(long)]
    day: u64,
    #[arg(long)]
    pub rounds: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It bids for every load.
    Broker,
    /// It bids for the loads on its lanes.
    Trucker,
    Shipper,
    Idle,
}

/// Two that are alike have the same terms and get the same offers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Load {
    pub shipper: Party,
    pub miles: u16,
}

#[derive(Clone, Copy, Serialize)]
pub struct Terms {
    pub reserve: u32,
    pub max_transit: u8,
}

#[derive(Clone, Copy, Serialize)]
pub struct Offer {
    linehaul: u32,
    fuel: u16,
    transit: u8,
}

pub struct Traffic {
    pub shape: Shape,
    brokers: u32,
    truckers: u32,
    shippers: u32,
    /// By lane.
    followers: Vec<Vec<Party>>,
}

fn carrier(number: u32) -> Party {
    Party {
        number,
        role: CARRIER,
    }
}

/// One of so many, the first far likelier than the last.
fn skewed(random: &mut StdRng, count: u32, skew: f64) -> u32 {
    (random.random::<f64>().powf(1.0 / (1.0 - skew)) * f64::from(count)) as u32
}

impl Shape {
    pub fn period(&self) -> Duration {
        Duration::from_secs(self.period_s)
    }

    pub fn random(&self, purpose: &impl Serialize) -> StdRng {
        StdRng::from_seed(Digest::of("a day's traffic", &(self.seed, purpose)).0)
    }

    pub fn key(&self, party: Party) -> SecretKey {
        SecretKey::generate(&mut self.random(&("key", party)))
    }

    fn scaled(&self, count: f64) -> u32 {
        ((count * self.scale).round() as u32).max(2)
    }

    /// A day begins with its night. Then the loads rise and fall, and come in a burst at noon.
    fn loads_in(&self, round: u64) -> usize {
        let hour = (round % self.day) as f64 / self.day as f64;
        if hour < NIGHT || round == 0 || round > self.rounds {
            return 0;
        }
        let mean = LOADS_A_SECOND * self.period_s as f64 * self.scale;
        let noon = (self.day as f64 * (1.0 + NIGHT) / 2.0) as u64;
        if round % self.day == noon {
            return (mean * BURST) as usize;
        }
        let wave = ((hour - NIGHT) / (1.0 - NIGHT) * PI).sin() * PI / 2.0;
        (mean * wave).ceil() as usize
    }
}

impl Traffic {
    pub fn new(shape: Shape) -> Self {
        let brokers = shape.scaled(BROKERS);
        let truckers = shape.scaled(TRUCKERS);
        let mut random = shape.random(&"followers");
        let followers_of_a_lane = |_| {
            let draw = |_| carrier(brokers + skewed(&mut random, truckers, 0.3));
            let mut followers = Vec::from_iter((0..TRUCKERS_A_LANE).map(draw));
            followers.sort_unstable();
            followers.dedup();
            followers
        };
        Self {
            followers: (0..shape.scaled(LANES)).map(followers_of_a_lane).collect(),
            shippers: shape.scaled(SHIPPERS),
            shape,
            brokers,
            truckers,
        }
    }

    pub fn parties(&self) -> Vec<(Party, Kind)> {
        let of_kind = |numbers: Range<u32>, role, kind| {
            numbers.map(move |number| (Party { number, role }, kind))
        };
        let busy = self.brokers + self.truckers;
        let all = of_kind(0..self.brokers, CARRIER, Kind::Broker)
            .chain(of_kind(self.brokers..busy, CARRIER, Kind::Trucker))
            .chain(of_kind(busy..busy + self.shape.idle, CARRIER, Kind::Idle))
            .chain(of_kind(0..self.shippers, SHIPPER, Kind::Shipper));
        all.collect()
    }

    /// In miles.
    pub fn lanes_of(&self, trucker: Party) -> Vec<u16> {
        let lanes = (SHORTEST_LANE_MILES..).zip(&self.followers);
        Vec::from_iter(
            lanes
                .filter(|(_, it)| it.contains(&trucker))
                .map(|(miles, _)| miles),
        )
    }

    /// Those whose first run is in this round.
    pub fn new_loads(&self, round: u64) -> Vec<Load> {
        let mut random = self.shape.random(&("loads", round));
        let load = |_| Load {
            shipper: Party {
                number: skewed(&mut random, self.shippers, 0.7),
                role: SHIPPER,
            },
            miles: SHORTEST_LANE_MILES + random.random_range(0..self.followers.len()) as u16,
        };
        (0..self.shape.loads_in(round)).map(load).collect()
    }

    /// In how many rounds it runs.
    pub fn runs_of(&self, load: Load) -> u64 {
        let is_lasting = self
            .shape
            .random(&("lasting", load))
            .random_ratio(1, LASTING_ODDS);
        if is_lasting { LASTING_RUNS } else { 1 }
    }

    pub fn listing(&self, round: u64) -> Vec<Load> {
        let of_age = |age| {
            let mut loads = self.new_loads(round - age);
            loads.retain(|it| self.runs_of(*it) > age);
            loads
        };
        (0..LASTING_RUNS.min(round)).flat_map(of_age).collect()
    }

    pub fn terms(&self, load: Load) -> Terms {
        let mut random = self.shape.random(&("terms", load));
        let reserve = u32::from(load.miles) * random.random_range(180..320);
        Terms {
            reserve: if self.runs_of(load) > 1 { 1 } else { reserve },
            max_transit: random.random_range(12..96),
        }
    }

    /// Those who make an offer for it.
    pub fn carriers(&self, load: Load) -> impl Iterator<Item = Party> {
        let followers = &self.followers[usize::from(load.miles - SHORTEST_LANE_MILES)];
        (0..self.brokers)
            .map(carrier)
            .chain(followers.iter().copied())
    }

    /// By slot. Prices are in whole dollars, so that some tie.
    pub fn offers(&self, round: u64, load: Load, carrier: Party) -> Vec<Offer> {
        let mut random = self.shape.random(&("offers", round, load, carrier));
        let mut count = 1;
        if carrier.number < self.brokers {
            let mean = BROKERS_BIDS_A_LOAD / BROKERS as u32;
            count = random.random_range(1..=2 * mean);
        }
        let offer = |_| Offer {
            linehaul: u32::from(load.miles) * random.random_range(150..400) / 100 * 100,
            fuel: random.random_range(0..3) * 25,
            transit: random.random_range(6..96),
        };
        (0..count).map(offer).collect()
    }

    /// Whether a carrier takes back all its offers of the round.
    pub fn withdraws(&self, round: u64, carrier: Party) -> bool {
        let mut random = self.shape.random(&("withdrawal", round, carrier));
        carrier.number >= self.brokers && random.random_ratio(1, WITHDRAWAL_ODDS)
    }

    /// What an offer asks in all. `None` if it is too slow for the load. With `benchmarks/day_results.py`, this is the
    /// rule once more, with nothing of the product's.
    pub fn price(&self, load: Load, offer: Offer) -> Option<u32> {
        let is_in_time = offer.transit <= self.terms(load).max_transit;
        is_in_time.then(|| offer.linehaul + u32::from(offer.fuel) * u32::from(load.miles))
    }
}
