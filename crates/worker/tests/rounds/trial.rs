//! Seven operators, a workload played by the clock, and a script of faults.

use bulkhead_client::Admin;
use bulkhead_compiler::{Options, compile};
use bulkhead_devnet::play::{Happening, Outcome, Play, play_workload};
use bulkhead_engine::Engine;
use bulkhead_host::Host;
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{Digest, OperatorId, SecretKey, Time, Window};
use bulkhead_protocol::{
    admin::{Request, Waiting},
    fixtures::operator_key,
    genesis::{Cluster, Contact},
    motion::Program,
    operator::Policy,
};
use bulkhead_simulator::{Machine, Simulation, World};
use bulkhead_worker::Health;
use bulkhead_workload::{Arbitrary, differences};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const LANE: &str = include_str!("../../../../examples/lane.bh");
pub const PERIOD: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub struct Trial {
    pub source: &'static str,
    pub rounds: u64,
    /// How many auctions each round lists, up to 5.
    pub listed: fn(u64) -> u32,
    pub workers: u8,
    pub shards: u16,
    pub policy: Policy,
    pub period: Duration,
}

impl Default for Trial {
    fn default() -> Self {
        Self {
            source: LANE,
            rounds: 3,
            listed: |_| 5,
            workers: 1,
            shards: 1,
            policy: Policy::default(),
            period: PERIOD,
        }
    }
}

pub struct Findings {
    /// The share of the workload's bids that were saved.
    pub saved: f64,
    pub paths: BTreeMap<String, u64>,
    pub fingerprint: u64,
}

impl Findings {
    pub fn count(&self, path: &str) -> u64 {
        self.paths.get(path).copied().unwrap_or(0)
    }
}

pub struct Site {
    pub world: World,
    pub cluster: Cluster,
    pub admin: Admin,
    pub program: Program,
    trial: Trial,
    first_close: Arc<Mutex<Option<Time>>>,
    readings: Mutex<BTreeMap<(u8, u8), Readings>>,
}

type Readings = Arc<Mutex<Vec<Health>>>;

fn admin_key() -> SecretKey {
    SecretKey::from_seed(&[0xad; 32])
}

fn address(machine: &Machine) -> String {
    format!("{}:1", machine.name())
}

/// Makes a folder first if the disk is empty, as the node's operator would.
fn start_on_a_folder<T: Send + 'static>(
    host: Host,
    node: impl Future<Output = T> + Send + 'static,
) {
    let disk = host.clone();
    host.spawn(async move {
        bulkhead_folder::admit_if_empty(&disk).await.unwrap();
        node.await
    })
    .detach();
}

impl Trial {
    pub fn run(self, seed: u64, script: impl AsyncFnOnce(&Site)) -> Findings {
        let engine = Engine::new(Arc::new(compile(self.source, Options::default()).unwrap()));
        let shape = Arbitrary {
            rounds: self.rounds,
            auctions: 5,
            members: 3,
            slots: 2,
            equivocate: 0.03,
            seed,
            ..Arbitrary::default()
        };
        let mut workload = shape.generate(engine.interface());
        workload
            .auctions
            .retain(|listing| listing.auction < (self.listed)(listing.round));
        let workload = Arc::new(workload.keeping(|row| row.auction < (self.listed)(row.round)));
        Simulation::new(seed)
            .time_limit(Duration::from_secs(600))
            .run(|world| async move {
                let site = Site::start(world.clone(), self, &engine).await;
                let (outcome, ()) = futures::join!(
                    play_workload(site.play(&engine), workload.clone()),
                    script(&site)
                );
                let Outcome {
                    played,
                    agreed,
                    lines,
                    ..
                } = outcome.unwrap();
                let differences = differences(
                    &bulkhead_language::lower(self.source).unwrap(),
                    &agreed,
                    &lines,
                )
                .unwrap();
                assert!(differences.is_empty(), "{differences:?}");
                played.record().await.unwrap().audit(&engine).unwrap();
                assert!(
                    !world.paths().contains_key("accuse")
                        && !world.paths().contains_key("results-differ")
                );
                let saved = agreed.rows.len() as f64 / workload.rows.len() as f64;
                Findings {
                    saved,
                    paths: world.paths(),
                    fingerprint: world.fingerprint(),
                }
            })
    }
}

impl Site {
    async fn start(world: World, trial: Trial, engine: &Engine) -> Self {
        let contact = |operator| Contact {
            former: Vec::new(),
            root: None,
            key: operator_key(OperatorId(operator)).public().clone(),
            control: format!("control-{operator}:1"),
            gateways: (0..trial.workers)
                .map(|index| format!("worker-{operator}-{index}:1"))
                .collect(),
        };
        let cluster = Cluster {
            operators: (0..7).map(contact).collect(),
        };
        let site = Self {
            admin: Admin::of_all(&world.host(), &cluster, &admin_key()).unwrap(),
            program: bulkhead_deployment::describe(
                "rule",
                trial.source,
                engine,
                trial.shards,
                TripleLayout::SMALL,
            ),
            world,
            cluster,
            trial,
            first_close: Arc::default(),
            readings: Mutex::default(),
        };
        for operator in 0..7 {
            site.start_control(operator);
            (0..trial.workers).for_each(|index| site.start_worker(operator, index));
        }
        site.admin.genesis().await;
        site
    }

