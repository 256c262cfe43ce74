//! A file with a line for each change, so that a change costs what it changes.
//!
//! Each line is [checked](crate::files). The file only grows or is replaced whole, so a copy that is
//! taken while the agent runs has some earlier state.

use crate::{files, platform};
use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use std::{io::ErrorKind, path::PathBuf};

/// A write must not be cancelled, or the next could run beside it.
pub struct ChangeFile {
    path: PathBuf,
    /// Of its whole lines.
    length: usize,
}

impl ChangeFile {
    /// Its first change replaces whatever is there.
    pub fn anew(path: PathBuf) -> Self {
        Self { path, length: 0 }
    }

    /// Gives each change to `apply`, the oldest first. It blocks.
    pub fn open<T: DeserializeOwned>(path: PathBuf, mut apply: impl FnMut(T)) -> Result<Self> {
        let bytes = match platform::read_synced_blocking(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut length = 0;
        for line in bytes.split_inclusive(|byte| *byte == b'\n') {
            // A crash leaves an appended line short, or with holes. Nobody was told of it.
            let is_last_appended = length > 0 && length + line.len() == bytes.len();
            if is_last_appended && (!line.ends_with(b"\n") || line.contains(&0)) {
                break;
            }
            apply(files::from_checked(&path, line)?);
            length += line.len();
        }
        Ok(Self { path, length })
    }

    fn line_of(&self, change: &impl Serialize) -> Result<Vec<u8>> {
        let mut line = files::to_checked(&self.path, change)?;
        line.push(b'\n');
        Ok(line)
    }

    /// Durably.
    pub async fn append(&mut self, change: &impl Serialize) -> Result<()> {
        if self.length == 0 {
            return self.replace(change).await;
        }
        let line = self.line_of(change)?;
        let length = line.len();
        let written = platform::write_from(self.path.clone(), self.length, line).await;
        written.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.length += length;
        Ok(())
    }

    /// Durably puts one change in the place of all.
    pub async fn replace(&mut self, change: &impl Serialize) -> Result<()> {
        let line = self.line_of(change)?;
        let length = line.len();
        files::write_privately(self.path.clone(), line).await?;
        self.length = length;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{fs, path::Path};

    fn open(path: &Path) -> Result<(ChangeFile, Vec<u32>)> {
        let mut changes = Vec::new();
        let file = ChangeFile::open(path.into(), |it| changes.push(it))?;
        Ok((file, changes))
    }

    #[tokio::test]
    async fn a_torn_change_is_dropped_and_a_damaged_one_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("changes.jsonl");
        let (mut file, _) = open(&path).unwrap();
        file.append(&7).await.unwrap();
        file.replace(&1).await.unwrap();
        let first = file.length;
        file.append(&22_222).await.unwrap();
        assert_eq!(open(&path).unwrap().1, [1, 22_222]);

        let whole = fs::read(&path).unwrap();
        let mut holed = whole.clone();
        holed[first..first + 9].fill(0);
        let short = (first..whole.len()).map(|length| &whole[..length]);
        for torn in short.chain([&holed[..]]) {
            fs::write(&path, torn).unwrap();
            open(&path).unwrap().0.append(&3).await.unwrap();
            assert_eq!(open(&path).unwrap().1, [1, 3]);
        }
        for place in 0..whole.len() - 1 {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            fs::write(&path, flipped).unwrap();
            assert!(open(&path).is_err());
        }
    }
}
