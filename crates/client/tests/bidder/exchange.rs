//! Seven real operators in the simulator, with `lane` deployed. A test may rewrite what a bidder
//! hears.

use bulkhead_client::{
    Admin, Client, Config, Ending, Error, Fate, Focus, NewLoad, Order, Post, PostOptions, Ticket,
};
use bulkhead_engine::Engine;
use bulkhead_host::{Host, backend::Connection};
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{Committee, OperatorId, Party, SecretKey, Window, codec};
use bulkhead_protocol::{
    admin::Phase,
    bidder::Reply,
    extract::Extract,
    genesis::{Cluster, Contact},
    limits::Quota,
    load,
    motion::{Bidder, Change, Schedule},
    operator::Policy,
};
use bulkhead_simulator::{
    Machine, World,
    tap::{self, Dial, Tap},
};
use bulkhead_worker::Retention;
use serde_json::{Value as Json, json};
use std::{io, sync::Arc};

const LANE: &str = include_str!("../../../../examples/lane.bh");
pub const WINDOW: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};
/// Where the auctions run that are posted in [`WINDOW`].
pub const NEXT: Window = Window { round: 1, ..WINDOW };
pub const CARRIER: Party = Party { number: 0, role: 0 };
pub const SHIPPER: Party = Party { number: 0, role: 1 };
pub const AUCTIONS: usize = 3;
const WORKERS: usize = 2;

pub struct Exchange {
    pub world: World,
    pub admin: Admin,
    pub engine: Engine,
    settings: Settings,
}

/// What each operator's file would say.
struct Settings {
    policy: Policy,
    retention: Option<Retention>,
}

/// What is deployed, and on what terms.
#[derive(Clone)]
pub struct Setup {
    pub source: &'static str,
    /// The parameters of the first round's auctions.
    pub auctions: Vec<Vec<u64>>,
    pub quota: Quota,
    pub policy: Policy,
    pub retention: Option<Retention>,
    pub shards: u16,
}

impl Default for Setup {
    fn default() -> Self {
        let auctions = vec![vec![SHIPPER.to_word(), 100]; AUCTIONS];
        Self {
            source: LANE,
            auctions,
            quota: Quota::UNLIMITED,
            policy: Policy::default(),
            retention: None,
            shards: 1,
        }
    }
}

/// Changes a reply from an operator, or loses it.
pub type Lie = Arc<dyn Fn(OperatorId, Reply) -> Option<Reply> + Send + Sync>;

/// Gives any number of replies in place of one.
pub type Flood = Arc<dyn Fn(OperatorId, Reply) -> Vec<Reply> + Send + Sync>;

/// Has a bidder that waits for a close turn to proofs as soon as it is answered.
pub fn without_extracts(mut reply: Reply) -> Reply {
    if let Reply::Extracts(answer) = &mut reply {
        answer.parts = vec![(0, Extract::TooLong)];
        answer.head.signatures.clear();
    }
    reply
}

/// For a lie about results that come with proofs.
pub fn by_proofs(lie: Lie) -> Lie {
    Arc::new(move |operator, reply| match reply {
        Reply::Extracts(_) => Some(without_extracts(reply)),
        reply => lie(operator, reply),
    })
}

pub fn operator_key(operator: OperatorId) -> SecretKey {
    SecretKey::from_seed(&[operator.0; 32])
}

pub fn admin_key() -> SecretKey {
    SecretKey::from_seed(&[99; 32])
}

pub fn party_key(party: Party) -> SecretKey {
    SecretKey::from_seed(&[100 + party.role + 10 * party.number as u8; 32])
}

pub fn offer(auction: u32, linehaul: u32) -> Order {
    let value = Some(json!({"linehaul": linehaul, "fuel": 0, "transit": 1}));
    Order {
        auction,
        input: 1,
        slot: 0,
        version: None,
        value,
    }
}

pub fn terms(auction: u32, reserve: u32) -> Order {
    Order {
        input: 0,
        value: Some(json!({"reserve": reserve, "max_transit": 9})),
        ..offer(auction, 0)
    }
}

pub fn withdrawal(auction: u32) -> Order {
    Order {
        value: None,
        ..offer(auction, 0)
    }
}

/// A posting of the shipper's, with terms if it has a reserve.
pub fn load(reference: u64, miles: u64, reserve: Option<u32>) -> Post {
    let terms = reserve.and_then(|reserve| terms(0, reserve).value);
    let load = NewLoad {
        parameters: vec![SHIPPER.to_word(), miles],
        inputs: terms.map(|terms| (0, terms)).into_iter().collect(),
        ..NewLoad::default()
    };
    Post::of(reference, load)
}

/// Signs the posts as one that has read no news.
pub async fn sign_posts(client: &Client, posts: Vec<Post>) -> Result<Vec<Ticket>, Error> {
    Ok(client.post(posts, PostOptions::default()).await?.tickets)
}

