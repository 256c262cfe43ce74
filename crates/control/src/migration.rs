//! What a migration needs to write a stopped control node's folder.

pub use crate::vault::Contents as VaultContents;
use crate::{Error, vault::Vault};
use bulkhead_host::Host;

/// Replaces the vault in one step.
pub async fn write_vault(host: &Host, contents: VaultContents) -> Result<(), Error> {
    let mut vault = Vault::open(host).await?;
    vault.contents = contents;
    vault.save().await
}
