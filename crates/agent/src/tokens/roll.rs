//! Which tokens are in force. The list counts only in the very file that the agent wrote, since a
//! copy may be from before a revocation.

use crate::{files, platform};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, io, path::Path};

pub const FILE: &str = "tokens-in-force.json";

#[derive(Serialize, Deserialize)]
struct Roll {
    /// The [identity](platform::identity) of its own file.
    file: String,
    hashes: BTreeSet<String>,
}

/// The tokens' hashes. A copy has none, and nor has a folder without the file, which may be an older backup.
pub fn read_blocking(path: &Path) -> Result<BTreeSet<String>> {
    let roll: Roll = match files::read_checked_blocking(path) {
        Ok(Some(roll)) => roll,
        Err(error) if error.is::<io::Error>() => return Err(error),
        Ok(None) | Err(_) => return Ok(BTreeSet::new()),
    };
    if roll.file != platform::identity(path)? {
        return Ok(BTreeSet::new());
    }
    Ok(roll.hashes)
}

pub fn write_blocking(path: &Path, hashes: BTreeSet<String>) -> Result<()> {
    let content = |file| files::to_checked(path, &Roll { file, hashes }).map_err(io::Error::other);
    platform::write_with_identity(path, content)
        .with_context(|| format!("cannot write {}", path.display()))
}