    fn play(&self, engine: &Engine) -> Play {
        let (bidders, first_close) = (
            self.world.machine("bidders").boot(),
            self.first_close.clone(),
        );
        Play {
            host: self.world.host(),
            host_of: Box::new(move |_| bidders.clone()),
            cluster: self.cluster.clone(),
            admin: Admin::of_all(&self.world.host(), &self.cluster, &admin_key()).unwrap(),
            program: self.program.clone(),
            engine: engine.clone(),
            window: Some(self.trial.period),
            singly: false,
            expected_bids: None,
            chooses_versions: false,
            follows_by: None,
            clients_max: usize::MAX,
            players: None,
            posted: false,
            admissions: None,
            shared_secret: None,
            checked: Default::default(),
            timeout: Duration::from_secs(200),
            listener: Arc::new(move |happening| match happening {
                Happening::Closes { window, at } if window == Window::first(0) => {
                    *first_close.lock() = Some(at)
                }
                _ => {}
            }),
        }
    }

    pub fn control(&self, operator: u8) -> Machine {
        self.world.machine(&format!("control-{operator}"))
    }

    pub fn worker(&self, operator: u8, index: u8) -> Machine {
        self.world.machine(&format!("worker-{operator}-{index}"))
    }

    pub fn start_control(&self, operator: u8) {
        let config = bulkhead_control::Config {
            release: bulkhead_deployment::this_release().clone(),
            retention: None,
            cluster: self.cluster.clone(),
            listen: address(&self.control(operator)),
            admin: admin_key().public().clone(),
            workers: self.cluster.operators[usize::from(operator)]
                .gateways
                .clone(),
            policy: self.trial.policy,
        };
        let host = self.control(operator).boot();
        let node = bulkhead_control::run(host.clone(), config, operator_key(OperatorId(operator)));
        start_on_a_folder(host, async { node.await.unwrap() });
    }

    pub fn start_worker(&self, operator: u8, index: u8) {
        self.start_worker_with(operator, index, self.trial.policy.memory_bytes());
    }

    pub fn start_worker_with(&self, operator: u8, index: u8, memory_bytes: u64) {
        self.start_release(
            operator,
            index,
            memory_bytes,
            bulkhead_deployment::this_release().circuits,
        );
    }

    pub fn worker_config(&self, operator: u8, index: u8) -> bulkhead_worker::Config {
        let machine = self.worker(operator, index);
        bulkhead_worker::Config {
            first_key: None,
            control: address(&self.control(operator)),
            listen: address(&machine),
            address: address(&machine),
            cold: self.trial.policy.cold,
            memory_bytes: self.trial.policy.memory_bytes(),
            disk_bytes: self.trial.policy.disk_bytes(),
            has_spares: false,
            release: bulkhead_deployment::this_release().clone(),
            retention: None,
        }
    }

    pub fn start_release(&self, operator: u8, index: u8, memory_bytes: u64, circuits_hash: Digest) {
        let machine = self.worker(operator, index);
        let config = bulkhead_worker::Config {
            memory_bytes,
            release: bulkhead_protocol::release::Release {
                circuits: circuits_hash,
                ..bulkhead_deployment::this_release().clone()
            },
            ..self.worker_config(operator, index)
        };
        let host = machine.boot();
        let readings = Arc::<Mutex<Vec<Health>>>::default();
        self.readings
            .lock()
            .insert((operator, index), readings.clone());
        let watcher = move |health| readings.lock().push(health);
        let key = operator_key(OperatorId(operator));
        let node = bulkhead_worker::run_watched(host.clone(), config, key, watcher);
        start_on_a_folder(host, async { node.await.unwrap() });
    }

    /// All that a worker's latest process has said of its health.
    pub fn readings(&self, operator: u8, index: u8) -> Vec<Health> {
        self.readings.lock()[&(operator, index)].lock().clone()
    }

    pub fn kill(&self, operator: u8) {
        self.control(operator).crash();
        (0..self.trial.workers).for_each(|index| self.worker(operator, index).crash());
    }

    /// Waits until so many milliseconds after the close of the window with this number.
    pub async fn at(&self, window: u32, millis: i64) {
        let first_close = loop {
            let known = *self.first_close.lock();
            match known {
                Some(close) => break close,
                None => self.world.sleep(Duration::from_millis(10)).await,
            }
        };
        let (close, offset) = (
            first_close + self.trial.period * window,
            Duration::from_millis(millis.unsigned_abs()),
        );
        self.world
            .host()
            .sleep_until_wall_clock(if millis < 0 {
                close - offset
            } else {
                close + offset
            })
            .await;
    }

    /// Waits until an operator's workers serve all its shards, records included.
    pub async fn serving(&self, operator: u8) {
        loop {
            self.world.sleep(Duration::from_millis(500)).await;
            let statuses = self.admin.statuses(Duration::from_millis(100)).await;
            let workers = statuses
                .get(&OperatorId(operator))
                .into_iter()
                .flat_map(|status| &status.workers);
            if workers.map(|worker| worker.serving).sum::<u64>() == u64::from(self.trial.shards) {
                return;
            }
        }
    }

    /// Waits until an operator asks for its administrator's word, and gives it.
    pub async fn vouch_for_a_worker(&self, operator: u8) {
        let timeout = Duration::from_millis(100);
        loop {
            let statuses = self.admin.statuses(timeout).await;
            let status = statuses.get(&OperatorId(operator));
            if let Some(&Waiting { start, word, .. }) = status.and_then(|it| it.waiting.first()) {
                let request = Request::Vouch { start, word };
                self.admin.survey(&request, 1, timeout).await;
                return;
            }
            self.world.sleep(timeout).await;
        }
    }

    /// The names of a worker's journals. This crashes it.
    pub async fn journals(&self, operator: u8, index: u8) -> Vec<String> {
        let host = self.worker(operator, index).boot();
        let mut names = host.journals().await.unwrap();
        // The rest of that name is random.
        for name in names.iter_mut().filter(|name| name.starts_with("start-")) {
            *name = "start".into();
        }
        names
    }
}
