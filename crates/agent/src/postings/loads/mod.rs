//! Loads: postings that the agent repeats under one reference until they are awarded, expire or are cancelled.
//!
//! [`life`] says why none is awarded twice, or after its end. [`reading`] gives each life the operators'
//! word, [`signing`] signs what it asks for, and [`store`] keeps them all.

mod adding;
mod life;
mod list;
mod reading;
mod routes;
mod signing;
mod span;
mod store;
#[cfg(test)]
mod tests;

pub use routes::routes;
pub use store::Loads;

use crate::{
    bidder::Bidder,
    events::{Event, News},
};
use anyhow::Result;
use life::{Life, LoadState};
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
}

impl Entry {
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
        let cluster = self.client.roster().origin().to_string();
        let deployment = self.client.welcome().deployment;
        format!("{cluster:.16}-d{deployment}-{}", self.description.party)
    }

    /// Takes the loads through one round after another. Ends only if the disk fails, or results cannot be read.
    pub(crate) async fn run_loads(&self) -> Result<Infallible> {
        let market = self.market();
        let mut awaited = self.awaited.subscribe();
        let mut changes = self.loads.subscribe();
        let mut last_seen: Option<(reading::OwnListing, signing::Signing)> = None;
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
            if round < awaited.borrow_and_update().round {
                self.read_for_loads(listing).await?;
                continue;
            }
            let steps = self.see_for_loads(listing).await?;
            let working = async {
                let is_done = self.sign_for_loads(round, steps, signing).await;
                tokio::select! {
                    biased;
                    _ = changes.changed() => {}
                    () = self.host.sleep(TRY_AGAIN), if !is_done => {}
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
