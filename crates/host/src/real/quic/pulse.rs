//! Finding out that a path does not carry a QUIC connection's data.
//!
//! QUIC's own timeout is not enough: a path that passes only small packets keeps a connection alive
//! for ever. So each end sends a *pulse*, a datagram that says how much it has written. The path
//! works while the stream advances, or while pulses say that nothing more is on its way.

use super::{room::Penalty, trial::Filler};
use quinn::Connection;
use std::{
    convert::Infallible,
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};
use tokio::time::{Instant, sleep_until, timeout};

/// No pulse is sent again, so many must be lost in a row before a link is.
const INTERVAL: Duration = Duration::from_millis(500);
/// After this long without a sign that the path works, the connection ends.
const STALL_MAX: Duration = Duration::from_secs(5);
/// New links stay on TCP sooner, since whoever uses this one may give it up first and dial again.
const PENALTY_AFTER: Duration = Duration::from_millis(2500);

#[derive(Clone, Copy)]
pub struct Pulse {
    pub written_bytes: u64,
    /// What its sender has wanted in all its [trials](super::trial).
    pub filler_bytes: u64,
}

pub async fn send(
    connection: &Connection,
    written_bytes: &AtomicU64,
    filler: &Filler,
) -> Infallible {
    let mut wanted = filler.wanted.subscribe();
    loop {
        let numbers = [written_bytes.load(Relaxed), *wanted.borrow_and_update()];
        let pulse = numbers.map(u64::to_le_bytes).concat();
        connection.send_datagram(pulse.into()).ok();
        timeout(INTERVAL, wanted.changed()).await.ok();
    }
}

/// `None` unless this datagram is a pulse. Parity is far longer.
pub fn decode(datagram: &[u8]) -> Option<Pulse> {
    let (written, filler) = datagram.split_first_chunk()?;
    Some(Pulse {
        written_bytes: u64::from_le_bytes(*written),
        filler_bytes: u64::from_le_bytes(filler.try_into().ok()?),
    })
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

    /// For a path that works, but far worse than TCP.
    pub fn give_up(&self) -> io::Error {
        self.penalty.impose();
        io::Error::new(io::ErrorKind::TimedOut, "the path is far faster for TCP")
    }

    /// Ends once the path has stalled. Cancelling this loses nothing.
    pub async fn stall(&self) -> io::Error {
        sleep_until(self.latest_sign + PENALTY_AFTER).await;
        self.penalty.impose();
        sleep_until(self.latest_sign + STALL_MAX).await;
        io::Error::new(io::ErrorKind::TimedOut, "the path has stalled")
    }
}
