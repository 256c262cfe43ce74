//! Times layers of ANDs among seven operators, over TLS on loopback, each with threads of its own.
//!
//!     cargo run --release -p bulkhead-mpc-net --example round -- --help

use bulkhead_host::{Event, Host, Limits, LinkKind, Mesh, Runtime, Task, Threads};
use bulkhead_mpc_core::{Evidence, MpcBackend, PadCache, Seeds, TripleLayout};
use bulkhead_mpc_net::{Computation, Config, FRAME_BYTES_MAX, Network, Sink, Stream};
use bulkhead_primitives::{Committee, Digest, OperatorId, Roster, SecretKey, Window, codec};
use bytes::Bytes;
use clap::Parser;
use futures::future::join_all;
use parking_lot::RwLock;
use std::{
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LIMITS: Limits = Limits {
    kind: LinkKind::Mpc,
    frame_bytes: FRAME_BYTES_MAX + 16,
    queue_bytes: 64 << 20,
};

#[derive(Parser)]
struct Arguments {
    /// Millions of ANDs in a round.
    #[arg(long, default_value_t = 60)]
    millions: u64,
    #[arg(long, default_value_t = 200)]
    layers: u64,
    #[arg(long, default_value_t = 4)]
    streams: u8,
    #[arg(long, default_value_t = 8)]
    block_doublings: u8,
    /// How many operators never start.
    #[arg(long, default_value_t = 0)]
    dead: usize,
    /// Make no triples ahead.
    #[arg(long)]
    cold: bool,
    /// The rate that is declared, in Mbit/s. Below 10,000 vectors are folded. It slows no link.
    #[arg(long, default_value_t = 10_000)]
    declared_rate: u64,
    /// Each operator's heavy threads.
    #[arg(long, default_value_t = 4)]
    heavy: usize,
    #[arg(long, default_value_t = 2)]
    light: usize,
    #[arg(long, default_value_t = 7)]
    rounds: u64,
}

type Current = Arc<RwLock<Option<(u64, Arc<Computation>)>>>;

struct Operator {
    host: Host,
    key: SecretKey,
    seeds: Arc<Seeds>,
    mesh: Mesh,
    address: String,
    current: Current,
    _tasks: [Task; 2],
}

struct Outlet(Mesh);

impl Sink for Outlet {
    fn send(&self, to: OperatorId, frame: Bytes) {
        self.0.send(to, frame);
    }

    fn accuse(&self, evidence: Evidence) {
        panic!("{} is honest", evidence.accused());
    }
}

impl Operator {
    async fn start(
        host: Host,
        key: SecretKey,
        seeds: Seeds,
        roster: Roster,
    ) -> std::io::Result<Self> {
        let mut listener = host.listen("127.0.0.1:0", &key).await?;
        let ((mesh, mut inbox), address) =
            (Mesh::new(&host, &key, LIMITS, None), listener.address());
        let (adopter, current) = (mesh.clone(), Current::default());
        let accept = host.spawn(async move {
            loop {
                let link = listener.accept().await.admit(LIMITS);
                if let Some(peer) = roster.operator(&link.peer) {
                    adopter.adopt(peer, link)
                }
            }
        });
        let receiver = current.clone();
        let deliver = host.spawn(async move {
            loop {
                if let (from, Event::Frame(frame)) = inbox.recv().await
                    && let Some((round, computation)) = &*receiver.read()
                    && codec::decode(&frame[..8]) == Ok(round.to_le_bytes())
                {
                    computation.deliver(from, frame.slice(8..));
                }
            }
        });
        Ok(Self {
            host,
            key,
            seeds: Arc::new(seeds),
            mesh,
            address,
            current,
            _tasks: [accept, deliver],
        })
    }

    fn begin(
        &self,
        roster: &Roster,
        shape: TripleLayout,
        network: Network,
        round: u64,
    ) -> Arc<Computation> {
        let window = Window {
            round,
            ..Window::first(0)
        };
        let config = Config {
            host: self.host.clone(),
            roster: roster.clone().into(),
            key: self.key.clone(),
            seeds: self.seeds.clone(),
            window_seeds: self.seeds.clone(),
            shard: window.shard(0),
            serial: Default::default(),
            shape,
            cursor: bulkhead_mpc_core::StockCursor::founding(window),
            products_max: u64::MAX,
            network,
            prefix: Bytes::copy_from_slice(&round.to_le_bytes()),
            spool: bulkhead_host::Spool::in_memory(),
        };
        let computation = Arc::new(Computation::start(config, None, Outlet(self.mesh.clone())));
        *self.current.write() = Some((round, computation.clone()));
        computation
    }
}

/// x AND y AND y AND ... is x AND y, which is checked at the end.
async fn circuit(mut stream: Stream, layers: u64, words: usize) {
    let first = stream.random(&Digest([0; 32]), words);
    let y = stream.random(&Digest([1; 32]), words);
    let mut x = first.clone();
    for _ in 0..layers {
        x = stream.and(x, &y).await;
    }
    let ends = |plane: usize| {
        [&first, &y, &x]
            .map(|shares| shares.planes[plane][words - 1])
            .to_vec()
    };
    let opened = stream
        .open(&bulkhead_mpc_core::Shares {
            planes: std::array::from_fn(ends),
        })
        .await;
    assert_eq!(opened[0] & opened[1], opened[2]);
}

/// Wall time, and the CPU time and bytes of one operator on average.
struct Meter<'a> {
    operators: &'a [Operator],
    start: (Instant, f64, u64),
}

