//! A disk whose every flush can be made to take seconds, over one that is quick.

use bulkhead_host::{
    Host,
    backend::{Attempt, Backends, Disk, File, FileStep, ScratchFile, WitnessFile},
};
use bytes::Bytes;
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const FLUSH_TIME: Duration = Duration::from_secs(4);
/// A real disk flushes the file, its folder and that one's parent. A new folder costs one more.
const FLUSHES_TO_OPEN: u32 = 3;

#[derive(Clone)]
pub struct SlowDisk {
    host: Host,
    is_slow: Arc<AtomicBool>,
}

struct SlowFile {
    disk: SlowDisk,
    file: Arc<dyn File>,
}

impl SlowDisk {
    /// Also gives the host to run the node on.
    pub fn wrap(host: &Host) -> (Self, Host) {
        let disk = Self {
            host: host.clone(),
            is_slow: Arc::default(),
        };
        let slowed = Host::new(Backends {
            disk: Arc::new(disk.clone()),
            ..host.backends().clone()
        });
        (disk, slowed)
    }

    pub fn set_slow(&self, is_slow: bool) {
        self.is_slow.store(is_slow, Relaxed);
    }

    fn real(&self) -> &dyn Disk {
        &*self.host.backends().disk
    }

    async fn wait_for(&self, flushes: u32) {
        if flushes > 0 && self.is_slow.load(Relaxed) {
            self.host.sleep(FLUSH_TIME * flushes).await;
        }
    }
}

impl Disk for SlowDisk {
    fn open<'a>(&'a self, folder: &'a str, name: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let (file, length) = self.real().open(folder, name).await?;
            self.wait_for(FLUSHES_TO_OPEN + u32::from(length == 0))
                .await;
            let disk = self.clone();
            Ok((Arc::new(SlowFile { disk, file }) as Arc<dyn File>, length))
        })
    }

    fn remove<'a>(&'a self, folder: &'a str, name: Option<&'a str>) -> Attempt<'a, ()> {
        Box::pin(async move {
            self.real().remove(folder, name).await?;
            self.wait_for(1).await;
            Ok(())
        })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Attempt<'a, Vec<String>> {
        self.real().list(folder)
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        self.real().folders()
    }

    fn scratch(&self) -> io::Result<Arc<dyn ScratchFile>> {
        self.real().scratch()
    }

    fn witness_file(&self, name: [u8; 32]) -> Attempt<'_, (Box<dyn WitnessFile>, Vec<u8>)> {
        self.real().witness_file(name)
    }
}

impl File for SlowFile {
    fn read(&self, offset: u64, length: usize) -> Attempt<'_, Vec<u8>> {
        self.file.read(offset, length)
    }

    fn write(&self, offset: u64, bytes: Bytes, then_sync: bool) -> Attempt<'_, ()> {
        self.take_steps(vec![FileStep::Write {
            offset,
            bytes,
            then_sync,
        }])
    }

    fn resize(&self, length: u64) -> Attempt<'_, ()> {
        self.file.resize(length)
    }

    fn sync(&self) -> Attempt<'_, ()> {
        self.take_steps(vec![FileStep::Sync])
    }

    fn take_steps(&self, steps: Vec<FileStep>) -> Attempt<'_, ()> {
        let flushes = |step: &FileStep| match step {
            FileStep::Write { then_sync, .. } => u32::from(*then_sync),
            FileStep::Sync => 1,
        };
        Box::pin(async move {
            self.disk.wait_for(steps.iter().map(flushes).sum()).await;
            self.file.take_steps(steps).await
        })
    }
}
