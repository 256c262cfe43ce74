use crate::access::Operators;
use anyhow::Result;
use bulkhead_protocol::admin::Request;

/// Ask for the operators' shared secrets, the seeds, to be replaced now
///
/// The others join in once three operators have called, and the ceremony waits ten seconds for all
/// seven before any five will do. The new seeds are used from the next round to open. `bulkhead
/// status` shows how far it has got.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    operators: Operators,
}

pub fn run(Arguments { operators }: Arguments) -> Result<()> {
    let mut epochs: Vec<_> = operators
        .ask(&Request::Status)?
        .into_values()
        .flatten()
        .map(|status| status.epoch)
        .collect();
    // The median, so that a cheater among those asked cannot choose the epoch.
    epochs.sort_unstable();
    let epoch = epochs[epochs.len() / 2].saturating_add(1);
    for (operator, answer) in operators.ask(&Request::Renew { epoch })? {
        if answer.is_some() {
            crate::print_line(format!("{operator} calls for epoch {epoch}"))?;
        }
    }
    Ok(())
}
