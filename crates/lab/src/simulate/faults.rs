//! Faults, drawn at random and kept within the fault model.
//!
//! Any number of machines may be down, paused or cut off. But only t operators at a time may be
//! *faulty*: those that cheat, and those that have lost a disk and not yet rejoined. Two more kinds
//! of trouble use up the same allowance, since beyond it nobody promises progress: an operator that
//! is gone for good, and one that restarts in a cluster that has neither the grace period nor
//! administrators who vouch for disks.

use super::{
    cluster::{Cluster, Member},
    scenario::{draw_weather, pick, some_millis},
};
use bulkhead_devnet::local::Node;
use bulkhead_host::Rng;
use bulkhead_primitives::{OperatorId, Time};
use bulkhead_protocol::admin::Word;
use bulkhead_simulator::{DiskImage, LinkConditions, Machine};
use futures::{StreamExt, future::join, stream::FuturesUnordered};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

const LONG_OUTAGE: Duration = Duration::from_secs(25);
/// About how long a control node gives notice before it moves a shard.
const MOVE_TIME: Duration = Duration::from_secs(3);
const BACKUP_GAP: Duration = Duration::from_millis(1_500);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Crash,
    /// Every operator crashes at once.
    PowerCut,
    /// An operator never comes back.
    Death,
    FullDisk,
    OldDisk,
    EmptyDisk,
    Pause,
    Skew,
    /// Some machines can reach nobody else.
    Isolation,
    /// The operators fall into two sides.
    Partition,
    OneWayCut,
    /// All that some machines send is up to seconds late.
    Slowness,
    Storm,
    /// A crash that lasts for so many rounds that the others forget the first of them.
    LongOutage,
    /// An administrator moves every shard off a worker.
    Drain,
    /// One operator after another loses its workers' disks, each as soon as the last has rejoined.
    RollingWipe,
    /// Nodes that are only cut off are replaced in turn. Then the cheaters, and some others, reach
    /// the old ones.
    Replacement,
    /// A wall clock jumps by hours, forward or back, and is later set right.
    ClockJump,
    /// The administrators move a deployment to the circuits for another network, so windows are
    /// computed twice.
    Retuning,
    /// Syncs fail, and the next process finds in the kernel's cache what they did not write.
    FailedSync,
    /// A process ends inside the removal of a journal.
    HalfRemoval,
    /// One bit flips in what a worker has synced of its sheets or its incarnations.
    FlippedBit,
    /// The administrators change a deployment's number of shards.
    Resharding,
}

impl Fault {
    pub const ALL: [Self; 23] = [
        Self::Crash,
        Self::PowerCut,
        Self::Death,
        Self::FullDisk,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::Pause,
        Self::Skew,
        Self::Isolation,
        Self::Partition,
        Self::OneWayCut,
        Self::Slowness,
        Self::Storm,
        Self::LongOutage,
        Self::Drain,
        Self::RollingWipe,
        Self::Replacement,
        Self::ClockJump,
        Self::Retuning,
        Self::FailedSync,
        Self::HalfRemoval,
        Self::FlippedBit,
        Self::Resharding,
    ];

