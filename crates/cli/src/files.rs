//! The small files that commands share: keys and configurations, and the folders that hold them.

use anyhow::{Context, Result, bail, ensure};
use bulkhead_primitives::SecretKey;
use serde::de::DeserializeOwned;
use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

/// In a folder with this mode, a user can move or remove only what is its own.
const STICKY: u32 = 0o1000;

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

/// A crash leaves the old contents or the new, and once this returns, the new.
pub fn write_durably(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let write = || {
        let draft = path.with_added_extension("new");
        let mut file = fs::File::create(&draft)?;
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        sync_folder(folder_of(path))
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// For its owner's eyes only.
pub fn create_private_folder(folder: &Path) -> Result<()> {
    create_folders(folder, 0o700).with_context(|| format!("cannot create {}", folder.display()))
}

/// Shuts other users out of a folder, and fails if it is theirs, if they have put anything into it,
/// or if they could put another in its place.
pub fn make_private(folder: &Path) -> Result<()> {
    let shown = folder.display();
    let me = rustix::process::geteuid().as_raw();
    let metadata = fs::metadata(folder).with_context(|| format!("cannot use {shown}"))?;
    ensure!(
        metadata.uid() == me && metadata.mode() & STICKY == 0,
        "{shown} is another user's, or is shared; use a folder of your own"
    );
    let weak = first_open_to_others(&std::path::absolute(folder)?, me);
    if let Some(weak) = weak.with_context(|| format!("cannot follow the path to {shown}"))? {
        bail!(
            "another user could replace {shown}, since {} is not yours alone to change; \
             use `chmod go-w` on that, or move the folder",
            weak.display()
        );
    }
    if metadata.mode() & 0o077 != 0 {
        fs::set_permissions(folder, fs::Permissions::from_mode(0o700))
            .with_context(|| format!("cannot shut other users out of {shown}"))?;
    }
    // Only now, when they can add no more.
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {shown}"))? {
        let entry = entry?;
        // A process that is using the folder may have removed it since.
        let Ok(metadata) = entry.metadata() else {
            continue;
        };
        ensure!(
            metadata.uid() == me || metadata.uid() == 0,
            "another user has made {}; use a folder of your own",
            entry.path().display()
        );
    }
    Ok(())
}

/// A folder or link on the way to `path` by which a user other than root and `me` could lead it
/// elsewhere. The path must be absolute and exist, so its links come to an end.
fn first_open_to_others(path: &Path, me: u32) -> io::Result<Option<PathBuf>> {
    let mut reached = PathBuf::new();
    for component in path.components() {
        if !reached.as_os_str().is_empty() && can_others_move_entries(&fs::metadata(&reached)?, me)
        {
            return Ok(Some(reached));
        }
        let next = reached.join(component);
        let metadata = fs::symlink_metadata(&next)?;
        if metadata.uid() != me && metadata.uid() != 0 {
            return Ok(Some(next));
        }
        if metadata.is_symlink() {
            let target = reached.join(fs::read_link(&next)?);
            if let Some(weak) = first_open_to_others(&target, me)? {
                return Ok(Some(weak));
            }
        }
        reached = next;
    }
    Ok(None)
}

fn can_others_move_entries(folder: &fs::Metadata, me: u32) -> bool {
    // Many systems give each user a group of its own, with the user's number, and let it write.
    let is_own_group = folder.gid() == me && rustix::process::getegid().as_raw() == me;
    let others_write = if is_own_group { 0o002 } else { 0o022 };
    folder.mode() & others_write != 0 && folder.mode() & STICKY == 0
}

/// What is synced in a folder is lost with it, unless its name is synced too, and so on upwards.
fn create_folders(folder: &Path, mode: u32) -> io::Result<()> {
    let mut missing = Vec::new();
    for ancestor in folder.ancestors() {
        if ancestor != Path::new("") && !ancestor.exists() {
            missing.push(ancestor);
        }
    }
    let mut builder = fs::DirBuilder::new();
    builder.recursive(true).mode(mode).create(folder)?;
    for made in missing {
        sync_folder(folder_of(made))?;
    }
    Ok(())
}

fn folder_of(path: &Path) -> &Path {
    match path.parent() {
        Some(folder) if folder != Path::new("") => folder,
        _ => Path::new("."),
    }
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

pub fn remove_durably(file: &Path) -> Result<()> {
    let Some(folder) = file.parent().filter(|_| file.exists()) else {
        return Ok(());
    };
    fs::remove_file(file)
        .and_then(|()| fs::File::open(folder)?.sync_all())
        .with_context(|| format!("cannot remove {}", file.display()))
}

/// Keeps other processes out of a folder for as long as the file is held. Two would garble one
/// journal.
pub fn lock(folder: &Path) -> Result<fs::File> {
    try_lock(folder)?.ok_or_else(|| in_use(folder))
}

/// `None` if another process has it.
pub fn try_lock(folder: &Path) -> Result<Option<fs::File>> {
    let lock =
        fs::File::open(folder).with_context(|| format!("cannot use {}", folder.display()))?;
    match lock.try_lock() {
        Err(fs::TryLockError::WouldBlock) => Ok(None),
        locked => locked
            .map(|()| Some(lock))
            .with_context(|| format!("cannot lock {}", folder.display())),
    }
}

pub fn in_use(folder: &Path) -> anyhow::Error {
    anyhow::anyhow!("another process is using {}", folder.display())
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
        let folder = folder_of(path);
        create_folders(folder, 0o777)?;
        let mut file = fs::File::options()
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        writeln!(file, "{}", *Zeroizing::new(hex::encode(key.expose_seed())))?;
        file.sync_all()?;
        sync_folder(folder)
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
