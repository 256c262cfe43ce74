//! Having a change checked for time beside those that await approval.

use super::AdminSession;
use anyhow::Result;
use bulkhead_client::Admin;
use bulkhead_deployment::side_by_side::{bears_on_time, check};
use bulkhead_protocol::motion::Change;

impl AdminSession {
    /// Only a control node knows of a command that is given in the same moment, so it makes the check
    /// that counts.
    pub(super) fn approver(&self) -> Admin {
        self.admin.checking_time()
    }

    /// The same check beforehand, which refuses all of a command's changes or none.
    pub(super) async fn check_beside_approved(&self, changes: &[Change]) -> Result<()> {
        // One who speaks for a quorum would have to take the waiting motions from whoever answers first.
        if self.is_alone || !changes.iter().any(bears_on_time) {
            return Ok(());
        }
        // In this order, a motion that is enacted meanwhile is in one or the other.
        let approved = self.approved_changes().await;
        check(&self.ledger().await?, &approved, changes)
    }
}
