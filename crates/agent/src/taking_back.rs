//! Taking back everything at once: all of a round's bids, or all that a removed device has signed.

use crate::{
    arrivals::Position,
    bidder::{AgentContext, Bidder},
    bids::Sent,
    caller::Caller,
    platform::ConnectInfo,
    problem::Problem,
    routes::{Sending, patience, respond},
};
use axum::{
    Extension,
    extract::{Path, Query, State},
    http::StatusCode,
    response::Response,
};
use bulkhead_client::{Error, Ticket};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(withdraw_all))
        .routes(routes!(disown))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Round {
    round: u64,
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
    let bidder = context.bidder().await?;
    bidder.check_admitted()?;
    let last = bidder.window(round, bidder.stages() - 1);
    bidder.check_open(last).await?;
    for window in bidder.client.open_windows(round).await {
        bidder.prepare_to_sign(window).await?;
    }
    arrival.turn(None).await?;
    let signing = bidder.signing.write().await;
    let tickets = bidder.client.withdraw_all(round).await;
    drop((signing, arrival));
    respond(bidder.await_notices(tickets, options).await?, Vec::new())
}

/// Disown the removed devices
///
/// For the owner alone, after a theft. In the rounds that were open at the last removal of a device, nothing counts
/// that any device had sent before it: no bid, withdrawal or posting. The party gets a fresh quota there.
#[utoipa::path(post, path = "/v1/account/disown", params(Options), responses(Sending))]
async fn disown(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    caller.check_owner()?;
    let bidder = context.bidder().await?;
    bidder.check_admitted()?;
    let tickets = bidder.patiently(bidder.client.disown()).await?;
    if tickets.is_empty() {
        let reason =
            "nothing was sent, because no removed device has had a part in a round that is open";
        return Err(Problem::new(StatusCode::CONFLICT, reason));
    }
    let sent = bidder.await_notices(Ok(tickets), options).await?;
    bidder.standing.look_again();
    respond(sent, Vec::new())
}

impl Bidder {
    async fn await_notices(
        &self,
        tickets: Result<Vec<Ticket>, Error>,
        options: Options,
    ) -> Result<Sent, Problem> {
        let window = self.calendar().open;
        let wait = patience(options.wait_ms);
        self.await_saved(window, tickets, "bid", &[0], wait).await
    }
}
