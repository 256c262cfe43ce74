//! Which ids a reader may resume from.
//!
//! A list that was restored or lost counts on from where its disk ends. So a reader may hold an id that meant another
//! item in the list's earlier life, and would miss what has that id and the ones before it now. Such a list resumes
//! only from ids that it has kept, or has since sent to a reader.
//!
//! What the list knows of this counts only in the very file that the agent wrote, which is how it notices a restore.

use crate::{files, platform};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    io,
    path::{Path, PathBuf},
};

const FILE: &str = "lineage.json";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Life {
    /// It began empty, and the party's past is yet to be looked through.
    Unknown,
    First,
    /// A higher id may be from an earlier life.
    Later {
        given: u64,
    },
}

#[derive(Serialize, Deserialize)]
struct Kept {
    /// The [identity](platform::identity) of its own file.
    file: String,
    life: Life,
}

/// Each change blocks while a small file is written.
pub struct Lineage {
    path: PathBuf,
    life: Mutex<Life>,
    /// At this start. A new list has none, nor has one of an earlier release.
    pub had_file: bool,
}

impl Lineage {
    /// For a list that ends with the id `latest`.
    pub fn open(folder: &Path, latest: u64) -> Self {
        let path = folder.join(FILE);
        let is_original = |kept: &Kept| platform::identity(&path).is_ok_and(|it| it == kept.file);
        let found = files::read_checked_blocking::<Kept>(&path);
        let life = match &found {
            Ok(Some(Kept {
                life: Life::Later { given },
                ..
            })) => Life::Later {
                given: latest.min(*given),
            },
            Ok(Some(kept)) if is_original(kept) => kept.life,
            Ok(Some(_)) | Err(_) => Life::Later { given: latest },
            Ok(None) if latest == 0 => Life::Unknown,
            // An earlier release has written the list.
            Ok(None) => Life::First,
        };
        let is_kept = matches!(&found, Ok(Some(kept)) if kept.life == life && is_original(kept));
        let lineage = Self {
            path,
            life: Mutex::new(life),
            had_file: !matches!(found, Ok(None)),
        };
        // An agent starts on a full disk too.
        if !is_kept && let Err(error) = lineage.write(life) {
            tracing::warn!("a restore may go unnoticed by readers: {error:#}");
        }
        lineage
    }

    pub fn is_unknown(&self) -> bool {
        *self.life.lock() == Life::Unknown
    }

    /// Whether a reader may have this id from an earlier life.
    pub fn doubts(&self, id: u64) -> bool {
        matches!(*self.life.lock(), Life::Later { given } if id > given)
    }

    /// Another list may have told of the party's past. It matters only to one that began empty.
    pub fn note_predecessor(&self) -> Result<()> {
        self.change(|life| (life == Life::Unknown).then_some(Life::Later { given: 0 }))
    }

    pub fn note_past_read(&self) -> Result<()> {
        self.change(|life| (life == Life::Unknown).then_some(Life::First))
    }

    /// It must come before a reader is sent the item with this id.
    pub fn note_given(&self, id: u64) -> Result<()> {
        self.change(|life| match life {
            Life::Later { given } if id > given => Some(Life::Later { given: id }),
            _ => None,
        })
    }

    fn change(&self, next: impl FnOnce(Life) -> Option<Life>) -> Result<()> {
        let mut life = self.life.lock();
        if let Some(next) = next(*life) {
            self.write(next)?;
            *life = next;
        }
        Ok(())
    }

    fn write(&self, life: Life) -> Result<()> {
        let path = &self.path;
        let content =
            |file| files::to_checked(path, &Kept { file, life }).map_err(io::Error::other);
        platform::write_with_identity(path, content)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_restored_list_doubts_the_ids_beyond_its_backup_until_it_has_given_them() {
        let home = tempfile::tempdir().unwrap();
        let open = |latest| Lineage::open(home.path(), latest);
        let doubted = |lineage: Lineage| Vec::from_iter((0..=5).filter(|id| lineage.doubts(*id)));
        open(0).note_past_read().unwrap();
        open(3).note_predecessor().unwrap();
        assert!(doubted(open(3)).is_empty());

        let path = home.path().join(FILE);
        let copy = Kept {
            file: "the original".into(),
            life: Life::First,
        };
        fs::write(&path, files::to_checked(&path, &copy).unwrap()).unwrap();
        assert_eq!(doubted(open(2)), [3, 4, 5]);
        assert_eq!(doubted(open(5)), [3, 4, 5]);
        open(5).note_given(4).unwrap();
        assert_eq!(doubted(open(5)), [5]);
    }
}