/// Posts one load, and waits for the fate of its row.
pub async fn post(client: &Client, post: Post) -> Fate {
    let mut tickets = sign_posts(client, vec![post]).await.unwrap();
    tickets.remove(0).verdict().await.unwrap().fate
}

/// How the party's loads have ended by the listing of this round, each with its reference.
pub async fn ends(client: &Client, round: u64) -> Vec<(String, load::Ending)> {
    let update = client.loads_since(0, round).await.unwrap();
    let ends = update.news.into_iter().flat_map(|news| news.ends);
    Vec::from_iter(ends.map(|end| (end.load.reference.to_string(), end.ending)))
}

/// Submits one order, and waits for its fate.
pub async fn send(client: &Client, order: Order) -> Fate {
    client
        .submit(WINDOW, vec![order])
        .await
        .unwrap()
        .remove(0)
        .verdict()
        .await
        .unwrap()
        .fate
}

/// As [`send`], with any version.
pub async fn replay(client: &Client, order: Order) -> Fate {
    let mut tickets = client.replay(WINDOW, vec![order]).await.unwrap();
    tickets.remove(0).verdict().await.unwrap().fate
}

impl Exchange {
    pub async fn open(world: World) -> Self {
        Self::set_up(world, Setup::default()).await
    }

    pub async fn set_up(
        world: World,
        Setup {
            source,
            auctions,
            quota,
            policy,
            retention,
            shards,
        }: Setup,
    ) -> Self {
        let settings = Settings { policy, retention };
        let contact = |operator: OperatorId| Contact {
            former: Vec::new(),
            root: None,
            key: operator_key(operator).public().clone(),
            control: format!("{operator}:100"),
            gateways: (1..=WORKERS)
                .map(|number| format!("{operator}:10{number}"))
                .collect(),
        };
        let cluster = Cluster {
            operators: Committee::Seven.operators().map(contact).collect(),
        };
        for operator in Committee::Seven.operators() {
            boot(&world, &cluster, operator, &settings);
        }
        let admin = Admin::of_all(&world.host(), &cluster, &admin_key()).unwrap();
        admin
            .until(7, |status| (status.phase == Phase::Ready).then_some(()))
            .await;

        let engine = Engine::new(
            bulkhead_compiler::compile(source, Default::default())
                .unwrap()
                .into(),
        );
        let mut program =
            bulkhead_deployment::describe("lane", source, &engine, shards, TripleLayout::SMALL);
        // A round with groups is cleared as one, which no budget pays for without a limit.
        if program.form.group_key.is_some() {
            program.capacity.auctions = 100;
        }
        let bidder = |party| Bidder {
            party,
            key: party_key(party).public().clone(),
            quota,
        };
        admin
            .change(Change::Deploy {
                program: program.into(),
                schedule: Schedule::BY_HAND,
            })
            .await
            .unwrap();
        admin
            .change(Change::Admit {
                deployment: 0,
                bidders: [CARRIER, SHIPPER].map(bidder).into(),
            })
            .await
            .unwrap();
        admin.list(0, 0, 0, auctions).await.unwrap();
        Self {
            world,
            admin,
            engine,
            settings,
        }
    }

    /// Starts every operator again, and an administrator that has no links from before.
    pub fn restart(&mut self) {
        let cluster = self.admin.cluster().clone();
        for operator in Committee::Seven.operators() {
            boot(&self.world, &cluster, operator, &self.settings);
        }
        self.admin = Admin::of_all(&self.world.host(), &cluster, &admin_key()).unwrap();
    }

    pub fn restart_operator(&self, operator: OperatorId) {
        boot(&self.world, self.admin.cluster(), operator, &self.settings);
    }

    pub fn restart_worker(&self, operator: OperatorId, worker: &Machine) {
        let control = &self.admin.cluster().operators[operator.index()].control;
        boot_worker(worker, control, operator, &self.settings);
    }

    /// Starts an operator again, with empty disks at its workers.
    pub fn replace_worker_disks(&self, operator: OperatorId) {
        self.node(operator.0, 0).crash();
        for number in 1..=WORKERS {
            self.node(operator.0, number).wipe();
        }
        self.restart_operator(operator);
    }

    /// Number 0 is the control node, and the rest are workers.
    pub fn node(&self, operator: u8, number: usize) -> Machine {
        self.world
            .machine(&format!("operator-{operator}:10{number}"))
    }

    pub fn machine(&self, party: Party) -> Machine {
        self.world.machine(&format!("{party:?}"))
    }

    pub fn config(&self, party: Party) -> Config {
        let config = Config::new(
            self.admin.cluster().clone(),
            "lane".into(),
            party_key(party),
        );
        Config {
            engine: Some(self.engine.clone()),
            ..config
        }
    }

