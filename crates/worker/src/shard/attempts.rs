//! Keeps a window that cannot be computed from killing its worker over and over.
//!
//! A panic is contained (`serving::window`). But a worker that runs out of memory or of stack dies without
//! a word, and is started again. So a worker that comes back to a window notes on its disk that it
//! is trying once more.
//!
//! - Before the window is agreed, the engine runs only to forecast the pool. After a few notes, the
//!   worker does without.
//! - Afterwards, if it finds a note it computes in as little memory as it can, and if it finds
//!   several it waits first, longer each time. Meanwhile it serves its other shards, and adopts the
//!   window's record if its peers can compute it.
//!
//! A power cut is no fault of the window's. It stops the operator's control node as well, which no
//! window can kill, unless it takes the whole machine down. So an attempt is excused if the control
//! node has restarted since, though not without end.
//!
//! A worker that does not restart writes nothing here, so a normal close waits for no disk.

use bulkhead_host::{DiskError, Host, Journal};
use bulkhead_primitives::{Shard, Window, codec};
use bulkhead_protocol::{circuits::CircuitsSerial, incarnation::Incarnation};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// So many restarts in one window may be bad luck.
const ATTEMPTS_WITHOUT_PAUSE: u32 = 3;
/// After so many power cuts in one window, we suspect that the window reboots the machine.
const EXCUSES_MAX: usize = 12;
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// Only equal attempts count against each other. So more memory, or new circuits, are tried at
/// once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub is_agreed: bool,
    pub serial: CircuitsSerial,
    pub memory_bytes: u64,
}

/// What an attempt does without, because equal ones have failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Caution {
    None,
    NoForecast,
    /// No forecast, and one batch at a time.
    Frugal,
}

impl Attempt {
    fn failures_among(&self, failed: &[Self]) -> u32 {
        failed.iter().filter(|failed| *failed == self).count() as u32
    }

    /// How long to wait before this attempt, if at all.
    pub(super) fn pause(&self, failed: &[Self]) -> Option<Duration> {
        let failures = self.failures_among(failed);
        if !self.is_agreed || failures < ATTEMPTS_WITHOUT_PAUSE {
            return None;
        }
        let doublings = failures - ATTEMPTS_WITHOUT_PAUSE;
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(doublings));
        Some(pause.min(LONGEST_PAUSE))
    }

    pub(super) fn caution(&self, failed: &[Self]) -> Caution {
        let failures = self.failures_among(failed);
        if self.is_agreed && failures > 0 {
            Caution::Frugal
        } else if failures >= ATTEMPTS_WITHOUT_PAUSE {
            Caution::NoForecast
        } else {
            Caution::None
        }
    }
}

/// How much an attempt may take on. It changes nothing that is sent.
#[derive(Clone, Copy)]
pub struct Effort {
    /// What it should aim to stay within.
    pub memory_bytes: u64,
    /// Whether it forecasts the window's need, and fills the pool ahead of it.
    pub prepares: bool,
}

impl Effort {
    /// `memory_bytes` is the shard's part of the worker's memory.
    pub fn new(window: Window, caution: Caution, memory_bytes: u64) -> Self {
        match caution {
            Caution::None => Self {
                memory_bytes,
                prepares: true,
            },
            Caution::NoForecast => {
                tracing::warn!(path = "preparing-nothing", %window, "this worker keeps stopping");
                Self {
                    memory_bytes,
                    prepares: false,
                }
            }
            Caution::Frugal => {
                tracing::warn!(path = "clearing-frugally", %window, "clearing one batch at a time");
                Self {
                    memory_bytes: 0,
                    prepares: false,
                }
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Note {
    attempt: Attempt,
    /// The incarnation of the operator's control node when the worker came back to the window.
    control: Incarnation,
}

/// The attempts that count as failures, now that the control node is in this incarnation.
fn failures(notes: &[Note], control: Incarnation) -> Vec<Attempt> {
    let mut failed = Vec::new();
    let mut excuses = 0;
    for (index, note) in notes.iter().enumerate() {
        let control_afterwards = notes.get(index + 1).map_or(control, |next| next.control);
        // The first of its kind always counts, since to be frugal costs little.
        let is_excused = control_afterwards != note.control && failed.contains(&note.attempt);
        if is_excused && excuses < EXCUSES_MAX {
            excuses += 1;
        } else {
            failed.push(note.attempt);
        }
    }
    failed
}

/// Where attempts are noted. The default, for a worker that has not come back, writes nothing.
#[derive(Default)]
pub struct AttemptJournal {
    journal: Option<Journal>,
    control: Incarnation,
}

impl AttemptJournal {
    /// Also gives the attempts at which earlier processes have failed. `control` is the present
    /// incarnation of the operator's control node.
    pub async fn open(
        host: &Host,
        shard: Shard,
        control: Incarnation,
    ) -> Result<(Self, Vec<Attempt>), DiskError> {
        let (journal, records) = host.open_journal(&format!("attempts-{shard}")).await?;
        let notes: Vec<Note> = records
            .iter()
            .filter_map(|record| codec::decode(record).ok())
            .collect();
        let journal = Some(journal);
        Ok((Self { journal, control }, failures(&notes, control)))
    }

    pub async fn note(mut self, attempt: Attempt) -> Result<Self, DiskError> {
        if let Some(journal) = &mut self.journal {
            let control = self.control;
            journal.append(codec::encode(&Note { attempt, control }));
            journal.sync().await?;
        }
        Ok(self)
    }

    /// The window's record is stored.
    pub async fn destroy(self) -> Result<(), DiskError> {
        match self.journal {
            Some(journal) => journal.destroy().await,
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_that_reboots_the_whole_machine_is_paused_in_the_end() {
        let attempt = Attempt {
            is_agreed: true,
            serial: CircuitsSerial(0),
            memory_bytes: 1,
        };
        let pause_after = |reboots| {
            let notes: Vec<_> = (0..reboots)
                .map(|control| Note { attempt, control })
                .collect();
            attempt.pause(&failures(&notes, reboots))
        };
        assert_eq!(pause_after(14), None);
        assert_eq!(pause_after(15), Some(FIRST_PAUSE));
        assert_eq!(pause_after(30), Some(LONGEST_PAUSE));
    }
}
