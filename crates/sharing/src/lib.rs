//! Secret sharing among the operators, with no I/O.

mod clear;
mod field;
mod joint;
mod label;
mod pads;
mod prf;
mod seeds;
mod shares;

pub use clear::InTheClear;
pub use joint::{Carry, Joint};
pub use pads::{CarryPads, HeldPadKeys, PadBook, PadKeys, PadShares};
pub use seeds::{Holders, Seed, Seeds, WrongSeeds};
pub use shares::{Rows, Shares};
