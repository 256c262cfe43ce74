//! Taking a shard over from this operator's earlier processes, and leaving it to a sibling.

pub mod disk_check;
pub mod handover;
pub mod record_handover;
pub mod succession;
