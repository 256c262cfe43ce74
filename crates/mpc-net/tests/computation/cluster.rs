//! A simulated committee that runs one fixed circuit, with a hook on every frame.

use bulkhead_host::{Host, Rng, SpoolBudget, Task};
use bulkhead_mpc_core::{
    Evidence, MpcBackend, PadCache, Positions, Seeds, Shares, StockCursor, TripleLayout,
    opening::Vector,
};
use bulkhead_mpc_net::{
    Computation, Config, Leftovers, Network, Sink, Stream,
    wire::{MpcMessage, Part},
};
use bulkhead_primitives::{
    Committee, Digest, Instant, OperatorId, Roster, SecretKey, Shard, Signed, Statement, Window,
};
use bulkhead_simulator::{Simulation, World};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub const SHARD: Shard = Shard {
    window: Window {
        deployment: 0,
        round: 0,
        stage: 0,
    },
    index: 0,
};
/// The widths of the circuit's layers, in words. Some span many blocks, and some fill no group.
const LAYERS: [usize; 12] = [1, 700, 25, 0, 2000, 24, 3, 97, 5, 1, 300, 8];

/// A network on which vectors are folded.
pub const DISTANT: Network = Network {
    round_trip: Duration::from_millis(60),
    bytes_a_second: 125_000_000,
};

pub fn shape() -> TripleLayout {
    TripleLayout::new(2, 2).unwrap()
}

/// Enough for the whole circuit.
pub fn circuit_ands() -> u64 {
    2 * 64
        * LAYERS
            .iter()
            .map(|words| words.next_multiple_of(24) as u64)
            .sum::<u64>()
}

/// Decides what becomes of a message from one operator to another.
type Tamper = Box<dyn FnMut(&Cluster, u8, u8, MpcMessage) -> Option<MpcMessage> + Send>;

type Queues = BTreeMap<(u8, u8), Instant>;

#[derive(Clone)]
pub struct Cluster(Arc<Inner>);

struct Inner {
    host: Host,
    roster: Roster,
    keys: Vec<SecretKey>,
    seeds: Vec<Arc<Seeds>>,
    running: Mutex<BTreeMap<u8, Arc<Computation>>>,
    tamper: Mutex<Tamper>,
    stormy: Mutex<Option<Rng>>,
    network: Mutex<Network>,
    /// Present if frames take time: what the network is really like, and when each link will have
    /// sent its queue.
    queues: Mutex<Option<(Network, Queues)>>,
    sent: Mutex<Vec<(u8, u8, MpcMessage)>>,
    accused: Mutex<BTreeSet<u8>>,
}

struct Outlet(Cluster, u8);

impl Sink for Outlet {
    fn send(&self, OperatorId(to): OperatorId, frame: Bytes) {
        let (cluster, from) = (&self.0, self.1);
        assert!(frame.starts_with(b"prefix"));
        let message = MpcMessage::decode(frame.slice(6..)).unwrap();
        cluster.0.sent.lock().push((from, to, message.clone()));
        let message = cluster.0.tamper.lock()(cluster, from, to, message);
        message.inspect(|message| cluster.post(from, to, message));
    }

    fn accuse(&self, evidence: Evidence) {
        let guilty = evidence.check(&self.0.0.roster).unwrap();
        self.0.0.accused.lock().insert(guilty.0);
    }
}

pub fn simulate<F: Future>(
    committee: Committee,
    seed: u64,
    test: impl FnOnce(Cluster, World) -> F,
) -> F::Output {
    Simulation::new(seed)
        .time_limit(Duration::from_secs(600))
        .run(|world| {
            let keys: Vec<_> = committee
                .operators()
                .map(|operator| SecretKey::from_seed(&[operator.0; 32]))
                .collect();
            let cluster = Cluster(Arc::new(Inner {
                host: world.host(),
                roster: Roster::new(
                    Digest::ZERO,
                    keys.iter().map(|key| key.public().clone()).collect(),
                )
                .unwrap(),
                keys,
                seeds: Seeds::dealt(Digest::ZERO, committee, 0, seed)
                    .into_iter()
                    .map(Arc::new)
                    .collect(),
                running: Mutex::default(),
                tamper: Mutex::new(Box::new(|_, _, _, message| Some(message))),
                stormy: Mutex::default(),
                queues: Mutex::default(),
                network: Mutex::new(Network::LOCAL),
                sent: Mutex::default(),
                accused: Mutex::default(),
            }));
            test(cluster, world)
        })
}

