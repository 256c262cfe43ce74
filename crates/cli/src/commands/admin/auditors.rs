//! Who may read the log and the records, besides the operators.

use super::AdminSession;
use anyhow::{Result, ensure};
use bulkhead_primitives::PublicKey;
use bulkhead_protocol::motion::Change;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The key to name, as `bulkhead keygen` or `bulkhead bidder HOME init` has printed it
    key: Option<PublicKey>,
    /// Dismiss that key for good. It keeps what it has read
    #[arg(long, requires = "key")]
    dismiss: bool,
}

impl AdminSession {
    pub(super) async fn auditor(&self, Options { key, dismiss }: Options) -> Result<String> {
        let Some(key) = key else {
            let ledger = self.ledger().await?;
            let named = Vec::from_iter(ledger.named_auditors().map(hex::encode));
            if named.is_empty() {
                return Ok("only the operators' keys are auditors'".into());
            }
            return Ok(named.join("\n"));
        };
        let change = |is_named| Change::Auditor {
            key: key.clone(),
            is_named,
        };
        let ledger = self.ledger().await?;
        let was_dismissed = ledger.has_enacted(&ledger.next_motion(change(false)).id());
        if dismiss {
            if !was_dismissed {
                ledger.allows_change(&change(false))?;
                self.admin.change(change(false)).await?;
            }
            return Ok(format!("{key} is an auditor no more"));
        }
        ensure!(
            !was_dismissed,
            "this key has been dismissed for good; name a new one, from `bulkhead keygen`"
        );
        self.admin.change(change(true)).await?;
        Ok(format!("{key} may read the log and every record"))
    }
}
