//! Taking bids: the sheets, versions and loads of the parties whose home this shard is.

pub mod appeals;
mod backlog;
mod batch_size;
pub mod driver;
pub mod grant_journal;
pub mod grant_recovery;
pub mod grantor;
mod lag;
pub mod leases;
pub mod loads;
pub mod queues;
pub mod role;
mod stopwatch;
