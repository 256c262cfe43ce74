//! Taking bids: the sheets, versions and postings of the parties whose home this shard is.

pub mod appeals;
mod backlog;
pub mod driver;
pub mod grant_journal;
pub mod grant_recovery;
mod leases;
mod new_shards;
pub mod postings;
pub mod role;
mod stopwatch;
