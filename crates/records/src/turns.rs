//! A lock for each window, since a journal cannot be opened twice at once.

use bulkhead_primitives::Window;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};
use tokio::sync::OwnedMutexGuard;

/// Only the locks that some task holds or waits for take memory.
#[derive(Default)]
pub struct Turns(Mutex<BTreeMap<Window, Weak<tokio::sync::Mutex<()>>>>);

impl Turns {
    pub async fn take(&self, window: Window) -> OwnedMutexGuard<()> {
        let turn = {
            let mut turns = self.0.lock();
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = turns.get(&window).and_then(Weak::upgrade);
            let turn = turn.unwrap_or_default();
            turns.insert(window, Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}