    pub async fn client(&self, party: Party) -> Client {
        self.client_hearing(party, Arc::new(|_, reply| Some(reply)))
            .await
    }

    /// Boots the party's machine, on whatever its disk holds.
    pub async fn client_hearing(&self, party: Party, lie: Lie) -> Client {
        let flood = move |operator, reply| lie(operator, reply).into_iter().collect();
        self.client_flooded(party, Arc::new(flood)).await
    }

    /// It is not told its quota, so it sends what the operators have no room for.
    pub async fn client_without_ceiling(&self, party: Party) -> Client {
        let hide = |_, mut reply| {
            if let Reply::Auctions { ceiling, .. } = &mut reply {
                *ceiling = None;
            }
            Some(reply)
        };
        self.client_hearing(party, Arc::new(hide)).await
    }

    pub async fn client_flooded(&self, party: Party, lie: Flood) -> Client {
        self.client_on(&self.machine(party), party, lie).await
    }

    pub async fn client_on(&self, machine: &Machine, party: Party, lie: Flood) -> Client {
        self.client_through(machine, party, vec![lie]).await
    }

    /// Each reply that one lie gives goes through the next, once the client reads it.
    pub async fn client_through(
        &self,
        machine: &Machine,
        party: Party,
        lies: Vec<Flood>,
    ) -> Client {
        Client::start(boot_lied_to(machine, lies), self.config(party))
            .await
            .unwrap()
    }

    /// Closes the window, and gives each of the client's auctions with its public and private
    /// outputs.
    pub async fn results(&self, client: &Client) -> Vec<(u32, Json)> {
        self.admin.close(WINDOW).await;
        let show = |ending: &Ending| match ending {
            Ending::Result { public, private } => {
                let mut public = self.engine.public(public).unwrap();
                // No test can foretell it.
                public.remove("lot");
                json!([public, private])
            }
            Ending::Abort { .. } => json!("abort"),
        };
        let published = client.results(WINDOW, &Focus::OWN).await.unwrap();
        assert!(
            published
                .results
                .iter()
                .all(|result| result.blamed.is_empty()),
            "an honest bidder was named"
        );
        published
            .results
            .iter()
            .map(|result| (result.auction, show(&result.ending)))
            .collect()
    }
}

pub fn boot_lied_to(machine: &Machine, lies: Vec<Flood>) -> Host {
    let mut host = machine.boot();
    for lie in lies {
        host = tap::install(&host, Lying(lie));
    }
    host
}

fn boot(world: &World, cluster: &Cluster, operator: OperatorId, settings: &Settings) {
    let policy = settings.policy;
    let Contact {
        control, gateways, ..
    } = cluster.operators[operator.index()].clone();
    let key = operator_key(operator);
    for address in &gateways {
        boot_worker(&world.machine(address), &control, operator, settings);
    }
    let host = world.machine(&control).boot();
    let cluster = cluster.clone();
    let admin = admin_key().public().clone();
    let config = bulkhead_control::Config {
        release: bulkhead_deployment::this_release().clone(),
        retention: None,
        cluster,
        listen: control,
        admin,
        workers: gateways,
        policy,
    };
    start_on_a_folder(&host, bulkhead_control::run(host.clone(), config, key));
}

fn boot_worker(machine: &Machine, control: &str, operator: OperatorId, settings: &Settings) {
    let policy = settings.policy;
    let host = machine.boot();
    let config = bulkhead_worker::Config {
        first_key: None,
        control: control.into(),
        listen: machine.name().into(),
        address: machine.name().into(),
        cold: false,
        memory_bytes: policy.memory_bytes(),
        disk_bytes: policy.disk_bytes(),
        has_spares: policy.spares > 0,
        release: bulkhead_deployment::this_release().clone(),
        retention: settings.retention.clone(),
    };
    let worker = bulkhead_worker::run(host.clone(), config, operator_key(operator));
    start_on_a_folder(&host, worker);
}

/// Makes a folder first if the disk is empty, as the node's operator would.
fn start_on_a_folder<T: Send + 'static>(
    host: &Host,
    node: impl Future<Output = T> + Send + 'static,
) {
    let disk = host.clone();
    host.spawn(async move {
        bulkhead_folder::admit_if_empty(&disk).await.unwrap();
        node.await
    })
    .detach();
}

struct Lying(Flood);

impl Tap for Lying {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        let connection = dial.connect().await?;
        let from = Committee::Seven
            .operators()
            .find(|it| operator_key(*it).public() == dial.peer)
            .unwrap();
        let lie = self.0.clone();
        Ok(tap::rewrite_received(connection, move |frame| {
            let replies = lie(from, codec::decode(&frame).unwrap());
            Ok(replies.into_iter().map(|reply| codec::encode(&reply)))
        }))
    }
}
