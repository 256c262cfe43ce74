//! Seven logs in the simulator. Each rejoins as a control node does, and all that they deliver is
//! compared.

use crate::filter::{self, Filter};
use bulkhead_consensus::{
    Block, Bulk, Config, ConsensusEpoch, Effect, Final, Judge, LIMITS, Log, LogMessage, Position,
    Status, Timing, Trial, Verifier,
};
use bulkhead_host::{Host, Mesh, Tasks};
use bulkhead_primitives::{OperatorId, Roster, SecretKey, Signed, codec};
use bulkhead_protocol::{
    folder::Folder,
    genesis::{FORMAT, Genesis},
    incarnation::{Incarnation, NewIncarnation, Scope},
    ledger::{Entry, Ledger, Process},
};
use bulkhead_simulator::{Machine, World};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};
use tokio::sync::mpsc;

pub const SIZE: usize = 7;
/// Second processes with the keys of operators 0 and 1. While they run, so do two networks: each
/// half listens to all, but the twins and operators 5 and 6 speak to the twins in place of the
/// originals.
pub const TWINS: [usize; 2] = [SIZE, SIZE + 1];

#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    /// It votes in every epoch: it never has, or it trusts its disk.
    Voting,
    /// It announces itself, and votes in the epochs in which the ledger names it.
    Fenced,
    Following,
    /// Its ledger lags so far that it keeps asking to vote in the first epoch.
    Lagging,
}

pub struct Cluster {
    pub world: World,
    has_twins: bool,
    seats: Vec<Arc<Mutex<Seat>>>,
    /// The longest log that anyone has delivered.
    agreed: Arc<Mutex<Vec<Bytes>>>,
    filter: Filter,
}

#[derive(Default)]
struct Seat {
    submissions: Option<mpsc::UnboundedSender<Bytes>>,
    delivered: usize,
    status: Status,
    /// The lots that ended an epoch.
    endings: Vec<Final>,
}

pub fn key(index: usize) -> SecretKey {
    SecretKey::from_seed(&[(index % SIZE) as u8; 32])
}

fn genesis() -> Genesis {
    let keys = (0..SIZE).map(|index| key(index).public().clone()).collect();
    Genesis {
        format: FORMAT,
        roots: Vec::new(),
        predecessor: None,
        migration: None,
        keys,
        nonces: Vec::new(),
        seeds: Vec::new(),
    }
}

pub fn roster() -> Roster {
    genesis().roster().unwrap()
}

pub fn announcement(index: usize, incarnation: Incarnation, nonce: [u8; 16]) -> Bytes {
    let announcement = NewIncarnation {
        scope: Scope::Control,
        incarnation,
        nonce,
        folder: Some(Folder::FOUNDER),
    };
    let signed = Signed::new(
        announcement,
        &roster(),
        OperatorId((index % SIZE) as u8),
        &key(index),
    );
    codec::encode(&Entry::Incarnation(signed))
}

const UNILATERAL: &[u8] = b"unilateral";
/// An announcement under this nonce is paid from the purse for its signer.
pub const PAID_NONCE: [u8; 16] = [0xaa; 16];

/// An entry as long as an announcement, which is paid from the purse for this signer.
pub fn unilateral(signer: usize, number: usize) -> Bytes {
    let number = format!("{number:120}");
    [UNILATERAL, &[signer as u8], number.as_bytes()]
        .concat()
        .into()
}

/// Takes every entry for a joint one, unless it was made by [`unilateral`] or has the
/// [`PAID_NONCE`].
struct ByMark;

impl Judge for ByMark {
    fn follow(&mut self, _: &Final) {}

    fn effect(&self, entry: &[u8]) -> Effect {
        if let Ok(Entry::Incarnation(announcement)) = codec::decode(entry)
            && announcement.statement.nonce == PAID_NONCE
        {
            return Effect::Unilateral(announcement.signer);
        }
        match entry.strip_prefix(UNILATERAL) {
            Some([signer, ..]) => Effect::Unilateral(OperatorId(*signer)),
            _ => Effect::Joint,
        }
    }

    fn bulk(&self, entry: &[u8]) -> Option<Bulk> {
        entry.starts_with(b"bulk").then_some(Bulk::Background)
    }

    fn still_counts(&self, _: &[u8]) -> bool {
        true
    }

