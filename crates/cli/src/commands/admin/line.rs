//! Keeps names and revocations the same in all versions of a rule, where the ledger cannot.

use super::{AdminSession, interface_of};
use anyhow::{Result, bail, ensure};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::{
    ledger::{Ledger, Line},
    motion::Bidder,
};

/// The ledger knows roles only by their order, which each version chooses. So names are compared here.
pub(super) fn check_newcomers(
    ledger: &Ledger,
    id: DeploymentId,
    interface: &Interface,
    newcomers: &[Bidder],
) -> Result<()> {
    let line = Line::of(ledger.deployments(), &[id]);
    for Bidder { party, key, .. } in newcomers {
        if let Some(version) = line.revoked_in(&key.to_bytes()) {
            bail!(
                "the key of {} is revoked in `{}`, and so in the whole rule; a party that comes back takes a new number and a new key",
                interface.party_name(*party),
                version.program.name
            );
        }
    }
    for version in line.versions().filter(|it| it.id != id) {
        let other = interface_of(version)?;
        for Bidder { party, key, .. } in newcomers {
            let name = interface.party_name(*party);
            let namesake = other
                .party_named(&name)
                .and_then(|it| version.admission(it));
            ensure!(
                namesake.is_none_or(|it| it.key == *key),
                "{name} has another key in `{}`, a version of the same rule; give this one another number",
                version.program.name
            );
        }
    }
    Ok(())
}

impl AdminSession {
    /// Revokes each key that has got into a later version than the one that revoked it, and says so.
    pub(super) async fn revoke_escaped(&self, id: DeploymentId) -> Result<Vec<String>> {
        let ledger = self.ledger().await?;
        let line = Line::of(ledger.deployments(), &[id]);
        let mut lines = Vec::new();
        for (version, party) in line.escaped() {
            let version = &ledger.deployments()[version as usize];
            self.enact_revocation(version, party).await?;
            self.until_party_is_sealed(version.id, party).await?;
            lines.push(format!(
                "revoked {} in `{}`, as its key is in an earlier version",
                interface_of(version)?.party_name(party),
                version.program.name
            ));
        }
        Ok(lines)
    }
}
