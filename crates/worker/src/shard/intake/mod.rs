//! Taking bids: the sheets, versions and loads of the parties whose home this shard is.

pub mod appeals;
mod backlog;
mod batch_size;
pub mod driver;
pub mod grant_journal;
pub mod grant_recovery;
mod lag;
mod leases;
pub mod loads;
pub mod role;
mod stopwatch;
