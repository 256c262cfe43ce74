//! `bulkhead-lab day`: some of the parties of `benchmarks/day.py`, which plays a market in short rounds.

mod party;
mod traffic;

use crate::run::at_a_distance;
use anyhow::{Context, Result};
use bulkhead_client::{Client, Config, Observer};
use bulkhead_devnet::departures::{Departures, Unsaved};
use bulkhead_host::{Runtime, Threads, raise_open_file_limit};
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_protocol::genesis::Cluster;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use party::{Day, Player};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use traffic::{Kind, Shape, Traffic};

const STARTING_AT_ONCE: usize = 32;
/// A result that has not come so long after the last close is taken for missing.
const PATIENCE: Duration = Duration::from_secs(60);

/// Plays some parties of a day of short rounds, for `benchmarks/day.py`
///
/// It prints `ready` once they are connected, and begins on a line of its input. From then on it prints lines of JSON,
/// which add up to the figures of each round.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    shape: Shape,
    /// The cluster's folder. Without it, this prints rows for `admin admit --file`: the brokers', an empty one, and the rest
    #[arg(long)]
    site: Option<PathBuf>,
    /// For the parties' own folders [default: `parties` in the cluster's]
    #[arg(long)]
    disks: Option<PathBuf>,
    /// It plays every so manyth party
    #[arg(long, default_value_t = 1)]
    slices: usize,
    /// And begins with this one
    #[arg(long, default_value_t = 0)]
    slice: usize,
    #[arg(long, default_value_t = 0)]
    rtt_ms: u64,
    /// Have every party read every round, as a baseline
    // It gains a measure of what dozing saves. It is off because agents doze. Turn it on to measure a market
    // whose parties all keep a page open (journal 3122).
    #[arg(long)]
    awake: bool,
}

/// What has happened in one round since the last line about it.
#[derive(Default, Serialize)]
struct Tally {
    round: u64,
    loads: usize,
    /// How many results these parties would get, if every sheet of the script were saved.
    planned: usize,
    /// How many they are owed for the sheets that were saved.
    owed: usize,
    /// How many of those they got.
    heard: usize,
    /// Each carrier's lowest saved price in an auction, as (auction, carrier, price).
    quotes: Vec<(AuctionId, String, u32)>,
    results: Vec<Heard>,
    /// How many parties have read it.
    woken: usize,
    rows: usize,
    unsaved: Vec<Unsaved>,
    /// From when each sheet was due until it left its client.
    departure_ms: Vec<u32>,
    /// From the close of the round before.
    listing_ms: Vec<u32>,
    /// From when each sheet was due.
    receipt_ms: Vec<u32>,
    /// From its close.
    result_ms: Vec<u32>,
}

/// An auction's result, as one party has read it.
#[derive(Serialize)]
struct Heard {
    auction: AuctionId,
    reserve: u32,
    /// False after an abort.
    has_outputs: bool,
    winner: Option<String>,
    /// Whether the party is its shipper or its winner.
    may_know_price: bool,
    price: Option<u64>,
}

#[derive(Default)]
struct Tallies(Mutex<BTreeMap<u64, Tally>>);

impl Tallies {
    fn note(&self, round: u64, change: impl FnOnce(&mut Tally)) {
        change(self.0.lock().entry(round).or_insert_with(|| Tally {
            round,
            ..Tally::default()
        }));
    }

    /// Gives how many more results these lines owe than they have heard, up to that round.
    fn print(&self, last_round: u64) -> Result<isize> {
        let tallies = mem::take(&mut *self.0.lock());
        for tally in tallies.values() {
            println!("{}", serde_json::to_string(tally)?);
        }
        let counted = tallies.range(..=last_round).map(|(_, tally)| tally);
        Ok(counted.map(|it| it.owed as isize - it.heard as isize).sum())
    }
}

