//! The heavy steps of making a block. Each owns its inputs, so that it runs outside every lock.

use crate::{
    context::Context,
    sent::Sent,
    wire::{MpcMessage, Part, Series},
};
use bulkhead_mpc_core::{
    Evidence,
    proof::{TripleProof, VerifierShares},
    triples::Corrections,
};
use bulkhead_primitives::{OperatorId, Signed};
use bytes::Bytes;
use std::sync::Arc;

/// A proof, and the answers to it so far.
pub type Case = (Arc<Signed<TripleProof>>, Vec<Signed<VerifierShares>>);

pub enum Job {
    Multiply,
    Prove,
    CheckAll(Vec<(OperatorId, Bytes)>),
    Answer(Vec<(Arc<Signed<TripleProof>>, Bytes)>),
    Judge(Vec<Case>),
    CombineProved(Vec<(OperatorId, Bytes)>),
}

pub enum Done {
    Multiplied(Bytes),
    CheckedAll(Option<Corrections>),
    /// The proofs of the `refused` provers were not safe to answer.
    Answered {
        answers: Vec<(OperatorId, Signed<VerifierShares>)>,
        refused: Vec<OperatorId>,
    },
    Upheld(Vec<OperatorId>),
    Combined(Corrections),
}

impl Job {
    /// Also sends everyone what comes of it, and adds that to `sent`.
    pub fn run(self, context: &Context, series: Series, index: u32, sent: &mut Sent) -> Done {
        let block = || context.block(series, index);
        let mut broadcast = |part: Part| {
            context.broadcast(&MpcMessage::Block {
                series,
                index,
                part: part.clone(),
            });
            sent.add(&context.spool, part);
        };
        match self {
            Self::Multiply => {
                let products = Bytes::from(block().products());
                broadcast(Part::Products {
                    products: products.clone(),
                });
                Done::Multiplied(products)
            }
            Self::Prove => {
                let (products, triple_proof) = block().prove();
                let products = Bytes::from(products);
                let triple_proof = Arc::new(context.sign(triple_proof));
                broadcast(Part::TripleProof {
                    triple_proof,
                    products: products.clone(),
                });
                Done::Multiplied(products)
            }
            Self::CheckAll(products) => {
                Done::CheckedAll(Corrections::from_all(context.committee, &points(&products)))
            }
            Self::Answer(triple_proofs) => {
                let block = block();
                let mut provers = Vec::new();
                let mut checked = Vec::new();
                let mut refused = Vec::new();
                for (triple_proof, products) in &triple_proofs {
                    // An answer to a proof that its prover did not sign could reveal triples.
                    match block.check(&context.roster, triple_proof, products) {
                        Some(sound) => {
                            provers.push(triple_proof.signer);
                            checked.push(sound);
                        }
                        None => refused.push(triple_proof.signer),
                    }
                }
                let signed = block
                    .answer(&checked)
                    .into_iter()
                    .map(|answer| context.sign(answer));
                let answers: Vec<_> = provers.into_iter().zip(signed).collect();
                broadcast(Part::Answers(answers.clone()));
                Done::Answered { answers, refused }
            }
            Self::Judge(triple_proofs) => {
                let mut upheld = Vec::new();
                for (triple_proof, answers) in &triple_proofs {
                    if judge(context, triple_proof, answers) {
                        upheld.push(triple_proof.signer);
                    }
                }
                Done::Upheld(upheld)
            }
            Self::CombineProved(products) => {
                let corrections = Corrections::from_proved(context.committee, &points(&products));
                Done::Combined(
                    corrections.expect("a quorum of products of one length is on a polynomial"),
                )
            }
        }
    }
}

fn points(products: &[(OperatorId, Bytes)]) -> Vec<(OperatorId, &[u8])> {
    products
        .iter()
        .map(|(sender, products)| (*sender, &products[..]))
        .collect()
}

/// Whether the proof is upheld. Accuses whoever is shown to have lied about it.
fn judge(
    context: &Context,
    triple_proof: &Signed<TripleProof>,
    answers: &[Signed<VerifierShares>],
) -> bool {
    // Each accusation blames one more operator, so this ends.
    let is_unblamed = |liar| !context.is_blamed(liar);
    while let Some(evidence) =
        Evidence::of_proof(&context.roster, triple_proof, answers, is_unblamed)
    {
        context.accuse(evidence);
    }
    let by_verifier = answers
        .iter()
        .map(|answer| (answer.signer, &answer.statement));
    triple_proof
        .statement
        .is_upheld(context.committee, by_verifier)
}
