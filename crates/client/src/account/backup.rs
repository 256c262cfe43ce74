//! Reading and replacing what a party keeps with the operators for its next device.

use super::{AccountError, Registry};
use crate::Client;
use bulkhead_primitives::{Digest, SecretKey};
use bulkhead_protocol::account::{Backup, NewBackup};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce, aead::Aead};
use rand::RngExt;

/// Everybody who reads the log sees the length, so it says little of what is inside.
const LENGTH_STEP_BYTES: usize = 256;
const SALT_BYTES: usize = 16;
const TAG_BYTES: usize = 16;
/// Of a backup that has been opened. A thief's may be made to swell.
const OPENED_BYTES_MAX: usize = 4 << 20;
const COMPRESSION_LEVEL: u8 = 9;

/// A party's backup, opened.
pub struct OpenedBackup {
    revision: u32,
    /// Empty if there is none, or none that our keys open.
    pub contents: Vec<u8>,
}

/// Each backup has a key of its own, so one nonce serves all.
fn cipher(key: &SecretKey, salt: &[u8]) -> ChaCha20Poly1305 {
    let digest = Digest::of("key of a backup", &(key.expose_seed(), salt));
    ChaCha20Poly1305::new(&digest.0.into())
}

fn seal(key: &SecretKey, salt: [u8; SALT_BYTES], contents: &[u8]) -> Option<Vec<u8>> {
    let mut packed = miniz_oxide::deflate::compress_to_vec(contents, COMPRESSION_LEVEL);
    let length = (SALT_BYTES + packed.len() + TAG_BYTES).next_multiple_of(LENGTH_STEP_BYTES);
    packed.resize(length - SALT_BYTES - TAG_BYTES, 0);
    let encrypted = cipher(key, &salt).encrypt(&Nonce::default(), &*packed);
    Some([&salt[..], &encrypted.ok()?].concat())
}

fn open(key: &SecretKey, sealed: &[u8]) -> Option<Vec<u8>> {
    let (salt, encrypted) = sealed.split_at_checked(SALT_BYTES)?;
    let packed = cipher(key, salt).decrypt(&Nonce::default(), encrypted);
    miniz_oxide::inflate::decompress_to_vec_with_limit(&packed.ok()?, OPENED_BYTES_MAX).ok()
}

impl Client {
    /// `registry` is that of one of the account's devices. `None` if the operators do not know it as one.
    ///
    /// A device that has been removed since may have written it.
    pub async fn backup(&self, registry: &Registry) -> Option<OpenedBackup> {
        let deployment = self.welcome().deployment;
        let Backup { revision, sealed } = registry.backup(deployment, self.party()).await?;
        let mut keys = [&self.0.key].into_iter().chain(&self.0.former_keys);
        let contents = keys.find_map(|key| open(key, &sealed)).unwrap_or_default();
        Some(OpenedBackup { revision, contents })
    }

    /// Fails if the backup is no longer `old`.
    pub async fn replace_backup(
        &self,
        registry: &Registry,
        old: &OpenedBackup,
        contents: &[u8],
    ) -> Result<(), AccountError> {
        let key = &self.0.key;
        let sealed = seal(key, self.0.host.rng().random(), contents);
        let sealed = sealed.ok_or_else(|| AccountError::Refused("it is too long".into()))?;
        let backup = Backup {
            revision: old.revision + 1,
            sealed: sealed.into(),
        };
        let deployment = self.welcome().deployment;
        let genesis = *self.roster().genesis();
        let new = NewBackup::new(&genesis, deployment, self.party(), backup, key);
        registry.submit_backup(new).await
    }
}
