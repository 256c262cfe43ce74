//! Unix and Tokio.

pub use axum::extract::ConnectInfo;
pub use std::fs::read as read_blocking;
pub use tokio::{fs::read, spawn};

use crate::page;
use axum::response::{
    IntoResponse,
    sse::{Event, KeepAlive, Sse},
};
use futures::Stream;
use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

pub fn list_private_folder(folder: &Path) -> io::Result<Vec<String>> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)?;
    fs::File::open(folder.join(".."))?.sync_all()?;
    let name = |file: io::Result<fs::DirEntry>| Ok(file?.file_name().to_string_lossy().into());
    fs::read_dir(folder)?.map(name).collect()
}

pub async fn write_privately(path: PathBuf, bytes: Vec<u8>) -> io::Result<()> {
    unblock(move || replace(&path, |_| Ok(bytes))).await?
}

/// It blocks, so it is for a small file at the start.
pub async fn write_at_start(path: PathBuf, bytes: Vec<u8>) -> io::Result<()> {
    replace(&path, |_| Ok(bytes))
}

/// Runs work that blocks where it holds up no task.
pub async fn unblock<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}

/// What a file keeps when it is renamed, and does not pass on to a copy: when it was made, or
/// its inode on a file system that does not record that.
pub fn identity(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    let made = metadata.created().ok();
    Ok(
        match made.and_then(|it| it.duration_since(UNIX_EPOCH).ok()) {
            Some(time) => format!("made at {}", time.as_nanos()),
            None => format!("inode {}", metadata.ino()),
        },
    )
}

/// Replaces a file, whose new content may depend on its new [`identity`]. The old one is emptied,
/// since a hard link to it has its identity. It blocks.
pub fn write_with_identity(
    path: &Path,
    content: impl FnOnce(String) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    if !fs::metadata(path).is_ok_and(|it| it.nlink() > 1) {
        return replace(path, content);
    }
    let old = fs::File::options().write(true).open(path)?;
    replace(path, content)?;
    old.set_len(0)?;
    old.sync_all()
}

fn replace(path: &Path, content: impl FnOnce(String) -> io::Result<Vec<u8>>) -> io::Result<()> {
    let mut folder = std::path::absolute(path)?;
    folder.pop();
    let mut draft = tempfile::NamedTempFile::new_in(&folder)?;
    draft.write_all(&content(identity(draft.path())?)?)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    fs::File::open(folder)?.sync_all()
}

/// Durably replaces all of a file from `start` on. Then it overwrites the file's beginning with `head`,
/// which a crash may undo.
pub async fn write_from(
    path: PathBuf,
    start: usize,
    bytes: Vec<u8>,
    head: Vec<u8>,
) -> io::Result<()> {
    let write = move || {
        let file = fs::File::options().write(true).open(path)?;
        file.set_len(start as u64)?;
        file.write_all_at(&bytes, start as u64)?;
        file.sync_all()?;
        file.write_all_at(&head, 0)
    };
    tokio::task::spawn_blocking(write).await?
}

/// A process that was killed may have written to the file, and not synced it.
pub fn read_synced_blocking(path: &Path) -> io::Result<Vec<u8>> {
    fs::File::open(path)?.sync_all()?;
    fs::read(path)
}

/// Writes as much as a start does, to a file that has no name.
pub fn could_start(home: &Path) -> bool {
    let write = |mut file: fs::File| {
        file.write_all(page::as_one_file().as_bytes())?;
        file.sync_all()
    };
    tempfile::tempfile_in(home).and_then(write).is_ok()
}

pub fn event_stream(
    events: impl Stream<Item = anyhow::Result<Event>> + Send + 'static,
) -> impl IntoResponse {
    Sse::new(events).keep_alive(KeepAlive::default())
}
