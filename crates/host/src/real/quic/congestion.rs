//! Congestion control for bursts, on a path where a lost packet need not mean congestion.
//!
//! Cubic takes every loss for a full queue. At 60 ms, with one packet in a thousand lost, that
//! leaves a link about 7 Mbit/s. A queue that does overflow loses far more than that. So, as BBR
//! does from its second version on, we heed losses only when they pass a threshold within one round
//! trip.
//!
//! A link is idle for minutes and then busy for a second, so it cannot take seconds to win its
//! window back. The window therefore grows by a share of itself in each round trip, as in Scalable
//! TCP (Kelly, 2003). That would overflow a slow link's queue again and again. So, as in Compound
//! TCP, it grows only by a packet once round trips get longer.

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;
use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

/// Losses of more than one part in so many are congestion.
const TOLERATED_LOSS_PARTS: u64 = 16;
/// So few packets say nothing about a share. It is also the least window.
const FEW_PACKETS_BYTES: u64 = 8 * PACKET_BYTES;
const PACKET_BYTES: u64 = 1400;
/// In a round trip that uses half of the window, it grows by one part in so many.
const GROWTH_PARTS: u64 = 8;
/// What is left of the window after congestion, as in Cubic.
const BACKOFF_PERCENT: u64 = 70;
/// What busy processors add to a round trip, with no queue on the path.
const JITTER: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub struct WindowBounds {
    pub initial_bytes: u64,
    pub bytes_max: u64,
}

impl ControllerFactory for WindowBounds {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(Window::new(*self, now))
    }
}

#[derive(Clone)]
struct Window {
    bounds: WindowBounds,
    bytes: u64,
    /// Packets that were sent before the last backoff say nothing about the window since. Until the
    /// first, the window doubles in each round trip.
    backed_off: Option<Instant>,
    /// What has become of the packets of this round trip.
    round_began: Instant,
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// Whether the round trip before this one used half of the window.
    was_used: bool,
}

impl Window {
    fn new(bounds: WindowBounds, now: Instant) -> Self {
        Self {
            bounds,
            bytes: bounds.initial_bytes,
            backed_off: None,
            round_began: now,
            acknowledged_bytes: 0,
            lost_bytes: 0,
            was_used: false,
        }
    }

    /// Whether a packet was sent under the present window. If so, it may be the first of a new
    /// round trip.
    fn counts(&mut self, now: Instant, sent: Instant) -> bool {
        if self.backed_off.is_some_and(|backed_off| sent <= backed_off) {
            return false;
        }
        if sent > self.round_began {
            self.was_used = self.acknowledged_bytes >= self.bytes / 2;
            self.round_began = now;
            self.acknowledged_bytes = 0;
            self.lost_bytes = 0;
        }
        true
    }

    fn acknowledge(&mut self, now: Instant, sent: Instant, bytes: u64, is_queueing: bool) {
        if !self.counts(now, sent) {
            return;
        }
        self.acknowledged_bytes += bytes;
        if !self.was_used && self.acknowledged_bytes < self.bytes / 2 {
            return;
        }
        let growth_bytes = if is_queueing {
            (PACKET_BYTES * bytes).div_ceil(self.bytes)
        } else if self.backed_off.is_some() {
            bytes / GROWTH_PARTS
        } else {
            bytes
        };
        self.bytes = self.bounds.bytes_max.min(self.bytes + growth_bytes);
    }

    /// A round trip's packets are judged as they are reported, so the share is taken of at least
    /// half a window. Otherwise a few losses at its start, or in a short burst, would pass for a
    /// large share.
    fn has_lost_too_much(&self) -> bool {
        let sent_bytes = (self.acknowledged_bytes + self.lost_bytes).max(self.bytes / 2);
        self.lost_bytes > FEW_PACKETS_BYTES.max(sent_bytes / TOLERATED_LOSS_PARTS)
    }
}

impl Controller for Window {
    fn on_ack(
        &mut self,
        now: Instant,
        sent: Instant,
        bytes: u64,
        _: bool,
        round_trip: &RttEstimator,
    ) {
        let is_queueing = round_trip.get() > round_trip.min() * 3 / 2 + JITTER;
        self.acknowledge(now, sent, bytes, is_queueing);
    }

    fn on_congestion_event(
        &mut self,
        now: Instant,
        sent: Instant,
        is_persistent: bool,
        lost_bytes: u64,
    ) {
        if !self.counts(now, sent) {
            return;
        }
        self.lost_bytes += lost_bytes;
        // A router's explicit notification (ECN) comes with no loss, and is never chance.
        let is_notified = lost_bytes == 0;
        if is_persistent {
            // Nothing got through for several round trips. The path may be another one now, so we
            // start again.
            self.bytes = FEW_PACKETS_BYTES;
            self.backed_off = None;
        } else if is_notified || self.has_lost_too_much() {
            self.bytes = FEW_PACKETS_BYTES.max(self.bytes * BACKOFF_PERCENT / 100);
            self.backed_off = Some(now);
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.bytes
    }

    fn initial_window(&self) -> u64 {
        self.bounds.initial_bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOUNDS: WindowBounds = WindowBounds {
        initial_bytes: 1 << 20,
        bytes_max: 8 << 20,
    };
    const ROUND_TRIP: Duration = Duration::from_millis(60);

    struct Sender {
        window: Window,
        now: Instant,
        is_queueing: bool,
    }

    impl Sender {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                window: Window::new(BOUNDS, now),
                now,
                is_queueing: false,
            }
        }

        /// Sends a whole window, and loses the packets whose numbers are picked. Gives how many
        /// there were.
        fn send_round(&mut self, is_lost: impl Fn(u64) -> bool) -> u64 {
            let sent = self.now + Duration::from_millis(1);
            self.now = sent + ROUND_TRIP;
            let packets = self.window.bytes / PACKET_BYTES;
            for number in 0..packets {
                if is_lost(number) {
                    self.window
                        .on_congestion_event(self.now, sent, false, PACKET_BYTES);
                } else {
                    self.window
                        .acknowledge(self.now, sent, PACKET_BYTES, self.is_queueing);
                }
            }
            packets
        }
    }

    #[test]
    fn stray_losses_do_not_keep_the_window_from_opening() {
        let mut sender = Sender::new();
        for _ in 0..10 {
            sender.send_round(|number| number % 40 == 0);
        }
        assert_eq!(sender.window.bytes, BOUNDS.bytes_max);
    }

    #[test]
    fn a_window_that_fills_a_queue_hardly_grows() {
        let mut sender = Sender {
            is_queueing: true,
            ..Sender::new()
        };
        for _ in 0..10 {
            sender.send_round(|_| false);
        }
        assert!((1..20 * PACKET_BYTES).contains(&(sender.window.bytes - BOUNDS.initial_bytes)));
    }

    #[test]
    fn the_window_settles_at_what_a_bottleneck_holds_and_opens_again_within_a_second() {
        const HELD_PACKETS: u64 = 200;
        let mut sender = Sender::new();
        for round in 0..100 {
            let packets = sender.send_round(|number| number >= HELD_PACKETS);
            let is_near = (HELD_PACKETS * 7 / 10..HELD_PACKETS * 13 / 10).contains(&packets);
            assert!(is_near || round < 10, "{packets} packets in round {round}");
        }
        for _ in 0..16 {
            sender.send_round(|_| false);
        }
        assert!(sender.window.bytes > 4 * HELD_PACKETS * PACKET_BYTES);
    }
}
