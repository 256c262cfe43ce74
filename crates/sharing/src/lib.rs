//! Secret sharing among 3t + 1 operators, of whom t may cheat. There is no I/O here: only what to compute,
//! what to sign, and what to believe.
//!
//! Bits are shared by Shamir's scheme over GF(8), with polynomials of degree t. In the order of use:
//!
//! | module | what it does |
//! | --- | --- |
//! | `seeds` | shares of pseudorandom bits, with no message |
//! | `pads` | ciphertexts that turn into shares, and back |
//! | [`envelope`] | a party's pad keys, encrypted so that only it can read them |
//! | [`Template`] | the kinds of gate: an AND, and wider ones that also take one exchange |
//! | [`triples`] | the prepared products that a gate consumes, and the gate itself |
//! | `stock` | how those products pass from one window to the next |
//! | [`proof`] | how an operator shows that its part of a block of triples is right |
//! | [`opening`] | revealing bits although some senders lie |
//! | [`folding`] | the same from half the bytes |
//! | `evidence` | signed lies that anyone can check |
//!
//! Two invariants hold throughout. Every share is a pure function of the seeds and of public values, so a
//! retry or a restart sends the same bytes. And every pseudorandom value masks one thing only: `label` lists
//! all uses of a seed, and in simulations [`mask_ledger`] checks each.
//!
//! Seeds and keys have no `Debug` and are zeroed when dropped. Shares have no `Debug`, and are not zeroed.

#[cfg(target_endian = "big")]
compile_error!("bit planes go on the wire as they lie in memory, which is taken to be little-endian");

mod clear;
mod coalition;
pub mod envelope;
mod evidence;
mod excerpt;
mod field;
#[cfg(test)]
mod fixture;
pub mod folding;
mod joint;
mod kernel;
mod label;
mod large;
mod lines;
pub mod mask_ledger;
pub mod opening;
mod pads;
mod prf;
pub mod proof;
mod seeds;
mod shape;
mod shares;
mod stock;
mod template;
#[cfg(test)]
mod tests;
pub mod triples;
mod usage;

pub use clear::InTheClear;
pub use coalition::Coalition;
pub use evidence::Evidence;
pub use joint::{Carry, Gates, Joint, Layer, Outcome};
pub use kernel::Cpu;
pub use large::Large;
pub use pads::{CarryPads, HeldPadKeys, PadBook, PadKeys, PadShares};
pub use seeds::{Holders, RandomBits, Seed, Seeds, WrongSeeds};
pub use shape::{BlockName, CircuitsSerial, GROUP_BITS, GROUP_WORDS, Shape};
pub use shares::{Rows, Shares};
pub use stock::{Positions, StockCursor, StockName};
pub use template::Template;
pub use usage::Usage;
