//! A meter of the work that this thread has done, from which the simulator charges virtual time.
//!
//! Whatever a peer can make us do in bulk adds its price here: signatures, hashes, decoding, and
//! lookups in state that grows. The prices are round figures for one core of a server. Nothing in a
//! node reads the meter.

use std::{cell::Cell, time::Duration};

#[derive(Debug, Clone, Copy)]
pub enum Work {
    Sign,
    Verify,
    /// One signature among many that are verified together.
    VerifyInBatch,
    /// Hashing or decoding one byte, or building one byte of a decoded list.
    Byte,
    /// One search of a set or a map, or one insertion.
    Lookup,
}

impl Work {
    const fn nanos(self) -> u64 {
        match self {
            Self::Sign => 20_000,
            Self::Verify => 50_000,
            Self::VerifyInBatch => 20_000,
            Self::Byte => 1,
            Self::Lookup => 100,
        }
    }
}

thread_local! {
    static SPENT_NANOS: Cell<u64> = const { Cell::new(0) };
}

pub fn charge(work: Work, times: usize) {
    SPENT_NANOS.set(
        SPENT_NANOS
            .get()
            .saturating_add(work.nanos().saturating_mul(times as u64)),
    );
}

/// All that this thread has been charged so far.
pub fn spent() -> Duration {
    Duration::from_nanos(SPENT_NANOS.get())
}

/// Runs what is no part of a node, such as a test's listener, and leaves the meter as it was.
pub fn uncharged<T>(run: impl FnOnce() -> T) -> T {
    let before = SPENT_NANOS.get();
    let value = run();
    SPENT_NANOS.set(before);
    value
}
