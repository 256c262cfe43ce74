//! Faults that end a process, and bring it back on the same disk, an old one or an empty one.

use super::{Fault, FaultInjector, operators_of};
use crate::simulate::{
    cluster::Member,
    scenario::{pick, some_millis},
};
use bulkhead_devnet::local::Node;
use bulkhead_host::Rng;
use bulkhead_simulator::{DiskImage, Machine};
use rand::{RngExt, seq::SliceRandom};
use std::time::Duration;

impl FaultInjector<'_> {
    pub(super) async fn restart(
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
        let is_faulty = !cluster.scenario.has_administrators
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
        let is_kill = cluster.scenario.has_kills && may_be_kill && random.random();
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
        if is_faulty {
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

    pub(super) async fn wipe_in_turn(&self, random: &mut Rng) -> Option<()> {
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

    pub(super) fn back_up(&self) {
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
}
