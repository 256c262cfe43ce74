//! Whose bids count in one window: rules NW3 and SU2.
//!
//! A load's [network](crate::network) and a [suspension](crate::suspension) are one filter on the lines of the agreed
//! sets. Neither is a reason to refuse a sheet, since operators at different points of the log would then judge it
//! differently. Workers and auditors both take the filter from here.

use crate::{input_schema::InputSpec, network::Invited};
use bulkhead_primitives::{AuctionId, Party};
use std::collections::{BTreeMap, BTreeSet};

/// Final once the window is agreed. The default bars nobody.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Bars {
    /// The runs that are by invitation, each with its poster and its network.
    pub private: BTreeMap<AuctionId, (Party, Invited)>,
    pub suspended: BTreeSet<Party>,
}

/// Those of one auction.
#[derive(Clone, Copy)]
pub struct AuctionBars<'a> {
    private: Option<&'a (Party, Invited)>,
    suspended: &'a BTreeSet<Party>,
}

impl Bars {
    pub fn of(&self, auction: AuctionId) -> AuctionBars<'_> {
        AuctionBars {
            private: self.private.get(&auction),
            suspended: &self.suspended,
        }
    }
}

impl AuctionBars<'_> {
    pub fn are_none(&self) -> bool {
        self.private.is_none() && self.suspended.is_empty()
    }

    /// Whether the party may see the auction. If not, a line there must not buy it the result.
    pub fn shows_to(&self, party: Party) -> bool {
        self.private
            .is_none_or(|(poster, invited)| party == *poster || invited.has(party))
    }

    /// Whether the party's lines for this input count.
    pub fn admits(&self, party: Party, input: &InputSpec) -> bool {
        if input.barred_by.registrar && self.suspended.contains(&party) {
            return false;
        }
        !input.barred_by.poster || self.shows_to(party)
    }
}
