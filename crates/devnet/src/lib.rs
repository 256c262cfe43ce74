//! Puts a cluster to work, and says what came of it.
//!
//! - [`play`] deploys a program and plays a workload through real clients. It needs nothing but a
//!   [`Host`](bulkhead_host::Host), so it runs in the simulator too.
//! - [`local`] is a cluster of real processes on this machine.
//! - [`run`] puts the two together, and writes the [`history`], the [`report`], and the public
//!   record, which [`bulkhead_audit`] checks.
//! - [`departures`] tells a sheet that the operators refused from one that left its client too late.
//! - [`staffing`] says how many processes a run needs to stay within the limit on open files.

pub mod departures;
pub mod history;
pub mod local;
pub mod play;
mod progress;
pub mod report;
pub mod run;
pub mod staffing;
