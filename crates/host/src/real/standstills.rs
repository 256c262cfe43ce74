//! Telling a process that stood still from one that was busy. A thread that only sleeps is woken on time
//! however many tasks wait, and late only if the process or its machine was stopped.

use crate::backend::{STANDSTILL_MIN, Standstills};
use parking_lot::Mutex;
use std::{
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

const NAP: Duration = Duration::from_millis(100);

/// One thread for the process, which runs only while somebody asks.
#[derive(Default)]
pub struct Watchers(Mutex<Weak<Watch>>);

struct Watch(Mutex<Account>);

struct Account {
    last_awake: Instant,
    total: Duration,
}

impl Watchers {
    pub fn join(&self) -> Arc<dyn Standstills> {
        let mut shared = self.0.lock();
        if let Some(watch) = shared.upgrade() {
            return watch;
        }
        let watch = Arc::new(Watch(Mutex::new(Account {
            last_awake: Instant::now(),
            total: Duration::ZERO,
        })));
        *shared = Arc::downgrade(&watch);
        let weak = shared.clone();
        let keep_watch = move || {
            while weak.upgrade().map(|watch| watch.total()).is_some() {
                std::thread::sleep(NAP);
            }
        };
        // Without the thread, every long wait passes for a standstill.
        if let Err(error) = std::thread::Builder::new()
            .name("standstills".into())
            .spawn(keep_watch)
        {
            tracing::warn!(%error, "cannot start a thread");
        }
        watch
    }
}

impl Standstills for Watch {
    /// Whoever is first to run after a standstill counts it.
    fn total(&self) -> Duration {
        let mut account = self.0.lock();
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut account.last_awake, now);
        if gap >= STANDSTILL_MIN {
            account.total += gap;
        }
        account.total
    }
}
