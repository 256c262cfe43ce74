use crate::access::Operators;
use anyhow::{Context, Result};
use bulkhead_protocol::admin::Request;

/// Move all work off one of your workers, so that it can be stopped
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
        let mut statuses = operators.ask(&request)?.into_values().flatten();
        let status = statuses
            .find(|status| {
                status
                    .workers
                    .iter()
                    .any(|worker| worker.address == address)
            })
            .with_context(|| format!("no operator that answers has a worker at {address}"))?;
        let workers = &status.workers;
        // A shard is still to go until a sibling serves it. That goes for one without a home too: a
        // control node on a new disk may have yet to hear that this worker has it.
        let shards: u64 = status
            .deployments
            .iter()
            .map(|it| u64::from(it.shards))
            .sum();
        let siblings = workers.iter().filter(|worker| worker.address != address);
        let left = shards.saturating_sub(siblings.map(|worker| worker.serving).sum());
        if undo || left == 0 {
            let outcome = if undo {
                "may have shards again"
            } else {
                "has no shards, and can be stopped"
            };
            return crate::print_line(format!("{address} {outcome}"));
        }
        if said != Some(left) {
            said = Some(left);
            let has_sibling = workers
                .iter()
                .any(|worker| worker.alive && !worker.draining);
            if has_sibling {
                eprintln!("shards to go: {left}");
            } else {
                eprintln!("shards to go: {left}; start another worker to take them");
            }
        }
        std::thread::sleep(std::time::Duration::from_millis(500));
    }
}
