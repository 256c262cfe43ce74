//! The JSON API. These handlers' comments and types are its OpenAPI description.
//!
//! Auctions are numbered afresh in each round, so every bid names its round. One that is late is
//! refused, and never slides into the next round's auction of the same number.

use crate::{
    arrivals::Position,
    bidder::{AgentContext, ListSource, TIMEOUT},
    bids::{Bid, BidStatus, Sent},
    channel::{self, Channel},
    guard::{self, Guard},
    orders::{self, NewBid, Rows},
    problem::{self, Problem},
    program::{Auction, Description},
    results::Results,
    status::Status,
};
use axum::{
    Json, Router,
    body::Bytes,
    extract::{ConnectInfo, DefaultBodyLimit, Path, Query, State},
    http::{HeaderMap, StatusCode, header},
    middleware::{from_fn_with_state, map_response},
    response::{
        IntoResponse, Response,
        sse::{Event, KeepAlive, Sse},
    },
    routing::get,
};
use bulkhead_language::interface::Shape;
use futures::stream;
use serde::Deserialize;
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use utoipa::{IntoParams, IntoResponses, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

/// Enough for 200,000 bids as JSON.
pub const BODY_BYTES_MAX: usize = 16 << 20;

type Shared = State<Arc<AgentContext>>;
type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Bulkhead agent",
        description = "Bid as one party, and read verified results. A program connects to agent.sock in the \
            bidder's folder. The port is for the page alone. Any error is a Problem: 503 while too few \
            operators answer."
    ),
    components(schemas(Problem, Sent))
)]
struct Outline;

/// The API, for whoever passes the guard and has the channel's key.
pub fn for_port(context: Arc<AgentContext>, guard: Arc<Guard>, channel: Arc<Channel>) -> Router {
    // The API routes by the request that was inside the message.
    Router::new()
        .fallback_service(for_socket(context))
        .layer(from_fn_with_state(channel, channel::translate))
        .layer(from_fn_with_state(guard, guard::refuse_strangers))
}

/// The socket's permissions are its guard, and no web page can reach one.
pub fn for_socket(context: Arc<AgentContext>) -> Router {
    let (api, description) = OpenApiRouter::with_openapi(Outline::openapi())
        .routes(routes!(status))
        .routes(routes!(program))
        .routes(routes!(auctions))
        .routes(routes!(bids))
        .routes(routes!(send_bids))
        .routes(routes!(put_bid, withdraw_bid))
        .routes(routes!(results))
        .routes(routes!(stream_results))
        .with_state(context)
        .split_for_parts();
    api.route("/openapi.json", get(async move || Json(description)))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(map_response(problem::restate))
        .layer(map_response(end_connection))
}

/// Nothing would show when a second request on a connection was sent: see [`crate::arrivals`].
async fn end_connection(response: Response) -> impl IntoResponse {
    ([(header::CONNECTION, "close")], response)
}

/// Whether the cluster answers, and which round takes bids
///
/// This never waits.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, description = "How things stand", body = Status)))]
async fn status(State(context): Shared) -> Json<Status> {
    Json(context.status())
}

/// The deployed program: its inputs, its outputs, and what it releases
#[utoipa::path(get, path = "/v1/program", responses((status = OK, description = "The program", body = Description)))]
async fn program(State(context): Shared) -> Answer<Description> {
    Ok(Json(context.bidder().await?.description.clone()))
}

