//! What a seed stands for: a cluster, the programs that it runs, and the kinds of trouble that it
//! meets.
//!
//! Each seed turns on only some kinds of fault. With all of them at once, the common ones would
//! hide the states that only the rare ones reach.
//!
//! A seed that has failed is kept as a test, so a seed must go on standing for the same scenario.
//! Whatever is added to the draw therefore names the first seed that may have it, beyond any that
//! has been kept.

use super::{exchange::Exchange, faults::Fault};
use crate::{
    cheaters::{Cheat, bidders::Trick},
    intercept::Meddler,
};
use bulkhead_host::Rng;
use bulkhead_primitives::{Committee, DeploymentId, OperatorId, Party};
use bulkhead_protocol::operator::Policy;
use bulkhead_simulator::LinkConditions;
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

/// From this seed on, the odd ones charge for work.
const CHARGING_FIRST_SEED: u64 = 3_000_000;
/// From this seed on, an operator with several workers keeps one as a spare.
const SPARES_FIRST_SEED: u64 = 9_700_000;
/// No lower seed has floors or plans.
const SERIES_FIRST_SEED: u64 = 230_000_000;
/// These have no spares and no change of the shards, so that tests which name them keep their runs.
const FIXED_SHARDS_SEEDS: std::ops::Range<u64> = 30_000_000..46_000_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Size {
    /// A handful of bidders and auctions, of any example program.
    Small,
    /// Tidewater's 40 carriers and 600 shippers, and seven operators.
    AllBidders,
}

pub struct Scenario {
    pub committee: Committee,
    /// Of each operator.
    pub workers: u16,
    pub policy: Policy,
    pub exchanges: Vec<Arc<Exchange>>,
    pub cheats: BTreeMap<OperatorId, Vec<Cheat>>,
    pub rogues: BTreeMap<(DeploymentId, Party), Trick>,
    /// Whether bidders send just the workload's versions, halfway through each window, and never
    /// race the close.
    pub punctual: bool,
    /// Whether every bidder, even a punctual one, leaves versions to its client, which must reserve them.
    pub all_reserve: bool,
    /// Whether the bidders that leave versions to their clients also send floors and plans.
    pub has_series: bool,
    /// Whether a script sets clocks wrong, so that the checks must not go by them.
    pub sets_clocks: bool,
    /// Each makes one more meddler for every process, for a test that wants to listen or to
    /// interfere.
    pub meddlers: Vec<Box<dyn Fn() -> Box<dyn Meddler>>>,
    /// An operator whose processes may end with an error, since a test damages their disks.
    pub may_stop: Option<OperatorId>,
    /// Whether a test retires keys. Only then may a node stop for that reason.
    pub retires_keys: bool,
    pub weather: LinkConditions,
    pub flush_time_max: Duration,
    /// Whether honest nodes' work takes virtual time. Cheaters' never does: they may have any
    /// number of machines.
    pub charges_for_work: bool,
    pub faults: Vec<Fault>,
    /// The mean time between the starts of two faults.
    pub fault_gap: Duration,
    /// Whether faults start before the ceremony, or only once the programs are deployed.
    pub troubled_founding: bool,
    /// See [`Self::under_default_policy`].
    pub has_administrators: bool,
    /// About half of the restarts leave the machine up, and with it the node's witness.
    pub has_kills: bool,
    /// Whether workers move windows to cold stores, as early as they may.
    pub has_cold_stores: bool,
}

