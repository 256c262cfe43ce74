//! A verifier's side of a [`TripleProof`].

use super::{
    TripleProof, VerifierShares,
    transcript::{self, BYTE_COEFFICIENTS, LANE_DIGITS, LINE_DIGITS, Masks, Transcript},
    weighted::{Weighting, chunk_groups, tensor},
};
use crate::{
    Gf2p126,
    bit_sliced::{Gf8x512, ShareGroup},
    gf8::Gf8,
    kernel::vectorised,
    prf::Weights,
    triples::{Block, ShareView},
};
use bulkhead_primitives::{Digest, OperatorId, Roster, Signed};
use std::array::from_fn;

/// A proof that its prover signed, with the very products that it names, all at their exact
/// lengths.
pub struct CheckedTripleProof<'a> {
    proof: &'a TripleProof,
    products: &'a [Gf8x512],
}

impl Block {
    /// `None` unless the proof is about this block, and is safe to answer.
    pub fn check<'a>(
        &self,
        roster: &Roster,
        signed: &'a Signed<TripleProof>,
        products: &'a [u8],
    ) -> Option<CheckedTripleProof<'a>> {
        let proof = &signed.statement;
        let shape = self.name.shape;
        // The masks follow from the block's whole name, so ours fit no proof of another block.
        if proof.block != self.name {
            return None;
        }
        if proof.steps.len() != transcript::length(shape) || products.len() != shape.block_bytes() {
            return None;
        }
        // The challenges depend on this hash, which fixes the products before the weights are
        // known.
        if proof.products != Digest::of_bytes(products) {
            return None;
        }
        // An answer to an altered copy of an honest proof would be under the same masks as the
        // answer to the true one, and the two together would reveal triples. A cheater may sign any
        // proof of its own: the answers to that depend only on seeds that it holds.
        if proof.prover != signed.signer || !signed.verify(roster) {
            return None;
        }
        Some(CheckedTripleProof {
            proof,
            products: bytemuck::cast_slice(products),
        })
    }

    /// This operator's answers, in order. The proofs share one pass over the seeds' streams.
    pub fn answer(&self, proofs: &[CheckedTripleProof]) -> Vec<VerifierShares> {
        let mut checks: Vec<_> = proofs
            .iter()
            .map(|checked| Check::begin(self, checked))
            .collect();
        let mut views: Vec<_> = proofs
            .iter()
            .map(|checked| self.view_of(checked.proof.prover))
            .collect();
        let chunk_groups = chunk_groups(self.name.shape);
        vectorised(
            #[inline(always)]
            || {
                self.walk(
                    &mut views,
                    #[inline(always)]
                    |view, group, factors| {
                        let check = &mut checks[view];
                        let index = group % chunk_groups;
                        check.a[index] = factors.a;
                        check.b[index] = factors.b;
                        // The product is ab plus the blinding, so this is our share of what the
                        // prover says that ab is.
                        check.claimed[index] = factors.blinding + check.products[group];
                        if index + 1 == chunk_groups {
                            check.absorb(group / chunk_groups);
                        }
                    },
                );
            },
        );
        checks.iter().map(Check::finish).collect()
    }

    /// What turns our seeds' bits into our shares of a prover's shares.
    fn view_of(&self, prover: OperatorId) -> ShareView {
        // A seed that the prover lacks has the weight zero there, and so drops out.
        let theirs = self.seeds.weights(prover);
        let ours = self.seeds.weights(self.seeds.operator());
        let weights = theirs.zip(ours).map(|(theirs, ours)| theirs * ours);
        ShareView::new(self, Weights::new(weights), prover)
    }
}

/// The answer to one proof, in the making.
struct Check<'a> {
    proof: &'a TripleProof,
    products: &'a [Gf8x512],
    masks: Masks,
    /// One for each step.
    challenges: Vec<Gf2p126>,
    /// The current chunk of the two factors, and of what their product is claimed to be.
    a: Vec<ShareGroup>,
    b: Vec<ShareGroup>,
    claimed: Vec<Gf8x512>,
    /// For those three. All the folding of a and b comes down to one weight for each element.
    weightings: [Weighting; 3],
    sums: [Gf2p126; 3],
}