impl Cluster {
    pub fn tamper(
        &self,
        tamper: impl FnMut(&Cluster, u8, u8, MpcMessage) -> Option<MpcMessage> + Send + 'static,
    ) {
        *self.0.tamper.lock() = Box::new(tamper);
    }

    /// Tells the operators that start from now on what their network is. It changes no link.
    pub fn declare(&self, network: Network) {
        *self.0.network.lock() = network;
    }

    /// From now on frames queue for their link's share of this rate, and then travel for half this
    /// round trip.
    pub fn slow_down(&self, network: Network) {
        *self.0.queues.lock() = Some((network, Queues::new()));
    }

    fn time_on_the_way(&self, from: u8, to: u8, message: &MpcMessage) -> Duration {
        let Some((network, queues)) = &mut *self.0.queues.lock() else {
            return Duration::from_millis(1);
        };
        let peers = self.0.keys.len() as u64 - 1;
        let bytes = message.encode(&[]).len() as u64;
        let now = self.0.host.now();
        let free_at = queues.entry((from, to)).or_default();
        *free_at = now.max(*free_at)
            + Duration::from_micros(1 + bytes * peers * 1_000_000 / network.bytes_a_second);
        free_at.since(now) + network.round_trip / 2
    }

    /// From now on a fifth of all frames are lost, and others repeated or held for up to a second.
    pub fn storm(&self) {
        *self.0.stormy.lock() = Some(self.0.host.rng());
    }

    /// Delivers a message as if `from` had sent it.
    pub fn post(&self, from: u8, to: u8, message: &MpcMessage) {
        let least_delay = self.time_on_the_way(from, to, message) - Duration::from_millis(1);
        let delays_ms = match &mut *self.0.stormy.lock() {
            None => vec![1],
            Some(random) => match random.random_range(0..10) {
                0 | 1 => vec![],
                2 => vec![1, random.random_range(1..1000)],
                3 => vec![random.random_range(1..1000)],
                _ => vec![random.random_range(1..20)],
            },
        };
        for delay_ms in delays_ms {
            let (cluster, frame) = (self.clone(), message.encode(&[]));
            let arrival = self
                .0
                .host
                .sleep(least_delay + Duration::from_millis(delay_ms));
            let deliver = async move {
                arrival.await;
                let receiver = cluster.0.running.lock().get(&to).cloned();
                receiver.inspect(|receiver| receiver.deliver(OperatorId(from), frame));
            };
            self.0.host.spawn(deliver).detach();
        }
    }

    /// Starts these operators with nothing, in place of any earlier incarnation.
    pub fn start(&self, operators: impl IntoIterator<Item = u8>) {
        for operator in operators {
            self.start_with(operator, self.config(operator), None);
        }
    }

    /// For the first window.
    pub fn config(&self, operator: u8) -> Config {
        Config {
            host: self.0.host.clone(),
            roster: self.0.roster.clone().into(),
            key: self.0.keys[usize::from(operator)].clone(),
            seeds: self.0.seeds[usize::from(operator)].clone(),
            window_seeds: self.0.seeds[usize::from(operator)].clone(),
            shard: SHARD,
            serial: Default::default(),
            shape: shape(),
            cursor: StockCursor::founding(SHARD.window),
            products_max: u64::MAX,
            network: *self.0.network.lock(),
            prefix: Bytes::from_static(b"prefix"),
            // So every test has some operators that answer laggards from memory, and some from
            // disk.
            spool: self
                .0
                .host
                .spool(&SpoolBudget::new(if operator.is_multiple_of(2) {
                    u64::MAX
                } else {
                    0
                })),
        }
    }

    pub fn start_with(&self, operator: u8, config: Config, leftovers: Option<Leftovers>) {
        let computation = Arc::new(Computation::start(
            config,
            leftovers,
            Outlet(self.clone(), operator),
        ));
        self.0.running.lock().insert(operator, computation);
    }

