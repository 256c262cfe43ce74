//! What a process learns of the cuts between it and its counterparts.

use crate::network::Port;
use bulkhead_host::backend::{CUT_MIN, Cuts};
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};

/// From one machine to another.
#[derive(Default)]
pub struct Cut {
    /// How many times over. It is zero once the line is mended.
    depth: u32,
    began: Duration,
    /// When the latest ended that was long enough to be noticed.
    long_one_ended: Option<Duration>,
    /// When the latest [interruption](crate::World::interrupt) ends.
    pub mended_at: Duration,
}

impl Cut {
    pub fn is_on(&self) -> bool {
        self.depth > 0
    }

    pub fn change(&mut self, change: i32, now: Duration) {
        if !self.is_on() {
            self.began = now;
        } else if now - self.began >= CUT_MIN {
            self.long_one_ended = Some(now);
        }
        self.depth = self.depth.saturating_add_signed(change);
    }

    pub fn is_noticed(&self, since: Duration, now: Duration) -> bool {
        self.long_one_ended > Some(since) || (self.is_on() && now - self.began >= CUT_MIN)
    }
}

pub struct Watch {
    port: Port,
    taken_at: Mutex<Duration>,
}

impl Watch {
    pub fn new(port: Port) -> Self {
        let taken_at = Mutex::new(port.wires.executor.elapsed());
        Self { port, taken_at }
    }
}

impl Cuts for Watch {
    fn take(&self) -> BTreeSet<PublicKey> {
        let Port {
            wires,
            machine,
            process,
        } = &self.port;
        let since = std::mem::replace(&mut *self.taken_at.lock(), wires.executor.elapsed());
        let counterparts = process.counterparts.lock();
        let cut = (counterparts.iter()).filter(|(far, _)| wires.was_cut(far, machine, since));
        cut.map(|(_, key)| key.clone()).collect()
    }
}
