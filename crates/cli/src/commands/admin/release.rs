//! Moves a cluster to a release that not all operators run, or back to an earlier one.

use super::AdminSession;
use anyhow::{Result, ensure};
use bulkhead_protocol::motion::Change;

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
