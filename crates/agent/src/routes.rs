//! The JSON API. These handlers' comments and types are its OpenAPI description.
//!
//! Auctions are numbered afresh in each round, so every bid names its round. One that is late is
//! refused, and never slides into the next round's auction of the same number.

use crate::{
    awards,
    bidder::{AgentContext, TIMEOUT},
    bids::{Bid, BidStatus, Sent},
    digits,
    guard::{self, Caller, Guard},
    orders::{self, NewBid, Rows},
    page,
    postings::{self, NewPosting, Posting, PostingBody},
    preferences,
    problem::{self, Problem},
    program::{Auction, Description},
    proofs,
    results::Results,
    schemas, standing,
    status::Status,
    successor, tokens,
};
use axum::{
    Extension, Json, Router,
    body::Bytes,
    extract::{DefaultBodyLimit, Path, Query, State},
    http::{HeaderMap, StatusCode, header},
    middleware::{from_fn, from_fn_with_state, map_response},
    response::{
        IntoResponse, Response,
        sse::{Event, KeepAlive, Sse},
    },
    routing::get,
};
use bulkhead_language::{
    interface::{Interface, Shape},
    table,
};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use utoipa::{
    IntoParams, IntoResponses, OpenApi,
    openapi::{
        self,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

/// Enough for 200,000 bids as JSON.
const BODY_BYTES_MAX: usize = 16 << 20;

type Shared = State<Arc<AgentContext>>;
type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Bulkhead agent",
        description = "Bid and post auctions as one party, and read verified results. The bidder's folder has the address in \
            agent.url and the token in agent.header; agent.sock there needs no token. Any error is a \
            Problem: 401 without the token, and 503 while too few operators answer. An integer beyond 2^53 - 1 is written \
            as a string. A request with the header `If-Deployment: NAME` gets 412 once the owner has accepted a later version of the rule."
    ),
    components(schemas(Problem, Sent)),
    security(("token" = []))
)]
struct Outline;

/// The API and the page, for whoever passes the guard.
pub fn for_port(context: Arc<AgentContext>, guard: Arc<Guard>) -> Router {
    let (api, description) = api(context.clone());
    let api = api.route_layer(from_fn_with_state(guard.clone(), guard::demand_token));
    finish(api.merge(page::routes()), description, context)
        .layer(Extension(Caller::Owner))
        .layer(from_fn_with_state(guard, guard::refuse_strangers))
}

/// The same for colleagues. Without a token they get only the page's files.
pub fn for_tls(context: Arc<AgentContext>) -> Router {
    let (api, description) = api(context.clone());
    finish(api, description, context.clone())
        .layer(from_fn_with_state(context, guard::demand_colleague))
        .merge(page::routes())
        .layer(from_fn(guard::refuse_other_pages))
}

/// The API alone. The socket's permissions are its guard, and no web page can reach one.
pub fn for_socket(context: Arc<AgentContext>) -> Router {
    let (api, description) = api(context.clone());
    finish(api, description, context).layer(Extension(Caller::Owner))
}

fn api(context: Arc<AgentContext>) -> (Router, openapi::OpenApi) {
    let (api, mut description) = OpenApiRouter::with_openapi(Outline::openapi())
        .routes(routes!(status))
        .routes(routes!(program))
        .routes(routes!(auctions))
        .routes(routes!(bids))
        .routes(routes!(send_bids))
        .routes(routes!(put_bid, withdraw_bid))
        .routes(routes!(list_postings, send_postings))
        .routes(routes!(put_posting, withdraw_posting))
        .routes(routes!(results))
        .routes(routes!(stream_results))
        .routes(routes!(proofs::prove_award))
        .routes(routes!(proofs::prove_bids))
        .merge(standing::routes())
        .merge(preferences::routes())
        .merge(awards::routes())
        .merge(successor::routes())
        .merge(tokens::routes())
        .route_layer(from_fn_with_state(
            context.clone(),
            successor::check_version,
        ))
        .with_state(context)
        .split_for_parts();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description
        .components
        .get_or_insert_default()
        .add_security_scheme("token", bearer);
    (api, description)
}

fn finish(routes: Router, description: openapi::OpenApi, context: Arc<AgentContext>) -> Router {
    // The program's own types are known once the operators have welcomed the agent.
    let describe = async move || {
        let mut description = json!(description);
        schemas::widen(&mut description);
        if let Some(bidder) = context.bidder.borrow().as_ref() {
            schemas::specialise(&mut description, &bidder.description);
        }
        Json(description)
    };
    routes
        .route("/openapi.json", get(describe))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(map_response(problem::restate))
        .layer(map_response(digits::keep))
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
    Ok(Json(context.bidder().await?.description.clone()))
}

/// An open round's auctions
#[utoipa::path(get, path = "/v1/rounds/{round}/auctions", params(Round), responses(
    (status = OK, description = "Those that are listed so far, by number", body = Vec<Auction>),
    (status = CONFLICT, description = "The round is not open", body = Problem),
))]
async fn auctions(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
) -> Answer<Vec<Auction>> {
    Ok(Json(context.bidder().await?.auctions(round).await?))
}

