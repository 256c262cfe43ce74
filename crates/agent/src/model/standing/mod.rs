//! Standing bids: the agent bids for its party in every round, until an expiry or a cap on wins.
//!
//! The cap is on all that the party wins within a standing bid's limits. Three rules keep it:
//!
//! 1. Nothing is placed in a round until the wins of all earlier rounds are counted (`counting`).
//! 2. Every open auction within the limits that a bid of the party may win counts as won, whoever
//!    placed that bid (`choosing`).
//! 3. Each sheet is a [plan](bulkhead_protocol::series::Plan), which replaces every standing bid of the party that its
//!    signer has not counted (`placing`). So the bids of two folders never add up.
//!
//! A change to a standing bid is kept only once the open bids agree with it (`changing`). If it narrows the standing
//! bid, or removes it, a [tombstone](super::tombstones) stops the copies in other folders.
//!
//! Only the party's own sheets record what was placed. Those are durable before they are sent, and come
//! back from the operators after a lost disk.

pub mod backup;
pub mod changing;
pub mod choosing;
pub mod confirming;
pub mod counting;
pub mod market;
pub mod preview;
mod provenance;
pub mod quota;
pub mod suiting;
pub mod terms;
#[cfg(test)]
mod tests;

use super::problem::{Kind, Problem};
use bulkhead_primitives::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use terms::StandingTerms;
use utoipa::ToSchema;

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StandingBid {
    pub name: String,
    pub terms: StandingTerms,
    /// Auctions won within its limits, from the round in which it was made.
    pub won: u32,
    /// The first round whose wins are not yet in `won`.
    pub uncounted_round: u64,
    /// Auctions that it has bid in and lost, under a rule that tells not even the operators who wins. They count against
    /// the cap too, since to bid on after a loss alone would show a win.
    #[serde(default)]
    pub secretly_lost: u32,
    /// The last round in which an earlier release may have placed it. Those bids look like bids by hand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_unmarked_round: Option<u64>,
    /// Tells it from the earlier ones of its name, and from itself before it was narrowed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edition: Option<u32>,
    /// Set if another folder has removed or narrowed it. It bids no more until it is put again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_superseded: bool,
    /// Set beside that if it has come from the party's backup.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_restored: bool,
    /// The last round in which bids were chosen before it had expired. It answers for that round's offers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_live_round: Option<u64>,
}

/// By name, why a standing bid has placed less than it has room for.
pub type Hindrances = BTreeMap<String, String>;

impl StandingBid {
    /// It counts wins from this round on.
    pub fn new(name: String, terms: StandingTerms, round: u64, edition: u32) -> Self {
        Self {
            name,
            terms,
            won: 0,
            secretly_lost: 0,
            uncounted_round: round,
            last_unmarked_round: None,
            edition: Some(edition),
            is_superseded: false,
            is_restored: false,
            last_live_round: None,
        }
    }

    pub fn tombstone_name(&self) -> String {
        format!("standing bid {} {}", self.edition.unwrap_or(0), self.name)
    }

    /// Whether a copy of it could bid where or how these terms would not.
    pub fn is_narrowed_by(&self, terms: &StandingTerms) -> bool {
        !self.terms.bids_the_same_as(terms)
            || terms.wins_max < self.terms.wins_max
            || terms.expiry_micros() < self.terms.expiry_micros()
    }

    pub fn is_expired(&self, at: Time) -> bool {
        self.terms.expiry_micros() < Some(at.unix_micros)
    }

    /// How many more auctions it may win.
    pub fn wins_left(&self) -> u32 {
        self.terms
            .wins_max
            .saturating_sub(self.won.saturating_add(self.secretly_lost))
    }
}

/// Those that have not expired by then, and are not superseded.
pub fn live_at(time: Time, all: &[StandingBid]) -> Vec<StandingBid> {
    let is_live = |it: &&StandingBid| !it.is_expired(time) && !it.is_superseded;
    Vec::from_iter(all.iter().filter(is_live).cloned())
}

/// Each is compared with every auction of every round.
const STANDING_BIDS_MAX: usize = 500;

/// All the standing bids once this one is put, and this one as it is then.
pub fn with_standing_bid(
    all: &[StandingBid],
    standing: &StandingBid,
    must_be_new: bool,
) -> Result<(Vec<StandingBid>, StandingBid), Problem> {
    let mut next = all.to_vec();
    let Some(earlier) = next.iter_mut().find(|it| it.name == standing.name) else {
        if next.len() >= STANDING_BIDS_MAX {
            return Err(Problem::invalid(format!(
                "there may be {STANDING_BIDS_MAX} standing bids"
            )));
        }
        next.push(standing.clone());
        return Ok((next, standing.clone()));
    };
    if must_be_new {
        let advice = "a standing bid has this name already; choose another";
        return Err(Problem::new(Kind::Conflict, advice));
    }
    if !earlier.terms.counts_the_same_as(&standing.terms) {
        let advice =
            "a standing bid with other limits has this name; remove it, or choose another name";
        return Err(Problem::new(Kind::Conflict, advice));
    }
    earlier.terms = standing.terms.clone();
    if std::mem::take(&mut earlier.is_superseded) {
        earlier.edition = standing.edition;
        earlier.is_restored = false;
    }
    let changed = earlier.clone();
    Ok((next, changed))
}
