//! What the engine allocates. The allocator counts the whole process, so these tests are a program
//! of their own, and take turns.

#![cfg(test)]

mod largest_auction;
#[path = "../loops/mod.rs"]
mod loops;
mod memory;
mod public_parties;
mod wide_rows;

use peak_alloc::PeakAlloc;
use std::sync::{Mutex, MutexGuard, PoisonError};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// Every test holds this from its first line to its last.
fn turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}
