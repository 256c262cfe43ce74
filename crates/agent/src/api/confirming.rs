//! Listing what is offered, and answering.

use super::{
    Change, Checking, Naming, Round, Sending, Shared,
    bids::{Options, Target, send},
};
use crate::{
    driver::{AgentContext, TIMEOUT},
    model::{
        bids::Bid,
        confirming::{CONFIRM, Confirming, OFFERED},
        orders::{self, NewBid, Rows},
        problem::{Kind, Problem},
        results::Profile,
    },
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    response::Response,
};
use serde::Serialize;
use serde_json::Value;
use std::{collections::BTreeMap, sync::Arc};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

/// An auction that is offered to this party, or to another after this one has bid.
#[derive(Serialize, ToSchema)]
struct OfferedAuction {
    auction: u32,
    #[schema(value_type = HashMap<String, Value>)]
    parameters: Value,
    /// To whom. Null if the rule tells that only to the two sides. Unless it is this party, it can stand by.
    offered: Option<String>,
    /// This party's bids in it, but for the answer.
    bids: Vec<Bid>,
    /// Null if there is none yet. Its value is true to confirm or stand by.
    answer: Option<Bid>,
    /// If it is offered to this party: those of the parties that it names.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    profiles: BTreeMap<String, Profile>,
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(offered))
        .routes(routes!(confirm_offered))
        .routes(routes!(drop_offered))
}

/// What this party can confirm, or stand by for
#[utoipa::path(get, path = "/v1/rounds/{round}/offered", params(Round, Checking), responses(
    (status = OK, description = "By number", body = Vec<OfferedAuction>),
    (status = NOT_FOUND, description = "The rule's winners do not confirm", body = Problem),
    (status = CONFLICT, description = "The round has made no offers yet", body = Problem),
))]
async fn offered(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(checking): Query<Checking>,
) -> Result<Json<Vec<OfferedAuction>>, Problem> {
    let bidder = context.bidder_in(round).await?;
    let Some(rule) = Confirming::of(bidder.interface()) else {
        let reason = "under this rule an award is final, and nobody confirms it";
        return Err(Problem::new(Kind::NotFound, reason));
    };
    let window = bidder.window(round, rule.offer_stage);
    let is_read = window < *bidder.awaited.borrow();
    let current = bidder.client.current_window();
    // An empty list would be taken to mean that nothing needs an answer.
    if !is_read && current.is_some_and(|(current, _)| current <= window) {
        let reason = format!("round {round} has made no offers yet");
        return Err(Problem::new(Kind::Conflict, reason));
    }
    let results = bidder.host.timeout(TIMEOUT, bidder.results(window)).await;
    let results = results.ok_or_else(Problem::unreachable)??;
    let mut held: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut answers = BTreeMap::new();
    for bid in bidder.bids(round, checking.source()).await? {
        if bid.input == CONFIRM {
            answers.entry(bid.auction).or_insert(bid);
        } else if bid.competes(bidder.interface()) {
            held.entry(bid.auction).or_default().push(bid);
        }
    }
    let mut all = Vec::new();
    for result in results.auctions {
        let bids = held.remove(&result.auction).unwrap_or_default();
        let offered = result.named_as(OFFERED);
        let is_ours = offered == Some(&bidder.description.party);
        if rule.may_be_offered(&result) && (is_ours || !bids.is_empty()) {
            all.push(OfferedAuction {
                auction: result.auction,
                offered: offered.map(String::from),
                parameters: result.parameters,
                bids,
                answer: answers.remove(&result.auction),
                profiles: result.profiles,
            });
        }
    }
    Ok(Json(all))
}

/// Confirm auctions, or stand by for them
///
/// This sends `true` as the bid `confirm` in each. Where another party is offered the auction, that stands by.
#[utoipa::path(post, path = "/v1/rounds/{round}/confirm", params(Round, Options, Naming),
    request_body(content = Vec<u32>, description = "The auctions' numbers"), responses(Sending))]
async fn confirm_offered(
    State(context): Shared,
    change: Change,
    Path(Round { round }): Path<Round>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    answer(&context, change, round, options, &body, true).await
}

/// Drop auctions, or stand by for them no more
///
/// This sends `false` as the bid `confirm` in each. The last answer before the close counts.
/// If the quota has no room, it is sent as a withdrawal, which operators can see before the close.
#[utoipa::path(post, path = "/v1/rounds/{round}/drop", params(Round, Options, Naming),
    request_body(content = Vec<u32>, description = "The auctions' numbers"), responses(Sending))]
async fn drop_offered(
    State(context): Shared,
    change: Change,
    Path(Round { round }): Path<Round>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    answer(&context, change, round, options, &body, false).await
}

async fn answer(
    context: &AgentContext,
    change: Change,
    round: u64,
    options: Options,
    body: &[u8],
    will_haul: bool,
) -> Result<Response, Problem> {
    let bid = |auction| NewBid {
        auction,
        slot: 0,
        value: Some(will_haul.into()),
        withdraw: false,
        description: Default::default(),
    };
    let numbers = orders::json_rows(body, "auctions' numbers")?.into_iter();
    let rows: Rows = numbers.map(|(row, it)| (row, it.map(bid))).collect();
    let input = CONFIRM.into();
    send(context, change, Target { round, input }, options, |_, _| {
        Ok(rows.into())
    })
    .await
}
