//! What we have sent about one block, kept for laggards to ask for.

use crate::{
    context::Context,
    wire::{MpcMessage, Part, Series, Want},
};
use bulkhead_host::{DiskError, Spool, Spooled};
use bulkhead_primitives::{OperatorId, codec};
use serde::de::DeserializeOwned;

#[derive(Default, Clone)]
pub struct Sent {
    products: Option<Spooled>,
    triple_proof: Option<Spooled>,
    /// Our answers to others' proofs, in the lots in which they were made.
    answers: Vec<Spooled>,
}

impl Sent {
    /// It may write to the disk, so no lock may be held.
    pub fn add(&mut self, spool: &Spool, part: Part) {
        match part {
            Part::Products { products } => self.products = Some(spool.keep(products)),
            Part::TripleProof {
                triple_proof,
                products,
            } => {
                self.products.get_or_insert_with(|| spool.keep(products));
                self.triple_proof = Some(spool.keep(codec::encode(&triple_proof)));
            }
            Part::Answers(answers) => {
                self.answers.reserve_exact(1);
                self.answers.push(spool.keep(codec::encode(&answers)));
            }
            Part::Want(_) | Part::Probe(_) | Part::Sent(_) => {}
        }
    }

    /// Whether there is an answer to such a request. Once we have made our proof, "no answers yet"
    /// is one.
    pub fn has(&self, want: Want) -> bool {
        match want {
            Want::Products => self.products.is_some(),
            Want::TripleProof | Want::Answers { .. } => self.triple_proof.is_some(),
        }
    }

    fn parts(&self) -> impl Iterator<Item = &Spooled> {
        self.products
            .iter()
            .chain(&self.triple_proof)
            .chain(&self.answers)
    }

    /// Whether any part of it is.
    pub fn is_on_disk(&self) -> bool {
        self.parts().any(Spooled::is_on_disk)
    }

    pub fn size_bytes(&self) -> usize {
        self.parts().map(Spooled::size_bytes).sum()
    }

    pub fn resend(
        &self,
        context: &Context,
        to: OperatorId,
        series: Series,
        index: u32,
        want: Want,
    ) {
        if !self.has(want) {
            return;
        }
        let bytes = match want {
            Want::Products | Want::TripleProof => {
                self.products.as_ref().map_or(0, Spooled::size_bytes)
            }
            Want::Answers { .. } => 0,
        };
        let sent = self.clone();
        context.resend(to, bytes, self.is_on_disk(), move |prefix| {
            Ok(MpcMessage::Block {
                series,
                index,
                part: sent.read(want)?,
            }
            .encode(prefix))
        });
    }

    fn read(&self, want: Want) -> Result<Part, DiskError> {
        match (want, &self.products, &self.triple_proof) {
            (Want::Products, Some(products), _) => Ok(Part::Products {
                products: products.read()?,
            }),
            (Want::TripleProof, Some(products), Some(triple_proof)) => Ok(Part::TripleProof {
                triple_proof: decode(triple_proof)?,
                products: products.read()?,
            }),
            _ => {
                let mut answers = Vec::new();
                for lot in &self.answers {
                    answers.extend(decode::<Vec<_>>(lot)?);
                }
                Ok(Part::Answers(answers))
            }
        }
    }
}

fn decode<T: DeserializeOwned>(encoded: &Spooled) -> Result<T, DiskError> {
    codec::decode(&encoded.read()?).map_err(DiskError::of_scratch)
}
