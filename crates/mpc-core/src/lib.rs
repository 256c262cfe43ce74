//! The algebra of secure multi-party computation (MPC) among 3t + 1 operators, of whom t may be
//! Byzantine (actively malicious). There is no I/O here: only what to compute, what to sign, and
//! what to believe.
//!
//! Bits are shared by Shamir's scheme over GF(8), with polynomials of degree t. In the order of
//! use:
//!
//! | module | what it does |
//! | --- | --- |
//! | `prss` | pseudorandom secret sharing (PRSS): shares of random bits, with no message |
//! | `pads` | ciphertexts that turn into shares, and back |
//! | [`output_keys`] | the keys to a party's private outputs, which its identity key gives it for good |
//! | [`Template`] | the kinds of gate: an AND, and wider ones that also take one exchange |
//! | [`triples`] | the Beaver triples that a gate consumes, and the gate itself |
//! | `stock` | how those products pass from one window to the next |
//! | [`proof`] | a distributed zero-knowledge proof that an operator's products are right |
//! | [`opening`] | robust reconstruction: revealing bits although some senders lie |
//! | [`folding`] | the same from half the bytes |
//! | `evidence` | signed lies that anyone can check |
//!
//! Two invariants hold throughout. Every share is a pure function of the seeds and of public
//! values, so a retry or a restart sends the same bytes. And every pseudorandom value masks one
//! thing only: `prf_domain` lists all uses of a seed, and in simulations [`mask_ledger`] checks
//! each.
//!
//! Seeds and keys have no `Debug` and are zeroed when dropped. Shares have no `Debug`, and are not
//! zeroed.

#[cfg(target_endian = "big")]
compile_error!(
    "bit planes go on the wire as they lie in memory, which is taken to be little-endian"
);

mod backend;
mod bit_sliced;
#[cfg(feature = "testing")]
mod coalition;
mod evidence;
#[cfg(test)]
mod fixture;
pub mod folding;
mod gf2p126;
mod gf8;
#[cfg(test)]
mod golden;
mod kernel;
pub mod mask_ledger;
pub mod opening;
pub mod output_keys;
mod pad_parts;
mod pads;
mod plaintext;
mod prf;
mod prf_domain;
pub mod proof;
mod prss;
mod range_proof;
mod shares;
mod stock;
mod template;
#[cfg(test)]
mod tests;
mod triple_layout;
pub mod triples;
mod usage;

pub use backend::{Gates, Layer, MpcBackend, Outcome, WhichCarry};
#[cfg(feature = "testing")]
pub use coalition::Coalition;
pub use evidence::Evidence;
pub use gf2p126::Gf2p126;
pub use kernel::Cpu;
pub use pad_parts::{OutputPads, PadPart};
pub use pads::{
    CarryPads, HeldPadKeys, PadCache, PadKeyHashes, PadKeys, PadOwner, PadShares, PadStart,
    RestingName,
};
pub use plaintext::PlaintextBackend;
pub use prss::{Holders, RandomBits, Seed, Seeds, WrongSeeds};
pub use shares::{Rows, Shares};
pub use stock::{Positions, StockCursor, StockName};
pub use template::Template;
pub use triple_layout::{BlockName, CircuitsSerial, GROUP_BITS, GROUP_WORDS, TripleLayout};
pub use usage::Usage;
