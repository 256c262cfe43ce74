//! Results go first: from a close until its bidders have been answered, other work waits.
//!
//! The gateway holds a [`Claim`] for each bidder that waits for a window. Records, refills, the next
//! round's postings and the calendar wait until all are gone. The results may need that very work,
//! as when a counterpart lacks a record, so every wait is short, and shorter where few bidders gain by it.

use bulkhead_host::Host;
use bulkhead_primitives::Window;
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::sync::Notify;

const WAIT_A_BIDDER: Duration = Duration::from_millis(5);
/// No work waits for more than this part of a round, since the next round needs it.
const PERIOD_PARTS: u32 = 12;

#[derive(Default)]
pub struct Precedence {
    windows: Mutex<BTreeMap<Window, Weak<Awaited>>>,
    served: Arc<Notify>,
}

/// Holds other work back until it is dropped.
#[derive(Clone)]
pub struct Claim {
    _awaited: Arc<Awaited>,
}

/// All claims on one window share one.
struct Awaited {
    window: Window,
    served: Arc<Notify>,
}

impl Drop for Awaited {
    fn drop(&mut self) {
        tracing::debug!(window = %self.window, "answered");
        self.served.notify_waiters();
    }
}

impl Precedence {
    pub fn claim(&self, window: Window) -> Claim {
        let mut windows = self.windows.lock();
        let known = windows.get(&window).and_then(Weak::upgrade);
        let awaited = known.unwrap_or_else(|| {
            let served = self.served.clone();
            let awaited = Arc::new(Awaited { window, served });
            windows.retain(|_, awaited| awaited.strong_count() > 0);
            windows.insert(window, Arc::downgrade(&awaited));
            awaited
        });
        Claim { _awaited: awaited }
    }

    fn claims_on(&self, window: Window) -> usize {
        let windows = self.windows.lock();
        windows.get(&window).map_or(0, Weak::strong_count)
    }

    /// Waits until the window's bidders have been answered, or for as long as that is worth in rounds of this period.
    pub async fn give_way(&self, host: &Host, window: Window, period: Duration) {
        let bidders = self.claims_on(window) as u32;
        let longest = timing::DELIVERY_TIME_MAX.min(period / PERIOD_PARTS);
        let longest = longest.min(WAIT_A_BIDDER * bidders);
        if !longest.is_zero() {
            host.timeout(longest, self.until_served(window)).await;
        }
    }

    async fn until_served(&self, window: Window) {
        loop {
            let served = self.served.notified();
            if self.claims_on(window) == 0 {
                return;
            }
            served.await;
        }
    }
}
