//! Boolean circuits whose wires are whole vectors of bits, built lazily and run over
//! [`MpcBackend`].
//!
//! A [`Wire`] has one *lane* for each auction, bid or comparison that is in flight, so a circuit's
//! size follows the program and not the number of bids. Gates act on all lanes at once, and a
//! [`Route`] moves bits between lanes. Only a product of shared wires costs a message: an AND, or
//! where the network is slow, a [wide gate](bulkhead_mpc_core::Template) that does the work of
//! several layers of them.
//!
//! Building a gate computes nothing secret. Constants fold, public wires are computed at once,
//! equal gates are shared, and a gate that nobody holds any more is gone. When a value is needed,
//! [`Circuit::open`] or [`Circuit::evaluate`] runs what is still held, one exchange for each layer
//! of products.
//!
//! **Invariant.** Which AND lands on which bit of which call to [`MpcBackend`] follows from the
//! calls made here and from public bits alone: never from a share, the processor, an address or a
//! hash table's order.
//!
//! [`MpcBackend`]: bulkhead_mpc_core::MpcBackend

mod circuit;
mod cost_model;
mod gadgets;
mod gate;
mod kernels;
mod layer;
mod route;
mod rows;
mod schedule;
mod version;
mod wire;

pub use circuit::{Circuit, CircuitCounts};
pub use cost_model::{Cost, CostModel};
pub use gadgets::{Number, constant, resize, significant_bits};
pub use route::Route;
pub use rows::{public_values, share_values};
pub use schedule::{EXCHANGE_BITS, PENDING_ANDS, PENDING_GATES};
pub use version::Version;
pub use wire::Wire;
