//! The small files that commands share: keys and configurations.

use anyhow::{Context, Result};
use bulkhead_primitives::SecretKey;
use serde::de::DeserializeOwned;
use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, path::Path};
use zeroize::Zeroizing;

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("cannot understand {}", path.display()))
}

/// A key file is one line of 64 hex digits.
pub fn read_key(path: &Path) -> Result<SecretKey> {
    let (text, mut seed) = (Zeroizing::new(read_text(path)?), Zeroizing::new([0; 32]));
    let decoded = hex::decode_to_slice(text.trim(), &mut *seed).ok();
    decoded.with_context(|| format!("{} is not a key file; `bulkhead keygen` makes one", path.display()))?;
    Ok(SecretKey::from_seed(&seed))
}

/// Makes a new key, in a file that only its owner can read. It never replaces a file.
pub fn create_key(path: &Path) -> Result<SecretKey> {
    let key = SecretKey::generate(&mut rand::rng());
    let write = || {
        let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        fs::create_dir_all(folder)?;
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", *Zeroizing::new(hex::encode(key.expose_seed())))?;
        file.sync_all()?;
        fs::File::open(folder)?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))?;
    Ok(key)
}

pub fn read_or_create_key(path: &Path) -> Result<SecretKey> {
    if path.exists() { read_key(path) } else { create_key(path) }
}
