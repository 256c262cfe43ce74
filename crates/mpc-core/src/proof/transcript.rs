//! What prover and verifier must derive alike: the order of the steps, their masks and their
//! challenges.

use crate::{
    BlockName, Gf2p126, TripleLayout,
    gf8::Gf8,
    kernel::{Ciphers, LANES, add_scaled},
    prf::Draw,
    prf_domain::PrfDomain,
    triples::Block,
};
use bulkhead_primitives::{Digest, OperatorId, codec};

/// The product of two polynomials of degree 7 has 15 coefficients, and the middle one is the claim.
pub const BYTE_COEFFICIENTS: usize = 14;
/// After the bytes are folded, an index's binary digits are, from the lowest: its lane, its line,
/// its group.
pub const LANE_DIGITS: usize = LANES.ilog2() as usize;
/// A group has three lines, and a fourth of zeros is imagined.
pub const LINE_DIGITS: usize = 2;

fn halvings(shape: TripleLayout) -> usize {
    LANE_DIGITS + LINE_DIGITS + shape.block_doublings()
}

/// How many masked coefficients a proof has.
pub fn length(shape: TripleLayout) -> usize {
    BYTE_COEFFICIENTS + 2 * halvings(shape) + 2
}

/// Challenges that depend on all that the prover has said, its products first (the Fiat-Shamir
/// transform). A prover that knew a challenge beforehand could make a false claim come true at it.
pub struct Transcript([u8; 32]);

/// The random weight of an equation: a power for its bit, times a factor for each set digit of its
/// place.
pub struct Equations {
    pub bits: [Gf2p126; 8],
    /// For the digits of the lane and of the group. The three lines of a group share one equation.
    pub digits: Vec<[Gf2p126; 2]>,
}

impl Transcript {
    pub fn begin(block: &BlockName, prover: OperatorId, products: &Digest) -> (Self, Equations) {
        let mut transcript = Self(Digest::of("proof transcript", &(block, prover, products)).0);
        let bits = transcript.challenge(&[]).powers();
        let digits = (LINE_DIGITS..halvings(block.shape))
            .map(|_| [Gf2p126::ONE, transcript.challenge(&[])])
            .collect();
        (transcript, Equations { bits, digits })
    }

    pub fn challenge(&mut self, said: &[Gf2p126]) -> Gf2p126 {
        self.0 = blake3::keyed_hash(&self.0, &codec::encode(said)).into();
        bytemuck::cast::<_, [Gf2p126; 2]>(self.0)[0]
    }
}

/// The masks of one proof, or a verifier's shares of them. Each is a whole element of the large
/// field.
pub struct Masks {
    pub steps: Vec<Gf2p126>,
    pub ends: [Gf2p126; 2],
}

impl Masks {
    /// A mask is the sum of one value from each of the prover's seeds; `weights` go with our own
    /// seeds.
    pub fn new(
        block: &Block,
        prover: OperatorId,
        weights: impl Iterator<Item = Gf8> + Clone,
    ) -> Self {
        const STEP: usize = Ciphers::STEP as usize;
        let streams = block.seeds.streams(&PrfDomain::ProofMasks {
            block: block.name,
            prover,
        });
        let length = length(block.name.shape);
        // Two more are drawn than there are coefficients, to blind the ends.
        let mut steps = vec![Gf2p126::ZERO; (length + 2).next_multiple_of(STEP)];
        let mut draw = Draw::EMPTY;
        for (group, sums) in steps.chunks_mut(STEP).enumerate() {
            streams.draw(0, group, &mut draw);
            for (&lines, weight) in draw.0.iter().zip(weights.clone()) {
                let values: [Gf2p126; STEP] = bytemuck::cast(lines);
                add_scaled(sums, &values, weight.into());
            }
        }
        let ends = [steps[length], steps[length + 1]];
        steps.truncate(length);
        Self { steps, ends }
    }
}
