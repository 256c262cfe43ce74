//! Computing a window under the circuits that the ledger names, or saying why that cannot be done.
//!
//! A worker takes part only if its own release has those circuits. If a motion changes them, it
//! starts again from the agreed set under the new serial, whose masks are all new. It does so even
//! if it has its results already: its peers may not have finished, and may need it for a quorum.
//!
//! A failure here stops this window's computation and nothing else. The intake driver goes on
//! taking sheets, other deployments go on, and the window's record is adopted if the peers can
//! compute it.

use super::{
    attempts::Attempts,
    clearing::{Clearing, Computed},
    persistent,
    window::WindowTask,
};
use crate::view::FeedState;
use bulkhead_host::{DiskError, Panic};
use bulkhead_primitives::Digest;
use bulkhead_protocol::circuits::Circuits;
use std::{convert::Infallible, future::pending, time::Duration};
use tokio::sync::oneshot;

/// `status` shows these to the operator.
#[derive(Debug, thiserror::Error)]
pub enum CannotCompute {
    #[error(
        "this release has the circuits {:.16}, and the deployment is on {:.16}; change the release, or move the \
         deployment with `admin circuits`",
        ours.to_string(),
        wanted.to_string()
    )]
    OtherCircuits { ours: Digest, wanted: Digest },
    #[error("its circuits panicked: {0}")]
    Panicked(#[from] Panic),
    #[error(transparent)]
    Engine(#[from] bulkhead_engine::Error),
    #[error(transparent)]
    Persistent(#[from] persistent::Error),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("one auction may need {needed_mib} MiB; raise `memory_mib`")]
    LacksMemory { needed_mib: u64 },
    #[error(
        "the worker keeps stopping while it clears this window, so it waits {} s before it tries again. If it is \
         killed for its memory, give the machine `memory_mib`: the window's bids were taken on that promise",
        pause.as_secs()
    )]
    KeepsStopping { pause: Duration },
    #[error("the ledger has forgotten the round's auctions, so its record must come from a peer")]
    ListingForgotten,
    #[error("its masks have been used already")]
    MasksUsed,
}

impl CannotCompute {
    fn path(&self) -> &'static str {
        match self {
            Self::OtherCircuits { .. } => "other-circuits",
            Self::Panicked(_) => "clearing-panicked",
            Self::LacksMemory { .. } => "lacks-memory",
            Self::KeepsStopping { .. } => "clearing-paused",
            Self::Engine(_)
            | Self::Disk(_)
            | Self::Persistent(_)
            | Self::ListingForgotten
            | Self::MasksUsed => "cannot-clear",
        }
    }
}

/// Sends the first results that any circuits give, and goes on until it is dropped or the disk
/// fails.
pub async fn follow(
    live: &WindowTask,
    attempts: &mut Attempts,
    results: oneshot::Sender<Computed>,
) -> Result<Infallible, DiskError> {
    let worker = &live.server.worker;
    let circuits_in = |view: &FeedState| view.deployment(live.server.deployment).circuits();
    let mut results = Some(results);
    loop {
        let circuits = circuits_in(&worker.view());
        let moved = || {
            worker
                .view
                .until(move |view| circuits_in(view).serial != circuits.serial)
        };

        // Under this serial, our own circuits would put the peers' masks on other values.
        if circuits.hash != worker.config.circuits_hash {
            stall(
                live,
                CannotCompute::OtherCircuits {
                    ours: worker.config.circuits_hash,
                    wanted: circuits.hash,
                },
            );
            moved().await;
            continue;
        }
        if let Some(pause) = attempts.pause(live, circuits.serial) {
            stall(live, CannotCompute::KeepsStopping { pause });
            if worker.host.timeout(pause, moved()).await.is_some() {
                continue;
            }
        }
        *live.mailbox.stall.lock() = None;

        let effort = attempts.begin(live, circuits.serial).await?;
        let computing = worker.host.contain(|host| {
            let clearing = Clearing::new(live, host, circuits, effort);
            compute(clearing, &mut results)
        });
        tokio::select! {
            biased;
            () = moved() => stop_computation(live),
            outcome = computing => {
                stop_computation(live);
                stall(live, outcome.unwrap_or_else(CannotCompute::Panicked));
                moved().await;
            }
        }
        let Circuits { serial, .. } = circuits_in(&worker.view());
        tracing::info!(path = "circuits-moved", window = %live.window, serial = serial.0, "starting a window again");
    }
}

/// Returns only on a failure. The computation must outlive our own results, since laggards still
/// ask it for vectors.
async fn compute(
    clearing: Clearing,
    results: &mut Option<oneshot::Sender<Computed>>,
) -> CannotCompute {
    let computed = match clearing.run().await {
        Ok(computed) => computed,
        Err(reason) => return reason,
    };
    match results.take() {
        Some(results) => drop(results.send(computed)),
        // All circuits give the same results, and those are on their way already.
        None => drop(computed),
    }
    pending().await
}

fn stop_computation(live: &WindowTask) {
    let computation = live.mailbox.computation.lock().take();
    drop(computation);
}

fn stall(live: &WindowTask, reason: CannotCompute) {
    let shard = live.server.shard(live.window);
    tracing::error!(path = reason.path(), %shard, %reason, "cannot compute a window");
    *live.mailbox.stall.lock() = Some(reason);
}
