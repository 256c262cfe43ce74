//! The files that the agents of formats 11 and 12 wrote.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, value::RawValue};
use std::io;

/// A bidder's folder, or its like in a phone's storage. Paths have `/` between their parts.
pub trait OldFolder {
    /// The names in one of its folders, or with `""` in itself. It is empty if there is no such folder.
    fn list(&self, folder: &str) -> impl Future<Output = io::Result<Vec<String>>>;

    /// `None` if there is no such file.
    fn read(&self, path: &str) -> impl Future<Output = io::Result<Option<Vec<u8>>>>;
}

#[cfg(not(target_family = "wasm"))]
impl OldFolder for std::path::Path {
    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let name =
            |entry: io::Result<std::fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        match std::fs::read_dir(self.join(folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries?.map(name).collect(),
        }
    }

    async fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        match std::fs::read(self.join(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => bytes.map(Some),
        }
    }
}

#[cfg(target_family = "wasm")]
impl OldFolder for bulkhead_host::browser::Store {
    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = format!("agent/{folder}/").replace("//", "/");
        let paths = Self::list(self, &prefix).await?;
        let name = |path: &String| Some(path[prefix.len()..].split('/').next()?.to_owned());
        let names = std::collections::BTreeSet::from_iter(paths.iter().filter_map(name));
        Ok(names.into_iter().collect())
    }

    async fn read(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        Self::read(self, &format!("agent/{path}")).await
    }
}

#[derive(Deserialize)]
struct Checked<'a> {
    checksum: String,
    #[serde(borrow)]
    content: &'a RawValue,
}

/// The checksum covers the names of the file and of its folder too.
fn from_checked<T: DeserializeOwned>(path: &str, bytes: &[u8]) -> Result<T> {
    let parse = || {
        let Checked { checksum, content } = serde_json::from_slice(bytes).ok()?;
        let mut hasher = blake3::Hasher::new();
        for name in path.rsplit('/').take(2) {
            hasher.update(name.as_bytes()).update(b"/");
        }
        let hash = hasher.update(content.get().as_bytes()).finalize();
        (checksum == hash.to_string()).then(|| serde_json::from_str(content.get()).ok())?
    };
    // The parser's own message might quote a bid.
    parse().with_context(|| {
        format!(
            "{path} is damaged, edited or another party's; remove it, and make anew what it held"
        )
    })
}

/// A file with its checksum inside.
pub(super) async fn checked<T: DeserializeOwned>(
    folder: &(impl OldFolder + ?Sized),
    path: &str,
) -> Result<Option<T>> {
    let bytes = folder.read(path).await?;
    bytes.map(|it| from_checked(path, &it)).transpose()
}

/// A file with a checked line for each change, the oldest first. Its first line may say how long it is at least.
pub(super) async fn changes(folder: &(impl OldFolder + ?Sized), path: &str) -> Result<Vec<Value>> {
    let Some(bytes) = folder.read(path).await? else {
        return Ok(Vec::new());
    };
    let mut changes = Vec::new();
    let mut length = 0;
    let mut least = 1;
    for line in bytes.split_inclusive(|byte| *byte == b'\n') {
        // A crash leaves an appended line short, or with holes. Nobody was told of it.
        let is_last_appended = length >= least && length + line.len() == bytes.len();
        if is_last_appended && (!line.ends_with(b"\n") || line.contains(&0)) {
            break;
        }
        let change: Value = from_checked(path, line)?;
        match change["least_bytes"].as_str() {
            Some(digits) => least = line.len() + digits.parse::<usize>()?,
            None => changes.push(change),
        }
        length += line.len();
    }
    ensure!(
        length >= least,
        "{path} is damaged: it has lost its end; remove it, and make anew what it held"
    );
    Ok(changes)
}

/// A file with its checksum beside it. `None` if they do not match, since the operators can give it again.
pub(super) async fn archived(
    folder: &(impl OldFolder + ?Sized),
    path: &str,
) -> Result<Option<Value>> {
    let Some(bytes) = folder.read(path).await? else {
        return Ok(None);
    };
    let name = path.rsplit('/').next().unwrap_or_default();
    let checksum = format!("{}  {name}\n", blake3::hash(&bytes));
    let is_intact = folder.read(&format!("{path}.b3")).await? == Some(checksum.into());
    Ok(serde_json::from_slice(&bytes).ok().filter(|_| is_intact))
}

/// References were numbers.
pub(super) fn with_text_reference(mut item: Value) -> Value {
    if let Some(number) = item["reference"].as_u64() {
        item["reference"] = number.to_string().into();
    }
    item
}
