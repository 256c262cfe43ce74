//! Which of the processes that call from one worker's address have been replaced.
//!
//! A worker that was replaced while only cut off may reach us again. If it were fed, it would take its shards back,
//! and its successor's disk would then lack a life: the operator would be as if it had lost that disk. So it is kept
//! out until its successor counts as lost, which is when the shards would leave that disk anyway.
//!
//! Safety does not rest on this, since receipts name their life. So none of it is kept on disk.

use bulkhead_primitives::Digest;
use std::collections::VecDeque;

const PROCESSES_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Succession {
    /// In the order in which they first called.
    callers: VecDeque<Digest>,
    /// The last one that reported. A call alone replaces nobody: it may be the late word of a dead process.
    incumbent: Option<Digest>,
}

impl Succession {
    pub fn note_call(&mut self, process: Digest) {
        if self.callers.contains(&process) {
            return;
        }
        if self.callers.len() == PROCESSES_MAX {
            self.callers.pop_front();
        }
        self.callers.push_back(process);
    }

    pub fn note_report(&mut self, process: Digest) {
        self.incumbent = Some(process);
    }

    pub fn is_replaced(&self, process: Digest) -> bool {
        let Some(incumbent) = self.incumbent else { return false };
        match (self.place(process), self.place(incumbent)) {
            (Some(place), Some(incumbents_place)) => place < incumbents_place,
            _ => false,
        }
    }

    fn place(&self, process: Digest) -> Option<usize> {
        self.callers.iter().position(|caller| *caller == process)
    }
}
