//! The motions that the log has enacted, from its beginning.

use crate::{
    log::{Replay, read},
    snapshot,
};
use anyhow::{Context, Result};
use bulkhead_client::Admin;
use bulkhead_consensus::Verifier;
use bulkhead_primitives::Roster;
use bulkhead_protocol::{ledger::Ledger, motion::ApprovedMotion};

/// A reader of the log that keeps its place.
pub struct MotionReader {
    replay: Replay,
    founders: Roster,
    verifier: Verifier,
}

impl MotionReader {
    pub async fn at_genesis(admin: &Admin) -> Result<Self> {
        let genesis = admin.genesis().await;
        let founders = genesis.statement.roster();
        let founders = founders.context("the genesis has no committee")?;
        let starting = snapshot::starting(admin, &genesis.statement).await;
        Ok(Self {
            replay: Replay::new(&genesis, starting.as_ref())?,
            verifier: Verifier::new(&founders),
            founders,
        })
    }

    /// Reads on to the log's end, and shows each motion that took effect, with the ledger just after it.
    pub async fn read_on(
        &mut self,
        admin: &Admin,
        mut take: impl FnMut(&ApprovedMotion, &Ledger),
    ) -> Result<()> {
        let replay = &mut self.replay;
        read(admin, &self.founders, &mut self.verifier, |next| {
            replay.apply_showing_motions(&next, &mut take);
            replay.forget_old_windows();
        })
        .await;
        Ok(replay.check_protocol()?)
    }
}
