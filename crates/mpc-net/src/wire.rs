//! What counterparts send each other. Every message may be lost, repeated or overtaken.
//!
//! A frame is the message in postcard, followed by its bulk, if it has any, so that bulk is never
//! copied in.

use bulkhead_mpc_core::{
    Template, TripleLayout,
    opening::VectorName,
    proof::{TripleProof, VerifierShares},
};
use bulkhead_primitives::{
    Committee, OperatorId, Shard, Signature, Signed,
    codec::{self, Malformed},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// No honest frame is longer, without its prefix.
pub const FRAME_BYTES_MAX: usize = 2 * TripleLayout::LARGEST.block_bytes() + 1024;

/// Names a series of blocks: those that one stream takes for the gates of one template.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Series {
    pub stream: u8,
    pub template: Template,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum MpcMessage {
    /// "I have just started, or my link to you has. Expect no answer to what you asked before."
    Hello,
    /// "I have started so many blocks and sent so many vectors; if you lack any, ask."
    Progress {
        stream: u8,
        blocks: Vec<(Template, u32)>,
        vectors: u32,
    },
    /// About one block of triples.
    Block {
        series: Series,
        index: u32,
        part: Part,
    },
    /// Shares to be opened, whole or [folded](bulkhead_mpc_core::folding). The signature is on
    /// their [`Vector`](bulkhead_mpc_core::opening::Vector), and is verified only if they turn out
    /// to be wrong.
    Vector {
        name: VectorName,
        signature: Signature,
        #[serde(skip)]
        shares: Bytes,
    },
    WantVectors {
        stream: u8,
        first: u32,
        count: u8,
    },
    /// "How many vectors have you sent?" The answer is a [`MpcMessage::Progress`] that names no
    /// blocks.
    ProbeVectors {
        stream: u8,
    },
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// Unsigned, since they are believed only if all operators' agree.
    Products {
        #[serde(skip)]
        products: Bytes,
    },
    /// It also asks everyone for their own proofs, and for answers.
    TripleProof {
        triple_proof: Arc<Signed<TripleProof>>,
        #[serde(skip)]
        products: Bytes,
    },
    /// By prover. The signatures are verified only if there is a lie.
    Answers(Vec<(OperatorId, Signed<VerifierShares>)>),
    Want(Want),
    /// As `Want`, but what has been sent before is only reported, with `Sent`.
    Probe(Want),
    Sent(Want),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    Products,
    TripleProof,
    /// One who is `stuck` has waited in vain, and is not merely catching up.
    Answers {
        stuck: bool,
    },
}

impl MpcMessage {
    /// The frame, behind `prefix`.
    pub fn encode(&self, prefix: &[u8]) -> Bytes {
        let bulk = match self {
            Self::Vector { shares: bulk, .. }
            | Self::Block {
                part: Part::Products { products: bulk } | Part::TripleProof { products: bulk, .. },
                ..
            } => &bulk[..],
            _ => &[],
        };
        [prefix, &codec::encode(self), bulk].concat().into()
    }

    pub fn decode(frame: Bytes) -> Result<Self, Malformed> {
        if frame.len() > FRAME_BYTES_MAX {
            return Err(Malformed);
        }
        let (mut message, rest) = codec::decode_start_within::<Self>(&frame, FRAME_BYTES_MAX)?;
        match message.bulk_mut() {
            Some(bulk) => *bulk = frame.slice_ref(rest),
            None if rest.is_empty() => {}
            None => return Err(Malformed),
        }
        Ok(message)
    }

    /// The shares or products, if the message has any.
    pub fn bulk_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Vector { shares: bulk, .. }
            | Self::Block {
                part: Part::Products { products: bulk } | Part::TripleProof { products: bulk, .. },
                ..
            } => Some(bulk),
            _ => None,
        }
    }

    /// Whether it makes us send something.
    pub(crate) fn is_request(&self) -> bool {
        match self {
            Self::Hello | Self::WantVectors { .. } | Self::ProbeVectors { .. } => true,
            Self::Block { part, .. } => {
                matches!(part, Part::Want(_) | Part::Probe(_) | Part::Sent(_))
            }
            Self::Progress { .. } | Self::Vector { .. } => false,
        }
    }

    /// Whether `from` could honestly have sent this: in its own name, and within every limit.
    pub(crate) fn fits(&self, from: OperatorId, shard: Shard, shape: TripleLayout) -> bool {
        match self {
            Self::Hello => true,
            Self::Progress { stream, blocks, .. } => {
                *stream < shape.streams() && blocks.len() <= Template::all().count()
            }
            Self::WantVectors { stream, .. } | Self::ProbeVectors { stream } => {
                *stream < shape.streams()
            }
            Self::Block { series, part, .. } => {
                series.stream < shape.streams()
                    && part.fits(from, shape.of_template(series.template))
            }
            Self::Vector { name, shares, .. } => {
                name.shard == shard
                    && name.stream < shape.streams()
                    && shares.len() <= shape.vector_bytes()
            }
        }
    }
}

impl Part {
    fn fits(&self, from: OperatorId, shape: TripleLayout) -> bool {
        match self {
            Self::Products { products } => products.len() == shape.block_bytes(),
            Self::TripleProof {
                triple_proof,
                products,
            } => {
                // A proof is filed under its sender, so nobody may pass on another operator's.
                triple_proof.signer == from
                    && triple_proof.statement.steps.len() <= TripleProof::max_steps()
                    && products.len() == shape.block_bytes()
            }
            Self::Answers(answers) => {
                // An answer's signature is not verified before the answer counts. So its signer
                // must be the peer at the other end of the link, or one cheater could answer for
                // everyone.
                let is_own = |(prover, answer): &(OperatorId, Signed<VerifierShares>)| {
                    answer.signer == from && Committee::Seven.contains(*prover)
                };
                answers.len() < Committee::Seven.size() && answers.iter().all(is_own)
            }
            Self::Want(_) | Self::Probe(_) | Self::Sent(_) => true,
        }
    }
}