/// This party's bids in a round, and what has become of each
#[utoipa::path(get, path = "/v1/rounds/{round}/bids", params(Round), responses(
    (status = OK, description = "By auction, input and slot", body = Vec<Bid>),
))]
async fn bids(State(context): Shared, Path(Round { round }): Path<Round>) -> Answer<Vec<Bid>> {
    Ok(Json(context.bidder().await?.bids(round).await?))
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
    /// How long to wait for what is sent to be saved. The default is 20,000.
    wait_ms: Option<u32>,
}

impl Wait {
    fn duration(&self) -> Duration {
        self.wait_ms
            .map_or(TIMEOUT, |millis| Duration::from_millis(millis.into()))
    }
}

/// Only [`IntoResponses`] reads it.
#[expect(dead_code)]
#[derive(IntoResponses)]
enum Sending {
    /// All are saved, and will count.
    #[response(status = OK)]
    Saved(Sent),
    /// Some are not saved yet. The agent goes on sending them.
    #[response(status = ACCEPTED)]
    Pending(Sent),
    /// The window is not open, or the operators refused some.
    #[response(status = CONFLICT)]
    Refused(Problem),
    /// Some are wrong. None was sent.
    #[response(status = UNPROCESSABLE_ENTITY)]
    Wrong(Problem),
    /// Too few operators answer. Nothing was sent.
    #[response(status = SERVICE_UNAVAILABLE)]
    Unreachable(Problem),
}

async fn send(
    context: &AgentContext,
    Target { round, input }: Target,
    wait: Wait,
    read: impl FnOnce(&Shape) -> Result<Rows, Problem>,
) -> Result<Response, Problem> {
    let bidder = context.bidder().await?;
    let input = bidder.input(&input)?;
    let rows = read(&bidder.interface().inputs[usize::from(input)].shape)?;
    respond(bidder.send(round, input, rows, wait.duration()).await?)
}

fn is_csv(headers: &HeaderMap) -> bool {
    headers
        .get(header::CONTENT_TYPE)
        .is_some_and(|kind| kind.as_bytes().starts_with(b"text/csv"))
}

fn respond(sent: Sent) -> Result<Response, Problem> {
    let status = match sent.status {
        BidStatus::Saved => StatusCode::OK,
        BidStatus::Pending => StatusCode::ACCEPTED,
        BidStatus::Unknown | BidStatus::Refused => {
            return Err(Problem::new(StatusCode::CONFLICT, sent.failure()));
        }
    };
    Ok((status, Json(sent)).into_response())
}

/// Send, amend or withdraw many bids
///
/// A CSV file has the columns `auction`, `slot` if need be, and the input's fields, as the input's
/// `csv_template` shows. A row whose fields are all empty withdraws.
/// If any row is wrong, none is sent. It is safe to repeat a request.
#[utoipa::path(post, path = "/v1/rounds/{round}/bids/{input}", params(Target, Wait), responses(Sending),
    request_body(content((Vec<NewBid> = "application/json"), (String = "text/csv"))))]
async fn send_bids(
    State(context): Shared,
    Path(target): Path<Target>,
    Query(wait): Query<Wait>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    orders::check_size(&body)?;
    let read = |shape: &Shape| {
        if is_csv(&headers) {
            orders::from_csv(&body, shape)
        } else {
            orders::from_json(&body)
        }
    };
    send(&context, target, wait, read).await
}

/// Send or amend one bid
#[utoipa::path(put, path = "/v1/rounds/{round}/bids/{input}/{auction}/{slot}", params(Target, Slot, Wait),
    request_body(content = Value, description = "As the input's schema says"), responses(Sending))]
async fn put_bid(
    State(context): Shared,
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
    send(&context, target, wait, |_| Ok(vec![(0, bid)])).await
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
    send(&context, target, wait, |_| Ok(vec![(0, Ok(bid))])).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Reference {
    /// The round in which the auction is to run. The status has the first that takes postings.
    round: u64,
    /// A number of the poster's own, by which it changes or withdraws the posting.
    reference: u64,
}

/// This party's postings for a round, and what has become of each
///
/// Once the round's auctions are listed, each has an outcome, which gives its auction's number.
#[utoipa::path(get, path = "/v1/rounds/{round}/postings", params(Round), responses(
    (status = OK, description = "By reference", body = Vec<Posting>),
))]
async fn list_postings(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
) -> Answer<Vec<Posting>> {
    Ok(Json(context.bidder().await?.postings(round).await?))
}

/// Post, change or withdraw many auctions
///
/// They are to run in this round, and are posted during the first stage of the round before. A CSV file has the
/// columns `reference`, the parameters that a poster chooses, and perhaps `withdraw` and those of the poster's own inputs,
/// such as `terms.reserve`. If any row is wrong, none is sent. It is safe to repeat a request. A party that may not post gets 403.
#[utoipa::path(post, path = "/v1/rounds/{round}/postings", params(Round, Wait), responses(Sending),
    request_body(content((Vec<NewPosting> = "application/json"), (String = "text/csv"))))]
