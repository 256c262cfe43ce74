//! Faults in which an administrator moves work to another machine.

use super::{Fault, FaultInjector, operators_of};
use crate::simulate::{cluster::Member, scenario::pick};
use bulkhead_devnet::local::Node;
use bulkhead_host::Rng;
use futures::future::join;
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use std::{collections::BTreeSet, time::Duration};

/// About how long a control node gives notice before it moves a shard.
const MOVE_TIME: Duration = Duration::from_secs(3);

impl FaultInjector<'_> {
    pub(super) async fn replace_in_turn(&self, span: Duration, random: &mut Rng) -> Option<()> {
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
            // A folder that has never held its seat would take it from its successor.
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
    pub(super) async fn drain(&self, victims: &[Member], span: Duration) -> Option<()> {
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
}
