//! A committee of one whose shares fill all three planes.
//!
//! With `InTheClear`, two planes stay zero, and a gate that mishandles them goes unseen. Here a bit is the XOR of
//! its three planes, which obeys the same linear rules as a real share, and every fresh share is random.

use bulkhead_primitives::{AuctionId, Digest, Party};
use bulkhead_sharing::{Carry, InTheClear, Joint, Rows, Shares};
use rand::{Rng, SeedableRng, rngs::StdRng};

pub struct Scattered {
    pub plain: InTheClear,
    /// The length of every call so far, and what each opening revealed.
    pub transcript: Vec<(usize, Vec<u64>)>,
    /// Of every operand of every AND so far, in its place.
    pub fingerprint: Digest,
    rng: StdRng,
}

impl Scattered {
    pub fn new(window: u64) -> Self {
        Self {
            plain: InTheClear::new(window),
            transcript: Vec::new(),
            fingerprint: Digest::ZERO,
            rng: StdRng::seed_from_u64(window),
        }
    }

    pub fn unmask(&self, recipient: Party, auction: AuctionId, bytes: &mut [u8]) {
        self.plain.open_output(recipient, auction, bytes);
    }

    fn scatter(&mut self, mut shares: Shares) -> Shares {
        for word in 0..shares.words() {
            let (first, second) = (self.rng.next_u64(), self.rng.next_u64());
            shares
                .planes
                .iter_mut()
                .zip([first ^ second, first, second])
                .for_each(|(plane, noise)| plane[word] ^= noise);
        }
        shares
    }

    fn scatter_tail(&mut self, rows: &mut Rows, bytes: usize) {
        for byte in rows.bytes() - bytes..rows.bytes() {
            let [first, second, ..] = self.rng.next_u32().to_le_bytes();
            rows.planes
                .iter_mut()
                .zip([first ^ second, first, second])
                .for_each(|(plane, noise)| plane[byte] ^= noise);
        }
    }
}

fn gather(shares: &Shares) -> Shares {
    Shares::public(
        (0..shares.words())
            .map(|word| shares.planes.iter().fold(0, |sum, plane| sum ^ plane[word]))
            .collect(),
    )
}

impl Joint for Scattered {
    async fn and(&mut self, x: Shares, y: &Shares) -> Shares {
        self.transcript.push((x.words(), Vec::new()));
        let (x, y) = (gather(&x), gather(y));
        self.fingerprint = Digest::of("layer", &(self.fingerprint, &x.planes[0], &y.planes[0]));
        let product = self.plain.and(x, &y).await;
        self.scatter(product)
    }

    async fn open(&mut self, x: &Shares) -> Vec<u64> {
        let opened = self.plain.open(&gather(x)).await;
        self.transcript.push((x.words(), opened.clone()));
        opened
    }

    fn random(&mut self, words: usize) -> Shares {
        let bits = self.plain.random(words);
        self.scatter(bits)
    }

    fn output_pad(&mut self, recipient: Party, auction: AuctionId, bytes: usize, to: &mut Rows) {
        self.plain.output_pad(recipient, auction, bytes, to);
        self.scatter_tail(to, bytes);
    }

    fn carry_pad(&mut self, which: Carry, number: u64, bytes: usize, to: &mut Rows) {
        self.plain.carry_pad(which, number, bytes, to);
        self.scatter_tail(to, bytes);
    }
}
