//! A node's or a bidder's folder on its way to today's format.
//!
//! The old journals are moved into a subfolder, where no node finds them. The folder itself stays, since
//! it may be a mount point. An old journal is read from a copy, so none of its bytes changes.

use crate::{eleven, twelve};
use anyhow::{Context, Result, ensure};
use bulkhead_host::{Host, Runtime};
use bulkhead_primitives::{Digest, codec};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use std::{
    collections::BTreeSet,
    fmt, fs, io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

/// The subfolder of a refounding after lost disks that format 12 has left unfinished.
const PREDECESSOR: &str = "predecessor";
/// In such a subfolder, once all are there. From then on, the journals outside it are new.
const ALL_MOVED: &str = "complete";
/// Followed by the hash of the plan that the folder is joining.
const PLAN: &str = "plan-";
const SCRATCH: &str = "refounding-scratch";
const JOURNAL: &str = "journal-";
/// No node of either release starts on a folder without this journal.
const SEAT: &str = "journal-folder";

pub struct DataFolder<'a> {
    runtime: &'a Runtime,
    path: PathBuf,
    originals: PathBuf,
}

impl fmt::Display for DataFolder<'_> {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.path.display().fmt(to)
    }
}

/// The names of the journals in a folder that start with `prefix`.
pub fn journals_in(folder: &Path, prefix: &str) -> Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    if folder.exists() {
        for entry in
            fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))?
        {
            let name = entry?.file_name();
            let name = name.to_str().and_then(|name| name.strip_prefix(JOURNAL));
            names.extend(
                name.filter(|name| name.starts_with(prefix))
                    .map(String::from),
            );
        }
    }
    Ok(names)
}

/// Fails for a node's folder that is fenced and not yet converted, which must not pass for an empty one.
pub fn check_is_not_halfway(folder: &Path) -> Result<()> {
    let is_begun = [eleven::ORIGINALS, twelve::ORIGINALS, PREDECESSOR]
        .iter()
        .any(|it| folder.join(it).exists());
    ensure!(
        !is_begun || folder.join(SEAT).exists(),
        "{} is being refounded. Go on with `bulkhead refound sign` and `bulkhead refound finish`",
        folder.display()
    );
    Ok(())
}

fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    make_private(to)?;
    for file in fs::read_dir(from)? {
        let file = file?;
        fs::copy(file.path(), to.join(file.file_name()))?;
    }
    Ok(())
}

fn sync(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

fn make_private(folder: &Path) -> io::Result<()> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)
}

impl<'a> DataFolder<'a> {
    /// `originals` names the subfolder for the old journals.
    pub fn new(runtime: &'a Runtime, path: &Path, originals: &str) -> Self {
        Self {
            runtime,
            path: path.into(),
            originals: path.join(originals),
        }
    }

    /// For the new journals.
    pub fn host(&self) -> Host {
        self.runtime.host(&self.path)
    }

    /// For the old journals, once they are moved.
    pub fn old_host(&self) -> Host {
        self.runtime.host(&self.originals)
    }

    /// The genesis of the cluster in which a node would start here.
    pub fn membership(&self) -> Result<Option<Digest>, bulkhead_folder::Error> {
        self.membership_in(&self.path)
    }

    fn membership_in(&self, place: &Path) -> Result<Option<Digest>, bulkhead_folder::Error> {
        if !place.join(SEAT).exists() {
            return Ok(None);
        }
        let record = self
            .runtime
            .block_on(bulkhead_folder::read(&self.runtime.host(place)))?;
        Ok(record.and_then(|it| it.membership).map(|it| it.genesis))
    }

    pub fn has_originals(&self) -> bool {
        self.originals.exists()
    }

    pub fn is_fenced(&self) -> bool {
        self.originals.join(ALL_MOVED).exists()
    }

    /// Where old journals may be.
    fn places(&self) -> impl Iterator<Item = PathBuf> {
        let unmoved = (!self.is_fenced()).then(|| self.path.clone());
        [self.originals.clone()].into_iter().chain(unmoved)
    }

