use crate::access::Operators;
use anyhow::{Result, bail, ensure};
use bulkhead_protocol::admin::Request;
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

const PAUSE: Duration = Duration::from_millis(300);
const TIME_MAX: Duration = Duration::from_secs(600);

/// Start a new cluster without an operator who holds it up
///
/// `bulkhead status` shows each control node's code. The administrators tell each other theirs, and
/// five or more give this command with all of them, in any order.
///
/// It is only for a cluster that has never run. After lost disks, use `bulkhead refound`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// Every code that an administrator has given, your own included
    #[arg(required = true, num_args = 3..)]
    codes: Vec<u64>,
    #[command(flatten)]
    operators: Operators,
}

pub fn run(Arguments { codes, operators }: Arguments) -> Result<()> {
    let codes = BTreeSet::from_iter(codes);
    let deadline = Instant::now() + TIME_MAX;
    let mut has_told_of_silence = false;
    while Instant::now() < deadline {
        let answers = operators.survey(&Request::Found(codes.clone()))?;
        let statuses = Vec::from_iter(answers.into_values().flatten());
        // A node that is silent for a moment may be founding the cluster on this very request.
        if statuses.is_empty() && !has_told_of_silence {
            eprintln!(
                "Still waiting, though no operator has answered {}.",
                operators.why_silent()
            );
            has_told_of_silence = true;
        }
        for own in statuses.iter().filter_map(|status| status.founding_code) {
            ensure!(
                codes.contains(&own),
                "the list lacks this node's own code, {own}"
            );
        }
        if let Some(genesis) = statuses.iter().find_map(|status| status.genesis) {
            return crate::print_line(format!("cluster {:.16} is founded", genesis.to_string()));
        }
        std::thread::sleep(PAUSE);
    }
    bail!("too few administrators have given these very codes so far; see `bulkhead status`")
}
