//! Finding out that a path does not carry a QUIC connection's data.
//!
//! QUIC's own timeout is not enough: a path that passes only small packets keeps a connection alive
//! for ever. So each end sends a *pulse*, a datagram that says how much it has written. The path
//! works while the stream advances, or while pulses say that nothing more is on its way.

use super::room::Penalty;
use bytes::Bytes;
use quinn::Connection;
use std::{
    convert::Infallible,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep, sleep_until};

/// No pulse is sent again, so many must be lost in a row before a link is.
const INTERVAL: Duration = Duration::from_millis(500);
/// After this long without a sign that the path works, the connection ends.
const STALL_MAX: Duration = Duration::from_secs(5);
/// New links stay on TCP sooner, since whoever uses this one may give it up first and dial again.
const PENALTY_AFTER: Duration = Duration::from_millis(2500);

pub async fn send(connection: &Connection, written_bytes: &AtomicU64) -> Infallible {
    loop {
        let pulse = written_bytes.load(Relaxed).to_le_bytes();
        connection
            .send_datagram(Bytes::copy_from_slice(&pulse))
            .ok();
        sleep(INTERVAL).await;
    }
}

/// How much the peer has written, if this datagram is a pulse. Parity is far longer.
pub fn decode(datagram: &[u8]) -> Option<u64> {
    datagram.try_into().ok().map(u64::from_le_bytes)
}

/// Waits for signs that the path works.
pub struct Watchdog {
    latest_sign: Instant,
    penalty: Penalty,
}

impl Watchdog {
    pub fn new(penalty: Penalty) -> Self {
        Self {
            latest_sign: Instant::now(),
            penalty,
        }
    }

    pub fn note_sign(&mut self) {
        self.latest_sign = Instant::now();
    }

    /// Ends once the path has stalled. Cancelling this loses nothing.
    pub async fn stall(&self) -> io::Error {
        sleep_until(self.latest_sign + PENALTY_AFTER).await;
        self.penalty.impose();
        sleep_until(self.latest_sign + STALL_MAX).await;
        io::Error::new(io::ErrorKind::TimedOut, "the path has stalled")
    }
}
