//! Whether a motion is in its place, and whether its approvals still stand.

#[cfg(test)]
mod tests;

use super::{Ledger, Rejection, require};
use crate::{
    incarnation::Scope,
    motion::{APPROVAL_ROUNDS, Approval, ApprovedMotion, Change, Motion, Serials},
};
use bulkhead_primitives::{Digest, OperatorId, Signed};

impl Ledger {
    /// The motion that would make this change next.
    pub fn next_motion(&self, change: Change) -> Motion {
        let serial = self.serials(&change).next_for(&change);
        Motion { serial, change }
    }

    fn serials(&self, change: &Change) -> Serials {
        let deployment = change.deployment().and_then(|id| self.deployment(id));
        deployment.map_or_else(Serials::default, |deployment| deployment.serials())
    }

    /// The clock by which approvals of a change lapse: the agreed rounds of its deployment. A
    /// change that makes a deployment goes by those of all the others together.
    pub fn rounds_agreed(&self, change: &Change) -> u64 {
        let mut rounds: u64 = 0;
        for deployment in self.deployments() {
            if change.deployment().is_none_or(|id| id == deployment.id) {
                rounds = rounds.saturating_add(deployment.first_open().round);
            }
        }
        rounds
    }

    /// A count that rises with each motion that may have taken the room or the time which this change
    /// needs. Such a *rival* ends the change's approvals. Only operators can forecast a round, and so
    /// they have judged the very ledger in which the change is enacted.
    pub fn rivals_enacted(&self, change: &Change) -> u64 {
        if !change.takes_room() {
            return 0;
        }
        match change {
            // Each of a rule's rounds has its own window, and its listings name their places. Only
            // their keys of state add up.
            Change::List { deployment, .. } => {
                let others = self.state.enacted.count_besides_listings_of(*deployment);
                let keys = self
                    .deployment(*deployment)
                    .map_or(0, |it| it.state_keys_of_motions());
                others.saturating_add(keys)
            }
            _ => self.motions_enacted(),
        }
    }

    fn approval_clock(&self, change: &Change) -> u64 {
        let rivals = self.rivals_enacted(change);
        let skipped = rivals.saturating_mul(APPROVAL_ROUNDS + 1);
        self.rounds_agreed(change).saturating_add(skipped)
    }

    /// What an operator signs to approve the motion with this id and this change now.
    pub fn approval(&self, operator: OperatorId, motion: Digest, change: &Change) -> Approval {
        Approval {
            motion,
            incarnation: self.incarnation(Scope::Control, operator),
            last_round: self.approval_clock(change).saturating_add(APPROVAL_ROUNDS),
        }
    }

    /// Whether an approval of this change counts now. One that has ended never counts again.
    #[must_use]
    pub fn stands(&self, approval: &Signed<Approval>, change: &Change) -> bool {
        approval.statement.incarnation == self.incarnation(Scope::Control, approval.signer)
            && self.approval_clock(change) <= approval.statement.last_round
    }

    /// Whether a quorum of these approvals, which are of different operators, count now.
    #[must_use]
    pub fn quorum_stands(&self, approvals: &[Signed<Approval>], change: &Change) -> bool {
        let standing = approvals.iter().filter(|it| self.stands(it, change));
        standing.count() >= self.roster.committee().quorum()
    }

    pub(super) fn allows_approved(&self, approved: &ApprovedMotion) -> Result<(), Rejection> {
        let ApprovedMotion { motion, approvals } = approved;
        // Anybody can copy an entry from the log, and put it there again.
        if self.has_enacted(&motion.id()) {
            return Err(Rejection::Repeated);
        }
        // An administrator may have been told that its approval has ended.
        if !self.quorum_stands(approvals, &motion.change) {
            return Err(Rejection::Superseded);
        }
        self.allows_motion(motion)
    }

    /// Whether a motion that is not enacted would take effect now, given the approvals.
    pub fn allows_motion(&self, motion: &Motion) -> Result<(), Rejection> {
        let next = self.serials(&motion.change).next_for(&motion.change);
        // It would undo a change that its approvers did not know of.
        require(
            motion.serial >= next,
            "another change of its kind was made first",
        )?;
        if motion.serial > next {
            return Err(Rejection::OutOfTurn);
        }
        self.allows_change(&motion.change)
    }
}
