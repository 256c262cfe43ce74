//! How eagerly the work before a close is done.

use crate::process::Process;
use bulkhead_primitives::{Time, Window};
use std::time::Duration;

/// From this long before the close, the table is kept in order all the time.
pub const FINAL_STRETCH: Duration = Duration::from_millis(500);
/// Bids gather for one part in so many of the time that is left before that stretch.
const PAUSE_PARTS: u32 = 16;
const PAUSE_MAX: Duration = Duration::from_secs(5);

/// Until the window's close. That is zero for one that is closed by hand, which may be at any moment.
pub fn time_left(process: &Process, window: Window) -> Duration {
    let close = process
        .view()
        .deployment(window.deployment)
        .close_of(window);
    if close == Time::NEVER {
        return Duration::ZERO;
    }
    close.since(process.host.wall_clock())
}

/// How long the bids that come now may wait to be cut up and forecast. Each time wakes several threads
/// on cold caches, which costs far more than a few bids do.
pub fn gathering_pause(process: &Process, window: Window) -> Duration {
    (time_left(process, window).saturating_sub(FINAL_STRETCH) / PAUSE_PARTS).min(PAUSE_MAX)
}
