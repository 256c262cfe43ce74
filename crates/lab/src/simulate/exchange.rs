//! One deployment in a simulation: its program, its bidders and what they will send.

use super::{
    loads::with_awards,
    scenario::{Size, pick},
};
use anyhow::Context;
use bulkhead_client::Admin;
use bulkhead_compiler::{Network, Options};
use bulkhead_engine::Engine;
use bulkhead_host::{Host, Rng};
use bulkhead_language::ir;
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{Committee, DeploymentId, Party, SecretKey, Window};
use bulkhead_protocol::{
    limits::{Pool, Quota},
    motion::{Bidder, Change, Program, Schedule},
};
use bulkhead_workload::{Arbitrary, Tidewater, Workload};
use rand::RngExt;
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

macro_rules! examples {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../../examples/", $name, ".bh")))),*]
    };
}

const TIDEWATER_RULES: &[(&str, &str)] = &examples!["lane", "capacity", "market", "tender"];
/// Between them they have stages, persistent state, random values and parties that are no family.
const OTHER_EXAMPLES: &[(&str, &str)] = &examples![
    "best_and_final",
    "budget",
    "lottery",
    "secret_winner",
    "viaduct/guessing_game",
    "viaduct/rochambeau",
    "viaduct/two_round_bidding"
];
const OTHER_EXAMPLES_FROM_SEED: u64 = 1_000;
/// Three seeds in four then take one of these, and its parties post auctions.
const POSTINGS_FROM_SEED: u64 = 8_000_000;
/// From here on, most postings come with terms.
const TERMS_FROM_SEED: u64 = 8_001_000;
/// From here on, loads have several runs, and their references last from round to round.
const LASTING_LOADS_FROM_SEED: u64 = 200_000_000;
const POSTED_RULES: &[(&str, &str)] = &[
    TIDEWATER_RULES[0],
    ("posted_total", include_str!("posted_total.bh")),
];
/// Two seeds in three then take a rule with groups of auctions, and small quotas.
const GROUPS_FROM_SEED: u64 = 8_400_000;
/// With these, the parties of a rule without groups have next to no quota, and borrow the rest.
const BORROWING_SEEDS: std::ops::Range<u64> = 46_000_000..47_000_000;
/// With these, loads are offered to networks, and carriers are suspended.
const BARRING_SEEDS: std::ops::Range<u64> = 690_000_000..691_000_000;
const GROUP_RULES: &[(&str, &str)] = &examples!["fleet", "packages", "shipper_budget"];
const POSTED_GROUP_RULES: &[(&str, &str)] = &[
    examples!["freight"][0],
    ("posted_groups", include_str!("posted_groups.bh")),
];
/// Two seeds in three then compile for a slow network, which brings wide gates, folded vectors and
/// longer timers. The simulated links follow the weather, whatever is declared.
const NETWORKS_FROM_SEED: u64 = 1_000_000;
pub const SLOW_NETWORKS: [Network; 4] = [
    Network {
        round_trip_micros: 60_000,
        megabits_per_second: 1_000,
    },
    Network {
        round_trip_micros: 60_000,
        megabits_per_second: 10_000,
    },
    Network {
        round_trip_micros: 20_000,
        megabits_per_second: 100,
    },
    Network {
        round_trip_micros: 300_000,
        megabits_per_second: 1_000,
    },
];

pub struct Exchange {
    pub id: DeploymentId,
    pub program: Program,
    pub engine: Engine,
    /// The program as it was written, for the oracle. The compiler has had no hand in it.
    pub central: ir::Program,
    pub workload: Workload,
    pub keys: BTreeMap<Party, SecretKey>,
    /// From one close to the next.
    pub period: Duration,
    /// Of every party.
    pub quota: Quota,
    /// Whether parties post auctions besides those of the workload, and bid in them.
    pub is_posted_to: bool,
    /// Whether posters send their own inputs with their postings.
    pub has_terms: bool,
    /// Whether the first poster's first request posts a load and cancels it, and posts another with terms. Else both come by chance.
    pub is_sure_to_cancel: bool,
    /// Whether loads may have several runs, and are replaced and cancelled in later rounds.
    pub has_lasting_loads: bool,
    /// Whether posters keep networks, and a registrar suspends carriers.
    pub has_bars: bool,
}

