use crate::{GROUP_BITS, Gates, Layer, MpcBackend, Outcome, Shares, Template, Usage, WhichCarry};
use bulkhead_primitives::{AuctionId, Digest, Party, codec};
use serde::Serialize;

/// A committee of one, which hides nothing: plane 0 of a share is the bit itself. For tests and for
/// counting.
#[derive(Debug, Clone, Default)]
pub struct PlaintextBackend {
    /// How many windows came before this one. Pads and random bits follow from it.
    pub window: u64,
    /// Triples so far, counting whole words of 64 gates. An AND takes one.
    pub ands: u64,
    /// The gates' masked inputs, and the bits that were revealed.
    pub opened_bits: u64,
    /// The same as it is sent, with the last group of each kind filled up.
    pub opened_bits_in_whole_groups: u64,
    pub usage: Usage,
    /// Calls so far that would have waited for the network.
    pub exchanges: u64,
}

impl PlaintextBackend {
    pub fn new(window: u64) -> Self {
        Self {
            window,
            ..Self::default()
        }
    }

    /// Takes a recipient's pad off its private output.
    pub fn open_output(&self, recipient: Party, auction: AuctionId, bytes: &mut [u8]) {
        add_pad(&("output", self.window, recipient, auction), bytes);
    }
}

fn add_pad(label: &impl Serialize, bytes: &mut [u8]) {
    let mut pad = vec![0; bytes.len()];
    fill(label, &mut pad);
    for (byte, pad) in bytes.iter_mut().zip(pad) {
        *byte ^= pad;
    }
}

fn fill(label: &impl Serialize, bytes: &mut [u8]) {
    blake3::Hasher::new()
        .update(&codec::encode(label))
        .finalize_xof()
        .fill(bytes);
}

fn evaluate(gates: &Gates) -> Vec<Shares> {
    let mut outputs = vec![Shares::zero(gates.words()); gates.template.outputs()];
    let mut inputs = [0; Template::INPUTS_MAX];
    for word in 0..gates.words() {
        for (input, shares) in inputs.iter_mut().zip(&gates.inputs) {
            *input = shares.planes[0][word];
        }
        for (output, bits) in outputs.iter_mut().zip(gates.template.evaluate(&inputs)) {
            output.planes[0][word] = bits;
        }
    }
    outputs
}

impl MpcBackend for PlaintextBackend {
    async fn exchange(&mut self, layer: Layer) -> Outcome {
        self.exchanges += 1;
        self.usage.add_layer(&layer);
        self.opened_bits += 64 * layer.reveal.words() as u64;
        self.opened_bits_in_whole_groups += (GROUP_BITS * layer.reveal.groups()) as u64;
        for gates in &layer.gates {
            assert_eq!(gates.inputs.len(), gates.template.inputs());
            assert!(
                gates
                    .inputs
                    .iter()
                    .all(|input| input.words() == gates.words())
            );
            self.ands += (64 * gates.words() * gates.template.products()) as u64;
            self.opened_bits += (64 * gates.words() * gates.template.inputs()) as u64;
            self.opened_bits_in_whole_groups +=
                (GROUP_BITS * gates.groups() * gates.template.inputs()) as u64;
        }
        let [revealed, ..] = layer.reveal.planes;
        Outcome {
            outputs: layer.gates.iter().map(evaluate).collect(),
            revealed,
        }
    }

    fn random(&mut self, name: &Digest, words: usize) -> Shares {
        let mut bits = vec![0u64; words];
        fill(
            &("random", self.window, name),
            bytemuck::cast_slice_mut(&mut bits),
        );
        Shares::public(bits)
    }

    fn add_output_pad(&mut self, recipient: Party, auction: AuctionId, to: [&mut [u8]; 3]) {
        self.open_output(recipient, auction, to[0]);
    }

    fn add_carry_pad(&mut self, which: WhichCarry, number: u64, to: [&mut [u8]; 3]) {
        let reader = self.window + u64::from(which == WhichCarry::Write);
        add_pad(&("carry", reader, number), to[0]);
    }
}
