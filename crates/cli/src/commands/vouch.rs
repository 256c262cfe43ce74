use crate::access::Operators;
use anyhow::{Context, Result, ensure};
use bulkhead_protocol::admin::{Request, StartCode, Waiting, Word};
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(300);
const TIME_MAX: Duration = Duration::from_secs(60);

/// Tell a rebooted node that its disk is no old copy, so that it stops waiting
///
/// After a reboot, nothing on a machine shows that its disk is not an old copy. If too few
/// operators are there to make up for that, the node waits, and `bulkhead status` and its log show
/// a code. The code is good for that one start of that one process.
///
/// Never vouch for a disk that was restored from a backup or a snapshot. That could lose a saved
/// bid, or fork the log.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The code on a WAITING line of `bulkhead status`
    code: u32,
    /// Say instead that the disks which several operators' workers have lost are gone for good.
    /// Bids that only those disks had are then lost
    // It lets a shard go on that would wait for ever. There is no gain to measure. It is off
    // because it gives up saved bids that only the lost disks had. Turn it on only when those disks
    // cannot be brought back (journals 336 and 410).
    #[arg(long)]
    lost: bool,
    #[command(flatten)]
    operators: Operators,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let start = StartCode(arguments.code);
    let word = if arguments.lost {
        Word::Lost
    } else {
        Word::Current
    };
    let mut waiter = None;
    for (operator, status) in arguments.operators.ask(&Request::Status)? {
        for waiting in status.into_iter().flat_map(|status| status.waiting) {
            if waiting.start == start {
                waiter = Some((operator, waiting));
            }
        }
    }
    let (operator, waiting) = waiter.context(
        "no process waits under that code. It may have gone on, or started again: see `bulkhead status`",
    )?;
    let Waiting { address, .. } = &waiting;
    ensure!(
        waiting.word == word,
        "{address} {}",
        start.plea(waiting.word)
    );

    let deadline = Instant::now() + TIME_MAX;
    while Instant::now() < deadline {
        let mut answers = arguments.operators.ask(&Request::Vouch { start, word })?;
        let status = answers.remove(&operator).flatten();
        if status.is_some_and(|status| !status.waiting.contains(&waiting)) {
            return crate::print_line(format!("{address} no longer waits under that code"));
        }
        std::thread::sleep(PAUSE);
    }
    anyhow::bail!("{address} still waits; see `bulkhead status`")
}
