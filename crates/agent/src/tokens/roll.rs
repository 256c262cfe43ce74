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

/// The tokens' hashes, of which a copy has none. `None` if there is no such file.
pub fn read_blocking(path: &Path) -> Result<Option<BTreeSet<String>>> {
    let roll: Roll = match files::read_checked_blocking(path) {
        Ok(Some(roll)) => roll,
        Ok(None) => return Ok(None),
        Err(error) if error.is::<io::Error>() => return Err(error),
        // The usual advice, to remove a damaged file, would put every token in force.
        Err(_) => return Ok(Some(BTreeSet::new())),
    };
    if roll.file != platform::identity(path)? {
        return Ok(Some(BTreeSet::new()));
    }
    Ok(Some(roll.hashes))
}

pub fn write_blocking(path: &Path, hashes: BTreeSet<String>) -> Result<()> {
    let content = |file| files::to_checked(path, &Roll { file, hashes }).map_err(io::Error::other);
    platform::write_with_identity(path, content)
        .with_context(|| format!("cannot write {}", path.display()))
}
