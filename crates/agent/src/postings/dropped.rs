//! Postings whose sheet was saved, and whose round goes without them all the same.
//!
//! A posting's sheet belongs to the round before its own, so the sheet's fate does not tell of this.

use super::{Outcome, OutcomeKind, Posting, market_of};
use crate::{
    bidder::Bidder,
    bids::BidStatus,
    events::{Event, News},
    problem::Problem,
};
use anyhow::Result;
use axum::http::StatusCode;
use bulkhead_client::Client;
use bulkhead_primitives::Window;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::fmt;
use utoipa::ToSchema;

/// What an event tells of a posting that will not run.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct DroppedPosting {
    deployment: String,
    round: u64,
    reference: u64,
    parameters: Value,
    reason: String,
}

/// Why none of the postings for a round is listed.
#[derive(Clone, Copy)]
pub enum Dropped {
    Void { round: u64 },
    Retired { round: u64, last_round: u64 },
    NewVersion { round: u64 },
}

impl Dropped {
    pub fn of(client: &Client, round: u64) -> Option<Self> {
        if let Some(last_round) = client.known_calendar()?.retired_before(round) {
            return Some(Self::Retired { round, last_round });
        }
        if client.rules().begins_at(round) {
            return Some(Self::NewVersion { round });
        }
        let sent_in = client.posting_window(round)?;
        let lineage = client.roster().lineage();
        let runs_in = Window { round, ..sent_in };
        (lineage.genesis_of(sent_in) != lineage.genesis_of(runs_in)).then_some(Self::Void { round })
    }
}

impl fmt::Display for Dropped {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Void { round } => write!(
                out,
                "the operators have refounded their cluster, so the postings for round {round} are void; post again for a later round"
            ),
            Self::NewVersion { round } => write!(
                out,
                "round {round} is the first under a new version of the rule, so nothing can be posted for it; post for a later round"
            ),
            Self::Retired { round, last_round } => write!(
                out,
                "round {round} will never open: the rule is retired after round {last_round}"
            ),
        }
    }
}

/// Gives a round's postings their outcome, if they are dropped.
pub(super) fn mark(client: &Client, round: u64, postings: &mut [Posting]) {
    let Some(dropped) = Dropped::of(client, round) else {
        return;
    };
    for posting in postings.iter_mut().filter(|it| it.may_run()) {
        posting.status = BidStatus::Refused;
        posting.reason = Some(dropped.to_string());
        posting.earlier = None;
        posting.undecided.clear();
        posting.outcome = Some(Outcome {
            fate: match dropped {
                Dropped::Void { .. } => OutcomeKind::Void,
                Dropped::Retired { .. } => OutcomeKind::Retired,
                Dropped::NewVersion { .. } => OutcomeKind::NewVersion,
            },
            auction: None,
            taken_by: None,
            version: posting.content.version,
        });
    }
}

impl Bidder {
    pub(super) fn check_not_dropped(&self, round: u64) -> Result<(), Problem> {
        match Dropped::of(&self.client, round) {
            Some(dropped) => Err(Problem::new(StatusCode::CONFLICT, dropped.to_string())),
            None => Ok(()),
        }
    }

    /// Ends once the rule is retired or has a new version, and that is told.
    pub(super) async fn announce_dropped_postings(&self) -> Result<()> {
        // The agent may have been away while those began.
        for version in self.client.rules().before(self.first_round() + 1) {
            if version.first_round > self.client.welcome().since.round {
                let former = self.under(version.first_round - 1).await?;
                former.announce_dropped_from(version.first_round).await?;
            }
        }
        if !self.may_post() {
            return Ok(());
        }
        for round in self.first_void_rounds() {
            self.announce_dropped_from(round).await?;
        }
        let mut calendar = self.calendar();
        loop {
            if let (_, Some(end)) = self.rounds() {
                return self.announce_dropped_from(end).await;
            }
            if let Some(last_round) = calendar.last_round {
                return self.announce_dropped_from(last_round + 1).await;
            }
            calendar = self.client.calendar_after(&calendar).await;
        }
    }

    async fn announce_dropped_from(&self, round: u64) -> Result<()> {
        let Some(dropped) = Dropped::of(&self.client, round).filter(|_| self.may_post()) else {
            return Ok(());
        };
        self.client.catch_up(round - 1).await?;
        let market = market_of(&self.client);
        let mut events = Vec::new();
        for posting in self.known_postings(round).await? {
            let fate = posting.outcome.map(|it| it.fate);
            if matches!(
                fate,
                Some(OutcomeKind::Void | OutcomeKind::Retired | OutcomeKind::NewVersion)
            ) {
                let reference = posting.reference;
                let news = News::PostingDropped(DroppedPosting {
                    deployment: self.description.deployment.clone(),
                    round,
                    reference,
                    parameters: posting.content.parameters,
                    reason: dropped.to_string(),
                });
                let subject = format!("posting/{round}/{reference}/dropped");
                events.push(Event::new(&market, &subject, news));
            }
        }
        let source = format!("dropped-postings-{market}-{round}");
        self.events.add(&source, events).await
    }
}
