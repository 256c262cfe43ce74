//! The prover's side of a [`TripleProof`].

use super::{
    TripleProof,
    transcript::{BYTE_COEFFICIENTS, Equations, LANE_DIGITS, Masks, Transcript},
    weighted::{Weighting, chunk_groups, slab_maps, tensor},
};
use crate::{
    Gf2p126, TripleLayout,
    bit_sliced::{Gf8x512, ShareGroup},
    gf8::Gf8,
    kernel::{LANES, add_scaled, dot, multiply_each, vectorised},
    mask_ledger::{self, Purpose},
    prf_domain::PrfDomain,
    triples::Block,
};
use bulkhead_primitives::Digest;
use std::array::from_fn;

impl Block {
    /// This operator's products, and its proof of them.
    pub fn prove(&self) -> (Vec<u8>, TripleProof) {
        let mut factors = Vec::with_capacity(self.name.shape.block_groups());
        let products = self.products_and(|group| factors.push([group.a, group.b]));
        let proof = self.argue(&factors, Digest::of_bytes(&products));
        if mask_ledger::is_recording() {
            let masks = self.seeds.streams(&PrfDomain::ProofMasks {
                block: self.name,
                prover: proof.prover,
            });
            mask_ledger::note(Purpose::Proof, masks.id, 0, &[&proof.tag().0]);
        }
        (products, proof)
    }

    /// The best that a cheater can do for wrong products: an honest proof under their hash.
    #[cfg(test)]
    pub(crate) fn prove_anyway(&self, products: &[u8]) -> TripleProof {
        let mut factors = Vec::new();
        self.products_and(|group| factors.push([group.a, group.b]));
        self.argue(&factors, Digest::of_bytes(products))
    }

    fn argue(&self, factors: &[[ShareGroup; 2]], products: Digest) -> TripleProof {
        let shape = self.name.shape;
        let prover = self.seeds.operator();
        let (mut transcript, equations) = Transcript::begin(&self.name, prover, &products);
        // The prover knows each mask whole: it is the plain sum over the prover's seeds. Any t
        // other operators lack one of those.
        let masks = Masks::new(self, prover, self.seeds.weights(prover).map(|_| Gf8::ONE));
        let mut steps = Vec::with_capacity(masks.steps.len());
        let mut say = |coefficients: &[Gf2p126]| {
            let start = steps.len();
            // The coefficients depend on the prover's shares, so each goes out under its own mask.
            for (&coefficient, &mask) in coefficients.iter().zip(&masks.steps[start..]) {
                steps.push(coefficient + mask);
            }
            transcript.challenge(&steps[start..])
        };

        let challenge = say(&byte_coefficients(shape, &equations, factors));
        let [mut a, mut b] = fold_bytes(&equations, factors, challenge);
        let (a, b) = halve(&mut a, &mut b, &mut say);

        // The ends are stated openly, and a and b would give away a sum of the prover's shares. So
        // the last step is (a + X blind_a) · (b + X blind_b), whose constant is the claim.
        let [blind_a, blind_b] = masks.ends;
        let challenge = say(&[a * blind_b + b * blind_a, blind_a * blind_b]);
        let ends = [a + challenge * blind_a, b + challenge * blind_b];
        TripleProof {
            block: self.name,
            prover,
            products,
            steps,
            ends,
        }
    }
}

/// Reads each byte of a as Σ aₛ Xˢ and of b as Σ bₛ X⁷⁻ˢ, and returns the weighted sum of their
/// products, without its middle coefficient. Coefficient 7 + k pairs each bit of a with the bit of
/// b that is k lower.
fn byte_coefficients(
    shape: TripleLayout,
    equations: &Equations,
    factors: &[[ShareGroup; 2]],
) -> [Gf2p126; BYTE_COEFFICIENTS] {
    let weighting = Weighting::new(shape, &equations.bits, &[Gf2p126::ONE], &equations.digits);
    let mut coefficients = [Gf2p126::ZERO; BYTE_COEFFICIENTS];
    let mut products = vec![Gf8x512::ZERO; chunk_groups(shape)];
    vectorised(
        #[inline(always)]
        || {
            for (chunk, groups) in factors.chunks(products.len()).enumerate() {
                for (index, coefficient) in (0u32..).zip(&mut coefficients) {
                    let up = index.saturating_sub(6);
                    let down = 7u32.saturating_sub(index);
                    for (product, [a, b]) in products.iter_mut().zip(groups) {
                        let b = [
                            b[0].shift_in_bytes(up, down),
                            b[1].shift_in_bytes(up, down),
                            b[2].shift_in_bytes(up, down),
                        ];
                        *product = Gf8x512::packed_products(a, &b);
                    }
                    *coefficient = *coefficient + weighting.sum(chunk, &products);
                }
            }
        },
    );
    coefficients
}

/// Evaluates every byte's polynomial at the challenge. The equations' weights go into a.
pub fn fold_bytes(
    equations: &Equations,
    factors: &[[ShareGroup; 2]],
    challenge: Gf2p126,
) -> [Vec<Gf2p126>; 2] {
    let powers: [Gf2p126; 8] = challenge.powers();
    let bits = from_fn(|bit| equations.bits[bit] * powers[bit]);
    let maps_a = [0, 1, 2].map(|line| slab_maps(&bits, &[Gf8::power_of_alpha(line).into()]));
    let maps_b = slab_maps(&from_fn(|bit| powers[7 - bit]), &[Gf2p126::ONE]);
    let (lanes, groups) = equations.digits.split_at(LANE_DIGITS);
    let lanes = tensor(lanes);

    let [mut folded_a, mut folded_b] = from_fn(|_| Vec::with_capacity(3 * LANES * factors.len()));
    let mut folded = [Gf2p126::ZERO; LANES];
    for ([a, b], group_weight) in factors.iter().zip(tensor(groups)) {
        let mut weights = [Gf2p126::ZERO; LANES];
        add_scaled(&mut weights, &lanes, group_weight);
        for line in 0..3 {
            maps_a[line].apply(&a[line].0, &mut folded);
            multiply_each(&mut folded, &weights);
            folded_a.extend_from_slice(&folded);
            maps_b.apply(&b[line].0, &mut folded);
            folded_b.extend_from_slice(&folded);
        }
    }
    [folded_a, folded_b]
}

/// Folds away one binary digit of the index after another, from the highest, and returns what is
/// left. Each step's polynomial is (a₀ + X a₁) · (X b₀ + b₁), whose middle coefficient is the
/// claim.
pub fn halve(
    a: &mut [Gf2p126],
    b: &mut [Gf2p126],
    say: &mut impl FnMut(&[Gf2p126]) -> Gf2p126,
) -> (Gf2p126, Gf2p126) {
    if let ([a], [b]) = (&*a, &*b) {
        return (*a, *b);
    }
    // One group is left. A fourth line of zeros makes its length a power of two.
    if a.len() == 3 * LANES {
        let padded = |lines: &[Gf2p126]| [lines, &[Gf2p126::ZERO; LANES]].concat();
        return halve(&mut padded(a), &mut padded(b), say);
    }
    let half = a.len() / 2;
    let (a_low, a_high) = a.split_at_mut(half);
    let (b_low, b_high) = b.split_at_mut(half);
    let challenge = say(&[dot(a_low, b_high), dot(a_high, b_low)]);
    add_scaled(a_low, a_high, challenge);
    add_scaled(b_high, b_low, challenge);
    halve(a_low, b_high, say)
}
