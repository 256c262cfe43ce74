//! The postings and terms of sheets that were signed in format 12. They keep their sheet's digest,
//! and count in the rounds that were open at the migration. Nothing makes new ones.
//!
//! Such a posting is a load with one run. Its terms were sent apart, in a sheet of that run's round,
//! and name the posting where a bid names an auction.

use super::{Load, LoadRow, Offer, Span};
use crate::{
    input_schema::InputSchema,
    sheet::{Bid, Header},
};
use bulkhead_primitives::{AuctionId, Digest, Party};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedRows {
    /// Strictly rising in reference, then version.
    pub postings: Vec<CarriedPosting>,
    /// Strictly rising. Their values follow those of the sheet's bids.
    pub terms: Vec<Terms>,
}

impl CarriedRows {
    /// About what they take in memory.
    pub fn weight_bytes(&self) -> usize {
        let parameters = self.postings.iter().flat_map(|it| &it.parameters);
        let words_bytes: usize = parameters.map(|it| size_of_val(it.as_slice())).sum();
        size_of_val(self.postings.as_slice()) + words_bytes + size_of_val(self.terms.as_slice())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedPosting {
    pub reference: u64,
    pub version: u64,
    /// `None` withdraws.
    pub parameters: Option<Vec<u64>>,
}

impl CarriedPosting {
    /// What it asks for, in a sheet of this round.
    pub fn row(&self, round: u64) -> LoadRow {
        let offer = |parameters| Offer {
            parameters,
            span: Span::once(round + 1),
            network: None,
            seen: round,
            inputs: Vec::new(),
        };
        LoadRow {
            reference: self.reference.into(),
            version: self.version,
            offer: self.parameters.clone().map(offer).map(Box::new),
        }
    }
}

/// A bid for slot 0 of one input, in the auction that one of the party's own postings becomes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Terms {
    pub posting: PostingId,
    pub input: u8,
}

/// Names one version of one of a party's postings for a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostingId {
    pub reference: u64,
    pub version: u64,
    parameters: Digest,
}

impl PostingId {
    pub fn new(reference: u64, version: u64, parameters: &[u64]) -> Self {
        Self {
            reference,
            version,
            parameters: Digest::of("posted parameters", &parameters),
        }
    }
}

/// The auction that each such posting has become in one round. Cheap to clone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedTerms(Arc<BTreeMap<(Party, PostingId), AuctionId>>);

/// One row of a sheet that may have a value.
pub struct SheetRow {
    /// `None` for terms whose posting is not listed. Those never become shares.
    pub bid: Option<Bid>,
    pub plaintext_bytes: usize,
    pub ciphertext_bytes: usize,
}

impl CarriedTerms {
    pub fn add(&mut self, load: &Load, auction: AuctionId) {
        if let Ok(reference) = load.reference.as_str().parse() {
            let posting = PostingId::new(reference, load.version, &load.parameters);
            Arc::make_mut(&mut self.0).insert((load.poster, posting), auction);
        }
    }

    /// The bid that these terms of this party's are, if the very posting that they name is listed.
    pub fn bid_of(&self, party: Party, terms: &Terms) -> Option<Bid> {
        Some(Bid {
            auction: *self.0.get(&(party, terms.posting))?,
            input: terms.input,
            slot: 0,
            // It is the lowest, so that the poster can still amend or withdraw this bid.
            version: 0,
            withdrawn: false,
        })
    }

    /// The rows of a checked sheet that are for its own window, in the order of their values.
    pub fn rows<'a>(
        &'a self,
        header: &'a Header,
        schema: &'a InputSchema,
    ) -> impl Iterator<Item = SheetRow> + 'a {
        let bids = header.bids.iter().map(|bid| {
            let (plaintext_bytes, ciphertext_bytes) = schema.sizes_of(bid);
            SheetRow {
                bid: Some(*bid),
                plaintext_bytes,
                ciphertext_bytes,
            }
        });
        let terms = header.carried_terms().iter().map(|terms| {
            let (plaintext_bytes, ciphertext_bytes) = schema.sizes_of_terms(&[terms.input]);
            SheetRow {
                bid: self.bid_of(header.party, terms),
                plaintext_bytes,
                ciphertext_bytes,
            }
        });
        bids.chain(terms)
    }
}
