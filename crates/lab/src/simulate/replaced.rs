//! Processes that have been replaced, and were only cut off.
//!
//! An operator that loses touch with a machine cannot know that it is dead. It starts another, on
//! an empty disk and at the same address. The old process still has the operator's key, believes
//! that it is current, and does its honest best for whoever can reach it later. Its machine may
//! also reboot, with the folder that it has.

use super::cluster::{Cluster, Member};
use crate::intercept::{Insider, Interceptor, Meddler, Message, TappedLink};
use bulkhead_consensus::{Block, LogMessage};
use bulkhead_devnet::local::Node;
use bulkhead_folder::Record;
use bulkhead_primitives::codec;
use bulkhead_protocol::{folder::Generation, incarnation::Scope, ledger::Entry};
use bulkhead_simulator::{DiskImage, Machine, OUTSIDE};
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub(super) struct Replacements {
    /// The names of the machines that each node has left behind.
    former: BTreeMap<Node, Vec<String>>,
    /// That of each node's latest process.
    interceptors: BTreeMap<Node, Interceptor>,
}

impl Replacements {
    pub fn started(&mut self, node: Node, interceptor: Interceptor) {
        self.interceptors.insert(node, interceptor);
    }

    pub fn machine_of(&self, node: Node) -> String {
        match self.former.get(&node) {
            None => node.to_string(),
            Some(former) => format!("{node}-replacement-{}", former.len()),
        }
    }

    pub fn is_replaced(&self, machine: &Machine) -> bool {
        self.former
            .values()
            .flatten()
            .any(|name| name == machine.name())
    }
}

/// A process that still runs, though its node has moved to another machine.
pub struct Replaced {
    pub node: Node,
    pub machine: Machine,
    /// The machines that it is cut off from.
    cut_off_from: Vec<Machine>,
}

impl Replaced {
    pub(super) fn switch_off(&self) {
        self.machine.crash();
        self.machine.reset_connections();
    }
}

impl Cluster {
    /// Cuts a node's machine off from every other, and starts the node again on a new one.
    pub fn replace(&self, node: Node) -> Replaced {
        let replaced = self.abandon(node);
        self.boot(&Member::Node(node));
        replaced
    }

    /// The same, but nothing runs on the new machine yet.
    pub fn abandon(&self, node: Node) -> Replaced {
        let member = Member::Node(node);
        let old = self.machine(&member);
        let mut replacements = self.replacements.lock();
        replacements
            .former
            .entry(node)
            .or_default()
            .push(old.name().into());
        let interceptor = replacements.interceptors.remove(&node);
        drop(replacements);
        if let Some(interceptor) = interceptor {
            interceptor.set_meddlers(vec![
                self.wiretap.on_replaced(node),
                Box::new(NoNewsOfSuccessors),
            ]);
        }
        old.give_up_addresses();
        let cut_off_from: Vec<_> = self
            .members()
            .iter()
            .map(|member| self.machine(member))
            .collect();
        self.cut_both_ways(&old, &cut_off_from);
        // For good, or the old process's status could pass for that of a successor which is not
        // listening yet.
        self.cut_both_ways(&old, &[self.world.machine(OUTSIDE)]);
        Replaced {
            node,
            machine: old,
            cut_off_from,
        }
    }

    /// What `bulkhead folder` does, on the machine of a node that is stopped.
    pub async fn admit(&self, node: Node, generation: Option<Generation>) {
        let machine = self.machine(&Member::Node(node));
        let host = machine.boot();
        let admitting = async {
            bulkhead_worker::mark_as_old(&host).await?;
            anyhow::Ok(bulkhead_folder::admit(&host, generation).await?)
        };
        if let Err(error) = admitting.await {
            self.history
                .accuse(format!("{node} cannot make its folder: {error}"));
        }
        machine.kill();
    }

    /// What the folder on an image of a node's disk says of itself.
    pub async fn folder_on(&self, node: Node, image: &DiskImage) -> Option<Record> {
        let reader = self.world.machine(&format!("{node}-reader"));
        reader.restore(image);
        bulkhead_folder::read(&reader.boot()).await.ok()?
    }

    /// The old machine loses power, and its supervisor then starts the node again on the folder
    /// that it has.
    pub fn reboot(&self, replaced: &Replaced) {
        tracing::info!(
            path = "replaced-machine-rebooted",
            machine = replaced.machine.name()
        );
        self.boot_on(replaced.machine.clone(), &Member::Node(replaced.node));
    }

    /// Mends every cut around the old machine.
    pub fn reconnect(&self, replaced: &Replaced) {
        self.mend_both_ways(&replaced.machine, &replaced.cut_off_from);
    }

    /// Splits the network for a while. The `misled` reach the replaced processes, and neither their
    /// successors nor any other node. Then the replaced processes are switched off.
    pub async fn mislead(&self, replaced: &[Replaced], misled: &[Member], span: Duration) {
        tracing::info!(
            path = "replaced-processes-reached",
            count = replaced.len(),
            misled = misled.len()
        );
        let mut old_side: Vec<_> = misled.iter().map(|member| self.machine(member)).collect();
        old_side.extend(replaced.iter().map(|it| it.machine.clone()));
        let mut new_side: Vec<_> = self
            .nodes()
            .map(|node| self.machine(&Member::Node(node)))
            .collect();
        new_side.retain(|machine| old_side.iter().all(|other| other.name() != machine.name()));
        for Replaced {
            machine,
            cut_off_from,
            ..
        } in replaced
        {
            self.mend_both_ways(machine, cut_off_from);
        }
        for machine in &old_side {
            self.cut_both_ways(machine, &new_side);
        }

        self.world.sleep(span).await;

        for machine in &old_side {
            self.mend_both_ways(machine, &new_side);
        }
        replaced.iter().for_each(Replaced::switch_off);
    }

    /// Also breaks its connections, so that callers dial again and reach whoever they can.
    fn cut_both_ways(&self, machine: &Machine, others: &[Machine]) {
        for other in others {
            self.world.cut(machine, other);
            self.world.cut(other, machine);
        }
        machine.reset_connections();
    }

    fn mend_both_ways(&self, machine: &Machine, others: &[Machine]) {
        for other in others {
            self.world.mend(machine, other);
            self.world.mend(other, machine);
        }
    }
}

/// The network loses whatever would tell a control node that it has been replaced.
struct NoNewsOfSuccessors;

impl Meddler for NoNewsOfSuccessors {
    fn incoming(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        match &message {
            Message::Log(LogMessage::Finals(_)) => Vec::new(),
            Message::Log(LogMessage::Block(block)) if announces_a_control_node(block) => Vec::new(),
            _ => vec![message],
        }
    }
}

fn announces_a_control_node(block: &Block) -> bool {
    let mut entries = block
        .entries
        .iter()
        .filter_map(|entry| codec::decode(entry).ok());
    entries.any(
        |entry| matches!(entry, Entry::Incarnation(it) if it.statement.scope == Scope::Control),
    )
}
