//! Which process speaks for each operator in the log, and which blocks change that.

use super::{Ledger, Rejection, is_next, require};
use crate::twelve::protocol::{
    folder::{Folder, NewGeneration},
    incarnation::{NewIncarnation, Scope},
};
use bulkhead_primitives::{Digest, OperatorId, PublicKey};
use serde::{Deserialize, Serialize};

/// How many addresses an operator's workers may ever have. A seat is never forgotten, so a cheater
/// could fill the ledger.
pub const WORKER_SEATS_MAX: usize = 4096;

pub fn allows_announcement(
    new: &NewIncarnation,
    latest: Option<&NewIncarnation>,
) -> Result<(), Rejection> {
    let current = latest.map_or(0, |latest| latest.incarnation);
    is_next(new.incarnation, current)?;
    let folder = new.folder.ok_or(Rejection::Invalid("it names no folder"))?;
    let holder = control_folder(latest);
    // A folder that has been replaced must never get the seat back by restarting.
    if folder == holder || folder.succeeds(Some(holder)) {
        Ok(())
    } else {
        Err(Rejection::OutOfTurn)
    }
}

fn control_folder(latest: Option<&NewIncarnation>) -> Folder {
    latest
        .and_then(|latest| latest.folder)
        .unwrap_or(Folder::FOUNDER)
}

/// What the entries that have ended consensus epochs add up to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochEnds {
    /// The latest announcement of each operator's control node.
    pub latest: Vec<Option<NewIncarnation>>,
    pub checkpoints: u64,
    /// Each key that has replaced another, in order.
    pub new_keys: Vec<(OperatorId, PublicKey)>,
}

impl Ledger {
    pub fn epoch_ends(&self) -> EpochEnds {
        let changes = self.roster_history().changes.iter();
        let changes = changes.map(|it| &it.certificate.statement);
        let operators = self.roster.committee().operators();
        EpochEnds {
            latest: operators
                .map(|it| self.control_announcement(it).cloned())
                .collect(),
            checkpoints: self.checkpoints(),
            new_keys: changes.map(|it| (it.operator, it.key.clone())).collect(),
        }
    }

    pub fn control_announcement(&self, operator: OperatorId) -> Option<&NewIncarnation> {
        self.announcement(Scope::Control, operator)
            .map(|signed| &signed.statement)
    }

    pub fn control_folder(&self, operator: OperatorId) -> Folder {
        control_folder(self.control_announcement(operator))
    }

    pub fn worker_folder(&self, operator: OperatorId, seat: Digest) -> Option<Folder> {
        self.state.worker_seats.get(&operator)?.get(&seat).copied()
    }

    pub fn allows_claim(
        &self,
        operator: OperatorId,
        claim: &NewGeneration,
    ) -> Result<(), Rejection> {
        let holder = self.worker_folder(operator, claim.seat);
        if holder.is_none() {
            let seats = self
                .state
                .worker_seats
                .get(&operator)
                .map_or(0, |seats| seats.len());
            // A thief may have used up those of an earlier key.
            let keys = 1 + self.state.rosters.changes_of(operator);
            require(
                seats < WORKER_SEATS_MAX * keys,
                "the operator's workers have had too many addresses",
            )?;
        }
        if claim.folder.succeeds(holder) {
            Ok(())
        } else {
            Err(Rejection::OutOfTurn)
        }
    }
}
