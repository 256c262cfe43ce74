//! What a sheet says about a load: rules D1 and D2.

mod encoding;

use super::{REFERENCE_BYTES_MAX, Reference, Span, TERMS_BYTES_MAX};
use crate::{input_schema::InputSchema, network::NetworkName, sheet::Refusal};
use bulkhead_primitives::{Party, Window};
use serde::{Deserialize, Serialize};

/// What an encoded row can take in a sheet or a page, without its reference, parameters and terms.
const FIXED_BYTES_MAX: u64 = 160;
/// The same with its reference.
pub(crate) const BARE_ROW_BYTES_MAX: u64 = FIXED_BYTES_MAX + REFERENCE_BYTES_MAX as u64;
const WORD_BYTES_MAX: u64 = 10;

/// Posts a load, in place of any that has its reference, or cancels that one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadRow {
    pub reference: Reference,
    /// In one window, a higher version replaces a lower one with the same reference.
    pub version: u64,
    /// `None` cancels.
    #[serde(with = "encoding")]
    pub offer: Option<Box<Offer>>,
}

/// The load that a row asks for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Offer {
    pub parameters: Vec<u64>,
    pub span: Span,
    /// It is offered to this network of the poster's alone.
    pub network: Option<NetworkName>,
    /// The poster has read its [news](super::News) up to that of this round. The row is refused if
    /// its reference may have ended since.
    pub seen: u64,
    /// The poster's own inputs, or *terms*, that come with it, strictly rising. They are for slot 0.
    /// Their values are in the row's own sheet, after those of its bids.
    pub inputs: Vec<u8>,
}

impl LoadRow {
    /// About what it takes in memory.
    pub fn weight_bytes(&self) -> usize {
        let offer_bytes = self.offer.as_ref().map_or(0, |offer| {
            let name_bytes = offer.network.as_ref().map_or(0, |it| it.as_str().len());
            size_of::<Offer>()
                + size_of_val(offer.parameters.as_slice())
                + offer.inputs.len()
                + name_bytes
        });
        size_of::<Self>() + self.reference.as_str().len() + offer_bytes
    }

    pub fn inputs(&self) -> &[u8] {
        self.offer.as_ref().map_or(&[], |offer| &offer.inputs)
    }

    /// Checks it as a row of this party's in this window. Gives the lengths of its terms' plaintext
    /// and ciphertext.
    pub(crate) fn check(
        &self,
        party: Party,
        window: Window,
        form: &InputSchema,
    ) -> Result<(usize, usize), Refusal> {
        if !self.reference.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        if !form.may_post(party) {
            return Err(Refusal::MayNotPost);
        }
        let Some(offer) = &self.offer else {
            return Ok((0, 0));
        };
        let span = offer.span;
        let has_a_round = span.first_round <= span.last_round && window.round < span.last_round;
        if span.every == 0 || !has_a_round || !offer.inputs.is_sorted_by(|one, next| one < next) {
            return Err(Refusal::Malformed);
        }
        // Nobody can have read the news that this very round will bring, such as the load's award.
        if offer.seen > window.round {
            return Err(Refusal::Malformed);
        }
        // Under any other rule, the load would be shown to all.
        if (offer.network.as_ref()).is_some_and(|it| !it.is_well_formed() || !form.has_networks()) {
            return Err(Refusal::MayNotPost);
        }
        // The compiler's labels assume that an input comes only from its declared senders.
        let may_give = |input: &u8| form.takes_as_terms(party, *input);
        if !form.allows_posting(party, &offer.parameters) || !offer.inputs.iter().all(may_give) {
            return Err(Refusal::MayNotPost);
        }
        let (plaintext_bytes, ciphertext_bytes) = form.sizes_of_terms(&offer.inputs);
        if plaintext_bytes + ciphertext_bytes > TERMS_BYTES_MAX {
            return Err(Refusal::Malformed);
        }
        Ok((plaintext_bytes, ciphertext_bytes))
    }
}

/// What a row with so many bytes of terms can take, in a sheet or in a page.
pub fn row_bytes_max(form: &InputSchema, terms_bytes: usize) -> u64 {
    let other_bytes = form.network_bytes_max() + terms_bytes;
    BARE_ROW_BYTES_MAX + other_bytes as u64 + WORD_BYTES_MAX * form.parameters as u64
}
