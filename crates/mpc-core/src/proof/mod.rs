//! How an operator proves its products for a block, when not everyone is there to check them.
//!
//! Every term of mᵢ = aᵢ bᵢ + rᵢ + zᵢ is linear in the bits of operator i's seeds, and each of
//! those seeds is held by 2t others. So the operators hold a sharing of degree t of each term,
//! without any message, and can run a fully linear proof on it (Boneh, Boyle, Corrigan-Gibbs,
//! Gilboa and Ishai, 2019; Boyle, Gilboa, Ishai and Nof, 2019), with challenges drawn from a hash:
//!
//! 1. Random weights turn all the equations into one inner product of a and b.
//! 2. The eight bits of each byte fold into one element of GF(2¹²⁶). This step is bit-sliced.
//! 3. The two vectors are halved until one element of each is left.
//! 4. Those two are blinded, and become the *ends* A and B.
//!
//! At each step the inner product is one coefficient of a product of polynomials. The prover sends
//! the other coefficients, each under a mask that the verifiers hold shares of, and the next claim
//! is that polynomial at the challenge. A false claim stays false, but for a chance of about 2⁻¹²⁰
//! for each hash tried.
//!
//! Each verifier's [`VerifierShares`] is its share of A, of B and of the last claim C. The prover
//! states A and B, which stands for the point (A, B, AB) at zero and spares it answering itself. A
//! [`TripleProof`] is *upheld* when 2t + 1 points, the prover's among them, lie on one polynomial.
//! A false prover has at most t - 1 accomplices, so t + 1 honest answers fix that polynomial; and a
//! true one needs only honest verifiers.
//!
//! The masks depend on the block and the prover alone, so an answer to an *altered* proof would
//! reveal the triples. Hence only a [`CheckedTripleProof`] is ever answered.

mod prover;
#[cfg(test)]
mod tests;
mod transcript;
mod verifier;
mod weighted;

use crate::{
    BlockName, Gf2p126, TripleLayout,
    gf8::{Gf8, subsets},
};
use bulkhead_primitives::{Committee, Digest, OperatorId, Statement};
use serde::{Deserialize, Serialize};

pub use verifier::CheckedTripleProof;

/// "These are my products for this block, and here is the proof."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TripleProof {
    pub block: BlockName,
    pub prover: OperatorId,
    /// The plain hash of the products.
    pub products: Digest,
    /// Every step's coefficients, masked.
    pub steps: Vec<Gf2p126>,
    pub ends: [Gf2p126; 2],
}

impl Statement for TripleProof {
    const DOMAIN: &'static str = "claim about products";
}

/// One verifier's shares of A, B and C.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifierShares {
    /// The [`TripleProof::tag`] of the proof that was answered.
    pub claim: Digest,
    pub shares: [Gf2p126; 3],
}

impl Statement for VerifierShares {
    const DOMAIN: &'static str = "answer to a claim";
}

/// What one operator says of A, B and C.
#[derive(Clone, Copy)]
pub(crate) struct Point {
    pub author: OperatorId,
    at: Gf8,
    values: [Gf2p126; 3],
}

impl Point {
    /// Whether this is on the polynomial through `base`.
    pub fn fits(&self, base: &[Self]) -> bool {
        let weights: Vec<Gf2p126> = self
            .at
            .weights(base.iter().map(|point| point.at))
            .map(Gf2p126::from)
            .collect();
        for (index, &stated) in self.values.iter().enumerate() {
            let mut predicted = Gf2p126::ZERO;
            for (point, &weight) in base.iter().zip(&weights) {
                predicted = predicted + point.values[index] * weight;
            }
            if predicted != stated {
                return false;
            }
        }
        true
    }

    /// Every quorum of these points that lies on one polynomial.
    pub fn quorums(committee: Committee, points: &[Self]) -> impl Iterator<Item = Vec<Self>> {
        subsets(points, committee.quorum()).filter(move |chosen| {
            let (base, further) = chosen.split_at(committee.one_honest());
            further.iter().all(|point| point.fits(base))
        })
    }
}

impl TripleProof {
    /// No proof that is answered has more.
    pub fn max_steps() -> usize {
        transcript::length(TripleLayout::LARGEST)
    }

    /// The hash of the whole proof, so that answers to different proofs of one prover never mix.
    pub fn tag(&self) -> Digest {
        Digest::of("tag of a claim", self)
    }

    /// Whether these answers, each known to come from its verifier, show the products to be right.
    pub fn is_upheld<'a>(
        &self,
        committee: Committee,
        answers: impl IntoIterator<Item = (OperatorId, &'a VerifierShares)>,
    ) -> bool {
        // Honest verifiers' answers agree with each other whether the proof is true or not. Only a
        // quorum that includes the prover's point, which comes first, shows that C is AB.
        let points = self.points(committee, answers);
        Point::quorums(committee, &points).any(|quorum| quorum[0].author == self.prover)
    }

    /// The prover's point, and then one for each other operator that answered this very proof.
    pub(crate) fn points<'a>(
        &self,
        committee: Committee,
        answers: impl IntoIterator<Item = (OperatorId, &'a VerifierShares)>,
    ) -> Vec<Point> {
        let [a, b] = self.ends;
        let tag = self.tag();
        let mut points = vec![Point {
            author: self.prover,
            at: Gf8::ZERO,
            values: [a, b, a * b],
        }];
        for (author, answer) in answers {
            // A cheater may show different proofs to different verifiers. An honest answer to
            // another of them would look like a lie here.
            if answer.claim != tag {
                continue;
            }
            // Each operator has one point, and the prover has had its own.
            let is_repeated = points.iter().any(|point| point.author == author);
            if is_repeated || !committee.contains(author) {
                continue;
            }
            points.push(Point {
                author,
                at: Gf8::point(author),
                values: answer.shares,
            });
        }
        points
    }
}
