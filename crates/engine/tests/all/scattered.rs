//! A committee of one whose shares fill all three planes.
//!
//! With `PlaintextBackend`, two planes stay zero, and a gate that mishandles them goes unseen. Here
//! a bit is the XOR of its three planes, which obeys the same linear rules as a real share, and
//! every fresh share is random.

use bulkhead_mpc_core::{Gates, Layer, MpcBackend, Outcome, PlaintextBackend, Shares, WhichCarry};
use bulkhead_primitives::{AuctionId, Digest, Party};
use rand::{Rng, SeedableRng, rngs::StdRng};

pub struct Scattered {
    pub plain: PlaintextBackend,
    /// The length of every call so far, and what each opening revealed.
    pub transcript: Vec<(usize, Vec<u64>)>,
    rng: StdRng,
}

impl Scattered {
    pub fn new(window: u64) -> Self {
        Self {
            plain: PlaintextBackend::new(window),
            transcript: Vec::new(),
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

    fn scatter_bytes(&mut self, mut planes: [&mut [u8]; 3]) {
        for byte in 0..planes[0].len() {
            let [first, second, ..] = self.rng.next_u32().to_le_bytes();
            for (plane, noise) in planes.iter_mut().zip([first ^ second, first, second]) {
                plane[byte] ^= noise;
            }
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

impl MpcBackend for Scattered {
    async fn exchange(&mut self, layer: Layer) -> Outcome {
        let mut plain = Layer {
            gates: Vec::new(),
            reveal: gather(&layer.reveal),
        };
        for Gates { template, inputs } in layer.gates {
            let inputs: Vec<_> = inputs.iter().map(gather).collect();
            self.transcript.push((inputs[0].words(), Vec::new()));
            plain.gates.push(Gates { template, inputs });
        }
        let mut outcome = self.plain.exchange(plain).await;
        if !outcome.revealed.is_empty() {
            self.transcript
                .push((outcome.revealed.len(), outcome.revealed.clone()));
        }
        for output in outcome.outputs.iter_mut().flatten() {
            *output = self.scatter(std::mem::take(output));
        }
        outcome
    }

    fn random(&mut self, name: &Digest, words: usize) -> Shares {
        let bits = self.plain.random(name, words);
        self.scatter(bits)
    }

    fn add_output_pad(&mut self, recipient: Party, auction: AuctionId, mut to: [&mut [u8]; 3]) {
        self.plain
            .add_output_pad(recipient, auction, to.each_mut().map(|plane| &mut **plane));
        self.scatter_bytes(to);
    }

    fn add_carry_pad(&mut self, which: WhichCarry, number: u64, mut to: [&mut [u8]; 3]) {
        self.plain
            .add_carry_pad(which, number, to.each_mut().map(|plane| &mut **plane));
        self.scatter_bytes(to);
    }
}
