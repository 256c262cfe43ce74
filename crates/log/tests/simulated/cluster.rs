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
    SecretKey::from_seed(&[index as u8; 32])
}

pub fn roster() -> Roster {
    Roster::new(Digest::ZERO, (0..SIZE).map(|index| key(index).public().clone()).collect()).unwrap()
}

impl Cluster {
    pub async fn start(world: World) -> Self {
        let cluster =
            Self { world, seats: (0..SIZE).map(|_| Arc::default()).collect(), agreed: Arc::default() };
        (0..SIZE).for_each(|index| cluster.boot(index, Start::Voting));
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
        host.spawn(operate(host.clone(), index, start, queue, seat, agreed)).detach();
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
    index: usize,
    start: Start,
    mut submissions: mpsc::UnboundedReceiver<Bytes>,
    seat: Arc<Mutex<Seat>>,
    agreed: Arc<Mutex<Vec<Bytes>>>,
) {
    let (me, roster) = (OperatorId(index as u8), roster());
    let (mesh, inbox) = Mesh::new(&host, &key(index), LIMITS, None);
    let _door = open_door(&host, index, mesh.clone()).await;
    for peer in roster.committee().peers(me) {
        mesh.route(peer, &format!("m{}:1", peer.0), roster.key(peer).unwrap());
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
