//! Whether an auction under a load's reference has run with the load's own values.
//!
//! A command or another device can post under any reference, and can amend any of the party's auctions.

use super::{Entry, reading::OwnListing};
use crate::{bidder::Bidder, bids::canonical_value, results::AuctionResult};
use anyhow::Result;
use bulkhead_primitives::AuctionId;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// What all the party's folders have given as inputs in one round, by the inputs' names.
#[derive(Default)]
pub(super) struct GivenInputs<'a> {
    in_auctions: BTreeSet<(AuctionId, &'a String)>,
    /// By reference, those that came with the posting that is listed.
    with_postings: BTreeMap<u64, BTreeMap<&'a String, Given>>,
}

enum Given {
    ByLoad,
    /// Only the folder that has signed it has the value.
    ByHand(Option<Value>),
}

impl GivenInputs<'_> {
    fn may_differ_from(&self, entry: &Entry, auction: AuctionId) -> bool {
        let mut names = entry.inputs.keys();
        if names.any(|name| self.in_auctions.contains(&(auction, name))) {
            return true;
        }
        let none = BTreeMap::new();
        let posted = self
            .with_postings
            .get(&entry.load.reference)
            .unwrap_or(&none);
        let is_posted = |(name, own): (&String, &Value)| match posted.get(name) {
            Some(Given::ByLoad) => true,
            Some(Given::ByHand(value)) => value.as_ref() == Some(own),
            None => false,
        };
        let are_own = posted.len() == entry.inputs.len() && entry.inputs.iter().all(is_posted);
        // The values of a load that is only followed are for another version.
        !are_own && entry.added_in.is_none()
    }
}

impl Bidder {
    pub(super) async fn given_inputs(&self, listing: &OwnListing) -> Result<GivenInputs<'_>> {
        let mut given = GivenInputs::default();
        if listing.versions.is_empty() {
            return Ok(given);
        }
        let interface = self.interface();
        let name_of = |input: u8| Some(&interface.inputs.get(usize::from(input))?.name);
        self.client.catch_up(listing.round).await?;
        for progress in self.client.sheets(listing.round).await? {
            let header = &progress.sheet.sheet.header;
            for bid in header.bids.iter().filter(|bid| bid.slot == 0) {
                given
                    .in_auctions
                    .extend(name_of(bid.input).map(|name| (bid.auction, name)));
            }
            let is_of_loads = self.client.is_of_loads(&progress.sheet.sheet);
            let values = &progress.sheet.values[header.bids.len()..];
            for (terms, json) in header.terms.iter().zip(values) {
                let reference = terms.posting.reference;
                let is_listed = listing.versions.get(&reference) == Some(&terms.posting.version);
                let Some(name) = name_of(terms.input).filter(|_| is_listed) else {
                    continue;
                };
                let source = if is_of_loads {
                    Given::ByLoad
                } else {
                    let value = json.as_ref().and_then(|it| serde_json::from_str(it).ok());
                    Given::ByHand(value.and_then(|it| canonical_value(interface, terms.input, &it)))
                };
                given
                    .with_postings
                    .entry(reference)
                    .or_default()
                    .insert(name, source);
            }
        }
        Ok(given)
    }

    pub(super) fn may_be_amended(
        &self,
        entry: &Entry,
        result: &AuctionResult,
        given: &GivenInputs,
    ) -> bool {
        self.may_have_other_parameters(entry, result)
            || given.may_differ_from(entry, result.auction)
    }

    /// Also true if the load's parameters are for another version of the rule, and cannot be compared.
    pub(super) fn may_have_other_parameters(&self, entry: &Entry, result: &AuctionResult) -> bool {
        let interface = self.interface();
        let own = interface.posted_from_json(self.client.party(), &entry.load.parameters);
        let run = interface.from_json(&interface.parameter_shape(), &result.parameters);
        !matches!((own, run), (Ok(own), Ok(run)) if own == run)
    }
}
