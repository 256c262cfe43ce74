//! Loads: postings that the agent repeats under one reference until they are awarded, expire or are cancelled.
//!
//! [`life`] says why none is awarded twice, or after its end. [`reading`] gives each life the operators'
//! word, [`signing`] signs what it asks for, and [`store`] keeps them all.  A load ends with its version of the rule.

mod adding;
mod amendments;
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
mod traces;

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
    /// An earlier release has set it unless the load was safe from the deployments that were then its rule's other versions.
    #[serde(default)]
    transfer: Option<String>,
    /// An earlier release has set it if another folder had taken the load here. This one then never posts it.
    added_in: Option<String>,
    /// A lost round in which another folder may have had it awarded. Its owner has yet to deny that.
    unrecorded_round: Option<u64>,
}

impl Entry {
    /// It is not called free while it may have an award.
    fn life_after(&self, edit: impl FnOnce(&mut Life)) -> Life {
        let mut life = self.load.life;
        edit(&mut life);
        let is_free = matches!(life.state, LoadState::Cancelled | LoadState::Expired);
        if is_free && self.unrecorded_round.is_some() {
            life.state = LoadState::Unknown;
        }
        life
    }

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
        self.market_from(self.first_round())
    }

    /// That of the version which begins with this round.
    fn market_from(&self, first_round: u64) -> String {
        let market = super::market_of(&self.client);
        match first_round {
            0 => market,
            _ => format!("{market}-from-{first_round}"),
        }
    }

    /// Takes earlier versions' loads through the last of their rounds.
    pub(super) async fn end_former_loads(&self) -> Result<()> {
        for version in self.client.rules().before(self.first_round()) {
            let market = self.market_from(version.first_round);
            let mut changes = self.loads.subscribe();
            if self.loads.first_unread_round(&market).await?.is_none() {
                continue;
            }
            let former = self.under(version.first_round).await?;
            let ending = async {
                while self.loads.first_unread_round(&market).await?.is_some() {
                    changes.changed().await?;
                }
                anyhow::Ok(())
            };
            tokio::select! {
                biased;
                Err(error) = Box::pin(former.run_loads()) => return Err(error),
                ended = ending => ended?,
            }
        }
        Ok(())
    }

    /// For a rule that a refounding has lost.
    pub(crate) async fn cancel_all_loads(&self) -> Result<()> {
        let market = self.market();
        let cancelling = self.loads.change(|contents, change| {
            let entries = contents.entries.values();
            for entry in entries.filter(|it| it.market == market) {
                change.edit(entry, Life::cancel);
            }
            Ok(())
        });
        cancelling.await
    }

    /// The last round that can list anything of the party's, once there is one.
    async fn last_listed_round(&self) -> Option<u64> {
        let market = self.market();
        let mut revoked_after = self.loads.revoked_after.lock().get(&market).copied();
        // A revoked party can sign no withdrawal. What it has signed in the open rounds may still be listed.
        if revoked_after.is_none() && self.client.is_revoked() {
            let round = self.client.calendar().await.open.round + OPEN_ROUNDS;
            revoked_after = Some(
                *self
                    .loads
                    .revoked_after
                    .lock()
                    .entry(market)
                    .or_insert(round),
            );
        }
        let last_of_version = self.rounds().1.map(|end| end - 1);
        [self.last_round(), revoked_after, last_of_version]
            .into_iter()
            .flatten()
            .min()
    }

    fn note_hindrance(&self, hindrance: Option<String>) {
        let key = self.first_round();
        let mut hindrances = self.loads.hindrances.lock();
        match hindrance {
            Some(hindrance) => hindrances.insert(key, hindrance),
            None => hindrances.remove(&key),
        };
    }

    /// Takes the loads through one round after another. Ends only if the disk fails, or results cannot be read.
    pub(super) async fn run_loads(&self) -> Result<Infallible> {
        let market = self.market();
        let mut awaited = self.awaited.subscribe();
        let mut changes = self.loads.subscribe();
        let mut last_seen: Option<(reading::OwnListing, signing::Signing)> = None;
        loop {
            changes.mark_unchanged();
            let Some(round) = self.loads.first_unread_round(&market).await? else {
                self.note_hindrance(None);
                changes.changed().await?;
                continue;
            };
            let (listing, signing) = match &mut last_seen {
                Some(seen) if seen.0.round == round => seen,
                other => other.insert((self.own_listing(round).await?, Default::default())),
            };
            let calendar = self.calendar();
            let last_round = self.last_listed_round().await;

            self.leave_traces(listing, last_round).await;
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
