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

/// A claim that its prover signed, with the very products that it names, all at their exact
/// lengths.
pub struct CheckedTripleProof<'a> {
    claim: &'a TripleProof,
    products: &'a [Gf8x512],
}

impl Block {
    /// `None` unless the claim is about this block, and is safe to answer.
    pub fn check<'a>(
        &self,
        roster: &Roster,
        signed: &'a Signed<TripleProof>,
        products: &'a [u8],
    ) -> Option<CheckedTripleProof<'a>> {
        let (claim, shape) = (&signed.statement, self.name.shape);
        let sound = claim.block == self.name
            && claim.prover == signed.signer
            && claim.steps.len() == transcript::length(shape)
            && products.len() == shape.block_bytes()
            && claim.products == Digest::of_bytes(products)
            && signed.verify(roster);
        sound.then(|| CheckedTripleProof {
            claim,
            products: bytemuck::cast_slice(products),
        })
    }

    /// This operator's answers, in order. The claims share one pass over the seeds' streams.
    pub fn answer(&self, claims: &[CheckedTripleProof]) -> Vec<VerifierShares> {
        let mut checks: Vec<_> = claims
            .iter()
            .map(|claim| Check::begin(self, claim))
            .collect();
        let mut views: Vec<_> = claims
            .iter()
            .map(|claim| self.view_of(claim.claim.prover))
            .collect();
        let chunk_groups = chunk_groups(self.name.shape);
        vectorised(
            #[inline(always)]
            || {
                self.walk(
                    &mut views,
                    #[inline(always)]
                    |claim, group, factors| {
                        let check = &mut checks[claim];
                        let index = group % chunk_groups;
                        check.a[index] = factors.a;
                        check.b[index] = factors.b;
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
        let both = self
            .seeds
            .weights(prover)
            .zip(self.seeds.weights(self.seeds.operator()));
        ShareView::new(
            self,
            Weights::new(both.map(|(theirs, ours)| theirs * ours)),
            prover,
        )
    }
}

/// The answer to one claim, in the making.
struct Check<'a> {
    claim: &'a TripleProof,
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
        &CheckedTripleProof { claim, products }: &CheckedTripleProof<'a>,
    ) -> Self {
        assert_eq!(
            claim.block, block.name,
            "a claim is answered by the block that checked it"
        );
        let shape = block.name.shape;
        let seeds = &block.seeds;
        let (mut transcript, equations) =
            Transcript::begin(&block.name, claim.prover, &claim.products);
        let challenges: Vec<_> = steps(&claim.steps)
            .map(|step| transcript.challenge(step))
            .collect();

        let powers: [Gf2p126; 8] = challenges[0].powers();
        let mut digits: Vec<_> = challenges[1..challenges.len() - 1]
            .iter()
            .rev()
            .copied()
            .collect();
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
        let weightings = [
            Weighting::new(
                shape,
                &from_fn(|bit| equations.bits[bit] * powers[bit]),
                &lines_a,
                &digits_a,
            ),
            Weighting::new(
                shape,
                &from_fn(|bit| powers[7 - bit]),
                &lines_b[..3],
                &digits_b,
            ),
            Weighting::new(shape, &equations.bits, &[Gf2p126::ONE], &equations.digits),
        ];

        // A seed that the prover lacks has no part in its values.
        let theirs = seeds.weights(claim.prover);
        let ours = seeds.weights(seeds.operator());
        let shared = theirs
            .zip(ours)
            .map(|(theirs, ours)| if theirs == Gf8::ZERO { theirs } else { ours });
        let chunk = chunk_groups(shape);
        Self {
            claim,
            products,
            masks: Masks::new(block, claim.prover, shared),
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
        self.sums =
            from_fn(|index| self.sums[index] + self.weightings[index].sum(chunk, slabs[index]));
    }

    /// Carries our share of the claim through each step's polynomial.
    fn finish(&self) -> VerifierShares {
        let [a, b, mut claimed] = self.sums;
        let shares: Vec<_> = self
            .claim
            .steps
            .iter()
            .zip(&self.masks.steps)
            .map(|(&said, &mask)| said + mask)
            .collect();
        let last = self.challenges.len() - 1;
        for (index, (step, &x)) in steps(&shares).zip(&self.challenges).enumerate() {
            // The claim so far is the missing coefficient: the middle one, or in the last step the
            // constant.
            let (lower, higher) = step.split_at(if index == last { 0 } else { step.len() / 2 });
            let coefficients = lower.iter().chain([&claimed]).chain(higher);
            claimed = coefficients
                .rev()
                .fold(Gf2p126::ZERO, |sum, &coefficient| sum * x + coefficient);
        }
        let ([blind_a, blind_b], x) = (self.masks.ends, self.challenges[last]);
        VerifierShares {
            claim: self.claim.tag(),
            shares: [a + x * blind_a, b + x * blind_b, claimed],
        }
    }
}

pub fn steps(coefficients: &[Gf2p126]) -> impl Iterator<Item = &[Gf2p126]> {
    let (bytes, pairs) = coefficients.split_at(BYTE_COEFFICIENTS);
    [bytes].into_iter().chain(pairs.chunks(2))
}
