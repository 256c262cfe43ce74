//! The language server, through its protocol.

#![cfg(test)]

mod editing;
mod imports;
