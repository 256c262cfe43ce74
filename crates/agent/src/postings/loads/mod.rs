//! Loads: postings that the agent repeats under one reference until they are awarded, expire or are cancelled.
//!
//! [`life`] says why none is awarded twice, or after its end. [`reading`] gives each life the operators'
//! word, [`signing`] signs what it asks for, and [`store`] keeps them all.

mod adding;
mod by_hand;
mod life;
mod list;
mod reading;
mod routes;
mod signing;
mod span;
mod store;
#[cfg(test)]
mod tests;

pub use life::LoadState;
pub use routes::routes;
pub use store::Loads;

use crate::{
    bidder::Bidder,
    events::{Event, News},
};
use anyhow::Result;
use bulkhead_protocol::ledger::OPEN_ROUNDS;
use life::Life;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use span::Span;
use std::{convert::Infallible, time::Duration};
use utoipa::ToSchema;

/// How long a sheet may take to be saved, and the pause after a failure.
const TRY_AGAIN: Duration = Duration::from_secs(5);

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// Its id. Each of its postings has this reference, and so has its award.
    reference: u64,
    /// The version of the rule under which it runs.
    deployment: String,
    parameters: Value,
    span: Span,
    #[serde(flatten)]
    life: Life,
}

/// A load, with what no event shows.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    load: Load,
    inputs: Map<String, Value>,
    /// The public output that says whether it is awarded.
    won_by: String,
    expiry_mark: Option<u64>,
    /// Names its cluster, deployment and party, since one folder may serve several in turn.
    market: String,
    /// The first round that took postings when it was added.
    #[serde(default)]
    added_for_round: u64,
}

impl Entry {
    /// The first round since its last result in which it could have run.
    fn due_round(&self) -> u64 {
        match self.load.life.run {
            Some(run) => run.round + 2,
            None => self
                .added_for_round
                .max(self.load.span.first_round.unwrap_or(0)),
        }
    }

    /// `refoundings` has the first void round of each.
    fn event(&self, refoundings: &[u64]) -> Option<Event> {
        let Load {
            reference,
            span,
            life,
            ..
        } = &self.load;
        let state = life.state;
        let news = match state {
            // That would be an event for each load in each round, and awards would wait behind them.
            LoadState::Waiting | LoadState::Open => return None,
            LoadState::Held => News::LoadHeld,
            LoadState::Awarded => News::LoadAwarded,
            LoadState::Expired => News::LoadExpired,
            LoadState::Cancelled => News::LoadCancelled,
            LoadState::Unknown => News::LoadUnknown,
        };
        let occasion = match state {
            LoadState::Held => json!([life.unread_round, refoundings.len()]),
            // Only a refounding that has reopened its round makes it another award.
            LoadState::Awarded => {
                let reopenings = refoundings.iter().filter(|it| **it < life.unread_round);
                json!([life.unread_round, reopenings.count()])
            }
            // A folder that has missed a listing comes to these in another round. A reference is used
            // again only once its span is over.
            _ => json!([span.last_round, span.expires]),
        };
        let subject = format!("load/{reference}/{state:?}/{occasion}");
        Some(Event::new(&self.market, &subject, news(self.load.clone())))
    }
}

impl Bidder {
    fn market(&self) -> String {
        super::market_of(&self.client)
    }

    /// To configure a later version of the rule is to leave this one.
    pub(crate) async fn cancel_loads_if_before(&self, configured: &Self) -> Result<()> {
        if self.client.welcome().deployment < configured.client.welcome().deployment {
            self.cancel_all_loads().await?;
        }
        Ok(())
    }

    /// For an owner who leaves this version of the rule.
    pub(crate) async fn cancel_all_loads(&self) -> Result<()> {
        let market = self.market();
        let cancelling = self.loads.change(|contents, change| {
            for entry in contents.of_market(&market) {
                change.edit(entry, Life::cancel);
            }
            Ok(())
        });
        cancelling.await
    }

    /// Takes the loads through one round after another. Ends only if the disk fails, or results cannot be read.
    pub(super) async fn run_loads(&self) -> Result<Infallible> {
        let market = self.market();
        let mut awaited = self.awaited.subscribe();
        let mut changes = self.loads.subscribe();
        let mut last_seen: Option<(reading::OwnListing, signing::Signing)> = None;
        let mut revoked_after = None;
        loop {
            changes.mark_unchanged();
            let Some(round) = self.loads.first_unread_round(&market).await? else {
                self.loads.hindrance.lock().take();
                changes.changed().await?;
                continue;
            };
            let (listing, signing) = match &mut last_seen {
                Some(seen) if seen.0.round == round => seen,
                other => other.insert((self.own_listing(round).await, Default::default())),
            };
            // A revoked party can sign no withdrawal. What it has signed in the open rounds may still be listed.
            if revoked_after.is_none() && self.client.is_revoked() {
                revoked_after = Some(self.client.calendar().await.open.round + OPEN_ROUNDS);
            }
            let calendar = self.calendar();
            let last_round = calendar.last_round.into_iter().chain(revoked_after).min();
            if round < awaited.borrow_and_update().round {
                self.read_for_loads(listing, last_round).await?;
                continue;
            }
            let steps = self.see_for_loads(listing, last_round).await?;
            let working = async {
                let pause = self.sign_for_loads(round, steps, signing).await;
                tokio::select! {
                    biased;
                    _ = changes.changed() => {}
                    _ = self.client.calendar_after(&calendar) => {}
                    () = self.host.sleep(pause.unwrap_or_default()), if pause.is_some() => {}
                }
            };
            tokio::select! {
                biased;
                _ = awaited.wait_for(|it| it.round > round) => {}
                () = working => {}
            }
        }
    }
}
