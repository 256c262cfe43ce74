//! Where Bulkhead is made to suffer. Nothing here is part of the product.
//!
//! - [`simulate`] runs the real nodes and clients on one thread, under faults that a seed draws,
//!   and checks every promise.
//! - [`run`] plays a workload on real processes, under faults that the command line names.
//! - [`load`] plays a market from many machines, against a cluster that is running.
//! - [`relay`] carries the packets of real sockets between network namespaces, and loses some.
//! - The first two make an operator cheat by putting one of the [`cheaters`] between its honest
//!   code and its links.

pub mod cheaters;
pub mod day;
pub mod hostile;
pub mod intercept;
pub mod load;
pub mod relay;
pub mod run;
pub mod simulate;
