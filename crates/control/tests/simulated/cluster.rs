//! Seven control nodes in the simulator, each with stand-ins for its workers.

use crate::{
    losses::{self, IsLost},
    stand_in::{self, Told},
};
use bulkhead_control::{Config, Error};
use bulkhead_engine::Engine;
use bulkhead_host::{Limits, LinkKind};
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{Digest, OperatorId, SecretKey, Window, codec};
use bulkhead_protocol::{
    admin::{Phase, Reply, Request, Status, Waiting},
    fixtures::operator_key,
    genesis::{self, Contact},
    motion::{Change, Motion, Program, Schedule},
    operator::Policy,
    release::Release,
};
use bulkhead_simulator::{Machine, World};
use futures::future::{join_all, select_all};
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::sync::watch;

pub const ALL: [u8; 7] = [0, 1, 2, 3, 4, 5, 6];
pub const SHARDS: u16 = 2;
pub const LIMITS: Limits = Limits {
    kind: LinkKind::Admin,
    ..stand_in::LIMITS
};

const SOURCE: &str = "
committee 7 tolerating 2;
family Member;

program judge(donor: Member) {
    input gift: u32? from donor {read: donor, trust: donor};
    let gift = endorse gift to {trust: all};
    let generous = declassify gift.or(0) > 100 to {read: all};
    output generous to all;
}";

pub struct Cluster {
    pub world: World,
    pub policy: Policy,
    /// Of the operators that have another, from their next boot on.
    pub own_policies: Mutex<BTreeMap<u8, Policy>>,
    /// The operators that vouch for any disk when asked, from their next boot on.
    pub vouching: Vec<u8>,
    /// What each control node runs, from its next boot on.
    pub releases: Mutex<[Release; 7]>,
    /// How many workers each operator's file names, from its next boot on.
    pub configured_workers: Mutex<u8>,
    /// Which of the log's messages are lost, from each node's next boot on.
    pub losses: Option<IsLost>,
    /// Of the operators that have a cold store, from their next boot on.
    pub retentions: BTreeMap<u8, bulkhead_cold_store::Retention>,
    statuses: Mutex<BTreeMap<u8, watch::Receiver<Status>>>,
    told: Mutex<BTreeMap<String, Arc<Mutex<Told>>>>,
    pub failures: Arc<Mutex<Vec<Error>>>,
}

pub fn admin_key() -> SecretKey {
    SecretKey::from_seed(&[99; 32])
}

/// Plays an administrator who trusts any disk, for as long as this process runs.
pub fn vouch_whenever_asked(
    world: &World,
    address: &str,
    operator: u8,
    mut status: watch::Receiver<Status>,
) {
    let host = world.host();
    let address = address.to_owned();
    let key = operator_key(OperatorId(operator));
    let administer = async move {
        while status.changed().await.is_ok() {
            let waiting = status.borrow().waiting.clone();
            for Waiting { start, word, .. } in waiting {
                if let Ok(mut link) = host
                    .connect(&address, &admin_key(), key.public(), LIMITS)
                    .await
                {
                    link.sender
                        .send(codec::encode(&Request::Vouch { start, word }));
                    link.receiver.recv().await;
                }
            }
        }
    };
    world.host().spawn(administer).detach();
}

pub fn worker_address(operator: u8, worker: u8) -> String {
    format!("w{operator}-{worker}:1")
}

pub fn program() -> Program {
    static PROGRAM: LazyLock<Program> = LazyLock::new(|| {
        let compiled = bulkhead_compiler::compile(SOURCE, Default::default()).unwrap();
        bulkhead_deployment::describe(
            "judge",
            SOURCE,
            &Engine::new(compiled.into()),
            SHARDS,
            TripleLayout::SMALL,
        )
    });
    PROGRAM.clone()
}

pub fn deploy(program: Program) -> Motion {
    Motion {
        serial: 0,
        change: Change::Deploy {
            program: program.into(),
            schedule: Schedule::BY_HAND,
        },
    }
}

