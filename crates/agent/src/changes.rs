//! A file with a line for each change, so that a change costs what it changes.
//!
//! Each line is [checked](crate::files). The file only grows or is replaced whole, so a copy that is
//! taken while the agent runs has some earlier state.
//!
//! A file that has lost its end would pass for an earlier state too. So its first line, the *head*, says how
//! long it is at least. That is overwritten in place, and only once the file is durably so long.

use crate::{files, platform};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{io::ErrorKind, path::PathBuf};

/// A write must not be cancelled, or the next could run beside it.
pub struct ChangeFile {
    path: PathBuf,
    /// Of its whole lines.
    length: usize,
    /// That of an earlier release has none until it is next replaced.
    has_head: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Head {
    /// Of the lines after the head. It has a fixed number of digits.
    least_bytes: String,
}

impl ChangeFile {
    /// Its first change replaces whatever is there.
    pub fn anew(path: PathBuf) -> Self {
        Self {
            path,
            length: 0,
            has_head: false,
        }
    }

    /// Gives each change to `apply`, the oldest first. It blocks.
    pub fn open<T: DeserializeOwned>(path: PathBuf, mut apply: impl FnMut(T)) -> Result<Self> {
        let bytes = match platform::read_synced_blocking(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::anew(path)),
            bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut lines = bytes.split_inclusive(|byte| *byte == b'\n').peekable();
        let first = lines.peek().copied().unwrap_or_default();
        let head = files::from_checked::<Head>(&path, first).ok();
        let mut length = 0;
        let mut least = 1;
        if let Some(head) = &head {
            lines.next();
            length = first.len();
            least = length + head.least_bytes.parse::<usize>()?;
        }
        for line in lines {
            // A crash leaves an appended line short, or with holes. Nobody was told of it.
            let is_last_appended = length >= least && length + line.len() == bytes.len();
            if is_last_appended && (!line.ends_with(b"\n") || line.contains(&0)) {
                break;
            }
            apply(files::from_checked(&path, line)?);
            length += line.len();
        }
        ensure!(
            length >= least,
            "{} is damaged: it has lost its end; remove it, and make anew what it held",
            path.display()
        );
        Ok(Self {
            path,
            length,
            has_head: head.is_some(),
        })
    }

    fn line_of(&self, change: &impl Serialize) -> Result<Vec<u8>> {
        let mut line = files::to_checked(&self.path, change)?;
        line.push(b'\n');
        Ok(line)
    }

    fn head(&self, bytes: usize) -> Result<Vec<u8>> {
        self.line_of(&Head {
            least_bytes: format!("{bytes:020}"),
        })
    }

    /// Durably.
    pub async fn append(&mut self, change: &impl Serialize) -> Result<()> {
        if self.length == 0 {
            return self.replace(change).await;
        }
        let line = self.line_of(change)?;
        let length = self.length + line.len();
        let mut head = Vec::new();
        if self.has_head {
            head = self.head(length - self.head(0)?.len())?;
        }
        let written = platform::write_from(self.path.clone(), self.length, line, head).await;
        written.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.length = length;
        Ok(())
    }

    /// Durably puts one change in the place of all.
    pub async fn replace(&mut self, change: &impl Serialize) -> Result<()> {
        let line = self.line_of(change)?;
        let bytes = [self.head(line.len())?, line].concat();
        let length = bytes.len();
        files::write_privately(self.path.clone(), bytes).await?;
        self.length = length;
        self.has_head = true;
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
        let before = fs::read(&path).unwrap();
        let first = before.len();
        file.append(&22_222).await.unwrap();
        assert_eq!(open(&path).unwrap().1, [1, 22_222]);

        let whole = fs::read(&path).unwrap();
        // The head is as before until the line is durable.
        let unsynced = [&before, &whole[first..]].concat();
        let mut holed = unsynced.clone();
        holed[first..first + 9].fill(0);
        let short = (first..whole.len()).map(|length| &unsynced[..length]);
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

    #[tokio::test]
    async fn a_file_that_has_lost_its_end_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("changes.jsonl");
        let (mut file, _) = open(&path).unwrap();
        for change in 0..4 {
            file.append(&change).await.unwrap();
        }
        let whole = fs::read(&path).unwrap();
        for length in 0..whole.len() {
            fs::write(&path, &whole[..length]).unwrap();
            assert!(open(&path).is_err(), "{length}");
        }
    }

    #[tokio::test]
    async fn a_file_without_a_head_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("changes.jsonl");
        fs::write(&path, ChangeFile::anew(path.clone()).line_of(&1).unwrap()).unwrap();
        open(&path).unwrap().0.append(&2).await.unwrap();
        assert_eq!(open(&path).unwrap().1, [1, 2]);
    }
}
