//! Noticing a disk that is slow, or hangs. It gives no error, so its node would otherwise seem well.

use crate::Host;
use bulkhead_primitives::Instant;
use parking_lot::Mutex;
use std::time::Duration;

/// A flush that takes longer than this is no use to a round. It decides only what a node reports.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct DiskWaits {
    /// When each flush that is under way began.
    begun: Mutex<Vec<Instant>>,
    /// How long the last two took.
    latest: Mutex<[Duration; 2]>,
}

struct Waiting<'a> {
    waits: &'a DiskWaits,
    since: Instant,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut waits = self.waits.begun.lock();
        if let Some(index) = waits.iter().position(|&since| since == self.since) {
            waits.swap_remove(index);
        }
    }
}

impl Host {
    /// Whether a journal has been waiting for the disk for far too long.
    pub fn is_disk_hanging(&self) -> bool {
        self.longest_disk_wait() > FLUSH_TIME_MAX
    }

    /// About how long the next flush will take. One stall counts only while it lasts.
    pub fn flush_time(&self) -> Duration {
        let [last, before] = *self.shared.disk_waits.latest.lock();
        last.min(before).max(self.longest_disk_wait())
    }

    fn longest_disk_wait(&self) -> Duration {
        let oldest = self.shared.disk_waits.begun.lock().iter().min().copied();
        oldest.map_or(Duration::ZERO, |since| self.now().since(since))
    }

    pub(crate) async fn wait_for_disk<T>(&self, flush: impl Future<Output = T>) -> T {
        let waits = &self.shared.disk_waits;
        let since = self.now();
        waits.begun.lock().push(since);
        let _waiting = Waiting { waits, since };
        let outcome = flush.await;
        let mut latest = waits.latest.lock();
        *latest = [self.now().since(since), latest[0]];
        outcome
    }
}