impl Cluster {
    pub fn new(world: World) -> Self {
        let (policy, statuses, told, failures) = Default::default();
        Self {
            world,
            policy,
            own_policies: Mutex::default(),
            vouching: Vec::new(),
            releases: Mutex::new(ALL.map(|_| bulkhead_deployment::this_release().clone())),
            configured_workers: Mutex::new(1),
            losses: None,
            retentions: BTreeMap::new(),
            statuses,
            told,
            failures,
        }
    }

    /// Founds the cluster, with one worker for each operator, and deploys a program.
    pub async fn start(&self) {
        self.start_with(Schedule::BY_HAND).await;
    }

    /// The same with a close that is hours away, so that the nodes rest.
    pub async fn start_resting(&self) {
        let period = Duration::from_secs(10_000);
        self.start_with(Schedule {
            round: 0,
            close: self.world.now() + period,
            period,
        })
        .await;
        self.pass(5).await;
    }

    async fn start_with(&self, schedule: Schedule) {
        for operator in ALL {
            self.boot(operator);
            self.boot_worker(operator, 0);
        }
        self.ready(&ALL).await;
        let motion = Motion {
            serial: 0,
            change: Change::Deploy {
                program: program().into(),
                schedule,
            },
        };
        self.enact(&ALL, motion).await;
        self.until(|| {
            ALL.iter()
                .all(|&operator| self.told(operator, 0, |told| told.shards.len()) > 0)
        })
        .await;
    }

    pub fn control(&self, operator: u8) -> Machine {
        self.world.machine(&format!("c{operator}"))
    }

    pub fn worker(&self, operator: u8, worker: u8) -> Machine {
        self.world.machine(&format!("w{operator}-{worker}"))
    }

    fn policy_of(&self, operator: u8) -> Policy {
        let own = self.own_policies.lock().get(&operator).copied();
        own.unwrap_or(self.policy)
    }

    pub fn boot(&self, operator: u8) {
        self.boot_on(&self.control(operator), operator);
    }

    pub fn boot_on(&self, machine: &Machine, operator: u8) {
        let contact = |operator: u8| Contact {
            former: Vec::new(),
            root: None,
            key: operator_key(OperatorId(operator)).public().clone(),
            control: format!("c{operator}:1"),
            gateways: Vec::new(),
        };
        let config = Config {
            release: self.releases.lock()[usize::from(operator)].clone(),
            cluster: genesis::Cluster {
                operators: ALL.map(contact).into(),
            },
            listen: format!("{}:1", machine.name()),
            admin: admin_key().public().clone(),
            workers: (0..*self.configured_workers.lock())
                .map(|worker| worker_address(operator, worker))
                .collect(),
            policy: self.policy_of(operator),
            retention: self.retentions.get(&operator).cloned(),
        };
        let (host, (publish, status), failures) = (
            machine.boot(),
            watch::channel(Status::default()),
            self.failures.clone(),
        );
        let host = match &self.losses {
            Some(is_lost) => losses::inflict(&host, is_lost),
            None => host,
        };
        if self.vouching.contains(&operator) {
            vouch_whenever_asked(&self.world, &config.listen, operator, status.clone());
        }
        self.statuses.lock().insert(operator, status);
        let node = bulkhead_control::run_watched(
            host.clone(),
            config,
            operator_key(OperatorId(operator)),
            publish,
        );
        let node = on_a_folder(host.clone(), node);
        host.spawn(async move {
            let Err(error) = node.await;
            failures.lock().push(error);
        })
        .detach();
    }

    pub fn boot_worker(&self, operator: u8, worker: u8) {
        let (host, told) = (
            self.worker(operator, worker).boot(),
            Arc::<Mutex<Told>>::default(),
        );
        told.lock().memory_bytes = self.policy_of(operator).memory_bytes();
        told.lock().disk_bytes = self.policy_of(operator).disk_bytes();
        self.told
            .lock()
            .insert(worker_address(operator, worker), told.clone());
        host.spawn(stand_in::run(
            host.clone(),
            OperatorId(operator),
            worker_address(operator, worker),
            told,
        ))
        .detach();
    }

