//! The hash of the circuits.

#![cfg(test)]

mod released;
mod source_hash;
