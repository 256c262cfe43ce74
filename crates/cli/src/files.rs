//! The small files that commands share: keys and configurations, and the folders that hold them.

use anyhow::{Context, Result, bail};
use bulkhead_primitives::SecretKey;
use serde::de::DeserializeOwned;
use std::{
    fs,
    io::Write,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
};
use zeroize::Zeroizing;

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?)
        .with_context(|| format!("cannot understand {}", path.display()))
}

pub fn write(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
}

/// For its owner's eyes only.
pub fn create_private_folder(folder: &Path) -> Result<()> {
    let made = fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder);
    made.with_context(|| format!("cannot create {}", folder.display()))
}

/// Keeps other processes out of a folder for as long as the file is held. Two would garble one
/// journal.
pub fn lock(folder: &Path) -> Result<fs::File> {
    let lock =
        fs::File::open(folder).with_context(|| format!("cannot use {}", folder.display()))?;
    match lock.try_lock() {
        Err(fs::TryLockError::WouldBlock) => bail!("another process is using {}", folder.display()),
        locked => locked
            .map(|()| lock)
            .with_context(|| format!("cannot lock {}", folder.display())),
    }
}

/// A key file is one line of 64 hex digits.
pub fn read_key(path: &Path) -> Result<SecretKey> {
    let text = Zeroizing::new(read_text(path)?);
    let mut seed = Zeroizing::new([0; 32]);
    // The decoder's error would quote a character of the secret, so it is dropped.
    let decoded = hex::decode_to_slice(text.trim(), &mut *seed).ok();
    decoded.with_context(|| {
        format!(
            "{} is not a key file; `bulkhead keygen` makes one",
            path.display()
        )
    })?;
    Ok(SecretKey::from_seed(&seed))
}

/// Makes a new key, in a file that only its owner can read. It never replaces a file.
pub fn create_key(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::generate(&mut rand::rng());
    let write = || {
        let folder = match path.parent() {
            Some(folder) if folder != Path::new("") => folder,
            _ => Path::new("."),
        };
        fs::create_dir_all(folder)?;
        let mut file = fs::File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        writeln!(file, "{}", *Zeroizing::new(hex::encode(key.expose_seed())))?;
        file.sync_all()?;
        fs::File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))?;
    Ok(key)
}

pub fn read_or_create_key(path: &Path) -> Result<SecretKey> {
    if path.exists() {
        read_key(path)
    } else {
        create_key(path)
    }
}
