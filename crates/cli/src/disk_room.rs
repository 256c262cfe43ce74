//! Holds an operator's `disk_mib` against the disk that a worker really has.
//!
//! The control node admits quotas for `disk_mib`, and a saved bid cannot be dropped to make room. So
//! a disk that is too small must be refused before it has any. A disk that has passed is never
//! refused later for the same `disk_mib`, whatever has filled it since: it may hold saved bids.

use crate::files;
use anyhow::{Context, Result, ensure};
use bulkhead_protocol::operator::Operator;
use std::{collections::BTreeSet, fs, os::unix::fs::MetadataExt, path::Path};

/// In a worker's folder: the file system that has passed, and for how many MiB. Its size cannot
/// stand for that, since one that is part of a pool shrinks as the others grow.
const PASSED_FILE: &str = "disk-passed";

/// One worker's part of a file system, which it shares equally with the siblings that are on it.
struct Part {
    file_system: u64,
    size_bytes: u64,
    free_bytes: u64,
}

impl Part {
    fn of(operator: &Operator, folder: &Path) -> Result<Self> {
        let disk = rustix::fs::statvfs(folder)
            .with_context(|| format!("cannot measure the disk of {}", folder.display()))?;
        let device = |folder: &Path| folder.metadata().ok().map(|it| it.dev());
        // Workers that name the same folder are on different hosts, so only one of them is here.
        let workers = operator.workers.iter();
        let folders = workers.filter_map(|worker| worker.folder.canonicalize().ok());
        let sharers = BTreeSet::from_iter(folders.filter(|it| device(it) == device(folder)));
        let sharers = sharers.len().max(1) as u64;
        Ok(Self {
            file_system: disk.f_fsid,
            size_bytes: disk.f_blocks.saturating_mul(disk.f_frsize) / sharers,
            free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize) / sharers,
        })
    }

    /// `None` if the folder has not passed on this file system.
    fn passed_mib(&self, folder: &Path) -> Option<u64> {
        let text = fs::read_to_string(folder.join(PASSED_FILE)).ok()?;
        let (file_system, mib) = text.trim().split_once(' ')?;
        if file_system.parse() != Ok(self.file_system) {
            return None;
        }
        mib.parse().ok()
    }

    fn require(&self, operator: &Operator, folder: &Path, room_bytes: u64) -> Result<()> {
        let disk_mib = operator.policy.disk_mib;
        ensure!(
            room_bytes >= operator.policy.disk_bytes(),
            "the disk of {} has {} MiB for this worker, and `disk_mib` is {disk_mib}, so admitted bids could fill it; \
             give it a larger disk, or lower `disk_mib` and restart the control node",
            folder.display(),
            room_bytes >> 20,
        );
        let passed = format!("{} {disk_mib}\n", self.file_system);
        // Without the note, the next start only measures the disk again.
        if let Err(error) = files::write_durably(&folder.join(PASSED_FILE), passed) {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }
}

pub fn check_for_a_new_folder(operator: &Operator, folder: &Path) -> Result<()> {
    if !operator.policy.check_disk {
        return Ok(());
    }
    let part = Part::of(operator, folder)?;
    part.require(operator, folder, part.free_bytes)
}

/// Refuses only a `disk_mib` that has been raised, or a folder that has been put on another disk.
pub fn check_at_start(operator: &Operator, folder: &Path) -> Result<()> {
    let policy = &operator.policy;
    let Ok(part) = Part::of(operator, folder) else {
        return Ok(());
    };
    if policy.check_disk {
        match part.passed_mib(folder) {
            Some(passed_mib) if passed_mib >= policy.disk_mib => {}
            // The figure that has passed still starts the worker, so this keeps no saved bid away.
            Some(_) => part.require(operator, folder, part.free_bytes)?,
            // What is free may have gone into the very rounds that the worker has yet to finish.
            None => part.require(operator, folder, part.size_bytes)?,
        }
    }
    if part.free_bytes < policy.disk_bytes() {
        tracing::warn!(
            free_mib = part.free_bytes >> 20,
            disk_mib = policy.disk_mib,
            "the disk has less room than `disk_mib` promises, so a round that is admitted may fill it"
        );
    }
    Ok(())
}