impl Exchange {
    /// No workload comes near it.
    pub const AMPLE_QUOTA: Quota = Quota {
        bids: 16_000,
        sheets: 4_000,
        slots: 256,
        postings: 1_000,
        borrows: false,
        is_default: false,
    };

    pub fn draw(
        id: DeploymentId,
        committee: Committee,
        size: Size,
        seed: u64,
        random: &mut Rng,
    ) -> anyhow::Result<Self> {
        let is_other = size == Size::Small && seed >= OTHER_EXAMPLES_FROM_SEED && random.random();
        let is_posted_to =
            size == Size::Small && seed >= POSTINGS_FROM_SEED && random.random_ratio(3, 4);
        let has_groups =
            size == Size::Small && seed >= GROUPS_FROM_SEED && random.random_ratio(2, 3);
        let has_bars = size == Size::Small && BARRING_SEEDS.contains(&seed);
        let (is_posted_to, has_groups) = (is_posted_to || has_bars, has_groups || has_bars);
        let examples = if has_bars {
            &[("invited", super::INVITED)]
        } else if has_groups && is_posted_to {
            POSTED_GROUP_RULES
        } else if has_groups {
            GROUP_RULES
        } else if is_posted_to {
            POSTED_RULES
        } else if is_other {
            OTHER_EXAMPLES
        } else {
            TIDEWATER_RULES
        };
        let (path, source) = pick(examples, random);
        let name = path.trim_start_matches("viaduct/");
        let declare = |committee: Committee| {
            format!(
                "committee {} tolerating {}",
                committee.size(),
                committee.faults()
            )
        };
        let mut source = source.to_owned();
        let has_lasting_loads = is_posted_to && seed >= LASTING_LOADS_FROM_SEED;
        if has_lasting_loads && random.random_ratio(5, 6) {
            source = with_awards(&source);
        }
        for other in [Committee::Four, Committee::Seven] {
            source = source.replace(&declare(other), &declare(committee));
        }
        let mut options = Options::default();
        if seed >= NETWORKS_FROM_SEED && random.random_ratio(2, 3) {
            options.network = pick(&SLOW_NETWORKS, random);
        }
        let Ok(compiled) = bulkhead_compiler::compile(&source, options) else {
            anyhow::bail!("{name} does not compile");
        };
        let engine = Engine::new(Arc::new(compiled));
        let streams = random.random_range(1..=2);
        let doublings = random.random_range(0..=3);
        let layout = TripleLayout::new(streams, doublings).context("no such layout")?;
        let shards = pick(&[1, 1, 2, 3], random);
        let mut program = bulkhead_deployment::describe(
            &format!("{name}-{id}"),
            &source,
            &engine,
            shards,
            layout,
        );
        let central = bulkhead_language::lower(&source)
            .ok()
            .context("an example does not compile")?;
        let workload = draw_workload(&central, size, has_lasting_loads, random)?;
        let keys = workload
            .parties()
            .map(|party| (party, SecretKey::generate(random)))
            .collect();
        let period = Duration::from_millis(random.random_range(2_000..8_000));
        let mut quota = Self::AMPLE_QUOTA;
        if has_groups {
            // Honest bidders often meet the smallest, and cheaters can pass the largest.
            quota.bids = pick(&[10, 30, 60], random);
            quota.postings = pick(&[3, 5], random);
            program.capacity.auctions = 100;
            // With a capacity, operators check for room, and one worker may serve six shards.
            program.auction_bytes = program.batch_bytes;
        } else if BORROWING_SEEDS.contains(&seed) {
            quota = Quota {
                bids: 2,
                sheets: 1,
                slots: 1,
                postings: 1,
                borrows: true,
                is_default: false,
            };
            program.capacity.pool = Pool {
                bids: 1 << 20,
                sheets: 1 << 16,
                slots: 1 << 16,
                postings: 1 << 12,
            };
            program.auction_bytes = program.batch_bytes;
            program.max_auction_bids = None;
        }
        let mut exchange = Self {
            id,
            program,
            engine,
            central,
            workload,
            keys,
            period,
            quota,
            is_posted_to,
            has_terms: seed >= TERMS_FROM_SEED,
            is_sure_to_cancel: false,
            has_lasting_loads,
            has_bars,
        };
        if is_posted_to && random.random() {
            exchange.list_only_the_first_round();
        }
        Ok(exchange)
    }

