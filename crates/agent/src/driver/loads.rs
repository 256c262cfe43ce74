//! How a poster's loads stand, by the listings and by the rows that any of its folders has signed since.

use super::{AgentContext, Bidder, TIMEOUT};
use crate::model::{
    bids::{BidStatus, Sent, judge},
    loads::{Load, UnlistedRows},
    problem::{Kind, Problem},
    references::Spellings,
};
use anyhow::Result;
use bulkhead_primitives::Window;
use bulkhead_protocol::{ledger::OPEN_ROUNDS, load::Reference};
use serde::Serialize;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use utoipa::ToSchema;

/// How long a request waits for a round's listing, which follows the results of the round before.
pub(super) const LISTING_PATIENCE: Duration = Duration::from_secs(5);

/// What became of a request's loads.
#[derive(Serialize, ToSchema)]
pub struct Posted {
    #[serde(flatten)]
    pub sent: Sent,
    /// How many of its references had no live load.
    pub(super) new: usize,
    /// The references that were passed over, since their loads have ended.
    #[schema(value_type = Vec<String>)]
    pub(super) ended: Vec<Reference>,
}

/// A request that posts, changes or cancels one load.
#[derive(Serialize, ToSchema)]
pub struct SignedRow {
    #[schema(value_type = String)]
    reference: Reference,
    version: u64,
    /// Whether it cancels the load.
    withdrawn: bool,
    status: BidStatus,
    reason: Option<String>,
    /// Set if it is pending, and waiting will not save it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_objected_to: bool,
}

impl AgentContext {
    pub async fn poster(&self) -> Result<Arc<Bidder>, Problem> {
        let mut bidder = self.bidder().await?;
        // A version that lets the party post may have begun a moment ago.
        if !bidder.may_post() && bidder.client.rules().latest().first_round > bidder.first_round {
            self.host.timeout(TIMEOUT, bidder.client.calendar()).await;
            bidder = self.bidder().await?;
        }
        bidder.check_poster()?;
        Ok(bidder)
    }

    /// The last load under each of these references.
    pub async fn loads(
        &self,
        references: &BTreeSet<Reference>,
        is_checked: bool,
    ) -> Result<Vec<Load>, Problem> {
        let unlisted = self.unlisted_rows(is_checked).await?;
        let loads = &self.store.state().market.loads;
        let spellings = Spellings::of(references, loads, &unlisted);
        let find = |it| loads.find(spellings.stored(it), &unlisted);
        references.iter().map(find).collect()
    }

    /// What the party has signed of its loads since the last listing, on any folder. Without the operators, this
    /// folder's word will do unless it is new.
    pub async fn unlisted_rows(&self, is_checked: bool) -> Result<UnlistedRows, Problem> {
        let is_connected = || self.bidder.borrow().is_some();
        if is_checked && !self.await_past(is_connected).await && self.is_new() {
            return Err(Problem::unreachable());
        }
        let Some(bidder) = self.bidder.borrow().clone().filter(|it| it.may_post()) else {
            return Ok(UnlistedRows::new());
        };
        if is_checked && !self.is_cut_off() {
            bidder.catch_up_on_loads().await?;
        }
        Ok(bidder.unlisted_rows().await?)
    }
}

impl Bidder {
    fn check_poster(&self) -> Result<(), Problem> {
        let checked = self.interface().check_poster(self.client.party());
        checked.map_err(|mut reason| {
            let coming = self.client.rules().latest().first_round;
            if coming > self.first_round {
                reason += &format!("; a new version of the rule begins with round {coming}");
            }
            Problem::new(Kind::Forbidden, reason)
        })
    }

    /// The first round in which a load that is posted now can run.
    pub fn posting_round(&self) -> Option<u64> {
        let (window, _) = self.client.current_window().filter(|_| self.may_post())?;
        let round = window.round + 1;
        let is_retired = self.calendar().retired_before(round).is_some();
        // A load cannot cross into another version of the rule.
        (!is_retired && !self.client.rules().begins_at(round)).then_some(round)
    }

