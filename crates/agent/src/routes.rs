//! The JSON API. These handlers' comments and types are its OpenAPI description.
//!
//! Auctions are numbered afresh in each round, so every bid names its round. One that is late is
//! refused, and never slides into the next round's auction of the same number.

use crate::{
    arrivals::Position,
    awards,
    bidder::{AgentContext, ListSource, TIMEOUT},
    bids::{Bid, BidStatus, Sent},
    caller::{self, Caller},
    digits,
    orders::{self, NewBid},
    platform::{self, ConnectInfo},
    postings, preferences,
    problem::{self, Problem},
    program::{Auction, Description},
    proofs, request_checks,
    results::Results,
    schemas,
    sending::{BidRequest, Upload},
    standing,
    status::Status,
    successor, tokens,
};
use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, FromRequestParts, Path, Query, State},
    http::{HeaderMap, StatusCode, header, request::Parts},
    middleware::{from_fn, from_fn_with_state, map_response, map_response_with_state},
    response::{IntoResponse, Response, sse::Event},
    routing::get,
};
use bulkhead_client::RequestName;
use bulkhead_language::{
    interface::{Input, Interface},
    table::{AuctionDescription, Parsed},
};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use utoipa::{IntoParams, IntoResponses, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

/// Enough for 200,000 bids as JSON.
pub const BODY_BYTES_MAX: usize = 16 << 20;

pub const IF_DEPLOYMENT: &str = "if-deployment";
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";

type Shared = State<Arc<AgentContext>>;
type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Bulkhead agent",
        description = "Bid and post auctions as one party, and read verified results. A program connects to agent.sock in the \
            bidder's folder, or with a colleague's token to the https address. The plain port is for the page alone. Any error is a \
            Problem: 503 while too few operators answer. An integer beyond 2^53 - 1 is written \
            as a string. A request with the header `If-Deployment: NAME` gets 412 once the owner has accepted a later version of the rule."
    ),
    components(schemas(Problem, Sent))
)]
struct Outline;

/// Each request needs a [`Caller`], and each change a [`Position`].
pub fn api(context: Arc<AgentContext>) -> Router {
    let (api, description) = OpenApiRouter::with_openapi(Outline::openapi())
        .routes(routes!(status))
        .routes(routes!(program))
        .routes(routes!(auctions))
        .routes(routes!(bids))
        .routes(routes!(send_bids))
        .routes(routes!(put_bid, withdraw_bid))
        .merge(crate::taking_back::routes())
        .merge(postings::routes())
        .routes(routes!(results))
        .routes(routes!(stream_results))
        .routes(routes!(proofs::prove_award))
        .routes(routes!(proofs::prove_bids))
        .merge(standing::routes())
        .merge(crate::following::routes())
        .merge(preferences::routes())
        .merge(crate::profiles::routes())
        .merge(crate::account::routes())
        .merge(awards::routes())
        .merge(crate::confirming::routes())
        .merge(crate::events::routes())
        .merge(successor::routes())
        .merge(tokens::routes())
        .route_layer(from_fn_with_state(
            context.clone(),
            successor::check_version,
        ))
        .with_state(context.clone())
        .split_for_parts();
    let description = Arc::new(json!(description));
    let refuse_unknown_options =
        from_fn_with_state(description.clone(), request_checks::refuse_unknown_options);
    let tell_of_losses = map_response_with_state(context.clone(), crate::losses::add_header);
    // The program's own types are known once the operators have welcomed the agent.
    let describe = async move || {
        let mut description = Value::clone(&description);
        schemas::complete(&mut description);
        if let Some(bidder) = context.bidder.borrow().as_ref() {
            schemas::specialise(&mut description, &bidder.description);
        }
        Json(description)
    };
    api.route("/openapi.json", get(describe))
        .route_layer(from_fn(request_checks::check_body))
        .route_layer(refuse_unknown_options)
        .layer(from_fn(caller::refuse_changes_by_readers))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(map_response(problem::restate))
        .layer(map_response(digits::keep))
        .layer(tell_of_losses)
}

/// Whether the cluster answers, and which round takes bids
///
/// This never waits.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, description = "How things stand", body = Status)))]
async fn status(State(context): Shared, Extension(caller): Extension<Caller>) -> Json<Status> {
    Json(context.status(caller))
}