    fn try_after(&self, _: &[&Block]) -> Trial {
        Box::new(|entry| Self.effect(entry))
    }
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
            filter: Filter::default(),
        };
        (0..size).for_each(|index| cluster.boot(index, Start::Voting));
        cluster.world.sleep(Duration::from_secs(1)).await;
        cluster
    }

    pub fn machine(&self, index: usize) -> Machine {
        self.world.machine(&format!("m{index}"))
    }

    pub fn boot(&self, index: usize, start: Start) {
        let host = filter::apply(&self.machine(index).boot(), index, &self.filter);
        let (submissions, queue) = mpsc::unbounded_channel();
        *self.seats[index].lock() = Seat {
            submissions: Some(submissions),
            ..Seat::default()
        };
        let (seat, agreed) = (self.seats[index].clone(), self.agreed.clone());
        let twin_offset = if self.has_twins && index >= 5 {
            SIZE
        } else {
            0
        };
        host.spawn(operate(
            host.clone(),
            (index, twin_offset),
            start,
            queue,
            seat,
            agreed,
        ))
        .detach();
    }

    pub fn status(&self, index: usize) -> Status {
        self.seats[index].lock().status.clone()
    }

    /// From now on, a message from one machine to another is lost if this says so.
    pub fn lose(
        &self,
        mut is_lost: impl FnMut(usize, usize, &LogMessage) -> bool + Send + 'static,
    ) {
        self.rewrite(move |from, to, sent| {
            if is_lost(from, to, &sent) {
                Vec::new()
            } else {
                vec![sent]
            }
        });
    }

    /// From now on, what this gives travels in place of a message from one machine to another.
    pub fn rewrite(
        &self,
        rewrite: impl FnMut(usize, usize, LogMessage) -> Vec<LogMessage> + Send + 'static,
    ) {
        *self.filter.lock() = Some(Box::new(rewrite));
    }

    pub fn endings(&self, index: usize) -> Vec<Final> {
        self.seats[index].lock().endings.clone()
    }

    pub fn submit(&self, index: usize, entry: impl Into<Bytes>) {
        self.seats[index]
            .lock()
            .submissions
            .as_ref()
            .unwrap()
            .send(entry.into())
            .ok();
    }

    pub fn has(&self, index: usize, entry: &[u8]) -> bool {
        let delivered = self.seats[index].lock().delivered;
        self.agreed.lock()[..delivered]
            .iter()
            .any(|delivered| delivered == entry)
    }

    pub async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.world.sleep(Duration::from_millis(1)).await;
        }
    }

    /// Has each of these operators submit an entry, and gives the virtual time until all of them
    /// have all.
    pub async fn order(&self, operators: &[usize]) -> Duration {
        let start = self.world.elapsed();
        let entries: Vec<_> = operators
            .iter()
            .map(|index| format!("{index} at {start:?}"))
            .collect();
        operators
            .iter()
            .zip(&entries)
            .for_each(|(&index, entry)| self.submit(index, entry.clone()));
        let has_all = |&index: &usize| {
            entries
                .iter()
                .all(|entry| self.has(index, entry.as_bytes()))
        };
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
        let machine = peer.index()
            + if peer.index() < TWINS.len() {
                twin_offset
            } else {
                0
            };
        mesh.route(peer, &format!("m{machine}:1"), roster.key(peer).unwrap());
    }
    let mut follower = Follower {
        verifier: Verifier::new(&roster),
        ledger: Ledger::new(genesis()).unwrap(),
        epoch: ConsensusEpoch::FIRST,
        seat: seat.clone(),
        agreed,
    };
    let config = Config {
        cold: None,
        start: Position::genesis(&roster),
        roster,
        me,
        key: key(index),
        timing: Timing::default(),
        judge: Box::new(ByMark),
    };
    let mut log = Log::open(&host, config, (mesh, inbox), |stored| follower.take(stored))
        .await
        .unwrap();
    let nonce = u128::from(host.wall_clock().unix_micros).to_le_bytes();
    let mut settled = None;
    loop {
        if start == Start::Lagging {
            log.vote(ConsensusEpoch::FIRST);
        }
        if settled.replace(follower.epoch) != Some(follower.epoch) {
            if start == Start::Voting || follower.ledger.names(me, Process::Successor(nonce)) {
                log.vote(follower.epoch);
            } else if start == Start::Fenced {
                log.submit(announcement(
                    index,
                    follower.ledger.incarnation(Scope::Control, me) + 1,
                    nonce,
                ));
            }
        }
        tokio::select! {
            biased;
            Some(entry) = submissions.recv() => log.submit(entry),
            delivered = log.next() => follower.take(&delivered.unwrap()),
            () = host.sleep(Duration::from_millis(50)) => {}
        }
        seat.lock().status = log.status();
    }
}

/// Checks what one log delivers, and keeps its ledger.
struct Follower {
    verifier: Verifier,
    ledger: Ledger,
    epoch: ConsensusEpoch,
    seat: Arc<Mutex<Seat>>,
    agreed: Arc<Mutex<Vec<Bytes>>>,
}

impl Follower {
    fn take(&mut self, delivered: &Final) {
        self.verifier.extend(delivered).unwrap();
        let mut seat = self.seat.lock();
        let mut agreed = self.agreed.lock();
        let incarnations = self.ledger.control_incarnations();
        for entry in delivered.entries() {
            match agreed.get(seat.delivered) {
                Some(earlier) => assert_eq!(entry, earlier, "the log has forked"),
                None => agreed.push(entry.clone()),
            }
            seat.delivered += 1;
            if let Ok(entry) = codec::decode(entry) {
                self.ledger.apply(&entry).ok();
            }
        }
        if self.ledger.control_incarnations() != incarnations {
            self.epoch = ConsensusEpoch {
                follows: delivered.view(),
            };
            seat.endings.push(delivered.clone());
        }
    }
}

async fn open_door(host: &Host, index: usize, mesh: Mesh) -> Tasks {
    let mut listener = host
        .listen(&format!("m{index}:1"), &key(index))
        .await
        .unwrap();
    let mut tasks = Tasks::default();
    tasks.keep(host.spawn(async move {
        let roster = roster();
        loop {
            let incoming = listener.accept().await;
            mesh.adopt(
                roster.operator(incoming.peer()).unwrap(),
                incoming.admit(LIMITS),
            );
        }
    }));
    tasks
}
