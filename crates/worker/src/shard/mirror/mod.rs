//! Keeping a copy of all that a shard has promised with a spare worker: rules Z1 to Z4 of
//! `docs/protocol/recovery.md`.
//!
//! A worker on an empty disk needs five peers. With two operators down there are only four, and the
//! shard would wait for its dead worker's disk. A *mirror* takes that disk's place. This is
//! primary-backup replication, with the log as the master that changes the configuration (Vertical
//! Paxos; Lamport, Malkhi and Zhou, 2009).
//!
//! A mirror lives only as long as the spare's process. So it is never synced, and cannot be an old copy.

pub mod owner;
pub mod spare;

use bulkhead_primitives::{Party, Window};
use bulkhead_protocol::versions::Reservation;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// From the owner. It sends the next only once the spare has answered with this one's number.
#[derive(Serialize, Deserialize)]
pub(in crate::shard) struct Batch {
    number: u64,
    updates: Vec<Update<Bytes>>,
}

#[derive(Serialize, Deserialize)]
enum Update<Record> {
    /// The next record of a window's intake.
    Record(Window, Record),
    /// The window is stored.
    Forget(Window),
    Grant(Party, Box<Reservation>),
    /// The mirror now has all that the owner has promised, and will have until the log drops it.
    Whole,
}
