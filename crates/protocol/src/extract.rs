//! A party's results without proofs: rule H7 of `docs/protocol/computing.md`.
//!
//! An *extract* is those of one shard's results that concern one party, or that it has asked for. It
//! is each one's [`ExtractedResult`], encoded one after another in order of auction. It follows from
//! the shard's certified results and the question alone, so all honest operators make the same bytes.
//! A bidder believes the bytes that a quorum give it, and so needs no Merkle path.

use crate::{load::LoadId, results::AuctionResult};
use bulkhead_primitives::{AuctionId, Digest, Outcome, Party, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Every operator sends extracts of this size, over all shards of a window. They then share a packet
/// with the head.
const SHORT_BYTES: usize = 1024;
/// However many shards there are, so much is sent rather than hashed.
const SHORT_SHARD_BYTES_MIN: usize = 64;

/// What one operator sends of one extract.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extract {
    Whole(Bytes),
    /// For a long one, from an operator that is not among the party's [senders](crate::page::is_sender).
    Hash(Digest),
    /// It is more than is [sent unasked](crate::page::unasked_bytes_max), and must be fetched in pages.
    TooLong,
}

impl Extract {
    /// The same for all that honest operators send of one extract, and for nothing else.
    #[must_use]
    pub fn name(&self, shards: u16) -> Self {
        let short_bytes = SHORT_SHARD_BYTES_MIN.max(SHORT_BYTES / usize::from(shards));
        match self {
            Self::Whole(bytes) if bytes.len() > short_bytes => Self::Hash(Digest::of_bytes(bytes)),
            other => other.clone(),
        }
    }

    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Whole(bytes) => bytes.len() as u64,
            Self::Hash(_) | Self::TooLong => size_of::<Digest>() as u64,
        }
    }
}

/// One auction's result, with nothing that is of no use to its reader.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtractedResult {
    pub auction: AuctionId,
    pub load: Option<LoadId>,
    pub parameters: Vec<u64>,
    /// Set if the auction aborted. It then has no outputs.
    pub guilty: Option<Party>,
    /// Without the openings of commitments.
    #[serde(with = "serde_bytes")]
    pub public: Vec<u8>,
    pub blamed: Vec<Party>,
    /// The reader's private outputs, under its pad. It comes last, since all readers share the rest.
    #[serde(with = "serde_bytes")]
    pub ciphertext: Option<Vec<u8>>,
}

impl ExtractedResult {
    /// Reads a whole extract, which must be believed already.
    pub fn all_in(mut bytes: &[u8]) -> Result<Vec<Self>, codec::Malformed> {
        let mut results = Vec::new();
        while !bytes.is_empty() {
            let (result, rest) = codec::decode_start(bytes)?;
            results.push(result);
            bytes = rest;
        }
        Ok(results)
    }
}

/// What all extracts of one shard share, encoded once. To cut an extract is then only to copy.
pub struct Cutter {
    shared: Vec<u8>,
    /// Where each result's share starts, and then where the last one ends. The share of a result that is
    /// longer than [`Self::SHARED_BYTES_MAX`] is empty.
    boundaries: Vec<usize>,
}

impl Cutter {
    /// A longer result is encoded for each reader, so that no worker holds its outputs twice.
    const SHARED_BYTES_MAX: usize = 256;

    pub fn new(results: &[AuctionResult]) -> Self {
        let mut shared = Vec::new();
        let mut boundaries = vec![0];
        for result in results {
            let fields = shared_fields(result);
            if codec::encoded_bytes(&fields) <= Self::SHARED_BYTES_MAX {
                codec::append(&mut shared, &fields);
            }
            boundaries.push(shared.len());
        }
        Self { shared, boundaries }
    }

