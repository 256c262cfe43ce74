//! Cubic, for a path on which a lost packet need not mean congestion.
//!
//! Cubic takes every loss for a full queue. At 60 ms, with one packet in a thousand lost, that leaves a link about
//! 7 Mbit/s. A queue that does overflow loses far more than that. So, as BBR does from its second version on, we heed
//! losses only when they pass a threshold within one round trip.

use quinn::congestion::{Controller, ControllerFactory, CubicConfig};
use quinn_proto::RttEstimator;
use std::{any::Any, sync::Arc, time::Instant};

/// Losses of more than one part in so many are congestion.
const TOLERATED_LOSS_PARTS: u64 = 16;
/// Fewer packets than this say nothing about a share.
const TOLERATED_PACKETS: u64 = 8;
const PACKET_BYTES: u64 = 1200;

pub struct LossTolerantCubic {
    pub initial_window_bytes: u64,
}

impl ControllerFactory for LossTolerantCubic {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut config = CubicConfig::default();
        config.initial_window(self.initial_window_bytes);
        let cubic = Arc::new(config).build(now, mtu);
        Box::new(Filter { cubic, round: Round::starting(now) })
    }
}

/// What has become of the packets of one round trip.
#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    acknowledged_bytes: u64,
    lost_bytes: u64,
}

impl Round {
    fn starting(now: Instant) -> Self {
        Self { began: now, acknowledged_bytes: 0, lost_bytes: 0 }
    }

    fn is_congested(&self) -> bool {
        self.lost_bytes > TOLERATED_PACKETS * PACKET_BYTES
            && self.lost_bytes * TOLERATED_LOSS_PARTS > self.acknowledged_bytes + self.lost_bytes
    }
}

struct Filter {
    cubic: Box<dyn Controller>,
    round: Round,
}

impl Controller for Filter {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        if sent > self.round.began {
            self.round = Round::starting(now);
        }
        self.round.acknowledged_bytes += bytes;
        self.cubic.on_ack(now, sent, bytes, app_limited, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, is_persistent: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes;
        // A router's explicit notification (ECN) comes with no loss, and is never chance.
        let is_notified = lost_bytes == 0;
        if is_persistent || is_notified || self.round.is_congested() {
            self.cubic.on_congestion_event(now, sent, is_persistent, lost_bytes);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        self.cubic.window()
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), round: self.round })
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    const WINDOW_BYTES: u64 = 1 << 20;

    /// The window after a round trip in which so many packets of a thousand were lost.
    fn window_after(lost_packets: u64) -> u64 {
        let start = Instant::now();
        let cubic = CubicConfig::default().initial_window(WINDOW_BYTES).clone();
        let round =
            Round { acknowledged_bytes: (1000 - lost_packets) * PACKET_BYTES, ..Round::starting(start) };
        let mut filter = Filter { cubic: Arc::new(cubic).build(start, 1200), round };
        for _ in 0..lost_packets {
            filter.on_congestion_event(start + Duration::from_millis(60), start, false, PACKET_BYTES);
        }
        filter.window()
    }

    #[test]
    fn stray_losses_leave_the_window_alone_and_an_overflowing_queue_shrinks_it() {
        assert_eq!(window_after(30), WINDOW_BYTES);
        assert!(window_after(100) < WINDOW_BYTES);
    }
}
