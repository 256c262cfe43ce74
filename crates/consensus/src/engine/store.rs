//! The engine's files, kept in memory over one journal.
//!
//! Simplex makes a file for each view and removes an old one. On a real disk that is several
//! flushes of files and folders, first at the leader and then at each voter, while everyone waits.
//! Here each change is a record, and the engine's syncs do nothing: the [gate](super::gate)
//! flushes, when it must. A crash keeps a prefix of the changes, which is a state that a crash at
//! an earlier moment could have left.
//!
//! Each consensus epoch has journals of its own, so no engine ever replays the votes of another.

use crate::{ConsensusEpoch, Error};
use bulkhead_host::{
    DiskError, Host, Journal,
    backend::{Attempt, Backends, Disk, File},
};
use bulkhead_primitives::codec;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, sync::Arc};

const PREFIX: &str = "log-votes-";
/// A journal of this size, many dozens of views, is replaced by one that starts with what is left.
const JOURNAL_BYTES_MAX: usize = 1 << 20;

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    /// A journal's first record.
    Start(Files),
    Write {
        name: String,
        offset: usize,
        bytes: Bytes,
    },
    Resize {
        name: String,
        length: usize,
    },
    Remove {
        name: String,
    },
}

pub(crate) struct Store {
    host: Host,
    folder: Folder,
    epoch: ConsensusEpoch,
    generation: u64,
    journal: Journal,
}

/// The engine uses only one, so its name is ignored.
#[derive(Clone)]
struct Folder(Arc<Mutex<Contents>>);

struct Contents {
    files: Files,
    unflushed: Vec<Bytes>,
    /// Of all changes since the journal's first record.
    change_bytes: usize,
}

struct Handle {
    folder: Folder,
    name: String,
}

fn epoch_prefix(epoch: ConsensusEpoch) -> String {
    format!("{PREFIX}{:020}-", epoch.follows)
}

fn journal_name(epoch: ConsensusEpoch, generation: u64) -> String {
    format!("{}{generation:020}", epoch_prefix(epoch))
}

async fn start_journal(
    host: &Host,
    name: &str,
    files: Files,
    replaced: &[String],
) -> Result<Journal, DiskError> {
    let mut journal = host.open_journal(name).await?.0;
    journal.append(codec::encode(&Change::Start(files)));
    journal.sync().await?;
    for old in replaced {
        host.destroy_journal(old).await?;
    }
    Ok(journal)
}

impl Store {
    /// Destroys the votes of earlier epochs. So the block that began this one must be in the
    /// archive, or after a crash we would be back in an epoch whose votes we have forgotten.
    pub async fn open(host: &Host, epoch: ConsensusEpoch) -> Result<Self, Error> {
        let mut names = host.journals().await?;
        names.retain(|name| name.starts_with(PREFIX));
        let prefix = epoch_prefix(epoch);
        let old: Vec<u64> = names
            .iter()
            .filter_map(|name| name.strip_prefix(&prefix)?.parse().ok())
            .collect();
        let mut files = Files::new();
        for &generation in &old {
            for record in host.open_journal(&journal_name(epoch, generation)).await?.1 {
                // A record that we skipped could be a vote, which we might then contradict.
                match codec::decode::<Change>(&record) {
                    Ok(change) if change.is_sane(&files) => change.apply(&mut files),
                    _ => return Err(Error::Damaged("a vote cannot be read".into())),
                }
            }
        }
        let generation = old.last().map_or(0, |last| last + 1);
        let journal = start_journal(
            host,
            &journal_name(epoch, generation),
            files.clone(),
            &names,
        )
        .await?;
        let contents = Contents {
            files,
            unflushed: Vec::new(),
            change_bytes: 0,
        };
        let folder = Folder(Arc::new(Mutex::new(contents)));
        Ok(Self {
            host: host.clone(),
            folder,
            epoch,
            generation,
            journal,
        })
    }

    /// Our host, with the store for its disk.
    pub(super) fn host(&self) -> Host {
        Host::new(Backends {
            disk: Arc::new(self.folder.clone()),
            ..self.host.backends().clone()
        })
    }

    /// Whether the engine has written these bytes, so that the next flush would make them durable.
    #[cfg(test)]
    pub(super) fn holds(&self, bytes: &[u8]) -> bool {
        let contents = self.folder.0.lock();
        contents
            .files
            .values()
            .any(|file| file.windows(bytes.len()).any(|window| window == bytes))
    }

    pub(super) fn is_overgrown(&self) -> bool {
        self.folder.0.lock().change_bytes >= JOURNAL_BYTES_MAX
    }

    /// Makes every change so far durable.
    pub(super) async fn flush(&mut self) -> Result<(), DiskError> {
        let records = std::mem::take(&mut self.folder.0.lock().unflushed);
        if records.is_empty() {
            return Ok(());
        }
        for record in records {
            self.journal.append(record);
        }
        self.journal.sync().await
    }

    /// The same, in a new journal.
    pub(super) async fn compact(&mut self) -> Result<(), DiskError> {
        let files = {
            let mut contents = self.folder.0.lock();
            contents.unflushed = Vec::new();
            contents.change_bytes = 0;
            contents.files.clone()
        };
        let replaced = journal_name(self.epoch, self.generation);
        self.generation += 1;
        let name = journal_name(self.epoch, self.generation);
        self.journal = start_journal(&self.host, &name, files, &[replaced]).await?;
        Ok(())
    }
}

