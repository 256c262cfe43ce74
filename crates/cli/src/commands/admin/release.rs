//! Moves a cluster to a release that not all operators run, or back to an earlier one.

use super::AdminSession;
use anyhow::{Result, ensure};
use bulkhead_primitives::Digest;
use bulkhead_protocol::{ledger::Ledger, motion::Change};

impl AdminSession {
    pub(super) async fn move_to_release(&self) -> Result<String> {
        let ours = bulkhead_deployment::this_release();
        let ledger = self.ledger().await?;
        let having = ledger.count_releases(|release| release.covers(ours));
        let quorum = self.admin.committee().quorum();
        ensure!(
            having >= quorum,
            "only {having} operators can run {ours}, and it takes {quorum}; `bulkhead status` shows their releases"
        );
        let version = ours.protocols.newest;
        if version > ledger.protocol() {
            self.admin.change(Change::RaiseProtocol { version }).await?;
        }
        let mut lines = vec![format!("the cluster is on protocol {version}")];
        for mut deployment in ledger.deployments().iter().cloned() {
            if deployment.last_round().is_some() {
                continue;
            }
            let latest = deployment.circuits();
            if latest.hash != ours.circuits {
                let change = Change::SwitchCircuits {
                    deployment: deployment.id,
                    circuits: latest.next(ours.circuits, latest.network),
                };
                deployment = self.enact(&deployment, change).await?;
            }
            lines.push(format!(
                "`{}` is on the circuits {:.16} from round {}",
                deployment.program.name,
                deployment.circuits().hash.to_string(),
                deployment.circuits_since()
            ));
        }
        Ok(lines.join("\n"))
    }
}

/// The circuits to deploy a rule with. In mid-upgrade they are the previous ones, which more
/// operators have. So administrators on either release arrive at the same motion.
pub(super) fn first_circuits(ledger: &Ledger, name: &str) -> Digest {
    let ours = bulkhead_deployment::this_release();
    if let Some(deployed) = ledger.deployment_named(name) {
        return deployed.program.first_circuits.hash;
    }
    let having = |hash| ledger.count_releases(|release| release.has_circuits(hash));
    match ours.previous_circuits {
        Some(previous) if having(previous) > having(ours.circuits) => previous,
        _ => ours.circuits,
    }
}
