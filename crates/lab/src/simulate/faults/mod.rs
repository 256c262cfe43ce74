//! Faults, drawn at random and kept within the fault model.
//!
//! Any number of machines may be down, paused or cut off. But only t operators at a time may be
//! *faulty*: those that cheat, and those that have lost a disk and not yet rejoined. Two more kinds
//! of trouble use up the same allowance, since beyond it nobody promises progress: an operator that
//! is gone for good, and one that restarts in a cluster that has no
//! administrators who vouch for disks.

mod kinds;
mod moves;
mod restarts;

pub use kinds::Fault;

use super::{
    cluster::{Cluster, Member},
    scenario::{draw_weather, pick, some_millis},
};
use bulkhead_host::Rng;
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_protocol::admin::Word;
use bulkhead_simulator::{DiskImage, LinkConditions, Machine};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

const LONG_OUTAGE: Duration = Duration::from_secs(25);
const BACKUP_GAP: Duration = Duration::from_millis(1_500);

pub struct FaultInjector<'a> {
    cluster: &'a Cluster,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    /// The machines that a fault holds down or paused.
    seized: BTreeSet<String>,
    /// For each faulty operator, how many reasons there are.
    faulty: BTreeMap<OperatorId, u32>,
    /// Those that are dead, or that may have gone on from an old disk.
    faulty_for_good: BTreeSet<OperatorId>,
    /// Those of which a machine has rebooted since they last rejoined, each with a count that tells
    /// one reboot from the next.
    rebooted: BTreeMap<OperatorId, u64>,
    /// For each operator, how many times it has been given an old disk and not rejoined since.
    old_disks: BTreeMap<OperatorId, u32>,
    backups: BTreeMap<String, Vec<DiskImage>>,
    is_a_clock_far_off: bool,
    /// Faults like to strike about these moments.
    closes: Vec<Time>,
    /// Set once it is known.
    end: Option<Time>,
    /// When the latest fault began.
    latest: Time,
}

