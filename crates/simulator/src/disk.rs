//! A disk that keeps only what it promised to.

use crate::executor::{Executor, Process};
use bulkhead_host::{
    Rng,
    backend::{Attempt, Disk, File, ScratchFile, WitnessFile},
};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

/// How long any call takes that need not reach the medium.
const CALL_TIME_MAX: Duration = Duration::from_micros(50);

/// A copy of a disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    /// The files' contents, by folder and name.
    pub folders: BTreeMap<String, BTreeMap<String, Vec<u8>>>,
}

#[derive(Default)]
struct Content {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    opener: Weak<OpenFile>,
}

enum Change {
    Write(usize, Bytes),
    Resize(usize),
}

impl Change {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Resize(length) => content.resize(*length, 0),
            Self::Write(offset, bytes) => {
                content.resize(content.len().max(offset + bytes.len()), 0);
                content[*offset..][..bytes.len()].copy_from_slice(bytes);
            }
        }
    }

    /// Applies all of it, none of it, or a few stretches of it.
    fn tear(&self, content: &mut Vec<u8>, random: &mut Rng) {
        match (self, random.random_range(0..3)) {
            (_, 0) => self.apply(content),
            (Self::Write(offset, bytes), 1) => {
                for _ in 0..random.random_range(1..4) {
                    let end = random.random_range(0..=bytes.len());
                    let start = if random.random() {
                        0
                    } else {
                        random.random_range(0..=end)
                    };
                    Self::Write(offset + start, bytes.slice(start..end)).apply(content);
                }
            }
            _ => {}
        }
    }
}

impl Content {
    fn of(bytes: Vec<u8>) -> Self {
        Self {
            visible: bytes.clone(),
            durable: bytes,
            ..Self::default()
        }
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.visible);
        self.unsynced.push(change);
    }

    fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(&mut self.durable);
        }
    }

    /// As Linux does: what was not written can still be read, and no later sync will write it.
    fn fail_to_sync(&mut self, random: &mut Rng) {
        for change in self.unsynced.drain(..) {
            change.tear(&mut self.durable, random);
        }
        self.durable.resize(self.visible.len(), 0);
    }
}

type Folders = BTreeMap<String, BTreeMap<String, Arc<Mutex<Content>>>>;

pub struct Drive {
    executor: Arc<Executor>,
    folders: Mutex<Folders>,
    full: Mutex<bool>,
    scratch_full: Mutex<bool>,
    hangs: Mutex<bool>,
    sync_delay: Mutex<Duration>,
    fails_syncs: Mutex<bool>,
    fails_removals: Mutex<Option<String>>,
    flush_time_max: Mutex<Duration>,
    /// In the machine's memory, and not on the drive.
    witnesses: Mutex<BTreeMap<[u8; 32], Vec<u8>>>,
}

impl Drive {
    pub fn new(executor: Arc<Executor>) -> Self {
        let flush_time_max = Mutex::new(Duration::from_millis(2));
        Self {
            executor,
            folders: Mutex::default(),
            full: Mutex::new(false),
            scratch_full: Mutex::new(false),
            hangs: Mutex::new(false),
            sync_delay: Mutex::default(),
            fails_syncs: Mutex::new(false),
            fails_removals: Mutex::new(None),
            flush_time_max,
            witnesses: Mutex::default(),
        }
    }

    /// Flips a bit in the second page of a folder's file, and says whether there was one.
    pub fn rot(&self, folder: &str) -> bool {
        const OFFSET: usize = 4096;
        let folders = self.folders.lock();
        let mut files = folders.get(folder).into_iter().flat_map(BTreeMap::values);
        let Some(file) = files.find(|file| file.lock().durable.len() > OFFSET) else {
            return false;
        };
        let mut content = file.lock();
        content.visible[OFFSET] ^= 1;
        content.durable[OFFSET] ^= 1;
        true
    }

    pub fn forget_witnesses(&self) {
        self.witnesses.lock().clear();
    }

    pub fn set_scratch_full(&self, full: bool) {
        *self.scratch_full.lock() = full;
    }

    pub fn set_full(&self, full: bool) {
        *self.full.lock() = full;
    }

    pub fn set_hanging(&self, hanging: bool) {
        *self.hangs.lock() = hanging;
    }

    pub fn set_sync_delay(&self, delay: Duration) {
        *self.sync_delay.lock() = delay;
    }

    pub fn set_syncs_failing(&self, failing: bool) {
        *self.fails_syncs.lock() = failing;
    }

