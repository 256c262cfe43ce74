//! Taking back everything at once: all of a round's bids, or all that a removed device has signed.

use super::{Change, Naming, Round, Sending, Shared, caller::Caller, patience, status_of};
use crate::{
    driver::{AgentContext, arrivals::SlotId},
    model::{bids::BidStatus, load_orders::Undoing, problem::Problem},
};
use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use std::sync::Arc;
use tokio::sync::oneshot;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

const NOT_RESTORED_YET: &str = "a running agent sends this folder's loads again once this is saved; send this request again to make sure of that, and to learn which other loads it has undone";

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
/// Terms that this folder has changed in the round are sent again, and `notes` names the loads whose terms another device had changed.
/// If a stage with bids of yours has closed, the open ones are withdrawn all the same, and the answer is 409.
#[utoipa::path(
    delete,
    path = "/v1/rounds/{round}/bids",
    params(Round, Options, Naming),
    responses(Sending)
)]
async fn withdraw_all(
    State(context): Shared,
    change: Change,
    Path(Round { round }): Path<Round>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(change.position);
    arrival.set_slots([SlotId::Round(round)].into());
    let bidder = context.bidder_in(round).await?;
    let wait = patience(options.wait_ms);
    let sent = bidder
        .withdraw_all(&context.arrivals, arrival, change.name, round, wait)
        .await?;
    Ok((status_of(&sent)?, Json(sent)).into_response())
}

/// Disown the removed devices
///
/// For the owner alone, after a theft. In the rounds that were open at the last removal of a device, nothing counts
/// that any device had sent before it: no bid, withdrawal or load. The party gets a fresh quota there. What this folder
/// had sent of its loads and their terms is then sent again, and `notes` names the loads that another device had sent.
#[utoipa::path(post, path = "/v1/account/disown", params(Options), responses(Sending))]
async fn disown(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    caller.check_owner()?;
    let bidder = context.bidder().await?;
    let wait = patience(options.wait_ms);
    let (answer, answered) = oneshot::channel();
    let host = context.host.clone();
    // What the disowning undoes must be sent again even if the caller has hung up, or has had its answer.
    let disowning = async move {
        let restore = || bidder.restore_loads(&context.arrivals, Undoing::Disown, wait);
        let mut outcome = bidder.disown(wait).await;
        let mut is_owed = false;
        match &mut outcome {
            Ok(sent) if sent.status == BidStatus::Saved => sent.notes.extend(restore().await),
            Ok(sent) if sent.status == BidStatus::Pending && bidder.may_post() => {
                sent.notes.push(NOT_RESTORED_YET.into());
                is_owed = true;
            }
            _ => {}
        }
        answer.send(outcome).ok();
        if is_owed && bidder.until_disowning_is_settled().await.is_ok() {
            restore().await;
        }
    };
    host.spawn(disowning).detach();
    let sent = answered.await.map_err(anyhow::Error::from)??;
    Ok((status_of(&sent)?, Json(sent)).into_response())
}