impl Scenario {
    pub fn draw(seed: u64, size: Size) -> anyhow::Result<Self> {
        let random = &mut Rng::seed_from_u64(!seed);
        let seven = size == Size::AllBidders || random.random_bool(0.6);
        let committee = if seven {
            Committee::Seven
        } else {
            Committee::Four
        };
        let exchanges = if size == Size::Small && random.random_bool(0.15) {
            2
        } else {
            1
        };
        let exchange = |id| Exchange::draw(id, committee, size, seed, random).map(Arc::new);
        // The fields are drawn in the order in which they are written. To move one would change
        // what every seed stands for.
        let exchanges = (0..exchanges).map(exchange).collect::<Result<_, _>>()?;
        let workers = pick(&[1, 1, 2, 3], random);
        let has_administrators = random.random_bool(0.7);
        let mut scenario = Self {
            committee,
            exchanges,
            workers,
            policy: Policy {
                grace_ms: pick(&[500, 5_000], random),
                cold: random.random_bool(0.3),
                worker_lost_ms: pick(&[3_000, 10_000], random),
                epoch_s: pick(&[4, 10, 86_400], random),
                // It follows from the seed without a draw, for the same reason.
                checkpoint_rounds: [1, 1, 2, 32][(seed % 4) as usize].try_into()?,
                spares: (seed >= SPARES_FIRST_SEED && !FIXED_SHARDS_SEEDS.contains(&seed)).into(),
                ..Policy::default()
            },
            cheats: draw_cheats(committee, seed, random),
            weather: if random.random_bool(0.4) {
                LinkConditions::CALM
            } else {
                draw_weather(0.02, random)
            },
            flush_time_max: Duration::from_millis(pick(&[1, 5, 50], random)),
            faults: Fault::ALL
                .into_iter()
                .filter(|fault| *fault != Fault::Resharding || !FIXED_SHARDS_SEEDS.contains(&seed))
                .filter(|fault| seed >= fault.first_seed() && random.random())
                .collect(),
            fault_gap: Duration::from_millis(pick(&[300, 1_000, 3_000], random)),
            troubled_founding: random.random_bool(0.25),
            rogues: BTreeMap::new(),
            punctual: false,
            all_reserve: false,
            has_series: seed >= SERIES_FIRST_SEED,
            sets_clocks: false,
            charges_for_work: false,
            meddlers: Vec::new(),
            may_stop: None,
            retires_keys: false,
            has_administrators,
            has_kills: false,
            has_cold_stores: seed % 2 == 1,
        };
        if seed >= Trick::FIRST_SEED && random.random() {
            scenario.rogues = draw_rogues(&scenario.exchanges, random);
        }
        for exchange in &scenario.exchanges {
            if exchange.engine.has_groups() && random.random() {
                let count = random.random_range(1..=3);
                for party in exchange.keys.keys().sample(random, count) {
                    let rogue = (exchange.id, *party);
                    scenario.rogues.insert(rogue, Trick::Overdraw);
                }
            }
        }
        for exchange in scenario.exchanges.iter().filter(|_| scenario.has_series) {
            for party in exchange.keys.keys().sample(random, 2) {
                let rogue = scenario.rogues.entry((exchange.id, *party));
                rogue.or_insert(Trick::ReplaceUnevenly);
            }
        }
        for exchange in scenario.exchanges.iter().filter(|it| it.has_bars) {
            let last = exchange.carriers().pop();
            scenario
                .rogues
                .extend(last.map(|it| ((exchange.id, it), Trick::Gatecrash)));
        }
        scenario.charges_for_work = seed >= CHARGING_FIRST_SEED && seed % 2 == 1;
        Ok(scenario)
    }

    /// The same with any number of restarts. About half of those
    /// are kills, which must need nobody. An administrator gives its word when asked, but only
    /// after a reboot with a whole disk.
    pub fn under_default_policy(mut self) -> Self {
        self.has_kills = true;
        self.has_administrators = true;
        self
    }
}

pub fn pick<T: Copy>(choices: &[T], random: &mut Rng) -> T {
    choices[random.random_range(0..choices.len())]
}

/// Every order of magnitude in the range is as likely as any other.
pub fn some_millis(least: u32, most: u32, random: &mut Rng) -> Duration {
    let doublings = random.random_range(least.ilog2()..=most.ilog2());
    let micros = random.random_range(1_000 << doublings..2_000 << doublings);
    Duration::from_micros(u64::clamp(
        micros,
        u64::from(least) * 1_000,
        u64::from(most) * 1_000,
    ))
}

/// Weather in which each mishap befalls no frame, or up to this share of them.
pub fn draw_weather(share_max: f64, random: &mut Rng) -> LinkConditions {
    let mut share = |most: f64| {
        if random.random() {
            random.random_range(0.0..most)
        } else {
            0.0
        }
    };
    LinkConditions {
        loss: share(share_max),
        repeat: share(share_max),
        straggle: share(share_max),
        reset: share(share_max / 10.0),
        straggle_max: some_millis(10, 4_000, random),
        delay: LinkConditions::CALM.delay.start..some_millis(1, 40, random),
    }
}

fn draw_cheats(
    committee: Committee,
    seed: u64,
    random: &mut Rng,
) -> BTreeMap<OperatorId, Vec<Cheat>> {
    let count = if random.random() {
        0
    } else {
        random.random_range(1..=committee.faults())
    };
    let cheaters = committee.operators().sample(random, count);
    let known: Vec<_> = Cheat::ALL
        .iter()
        .copied()
        .filter(|cheat| seed >= cheat.first_seed())
        .collect();
    let mut cheats = || {
        let count = random.random_range(1..=2);
        known.sample(random, count).copied().collect()
    };
    cheaters
        .into_iter()
        .map(|operator| (operator, cheats()))
        .collect()
}

fn draw_rogues(
    exchanges: &[Arc<Exchange>],
    random: &mut Rng,
) -> BTreeMap<(DeploymentId, Party), Trick> {
    let parties = exchanges
        .iter()
        .flat_map(|exchange| exchange.keys.keys().map(|party| (exchange.id, *party)));
    let count = random.random_range(1..=3);
    parties
        .sample(random, count)
        .into_iter()
        .map(|party| (party, pick(&Trick::ALL, random)))
        .collect()
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            committee,
            workers,
            policy,
            weather,
            faults,
            fault_gap,
            ..
        } = self;
        writeln!(
            f,
            "{} operators of {workers} workers; {policy:?}",
            committee.size()
        )?;
        for exchange in &self.exchanges {
            writeln!(f, "{exchange}")?;
        }
        for (operator, cheats) in &self.cheats {
            writeln!(f, "{operator} cheats: {cheats:?}")?;
        }
        for ((_, party), trick) in &self.rogues {
            writeln!(f, "{party:?} cheats: {trick:?}")?;
        }
        write!(
            f,
            "{weather:?}\nabout every {fault_gap:?}, one of {faults:?}"
        )
    }
}
