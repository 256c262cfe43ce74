//! Taking bids: the sheets, versions and postings of the parties whose home this shard is.

pub mod appeals;
pub mod backlog;
pub mod driver;
pub mod grant_journal;
pub mod grant_recovery;
mod new_shards;
pub mod postings;
pub mod role;
mod stopwatch;
