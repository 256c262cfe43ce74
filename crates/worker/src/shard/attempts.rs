//! Keeps a window that cannot be computed from killing its worker over and over.
//!
//! A worker that runs out of memory, or meets a bug, dies without a word and is started again. So a worker that
//! comes back to a window that is already agreed notes on its disk that it is trying once more. If it finds such a
//! note it computes in as little memory as it can, and if it finds several it waits first, longer each time.
//! Meanwhile it serves its other shards, and adopts the window's record if its peers can compute it.
//!
//! A worker that does not restart writes nothing here, so a normal close waits for no disk.

use super::window::Live;
use bulkhead_host::{DiskError, Journal};
use bulkhead_primitives::codec;
use bulkhead_protocol::ledger::Stand;
use std::time::Duration;

/// So many restarts in one clearing may be bad luck.
const ATTEMPTS_WITHOUT_PAUSE: u32 = 3;
const FIRST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Attempts {
    /// Each record is the memory that the worker had for one attempt.
    journal: Option<Journal>,
    /// With the memory that it has now. So an operator that gives it more has it try again at once.
    failed: u32,
}

impl Attempts {
    pub async fn open(live: &Live) -> Result<Self, DiskError> {
        let worker = &live.post.worker;
        if worker.view().deployment(live.post.deployment).stand(live.window) == Stand::Open {
            return Ok(Self::default());
        }
        let name = format!("attempts-{}", live.post.shard(live.window));
        let (journal, records) = worker.host.open_journal(&name).await?;
        let memory = codec::encode(&worker.config.memory_bytes);
        let failed = records.iter().filter(|record| **record == memory).count() as u32;
        Ok(Self { journal: Some(journal), failed })
    }

    /// Waits until it is time for the next attempt, and returns the memory that it should aim to stay within.
    pub async fn begin(&mut self, live: &Live) -> Result<u64, DiskError> {
        let worker = &live.post.worker;
        if let Some(doublings) = self.failed.checked_sub(ATTEMPTS_WITHOUT_PAUSE) {
            let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_PAUSE);
            tracing::error!(
                path = "clearing-paused",
                window = %live.window,
                attempts = self.failed,
                pause_s = pause.as_secs(),
                memory_mib = worker.config.memory_bytes >> 20,
                batch_mib = live.post.program.batch_bytes >> 20,
                "this worker keeps stopping while it clears a window. If it is killed for its memory, give the \
                 machine `memory_mib`: the window's bids were taken on that promise. To run on less afterwards, lower \
                 `memory_mib`, and deploy the rule with an --auction-budget of a quarter of it at most"
            );
            worker.host.sleep(pause).await;
        }
        if let Some(journal) = &mut self.journal {
            journal.append(codec::encode(&worker.config.memory_bytes));
            journal.sync().await?;
        }
        if self.failed == 0 {
            return Ok(worker.config.memory_bytes);
        }
        tracing::warn!(path = "clearing-frugally", window = %live.window, "clearing one batch at a time");
        Ok(0)
    }

    /// The window's record is stored.
    pub async fn forget(self) -> Result<(), DiskError> {
        match self.journal {
            Some(journal) => journal.destroy().await,
            None => Ok(()),
        }
    }
}
