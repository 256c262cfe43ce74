use crate::access::Operators;
use anyhow::{Context, Result};
use bulkhead_protocol::admin::Request;

/// Move every shard off one of an operator's workers, so that it can be stopped
///
/// It returns once the shards have gone to its siblings and are served there. A shard moves only
/// while five other operators serve it. The order stands if this command is interrupted.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The worker's address, as `bulkhead status` shows it
    worker: String,
    /// Let the worker have shards again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    operators: Operators,
}

pub fn run(
    Arguments {
        worker: address,
        undo,
        operators,
    }: Arguments,
) -> Result<()> {
    let request = Request::Drain {
        worker: address.clone(),
        drain: !undo,
    };
    let mut said = None;
    loop {
        let mut pools = operators
            .ask(&request)?
            .into_values()
            .flatten()
            .map(|status| status.workers);
        let workers = pools.find(|workers| workers.iter().any(|worker| worker.address == address));
        let workers = workers
            .with_context(|| format!("no operator that answers has a worker at {address}"))?;
        let settled = |worker: &bulkhead_protocol::admin::WorkerStatus| {
            if worker.address == address {
                0
            } else {
                worker.serving
            }
        };
        let left: u64 = workers
            .iter()
            .map(|worker| worker.shards.len() as u64 - settled(worker))
            .sum();
        if undo || left == 0 {
            let outcome = if undo {
                "may have shards again"
            } else {
                "has no shards, and can be stopped"
            };
            return crate::print_line(format!("{address} {outcome}"));
        }
        if said.replace(left) != Some(left) {
            let has_sibling = workers
                .iter()
                .any(|worker| worker.alive && !worker.draining);
            eprintln!(
                "shards to go: {left}{}",
                if has_sibling {
                    ""
                } else {
                    "; start another worker to take them"
                }
            );
        }
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
}
