//! What a party leaves with the operators for the device that replaces a lost one: rule AC10 of `docs/protocol/governance.md`.

use bulkhead_primitives::{DeploymentId, Digest, Party, SecretKey, Signature};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Of [`Backup::sealed`].
pub const BACKUP_BYTES_MAX: usize = 16 << 10;

/// Operators only keep it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// How many the party has made, with this one.
    pub revision: u32,
    pub sealed: Bytes,
}

/// Takes the place of the party's backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBackup {
    pub deployment: DeploymentId,
    pub party: Party,
    pub backup: Backup,
    /// The party's present key.
    pub key: super::KeyBytes,
    pub signature: Signature,
}

fn digest(genesis: &Digest, deployment: DeploymentId, party: Party, backup: &Backup) -> Digest {
    Digest::of("backup", &(genesis, deployment, party, backup))
}

impl NewBackup {
    pub fn new(
        genesis: &Digest,
        deployment: DeploymentId,
        party: Party,
        backup: Backup,
        key: &SecretKey,
    ) -> Self {
        Self {
            signature: key.sign(&digest(genesis, deployment, party, &backup)),
            key: key.public().to_bytes(),
            deployment,
            party,
            backup,
        }
    }

    pub(super) fn verify(&self, genesis: &Digest) -> bool {
        let digest = digest(genesis, self.deployment, self.party, &self.backup);
        super::has_signed(&self.key, &digest, &self.signature)
    }
}
