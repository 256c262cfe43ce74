//! Taking back everything at once: all of a round's bids, or all that a removed device has signed.

use super::{ConnectInfo, Round, Sending, Shared, caller::Caller, patience, status_of};
use crate::{
    driver::{AgentContext, arrivals::Position},
    model::{bids::BidStatus, problem::Problem},
};
use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(withdraw_all))
        .routes(routes!(disown))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Options {
    /// How long to wait for it to be saved. The default is 20 seconds.
    wait_ms: Option<u32>,
}

/// Withdraw all bids of a round
///
/// It covers every stage that is open, and the bids of every device, whether or not this one knows of them. It needs
/// no quota. Loads stay, and standing bids place nothing more in the round. You can bid again afterwards.
/// If a stage with bids of yours has closed, the open ones are withdrawn all the same, and the answer is 409.
#[utoipa::path(
    delete,
    path = "/v1/rounds/{round}/bids",
    params(Round, Options),
    responses(Sending)
)]
async fn withdraw_all(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Path(Round { round }): Path<Round>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    // It names no slots, so it waits for all earlier requests, and all later ones wait for it.
    let arrival = context.arrivals.add(position);
    let bidder = context.bidder_in(round).await?;
    let wait = patience(options.wait_ms);
    let sent = bidder.withdraw_all(arrival, round, wait).await?;
    Ok((status_of(&sent)?, Json(sent)).into_response())
}

/// Disown the removed devices
///
/// For the owner alone, after a theft. In the rounds that were open at the last removal of a device, nothing counts
/// that any device had sent before it: no bid, withdrawal or load. The party gets a fresh quota there. What this folder
/// had sent of its loads is then sent again, and `notes` names the loads that another device had sent.
#[utoipa::path(post, path = "/v1/account/disown", params(Options), responses(Sending))]
async fn disown(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Extension(caller): Extension<Caller>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    caller.check_owner()?;
    let bidder = context.bidder().await?;
    let wait = patience(options.wait_ms);
    let mut sent = bidder.disown(wait).await?;
    if sent.status == BidStatus::Saved {
        let arrival = context.arrivals.add(position);
        sent.notes.extend(bidder.restore_loads(arrival, wait).await);
    }
    Ok((status_of(&sent)?, Json(sent)).into_response())
}