impl Change {
    /// The engine writes its files from start to end, so a change far beyond the end is damage.
    fn is_sane(&self, files: &Files) -> bool {
        match self {
            Self::Write {
                name,
                offset: position,
                ..
            }
            | Self::Resize {
                name,
                length: position,
            } => *position <= files.get(name).map_or(0, Vec::len) + JOURNAL_BYTES_MAX,
            Self::Start(_) | Self::Remove { .. } => true,
        }
    }

    fn apply(self, files: &mut Files) {
        match self {
            Self::Start(all) => *files = all,
            Self::Write {
                name,
                offset,
                bytes,
            } => {
                let file = files.entry(name).or_default();
                let end = offset + bytes.len();
                file.resize(file.len().max(end), 0);
                file[offset..end].copy_from_slice(&bytes);
            }
            Self::Resize { name, length } => files.entry(name).or_default().resize(length, 0),
            Self::Remove { name } => _ = files.remove(&name),
        }
    }
}

impl Folder {
    fn make(&self, change: Change) -> io::Result<()> {
        let record = codec::encode(&change);
        let mut contents = self.0.lock();
        contents.change_bytes += record.len();
        contents.unflushed.push(record);
        change.apply(&mut contents.files);
        Ok(())
    }
}

impl Disk for Folder {
    fn open<'a>(&'a self, _: &'a str, name: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let length = self.0.lock().files.get(name).map_or(0, Vec::len);
            self.make(Change::Resize {
                name: name.into(),
                length,
            })?;
            Ok((
                Arc::new(Handle {
                    folder: self.clone(),
                    name: name.into(),
                }) as Arc<dyn File>,
                length as u64,
            ))
        })
    }

    fn remove<'a>(&'a self, _: &'a str, name: Option<&'a str>) -> Attempt<'a, ()> {
        let change = name.map_or(Change::Start(Files::new()), |name| Change::Remove {
            name: name.into(),
        });
        Box::pin(async { self.make(change) })
    }

    fn list<'a>(&'a self, _: &'a str) -> Attempt<'a, Vec<String>> {
        Box::pin(async { Ok(self.0.lock().files.keys().cloned().collect()) })
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        Box::pin(async { Ok(vec![super::PARTITION.into()]) })
    }
}

impl File for Handle {
    fn read(&self, offset: u64, length: usize) -> Attempt<'_, Vec<u8>> {
        Box::pin(async move {
            let contents = self.folder.0.lock();
            let bytes = contents
                .files
                .get(&self.name)
                .and_then(|file| file.get(offset as usize..)?.get(..length));
            Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes, _then_sync: bool) -> Attempt<'_, ()> {
        let change = Change::Write {
            name: self.name.clone(),
            offset: offset as usize,
            bytes,
        };
        Box::pin(async { self.folder.make(change) })
    }

    fn resize(&self, length: u64) -> Attempt<'_, ()> {
        let change = Change::Resize {
            name: self.name.clone(),
            length: length as usize,
        };
        Box::pin(async { self.folder.make(change) })
    }

    fn sync(&self) -> Attempt<'_, ()> {
        Box::pin(async { Ok(()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_simulator::Simulation;

    #[test]
    fn a_damaged_length_is_refused_and_not_allocated() {
        Simulation::new(0).run(async |world| {
            for (name, length) in [("a", 64 << 20), ("b", usize::MAX)] {
                let machine = world.machine(name);
                let mut store = Store::open(&machine.boot(), ConsensusEpoch::FIRST)
                    .await
                    .unwrap();
                store.journal.append(codec::encode(&Change::Resize {
                    name: "view".into(),
                    length,
                }));
                store.journal.sync().await.unwrap();
                assert!(matches!(
                    Store::open(&machine.boot(), ConsensusEpoch::FIRST).await,
                    Err(Error::Damaged(_))
                ));
            }
        });
    }

    #[test]
    fn what_was_flushed_survives_a_crash_and_compacting_frees_the_rest() {
        Simulation::new(0).run(async |world| {
            let machine = world.machine("a");
            let mut store = Store::open(&machine.boot(), ConsensusEpoch::FIRST)
                .await
                .unwrap();
            let (file, _) = store.host().backends().disk.open("", "view").await.unwrap();
            while !store.is_overgrown() {
                file.write(0, vec![1; 100_000].into(), true).await.unwrap();
                store.flush().await.unwrap();
            }
            file.resize(2).await.unwrap();
            store.compact().await.unwrap();
            file.write(2, vec![2].into(), true).await.unwrap();
            store.flush().await.unwrap();
            file.write(0, vec![3].into(), true).await.unwrap();

            let store = Store::open(&machine.boot(), ConsensusEpoch::FIRST)
                .await
                .unwrap();
            assert_eq!(store.folder.0.lock().files["view"], [1, 1, 2]);
            let image = machine.image();
            assert!(
                image
                    .folders
                    .values()
                    .flat_map(|files| files.values())
                    .map(Vec::len)
                    .sum::<usize>()
                    < 100_000
            );
        });
    }
}