impl<'a> Meter<'a> {
    fn start(operators: &'a [Operator]) -> Self {
        let threads = std::fs::read_dir("/proc/self/task")
            .into_iter()
            .flatten()
            .flatten();
        let nanos = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("schedstat"))
                .ok()?
                .split(' ')
                .next()?
                .parse::<f64>()
                .ok()
        };
        let bytes = operators
            .iter()
            .map(|operator| operator.host.sent_bytes())
            .sum();
        Self {
            operators,
            start: (Instant::now(), threads.filter_map(nanos).sum(), bytes),
        }
    }

    fn stop(self) -> [f64; 3] {
        let (wall, count) = (self.start.0.elapsed(), self.operators.len() as f64);
        let (_, nanos, bytes) = Self::start(self.operators).start;
        [
            wall.as_secs_f64() * 1e3,
            (nanos - self.start.1) / count / 1e6,
            (bytes - self.start.2) as f64 / count / 1e6,
        ]
    }
}

async fn round(
    arguments: &Arguments,
    operators: &[Operator],
    roster: &Roster,
    shape: TripleLayout,
    round: u64,
) -> [[f64; 3]; 2] {
    let words =
        (arguments.millions * 1_000_000 / 64 / arguments.layers / u64::from(arguments.streams))
            .max(1);
    let ands = 64 * words.next_multiple_of(24) * arguments.layers * u64::from(arguments.streams);
    let network = Network {
        bytes_a_second: arguments.declared_rate * 125_000,
        ..Network::LOCAL
    };
    let computations: Vec<_> = operators
        .iter()
        .map(|operator| operator.begin(roster, shape, network, round))
        .collect();
    let pause = |millis| operators[0].host.sleep(Duration::from_millis(millis));
    pause(50).await;

    let meter = Meter::start(operators);
    if !arguments.cold {
        computations.iter().for_each(|computation| {
            computation.want(&bulkhead_mpc_core::Usage::of_ands(ands), arguments.streams)
        });
        while computations
            .iter()
            .any(|computation| computation.ready_ands() < ands)
        {
            pause(2).await;
        }
    }
    let ahead = meter.stop();

    let (meter, mut tasks) = (Meter::start(operators), Vec::new());
    for (operator, computation) in operators.iter().zip(&computations) {
        let pads = Arc::new(PadCache::new(operator.seeds.clone(), 0));
        for stream in computation
            .evaluate(Digest::ZERO, pads, None)
            .into_iter()
            .flatten()
        {
            tasks.push(operator.host.spawn_heavy(circuit(
                stream,
                arguments.layers,
                words as usize,
            )));
        }
    }
    join_all(tasks).await;
    [ahead, meter.stop()]
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let shape =
        TripleLayout::new(arguments.streams, arguments.block_doublings).ok_or("no such shape")?;
    let keys: Vec<_> = (0..7)
        .map(|seed| SecretKey::from_seed(&[seed; 32]))
        .collect();
    let roster = Roster::new(
        Digest::ZERO,
        keys.iter().map(|key| key.public().clone()).collect(),
    )
    .ok_or("keys")?;
    let threads = Threads {
        light: arguments.light,
        heavy: arguments.heavy,
    };
    let runtimes = (arguments.dead..7)
        .map(|_| Runtime::new(threads))
        .collect::<Result<Vec<_>, _>>()?;
    runtimes[0].block_on(async {
        let mut operators = Vec::new();
        for ((runtime, key), seeds) in runtimes.iter().zip(keys).zip(Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 0)) {
            operators.push(Operator::start(runtime.host_without_disk(), key, seeds, roster.clone()).await?);
        }
        for (from, to) in operators.iter().flat_map(|from| operators.iter().map(move |to| (from, to))) {
            if from.address != to.address {
                from.mesh.route(to.seeds.operator(), &to.address, to.key.public());
            }
        }
        let mut rounds = Vec::new();
        for number in 0..arguments.rounds {
            rounds.push(round(&arguments, &operators, &roster, shape, number).await);
        }
        for (phase, name) in ["ahead", "after the close"].into_iter().enumerate().skip(arguments.cold.into()) {
            rounds.sort_by(|a, b| a[phase][0].total_cmp(&b[phase][0]));
            let (best, [wall, cpu, bytes]) = (rounds[0][phase][0], rounds[rounds.len() / 2][phase]);
            println!("{name:>15}: median {wall:.0} ms, best {best:.0} ms; an operator: {cpu:.0} CPU-ms, {bytes:.0} MB");
        }
        Ok(())
    })
}
