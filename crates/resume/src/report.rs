//! What a survivor shows the others: rule G5. It has no seed and no sheet.

use anyhow::{Result, ensure};
use bulkhead_consensus::Verifier;
use bulkhead_control::resuming::{LogEnd, Stock};
use bulkhead_primitives::{Digest, Roster, Signed, Statement};
use bulkhead_protocol::{genesis::Cluster, ledger::Ledger, roster::Directory};
use bulkhead_worker::refounding::AllHoldings;
use serde::{Deserialize, Serialize};

/// Its log proves itself. The rest is only its signer's word.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    /// That of the signer's fence.
    pub nonce: Digest,
    pub log: LogEnd,
    pub stock: Stock,
    /// What its workers' folders and its cold store have between them.
    pub shards: AllHoldings,
}

impl Statement for Report {
    const DOMAIN: &'static str = "disaster report";
}

/// A report that its signer has made in this cluster, with what its final blocks add up to.
pub(crate) struct CheckedReport {
    pub report: Report,
    pub ledger: Ledger,
    pub log: Verifier,
}

impl CheckedReport {
    pub fn of(signed: Signed<Report>, cluster: &Cluster) -> Result<Self> {
        let (ledger, log) = signed.statement.log.replay(&cluster.first_keys())?;
        // Its own ledger will not do, since a thief may show one from before its key was retired.
        let present = Roster::new(*ledger.roster().genesis(), cluster.keys());
        ensure!(
            present.is_some_and(|roster| signed.verify(&roster)),
            "it is not signed by that operator's key in the cluster's file"
        );
        // Its operator's true disk may have votes and books that this one lacks.
        ensure!(
            !signed.statement.stock.is_rebuilding,
            "its disk was new or old, and had not caught up"
        );
        Ok(Self {
            report: signed.statement,
            ledger,
            log,
        })
    }
}

/// Takes the changes of keys that the reports prove, and the file lacks. No node is left to tell of them.
pub(crate) fn follow_keys(cluster: &Cluster, reports: &[Signed<Report>]) -> Directory {
    let mut directory = Directory::new(cluster.clone());
    for report in reports {
        if let Ok((ledger, _)) = report.statement.log.replay(&cluster.first_keys()) {
            directory.learn(ledger.roster_history());
        }
    }
    directory
}
