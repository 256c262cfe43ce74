//! Which shards a node's witness has watched since before they were made.
//!
//! A disk that has nothing of such a shard has lost nothing of it, so its node needs nobody's word to
//! serve it. A shard is made with its deployment, or by a later motion.

use bulkhead_host::Host;
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::ledger::Ledger;

/// By the subject under which the witness has the first deployment that it has watched whole.
#[derive(Clone, Copy)]
pub struct WatchedShards(&'static str);

impl WatchedShards {
    /// Its disk knows where they have been.
    pub const OF_CONTROL_NODE: Self = Self("placements");
    /// Its disk knows whether a worker at its address has served them.
    pub const OF_WORKER: Self = Self("deployments");

    /// For a node that no process has been before.
    pub fn attest_all(self, host: &Host) {
        host.attest(self.0, 0);
    }

    /// Those that this ledger does not have yet. No earlier process may have had a later ledger.
    pub fn attest_those_after(self, host: &Host, ledger: &Ledger) {
        host.attest(self.0, ledger.deployments().len() as u64);
        for deployment in ledger.deployments() {
            let next = deployment.most_shards();
            if !deployment.has_ended() && !self.has(host, deployment.id, next) {
                host.attest(&self.subject_of(deployment.id), next.into());
            }
        }
    }

    pub fn has(self, host: &Host, deployment: DeploymentId, index: u16) -> bool {
        let covers =
            |subject: &str, number: u64| host.attested(subject).is_some_and(|it| it <= number);
        covers(self.0, deployment.into()) || covers(&self.subject_of(deployment), index.into())
    }

    fn subject_of(self, deployment: DeploymentId) -> String {
        format!("{}-d{deployment}", self.0)
    }
}