    pub fn are_syncs_failing(&self) -> bool {
        *self.fails_syncs.lock()
    }

    pub fn set_removals_failing(&self, prefix: Option<&str>) {
        *self.fails_removals.lock() = prefix.map(Into::into);
    }

    pub fn set_flush_time_max(&self, span: Duration) {
        *self.flush_time_max.lock() = span;
    }

    /// As the kernel does in its own time.
    pub fn write_back(&self) {
        for content in self.folders.lock().values().flat_map(BTreeMap::values) {
            content.lock().sync();
        }
    }

    pub fn lose_power(&self) {
        for content in self.folders.lock().values().flat_map(BTreeMap::values) {
            let Content {
                mut durable,
                unsynced,
                ..
            } = std::mem::take(&mut *content.lock());
            for change in unsynced {
                tracing::info!(path = "disk-unsynced-write-at-crash");
                self.executor
                    .draw(|random| change.tear(&mut durable, random));
            }
            *content.lock() = Content::of(durable);
        }
    }

    pub fn image(&self) -> DiskImage {
        DiskImage {
            folders: map_files(&self.folders.lock(), |content| {
                content.lock().durable.clone()
            }),
        }
    }

    pub fn restore(&self, image: &DiskImage) {
        *self.folders.lock() = map_files(&image.folders, |bytes| {
            Arc::new(Mutex::new(Content::of(bytes.clone())))
        });
    }
}

fn map_files<A, B>(
    folders: &BTreeMap<String, BTreeMap<String, A>>,
    map: impl Fn(&A) -> B,
) -> BTreeMap<String, BTreeMap<String, B>> {
    let files = |files: &BTreeMap<String, A>| {
        files
            .iter()
            .map(|(name, file)| (name.clone(), map(file)))
            .collect()
    };
    folders
        .iter()
        .map(|(name, folder)| (name.clone(), files(folder)))
        .collect()
}

/// A drive as one process sees it.
#[derive(Clone)]
pub struct Mounted {
    pub drive: Arc<Drive>,
    pub process: Arc<Process>,
}

impl Mounted {
    async fn wait(&self, span_max: Duration) -> io::Result<()> {
        let executor = &self.drive.executor;
        executor
            .timer(executor.span_in(&(Duration::ZERO..span_max)))
            .await;
        if self.process.is_alive() {
            Ok(())
        } else {
            Err(io::Error::other("the machine has crashed"))
        }
    }

    fn refuse(&self, kind: ErrorKind) -> io::Error {
        self.process.refused_a_write.store(true, Ordering::Relaxed);
        kind.into()
    }

    fn sync(&self, content: &mut Content) -> io::Result<()> {
        if self.drive.are_syncs_failing() && !content.unsynced.is_empty() {
            tracing::info!(path = "disk-sync-failed");
            let executor = &self.drive.executor;
            executor.draw(|random| content.fail_to_sync(random));
            return Err(self.refuse(ErrorKind::Other));
        }
        content.sync();
        Ok(())
    }

    async fn flush(&self) -> io::Result<()> {
        while *self.drive.hangs.lock() {
            self.wait(Duration::from_millis(100)).await?;
        }
        let span_max = *self.drive.flush_time_max.lock();
        self.wait(span_max).await
    }
}

