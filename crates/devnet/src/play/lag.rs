//! Whether the process that plays the parties keeps up.
//!
//! Many parties share its threads, as no real bidders do. So a task that is ready may wait for a
//! thread, and that wait counts in the parties' own. A task with nothing to do measures it.

use crate::report::Waits;
use bulkhead_host::Host;
use bulkhead_primitives::Time;
use std::time::Duration;

const SAMPLE_EVERY: Duration = Duration::from_millis(20);
/// The parties are busiest from then until they have their results.
const BEFORE_CLOSE: Duration = Duration::from_secs(3);

/// Does the work, and says how late tasks ran from shortly before `close` until it was done.
pub(super) async fn measure<T>(
    host: &Host,
    close: Time,
    work: impl Future<Output = T>,
) -> (T, Waits) {
    let mut lags = Waits::default();
    let sampling = async {
        host.sleep_until_wall_clock(close - BEFORE_CLOSE).await;
        let mut due = host.now();
        loop {
            // Samples that a stall has put off are still taken, so a long one weighs by its length.
            due = due + SAMPLE_EVERY;
            if due > host.now() {
                host.sleep(due.since(host.now())).await;
            }
            lags.note(host.now().since(due), 1);
        }
    };
    let outcome = tokio::select! {
        biased;
        never = sampling => never,
        outcome = work => outcome,
    };
    (outcome, lags)
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_host::{Runtime, Threads};

    #[test]
    fn work_that_holds_the_thread_shows_as_lag() {
        let runtime = Runtime::new(Threads { light: 1, heavy: 1 }).unwrap();
        let host = runtime.host_without_disk();
        let hogging = async {
            std::thread::sleep(Duration::from_millis(300));
            host.sleep(SAMPLE_EVERY).await;
        };
        let ((), lags) = runtime.block_on(measure(&host, host.wall_clock(), hogging));
        assert!(lags.percentiles().max >= 280.0);
    }
}
