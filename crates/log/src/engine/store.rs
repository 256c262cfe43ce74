//! The engine's files, kept in memory over one journal.
//!
//! Simplex makes a file for each view and removes an old one. On a real disk that is several flushes of
//! files and folders, first at the leader and then at each voter, while everyone waits. Here each change is
//! a record, and only a sync flushes. A crash keeps a prefix of the changes that has all that were synced,
//! and the engine could have been left in that very state by a crash at an earlier moment.

use crate::Error;
use bulkhead_host::{
    DiskError, Host, Journal,
    backend::{Attempt, Backends, Disk, File},
};
use bulkhead_primitives::codec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io, sync::Arc};
use tokio::sync::{Mutex, mpsc};

const PREFIX: &str = "log-votes-";
/// A journal of this size, some hundreds of views, is replaced by one that starts with what is left.
const JOURNAL_BYTES_MAX: usize = 4 << 20;

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Serialize, Deserialize)]
enum Change {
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

/// The engine uses one folder, so its name is ignored.
#[derive(Clone)]
struct Store(Arc<Mutex<State>>);

struct State {
    host: Host,
    files: Files,
    generation: u64,
    journal: Journal,
    journal_bytes: usize,
    failures: mpsc::UnboundedSender<DiskError>,
}

struct Handle {
    store: Store,
    name: String,
}

fn journal_name(generation: u64) -> String {
    format!("{PREFIX}{generation:020}")
}

/// `host`, with the store for its disk, and where that disk's failure is reported.
pub(crate) async fn open(host: &Host) -> Result<(Host, mpsc::UnboundedReceiver<DiskError>), Error> {
    let names = host.journals().await?;
    let old: Vec<u64> = names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect();
    let mut files = Files::new();
    for &generation in &old {
        for record in host.open_journal(&journal_name(generation)).await?.1 {
            codec::decode::<Change>(&record)
                .map_err(|_| Error::Damaged("a vote cannot be read".into()))?
                .apply(&mut files);
        }
    }
    let generation = old.last().map_or(0, |last| last + 1);
    let journal = start_journal(host, generation, &files, &old).await?;
    let (failures, failed) = mpsc::unbounded_channel();
    let state = State { host: host.clone(), files, generation, journal, journal_bytes: 0, failures };
    let disk = Arc::new(Store(Arc::new(state.into())));
    Ok((Host::new(Backends { disk, ..host.backends().clone() }), failed))
}

async fn start_journal(
    host: &Host,
    generation: u64,
    files: &Files,
    replaced: &[u64],
) -> Result<Journal, DiskError> {
    let mut journal = host.open_journal(&journal_name(generation)).await?.0;
    journal.append(codec::encode(&Change::Start(files.clone())));
    journal.sync().await?;
    for &old in replaced {
        host.destroy_journal(&journal_name(old)).await?;
    }
    Ok(journal)
}

impl Change {
    fn apply(self, files: &mut Files) {
        match self {
            Self::Start(all) => *files = all,
            Self::Write { name, offset, bytes } => {
                let (file, end) = (files.entry(name).or_default(), offset + bytes.len());
                file.resize(file.len().max(end), 0);
                file[offset..end].copy_from_slice(&bytes);
            }
            Self::Resize { name, length } => files.entry(name).or_default().resize(length, 0),
            Self::Remove { name } => _ = files.remove(&name),
        }
    }
}

impl State {
    fn make(&mut self, change: Change) {
        let record = codec::encode(&change);
        self.journal_bytes += record.len();
        self.journal.append(record);
        change.apply(&mut self.files);
    }

    /// The engine would panic at an error, so it never hears of one: it waits here until it is dropped.
    async fn sync(&mut self) -> io::Result<()> {
        if let Err(error) = self.flush().await {
            self.failures.send(error).ok();
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), DiskError> {
        if self.journal_bytes < JOURNAL_BYTES_MAX {
            return self.journal.sync().await;
        }
        self.journal =
            start_journal(&self.host, self.generation + 1, &self.files, &[self.generation]).await?;
        (self.generation, self.journal_bytes) = (self.generation + 1, 0);
        Ok(())
    }
}

impl Disk for Store {
    fn open<'a>(&'a self, _: &'a str, name: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let mut state = self.0.lock().await;
            let length = state.files.get(name).map_or(0, Vec::len);
            state.make(Change::Resize { name: name.into(), length });
            Ok((Arc::new(Handle { store: self.clone(), name: name.into() }) as Arc<dyn File>, length as u64))
        })
    }

    fn remove<'a>(&'a self, _: &'a str, name: Option<&'a str>) -> Attempt<'a, ()> {
        Box::pin(async move {
            let change =
                name.map_or(Change::Start(Files::new()), |name| Change::Remove { name: name.into() });
            self.0.lock().await.make(change);
            Ok(())
        })
    }

    fn list<'a>(&'a self, _: &'a str) -> Attempt<'a, Vec<String>> {
        Box::pin(async { Ok(self.0.lock().await.files.keys().cloned().collect()) })
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        Box::pin(async { Ok(vec![super::PARTITION.into()]) })
    }
}

impl File for Handle {
    fn read(&self, offset: u64, length: usize) -> Attempt<'_, Vec<u8>> {
        Box::pin(async move {
            let state = self.store.0.lock().await;
            let bytes =
                state.files.get(&self.name).and_then(|file| file.get(offset as usize..)?.get(..length));
            Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes, then_sync: bool) -> Attempt<'_, ()> {
        Box::pin(async move {
            let mut state = self.store.0.lock().await;
            state.make(Change::Write { name: self.name.clone(), offset: offset as usize, bytes });
            if then_sync { state.sync().await } else { Ok(()) }
        })
    }

    fn resize(&self, length: u64) -> Attempt<'_, ()> {
        Box::pin(async move {
            self.store
                .0
                .lock()
                .await
                .make(Change::Resize { name: self.name.clone(), length: length as usize });
            Ok(())
        })
    }

    fn sync(&self) -> Attempt<'_, ()> {
        Box::pin(async { self.store.0.lock().await.sync().await })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_simulator::Simulation;

    #[test]
    fn what_was_synced_survives_crashes_and_the_journal_stays_small() {
        Simulation::new(0).run(async |world| {
            let (machine, page) = (world.machine("a"), |turn: u8| vec![turn; 100_000]);
            for boot in 0..3 {
                let disk = open(&machine.boot()).await.unwrap().0.backends().disk.clone();
                let (file, length) = disk.open("", "view").await.unwrap();
                assert_eq!(
                    file.read(0, length as usize).await.unwrap(),
                    if boot == 0 { vec![] } else { page(59) }
                );
                for turn in 0..61 {
                    file.write(0, page(turn).into(), turn < 60).await.unwrap();
                }
                let bytes: usize =
                    machine.image().folders.values().flat_map(|files| files.values()).map(Vec::len).sum();
                assert!(bytes < JOURNAL_BYTES_MAX);
            }
        });
    }
}