    pub fn status(&self, operator: u8) -> Status {
        self.statuses.lock()[&operator].borrow().clone()
    }

    pub fn told<T>(&self, operator: u8, worker: u8, read: impl FnOnce(&Told) -> T) -> T {
        read(&self.told.lock()[&worker_address(operator, worker)].lock())
    }

    pub fn set_unreached(&self, operator: u8, worker: u8) {
        let told = self.told.lock();
        told[&worker_address(operator, worker)].lock().is_unreached = true;
    }

    pub fn set_conduct(&self, operators: &[u8], conduct: stand_in::Conduct) {
        for &operator in operators {
            self.told.lock()[&worker_address(operator, 0)]
                .lock()
                .conduct = conduct;
        }
    }

    pub async fn pass(&self, seconds: u64) {
        self.world.sleep(Duration::from_secs(seconds)).await;
    }

    pub async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.world.sleep(Duration::from_millis(10)).await;
        }
    }

    pub async fn ready(&self, operators: &[u8]) {
        self.until(|| {
            operators
                .iter()
                .all(|&operator| self.status(operator).phase == Phase::Ready)
        })
        .await;
    }

    pub fn took(&self, path: &str) -> u64 {
        self.world.paths().get(path).copied().unwrap_or(0)
    }

    /// Asks as the operator's administrator, until there is an answer.
    pub async fn ask(&self, operator: u8, request: Request) -> Reply {
        let (host, key) = (self.world.host(), operator_key(OperatorId(operator)));
        loop {
            let attempt = async {
                let mut link = host
                    .connect(
                        &format!("c{operator}:1"),
                        &admin_key(),
                        key.public(),
                        LIMITS,
                    )
                    .await
                    .ok()?;
                link.sender.send(codec::encode(&request));
                link.receiver.recv().await
            };
            match host
                .timeout(Duration::from_secs(1), attempt)
                .await
                .flatten()
            {
                Some(frame) => return codec::decode(&frame).unwrap(),
                None => host.sleep(Duration::from_millis(100)).await,
            }
        }
    }

    /// The first answer.
    pub async fn approve(&self, operators: &[u8], motion: Motion) -> Reply {
        let attempt = self.world.rng().random();
        let request = Request::Approve { motion, attempt };
        let ask = |&operator| Box::pin(self.ask(operator, request.clone()));
        select_all(operators.iter().map(ask)).await.0
    }

    pub async fn enact(&self, operators: &[u8], motion: Motion) {
        let enacted = Reply::Enacted {
            motion: motion.id(),
        };
        assert_eq!(self.approve(operators, motion).await, enacted);
    }

    /// Closes a round, and checks that these operators' first workers get one unbroken chain of
    /// heads up to it.
    pub async fn clear(&self, operators: &[u8], round: u64) {
        let window = Window {
            round,
            ..Window::first(0)
        };
        join_all(
            operators
                .iter()
                .map(|&operator| self.ask(operator, Request::Close(window))),
        )
        .await;
        let heads = |operator: u8| {
            self.told(operator, 0, |told| {
                told.heads
                    .range(..=window)
                    .map(|(_, head)| head.clone())
                    .collect::<Vec<_>>()
            })
        };
        self.until(|| {
            operators
                .iter()
                .all(|&operator| heads(operator).len() as u64 == round + 1)
        })
        .await;
        let chain = heads(operators[0]);
        assert!(operators.iter().all(|&operator| heads(operator) == chain));
        chain.iter().fold(Digest::ZERO, |link, head| {
            assert_eq!(head.previous, link);
            head.link()
        });
    }
}

/// Makes a folder first if the disk is empty, as the node's operator would.
pub async fn on_a_folder<T>(
    host: bulkhead_host::Host,
    node: impl Future<Output = Result<T, bulkhead_control::Error>>,
) -> Result<T, bulkhead_control::Error> {
    bulkhead_folder::admit_if_empty(&host).await?;
    node.await
}
