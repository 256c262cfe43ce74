//! This crate has no code. Its manifest pins every library that the hash of the circuits names, so
//! that a build which ignores `Cargo.lock`, as `cargo install` does, takes the same versions.
//!
//! `make golden` writes those pins from `Cargo.lock`.
