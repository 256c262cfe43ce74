//! The API of one round as a whole.

use super::{Answer, Checking, Round, Shared};
use crate::{
    driver::{AgentContext, rounds::RoundState},
    model::{program::Description, sheets::Sheet},
};
use axum::{
    Json,
    extract::{Path, Query, State},
};
use std::sync::Arc;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(open_round))
        .routes(routes!(round))
        .routes(routes!(program_of_round))
        .routes(routes!(sheets))
}

/// The round that takes bids now
///
/// Unlike `/v1/status`, this asks the operators. Once a retired rule has ended, it is the round after the last.
#[utoipa::path(get, path = "/v1/rounds/open", responses((status = OK, description = "How it stands", body = RoundState)))]
async fn open_round(State(context): Shared) -> Answer<RoundState> {
    let round = context.welcomed().await?.open_round().await?;
    Ok(Json(context.bidder_in(round).await?.round_state(round)))
}

/// How a round stands, as the agent has last heard
#[utoipa::path(get, path = "/v1/rounds/{round}", params(Round), responses((status = OK, description = "How it stands", body = RoundState)))]
async fn round(State(context): Shared, Path(Round { round }): Path<Round>) -> Answer<RoundState> {
    Ok(Json(context.bidder_in(round).await?.round_state(round)))
}

/// The version of the program that a round runs
#[utoipa::path(get, path = "/v1/rounds/{round}/program", params(Round), responses((status = OK, description = "The program", body = Description)))]
async fn program_of_round(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
) -> Answer<Description> {
    let bidder = context.bidder_in(round).await?;
    Ok(Json(Description::clone(&bidder.description)))
}

/// Each sheet that this party has sent in a round, and what has become of it
///
/// A sheet is some bids or loads under one signature. Unlike the list of bids, this has every amendment.
#[utoipa::path(get, path = "/v1/rounds/{round}/sheets", params(Round, Checking), responses(
    (status = OK, description = "Those of every device, the earliest first", body = Vec<Sheet>),
))]
async fn sheets(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(checking): Query<Checking>,
) -> Answer<Vec<Sheet>> {
    let bidder = context.bidder_in(round).await?;
    Ok(Json(bidder.sheets(round, checking.source()).await?))
}
