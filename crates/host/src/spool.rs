//! Bytes that are kept for later: in memory while a budget lasts, and in a scratch file from then
//! on.
//!
//! A round of the usual size never touches the file, so it waits for no disk. Nothing here is
//! synced or outlives the process, so it is only for what can be computed again, or read again from
//! a journal.
//!
//! Bytes that a full disk refuses stay in memory, beyond the budget. So the process must then stop:
//! see [`Host::scratch_failure`].

use crate::{
    DiskError, Host,
    backend::{Disk, ScratchFile},
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use tokio::sync::watch;

/// What an allocation costs beyond its bytes.
const ALLOCATION_BYTES: u64 = 64;

/// The memory that some spools may take together. Clones share it.
#[derive(Clone)]
pub struct SpoolBudget {
    free_bytes: Arc<AtomicU64>,
}

impl SpoolBudget {
    pub fn new(bytes: u64) -> Self {
        Self {
            free_bytes: Arc::new(AtomicU64::new(bytes)),
        }
    }
}

/// Holds things that are dropped at about the same time. The budget gets its memory back when the
/// last clone is dropped, and the disk its room when all that is in the file has been dropped too.
#[derive(Clone)]
pub struct Spool(Arc<Shared>);

struct Shared {
    disk: Option<Arc<dyn Disk>>,
    failure: ScratchFailure,
    budget: SpoolBudget,
    taken_bytes: AtomicU64,
    /// Made when it is first needed.
    file: Mutex<Option<Arc<dyn ScratchFile>>>,
}

/// Why a write to one of a host's scratch files has failed, once one has.
pub(crate) type ScratchFailure = watch::Sender<Option<String>>;

/// Cheap to clone.
#[derive(Clone)]
pub enum Spooled {
    InMemory(Bytes),
    OnDisk(Extent),
}

/// A part of a scratch file.
#[derive(Clone)]
pub struct Extent {
    file: Arc<dyn ScratchFile>,
    offset: u64,
    length: usize,
}

impl Host {
    pub fn spool(&self, budget: &SpoolBudget) -> Spool {
        let disk = self.backends().disk.clone();
        let failure = self.shared.scratch_failure.clone();
        Spool::new(Some(disk), failure, budget.clone())
    }

    /// Waits until the disk has refused the bytes of one of this host's spools.
    pub async fn scratch_failure(&self) -> DiskError {
        let mut failure = self.shared.scratch_failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await;
        DiskError::of_scratch(reason.ok().and_then(|it| it.clone()).unwrap_or_default())
    }
}

impl Spool {
    fn new(disk: Option<Arc<dyn Disk>>, failure: ScratchFailure, budget: SpoolBudget) -> Self {
        Self(Arc::new(Shared {
            disk,
            failure,
            budget,
            taken_bytes: AtomicU64::new(0),
            file: Mutex::new(None),
        }))
    }

    /// One that never writes anything.
    pub fn in_memory() -> Self {
        Self::new(None, ScratchFailure::default(), SpoolBudget::new(u64::MAX))
    }

    pub fn keep(&self, bytes: Bytes) -> Spooled {
        match self.spill(bytes.len() as u64, || bytes.clone()) {
            Some(extent) => Spooled::OnDisk(extent),
            None => Spooled::InMemory(bytes),
        }
    }

    /// Takes so much of the budget, if it is there.
    pub fn reserve(&self, memory_bytes: u64) -> bool {
        let bytes = memory_bytes + ALLOCATION_BYTES;
        let has_room = self
            .0
            .budget
            .free_bytes
            .fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes))
            .is_ok();
        if has_room {
            self.0.taken_bytes.fetch_add(bytes, Relaxed);
        }
        has_room
    }

    /// For a value that takes so much memory. `None` if the caller is to keep it, and otherwise
    /// where its encoding is.
    pub fn spill(&self, memory_bytes: u64, encode: impl FnOnce() -> Bytes) -> Option<Extent> {
        if self.reserve(memory_bytes) {
            return None;
        }
        // Until the process has stopped, it must still be given back what it kept.
        let outcome = self.write(self.0.disk.as_deref()?, &encode());
        if let Err(error) = &outcome {
            self.0.failure.send_replace(Some(error.to_string()));
        }
        outcome.ok()
    }

    fn write(&self, disk: &dyn Disk, bytes: &[u8]) -> std::io::Result<Extent> {
        let mut opened = self.0.file.lock();
        let file = match &*opened {
            Some(file) => file.clone(),
            None => {
                tracing::info!(
                    path = "scratch-opened",
                    "memory is short, so a scratch file takes the rest"
                );
                let file = disk.scratch()?;
                *opened = Some(file.clone());
                file
            }
        };
        drop(opened);
        let offset = file.append(bytes)?;
        Ok(Extent {
            file,
            offset,
            length: bytes.len(),
        })
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.budget
            .free_bytes
            .fetch_add(*self.taken_bytes.get_mut(), Relaxed);
    }
}

impl Spooled {
    pub fn is_on_disk(&self) -> bool {
        matches!(self, Self::OnDisk(_))
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Self::InMemory(bytes) => bytes.len(),
            Self::OnDisk(extent) => extent.length,
        }
    }

    /// It may block for as long as the disk takes.
    pub fn read(&self) -> Result<Bytes, DiskError> {
        match self {
            Self::InMemory(bytes) => Ok(bytes.clone()),
            Self::OnDisk(extent) => extent.read(),
        }
    }
}

impl Extent {
    /// It blocks for as long as the disk takes.
    pub fn read(&self) -> Result<Bytes, DiskError> {
        let outcome = self.file.read(self.offset, self.length);
        outcome.map(Bytes::from).map_err(DiskError::of_scratch)
    }
}

impl DiskError {
    pub fn of_scratch(reason: impl ToString) -> Self {
        Self {
            journal: "scratch".into(),
            reason: reason.to_string(),
            is_damage: false,
        }
    }
}
