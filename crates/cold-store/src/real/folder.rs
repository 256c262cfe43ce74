//! A folder as a store. It is often a mount, which may hang or be absent.
//!
//! An absent mount leaves an empty folder on another disk, and that looks like a store that has been
//! emptied. So each node notes in its own data folder which mount it found the store on.

use super::{get, in_time, put, unreachable};
use crate::{ColdStore, Failure, Objects};
use bytes::Bytes;
use futures::future::BoxFuture;
use object_store::local::LocalFileSystem;
use parking_lot::Mutex;
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};
use tokio::sync::Semaphore;

/// In a node's data folder. It has two lines: the store's path, and where its disk is mounted.
pub(super) const MOUNT_NOTE: &str = "cold-store-mount";
/// A call that hangs keeps its thread, however soon its caller gives up.
pub(super) const CALLS_MAX: usize = 32;
/// How long a start waits to hear that the folder does not exist.
const START_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Clone)]
struct Folder {
    path: PathBuf,
    mount_note: Arc<Mutex<PathBuf>>,
    calls: Arc<Semaphore>,
}

/// Fails only for a folder that does not exist and that this node has never used, which is most likely a
/// slip. A node starts while its store is away.
pub fn folder(path: &Path, data_folder: &Path) -> Result<ColdStore, Failure> {
    let folder = Folder {
        path: std::path::absolute(path).map_err(unreachable)?,
        mount_note: Arc::new(Mutex::new(data_folder.join(MOUNT_NOTE))),
        calls: Arc::new(Semaphore::new(CALLS_MAX)),
    };
    if folder.noted_mount().is_none() {
        let (answer, answered) = mpsc::channel();
        let sought = folder.clone();
        // An empty data folder may be a mount that has failed, and must stay empty.
        let has_data = fs::read_dir(data_folder).is_ok_and(|mut it| it.next().is_some());
        thread::spawn(move || {
            // A spare makes no call before it takes over.
            if has_data {
                sought.check_mount().ok();
            }
            answer.send(sought.path.try_exists())
        });
        if let Ok(Ok(false)) = answered.recv_timeout(START_PATIENCE) {
            return Err(unreachable(format!("{} does not exist", path.display())));
        }
    }
    Ok(ColdStore::new(Arc::new(folder)))
}

impl Objects for Folder {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<(), Failure>> {
        let name = name.to_owned();
        in_time(self.call(|files| async move { put(&files, &name, bytes).await }))
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Bytes, Failure>> {
        let name = name.to_owned();
        let folder = self.clone();
        in_time(self.call(|files| async move {
            match get(&files, &name).await {
                Ok(Some(bytes)) => Ok(bytes),
                // The object is lost only if the store itself is still there.
                Ok(None) => folder.open().await.and(Err(Failure::Lost)),
                Err(error) => Err(unreachable(format!("{name}: {error}"))),
            }
        }))
    }
}

impl Folder {
    async fn call<T: Send + 'static, Work: Future<Output = Result<T, Failure>> + Send>(
        &self,
        work: impl FnOnce(LocalFileSystem) -> Work + Send + 'static,
    ) -> Result<T, Failure> {
        let permit = self.calls.clone().acquire_owned().await;
        let folder = self.clone();
        let task = tokio::spawn(async move {
            let _until_the_thread_is_free = permit;
            work(folder.open().await?).await
        });
        task.await.map_err(unreachable)?
    }

    async fn open(self) -> Result<LocalFileSystem, Failure> {
        let opening = tokio::task::spawn_blocking(move || {
            self.check_mount()?;
            let files = LocalFileSystem::new_with_prefix(&self.path).map_err(unreachable)?;
            // By default it syncs nothing, and we delete our own copy of what it has taken.
            Ok(files.with_fsync(true))
        });
        opening.await.map_err(unreachable)?
    }

    fn check_mount(&self) -> Result<(), Failure> {
        let path = self.path.display();
        let mount =
            mount_of(&self.path).map_err(|error| unreachable(format!("{path}: {error}")))?;
        match self.noted_mount() {
            Some(noted) if noted == mount => Ok(()),
            Some(noted) if noted.starts_with(&mount) => Err(unreachable(format!(
                "{} is not mounted; if the store is to be on this disk from now on, delete {}",
                noted.display(),
                self.mount_note.lock().display()
            ))),
            _ => {
                let note = format!("{path}\n{}\n", mount.display());
                // A full disk must not keep us from the store that would relieve it. The next call tries again.
                fs::write(&*self.mount_note.lock(), note).ok();
                Ok(())
            }
        }
    }

    fn noted_mount(&self) -> Option<PathBuf> {
        let note = fs::read_to_string(&*self.mount_note.lock()).ok()?;
        let (path, mount) = note.strip_suffix('\n')?.split_once('\n')?;
        (self.path == Path::new(path)).then(|| mount.into())
    }
}

/// The topmost folder above this one that is on its file system.
fn mount_of(folder: &Path) -> io::Result<PathBuf> {
    let mut mount = folder.canonicalize()?;
    // Attributes may come from a cache. A server that has gone fails a listing.
    fs::read_dir(&mount)?.next().transpose()?;
    let device = mount.metadata()?.dev();
    while let Some(parent) = mount.parent()
        && parent.metadata()?.dev() == device
    {
        mount.pop();
    }
    Ok(mount)
}
