//! One operator's own configuration file, which its control node and its workers all read.
//!
//! Nothing in it has to match any other operator's. Paths are relative to the file.

use bulkhead_primitives::PublicKey;
use serde::{Deserialize, Serialize};
use std::{
    num::NonZeroU64,
    path::{Path, PathBuf},
};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// The identity key's file. It is the one thing to back up.
    pub key: PathBuf,
    /// The [`Cluster`](crate::genesis::Cluster) file.
    pub cluster: PathBuf,
    /// The key with which this operator's administrator approves motions.
    pub admin: PublicKey,
    #[serde(default)]
    pub policy: Policy,
    pub control: Process,
    pub workers: Vec<Process>,
    // With it a node's disk stops growing, and a new disk fetches only the latest rounds. It is
    // off unless a place is given, since only the operator knows of one that outlasts its disks.
    // Turn it on in production (journal 906).
    pub cold_store: Option<ColdStore>,
}

/// Where the operator's nodes move old records, blocks and heads to. It has either a folder or a bucket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ColdStore {
    /// How many rounds stay on a node's disk, besides the last four.
    pub keep_rounds: u64,
    /// All that is stored is read once in so many days, to find what has been lost.
    #[serde(default = "default_scrub_days")]
    pub scrub_days: u32,
    pub folder: Option<PathBuf>,
    pub s3: Option<Bucket>,
}

fn default_scrub_days() -> u32 {
    90
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    /// Such as `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    /// A file with `access_key_id` and `secret_access_key`.
    pub credentials: PathBuf,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Process {
    /// Where others reach it, as `host:port`.
    pub address: String,
    /// What it binds, if that is not `address`.
    pub listen: Option<String>,
    /// Where it keeps its data.
    pub folder: PathBuf,
    /// Where it serves `/metrics`, `/health` and `/ready` over plain HTTP, if anywhere.
    // It lets a supervisor see whether the node is ready, and how it is doing. Neither gain nor
    // cost was measured. It is off unless an address is given, since whoever reaches that port can
    // read it. Turn it on in production, on a private address (journals 206 and 395).
    pub monitor: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// It has no effect, and is read only because earlier releases wrote it into every file.
    // It let a rebooted node trust its disk after `grace_ms`, which could lose a saved bid or fork
    // the log. There is no reason to turn it on (journal 1408).
    #[serde(skip_serializing)]
    pub grace: bool,
    /// How long a restarted control node waits to be named, before it goes on in another way.
    pub grace_ms: u64,
    /// Makes no triples before the close.
    // It saves the work and memory of preparing: 90 CPU-ms for each operator and 50M ANDs, or 320
    // to 450 with two dead. The memory was not measured. It is off because that work then follows
    // the close: about 300 CPU-ms there instead of 230. Turn it on to measure or test a round whose
    // triples have run out (journal 33).
    pub cold: bool,
    /// How long the log's leader may take, on top of the round trips that are measured.
    pub leader_slack_ms: u64,
    /// How often control nodes compare notes.
    pub pulse_ms: u64,
    /// How long a worker may be silent before its shards go to its siblings.
    pub worker_lost_ms: u64,
    /// How many workers are given no shard, and stand by to take that of a sibling which is lost.
    // With one, a worker's machine may be lost while two other operators are down, and a move slows no
    // clearing. It is off because it takes a worker of its own, and each receipt then waits for a round
    // trip to it. Turn it on where workers have machines of their own, on one network (journal 970).
    pub spares: usize,
    /// How old seeds may get before this operator calls for new ones.
    pub epoch_s: u64,
    /// How long old seeds outlive their last use.
    pub old_seeds_s: u64,
    /// After how many rounds, of all deployments together, this operator calls for a checkpoint.
    pub checkpoint_rounds: NonZeroU64,
    /// The memory that a worker has. The operator approves no capacity that needs more.
    pub memory_mib: u64,
    /// The disk that a worker has for unfinished rounds, besides the records that it keeps for good.
    /// The operator approves no capacity that needs more.
    pub disk_mib: u64,
    /// Whether a worker needs a disk that really has `disk_mib`. Only a trial should do without.
    pub check_disk: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            grace: false,
            grace_ms: 5_000,
            cold: false,
            leader_slack_ms: 12,
            pulse_ms: 200,
            worker_lost_ms: 10_000,
            spares: 0,
            epoch_s: 24 * 60 * 60,
            old_seeds_s: 60 * 60,
            checkpoint_rounds: const { NonZeroU64::new(32).unwrap() },
            memory_mib: 8 << 10,
            disk_mib: 4 << 20,
            check_disk: true,
        }
    }
}

impl Policy {
    pub fn memory_bytes(&self) -> u64 {
        self.memory_mib.saturating_mul(1 << 20)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_mib.saturating_mul(1 << 20)
    }
}

impl Process {
    pub fn listen(&self) -> &str {
        self.listen.as_deref().unwrap_or(&self.address)
    }
}

impl Operator {
    /// Resolves every path, given that of the file that this was read from.
    pub fn read_from(mut self, file: &Path) -> Self {
        let folders = self
            .workers
            .iter_mut()
            .chain([&mut self.control])
            .map(|process| &mut process.folder);
        let mut cold = Vec::new();
        if let Some(store) = &mut self.cold_store {
            cold.extend(&mut store.folder);
            cold.extend(store.s3.as_mut().map(|it| &mut it.credentials));
        }
        for path in folders
            .chain(cold)
            .chain([&mut self.key, &mut self.cluster])
        {
            *path = file.parent().unwrap_or(file).join(&path);
        }
        self
    }
}
