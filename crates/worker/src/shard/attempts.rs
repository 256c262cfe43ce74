//! Keeps a window that cannot be computed from killing its worker over and over.
//!
//! A panic is contained (`circuits`). But a worker that runs out of memory or of stack dies without
//! a word, and is started again. So a worker that comes back to a window notes on its disk that it
//! is trying once more.
//!
//! - Before the window is agreed, the engine runs only to forecast the pool. After a few notes, the
//!   worker does without.
//! - Afterwards, if it finds a note it computes in as little memory as it can, and if it finds
//!   several it waits first, longer each time. Meanwhile it serves its other shards, and adopts the
//!   window's record if its peers can compute it.
//!
//! A worker that does not restart writes nothing here, so a normal close waits for no disk.

use super::window::WindowTask;
use bulkhead_host::{DiskError, Journal};
use bulkhead_intake::Start;
use bulkhead_primitives::codec;
use bulkhead_protocol::{circuits::CircuitsSerial, ledger::WindowState};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// So many restarts in one window may be bad luck.
const ATTEMPTS_WITHOUT_PAUSE: u32 = 3;
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// Only equal attempts count against each other. So more memory, or new circuits, are tried at
/// once.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attempt {
    is_agreed: bool,
    serial: CircuitsSerial,
    memory_bytes: u64,
}

/// How much an attempt may take on. It changes nothing that is sent.
#[derive(Clone, Copy)]
pub struct Effort {
    /// What it should aim to stay within.
    pub memory_bytes: u64,
    /// Whether it forecasts the window's need, and fills the pool ahead of it.
    pub prepares: bool,
}

#[derive(Default)]
pub struct Attempts {
    journal: Option<Journal>,
    /// Those of earlier processes, none of which saw the record stored.
    failed: Vec<Attempt>,
}

impl Attempt {
    fn now(live: &WindowTask, serial: CircuitsSerial) -> Self {
        Self {
            is_agreed: is_agreed(live),
            serial,
            memory_bytes: live.server.worker.config.memory_bytes,
        }
    }
}

fn is_agreed(live: &WindowTask) -> bool {
    live.server
        .worker
        .view()
        .deployment(live.server.deployment)
        .stand(live.window)
        != WindowState::Open
}

impl Attempts {
    pub async fn open(live: &WindowTask, start: Start) -> Result<Self, DiskError> {
        if start == Start::Fresh && !is_agreed(live) {
            return Ok(Self::default());
        }
        let name = format!("attempts-{}", live.server.shard(live.window));
        let (journal, records) = live.server.worker.host.open_journal(&name).await?;
        let failed = records
            .iter()
            .filter_map(|record| codec::decode(record).ok())
            .collect();
        Ok(Self {
            journal: Some(journal),
            failed,
        })
    }

    fn failures_of(&self, attempt: &Attempt) -> u32 {
        self.failed
            .iter()
            .filter(|failed| *failed == attempt)
            .count() as u32
    }

    /// How long to wait before the next attempt, if at all.
    pub fn pause(&self, live: &WindowTask, serial: CircuitsSerial) -> Option<Duration> {
        let attempt = Attempt::now(live, serial);
        if !attempt.is_agreed {
            return None;
        }
        let doublings = self
            .failures_of(&attempt)
            .checked_sub(ATTEMPTS_WITHOUT_PAUSE)?;
        Some(
            FIRST_PAUSE
                .saturating_mul(2u32.saturating_pow(doublings))
                .min(LONGEST_PAUSE),
        )
    }

    pub async fn begin(
        &mut self,
        live: &WindowTask,
        serial: CircuitsSerial,
    ) -> Result<Effort, DiskError> {
        let attempt = Attempt::now(live, serial);
        if let Some(journal) = &mut self.journal {
            journal.append(codec::encode(&attempt));
            journal.sync().await?;
        }
        let failures = self.failures_of(&attempt);
        let mut effort = Effort {
            memory_bytes: live.server.share_of(attempt.memory_bytes),
            prepares: true,
        };
        if attempt.is_agreed && failures > 0 {
            tracing::warn!(path = "clearing-frugally", window = %live.window, "clearing one batch at a time");
            effort = Effort {
                memory_bytes: 0,
                prepares: false,
            };
        } else if failures >= ATTEMPTS_WITHOUT_PAUSE {
            tracing::warn!(path = "preparing-nothing", window = %live.window, "this worker keeps stopping");
            effort.prepares = false;
        }
        Ok(effort)
    }

    /// The window's record is stored.
    pub async fn forget(self) -> Result<(), DiskError> {
        match self.journal {
            Some(journal) => journal.destroy().await,
            None => Ok(()),
        }
    }
}
