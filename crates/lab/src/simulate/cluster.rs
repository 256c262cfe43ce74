//! The machines of a simulation, and the real code that boots on each.

use super::{
    bidder::Bidder, closes::CloseChecker, history::History, readers::ReaderChecker,
    replaced::Replacements, scenario::Scenario, wiretap::Wiretap,
};
use crate::cheaters::Credulity;
use crate::intercept::{Identity, Interceptor};
use bulkhead_client::Admin;
use bulkhead_cold_store::fixtures::Memory;
use bulkhead_deployment::this_release;
use bulkhead_devnet::local::Node;
use bulkhead_host::Host;
use bulkhead_primitives::{OperatorId, PublicKey, SecretKey};
use bulkhead_protocol::{
    admin::{Phase, Request, Status, Waiting},
    genesis::{Cluster as Contacts, Contact},
    release::Release,
};
use bulkhead_simulator::{Machine, World};
use bulkhead_worker::Retention;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub struct Cluster {
    pub world: World,
    pub scenario: Scenario,
    pub contacts: Contacts,
    pub admin: Admin,
    pub history: History,
    pub(super) wiretap: Wiretap,
    pub(super) replacements: Arc<Mutex<Replacements>>,
    /// Each operator has a folder of its own in it.
    cold_store: Arc<Memory>,
    closes: CloseChecker,
    pub(super) readers: ReaderChecker,
    keys: Vec<SecretKey>,
    /// The key and the cluster file of each operator that has got new ones.
    new_keys: Mutex<BTreeMap<OperatorId, (SecretKey, Contacts)>>,
    later_keys: Arc<Mutex<BTreeMap<PublicKey, OperatorId>>>,
    admin_key: SecretKey,
    pub bidders: Mutex<Vec<Arc<Bidder>>>,
    /// For each operator that has changed its release, the hash of the circuits with which its
    /// workers boot.
    pub releases: Mutex<BTreeMap<OperatorId, Release>>,
    /// How many of the scenario's exchanges have been proposed for deployment.
    pub proposed: Mutex<usize>,
    /// Whether a script has a clock wrong, or is yet to. No other honest clock jumps meanwhile.
    pub is_setting_clocks: Mutex<bool>,
    /// The machines of the bidders that have read every result.
    finished: Arc<Mutex<BTreeSet<String>>>,
}

/// Something that runs on a machine of its own.
#[derive(Clone)]
pub enum Member {
    Node(Node),
    Bidder(Arc<Bidder>),
}

impl Member {
    pub fn name(&self) -> String {
        match self {
            Self::Node(node) => node.to_string(),
            Self::Bidder(bidder) => {
                let Bidder {
                    exchange, party, ..
                } = &**bidder;
                format!(
                    "{}/{}",
                    exchange.program.name,
                    exchange.workload.interface.party_name(*party)
                )
            }
        }
    }
}

pub(super) fn address(operator: OperatorId, worker: Option<u16>) -> String {
    format!("{}:1", Node { operator, worker })
}

impl Cluster {
    /// One operator goes without, so that old windows are fetched out of the others' stores.
    pub(super) fn retention(&self, operator: OperatorId) -> Option<Retention> {
        (self.scenario.has_cold_stores && operator.0 > 0).then(|| self.cold_store.retention())
    }

    /// Boots every operator.
    pub fn found(world: World, scenario: Scenario) -> anyhow::Result<Self> {
        let random = &mut world.rng();
        let keys: Vec<_> = scenario
            .committee
            .operators()
            .map(|_| SecretKey::generate(random))
            .collect();
        let contact = |(operator, key): (OperatorId, &SecretKey)| Contact {
            former: Vec::new(),
            root: None,
            key: key.public().clone(),
            control: address(operator, None),
            gateways: (0..scenario.workers)
                .map(|worker| address(operator, Some(worker)))
                .collect(),
        };
        let contacts = Contacts {
            operators: scenario
                .committee
                .operators()
                .zip(&keys)
                .map(contact)
                .collect(),
        };
        let admin_key = SecretKey::generate(random);
        let history = History::default();
        let admin = Admin::of_all(&world.host(), &contacts, &admin_key)?;
        world.set_weather(scenario.weather.clone());
        let wiretap = Wiretap::new(history.clone());
        let closes = CloseChecker::new(history.clone(), &scenario);
        let cluster = Self {
            world,
            cold_store: Arc::default(),
            is_setting_clocks: Mutex::new(scenario.sets_clocks),
            scenario,
            contacts,
            admin,
            history,
            wiretap,
            closes,
            readers: ReaderChecker::default(),
            replacements: Arc::default(),
            releases: Mutex::default(),
            keys,
            new_keys: Mutex::default(),
            later_keys: Arc::default(),
            admin_key,
            bidders: Mutex::default(),
            proposed: Mutex::default(),
            finished: Arc::default(),
        };
        for member in cluster.members() {
            cluster.boot(&member);
        }
        Ok(cluster)
    }