impl<'a> FaultInjector<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        let faulty = cluster
            .scenario
            .cheats
            .keys()
            .map(|&operator| (operator, 1))
            .collect();
        Self {
            cluster,
            state: RefCell::new(State {
                faulty,
                ..State::default()
            }),
        }
    }

    /// Faults go on until a little after the last of these.
    pub fn learn_closes(&self, closes: Vec<Time>) {
        let mut state = self.state.borrow_mut();
        state.end = closes
            .iter()
            .max()
            .map(|last| *last + Duration::from_secs(1));
        state.closes = closes;
    }

    /// No fault is drawn after this, though disks may still be wiped in turn. `None` until the
    /// closes are known.
    pub fn end(&self) -> Option<Time> {
        self.state.borrow().end
    }

    pub fn latest_fault(&self) -> Time {
        self.state.borrow().latest
    }

    /// The operators that neither cheat, nor are dead, nor may have lost data without knowing.
    pub fn sound_operators(&self) -> Vec<OperatorId> {
        let scenario = &self.cluster.scenario;
        let state = self.state.borrow();
        let is_sound = |it: &OperatorId| {
            !scenario.cheats.contains_key(it) && !state.faulty_for_good.contains(it)
        };
        scenario.committee.operators().filter(is_sound).collect()
    }

    /// Strikes until the end, or for `span_max`. Returns once every fault has passed and all have
    /// rejoined.
    pub async fn run(&self, span_max: Duration) {
        let Cluster {
            world, scenario, ..
        } = self.cluster;
        let random = &mut world.rng();
        let give_up = world.now() + span_max;
        let mut strikes = FuturesUnordered::new();
        let mut last_backup = Time::default();
        while world.now() < self.end().unwrap_or(give_up) {
            if world.now() > last_backup + BACKUP_GAP && scenario.faults.contains(&Fault::OldDisk) {
                last_backup = world.now();
                self.back_up();
            }
            let mut pause =
                world.sleep(random.random_range(Duration::ZERO..2 * scenario.fault_gap));
            // The faults that have struck go on during the pause.
            loop {
                tokio::select! {
                    biased;
                    () = &mut pause => break,
                    Some(_) = strikes.next() => {}
                }
            }
            if let Some(&fault) = scenario.faults.choose(random) {
                strikes.push(self.strike(fault));
            }
        }
        while strikes.next().await.is_some() {}
    }

    /// Plays the administrators, if the scenario has any.
    pub async fn administer(&self) -> Infallible {
        let cluster = self.cluster;
        if !cluster.scenario.has_administrators {
            return std::future::pending().await;
        }
        loop {
            cluster.world.sleep(Duration::from_secs(1)).await;
            let rebooted = self.state.borrow().rebooted.clone();
            for (operator, reboots) in rebooted {
                let waiting = cluster.waiting(operator).await;
                let has_old_disk = self.state.borrow().old_disks.get(&operator) > Some(&0);
                for waiting in &waiting {
                    if waiting.word == Word::Current && !has_old_disk {
                        cluster.vouch(operator, waiting).await;
                    }
                }
                if waiting.is_empty() && self.is_all_back(operator).await {
                    let rebooted = &mut self.state.borrow_mut().rebooted;
                    rebooted.retain(|it, count| (*it, *count) != (operator, reboots));
                }
            }
        }
    }

    /// A worker that is down may have rebooted with a disk that it has yet to hand over.
    async fn is_all_back(&self, operator: OperatorId) -> bool {
        let mut members = self.cluster.nodes_of(operator).map(Member::Node);
        members.all(|member| self.cluster.machine(&member).is_up())
            && self.cluster.has_rejoined(operator).await
    }

    /// `None` if the fault cannot be had just now.
    async fn strike(&self, fault: Fault) -> Option<()> {
        let world = &self.cluster.world;
        let random = &mut self.cluster.world.rng();
        // A window is sealed, cleared and published within a fraction of a second, which chance
        // alone would miss.
        let next_close = self
            .state
            .borrow()
            .closes
            .iter()
            .copied()
            .filter(|close| *close > world.now())
            .min();
        if let Some(close) = next_close
            && random.random_bool(0.4)
        {
            let moment = close - Duration::from_millis(30) + some_millis(16, 600, random);
            world.host().sleep_until_wall_clock(moment).await;
        }
        let victims = self.draw_victims(fault, random);
        let span = some_millis(32, 8_000, random);
        let machines: Vec<_> = victims
            .iter()
            .map(|member| self.cluster.machine(member))
            .collect();
        match fault {
            Fault::Crash
            | Fault::PowerCut
            | Fault::Death
            | Fault::FullDisk
            | Fault::FailedSync
            | Fault::HalfRemoval
            | Fault::FlippedBit
            | Fault::OldDisk
            | Fault::EmptyDisk => {
                return self.restart(fault, &victims, span, random).await;
            }
            Fault::LongOutage if random.random_bool(0.3) => {
                return self
                    .restart(fault, &victims, LONG_OUTAGE + span, random)
                    .await;
            }
            Fault::LongOutage => return None,
            Fault::RollingWipe => return self.wipe_in_turn(random).await,
            Fault::Replacement => return self.replace_in_turn(span, random).await,
            Fault::Retuning => return self.cluster.retune(random).await,
            Fault::Resharding => return self.cluster.reshard_at_random(random).await,
            Fault::Drain => return self.drain(&victims, span).await,
            Fault::Pause => {
                self.seize(&victims)?;
                self.hold(fault, &machines, span, Machine::pause, Machine::resume)
                    .await;
                self.release(&victims);
            }
            Fault::Skew => {
                let size = some_millis(4, 4_000, random);
                let sign = pick(&[-1, 1], random);
                let millis = sign * size.as_millis() as i64;
                self.hold(
                    fault,
                    &machines,
                    4 * span,
                    |it| it.set_skew_millis(millis),
                    |it| it.set_skew_millis(0),
                )
                .await;
            }
            Fault::Starvation => {
                let factor = pick(&[30, 100, 300], random);
                let usual = u32::from(self.cluster.scenario.charges_for_work);
                let starve = |it: &Machine| it.slow_down(factor);
                self.hold(fault, &machines, span, starve, |it| it.slow_down(usual))
                    .await;
            }
            Fault::ClockJump => return self.jump_clocks(&victims, span, random).await,
            Fault::Slowness | Fault::Storm => {
                let slow = LinkConditions {
                    delay: Duration::ZERO..some_millis(100, 4_000, random),
                    ..LinkConditions::CALM
                };
                let weather = Some(if fault == Fault::Storm {
                    draw_weather(0.4, random)
                } else {
                    slow
                });
                self.hold(
                    fault,
                    &machines,
                    span,
                    |it| it.set_weather(weather.clone()),
                    |it| it.set_weather(None),
                )
                .await;
            }
            Fault::Isolation | Fault::Partition | Fault::OneWayCut => {
                let cuts = self.draw_cuts(fault, &machines, random);
                for (from, to) in cuts.iter() {
                    world.cut(from, to);
                }
                self.hold(fault, &machines, span, |_| (), |_| ()).await;
                for (from, to) in cuts.iter() {
                    world.mend(from, to);
                }
            }
        }
        Some(())
    }

    async fn hold(
        &self,
        fault: Fault,
        machines: &[Machine],
        span: Duration,
        start: impl Fn(&Machine),
        end: impl Fn(&Machine),
    ) {
        let names: Vec<_> = machines.iter().map(Machine::name).take(16).collect();
        tracing::info!(path = format!("fault: {fault:?}"), ?span, ?names);
        self.state.borrow_mut().latest = self.cluster.world.now();
        for machine in machines {
            start(machine);
        }
        self.cluster.world.sleep(span).await;
        for machine in machines {
            end(machine);
        }
    }

    /// One bidder, one process of an operator, or one or more whole operators.
    fn draw_victims(&self, fault: Fault, random: &mut Rng) -> Vec<Member> {
        let committee = self.cluster.scenario.committee;
        let spares_bidders = matches!(fault, Fault::Death | Fault::OldDisk);
        let operators = match (fault, random.random_range(0..6)) {
            (Fault::PowerCut, _)
            | (Fault::Storm | Fault::Starvation | Fault::FailedSync | Fault::HalfRemoval, 0..3) => {
                committee.size()
            }
            (Fault::Partition, _) => random.random_range(1..=committee.size() / 2),
            (_, 0) if !spares_bidders => {
                let bidder = self.cluster.bidders.lock().choose(random).cloned();
                return Vec::from_iter(bidder.map(Member::Bidder));
            }
            (Fault::Death, _) | (_, 0..3) => 1,
            _ => {
                let node = self.cluster.nodes().choose(random);
                return Vec::from_iter(node.map(Member::Node));
            }
        };
        let operators = committee.operators().sample(random, operators);
        operators
            .into_iter()
            .flat_map(|operator| self.cluster.nodes_of(operator))
            .map(Member::Node)
            .collect()
    }

    fn draw_cuts(
        &self,
        fault: Fault,
        inside: &[Machine],
        random: &mut Rng,
    ) -> Vec<(Machine, Machine)> {
        let mut outside = self.cluster.members();
        // Bidders reach both sides of a partition.
        outside.retain(|member| fault != Fault::Partition || matches!(member, Member::Node(_)));
        outside.retain(|member| {
            inside
                .iter()
                .all(|machine| machine.name() != self.cluster.machine(member).name())
        });
        let (outward, inward) = match fault {
            Fault::OneWayCut => pick(&[(true, false), (false, true)], random),
            _ => (true, true),
        };
        let mut cuts = Vec::new();
        for far in outside.iter().map(|member| self.cluster.machine(member)) {
            if fault == Fault::OneWayCut && !random.random_bool(0.7) {
                continue;
            }
            if outward {
                for near in inside {
                    cuts.push((near.clone(), far.clone()));
                }
            }
            if inward {
                for near in inside {
                    cuts.push((far.clone(), near.clone()));
                }
            }
        }
        cuts
    }

    /// One operator's at a time: two honest clocks that are far ahead can help cheaters to put off
    /// a close.
    async fn jump_clocks(
        &self,
        victims: &[Member],
        span: Duration,
        random: &mut Rng,
    ) -> Option<()> {
        // A bidder goes by its own clock, so with a wrong one it cannot be punctual.
        let is_bidder = matches!(victims, [Member::Bidder(_)]);
        if is_bidder && self.cluster.scenario.punctual {
            return None;
        }
        let cheats = &self.cluster.scenario.cheats;
        let is_a_cheaters = (victims.iter()).all(
            |victim| matches!(victim, Member::Node(node) if cheats.contains_key(&node.operator)),
        );
        if *self.cluster.is_setting_clocks.lock() && !is_a_cheaters {
            return None;
        }
        if self.state.borrow().is_a_clock_far_off {
            return None;
        }
        self.state.borrow_mut().is_a_clock_far_off = true;
        let machines: Vec<_> = victims
            .iter()
            .map(|member| self.cluster.machine(member))
            .collect();
        let hours: i64 = random.random_range(1..=48);
        let sign = pick(&[-1, 1], random);
        let millis = sign * hours * 3_600_000;
        self.hold(
            Fault::ClockJump,
            &machines,
            span,
            |it| it.set_skew_millis(millis),
            |it| it.set_skew_millis(0),
        )
        .await;
        self.state.borrow_mut().is_a_clock_far_off = false;
        Some(())
    }

    /// False if that would make too many.
    fn make_faulty(&self, operators: &BTreeSet<OperatorId>) -> bool {
        let faulty = &mut self.state.borrow_mut().faulty;
        let newly = operators
            .iter()
            .filter(|operator| !faulty.contains_key(operator))
            .count();
        if faulty.len() + newly > self.cluster.scenario.committee.faults() {
            return false;
        }
        for operator in operators {
            *faulty.entry(*operator).or_default() += 1;
        }
        true
    }

    async fn await_rejoining(&self, operators: BTreeSet<OperatorId>) {
        for operator in operators {
            while self.sound_operators().contains(&operator)
                && !self.cluster.has_rejoined(operator).await
            {
                self.cluster.world.sleep(Duration::from_millis(200)).await;
            }
            let faulty = &mut self.state.borrow_mut().faulty;
            faulty.entry(operator).and_modify(|reasons| *reasons -= 1);
            faulty.retain(|_, reasons| *reasons > 0);
        }
    }

    /// `None` if another fault has one of them.
    fn seize(&self, members: &[Member]) -> Option<()> {
        let seized = &mut self.state.borrow_mut().seized;
        if members.iter().any(|member| seized.contains(&member.name())) {
            return None;
        }
        seized.extend(members.iter().map(Member::name));
        Some(())
    }

    fn release(&self, members: &[Member]) {
        self.state
            .borrow_mut()
            .seized
            .retain(|name| members.iter().all(|member| member.name() != *name));
    }
}

fn operators_of(members: &[Member]) -> BTreeSet<OperatorId> {
    let operator = |member: &Member| match member {
        Member::Node(node) => Some(node.operator),
        Member::Bidder(_) => None,
    };
    members.iter().filter_map(operator).collect()
}