async fn send_postings(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(wait): Query<Wait>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    orders::check_size(&body)?;
    let read = |interface: &Interface| {
        if is_csv(&headers) {
            postings::from_csv(&body, interface)
        } else {
            postings::from_json(&body)
        }
    };
    let bidder = context.bidder().await?;
    respond(bidder.post(round, read, wait.duration()).await?)
}

/// Post or change one auction
#[utoipa::path(put, path = "/v1/rounds/{round}/postings/{reference}", params(Reference, Wait),
    request_body = PostingBody, responses(Sending))]
async fn put_posting(
    State(context): Shared,
    Path(Reference { round, reference }): Path<Reference>,
    Query(wait): Query<Wait>,
    body: Bytes,
) -> Result<Response, Problem> {
    orders::check_size(&body)?;
    let posting = match serde_json::from_slice::<PostingBody>(&body) {
        Ok(body) => Ok(table::Posting {
            reference,
            parameters: Some(body.parameters),
            inputs: body.inputs,
        }),
        Err(error) => Err(error.to_string()),
    };
    let bidder = context.bidder().await?;
    respond(
        bidder
            .post(round, |_| Ok(vec![(0, posting)]), wait.duration())
            .await?,
    )
}

/// Withdraw one posting
///
/// Like a posting, a withdrawal counts once it is saved.
#[utoipa::path(
    delete,
    path = "/v1/rounds/{round}/postings/{reference}",
    params(Reference, Wait),
    responses(Sending)
)]
async fn withdraw_posting(
    State(context): Shared,
    Path(Reference { round, reference }): Path<Reference>,
    Query(wait): Query<Wait>,
) -> Result<Response, Problem> {
    let posting = table::Posting {
        reference,
        parameters: None,
        inputs: serde_json::Map::new(),
    };
    let bidder = context.bidder().await?;
    respond(
        bidder
            .post(round, |_| Ok(vec![(0, Ok(posting))]), wait.duration())
            .await?,
    )
}

/// A round's results so far
#[utoipa::path(get, path = "/v1/rounds/{round}/results", params(Round), responses(
    (status = OK, description = "One for each stage that has been published", body = Vec<Results>),
))]
async fn results(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
) -> Answer<Vec<Results>> {
    let bidder = context.bidder().await?;
    let mut stages = Vec::new();
    for stage in 0..bidder.stages() {
        let window = bidder.window(round, stage);
        if let Some(results) = bidder.archive.results(window).await? {
            stages.push(results);
        }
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
/// `ROUND-STAGE@N`, where N numbers the deployment. To carry on after a break without a gap, send the last id as `Last-Event-ID`.
/// The stream ends when the owner accepts a new version of the rule, and is resumed at that one's first round.
#[utoipa::path(get, path = "/v1/results", params(Start), responses(
    (status = OK, description = "An endless stream", body = Results, content_type = "text/event-stream"),
))]
async fn stream_results(
    State(context): Shared,
    Query(Start { from }): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let bidder = context.bidder().await?;
    let window_after = |id: &str| {
        let current = bidder.window(0, 0).deployment.to_string();
        let (window, deployment) = id.split_once('@').unwrap_or((id, &current));
        if deployment != current {
            return Some(bidder.window(0, 0));
        }
        let (round, stage) = window.split_once('-')?;
        let seen = bidder.window(round.parse().ok()?, stage.parse().ok()?);
        Some(seen.next(bidder.stages()))
    };
    let start = if let Some(id) = headers.get("last-event-id") {
        let next = id.to_str().ok().and_then(window_after);
        next.ok_or_else(|| Problem::invalid("no event has that id"))?
    } else if let Some(round) = from {
        bidder.window(round, 0)
    } else if let Some(latest) = bidder.archive.latest() {
        latest.next(bidder.stages())
    } else {
        bidder.window(0, 0)
    };
    let mut current = context.bidder.subscribe();
    let followed = bidder.clone();
    let replaced = async move {
        let is_followed = |it: &Arc<_>| Arc::ptr_eq(it, &followed);
        current
            .wait_for(|it| !it.as_ref().is_some_and(is_followed))
            .await
            .ok();
    };
    let events = stream::try_unfold((bidder, start), async |(bidder, from)| {
        let Some(window) = bidder.archive.first_from(from).await else {
            return anyhow::Ok(None);
        };
        let id = format!("{}-{}@{}", window.round, window.stage, window.deployment);
        let event = Event::default().id(id);
        let event = match bidder.archive.results::<Results>(window).await? {
            Some(results) => event.data(digits::to_json(&results)?),
            None => event.comment("the file of this window's results has been removed"),
        };
        let next = window.next(bidder.stages());
        Ok(Some((event, (bidder, next))))
    });
    Ok(Sse::new(events.take_until(replaced)).keep_alive(KeepAlive::default()))
}