    /// Reads the open round's listing if that comes soon, and other folders' rows since.
    pub(super) async fn catch_up_on_loads(&self) -> Result<(), Problem> {
        self.catch_up_on_loads_within(LISTING_PATIENCE).await
    }

    pub(super) async fn catch_up_on_loads_within(&self, patience: Duration) -> Result<(), Problem> {
        let window = self.calendar().open;
        let open = window.round;
        let catching_up = async {
            self.await_own_loads(open.saturating_sub(OPEN_ROUNDS)).await;
            let listing = self.await_own_loads(open);
            self.host.timeout(patience, listing).await;
            let listed = self.store.state().market.loads.listed;
            for round in listed..=open {
                self.catch_up(round).await?;
            }
            anyhow::Ok(())
        };
        let outcome = self.host.timeout(TIMEOUT, catching_up).await;
        outcome.ok_or_else(Problem::unreachable)??;
        *self.loads_read_before.lock() = Some(window);
        Ok(())
    }

    /// Whether this folder has all the party's rows of the windows before this one, or the listings that they have made.
    pub(super) fn has_read_loads_before(&self, window: Window) -> bool {
        let is_listed = window.stage == 0 && self.store.state().market.loads.listed >= window.round;
        is_listed || *self.loads_read_before.lock() == Some(window)
    }

    /// The names of the poster's inputs that can go with a row.
    pub(super) fn sealable_inputs(&self) -> Vec<&str> {
        let interface = self.interface();
        let needs_number = |name| {
            let index = interface.input_named(name);
            index.is_ok_and(|it| self.client.engine().needs_auction_number(it.into()))
        };
        let inputs = interface.posted_inputs().filter(|it| !it.of_group);
        let names = inputs.map(|it| it.name.as_str());
        names.filter(|it| !needs_number(it)).collect()
    }

    pub(super) async fn unlisted_rows(&self) -> Result<UnlistedRows> {
        let listed = self.store.state().market.loads.listed;
        let mut rows = self.client.pending_rows(listed).await?;
        // The next process on this folder must not judge anew what this one has told.
        self.client.flush().await?;
        rows.sort_by_key(|it| (it.window, it.row.version));
        let mut unlisted = UnlistedRows::new();
        for pending in rows {
            let (status, _) = judge(pending.progress.fate);
            if status == BidStatus::Refused {
                continue;
            }
            let reference = &pending.row.reference;
            let rows = unlisted.entry(reference.clone()).or_default();
            rows.round = pending.window.round;
            rows.is_pending = status != BidStatus::Saved;
            rows.is_cancelled = pending.row.offer.is_none();
            if let Some(offer) = &pending.row.offer {
                let version = self.under(pending.window.round).await?;
                let load = version.describe_load(
                    reference,
                    &offer.parameters,
                    offer.span,
                    &offer.network,
                )?;
                rows.posted = Some((load, offer.seen));
            }
        }
        Ok(unlisted)
    }

    pub async fn signed_rows(&self, round: u64) -> Result<Vec<SignedRow>> {
        let mut rows = self.client.pending_rows(round).await?;
        self.client.flush().await?;
        rows.retain(|it| it.window.round == round);
        rows.sort_by_key(|it| (it.window, it.row.version));
        let mut latest = std::collections::BTreeMap::new();
        for pending in rows {
            let (status, reason) = judge(pending.progress.fate);
            let objection = pending.progress.objection.filter(|it| it.is_objection());
            let row = SignedRow {
                reference: pending.row.reference.clone(),
                version: pending.row.version,
                withdrawn: pending.row.offer.is_none(),
                status,
                reason: reason.or(objection.map(|it| it.to_string())),
                is_objected_to: objection.is_some(),
            };
            latest.insert(pending.row.reference, row);
        }
        Ok(latest.into_values().collect())
    }
}