    /// No simulation with a lower seed draws it.
    pub fn first_seed(self) -> u64 {
        match self {
            Self::LongOutage | Self::Drain => 1_000,
            Self::RollingWipe => 4_000,
            Self::Replacement => 500_000,
            Self::ClockJump => 3_000_000,
            Self::Retuning => 3_500_000,
            Self::Resharding => 9_700_000,
            Self::FailedSync | Self::HalfRemoval | Self::FlippedBit => 6_000_000,
            _ => 0,
        }
    }
}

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

    fn back_up(&self) {
        for member in self.cluster.nodes().map(Member::Node) {
            let machine = self.cluster.machine(&member);
            let image = machine.image();
            self.state
                .borrow_mut()
                .backups
                .entry(machine.name().into())
                .or_default()
                .push(image);
        }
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
            | (Fault::Storm | Fault::FailedSync | Fault::HalfRemoval, 0..3) => committee.size(),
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

    async fn restart(
        &self,
        fault: Fault,
        victims: &[Member],
        span: Duration,
        random: &mut Rng,
    ) -> Option<()> {
        let cluster = self.cluster;
        let mut victims = victims.to_vec();
        victims.retain(|member| self.may_suffer(member, fault));
        let operators = operators_of(&victims);
        let grace = cluster.scenario.policy.grace;
        let has_administrators = cluster.scenario.has_administrators;
        let is_faulty = !(grace || has_administrators)
            || matches!(
                fault,
                Fault::Death
                    | Fault::OldDisk
                    | Fault::EmptyDisk
                    | Fault::RollingWipe
                    | Fault::FlippedBit
            );
        if victims.is_empty() || (is_faulty && !self.make_faulty(&operators)) {
            return None;
        }
        self.seize(&victims)?;
        let machines: Vec<_> = victims
            .iter()
            .map(|member| cluster.machine(member))
            .collect();
        let lost_disks: Vec<_> = if fault == Fault::OldDisk {
            machines.iter().map(Machine::image).collect()
        } else {
            Vec::new()
        };
        let age = random.random_range(0..4);
        let may_be_kill = matches!(
            fault,
            Fault::Crash | Fault::PowerCut | Fault::LongOutage | Fault::OldDisk
        );
        let is_kill = has_administrators && may_be_kill && random.random();
        if fault == Fault::OldDisk {
            for &operator in &operators {
                *self
                    .state
                    .borrow_mut()
                    .old_disks
                    .entry(operator)
                    .or_default() += 1;
            }
        }
        let harm = |machine: &Machine| match fault {
            Fault::Crash | Fault::PowerCut | Fault::LongOutage if is_kill => _ = machine.kill(),
            Fault::OldDisk if is_kill => machine.restore_without_reboot(&self.backup(machine, age)),
            Fault::FullDisk => machine.set_disk_full(true),
            Fault::FailedSync => machine.set_syncs_failing(true),
            Fault::HalfRemoval => machine.set_removals_failing(Some("")),
            Fault::FlippedBit => {
                let random = &mut cluster.world.rng();
                machine.flip_a_bit(pick(&["intake-", "intake-", "mark-"], random), random);
            }
            Fault::EmptyDisk | Fault::RollingWipe => machine.wipe(),
            Fault::OldDisk => machine.restore(&self.backup(machine, age)),
            _ => machine.crash(),
        };
        self.hold(fault, &machines, span, harm, |machine| {
            machine.set_disk_full(false);
            machine.set_syncs_failing(false);
            machine.set_removals_failing(None);
        })
        .await;
        if fault == Fault::Death {
            self.state.borrow_mut().faulty_for_good.extend(operators);
            return Some(());
        }
        for (member, lost_disk) in victims.iter().zip(&lost_disks) {
            if let Member::Node(node) = member {
                self.admit_if_retired(*node, lost_disk).await;
            }
        }
        for (member, machine) in victims.iter().zip(&machines) {
            if !machine.is_up() || machine.has_refused_a_write() {
                cluster.boot(member);
            }
        }
        self.release(&victims);
        if !is_kill {
            for &operator in &operators {
                *self
                    .state
                    .borrow_mut()
                    .rebooted
                    .entry(operator)
                    .or_default() += 1;
            }
        }
        if fault == Fault::OldDisk && grace {
            self.state.borrow_mut().faulty_for_good.extend(operators);
        } else if is_faulty {
            self.await_rejoining(operators.clone()).await;
            for operator in operators.iter().filter(|_| fault == Fault::OldDisk) {
                *self
                    .state
                    .borrow_mut()
                    .old_disks
                    .entry(*operator)
                    .or_default() -= 1;
            }
        }
        Some(())
    }

    /// A backup from before a wipe is of a retired folder, on which no node starts without its
    /// operator's word.
    async fn admit_if_retired(&self, node: Node, lost_disk: &DiskImage) {
        let cluster = self.cluster;
        let backup = cluster.machine(&Member::Node(node)).image();
        let Some(restored) = cluster.folder_on(node, &backup).await else {
            return;
        };
        let lost = cluster.folder_on(node, lost_disk).await;
        if lost.is_none_or(|lost| lost.identity.id != restored.identity.id) {
            cluster.admit(node, None).await;
        }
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

    async fn wipe_in_turn(&self, random: &mut Rng) -> Option<()> {
        let mut operators = self.sound_operators();
        operators.shuffle(random);
        for operator in operators {
            let workers: Vec<_> = self
                .cluster
                .nodes_of(operator)
                .skip(1)
                .map(Member::Node)
                .collect();
            self.restart(
                Fault::RollingWipe,
                &workers,
                some_millis(1, 32, random),
                random,
            )
            .await?;
        }
        Some(())
    }

    async fn replace_in_turn(&self, span: Duration, random: &mut Rng) -> Option<()> {
        let cluster = self.cluster;
        // The first ceremony needs everybody.
        self.end()?;
        let count = random.random_range(1..=cluster.scenario.committee.one_honest());
        let worker = pick(&[None, Some(0)], random);
        let mut replaced = Vec::new();
        let mut successors = Vec::new();
        for operator in self.sound_operators().into_iter().sample(random, count) {
            let node = Node { operator, worker };
            let member = [Member::Node(node)];
            if self.seize(&member).is_none() {
                continue;
            }
            if !self.make_faulty(&[operator].into()) {
                self.release(&member);
                break;
            }
            // A folder that has never held its seat would take it from its successor: see
            // docs/limits.md.
            let record = cluster
                .folder_on(node, &cluster.machine(&member[0]).image())
                .await;
            let Some(generation) = record.and_then(|record| record.identity.generation) else {
                self.release(&member);
                self.await_rejoining([operator].into()).await;
                continue;
            };
            self.hold(
                Fault::Replacement,
                &[cluster.machine(&member[0])],
                Duration::ZERO,
                |_| (),
                |_| (),
            )
            .await;
            replaced.push(cluster.abandon(node));
            if random.random() {
                cluster.admit(node, Some(generation + 1)).await;
            }
            cluster.boot(&member[0]);
            successors.extend(member);
            self.await_rejoining([operator].into()).await;
        }
        if replaced.is_empty() {
            return None;
        }
        let mut misled_operators: BTreeSet<_> = cluster.scenario.cheats.keys().copied().collect();
        for operator in cluster.scenario.committee.operators() {
            if random.random() {
                misled_operators.insert(operator);
            }
        }
        let mut misled = cluster.members();
        misled.retain(|member| match member {
            Member::Node(node) => {
                misled_operators.contains(&node.operator)
                    && replaced.iter().all(|old| old.node != *node)
            }
            Member::Bidder(_) => random.random(),
        });
        self.state.borrow_mut().latest = cluster.world.now();
        // A supervisor starts an old machine's process again, whether it has ended by itself or
        // lost power.
        let reboots = async {
            for _ in 0..random.random_range(0..4) {
                cluster
                    .world
                    .sleep(random.random_range(Duration::ZERO..span / 3))
                    .await;
                if let Some(old) = replaced.choose(random) {
                    cluster.reboot(old);
                }
            }
        };
        join(cluster.mislead(&replaced, &misled, span), reboots).await;
        self.release(&successors);
        // Some are switched on again and forgotten, while other faults strike their successors.
        for old in &replaced {
            if random.random() {
                cluster.reconnect(old);
                cluster.reboot(old);
            }
        }
        Some(())
    }

    /// A shard that moves arrives on an empty disk.
    async fn drain(&self, victims: &[Member], span: Duration) -> Option<()> {
        let [member @ Member::Node(node)] = victims else {
            return None;
        };
        let operators = operators_of(victims);
        if node.worker.is_none()
            || self.cluster.scenario.workers == 1
            || !self.make_faulty(&operators)
        {
            return None;
        }
        self.cluster.drain(*node, true).await;
        self.hold(
            Fault::Drain,
            &[self.cluster.machine(member)],
            span + MOVE_TIME,
            |_| (),
            |_| (),
        )
        .await;
        self.cluster.drain(*node, false).await;
        self.cluster.world.sleep(MOVE_TIME).await;
        self.await_rejoining(operators).await;
        Some(())
    }

    fn may_suffer(&self, member: &Member, fault: Fault) -> bool {
        let state = self.state.borrow();
        if state.seized.contains(&member.name()) {
            return false;
        }
        // Any other process stops on a damaged journal, and waits for a person.
        if fault == Fault::FlippedBit {
            return matches!(member, Member::Node(node) if node.worker.is_some());
        }
        match member {
            Member::Bidder(bidder) => {
                !self.cluster.has_finished(member)
                    && (bidder.forgetful || fault != Fault::EmptyDisk)
            }
            // The first ceremony needs everybody.
            Member::Node(_) => fault != Fault::Death || state.end.is_some(),
        }
    }

    fn backup(&self, machine: &Machine, age: usize) -> DiskImage {
        let state = self.state.borrow();
        let backups = state
            .backups
            .get(machine.name())
            .map_or(&[][..], Vec::as_slice);
        backups
            .iter()
            .nth_back(age * age)
            .or(backups.first())
            .cloned()
            .unwrap_or_default()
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