    /// Of the old journals that start with `prefix`, in order.
    pub fn names(&self, prefix: &str) -> Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for place in self.places() {
            names.extend(journals_in(&place, prefix)?);
        }
        Ok(names)
    }

    /// Runs `work` in an empty folder. That is within ours, so no seed goes to another disk.
    fn in_scratch<T>(&self, work: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
        let scratch = self.path.join(SCRATCH);
        if scratch.exists() {
            fs::remove_dir_all(&scratch)?;
        }
        make_private(&scratch)?;
        let outcome = work(&scratch);
        fs::remove_dir_all(&scratch)?;
        outcome
    }

    /// The records of an old journal. One that is not there has none.
    pub fn read(&self, name: &str) -> Result<Vec<Bytes>> {
        let folder_name = format!("{JOURNAL}{name}");
        let Some(original) = self
            .places()
            .map(|it| it.join(&folder_name))
            .find(|it| it.exists())
        else {
            return Ok(Vec::new());
        };
        // Opening a journal writes to it.
        let read = self.in_scratch(|scratch| {
            copy_files(&original, &scratch.join(&folder_name))?;
            let host = self.runtime.host(scratch);
            self.runtime
                .block_on(async { Ok(host.open_journal(name).await?.1) })
        });
        read.with_context(|| format!("cannot read {}", original.display()))
    }

    /// Decodes the start of each record of these old journals.
    pub fn read_all<T: DeserializeOwned>(
        &self,
        names: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Vec<T>> {
        let mut all = Vec::new();
        for name in names {
            let name = name.as_ref();
            for record in self.read(name)? {
                let decoded = codec::decode_start(&record);
                all.push(
                    decoded
                        .with_context(|| format!("cannot understand journal {name} in {self}"))?
                        .0,
                );
            }
        }
        Ok(all)
    }

    /// Keeps any node from starting here, and moves these journals among the originals, durably.
    pub fn fence(&self, is_old: impl Fn(&str) -> bool) -> Result<()> {
        make_private(&self.originals)?;
        let move_away = |name: &str| fs::rename(self.path.join(name), self.originals.join(name));
        // This goes first, so that an old node never starts on some of its journals.
        if self.path.join(SEAT).exists() {
            move_away(SEAT)?;
            sync(&self.originals)?;
            sync(&self.path)?;
        }
        for name in journals_in(&self.path, "")? {
            if is_old(&name) {
                move_away(&format!("{JOURNAL}{name}"))?;
            }
        }
        sync(&self.originals)?;
        Ok(sync(&self.path)?)
    }

    /// The same for all journals but those that stay, unless that has been done.
    pub fn fence_node(&self, stays: impl Fn(&str) -> bool) -> Result<()> {
        if !self.is_fenced() {
            self.fence(|name| !stays(name))
                .with_context(|| format!("cannot move the old journals in {self}"))?;
            self.mark(ALL_MOVED)?;
        }
        Ok(())
    }

    fn mark(&self, name: &str) -> io::Result<()> {
        fs::File::create(self.originals.join(name))?.sync_all()?;
        sync(&self.originals)
    }

    /// The plan by which this folder is being converted, if [`Self::begin`] has named one.
    pub fn plan_begun(&self) -> Option<String> {
        let mut names = fs::read_dir(&self.originals).ok()?.flatten();
        names.find_map(|it| Some(it.file_name().to_str()?.strip_prefix(PLAN)?.into()))
    }

    pub fn begin(&self, plan: Digest) -> Result<()> {
        self.fence(|_| false)?;
        Ok(self.mark(&format!("{PLAN}{plan}"))?)
    }

    /// Whether a node of this release may have started here.
    pub fn is_converted(&self) -> Result<bool> {
        let has_run = !journals_in(&self.path, "start-")?.is_empty();
        Ok(self.is_fenced() && (self.path.join(SEAT).exists() || has_run))
    }

    /// Removes the new journals that an interrupted conversion has left.
    pub fn clear(&self, stays: impl Fn(&str) -> bool) -> Result<()> {
        assert!(self.is_fenced() && !self.is_converted()?);
        for name in journals_in(&self.path, "")? {
            if !stays(&name) {
                fs::remove_dir_all(self.path.join(format!("{JOURNAL}{name}")))?;
            }
        }
        Ok(sync(&self.path)?)
    }

    /// Ends a node's conversion in one step, with the record of its seat that `write` makes.
    pub fn commit(&self, write: impl AsyncFnOnce(&Host) -> Result<()>) -> Result<()> {
        self.runtime.block_on(self.host().note_rewriting())?;
        self.in_scratch(|scratch| {
            self.runtime.block_on(write(&self.runtime.host(scratch)))?;
            fs::rename(scratch.join(SEAT), self.path.join(SEAT))?;
            Ok(sync(&self.path)?)
        })
    }
}
