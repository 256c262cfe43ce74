//! A value that tasks can wait on.
//!
//! Tokio's `watch` would do, but for waking its receivers in a random order, which no seed could
//! replay.

use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Latest<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Latest<T> {
    pub fn new(value: T) -> Self {
        Self {
            value: Mutex::new(value),
            changed: Notify::new(),
        }
    }

    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> R {
        read(&self.value.lock())
    }

    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let answer = change(&mut self.value.lock());
        self.changed.notify_waiters();
        answer
    }

    /// Waits until `find` finds something. Cancelling this loses nothing.
    pub async fn find<R>(&self, mut find: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = self.read(&mut find) {
                return found;
            }
            changed.await;
        }
    }

    pub async fn until(&self, mut holds: impl FnMut(&T) -> bool) {
        self.find(|value| holds(value).then_some(())).await;
    }
}

impl<T> Latest<Arc<T>> {
    /// Waits for another value than the one that was seen.
    pub async fn after(&self, seen: &Arc<T>) -> Arc<T> {
        let if_newer = |value: &Arc<T>| (!Arc::ptr_eq(value, seen)).then(|| value.clone());
        self.find(if_newer).await
    }
}
