//! The heavy steps of making a block. Each owns its inputs, so that it runs outside every lock.

use crate::{
    context::Context,
    sent::Sent,
    wire::{Message, Part, Series},
};
use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_sharing::{
    Evidence,
    proof::{Answer, Claim},
    triples::Corrections,
};
use bytes::Bytes;
use std::sync::Arc;

/// A claim, and the answers to it so far.
pub type Case = (Arc<Signed<Claim>>, Vec<Signed<Answer>>);

pub enum Job {
    Multiply,
    Prove,
    CheckAll(Vec<(OperatorId, Bytes)>),
    Answer(Vec<(Arc<Signed<Claim>>, Bytes)>),
    Judge(Vec<Case>),
    CombineProved(Vec<(OperatorId, Bytes)>),
}

pub enum Done {
    Multiplied(Bytes),
    CheckedAll(Option<Corrections>),
    /// The claims of the `refused` provers were not safe to answer.
    Answered {
        answers: Vec<(OperatorId, Signed<Answer>)>,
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
            context.broadcast(&Message::Block { series, index, part: part.clone() });
            sent.add(&context.spool, part);
        };
        match self {
            Self::Multiply => {
                let products = Bytes::from(block().products());
                broadcast(Part::Products { products: products.clone() });
                Done::Multiplied(products)
            }
            Self::Prove => {
                let (products, claim) = block().prove();
                let (products, claim) = (Bytes::from(products), Arc::new(context.sign(claim)));
                broadcast(Part::Claim { claim, products: products.clone() });
                Done::Multiplied(products)
            }
            Self::CheckAll(products) => {
                Done::CheckedAll(Corrections::from_all(context.committee, &points(&products)))
            }
            Self::Answer(claims) => {
                let (block, mut provers, mut checked, mut refused) =
                    (block(), Vec::new(), Vec::new(), Vec::new());
                for (claim, products) in &claims {
                    let sound = block.check(&context.roster, claim, products);
                    if sound.is_some() { &mut provers } else { &mut refused }.push(claim.signer);
                    checked.extend(sound);
                }
                let signed = block.answer(&checked).into_iter().map(|answer| context.sign(answer));
                let answers: Vec<_> = provers.into_iter().zip(signed).collect();
                broadcast(Part::Answers(answers.clone()));
                Done::Answered { answers, refused }
            }
            Self::Judge(claims) => {
                let upheld = claims.iter().filter(|(claim, answers)| judge(context, claim, answers));
                Done::Upheld(upheld.map(|(claim, _)| claim.signer).collect())
            }
            Self::CombineProved(products) => {
                let corrections = Corrections::from_proved(context.committee, &points(&products));
                Done::Combined(corrections.expect("a quorum of products of one length is on a polynomial"))
            }
        }
    }
}

fn points(products: &[(OperatorId, Bytes)]) -> Vec<(OperatorId, &[u8])> {
    products.iter().map(|(sender, products)| (*sender, &products[..])).collect()
}

/// Whether the claim is upheld. Accuses whoever is shown to have lied about it.
fn judge(context: &Context, claim: &Signed<Claim>, answers: &[Signed<Answer>]) -> bool {
    while let Some(evidence) =
        Evidence::of_proof(&context.roster, claim, answers, |liar| !context.is_named(liar))
    {
        context.accuse(evidence);
    }
    claim
        .statement
        .is_upheld(context.committee, answers.iter().map(|answer| (answer.signer, &answer.statement)))
}
