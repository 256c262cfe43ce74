//! Finding out that a link loses too many packets to stay on TCP.
//!
//! A loss costs TCP a few round trips, and matters only at a close. A link sends heartbeats all the
//! time, so on a lossy path its first loss seldom falls there, and it has moved before the second.

use crate::real::{delivery::Segments, sockets::Socket};
use std::time::{Duration, Instant};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Even a good path loses a packet now and then. So many that arrive pay for one that does not.
const SEGMENTS_FOR_A_LOSS: i64 = 20_000;
/// A long good past must not excuse a path that has turned bad.
const CREDIT_SEGMENTS_MAX: i64 = 2 * SEGMENTS_FOR_A_LOSS;

/// For the caller of a link between operators, which sends nearly all that the link carries.
pub async fn until_lossy(socket: &Socket) {
    let mut losses = Losses::default();
    while !losses.are_too_many(socket) {
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Of what this end sends.
#[derive(Default)]
pub struct Losses {
    checked: Option<Instant>,
    tolerance: Tolerance,
}

impl Losses {
    /// True also where the kernel does not say.
    pub fn are_too_many(&mut self, socket: &Socket) -> bool {
        if self.checked.is_some_and(|at| at.elapsed() < CHECK_INTERVAL) {
            return false;
        }
        self.checked = Some(Instant::now());
        !socket
            .segments()
            .is_some_and(|so_far| self.tolerance.bears(so_far))
    }
}

#[derive(Default)]
struct Tolerance {
    seen: Segments,
    credit_segments: i64,
}

impl Tolerance {
    /// One check in debt is borne. After a mere delay, the peer's report of duplicates pays it off.
    fn bears(&mut self, so_far: Segments) -> bool {
        let sent = i64::from(so_far.sent.wrapping_sub(self.seen.sent));
        let lost = i64::from(so_far.lost.wrapping_sub(self.seen.lost).cast_signed());
        self.seen = so_far;
        let before = self.credit_segments;
        self.credit_segments = CREDIT_SEGMENTS_MAX.min(before + sent - lost * SEGMENTS_FOR_A_LOSS);
        before >= 0 || self.credit_segments >= 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bears(counts: &[(u32, u32)]) -> bool {
        let mut tolerance = Tolerance::default();
        let mut counts = counts.iter().chain(counts.last());
        counts.all(|&(sent, lost)| tolerance.bears(Segments { sent, lost }))
    }

    #[test]
    fn a_young_link_moves_at_its_first_loss_and_an_old_one_at_its_third_in_a_row() {
        assert!(bears(&[(10, 0), (1_000, 0)]));
        assert!(!bears(&[(10, 0), (1_000, 1)]));
        assert!(bears(&[(u32::MAX, 0), (100, 1), (200, 2), (30_000, 3)]));
        assert!(!bears(&[(u32::MAX, 0), (100, 1), (200, 2), (300, 3)]));
    }

    #[test]
    fn segments_that_were_only_late_are_no_loss() {
        assert!(bears(&[(10, 0), (20, 5), (30, 0)]));
    }
}
