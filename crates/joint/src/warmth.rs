//! Keeping TCP's congestion windows open for the first layer.
//!
//! Linux shrinks the window of a connection that has been idle for a retransmission timeout, which is 200 ms or
//! more (RFC 2861). From its initial ten packets it then takes a round trip for each doubling: seven for a megabyte.
//! A trickle does not help, since the window also shrinks towards what is used. So shortly before the streams start,
//! each link carries bursts of padding, which follow from public sizes alone.

use crate::{MAX_FRAME_BYTES, Network, Shared, context::Context, wire::Message};
use bytes::Bytes;
use std::{sync::atomic::Ordering, time::Duration};

/// From one burst on a link to the next.
const PERIOD: Duration = Duration::from_millis(200);
/// On a shorter round trip, slow start costs less than the padding would.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(10);
/// TCP sends this much at once in any case.
const INITIAL_WINDOW_BYTES: u64 = 14_000;
/// The widest layer is taken to hold one part in so many of all that is opened.
const LAYER_PARTS: u64 = 4;
/// If the streams have not started so long after they were expected to, a few round trips no longer matter.
const LATENESS_MAX: Duration = Duration::from_secs(2);
const PADDING_BYTES_MAX: usize = MAX_FRAME_BYTES / 2;

impl Network {
    /// How long before the streams start the links must be warmed, for ten doublings of their windows.
    pub fn warm_up_time(self) -> Duration {
        10 * self.round_trip + PERIOD
    }
}

/// What each peer is sent in one period, if so many bytes of shares are to be opened.
fn burst_bytes(context: &Context, opened_bytes: u64) -> u64 {
    let Network { round_trip, bytes_a_second } = context.network;
    let link_bytes_a_second = bytes_a_second / context.peers().count() as u64;
    let link_holds = link_bytes_a_second.saturating_mul(round_trip.as_millis() as u64) / 1000;
    let sent_bytes = if context.network.is_worth_folding() { opened_bytes / 2 } else { opened_bytes };
    let window_bytes = link_holds.min(sent_bytes / LAYER_PARTS);
    if window_bytes <= INITIAL_WINDOW_BYTES {
        return 0;
    }
    // Slow start opens a window to twice what is in flight. On a long link, that is several bursts.
    let bursts_in_flight = round_trip.as_millis().div_ceil(PERIOD.as_millis()) as u64;
    window_bytes / 2 / bursts_in_flight
}

pub async fn keep_warm(shared: &Shared) {
    let context = &shared.context;
    if context.network.round_trip < LEAST_ROUND_TRIP {
        return;
    }
    let end = context.host.now() + context.network.warm_up_time() + LATENESS_MAX;
    // The peers take turns, so that a receipt or a seal waits behind one burst at most.
    let turn = PERIOD / context.peers().count() as u32;
    for peer in context.peers().cycle() {
        if shared.pool.lock().is_evaluating() || context.host.now() >= end {
            return;
        }
        let mut bytes = burst_bytes(context, shared.expected_opened_bytes.load(Ordering::Relaxed)) as usize;
        while bytes > 0 {
            let padding = Bytes::from(vec![0; bytes.min(PADDING_BYTES_MAX)]);
            bytes -= padding.len();
            context.send(peer, &Message::Padding { padding });
        }
        context.host.sleep(turn).await;
    }
}
