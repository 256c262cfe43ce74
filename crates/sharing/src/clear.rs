use crate::{Carry, Joint, Rows, Shares};
use bulkhead_primitives::{AuctionId, Party, codec};
use serde::Serialize;

/// A committee of one, which hides nothing: plane 0 of a share is the bit itself. For tests and for counting.
#[derive(Debug, Clone, Default)]
pub struct InTheClear {
    /// How many windows came before this one. Pads and random bits follow from it.
    pub window: u64,
    /// ANDs so far, in whole words of 64.
    pub ands: u64,
    pub opened_bits: u64,
    /// Calls so far that would have waited for the network.
    pub exchanges: u64,
    draws: u64,
}

impl InTheClear {
    pub fn new(window: u64) -> Self {
        Self { window, ..Self::default() }
    }

    /// Takes a recipient's pad off its private output.
    pub fn open_output(&self, recipient: Party, auction: AuctionId, bytes: &mut [u8]) {
        let mut pad = vec![0; bytes.len()];
        fill(&("output", self.window, recipient, auction), &mut pad);
        bytes.iter_mut().zip(pad).for_each(|(byte, pad)| *byte ^= pad);
    }
}

fn fill(label: &impl Serialize, bytes: &mut [u8]) {
    blake3::Hasher::new().update(&codec::encode(label)).finalize_xof().fill(bytes);
}

impl Joint for InTheClear {
    async fn and(&mut self, x: Shares, y: &Shares) -> Shares {
        assert_eq!(x.words(), y.words(), "the two sides of a layer have the same length");
        self.ands += 64 * x.words() as u64;
        self.exchanges += 1;
        Shares::public(x.planes[0].iter().zip(&y.planes[0]).map(|(x, y)| x & y).collect())
    }

    async fn open(&mut self, x: &Shares) -> Vec<u64> {
        self.opened_bits += 64 * x.words() as u64;
        self.exchanges += 1;
        x.planes[0].clone()
    }

    fn random(&mut self, words: usize) -> Shares {
        let mut bits = vec![0u64; words];
        fill(&("random", self.window, self.draws), bytemuck::cast_slice_mut(&mut bits));
        self.draws += 1;
        Shares::public(bits)
    }

    fn output_pad(&mut self, recipient: Party, auction: AuctionId, bytes: usize, to: &mut Rows) {
        self.open_output(recipient, auction, to.grow(bytes)[0]);
    }

    fn carry_pad(&mut self, which: Carry, number: u64, bytes: usize, to: &mut Rows) {
        let reader = self.window + u64::from(which == Carry::Write);
        fill(&("carry", reader, number), to.grow(bytes)[0]);
    }
}
