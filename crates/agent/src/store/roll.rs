//! Which tokens are in force. The list counts only in the very file that the agent wrote, since a copy may be from
//! before a revocation. A journal cannot tell that it is a copy, so this alone is a plain file.

use anyhow::{Context, Result};
use bulkhead_primitives::PublicKey;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

/// Without a folder it keeps nothing. A page has none, and no port at which a token could count.
#[derive(Default)]
pub struct Roll(Option<PathBuf>);

#[derive(Serialize, Deserialize)]
struct RollFile {
    content: Content,
}

#[derive(Serialize, Deserialize)]
struct Content {
    /// The [`identity`] of its own file.
    file: String,
    hashes: BTreeSet<String>,
}

impl Roll {
    pub fn in_folder(home: &Path, first_key: &PublicKey) -> Self {
        let folder = format!("party-{:.16}", first_key.to_string());
        Self(Some(home.join(folder).join("tokens-in-force.json")))
    }

    /// The tokens' hashes, of which a copy has none, and nor has a file that is damaged or gone. It blocks.
    pub fn read(&self) -> Result<BTreeSet<String>> {
        let Some(path) = self.0.as_ref().filter(|it| it.exists()) else {
            return Ok(BTreeSet::new());
        };
        let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let identity = identity(path)?;
        let roll = serde_json::from_slice::<RollFile>(&bytes).ok();
        let own = roll.filter(|it| it.content.file == identity);
        Ok(own.map(|it| it.content.hashes).unwrap_or_default())
    }

    /// Durably. It blocks.
    pub fn write(&self, hashes: &BTreeSet<String>) -> Result<()> {
        let Some(path) = &self.0 else {
            return Ok(());
        };
        let content = |file| {
            let hashes = hashes.clone();
            serde_json::to_vec(&RollFile {
                content: Content { file, hashes },
            })
        };
        replace(path, content).with_context(|| format!("cannot write {}", path.display()))
    }
}

/// What a file keeps when it is renamed, and does not pass on to a copy: when it was made, or
/// its inode on a file system that does not record that.
#[cfg(unix)]
fn identity(path: &Path) -> io::Result<String> {
    use std::{os::unix::fs::MetadataExt, time::UNIX_EPOCH};
    let metadata = fs::metadata(path)?;
    let made = metadata.created().ok();
    Ok(
        match made.and_then(|it| it.duration_since(UNIX_EPOCH).ok()) {
            Some(time) => format!("made at {}", time.as_nanos()),
            None => format!("inode {}", metadata.ino()),
        },
    )
}

/// The new content depends on the new file's identity. The old file is emptied, since a hard link to it has its identity.
#[cfg(unix)]
fn replace(
    path: &Path,
    content: impl FnOnce(String) -> serde_json::Result<Vec<u8>>,
) -> io::Result<()> {
    use std::{io::Write, os::unix::fs::DirBuilderExt};
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&folder)?;
    fs::File::open(folder.join(".."))?.sync_all()?;
    let old = fs::File::options().write(true).open(path).ok();
    let mut draft = tempfile::NamedTempFile::new_in(&folder)?;
    draft.write_all(&content(identity(draft.path())?)?)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    fs::File::open(folder)?.sync_all()?;
    old.map_or(Ok(()), |old| old.set_len(0).and_then(|()| old.sync_all()))
}

#[cfg(not(unix))]
fn identity(_: &Path) -> io::Result<String> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(unix))]
fn replace(_: &Path, _: impl FnOnce(String) -> serde_json::Result<Vec<u8>>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
