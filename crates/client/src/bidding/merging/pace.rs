//! When a key's next sheet of last resort may go.
//!
//! The first few go at once, and the next at halving distances from the close. So a withdrawal waits half of what is
//! left of its window at most. All of an account's devices may send at one of those moments, each unaware of the
//! others. Enough are kept back that each of them still has one for the last seconds.

use bulkhead_primitives::{Instant, Time};
use bulkhead_protocol::{account::DEVICES_MAX, limits::LAST_RESORT_SHEETS};
use std::time::Duration;

/// So many do not wait for their time. Twice as many do not where administrators close by hand.
const UNPACED: u64 = 8;
/// No more go before the last seconds.
const EARLY_MAX: u64 = 16;
const LAST_SECONDS: Duration = Duration::from_secs(4);
/// Where administrators close by hand, the pause after each paced one begins with this, and doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(250);

const _: () = assert!(EARLY_MAX - 1 + 2 * (DEVICES_MAX as u64) < LAST_RESORT_SHEETS);

/// What a sheet would be spent on, from the least pressing to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    /// It withdraws no bid that operators are known to have taken. So it gets only what a true withdrawal can spare.
    Precaution,
    Needed,
    /// The window's first floor or disowning, for which operators keep a sheet.
    Immediate,
}

#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub now: Instant,
    /// [`Time::NEVER`] where administrators close by hand.
    pub close: Time,
    /// Until then, by the operators' clocks.
    pub left: Duration,
    pub period: Duration,
    pub round_trip: Duration,
}

/// How much longer the sheet must wait, after the key has used so many. `None` if it is not to go at all. `last` is when
/// this process has signed the one before.
pub(super) fn wait(
    urgency: Urgency,
    used: u64,
    last: Option<Moment>,
    moment: Moment,
) -> Option<Duration> {
    let is_by_hand = moment.close == Time::NEVER;
    let unpaced = if is_by_hand { 2 * UNPACED } else { UNPACED };
    let (at_once, at_all) = match urgency {
        Urgency::Precaution if is_by_hand => (unpaced / 2, unpaced / 2),
        Urgency::Precaution => (unpaced / 2, EARLY_MAX + UNPACED),
        Urgency::Needed => (unpaced, LAST_RESORT_SHEETS - 1),
        Urgency::Immediate => (LAST_RESORT_SHEETS, LAST_RESORT_SHEETS),
    };
    if used >= at_all {
        return None;
    }
    if used < at_once {
        return Some(Duration::ZERO);
    }
    if is_by_hand {
        let pause = FIRST_PAUSE * (1 << (used - unpaced));
        return Some(last.map_or(Duration::ZERO, |it| (it.now + pause).since(moment.now)));
    }
    let last = last.filter(|it| it.close == moment.close && it.left <= LAST_SECONDS);
    let lead = match last {
        Some(last) => (last.left / 2).max(3 * moment.round_trip),
        None if urgency == Urgency::Precaution || used >= EARLY_MAX => LAST_SECONDS,
        None => (moment.period / (2 << (used - unpaced))).max(LAST_SECONDS),
    };
    Some(moment.left.saturating_sub(lead))
}
