//! A [witness](crate::witness) as a file in shared memory, which no backup of a disk includes.
//!
//! The file's name depends on the kernel's boot id, so that it would not outlast the boot even on a
//! disk. Its first page names the data folder, which is how files that are of no more use are found.

use crate::backend::WitnessFile;
use rustix::{fs::OFlags, process::geteuid};
use std::{
    ffi::OsStr,
    fs,
    io::{self, Read},
    os::unix::{
        ffi::OsStrExt,
        fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    sync::Once,
    thread,
    time::Duration,
};

const SHARED_MEMORY: &str = "/dev/shm";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const PREFIX: &str = "bulkhead-witness-";
const HEADER_BYTES: usize = 4096;
/// How long a witness is kept after its last use, once its data folder is gone. A folder may only
/// seem to be gone, from another mount namespace or while its disk is not mounted.
const ORPHAN_AGE: Duration = Duration::from_secs(3600);

struct SharedFile {
    path: PathBuf,
    file: fs::File,
}

/// Also gives what the file holds.
pub fn open(name: [u8; 32], data_folder: &Path) -> io::Result<(Box<dyn WitnessFile>, Vec<u8>)> {
    let name = blake3::keyed_hash(&name, &fs::read(BOOT_ID)?);
    let path = Path::new(SHARED_MEMORY).join(format!("{PREFIX}{}", &name.to_hex()[..32]));
    let opened = open_at(&path, data_folder);
    // This process will sync what that file does not see.
    if opened.is_err() {
        fs::remove_file(&path).ok();
    }
    remove_orphans();
    opened
}

/// This reads every witness on the machine, so no start waits for it.
fn remove_orphans() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        let sweep = || remove_unused(|folder, age| age >= ORPHAN_AGE && !folder.exists());
        // Without a thread, it is left to the next process.
        thread::Builder::new().spawn(sweep).ok();
    });
}

fn open_at(path: &Path, data_folder: &Path) -> io::Result<(Box<dyn WitnessFile>, Vec<u8>)> {
    let mut file = open_private(path, true)?;
    super::disk::lock(&file, || false)?;
    let mut header = data_folder.as_os_str().as_bytes().to_vec();
    header.resize(HEADER_BYTES, 0);
    file.write_all_at(&header, 0)?;
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    let slots = content.get(HEADER_BYTES..).unwrap_or_default().to_vec();
    let path = path.into();
    Ok((Box::new(SharedFile { path, file }), slots))
}

/// Anybody can make files in shared memory, so we believe only one that nobody else can have
/// written.
fn open_private(path: &Path, create: bool) -> io::Result<fs::File> {
    let file = fs::File::options()
        .read(true)
        .write(true)
        .create(create)
        .truncate(false)
        .mode(0o600)
        .custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32)
        .open(path)?;
    let metadata = file.metadata()?;
    let is_private = metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o077 == 0;
    if !metadata.is_file() || metadata.nlink() != 1 || !is_private {
        return Err(io::Error::other(format!(
            "{} is not this user's alone",
            path.display()
        )));
    }
    Ok(file)
}

/// Removes the witnesses of the stopped nodes whose data is under this folder, as a reboot would.
pub fn remove_witnesses(under: &Path) {
    if let Ok(under) = std::path::absolute(under) {
        remove_unused(|folder, _| folder.starts_with(&under));
    }
}

/// `is_unwanted` is given a witness's data folder, and the time since it was last written.
fn remove_unused(is_unwanted: impl Fn(&Path, Duration) -> bool) {
    let remove_if_unwanted = |path: &Path| -> io::Result<()> {
        let file = open_private(path, false)?;
        let mut header = Vec::new();
        (&file).take(HEADER_BYTES as u64).read_to_end(&mut header)?;
        let folder = header.split(|byte| *byte == 0).next().unwrap_or_default();
        let age = file.metadata()?.modified()?.elapsed().unwrap_or_default();
        if is_unwanted(Path::new(OsStr::from_bytes(folder)), age) && file.try_lock().is_ok() {
            fs::remove_file(path)?;
        }
        Ok(())
    };
    for entry in fs::read_dir(SHARED_MEMORY).into_iter().flatten().flatten() {
        if entry.file_name().as_bytes().starts_with(PREFIX.as_bytes()) {
            remove_if_unwanted(&entry.path()).ok();
        }
    }
}

impl WitnessFile for SharedFile {
    fn write(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.file
            .write_all_at(bytes, (HEADER_BYTES + offset) as u64)
    }

    fn remove(&self) -> io::Result<()> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::{PermissionsExt, symlink};

    /// How many calls to read this thread has made.
    fn reads() -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        let count = counts.lines().find_map(|it| it.strip_prefix("syscr: "));
        count.unwrap().parse().unwrap()
    }

    #[test]
    fn a_node_that_starts_does_not_wait_to_read_the_witnesses_of_others() {
        let folder = tempfile::tempdir().unwrap();
        let reads_to_open = |number: u64| {
            let name = blake3::hash(format!("{folder:?} {number}").as_bytes());
            let before = reads();
            open(name.into(), folder.path()).unwrap();
            reads() - before
        };
        let most = (0..100).map(reads_to_open).max().unwrap();
        remove_witnesses(folder.path());
        assert!(most < 50, "{most} reads");
    }

    #[test]
    fn a_file_that_another_user_could_have_written_is_no_witness() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        for name in ["private", "open", "linked"] {
            open_private(&path(name), true).unwrap();
        }
        fs::set_permissions(path("open"), fs::Permissions::from_mode(0o620)).unwrap();
        fs::hard_link(path("linked"), path("link")).unwrap();
        symlink(path("private"), path("symlink")).unwrap();

        assert!(open_private(&path("private"), true).is_ok());
        for name in ["open", "link", "symlink"] {
            assert!(open_private(&path(name), true).is_err(), "{name}");
        }
    }
}