    /// The key and the cluster file with which an operator's nodes boot.
    pub fn files_of(&self, operator: OperatorId) -> (SecretKey, Contacts) {
        let first = || (self.keys[operator.index()].clone(), self.contacts.clone());
        self.new_keys
            .lock()
            .get(&operator)
            .cloned()
            .unwrap_or_else(first)
    }

    pub fn install(&self, operator: OperatorId, key: SecretKey, file: Contacts) {
        self.later_keys
            .lock()
            .insert(key.public().clone(), operator);
        self.new_keys.lock().insert(operator, (key, file));
    }

    /// The administrator of this operator alone.
    pub fn admin_of(&self, operator: OperatorId) -> anyhow::Result<Admin> {
        let keys = [(operator, self.admin_key.clone())].into();
        Ok(Admin::new(&self.world.host(), &self.contacts, keys)?)
    }

    pub fn nodes_of(&self, operator: OperatorId) -> impl Iterator<Item = Node> + use<> {
        let workers = (0..self.scenario.workers).map(Some);
        [None]
            .into_iter()
            .chain(workers)
            .map(move |worker| Node { operator, worker })
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        self.scenario
            .committee
            .operators()
            .flat_map(|operator| self.nodes_of(operator))
    }

    pub fn members(&self) -> Vec<Member> {
        let bidders = self.bidders.lock().clone();
        self.nodes()
            .map(Member::Node)
            .chain(bidders.into_iter().map(Member::Bidder))
            .collect()
    }

    pub fn machine(&self, member: &Member) -> Machine {
        match member {
            Member::Node(node) => self
                .world
                .machine(&self.replacements.lock().machine_of(*node)),
            Member::Bidder(_) => self.world.machine(&member.name()),
        }
    }

    pub fn join(&self, bidder: Bidder) {
        let bidder = Arc::new(bidder);
        self.bidders.lock().push(bidder.clone());
        self.boot(&Member::Bidder(bidder));
    }

    /// Starts a process. Only a failed disk, or a successor, is a reason for it to stop.
    pub fn boot(&self, member: &Member) {
        self.boot_on(self.machine(member), member);
    }

    pub(super) fn boot_on(&self, machine: Machine, member: &Member) {
        let is_replaced = self.replacements.lock().is_replaced(&machine);
        machine.set_flush_time_max(self.scenario.flush_time_max);
        if let Member::Node(node) = member
            && self.scenario.charges_for_work
            && !self.scenario.cheats.contains_key(&node.operator)
        {
            machine.charge_for_work();
        }
        let host = machine.boot();
        let history = self.history.clone();
        let process = match member {
            Member::Node(node) => {
                let node = self.node(&host, *node, is_replaced);
                let host = host.clone();
                // An operator who has put in an empty disk makes a folder on it.
                Box::pin(async move {
                    bulkhead_folder::admit_if_empty(&host).await?;
                    node.await
                })
            }
            Member::Bidder(bidder) => self.bidder(&host, bidder.clone(), member.name()),
        };
        let may_stop =
            matches!(member, Member::Node(node) if self.scenario.may_stop == Some(node.operator));
        let retires_keys = self.scenario.retires_keys;
        let replacements = self.replacements.clone();
        host.spawn(async move {
            if let Err(error) = process.await {
                let is_replaced = replacements.lock().is_replaced(&machine);
                let is_retired = retires_keys
                    && error.to_string() == bulkhead_folder::Error::KeyRetired.to_string();
                if !may_stop && !is_retired && !is_replaced && !machine.has_refused_a_write() {
                    history.accuse(format!("{} stopped: {error:#}", machine.name()));
                }
                // The kernel runs on, and keeps the pages that it could not write.
                if machine.are_syncs_failing() {
                    machine.kill();
                } else {
                    machine.crash();
                }
            }
        })
        .detach();
    }

