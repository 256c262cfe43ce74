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
//! bid, or removes it, a [tombstone](crate::tombstones) stops the copies in other folders.
//!
//! Only the party's own sheets record what was placed. Those are durable before they are sent, and come
//! back from the operators after a lost disk.

mod changing;
mod choosing;
mod confirming;
mod counting;
mod market;
mod placing;
mod preview;
mod provenance;
mod quota;
mod routes;
mod terms;
#[cfg(test)]
mod tests;

pub use routes::routes;
pub use terms::winning_output;

use crate::files;
use anyhow::Result;
use bulkhead_primitives::Time;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::PathBuf, sync::Arc};
use terms::StandingTerms;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};
use utoipa::ToSchema;

#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
struct StandingBid {
    name: String,
    terms: StandingTerms,
    /// Auctions won within its limits, from the round in which it was made.
    won: u32,
    /// The first round whose wins are not yet in `won`.
    uncounted_round: u64,
    /// The rounds that have added to `won`, and how much. A refounding takes back those that it makes void.
    #[serde(default)]
    won_by_round: Vec<(u64, u32)>,
    /// How many refoundings of the cluster `won` allows for.
    #[serde(default)]
    refoundings: Option<usize>,
    /// The last round in which an earlier release may have placed it. Those bids look like bids by hand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_unmarked_round: Option<u64>,
    /// Tells it from the earlier ones of its name, and from itself before it was narrowed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    edition: Option<u32>,
    /// Set if another folder has removed or narrowed it. It bids no more until it is put again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_superseded: bool,
    /// The last round in which bids were chosen before it had expired. It answers for that round's offers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_live_round: Option<u64>,
}

type Locked = OwnedMutexGuard<Vec<StandingBid>>;
/// By name, why a standing bid has placed less than it has room for.
type Hindrances = BTreeMap<String, String>;

pub struct StandingBids {
    file: PathBuf,
    /// Oldest first, as on disk. It is held while bids are signed, so none is signed after its removal.
    all: Arc<Mutex<Vec<StandingBid>>>,
    /// Held while bids are placed, and from a change's first amendment until it is on disk.
    placing: Mutex<()>,
    changed: Notify,
    hindrances: parking_lot::Mutex<Hindrances>,
}

impl StandingBids {
    pub fn open(file: PathBuf) -> Result<Self> {
        Ok(Self {
            all: Arc::new(Mutex::new(
                files::read_checked_blocking(&file)?.unwrap_or_default(),
            )),
            file,
            placing: Mutex::default(),
            changed: Notify::new(),
            hindrances: Default::default(),
        })
    }

    /// Has the agent drop what it is placing, and look at the open round anew.
    pub fn look_again(&self) {
        self.changed.notify_one();
    }

    pub async fn is_empty(&self) -> bool {
        self.lock().await.is_empty()
    }

    /// For those whose tombstones have been found.
    pub async fn supersede_if(&self, has_ended: impl Fn(&str) -> bool) -> Result<()> {
        let all = self.lock().await;
        let mut next = all.clone();
        for standing in &mut next {
            standing.is_superseded |= has_ended(&standing.tombstone_name());
        }
        if next != *all {
            self.replace(all, next).await?;
            self.look_again();
        }
        Ok(())
    }

    async fn lock(&self) -> Locked {
        self.all.clone().lock_owned().await
    }

    /// The disk comes first, so that nothing is bid on terms that a restart would forget.
    async fn replace(&self, all: Locked, next: Vec<StandingBid>) -> Result<Locked> {
        files::replace_checked(self.file.clone(), all, next).await
    }
}

impl StandingBid {
    fn tombstone_name(&self) -> String {
        format!("standing bid {} {}", self.edition.unwrap_or(0), self.name)
    }

    /// Whether a copy of it could bid where or how these terms would not.
    fn is_narrowed_by(&self, terms: &StandingTerms) -> bool {
        !self.terms.bids_the_same_as(terms)
            || terms.wins_max < self.terms.wins_max
            || terms.expiry_micros() < self.terms.expiry_micros()
    }

    fn is_expired(&self, at: Time) -> bool {
        self.terms.expiry_micros() < Some(at.unix_micros)
    }

    /// How many more auctions it may win.
    fn wins_left(&self) -> u32 {
        self.terms.wins_max.saturating_sub(self.won)
    }
}

/// Those that have not expired by then, and are not superseded.
fn live_at(time: Time, all: &[StandingBid]) -> Vec<StandingBid> {
    let is_live = |it: &&StandingBid| !it.is_expired(time) && !it.is_superseded;
    Vec::from_iter(all.iter().filter(is_live).cloned())
}