/// An open round's auctions
#[utoipa::path(get, path = "/v1/rounds/{round}/auctions", params(Round, Checking), responses(
    (status = OK, description = "Those that are listed so far, by number", body = Vec<Auction>),
    (status = CONFLICT, description = "The round is not open", body = Problem),
))]
async fn auctions(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(checking): Query<Checking>,
) -> Answer<Vec<Auction>> {
    let bidder = context.bidder().await?;
    Ok(Json(bidder.auctions(round, checking.source()).await?))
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
    let bidder = context.bidder().await?;
    Ok(Json(bidder.bids(round, checking.source()).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Checking {
    /// Give what the agent has, without asking the operators. It may lack auctions, and show bids
    /// that another folder has replaced. Without this, the answer in an outage is 503.
    #[serde(default)]
    unchecked: bool,
}

impl Checking {
    fn source(&self) -> ListSource {
        if self.unchecked {
            ListSource::Unchecked
        } else {
            ListSource::Operators
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Round {
    round: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Target {
    round: u64,
    /// The program's name for this kind of bid.
    input: String,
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
struct Wait {
    /// How long to wait for the bids to be saved. The default is 20,000.
    wait_ms: Option<u32>,
}

/// Only [`IntoResponses`] reads it.
#[expect(dead_code)]
#[derive(IntoResponses)]
enum Sending {
    /// Every bid is saved, and will count.
    #[response(status = OK)]
    Saved(Sent),
    /// Some are not saved yet. The agent goes on sending them.
    #[response(status = ACCEPTED)]
    Pending(Sent),
    /// The window is not open, the operators refused some of the bids, or a later request came first.
    #[response(status = CONFLICT)]
    Refused(Problem),
    /// Another process of this party may outrank some of the bids. Send them again.
    #[response(status = PRECONDITION_FAILED)]
    Contested(Problem),
    /// Some bids are wrong. None was sent.
    #[response(status = UNPROCESSABLE_ENTITY)]
    Wrong(Problem),
    /// Too few operators answer. Nothing was sent.
    #[response(status = SERVICE_UNAVAILABLE)]
    Unreachable(Problem),
}

async fn send(
    context: &AgentContext,
    position: Position,
    Target { round, input }: Target,
    Wait { wait_ms }: Wait,
    read: impl FnOnce(&Shape) -> Result<Rows, Problem>,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(position);
    let bidder = context.bidder().await?;
    let input = bidder.input(&input)?;
    let rows = read(&bidder.interface().inputs[usize::from(input)].shape)?;
    let wait = wait_ms.map_or(TIMEOUT, |millis| Duration::from_millis(millis.into()));
    let sent = bidder.send(arrival, round, input, rows, wait).await?;
    let status = match sent.status {
        BidStatus::Saved => StatusCode::OK,
        BidStatus::Pending => StatusCode::ACCEPTED,
        BidStatus::Contested => {
            return Err(Problem::new(
                StatusCode::PRECONDITION_FAILED,
                sent.failure(),
            ));
        }
        BidStatus::Unknown | BidStatus::Refused => {
            return Err(Problem::new(StatusCode::CONFLICT, sent.failure()));
        }
    };
    Ok((status, Json(sent)).into_response())
}

/// Send, amend or withdraw many bids
///
/// A CSV file has the columns `auction`, `slot` if need be, and the input's fields. A row whose fields are all
/// empty withdraws. If any row is wrong, none is sent. A repeat replaces the same bids, and
/// counts against the quota again.
#[utoipa::path(post, path = "/v1/rounds/{round}/bids/{input}", params(Target, Wait), responses(Sending),
    request_body(content((Vec<NewBid> = "application/json"), (String = "text/csv"))))]
async fn send_bids(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Path(target): Path<Target>,
    Query(wait): Query<Wait>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    orders::check_size(&body)?;
    let is_csv = headers
        .get(header::CONTENT_TYPE)
        .is_some_and(|kind| kind.as_bytes().starts_with(b"text/csv"));
    let read = |shape: &Shape| {
        if is_csv {
            orders::from_csv(&body, shape)
        } else {
            orders::from_json(&body)
        }
    };
    send(&context, position, target, wait, read).await
}

/// Send or amend one bid
#[utoipa::path(put, path = "/v1/rounds/{round}/bids/{input}/{auction}/{slot}", params(Target, Slot, Wait),
    request_body(content = Value, description = "As the input's schema says"), responses(Sending))]
async fn put_bid(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Path(target): Path<Target>,
    Path(Slot { auction, slot }): Path<Slot>,
    Query(wait): Query<Wait>,
    body: Bytes,
) -> Result<Response, Problem> {
    orders::check_size(&body)?;
    let value = serde_json::from_slice(&body).map_err(|error| format!("it is not JSON: {error}"));
    let bid = value.map(|value: Value| NewBid {
        auction,
        slot,
        value: Some(value),
        withdraw: false,
    });
    send(&context, position, target, wait, |_| Ok(vec![(0, bid)])).await
}

/// Withdraw one bid
///
/// Like a bid, a withdrawal counts once it is saved.
#[utoipa::path(
    delete,
    path = "/v1/rounds/{round}/bids/{input}/{auction}/{slot}",
    params(Target, Slot, Wait),
    responses(Sending)
)]
async fn withdraw_bid(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Path(target): Path<Target>,
    Path(Slot { auction, slot }): Path<Slot>,
    Query(wait): Query<Wait>,
) -> Result<Response, Problem> {
    let bid = NewBid {
        auction,
        slot,
        value: None,
        withdraw: true,
    };
    send(&context, position, target, wait, |_| Ok(vec![(0, Ok(bid))])).await
}

/// A round's results so far
#[utoipa::path(get, path = "/v1/rounds/{round}/results", params(Round), responses(
    (status = OK, description = "One for each stage that the agent has seen published", body = Vec<Results>),
))]
async fn results(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
) -> Answer<Vec<Results>> {
    let bidder = context.bidder().await?;
    let mut stages = Vec::new();
    for stage in 0..bidder.stages() {
        let window = bidder.window(round, stage);
        if window >= *bidder.awaited.borrow() {
            break;
        }
        let results = bidder.host.timeout(TIMEOUT, bidder.results(window)).await;
        stages.push(results.ok_or_else(Problem::unreachable)??);
    }
    Ok(Json(stages))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Start {
    /// The first round to send. The default is to send only what is published from now on.
    from: Option<u64>,
}

/// Results as they are published
///
/// Server-sent events, one for each window and in order. Each has its results on one `data:` line, and the id
/// `ROUND-STAGE`. To carry on after a break without a gap, send the last id as `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/results", params(Start), responses(
    (status = OK, description = "An endless stream", body = Results, content_type = "text/event-stream"),
))]
async fn stream_results(
    State(context): Shared,
    Query(Start { from }): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let bidder = context.bidder().await?;
    let window_of = |id: &str| {
        let (round, stage) = id.split_once('-')?;
        Some(bidder.window(round.parse().ok()?, stage.parse().ok()?))
    };
    let start = if let Some(id) = headers.get("last-event-id") {
        let Some(seen) = id.to_str().ok().and_then(window_of) else {
            return Err(Problem::invalid("no event has that id"));
        };
        seen.next(bidder.stages())
    } else if let Some(round) = from {
        bidder.window(round, 0)
    } else {
        *bidder.awaited.borrow()
    };
    let events = stream::try_unfold((bidder, start), async |(bidder, window)| {
        let event = Event::default().id(format!("{}-{}", window.round, window.stage));
        let event = event.json_data(bidder.results(window).await?)?;
        let next = window.next(bidder.stages());
        anyhow::Ok(Some((event, (bidder, next))))
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::default()))
}