    /// No administrator then has a part in any later round.
    pub fn list_only_the_first_round(&mut self) {
        self.workload.auctions.retain(|listing| listing.round == 0);
        self.workload.rows.retain(|row| row.round == 0);
    }

    /// Those that the workload covers. The cluster goes on with empty ones after them.
    pub fn windows(&self) -> impl Iterator<Item = Window> + Clone + use<> {
        let stages = self.program.form.stages;
        let rounds = self.workload.rounds;
        std::iter::successors(Some(Window::first(self.id)), move |window| {
            Some(window.next(stages))
        })
        .take_while(move |window| window.round < rounds)
    }

    /// Deploys the program, admits the bidders and lists every round's auctions. No window closes
    /// yet.
    pub async fn deploy(&self, admin: &Admin) -> anyhow::Result<()> {
        let deployment = self.id;
        let program = Box::new(self.program.clone());
        let schedule = Schedule::BY_HAND;
        admin.change(Change::Deploy { program, schedule }).await?;
        let bidder = |(party, key): (&Party, &SecretKey)| Bidder {
            party: *party,
            key: key.public().clone(),
            quota: self.quota,
        };
        let admission = Change::Admit {
            deployment,
            bidders: self.keys.iter().map(bidder).collect(),
        };
        let is_listed =
            |round: &u64| !self.is_posted_to || !self.workload.listings(*round).is_empty();
        let listings = (0..self.workload.rounds).filter(is_listed).map(|round| {
            let parameters = self
                .workload
                .listings(round)
                .iter()
                .map(|it| it.parameters.clone())
                .collect();
            Change::List {
                deployment,
                round,
                first: 0,
                parameters,
            }
        });
        let changes = listings.chain([admission]);
        futures::future::try_join_all(changes.map(|change| admin.change(change))).await?;
        // The checks read every result and the record with the first party's key.
        if let Some(key) = self.keys.values().next() {
            admin.name_auditor(key.public()).await?;
        }
        Ok(())
    }

    /// Sets the windows closing by the clock.
    pub async fn open(&self, admin: &Admin, host: &Host) -> anyhow::Result<Schedule> {
        let schedule = Schedule {
            round: 0,
            close: host.wall_clock() + self.period + Duration::from_secs(1),
            period: self.period,
        };
        let change = Change::Reschedule {
            deployment: self.id,
            schedule,
        };
        admin.change(change).await?;
        Ok(schedule)
    }
}

fn draw_workload(
    central: &ir::Program,
    size: Size,
    is_long: bool,
    random: &mut Rng,
) -> anyhow::Result<Workload> {
    let seed = random.random();
    let equivocate = pick(&[0.0, 0.0, 0.05], random);
    Ok(match size {
        Size::Small => Arbitrary {
            rounds: pick(&[3, 3, 3, 4, 7], random) + if is_long { 4 } else { 0 },
            auctions: random.random_range(1..=6),
            members: random.random_range(2..=3),
            equivocate,
            seed,
            ..Arbitrary::default()
        }
        .generate(&central.interface),
        Size::AllBidders => Tidewater {
            rounds: 3,
            auctions: 600,
            bids: 6,
            equivocate: equivocate / 10.0,
            seed,
            ..Tidewater::default()
        }
        .generate(&central.interface)?,
    })
}

impl fmt::Display for Exchange {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            program: Program { name, shards, .. },
            workload,
            keys,
            period,
            ..
        } = self;
        let rounds = workload.rounds;
        let bids = workload.rows.len();
        let bidders = keys.len();
        let Network {
            round_trip_micros,
            megabits_per_second,
        } = self.engine.program().options.network;
        write!(
            f,
            "{name}, for {round_trip_micros} µs and {megabits_per_second} Mbit/s: {rounds} rounds of {period:?} a stage, {shards} shards, {bids} bids from {bidders} bidders"
        )
    }
}