fn name_of(party: Party, kind: Kind) -> String {
    let role = if kind == Kind::Shipper {
        "shipper"
    } else {
        "carrier"
    };
    format!("{role}-{}", party.number)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let shape = arguments.shape;
    let traffic = Traffic::new(shape);
    let Some(site) = &arguments.site else {
        let row =
            |(party, kind)| format!("{},{}\n", name_of(party, kind), shape.key(party).public());
        let (brokers, others): (Vec<_>, _) =
            (traffic.parties().into_iter()).partition(|(_, kind)| *kind == Kind::Broker);
        let rows = [brokers, others].map(|parties| String::from_iter(parties.into_iter().map(row)));
        print!("{}", rows.join("\n"));
        return Ok(());
    };
    let parties = traffic.parties().into_iter().skip(arguments.slice);
    let parties = Vec::from_iter(parties.step_by(arguments.slices));
    let cluster: Cluster = bulkhead::files::read_toml(&site.join("cluster.toml"))?;
    raise_open_file_limit();
    let runtime = Runtime::new(Threads { light: 2, heavy: 2 })?;
    let disks = (arguments.disks.clone()).unwrap_or_else(|| site.join("parties"));
    // Sheets have ids of their own, so one serves every party.
    let departures = Departures::default();
    let observer: Observer = {
        let departures = departures.clone();
        let clock = runtime.host_without_disk();
        Arc::new(move |_, event| departures.note(&event, || clock.wall_clock()))
    };
    let start = |(party, kind), engine| {
        let config = Config {
            engine,
            observer: Some(observer.clone()),
            keep_rounds: 1,
            ..Config::new(cluster.clone(), "lane".into(), shape.key(party))
        };
        let host = runtime.host(disks.join(name_of(party, kind)));
        Client::start(
            at_a_distance(host, Duration::from_millis(arguments.rtt_ms) / 2),
            config,
        )
    };
    let clients = runtime.block_on(async {
        let first = start(*parties.first().context("the slice is empty")?, None).await?;
        let starting =
            stream::iter(&parties[1..]).map(|it| start(*it, Some(first.engine().clone())));
        let mut clients: Vec<Client> = starting.buffered(STARTING_AT_ONCE).try_collect().await?;
        clients.insert(0, first);
        let preparing = stream::iter(&clients).map(Client::prepare_now);
        preparing.buffered(STARTING_AT_ONCE).count().await;
        anyhow::Ok(clients)
    })?;
    println!("ready");
    std::io::stdin().read_line(&mut String::new())?;

    runtime.block_on(async {
        let own = BTreeSet::from_iter(parties.iter().map(|(party, _)| *party));
        let mut new_loads = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for round in 1..=shape.rounds {
            for load in traffic
                .new_loads(round)
                .into_iter()
                .filter(|it| own.contains(&it.shipper))
            {
                new_loads
                    .entry(load.shipper)
                    .or_default()
                    .entry(round)
                    .or_default()
                    .push(load);
            }
        }
        let day = Arc::new(Day {
            host: runtime.host_without_disk(),
            schedule: clients[0].calendar().await.schedule(),
            dozes: !arguments.awake,
            tallies: Tallies::default(),
            departures,
            traffic,
            new_loads,
        });
        let play = |(client, (_, kind)): (Client, &(Party, Kind))| {
            let player = Player {
                day: day.clone(),
                client,
                kind: *kind,
            };
            day.host.spawn(player.play())
        };
        let playing = try_join_all(clients.into_iter().zip(&parties).map(play));
        tokio::select! {
            biased;
            outcome = playing => outcome.map(drop),
            outcome = report(&day, &own) => outcome,
        }
    })
}

/// Ends a period after the last close, or later if results are still owed.
async fn report(day: &Day, own: &BTreeSet<Party>) -> Result<()> {
    let Day { traffic, host, .. } = day;
    let last_round = traffic.shape.rounds;
    let mut unheard = 0;
    for round in 1..=last_round {
        let listing = traffic.listing(round);
        let parties = listing
            .iter()
            .flat_map(|it| traffic.carriers(*it).chain([it.shipper]));
        let planned = parties.filter(|it| own.contains(it)).count();
        let loads = listing
            .iter()
            .filter(|it| own.contains(&it.shipper))
            .count();
        day.tallies
            .note(round, |it| (it.planned, it.loads) = (planned, loads));
        host.sleep_until_wall_clock(day.close_of(round) + traffic.shape.period() / 2)
            .await;
        unheard += day.tallies.print(last_round)?;
    }
    loop {
        host.sleep(traffic.shape.period() / 2).await;
        unheard += day.tallies.print(last_round)?;
        if unheard <= 0 || host.wall_clock() > day.close_of(last_round) + PATIENCE {
            return Ok(());
        }
    }
}