/// The deployed program: its inputs, its outputs, and what it releases
#[utoipa::path(get, path = "/v1/program", responses((status = OK, description = "The program", body = Description)))]
async fn program(State(context): Shared) -> Answer<Description> {
    Ok(Json(Description::clone(
        &context.bidder().await?.description,
    )))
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
    let bidder = context.bidder_in(round).await?;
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
    let bidder = context.bidder_in(round).await?;
    Ok(Json(bidder.bids(round, checking.source()).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Checking {
    /// Give what the agent has, without asking the operators. It may lack auctions, and show bids or postings
    /// that another folder has replaced. Without this, the answer in an outage is 503.
    #[serde(default)]
    unchecked: bool,
}

impl Checking {
    pub fn source(&self) -> ListSource {
        if self.unchecked {
            ListSource::Unchecked
        } else {
            ListSource::Operators
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Round {
    pub round: u64,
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

/// Only [`IntoParams`] reads it.
#[expect(dead_code)]
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Naming {
    /// Your own name for this request, new for each in a round. A repeat with the same name signs nothing,
    /// costs no quota, and is answered as the first would be now, also after the close.
    #[param(rename = "Idempotency-Key")]
    key: Option<String>,
}

/// What the head of a request to bid or post says of it.
pub struct Change {
    pub position: Position,
    pub name: Option<RequestName>,
    is_csv: bool,
}

impl<S: Send + Sync> FromRequestParts<S> for Change {
    type Rejection = Response;

    async fn from_request_parts(head: &mut Parts, state: &S) -> Result<Self, Response> {
        let position = ConnectInfo::from_request_parts(head, state).await;
        let ConnectInfo(position) = position.map_err(IntoResponse::into_response)?;
        let key = head.headers.get(IDEMPOTENCY_KEY);
        // It comes of a variable that is not set, and would make each amendment a repeat.
        if key.is_some_and(|key| key.is_empty()) {
            return Err(Problem::invalid("the Idempotency-Key is empty").into_response());
        }
        let name = key.map(RequestName::new);
        let is_csv = is_csv(&head.headers);
        Ok(Self {
            position,
            name,
            is_csv,
        })
    }
}

pub fn patience(wait_ms: Option<u32>) -> Duration {
    wait_ms.map_or(TIMEOUT, |millis| Duration::from_millis(millis.into()))
}

/// The answer with `dry_run`.
#[derive(Serialize)]
pub struct ReadBack<T> {
    pub rows: Vec<T>,
    /// What was passed over in a CSV file.
    pub notes: Vec<String>,
}

/// Only [`IntoResponses`] reads it.
#[expect(dead_code)]
#[derive(IntoResponses)]
pub enum Sending {
    /// All are saved, and will count.
    #[response(status = OK)]
    Saved(Sent),
    /// Some are not saved yet. The agent goes on sending them.
    #[response(status = ACCEPTED)]
    Pending(Sent),
    /// The window is not open, the operators refused some, a later request came first, or the request needs confirming.
    #[response(status = CONFLICT)]
    Refused(Problem),
    /// Another process of this party may outrank some. Send them again.
    #[response(status = PRECONDITION_FAILED)]
    Contested(Problem),
    /// Some are wrong. None was sent.
    #[response(status = UNPROCESSABLE_ENTITY)]
    Wrong(Problem),
    /// Too few operators answer. Nothing was sent.
    #[response(status = SERVICE_UNAVAILABLE)]
    Unreachable(Problem),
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
    bidder.check_no_terms_of_loads(round, input, &rows).await?;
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
    let sent = bidder
        .send(arrival, request, patience(options.wait_ms))
        .await?;
    respond(sent, notes)
}

pub fn is_csv(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|kind| {
        kind.as_bytes()
            .to_ascii_lowercase()
            .starts_with(b"text/csv")
    })
}

pub fn respond(mut sent: Sent, notes: Vec<String>) -> Result<Response, Problem> {
    sent.notes = notes;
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

/// A round's results so far
#[utoipa::path(get, path = "/v1/rounds/{round}/results", params(Round), responses(
    (status = OK, description = "One for each stage that the agent has seen published", body = Vec<Results>),
))]
async fn results(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
) -> Answer<Vec<Results>> {
    let bidder = context.bidder_in(round).await?;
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
/// `ROUND-STAGE`, which more may follow. To carry on after a break without a gap, send the last id as `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/results", params(Start), responses(
    (status = OK, description = "An endless stream", body = Results, content_type = "text/event-stream"),
))]
async fn stream_results(
    State(context): Shared,
    Query(Start { from }): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let bidder = context.bidder().await?;
    let start = if let Some(id) = headers.get("last-event-id") {
        let next = bidder.window_after(id.to_str().unwrap_or_default());
        let next = context
            .host
            .timeout(TIMEOUT, next)
            .await
            .ok_or_else(Problem::unreachable)?;
        next.ok_or_else(|| Problem::invalid("no event has that id"))?
    } else if let Some(round) = from {
        bidder.window(round, 0)
    } else {
        *bidder.awaited.borrow()
    };
    let mut current = context.bidder.subscribe();
    let replaced = async move { drop(current.wait_for(Option::is_none).await) };
    let events = stream::try_unfold((bidder, start), async |(bidder, window)| {
        let event = Event::default().id(bidder.id_of(window));
        let event = event.data(digits::to_json(&bidder.results(window).await?)?);
        let next = window.next(&*bidder.client.rules());
        anyhow::Ok(Some((event, (bidder, next))))
    });
    Ok(platform::event_stream(events.take_until(replaced)))
}
