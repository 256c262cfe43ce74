//! Whether a list knows the last id that was given out.
//!
//! A list that was restored or lost does not, and a reader may hold an id that it would give next. So each list
//! has a *stamp*, which names its latest id, and counts only in the very file that the agent wrote. A list that
//! its stamp does not vouch for *skips* to an id that is taken from the clock.
//!
//! In a page, no program holds an id, so nothing is stamped or skipped.

use crate::{files, platform};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::{io, path::Path, time::UNIX_EPOCH};

pub const FILE: &str = "stamp.json";
pub const IS_KEPT: bool = cfg!(not(target_family = "wasm"));
/// Ids then have 15 digits, which JavaScript and spreadsheets hold exactly.
const MICROS_PER_ID: u128 = 10;

#[derive(Serialize, Deserialize)]
struct Stamp {
    /// The [identity](platform::identity) of its own file.
    file: String,
    /// `None` if it is not known.
    latest: Option<u64>,
}

/// Whether no id after `latest` was given out. It blocks.
pub fn vouches_for(folder: &Path, latest: u64) -> bool {
    let path = folder.join(FILE);
    let Ok(Some(stamp)) = files::read_checked_blocking::<Stamp>(&path) else {
        return false;
    };
    // A crash may leave the stamp one batch behind.
    stamp.latest.is_some_and(|it| it <= latest)
        && platform::identity(&path).is_ok_and(|it| it == stamp.file)
}

pub fn write_blocking(folder: &Path, latest: Option<u64>) -> Result<()> {
    let path = &folder.join(FILE);
    let content = |file| files::to_checked(path, &Stamp { file, latest }).map_err(io::Error::other);
    platform::write_with_identity(path, content)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Even by a wrong clock, two lists share an id only if one skips into the few that the other has used.
pub fn unused_id() -> Result<u64> {
    Ok((UNIX_EPOCH.elapsed()?.as_micros() / MICROS_PER_ID) as u64)
}
