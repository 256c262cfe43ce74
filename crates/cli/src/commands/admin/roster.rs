//! `admin root`: the motions about an operator.

use super::{AdminSession, POLL};
use anyhow::{Result, ensure};
use bulkhead_primitives::{OperatorId, PublicKey};
use bulkhead_protocol::{ledger::Ledger, motion::Change, roster::RosterChange};

/// Give an operator its first root key, or one in the place of a lost or stolen one
///
/// Whoever has the root key can take the operator's place. So check the key with that operator's
/// people, as you did its first key, and never take it from one of its nodes.
#[derive(Debug, clap::Args)]
pub struct Root {
    /// The operator's number, from 0
    operator: u8,
    /// The public half of the key, as `bulkhead keygen` prints it
    root: PublicKey,
}

impl AdminSession {
    pub(super) async fn give_root(&self, Root { operator, root }: Root) -> Result<String> {
        let operator = OperatorId(operator);
        let mut ledger = self.ledger().await?;
        // An administrator who comes after the others have done it must not start another motion.
        if ledger.root(operator) != Some(&root) {
            let change = RosterChange::Root {
                operator,
                replaces: ledger.root(operator).cloned(),
                root: root.clone(),
            };
            ledger = self.change_roster(&ledger, change).await?;
        }
        ensure!(
            ledger.root(operator) == Some(&root),
            "{operator} has had that root key, and another has replaced it; make a new one"
        );
        Ok(format!("{operator} has the root key {root}"))
    }

    async fn change_roster(&self, before: &Ledger, change: RosterChange) -> Result<Ledger> {
        let motion = before.next_motion(Change::Roster(change.into()));
        let id = motion.id();
        self.admin.enact(motion).await?;
        loop {
            let ledger = self.ledger().await?;
            if ledger.has_enacted(&id) {
                return Ok(ledger);
            }
            self.host.sleep(POLL).await;
        }
    }
}
