//! Commitments: a hash of one bid's committed columns, its place and a nonce of its own.
//!
//! The hash travels in plaintext under the bidder's signature, and what it hashes travels
//! encrypted. The operators open that without the bidder, and publish it with the result. Anyone
//! who has the bidder's sheet can then check it, and trusts no operator in doing so.

use crate::{
    Engine, Error,
    bytes::{self, BAD_RESULT, Reader},
    layout::{HASH_BYTES, Part},
};
use bulkhead_language::scalar::Scalar;
use bulkhead_primitives::{AuctionId, Party, Window};

/// What the operators found in the ciphertext of one bid.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Opening<'a> {
    pub input: usize,
    pub sender: Party,
    pub slot: u8,
    /// Whether it matches its commitment. If not, the bid was dropped, and this names its sender.
    pub honest: bool,
    /// The committed columns, and then the nonce.
    pub bytes: &'a [u8],
}

impl<'a> Opening<'a> {
    /// The commitment that this would match. Its place is in it, so it is of no use to copy.
    pub fn hash(&self, window: Window, auction: AuctionId) -> [u8; HASH_BYTES] {
        let mut text = Vec::with_capacity(32 + self.bytes.len());
        text.extend(window.deployment.to_le_bytes());
        text.extend(window.round.to_le_bytes());
        text.extend(auction.to_le_bytes());
        text.extend((self.input as u32).to_le_bytes());
        bytes::put(&mut text, Scalar::Party, self.sender.to_word());
        text.extend([window.stage, self.slot]);
        text.extend(self.bytes);
        blake3::keyed_hash(b"bulkhead: commitment to one bid.", &text).into()
    }

    pub(crate) fn write(&self, to: &mut Vec<u8>) {
        bytes::put(to, Scalar::Party, self.sender.to_word());
        to.extend([self.slot, self.honest.into()]);
        to.extend(self.bytes);
    }

    pub(crate) fn read(from: &mut Reader<'a>, input: usize, length: usize) -> Result<Self, Error> {
        let sender = Party::from_word(from.word(Scalar::Party)?);
        let &[slot, honest @ (0 | 1)] = from.bytes(2)? else {
            return Err(BAD_RESULT);
        };
        Ok(Self {
            input,
            sender,
            slot,
            honest: honest == 1,
            bytes: from.bytes(length)?,
        })
    }
}

impl Engine {
    /// Whether the operators' verdict on an opening is right, given the plaintext part of the bid
    /// itself.
    ///
    /// An `honest` opening that passes is what the bidder committed to, whatever the operators did.
    /// That a dishonest one is really what was encrypted rests on the certificate of its result.
    pub fn check_opening(
        &self,
        window: Window,
        auction: AuctionId,
        opening: &Opening,
        clear: &[u8],
    ) -> bool {
        let Some(layout) = self.layouts.get(opening.input) else {
            return false;
        };
        let Some(commitment) = clear.get(layout.bytes(Part::Clear)..) else {
            return false;
        };
        let matches = commitment == opening.hash(window, auction);
        matches == opening.honest
    }
}
