//! Noticing a disk that hangs. It gives no error, so its node would otherwise seem well.

use crate::Host;
use bulkhead_primitives::Instant;
use parking_lot::Mutex;
use std::time::Duration;

/// A flush that takes longer than this is no use to a round. It decides only what a node reports.
const FLUSH_TIME_MAX: Duration = Duration::from_secs(10);

/// When each flush that is under way began.
#[derive(Default)]
pub(crate) struct DiskWaits(Mutex<Vec<Instant>>);

struct Waiting<'a> {
    waits: &'a DiskWaits,
    since: Instant,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut waits = self.waits.0.lock();
        if let Some(index) = waits.iter().position(|&since| since == self.since) {
            waits.swap_remove(index);
        }
    }
}

impl Host {
    /// Whether a journal has been waiting for the disk for far too long.
    pub fn is_disk_hanging(&self) -> bool {
        let oldest = self.shared.disk_waits.0.lock().iter().min().copied();
        oldest.is_some_and(|since| self.now().since(since) > FLUSH_TIME_MAX)
    }

    pub(crate) async fn wait_for_disk<T>(&self, flush: impl Future<Output = T>) -> T {
        let waits = &self.shared.disk_waits;
        let since = self.now();
        waits.0.lock().push(since);
        let _waiting = Waiting { waits, since };
        flush.await
    }
}
