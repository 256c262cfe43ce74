//! Seven logs in the simulator. Each rejoins as a control node does, and all that they deliver is compared.

use bulkhead_host::{Host, Mesh, Tasks};
use bulkhead_log::{Config, Final, LIMITS, Log, Status, Timing, Verifier};
use bulkhead_primitives::{Digest, OperatorId, Roster, SecretKey};
use bulkhead_simulator::{Machine, World};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

pub const SIZE: usize = 7;
/// Second processes with the keys of operators 0 and 1. While they run, so do two networks: each half
/// listens to all, but the twins and operators 5 and 6 speak to the twins in place of the originals.
pub const TWINS: [usize; 2] = [SIZE, SIZE + 1];

#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    /// It votes at once: it never has, or it trusts its disk.
    Voting,
    /// It votes once an entry of its own is final.
    Fenced,
    Following,
}

pub struct Cluster {
    pub world: World,
    has_twins: bool,
    seats: Vec<Arc<Mutex<Seat>>>,
    /// The longest log that anyone has delivered.
    agreed: Arc<Mutex<Vec<Bytes>>>,
}

#[derive(Default)]
struct Seat {
    submissions: Option<mpsc::UnboundedSender<Bytes>>,
    delivered: usize,
    status: Status,
}

fn key(index: usize) -> SecretKey {
    SecretKey::from_seed(&[(index % SIZE) as u8; 32])
}

pub fn roster() -> Roster {
    Roster::new(Digest::ZERO, (0..SIZE).map(|index| key(index).public().clone()).collect()).unwrap()
}

impl Cluster {
    pub async fn start(world: World) -> Self {
        Self::start_with(world, &[]).await
    }

    pub async fn start_with(world: World, twins: &[usize]) -> Self {
        let (size, has_twins) = (SIZE + twins.len(), !twins.is_empty());
        let cluster = Self {
            world,
            has_twins,
            seats: (0..size).map(|_| Arc::default()).collect(),
            agreed: Arc::default(),
        };
        (0..size).for_each(|index| cluster.boot(index, Start::Voting));
        cluster.world.sleep(Duration::from_secs(1)).await;
        cluster
    }

    pub fn machine(&self, index: usize) -> Machine {
        self.world.machine(&format!("m{index}"))
    }

    pub fn boot(&self, index: usize, start: Start) {
        let (host, (submissions, queue)) = (self.machine(index).boot(), mpsc::unbounded_channel());
        *self.seats[index].lock() = Seat { submissions: Some(submissions), ..Seat::default() };
        let (seat, agreed) = (self.seats[index].clone(), self.agreed.clone());
        let twin_offset = if self.has_twins && index >= 5 { SIZE } else { 0 };
        host.spawn(operate(host.clone(), (index, twin_offset), start, queue, seat, agreed)).detach();
    }

    pub fn status(&self, index: usize) -> Status {
        self.seats[index].lock().status.clone()
    }

    pub fn submit(&self, index: usize, entry: impl Into<Bytes>) {
        self.seats[index].lock().submissions.as_ref().unwrap().send(entry.into()).ok();
    }

    pub fn has(&self, index: usize, entry: &[u8]) -> bool {
        let delivered = self.seats[index].lock().delivered;
        self.agreed.lock()[..delivered].iter().any(|delivered| delivered == entry)
    }

    pub async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.world.sleep(Duration::from_millis(1)).await;
        }
    }

    /// Has each of these operators submit an entry, and gives the virtual time until all of them have all.
    pub async fn order(&self, operators: &[usize]) -> Duration {
        let start = self.world.elapsed();
        let entries: Vec<_> = operators.iter().map(|index| format!("{index} at {start:?}")).collect();
        operators.iter().zip(&entries).for_each(|(&index, entry)| self.submit(index, entry.clone()));
        let has_all = |&index: &usize| entries.iter().all(|entry| self.has(index, entry.as_bytes()));
        self.until(|| operators.iter().all(has_all)).await;
        self.world.elapsed() - start
    }
}

async fn operate(
    host: Host,
    (index, twin_offset): (usize, usize),
    start: Start,
    mut submissions: mpsc::UnboundedReceiver<Bytes>,
    seat: Arc<Mutex<Seat>>,
    agreed: Arc<Mutex<Vec<Bytes>>>,
) {
    let (me, roster) = (OperatorId((index % SIZE) as u8), roster());
    let (mesh, inbox) = Mesh::new(&host, &key(index), LIMITS, None);
    let _door = open_door(&host, index, mesh.clone()).await;
    for peer in roster.committee().peers(me) {
        let machine = peer.index() + if peer.index() < TWINS.len() { twin_offset } else { 0 };
        mesh.route(peer, &format!("m{machine}:1"), roster.key(peer).unwrap());
    }
    let mut verifier = Verifier::new(&roster);
    let mut record = |delivered: &Final| {
        verifier.extend(delivered).unwrap();
        let (mut seat, mut agreed) = (seat.lock(), agreed.lock());
        for entry in delivered.entries() {
            match agreed.get(seat.delivered) {
                Some(earlier) => assert_eq!(entry, earlier, "the log has forked"),
                None => agreed.push(entry.clone()),
            }
            seat.delivered += 1;
        }
    };
    let config = Config { roster, me, key: key(index), timing: Timing::default() };
    let mut log = Log::open(&host, config, (mesh, inbox), &mut record).await.unwrap();
    let fence = Bytes::from(format!("{me} is back at {:?}", host.now()));
    match start {
        Start::Voting => log.vote(),
        Start::Fenced => log.submit(fence.clone()),
        Start::Following => {}
    }
    loop {
        tokio::select! {
            biased;
            Some(entry) = submissions.recv() => log.submit(entry),
            delivered = log.next() => {
                let delivered = delivered.unwrap();
                record(&delivered);
                if delivered.entries().any(|entry| *entry == fence) {
                    log.vote();
                }
            }
            () = host.sleep(Duration::from_millis(50)) => {}
        }
        seat.lock().status = log.status();
    }
}

async fn open_door(host: &Host, index: usize, mesh: Mesh) -> Tasks {
    let mut listener = host.listen(&format!("m{index}:1"), &key(index)).await.unwrap();
    let mut tasks = Tasks::default();
    tasks.keep(host.spawn(async move {
        let roster = roster();
        loop {
            let incoming = listener.accept().await;
            mesh.adopt(roster.operator(incoming.peer()).unwrap(), incoming.admit(LIMITS));
        }
    }));
    tasks
}
