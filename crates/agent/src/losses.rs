//! Telling of the windows whose results a disaster has taken.
//!
//! The agent goes on after such a window. It never takes one for a window without awards: a load that ran
//! there runs no more, and a standing bid counts its bids there as won.

use crate::{
    bidder::{AgentContext, Bidder},
    events::{Event, News},
};
use anyhow::Result;
use axum::{extract::State, response::Response};
use bulkhead_primitives::Window;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;

/// Before the name of a window's awards, this makes the name of the events about its loss.
pub const LOST: &str = "lost-";

/// A stage of a round that this folder has no results of, and that the operators cannot give. It may have had awards.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct LostRound {
    pub deployment: String,
    pub round: u64,
    pub stage: u8,
}

impl Bidder {
    pub fn as_lost(&self, window: Window) -> LostRound {
        LostRound {
            deployment: self.description.deployment.clone(),
            round: window.round,
            stage: window.stage,
        }
    }

    pub async fn announce_loss(&self, window: Window) -> Result<()> {
        let source = format!("{LOST}{}", self.batch_name(window));
        let news = News::RoundLost(self.as_lost(window));
        let mut events = vec![Event::new(&self.description.party, &source, news)];
        events.extend(self.undecided_offers(window).await?);
        self.events.add(&source, events).await
    }
}

/// Any list may lack what a lost round had, and a list has no field in which to say so.
pub async fn add_header(
    State(context): State<Arc<AgentContext>>,
    mut response: Response,
) -> Response {
    let count = context.awards.progress.lost().len();
    if count > 0 {
        response.headers_mut().insert("lost-rounds", count.into());
    }
    response
}
