//! The page's [`Store`], and its event loop.
//!
//! Nothing can block in a page. So the files' names are kept in memory, and so is the content of all but the
//! archive's, which are many and are never read by a call that blocks.

/// A request comes on no connection, so it has its position as a plain extension.
pub use axum::Extension as ConnectInfo;

use crate::archive::checksum_file;
use axum::response::{
    IntoResponse,
    sse::{Event, Sse},
};
use bulkhead_host::browser::Store;
use futures::{FutureExt, Stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};
use tokio::sync::oneshot;

static STORE: Mutex<Option<Store>> = Mutex::new(None);
static FILES: Mutex<BTreeMap<PathBuf, Option<Vec<u8>>>> = Mutex::new(BTreeMap::new());

/// From now on, the files under `home` are those of this store.
pub async fn mount(store: Store, home: &str) -> io::Result<()> {
    let paths = store.list(&format!("{home}/")).await?;
    let paths = BTreeSet::from_iter(paths.into_iter().map(PathBuf::from));
    let mut files = BTreeMap::new();
    for path in &paths {
        let mut content = None;
        if !is_archived(path, |it| paths.contains(it)) {
            content = store.read(&path.to_string_lossy()).await?;
        }
        files.insert(path.clone(), content);
    }
    *FILES.lock() = files;
    *STORE.lock() = Some(store);
    Ok(())
}

/// Whether it is a checksum's file, or has one.
fn is_archived(path: &Path, exists: impl Fn(&Path) -> bool) -> bool {
    path == checksum_file(&path.with_extension("")) || exists(&checksum_file(path))
}

fn store() -> io::Result<Store> {
    Ok(STORE.lock().clone().ok_or(ErrorKind::NotConnected)?)
}

pub fn list_private_folder(folder: &Path) -> io::Result<Vec<String>> {
    let name = |path: &PathBuf| {
        Some(
            path.strip_prefix(folder)
                .ok()?
                .iter()
                .next()?
                .to_str()?
                .to_owned(),
        )
    };
    let mut names = Vec::from_iter(FILES.lock().keys().filter_map(name));
    names.dedup();
    Ok(names)
}

/// Nothing blocks in a page.
pub async fn unblock<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    Ok(work())
}

/// Only colleagues' tokens need this, and a page has no port at which one could count.
pub fn identity(_: &Path) -> io::Result<String> {
    Err(ErrorKind::Unsupported.into())
}

/// It keeps nothing, for the same reason.
pub fn write_with_identity(
    _: &Path,
    _: impl FnOnce(String) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    Ok(())
}

pub fn read_blocking(path: &Path) -> io::Result<Vec<u8>> {
    let content = FILES.lock().get(path).ok_or(ErrorKind::NotFound)?.clone();
    Ok(content.ok_or(ErrorKind::WouldBlock)?)
}

pub async fn read(path: &Path) -> io::Result<Vec<u8>> {
    let content = store()?.read(&path.to_string_lossy()).await?;
    Ok(content.ok_or(ErrorKind::NotFound)?)
}

pub async fn write_privately(path: PathBuf, bytes: Vec<u8>) -> io::Result<()> {
    // It goes on if the caller hangs up, or else the store and the memory would differ.
    let write = spawn(async move {
        store()?.write(&path.to_string_lossy(), &bytes).await?;
        let mut files = FILES.lock();
        let is_archived = is_archived(&path, |it| files.contains_key(it));
        files.insert(path, (!is_archived).then_some(bytes));
        Ok(())
    });
    write.await.map_err(io::Error::other)?
}

pub async fn write_at_start(path: PathBuf, bytes: Vec<u8>) -> io::Result<()> {
    write_privately(path, bytes).await
}

/// The store takes only whole files.
pub async fn write_from(
    path: PathBuf,
    start: usize,
    bytes: Vec<u8>,
    head: Vec<u8>,
) -> io::Result<()> {
    let mut content = read_blocking(&path)?;
    content.truncate(start);
    content.extend(bytes);
    content[..head.len()].copy_from_slice(&head);
    write_privately(path, content).await
}

/// The store has nothing that is not durable.
pub use self::read_blocking as read_synced_blocking;

/// Only the user can load the page again, and is told at once.
pub fn could_start(_: &Path) -> bool {
    true
}

/// The work goes on if its outcome is dropped.
pub fn spawn<T: 'static>(work: impl Future<Output = T> + 'static) -> oneshot::Receiver<T> {
    let (done, outcome) = oneshot::channel();
    wasm_bindgen_futures::spawn_local(work.map(|it| drop(done.send(it))));
    outcome
}

pub fn event_stream(
    events: impl Stream<Item = anyhow::Result<Event>> + Send + 'static,
) -> impl IntoResponse {
    Sse::new(events)
}