    pub fn kill(&self, operator: u8) {
        self.0.running.lock().remove(&operator);
    }

    pub fn operator(&self, operator: u8) -> Arc<Computation> {
        self.0.running.lock()[&operator].clone()
    }

    pub fn streams(&self, operator: u8) -> Option<Vec<Stream>> {
        let pads = Arc::new(PadCache::new(
            self.0.seeds[usize::from(operator)].clone(),
            0,
        ));
        self.operator(operator).evaluate(Digest::ZERO, pads, None)
    }

    /// Runs the circuit at these operators. The task ends once all have the same, right result.
    pub fn evaluate(&self, operators: impl IntoIterator<Item = u8>) -> Task<Digest> {
        let evaluation = self.evaluate_to_positions(operators);
        self.0.host.spawn(async move { evaluation.await.0 })
    }

    /// It also gives where the streams have stopped in the stock, which must be the same
    /// everywhere.
    pub fn evaluate_to_positions(
        &self,
        operators: impl IntoIterator<Item = u8>,
    ) -> Task<(Digest, Positions)> {
        let streams = |operator| {
            self.streams(operator)
                .unwrap()
                .into_iter()
                .map(|stream| self.0.host.spawn_heavy(circuit(stream)))
        };
        let operators: Vec<_> = operators
            .into_iter()
            .map(|operator| join_all(streams(operator)))
            .collect();
        self.0.host.spawn(async move {
            let results = join_all(operators).await;
            assert!(results.iter().all(|result| *result == results[0]));
            let mut positions = Positions::default();
            for (_, of_stream) in &results[0] {
                positions.merge(of_stream);
            }
            (Digest::of("results", &results[0]), positions)
        })
    }

    pub fn sign<T: Statement>(&self, signer: u8, statement: T) -> Signed<T> {
        Signed::new(
            statement,
            &self.0.roster,
            OperatorId(signer),
            &self.0.keys[usize::from(signer)],
        )
    }

    /// Flips the last bit of any shares or products, and signs the result as `signer`.
    pub fn spoil(&self, signer: u8, mut message: MpcMessage) -> MpcMessage {
        if let Some(bulk) = message.bulk_mut() {
            let mut bytes = bulk.to_vec();
            *bytes.last_mut().unwrap() ^= 0x80;
            *bulk = bytes.into();
        }
        match &mut message {
            MpcMessage::Vector {
                name,
                signature,
                shares,
            } => *signature = self.sign(signer, Vector::of(*name, shares)).signature,
            MpcMessage::Block {
                part:
                    Part::TripleProof {
                        triple_proof,
                        products,
                    },
                ..
            } => {
                let mut statement = triple_proof.statement.clone();
                statement.products = Digest::of_bytes(products);
                *triple_proof = Arc::new(self.sign(signer, statement));
            }
            _ => {}
        }
        message
    }

    /// All that was sent since the last call, before any tampering.
    pub fn take_sent(&self) -> Vec<(u8, u8, MpcMessage)> {
        std::mem::take(&mut self.0.sent.lock())
    }

    pub fn accused(&self) -> Vec<u8> {
        self.0.accused.lock().iter().copied().collect()
    }
}

/// ANDs random bits layer by layer, and checks each layer against its opened inputs.
async fn circuit(mut stream: Stream) -> (Vec<u64>, Positions) {
    let mut results = Vec::new();
    for (layer, words) in LAYERS.into_iter().enumerate() {
        let x = stream.random(&Digest::of("x", &layer), words);
        let y = stream.random(&Digest::of("y", &layer), words);
        let product = stream.and(x.clone(), &y).await;
        let planes = std::array::from_fn(|plane| {
            [&x, &y, &product]
                .map(|part| &part.planes[plane][..])
                .concat()
        });
        let opened = stream.open(&Shares { planes }).await;
        assert!(
            (0..words).all(|word| opened[word] & opened[words + word] == opened[2 * words + word])
        );
        assert!(words == 0 || opened.iter().any(|&word| word != 0));
        results.extend(opened);
    }
    (results, stream.positions())
}
