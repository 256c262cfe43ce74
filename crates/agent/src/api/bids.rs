//! The API of auctions and bids.
//!
//! Auctions are numbered afresh in each round, so every bid names its round. One that is late is
//! refused, and never slides into the next round's auction of the same number.

use super::{
    Answer, Change, Checking, Naming, ReadBack, Round, Sending, Shared, patience, status_of,
};
use crate::{
    driver::{
        AgentContext,
        sending::{BidRequest, Upload},
    },
    model::{
        bids::Bid,
        orders::{self, NewBid},
        problem::Problem,
        program::Auction,
    },
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    response::{IntoResponse, Response},
};
use bulkhead_language::{
    interface::{Input, Interface},
    json_text,
    table::{AuctionDescription, Parsed},
};
use serde::Deserialize;
use serde_json::Value;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(auctions))
        .routes(routes!(bids))
        .routes(routes!(send_bids))
        .routes(routes!(put_bid, withdraw_bid))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Search {
    /// Give what the agent has, without asking the operators. It may lack auctions. Without this, the answer in an
    /// outage is 503.
    #[serde(default)]
    unchecked: bool,
    /// For this request, in the place of what the party follows: a JSON object such as `/v1/following` takes.
    only: Option<String>,
}

/// An open round's auctions
#[utoipa::path(get, path = "/v1/rounds/{round}/auctions", params(Round, Search), responses(
    (status = OK, description = "Those that are listed so far, by number", body = Vec<Auction>),
    (status = CONFLICT, description = "The round is not open", body = Problem),
))]
async fn auctions(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(Search { unchecked, only }): Query<Search>,
) -> Answer<Vec<Auction>> {
    let bidder = context.bidder_in(round).await?;
    let Some(only) = only else {
        let source = Checking { unchecked }.source();
        return Ok(Json(bidder.auctions(round, source).await?));
    };
    if unchecked {
        return Err(Problem::invalid(
            "`only` asks the operators, so it cannot be `unchecked`",
        ));
    }
    let only = json_text::parse(only.as_bytes()).and_then(serde_json::from_value);
    let only = only.map_err(|error| {
        Problem::invalid(format!(
            "`only` must give parameters a list of values each: {error}"
        ))
    })?;
    Ok(Json(bidder.auctions_like(round, &only).await?))
}

/// This party's bids in a round, and what has become of each
#[utoipa::path(get, path = "/v1/rounds/{round}/bids", params(Round, Checking), responses(
    (status = OK, description = "By auction, input and slot", body = Vec<Bid>),
))]
async fn bids(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(checking): Query<Checking>,
) -> Answer<Vec<Bid>> {
    let bidder = context.bidder_in(round).await?;
    Ok(Json(bidder.bids(round, checking.source()).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Target {
    pub round: u64,
    /// The program's name for this kind of bid.
    pub input: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Slot {
    auction: u32,
    /// A party holds one bid in each slot. Use 0 unless you make several in one auction.
    slot: u8,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Options {
    /// How long to wait for what is sent to be saved. The default is 20,000.
    wait_ms: Option<u32>,
    /// Send nothing, and answer with the rows as the agent has understood them.
    #[serde(default)]
    dry_run: bool,
    /// Send a CSV file although it brings back bids that have been withdrawn.
    #[serde(default)]
    revive: bool,
}

pub async fn send(
    context: &AgentContext,
    change: Change,
    Target { round, input }: Target,
    options: Options,
    read: impl FnOnce(&Interface, &Input) -> Result<Parsed<NewBid>, Problem>,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(change.position);
    let bidder = context.bidder_in(round).await?;
    let input = bidder.input(&input)?;
    let interface = bidder.interface();
    let Parsed { rows, notes } = read(interface, &interface.inputs[usize::from(input)])?;
    let upload = Upload {
        may_revive: options.revive,
    };
    let request = BidRequest {
        name: change.name,
        round,
        input,
        rows,
        upload: change.is_csv.then_some(upload),
    };
    if options.dry_run {
        drop(arrival);
        let rows = bidder.read_back(request).await?;
        return Ok(Json(ReadBack { rows, notes }).into_response());
    }
    let mut sent = bidder
        .send(arrival, request, patience(options.wait_ms))
        .await?;
    sent.notes.extend(notes);
    Ok((status_of(&sent)?, Json(sent)).into_response())
}

/// Send, amend or withdraw many bids
///
/// A CSV file has the columns `round`, `auction`, `slot` if need be, and the input's fields, as the input's
/// `csv_template` shows. A row whose fields are all empty withdraws. If any row is wrong, none is sent.
/// A column `round`, or one that is named after a parameter, must agree with the auction. A row that has neither
/// is refused, since each round numbers its auctions afresh.
/// A repeat without an `Idempotency-Key` replaces the same bids, and counts against the quota again.
#[utoipa::path(post, path = "/v1/rounds/{round}/bids/{input}", params(Target, Options, Naming), responses(Sending),
    request_body(content((Vec<NewBid> = "application/json"), (String = "text/csv"))))]
async fn send_bids(
    State(context): Shared,
    change: Change,
    Path(target): Path<Target>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    let round = target.round;
    let is_csv = change.is_csv;
    let read = |interface: &Interface, input: &Input| {
        if is_csv {
            orders::from_csv(&body, interface, input, round)
        } else {
            Ok(orders::from_json(&body)?.into())
        }
    };
    send(&context, change, target, options, read).await
}

/// Send or amend one bid
#[utoipa::path(put, path = "/v1/rounds/{round}/bids/{input}/{auction}/{slot}", params(Target, Slot, Options, Naming),
    request_body(content = Value, description = "As the input's schema says"), responses(Sending))]
async fn put_bid(
    State(context): Shared,
    change: Change,
    Path(target): Path<Target>,
    Path(Slot { auction, slot }): Path<Slot>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    let value = serde_json::from_slice(&body).map_err(|error| format!("it is not JSON: {error}"));
    let bid = value.map(|value: Value| NewBid {
        auction,
        slot,
        value: Some(value),
        withdraw: false,
        description: AuctionDescription::default(),
    });
    send(&context, change, target, options, |_, _| {
        Ok(vec![(0, bid)].into())
    })
    .await
}

/// Withdraw one bid
///
/// Like a bid, a withdrawal counts once it is saved.
#[utoipa::path(
    delete,
    path = "/v1/rounds/{round}/bids/{input}/{auction}/{slot}",
    params(Target, Slot, Options, Naming),
    responses(Sending)
)]
async fn withdraw_bid(
    State(context): Shared,
    change: Change,
    Path(target): Path<Target>,
    Path(Slot { auction, slot }): Path<Slot>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    let bid = NewBid {
        auction,
        slot,
        value: None,
        withdraw: true,
        description: AuctionDescription::default(),
    };
    send(&context, change, target, options, |_, _| {
        Ok(vec![(0, Ok(bid))].into())
    })
    .await
}
