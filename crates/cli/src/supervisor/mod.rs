//! A node's tie to the `bulkhead run`, `demo`, `up` or `operator start` that started it. A node started
//! any other way has none.
//!
//! The supervisor holds the node's standard input open, and the node ends when it closes. Each line
//! on it asks how many bytes the node has sent, which the node answers on standard output.

pub mod own_nodes;

use anyhow::{Result, ensure};
use bulkhead_devnet::local::{LocalCluster, Node, SUPERVISED};
use bulkhead_host::Host;
use bulkhead_primitives::Committee;
use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    io::{self, Write},
    time::Duration,
};

const CHECK_EVERY: Duration = Duration::from_secs(1);

/// A node that has lived through so many checks in a row could start.
const CHECKS_TO_START: u32 = 10;

/// A port or a folder may still be held by a node of the last run, so one refusal is too few.
const REFUSALS_MAX: u32 = 3;

/// The supervisor's side: starts again any node that ends. It fails, with a node's own reason, if
/// more operators than the cluster can spare have a node that has never been able to start.
pub async fn keep_running(
    host: &Host,
    local: &LocalCluster,
    committee: Committee,
) -> Result<Infallible> {
    let spare = committee.size() - committee.quorum();
    let mut starts = Starts::of(local.nodes());
    loop {
        host.sleep(CHECK_EVERY).await;
        starts.note_check();
        for ended in local.check() {
            let has_refused = ended.status.code().is_some_and(|code| code != 0);
            starts.note_end(ended.node, has_refused);
            let unable = starts.operators_unable();
            ensure!(
                unable <= spare,
                "the cluster cannot start, since the nodes of more than {spare} operators refuse to. {}",
                ended.obituary
            );
            eprintln!("{}\nStarting it again.", ended.obituary);
            local.start(ended.node)?;
        }
    }
}

/// The nodes that have yet to show that they can start.
struct Starts(BTreeMap<Node, Attempts>);

#[derive(Default)]
struct Attempts {
    refusals: u32,
    /// Since the last start.
    checks: u32,
}

impl Starts {
    fn of(nodes: Vec<Node>) -> Self {
        let untried = |node| (node, Attempts::default());
        Self(nodes.into_iter().map(untried).collect())
    }

    fn note_check(&mut self) {
        self.0.retain(|_, attempts| {
            attempts.checks += 1;
            attempts.checks <= CHECKS_TO_START
        });
    }

    fn note_end(&mut self, node: Node, has_refused: bool) {
        if let Some(attempts) = self.0.get_mut(&node) {
            attempts.checks = 0;
            attempts.refusals += u32::from(has_refused);
        }
    }

    fn operators_unable(&self) -> usize {
        let unable = self.0.iter().filter(|(_, it)| it.refusals >= REFUSALS_MAX);
        let operators: BTreeSet<_> = unable.map(|(node, _)| node.operator).collect();
        operators.len()
    }
}

/// The node's side.
pub fn attend(host: &Host) {
    if std::env::var_os(SUPERVISED).is_none() {
        return;
    }
    // A node that is paused reads nothing, so it takes the kernel to end it.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL)).ok();

    let host = host.clone();
    std::thread::spawn(move || {
        for _ in io::stdin().lines().map_while(Result::ok) {
            writeln!(io::stdout(), "{}", host.sent_bytes()).ok();
        }
        std::process::exit(0);
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::OperatorId;

    #[test]
    fn only_an_operator_whose_node_has_always_refused_is_unable() {
        let nodes = [(0, None), (0, Some(0)), (1, None), (2, None)].map(|(number, worker)| Node {
            operator: OperatorId(number),
            worker,
        });
        let [control, worker, killed, failing_later] = nodes;
        let mut starts = Starts::of(nodes.into());
        for check in 1..=CHECKS_TO_START + REFUSALS_MAX {
            starts.note_check();
            starts.note_end(control, true);
            starts.note_end(worker, true);
            starts.note_end(killed, false);
            if check > CHECKS_TO_START {
                starts.note_end(failing_later, true);
            }
            assert_eq!(
                starts.operators_unable(),
                usize::from(check >= REFUSALS_MAX)
            );
        }
    }
}