    fn node(&self, host: &Host, Node { operator, worker }: Node, is_replaced: bool) -> Process {
        let (key, cluster) = self.files_of(operator);
        let policy = self.scenario.policy;
        let identity = Identity {
            later_keys: self.later_keys.clone(),
            cluster: cluster.clone(),
            key: key.clone(),
            is_worker: worker.is_some(),
        };
        let (interceptor, host) =
            Interceptor::wrap(host, identity).expect("the key is an operator's");
        let mut meddlers = match self.scenario.cheats.get(&operator) {
            Some(cheats) => cheats.iter().map(|cheat| cheat.meddler()).collect(),
            None if is_replaced => vec![self.wiretap.on_replaced(Node { operator, worker })],
            None => vec![
                self.wiretap.on(Node { operator, worker }),
                self.closes.listener(),
                self.readers.listener(),
            ],
        };
        meddlers.extend(self.scenario.meddlers.iter().map(|make| make()));
        interceptor.set_meddlers(meddlers);
        if !is_replaced {
            self.replacements
                .lock()
                .started(Node { operator, worker }, interceptor);
        }
        let control = address(operator, None);
        let listen = address(operator, worker);
        let release = self.releases.lock().get(&operator).cloned();
        let release = release.unwrap_or_else(|| this_release().clone());
        if worker.is_some() {
            let address = listen.clone();
            let cold = policy.cold;
            let memory_bytes = policy.memory_bytes();
            let config = bulkhead_worker::Config {
                first_key: Some(cluster.operators[operator.index()].first_key().clone()),
                control,
                listen,
                address,
                cold,
                memory_bytes,
                disk_bytes: policy.disk_bytes(),
                release,
                retention: self.retention(operator),
                has_spares: policy.spares > 0,
            };
            return Box::pin(async { match bulkhead_worker::run(host, config, key).await? {} });
        }
        let admin = self.admin_key.public().clone();
        let workers = cluster.operators[operator.index()].gateways.clone();
        let config = bulkhead_control::Config {
            release,
            retention: self.retention(operator),
            cluster,
            listen,
            admin,
            workers,
            policy,
        };
        let credulity = Credulity::default();
        credulity.follow(
            self.scenario
                .cheats
                .get(&operator)
                .map_or(&[], Vec::as_slice),
        );
        let status = Default::default();
        let node = bulkhead_control::run_judged(host, config, key, status, credulity.wrap_judge());
        Box::pin(async { match node.await? {} })
    }

    fn bidder(&self, host: &Host, bidder: Arc<Bidder>, name: String) -> Process {
        let host = host.clone();
        let contacts = self.contacts.clone();
        let history = self.history.clone();
        let finished = self.finished.clone();
        Box::pin(async move {
            bidder.run(host, contacts, &history).await?;
            finished.lock().insert(name);
            Ok(())
        })
    }

    pub fn has_finished(&self, member: &Member) -> bool {
        self.finished.lock().contains(&member.name())
    }

    pub fn unfinished_bidders(&self) -> Vec<String> {
        let bidders = self
            .members()
            .into_iter()
            .filter(|member| matches!(member, Member::Bidder(_)));
        bidders
            .filter(|member| !self.has_finished(member))
            .map(|member| member.name())
            .collect()
    }

    /// Gives up after a while, since the control node may be dead.
    pub async fn drain(&self, Node { operator, worker }: Node, drain: bool) {
        let keys = [(operator, self.admin_key.clone())].into();
        if let Ok(admin) = Admin::new(&self.world.host(), &self.contacts, keys) {
            let request = Request::Drain {
                worker: address(operator, worker),
                drain,
            };
            admin.survey(&request, 1, Duration::from_secs(5)).await;
        }
    }

    /// Which of an operator's processes wait for its administrator's word.
    pub async fn waiting(&self, operator: OperatorId) -> Vec<Waiting> {
        self.status(operator).await.unwrap_or_default().waiting
    }

    /// Gives the word once. It may be lost.
    pub async fn vouch(&self, operator: OperatorId, waiting: &Waiting) {
        let keys = [(operator, self.admin_key.clone())].into();
        if let Ok(admin) = Admin::new(&self.world.host(), &self.contacts, keys) {
            let Waiting { start, word, .. } = *waiting;
            let request = Request::Vouch { start, word };
            admin.survey(&request, 1, Duration::from_secs(1)).await;
        }
    }

    async fn status(&self, operator: OperatorId) -> Option<Status> {
        self.admin
            .statuses(Duration::from_millis(300))
            .await
            .remove(&operator)
    }

    /// Whether every running process of an honest operator has caught up, by its own account.
    pub async fn has_rejoined(&self, operator: OperatorId) -> bool {
        let status = self.status(operator).await.unwrap_or_default();
        // A status can be older than a deployment whose shards the lost disk was already given.
        let deployed = self.scenario.exchanges.iter().take(*self.proposed.lock());
        let mut shards = deployed.flat_map(|it| {
            let count = it.program.shards.max(self.wiretap.most_shards(it.id));
            (0..count).map(|index| (it.id, index))
        });
        let running = || {
            self.nodes_of(operator)
                .filter(|node| self.machine(&Member::Node(*node)).is_up())
        };
        status.phase == Phase::Ready
            && shards.all(|shard| running().any(|node| self.wiretap.is_serving(node, shard)))
            && self.is_ready_now(operator).await
    }

    /// On an old link, a status may come from a process that has crashed since it sent it. To take
    /// that for the new one's would let a further operator be struck while this one is still out. A
    /// new link has no such past.
    async fn is_ready_now(&self, operator: OperatorId) -> bool {
        let keys = [(operator, self.admin_key.clone())].into();
        let Ok(admin) = Admin::new(&self.world.host(), &self.contacts, keys) else {
            return false;
        };
        let statuses = admin.statuses(Duration::from_secs(1)).await;
        statuses
            .get(&operator)
            .is_some_and(|status| status.phase == Phase::Ready)
    }
}

type Process = futures::future::BoxFuture<'static, anyhow::Result<()>>;