impl Disk for Mounted {
    fn open<'a>(&'a self, folder: &'a str, name: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            self.flush().await?;
            let mut folders = self.drive.folders.lock();
            let shared = folders
                .entry(folder.into())
                .or_default()
                .entry(name.into())
                .or_default();
            let mut content = shared.lock();
            if content.opener.strong_count() > 0 {
                return Err(io::Error::new(
                    ErrorKind::ResourceBusy,
                    "it is open already",
                ));
            }
            self.sync(&mut content)?;
            let file = Arc::new(OpenFile {
                disk: self.clone(),
                content: shared.clone(),
            });
            content.opener = Arc::downgrade(&file);
            Ok((file as Arc<dyn File>, content.visible.len() as u64))
        })
    }

    fn remove<'a>(&'a self, folder: &'a str, name: Option<&'a str>) -> Attempt<'a, ()> {
        Box::pin(async move {
            self.flush().await?;
            let mut folders = self.drive.folders.lock();
            if name.is_none()
                && let Some(prefix) = &*self.drive.fails_removals.lock()
                && folder.starts_with(prefix)
                && let Some(files) = folders.get_mut(folder)
            {
                tracing::info!(path = "disk-removal-half-done");
                files.clear();
                return Err(self.refuse(ErrorKind::Interrupted));
            }
            let found = match name {
                Some(name) => folders
                    .get_mut(folder)
                    .and_then(|files| files.remove(name))
                    .is_some(),
                None => folders.remove(folder).is_some(),
            };
            if found {
                Ok(())
            } else {
                Err(ErrorKind::NotFound.into())
            }
        })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Attempt<'a, Vec<String>> {
        Box::pin(async move {
            self.wait(CALL_TIME_MAX).await?;
            let folders = self.drive.folders.lock();
            let files = folders.get(folder).ok_or(ErrorKind::NotFound)?;
            Ok(files.keys().cloned().collect())
        })
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        Box::pin(async move {
            self.wait(CALL_TIME_MAX).await?;
            Ok(self.drive.folders.lock().keys().cloned().collect())
        })
    }

    fn scratch(&self) -> io::Result<Arc<dyn ScratchFile>> {
        Ok(Arc::new(Scratch {
            disk: self.clone(),
            content: Mutex::default(),
        }))
    }

    fn witness_file(&self, name: [u8; 32]) -> Attempt<'_, (Box<dyn WitnessFile>, Vec<u8>)> {
        let content = self.drive.witnesses.lock().entry(name).or_default().clone();
        let disk = self.clone();
        Box::pin(async move {
            Ok((
                Box::new(Witness { disk, name }) as Box<dyn WitnessFile>,
                content,
            ))
        })
    }
}

struct Witness {
    disk: Mounted,
    name: [u8; 32],
}

impl WitnessFile for Witness {
    fn write(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        if self.disk.process.is_alive()
            && let Some(content) = self.disk.drive.witnesses.lock().get_mut(&self.name)
        {
            Change::Write(offset, Bytes::copy_from_slice(bytes)).apply(content);
        }
        Ok(())
    }

    fn remove(&self) -> io::Result<()> {
        self.disk.drive.witnesses.lock().remove(&self.name);
        Ok(())
    }
}

struct Scratch {
    disk: Mounted,
    content: Mutex<Vec<u8>>,
}

impl ScratchFile for Scratch {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        if *self.disk.drive.full.lock() || *self.disk.drive.scratch_full.lock() {
            return Err(self.disk.refuse(ErrorKind::StorageFull));
        }
        let mut content = self.content.lock();
        content.extend_from_slice(bytes);
        Ok((content.len() - bytes.len()) as u64)
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let content = self.content.lock();
        Ok(content
            .get(offset as usize..offset as usize + length)
            .ok_or(ErrorKind::UnexpectedEof)?
            .to_vec())
    }
}

struct OpenFile {
    disk: Mounted,
    content: Arc<Mutex<Content>>,
}

impl File for OpenFile {
    fn read(&self, offset: u64, length: usize) -> Attempt<'_, Vec<u8>> {
        Box::pin(async move {
            self.disk.wait(CALL_TIME_MAX).await?;
            let content = self.content.lock();
            let bytes = content
                .visible
                .get(offset as usize..offset as usize + length);
            Ok(bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes, then_sync: bool) -> Attempt<'_, ()> {
        Box::pin(async move {
            self.disk.wait(CALL_TIME_MAX).await?;
            if *self.disk.drive.full.lock() {
                tracing::info!(path = "disk-write-refused");
                let length = self
                    .disk
                    .drive
                    .executor
                    .draw(|random| random.random_range(0..=bytes.len()));
                self.content
                    .lock()
                    .change(Change::Write(offset as usize, bytes.slice(..length)));
                return Err(self.disk.refuse(ErrorKind::StorageFull));
            }
            self.content
                .lock()
                .change(Change::Write(offset as usize, bytes));
            if then_sync { self.sync().await } else { Ok(()) }
        })
    }

    fn resize(&self, length: u64) -> Attempt<'_, ()> {
        Box::pin(async move {
            self.disk.wait(CALL_TIME_MAX).await?;
            self.content.lock().change(Change::Resize(length as usize));
            Ok(())
        })
    }

    fn sync(&self) -> Attempt<'_, ()> {
        Box::pin(async move {
            let delay = *self.disk.drive.sync_delay.lock();
            if !delay.is_zero() {
                self.disk.drive.executor.timer(delay).await;
            }
            self.disk.flush().await?;
            self.disk.sync(&mut self.content.lock())
        })
    }
}
