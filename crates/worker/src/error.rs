//! The failures that stop a worker.

use bulkhead_host::DiskError;
use bulkhead_protocol::release::LacksProtocol;
use std::io;

/// Why a worker stops. Starting it again is always safe.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {address}")]
    Listen { address: String, source: io::Error },
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Folder(#[from] bulkhead_folder::Error),
    #[error("the control node now belongs to another cluster")]
    OtherCluster,
    #[error(transparent)]
    Protocol(#[from] LacksProtocol),
}
