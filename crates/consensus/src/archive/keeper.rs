//! The task that sees to it that the operator has all of the log's past: rules E5 and F5.
//!
//! It fills the disk's gaps from the peers. With a cold store it also moves old stretches there, and
//! fills the store from the peers if that loses some. One task does both, so no block is on its way
//! into a gap when the store makes that needless.

use super::{
    Extent, Job, Query, Wanted,
    cold::{ColdLog, Upload},
};
use crate::{Final, Position, Verifier, backfill::Backfill};
use bulkhead_cold_store::{Failure, LOOK_PERIOD};
use bulkhead_host::Host;
use bulkhead_primitives::Roster;
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot, watch};

pub(crate) struct Keeper {
    pub host: Host,
    pub roster: Roster,
    pub archive: mpsc::Sender<Job>,
    pub extent: watch::Receiver<Extent>,
    pub peers: Backfill,
    pub cold: Option<Arc<ColdLog>>,
}

impl Keeper {
    /// Ends when the archive does.
    pub async fn run(mut self) -> Option<()> {
        let mut next_look = self.host.now();
        loop {
            if let Some(cold) = self.cold.clone()
                && self.host.now() >= next_look
            {
                if let Err(failure) = self.tend(&cold).await {
                    failure.report();
                }
                next_look = self.host.now() + LOOK_PERIOD;
            }
            let gap = self.extent.borrow_and_update().first_gap.clone();
            if let Some(gap) = gap {
                for (lot, end) in self.peers.lots_after(&gap.from).await {
                    // The gap ends with a consensus epoch, so no lot reaches across its end.
                    if lot.view() <= gap.to {
                        self.archive.send(Job::Append(lot, end)).await.ok()?;
                        self.host.yield_now().await;
                    }
                }
                self.await_archive().await?;
                continue;
            }
            tokio::select! {
                biased;
                changed = self.extent.changed() => changed.ok()?,
                () = self.host.sleep_until(next_look), if self.cold.is_some() => {}
            }
            // The store may have most of a new gap.
            next_look = self.host.now();
        }
    }

    /// Afterwards the extent shows all that we have sent.
    async fn await_archive(&self) -> Option<()> {
        let (done, synced) = oneshot::channel();
        self.archive.send(Job::Sync(done)).await.ok()?;
        synced.await.ok()
    }

    /// Goes on until the store has all that is due, or nobody gives the next stretch.
    async fn tend(&mut self, cold: &ColdLog) -> Result<(), Failure> {
        let series = &cold.series;
        series.look(self.host.now()).await?;
        if series.horizon() < Some(self.extent.borrow().pruned) {
            series.report_fallen_horizon();
        }
        while let Some(number) = series.next_to_rewrite() {
            match self.upload(cold, number).await {
                // The stretch before it is lost too.
                Err(Failure::Lost) if series.next_to_rewrite() < Some(number) => {}
                Ok(true) => {}
                Ok(false) => break,
                // One stretch that cannot be replaced must not keep the disk from being relieved.
                Err(failure) => {
                    failure.report();
                    break;
                }
            }
        }
        while let Some(horizon) = series.horizon() {
            // Only what the store says that it has may leave the disk.
            let count = cold.due().min(horizon);
            if count > self.extent.borrow().pruned {
                let floor = self.start_of(cold, count).await?;
                self.archive.send(Job::Prune(floor)).await.ok();
                self.await_archive().await;
            }
            let needed = cold.due().max(self.extent.borrow().pruned);
            if horizon >= needed || !self.upload(cold, horizon).await? {
                break;
            }
        }
        Ok(())
    }

    async fn start_of(&self, cold: &ColdLog, stretch: u64) -> Result<Position, Failure> {
        Ok(match stretch.checked_sub(1) {
            Some(before) => cold.series.contents(before).await?.label.end,
            None => Position::genesis(&self.roster),
        })
    }

    /// Copies a stretch from the disk, or else from the peers. Says whether the store has it now.
    async fn upload(&mut self, cold: &ColdLog, stretch: u64) -> Result<bool, Failure> {
        let mut upload = Upload::new(cold, self.start_of(cold, stretch).await?);
        loop {
            let mut lots = self.own_lots_after(upload.end()).await;
            if lots.is_empty() {
                lots = self.peers.lots_after(upload.end()).await;
            }
            if lots.is_empty() {
                return Ok(false);
            }
            for (lot, end) in lots {
                if upload.push(lot, end).await? {
                    tracing::info!(
                        path = "log-frozen",
                        stretch,
                        "copied old blocks to the cold store"
                    );
                    return Ok(true);
                }
            }
        }
    }

    /// They are checked as a peer's are, since the store's copy will be our only one.
    async fn own_lots_after(&self, start: &Position) -> Vec<(Final, Position)> {
        let mut checked = Vec::new();
        if start.checkpoints() < self.extent.borrow().pruned {
            return checked;
        }
        let (answer, lots) = oneshot::channel();
        let query = Query {
            after: start.view(),
            wanted: Wanted::WholeLots(Box::new(|lots| _ = answer.send(lots))),
            took: oneshot::channel().0,
        };
        self.archive.send(Job::Read(query)).await.ok();
        let mut verifier = Verifier::at(&self.roster, start.clone());
        for lot in lots.await.unwrap_or_default() {
            if verifier.extend(&lot).is_err() {
                break;
            }
            checked.push((lot, verifier.position()));
            self.host.yield_now().await;
        }
        checked
    }
}
