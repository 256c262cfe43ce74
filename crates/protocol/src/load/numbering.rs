//! The order in which a listing's new loads get their ids, and so their auctions' numbers.
//!
//! A carrier sees the ids and numbers of the loads that it is shown, and so the gaps between them. If private loads stood
//! among their posters' other loads, each gap would count one poster's.

use super::{Offer, Reference};
use bulkhead_primitives::{Digest, Party};

/// The lowest gets the first id.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Turn<'a> {
    /// By a hash that only those can work out who know the whole row.
    Private(Digest),
    Open(Party, &'a Reference),
}

impl<'a> Turn<'a> {
    /// Of the load that a row posts, from protocol 15 on.
    pub fn of(poster: Party, reference: &'a Reference, version: u64, offer: &Offer) -> Self {
        let Some(network) = &offer.network else {
            return Self::Open(poster, reference);
        };
        let row = (poster, reference, version, network, &offer.parameters);
        Self::Private(Digest::of("turn of a private load", &row))
    }
}
