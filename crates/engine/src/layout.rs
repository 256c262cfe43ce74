//! Where each column of a bid lies in its bytes.
//!
//! ```text
//! plaintext part    the plaintext columns, then the commitment's hash
//! ciphertext        the shared columns, then the committed columns and their nonce
//! ```
//!
//! A scalar takes whole bytes, least significant first. Its spare bits are ignored, so every string
//! of the right length is a bid.

use crate::bytes::width;
use bulkhead_compiler::{Compiled, Mechanism};
use bulkhead_language::{ir::Op, scalar::Scalar};

pub const HASH_BYTES: usize = 32;
pub const NONCE_BYTES: usize = 32;

/// The lengths of the two parts of every bid for one input.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Sizes {
    pub plaintext_bytes: usize,
    pub ciphertext_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Clear,
    Shared,
    Committed,
}

#[derive(Clone, Copy)]
pub struct Field {
    pub scalar: Scalar,
    /// How many bits of a shared column are read: all, except in a [`Narrowed`](crate::Narrowed).
    pub bits: u32,
    pub part: Part,
    /// In bytes, among the columns of its part.
    pub offset: usize,
}

#[derive(Clone, Default)]
pub struct Layout {
    /// One for each yield of the sender's program.
    pub fields: Vec<Field>,
}

impl Layout {
    pub fn of(compiled: &Compiled, input: usize) -> Self {
        let is_ours = |op: &Op| matches!(op, Op::Input { input: other, .. } if *other == input);
        let statement = compiled
            .program
            .stages
            .iter()
            .flatten()
            .find(|statement| is_ours(&statement.op));
        let mut layout = Self::default();
        let Some(statement) = statement else {
            return layout;
        };
        // The first two results say who gave the bid, and in which slot or whether at all. The
        // bid's bytes do not hold those.
        for &column in statement.results.iter().skip(2) {
            let part = match compiled.mechanism(column) {
                Mechanism::Signed | Mechanism::Replicated => Part::Clear,
                Mechanism::Shared | Mechanism::Local => Part::Shared,
                Mechanism::Commitment => Part::Committed,
            };
            let scalar = compiled.program[column].ty.scalar;
            layout.fields.push(Field {
                scalar,
                bits: scalar.bits(),
                part,
                offset: layout.bytes(part),
            });
        }
        layout
    }

    /// Of the columns of one part.
    pub fn bytes(&self, part: Part) -> usize {
        let last = self.fields.iter().rfind(|field| field.part == part);
        last.map_or(0, |field| field.offset + width(field.scalar))
    }

    /// Of the committed columns with their nonce; zero if there are none.
    pub fn opening_bytes(&self) -> usize {
        match self.bytes(Part::Committed) {
            0 => 0,
            columns => columns + NONCE_BYTES,
        }
    }

    pub fn sizes(&self) -> Sizes {
        let has_commitment = self.opening_bytes() > 0;
        let hash_bytes = if has_commitment { HASH_BYTES } else { 0 };
        Sizes {
            plaintext_bytes: self.bytes(Part::Clear) + hash_bytes,
            ciphertext_bytes: self.bytes(Part::Shared) + self.opening_bytes(),
        }
    }
}
