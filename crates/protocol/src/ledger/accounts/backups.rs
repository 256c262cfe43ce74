//! The parties' [backups](Backup): rule AC10 of `docs/protocol/governance.md`.

use super::{CHANGES_AT_ONCE, ROUNDS_A_CHANGE, store::KeyUse};
use crate::{
    account::{BACKUP_BYTES_MAX, Backup, NewBackup},
    ledger::{Ledger, Rejection, is_next, require, require_now},
};
use bulkhead_primitives::{DeploymentId, Party, PublicKey};
use bytes::Bytes;
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

/// Any backup may be so long.
const OWN_ROOM_BYTES: usize = 512;
/// One grows beyond that only while all together are shorter than this.
const COMMON_ROOM_BYTES: u64 = 64 << 20;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::ledger) struct Backups {
    by_party: RedBlackTreeMapSync<(DeploymentId, Party), Kept>,
    total_bytes: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Kept {
    backup: Backup,
    /// A token bucket, as an account has one.
    rested_at: u64,
}

impl Backups {
    fn of(&self, deployment: DeploymentId, party: Party) -> Kept {
        let kept = self.by_party.get(&(deployment, party));
        kept.cloned().unwrap_or_default()
    }
}

impl Ledger {
    /// If `asker` is a device of the party's account. One that has made none has revision 0.
    pub fn backup_for(
        &self,
        asker: &PublicKey,
        deployment: DeploymentId,
        party: Party,
    ) -> Option<Backup> {
        let key = self
            .deployment(deployment)?
            .admission(party)?
            .key
            .to_bytes();
        let (_, record) = self.account_with(&key, KeyUse::Working)?;
        let is_own = record.devices.iter().any(|it| it.key == asker.to_bytes());
        is_own.then(|| self.state.backups.of(deployment, party).backup)
    }

    pub(super) fn allows_backup(&self, new: &NewBackup) -> Result<(), Rejection> {
        let deployment = self.known(new.deployment)?;
        let is_its_key = deployment.admissions.with_key_bytes(&new.key) == Some(new.party)
            && self
                .state
                .accounts
                .with_key(&new.key, KeyUse::Working)
                .is_some();
        require_now(
            is_its_key,
            "that is not the present key of an account's party",
        )?;
        require(!deployment.is_revoked(new.party), "the party is revoked")?;
        let backups = &self.state.backups;
        let old = backups.of(new.deployment, new.party);
        // One that was made from an older backup would drop what another device has added since.
        is_next(new.backup.revision, old.backup.revision)?;
        let length = new.backup.sealed.len();
        require(length <= BACKUP_BYTES_MAX, "the backup is over 16 KiB")?;
        let debt = old.rested_at.saturating_sub(self.all_rounds_agreed());
        require_now(
            debt < CHANGES_AT_ONCE * ROUNDS_A_CHANGE,
            "the backup has changed too often; it can change again within eight rounds",
        )?;
        require_now(
            length <= old.backup.sealed.len().max(OWN_ROOM_BYTES)
                || backups.total_bytes < COMMON_ROOM_BYTES,
            "the ledger has no room for a longer backup",
        )
    }

    pub(super) fn add_backup(&mut self, new: &NewBackup) {
        let rounds = self.all_rounds_agreed();
        let backups = &mut self.state.backups;
        let old = backups.of(new.deployment, new.party);
        backups.total_bytes += new.backup.sealed.len() as u64;
        backups.total_bytes -= old.backup.sealed.len() as u64;
        let kept = Kept {
            backup: Backup {
                revision: new.backup.revision,
                // A slice would keep its whole block in memory.
                sealed: Bytes::copy_from_slice(&new.backup.sealed),
            },
            rested_at: old.rested_at.max(rounds).saturating_add(ROUNDS_A_CHANGE),
        };
        (backups.by_party).insert_mut((new.deployment, new.party), kept);
    }
}