impl<'a> Check<'a> {
    fn begin(
        block: &Block,
        &CheckedTripleProof { proof, products }: &CheckedTripleProof<'a>,
    ) -> Self {
        assert_eq!(
            proof.block, block.name,
            "a proof is answered by the block that checked it"
        );
        let shape = block.name.shape;
        let seeds = &block.seeds;
        let (mut transcript, equations) =
            Transcript::begin(&block.name, proof.prover, &proof.products);
        let challenges: Vec<_> = steps(&proof.steps)
            .map(|step| transcript.challenge(step))
            .collect();

        // The first challenge folds the bytes, and the last blinds the ends. Each of the others
        // folds away one binary digit of the index, from the highest.
        let powers: [Gf2p126; 8] = challenges[0].powers();
        let mut digits = challenges[1..challenges.len() - 1].to_vec();
        digits.reverse();
        let lines: Vec<_> = digits
            .drain(LANE_DIGITS..LANE_DIGITS + LINE_DIGITS)
            .collect();
        let lines_a = tensor(&[[Gf2p126::ONE, lines[0]], [Gf2p126::ONE, lines[1]]]);
        let lines_a: [_; 3] = from_fn(|line| lines_a[line] * Gf8::power_of_alpha(line).into());
        let lines_b = tensor(&[[lines[0], Gf2p126::ONE], [lines[1], Gf2p126::ONE]]);
        let digits_a: Vec<_> = digits
            .iter()
            .zip(&equations.digits)
            .map(|(&x, &[zero, one])| [zero, one * x])
            .collect();
        let digits_b: Vec<_> = digits.iter().map(|&x| [x, Gf2p126::ONE]).collect();
        let bits_a = from_fn(|bit| equations.bits[bit] * powers[bit]);
        let bits_b = from_fn(|bit| powers[7 - bit]);
        let weightings = [
            Weighting::new(shape, &bits_a, &lines_a, &digits_a),
            Weighting::new(shape, &bits_b, &lines_b[..3], &digits_b),
            Weighting::new(shape, &equations.bits, &[Gf2p126::ONE], &equations.digits),
        ];

        // A seed that the prover lacks has no part in its values.
        let theirs = seeds.weights(proof.prover);
        let ours = seeds.weights(seeds.operator());
        let shared = theirs
            .zip(ours)
            .map(|(theirs, ours)| if theirs == Gf8::ZERO { theirs } else { ours });
        let chunk = chunk_groups(shape);
        Self {
            proof,
            products,
            masks: Masks::new(block, proof.prover, shared),
            challenges,
            a: vec![[Gf8x512::ZERO; 3]; chunk],
            b: vec![[Gf8x512::ZERO; 3]; chunk],
            claimed: vec![Gf8x512::ZERO; chunk],
            weightings,
            sums: [Gf2p126::ZERO; 3],
        }
    }

    fn absorb(&mut self, chunk: usize) {
        let slabs = [self.a.as_flattened(), self.b.as_flattened(), &self.claimed];
        for (index, slabs) in slabs.into_iter().enumerate() {
            self.sums[index] = self.sums[index] + self.weightings[index].sum(chunk, slabs);
        }
    }

    /// Carries our share of the claim through each step's polynomial.
    fn finish(&self) -> VerifierShares {
        let [a, b, mut claimed] = self.sums;
        // What the prover said is public, so with our share of its mask it is our share of the
        // coefficient.
        let mut shares = Vec::with_capacity(self.proof.steps.len());
        for (&said, &mask) in self.proof.steps.iter().zip(&self.masks.steps) {
            shares.push(said + mask);
        }
        let last = self.challenges.len() - 1;
        for (index, (step, &x)) in steps(&shares).zip(&self.challenges).enumerate() {
            // The claim so far is the missing coefficient: the middle one, or in the last step the
            // constant.
            let missing = if index == last { 0 } else { step.len() / 2 };
            let (lower, higher) = step.split_at(missing);
            let coefficients = lower.iter().chain([&claimed]).chain(higher);
            // Horner's rule.
            let mut value = Gf2p126::ZERO;
            for &coefficient in coefficients.rev() {
                value = value * x + coefficient;
            }
            claimed = value;
        }
        let [blind_a, blind_b] = self.masks.ends;
        let x = self.challenges[last];
        VerifierShares {
            claim: self.proof.tag(),
            shares: [a + x * blind_a, b + x * blind_b, claimed],
        }
    }
}

/// Cuts a proof's coefficients into its steps: those of the bytes, and then two at a time.
pub fn steps(coefficients: &[Gf2p126]) -> impl Iterator<Item = &[Gf2p126]> {
    let (bytes, pairs) = coefficients.split_at(BYTE_COEFFICIENTS);
    [bytes].into_iter().chain(pairs.chunks(2))
}
