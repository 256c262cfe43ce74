//! Whole rounds in the simulator, with real control nodes and clients, while things happen to the
//! workers.
//!
//! Every trial checks that the clients' results are the central program's on the saved bids, and
//! that the record passes its audit.

#![allow(clippy::unwrap_used)]

mod carry_links;
mod disks;
mod gateway;
mod interval;
mod memory;
mod new_shards;
mod panics;
mod readiness;
mod recovery;
mod rescue;
mod sweep;
mod trial;
