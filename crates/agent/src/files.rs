//! Files that only their owner can read, and that are on disk before anybody is told of them.
//!
//! A *checked* file has its checksum inside, so that one rename replaces both. That is for files which
//! change, or which nobody could make again. The checksum covers the names of the file and of its
//! folder too, and those name the party, so one party's file cannot pass for another's.

use crate::platform;
use anyhow::{Context, Result, anyhow};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};
use tokio::sync::OwnedMutexGuard;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Checked<'a> {
    checksum: String,
    #[serde(borrow)]
    content: &'a RawValue,
}

fn checksum(path: &Path, content: &RawValue) -> String {
    let mut hasher = blake3::Hasher::new();
    for name in path.iter().rev().take(2) {
        hasher.update(name.as_encoded_bytes()).update(b"/");
    }
    hasher.update(content.get().as_bytes());
    hasher.finalize().to_string()
}

/// The names in a folder. Makes it if need be, durably and for its owner's eyes only.
pub fn list_private_folder(folder: &Path) -> Result<Vec<String>> {
    platform::list_private_folder(folder)
        .with_context(|| format!("cannot use {}", folder.display()))
}

/// Replaces a file whole and durably, with one that only its owner has ever been able to read.
pub async fn write_privately(path: PathBuf, bytes: Vec<u8>) -> Result<()> {
    let failure = format!("cannot write {}", path.display());
    platform::write_privately(path, bytes)
        .await
        .context(failure)
}

/// One line, without its end.
pub fn to_checked(path: &Path, value: &impl Serialize) -> Result<Vec<u8>> {
    let content = &*serde_json::value::to_raw_value(value)?;
    let checksum = checksum(path, content);
    Ok(serde_json::to_vec(&Checked { checksum, content })?)
}

pub async fn write_checked(path: PathBuf, value: &impl Serialize) -> Result<()> {
    let bytes = to_checked(&path, value)?;
    write_privately(path, bytes).await
}

/// Replaces a checked file, and then its copy in memory. It goes on if the caller hangs up. Otherwise the
/// disk could hold something that no list shows, and that takes effect after a restart.
pub async fn replace_checked<T: Serialize + Send + Sync + 'static>(
    path: PathBuf,
    mut held: OwnedMutexGuard<T>,
    next: T,
) -> Result<OwnedMutexGuard<T>> {
    let commit = platform::spawn(async move {
        write_checked(path, &next).await?;
        *held = next;
        Ok(held)
    });
    commit.await?
}

/// `None` if there is no such file. It blocks, so it is for a small file at the start.
pub fn read_checked_blocking<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    parse_checked(path, platform::read_blocking(path))
}

/// `None` if there is no such file.
pub async fn read_checked<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    parse_checked(path, platform::read(path).await)
}

fn parse_checked<T: DeserializeOwned>(
    path: &Path,
    bytes: std::io::Result<Vec<u8>>,
) -> Result<Option<T>> {
    let bytes = match bytes {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
    };
    from_checked(path, &bytes).map(Some)
}

pub fn from_checked<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T> {
    // The parser's own message might quote a bid.
    let file = serde_json::from_slice::<Checked>(bytes).ok();
    let intact = file.filter(|file| file.checksum == checksum(path, file.content));
    match intact.and_then(|file| serde_json::from_str(file.content.get()).ok()) {
        Some(value) => Ok(value),
        None => Err(anyhow!(
            "{} is damaged, edited or another party's; remove it, and make anew what it held",
            path.display()
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[tokio::test]
    async fn a_checked_file_that_is_torn_changed_or_moved_is_refused() {
        let home = tempfile::tempdir().unwrap();
        let [own, other] = ["party-a", "party-b"].map(|name| {
            list_private_folder(&home.path().join(name)).unwrap();
            home.path().join(name).join("rates.json")
        });
        let read = |path| read_checked_blocking::<Vec<u32>>(path);
        assert_eq!(read(&own).unwrap(), None);
        write_checked(own.clone(), &[185, 40]).await.unwrap();
        assert_eq!(read(&own).unwrap(), Some(vec![185, 40]));

        let whole = fs::read(&own).unwrap();
        fs::write(&other, &whole).unwrap();
        assert!(read(&other).is_err());
        for length in 0..whole.len() {
            fs::write(&own, &whole[..length]).unwrap();
            assert!(read(&own).is_err());
        }
        for bit in 0..whole.len() * 8 {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            fs::write(&own, flipped).unwrap();
            assert!(read(&own).is_err());
        }
    }
}