    /// The party's extract of the results at these places, each with whether it may have a private
    /// output there. `None` if that is more than `bytes_max`.
    pub fn cut(
        &self,
        results: &[AuctionResult],
        party: Party,
        places: impl ExactSizeIterator<Item = (u32, bool)>,
        bytes_max: usize,
    ) -> Option<Bytes> {
        /// Enough for most results of most rules.
        const USUAL_BYTES: usize = 32;
        let mut bytes = Vec::with_capacity(bytes_max.min(USUAL_BYTES * places.len()));
        for (place, may_receive) in places {
            let place = place as usize;
            let shared = &self.shared[self.boundaries[place]..self.boundaries[place + 1]];
            if may_receive || shared.is_empty() {
                let result = &results[place];
                let ciphertext =
                    ciphertext_for(&result.outcome, party).map(serde_bytes::Bytes::new);
                let whole = (shared_fields(result), ciphertext);
                if codec::encoded_bytes(&whole) > bytes_max {
                    return None;
                }
                codec::append(&mut bytes, &whole);
            } else {
                bytes.extend_from_slice(shared);
                codec::append(&mut bytes, &None::<()>);
            }
            if bytes.len() > bytes_max {
                return None;
            }
        }
        Some(bytes.into())
    }
}

/// The fields of an [`ExtractedResult`] but the last.
fn shared_fields(result: &AuctionResult) -> impl Serialize {
    let guilty = match result.outcome {
        Outcome::Result { .. } => None,
        Outcome::Abort { guilty } => Some(guilty),
    };
    let public = serde_bytes::Bytes::new(result.openings_and_outputs().1);
    (
        result.auction,
        result.load,
        &result.parameters,
        guilty,
        public,
        &result.blamed,
    )
}

pub(crate) fn ciphertext_for(outcome: &Outcome, party: Party) -> Option<&[u8]> {
    let Outcome::Result { private, .. } = outcome else {
        return None;
    };
    let own = private.binary_search_by_key(&party, |(recipient, _)| *recipient);
    Some(&private[own.ok()?].1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::result_view::ViewCache;
    use bulkhead_primitives::golden::sample;

    fn party(number: u32) -> Party {
        Party { number, role: 0 }
    }

    /// The recipients are the parties 1, 3, 5 and so on.
    fn results() -> Vec<AuctionResult> {
        let result = |auction, public_bytes: usize, recipients| AuctionResult {
            auction,
            load: Some(auction.into()),
            parameters: vec![1, u64::MAX],
            outcome: Outcome::Result {
                public: [vec![9; 500], vec![1; public_bytes]].concat(),
                private: (0..recipients)
                    .map(|index| (party(2 * index + 1), vec![index as u8; 5]))
                    .collect(),
            },
            openings_bytes: 500,
            blamed: vec![party(4)],
            withheld: Some(sample()),
        };
        let aborted = AuctionResult {
            outcome: Outcome::Abort { guilty: party(2) },
            openings_bytes: 0,
            ..result(9, 0, 0)
        };
        vec![result(0, 5, 2), result(3, 0, 0), result(6, 900, 9), aborted]
    }

    fn cut(results: &[AuctionResult], reader: Party, bytes_max: usize) -> Option<Bytes> {
        let places = (0..4).map(|place| (place, reader.number % 2 == 1));
        Cutter::new(results).cut(results, reader, places, bytes_max)
    }

    #[test]
    fn an_extract_gives_its_reader_all_that_the_views_with_proofs_do() {
        let results = results();
        for reader in (0..20).map(party) {
            let bytes = cut(&results, reader, usize::MAX).unwrap();
            let viewed =
                |it: &AuctionResult| it.view(reader, &ViewCache::default()).extract(reader);
            let expected: Vec<_> = results.iter().map(viewed).collect();
            assert_eq!(ExtractedResult::all_in(&bytes), Ok(expected));
        }
    }

    #[test]
    fn an_extract_is_never_cut_short() {
        let results = results();
        let whole = cut(&results, party(1), usize::MAX).unwrap();
        for bytes_max in 0..whole.len() {
            assert_eq!(cut(&results, party(1), bytes_max), None);
        }
        assert_eq!(cut(&results, party(1), whole.len()), Some(whole));
    }
}
