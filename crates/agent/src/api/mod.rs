//! The JSON API, and the ways to reach it. Only this part knows HTTP. The handlers' comments and types are the API's
//! OpenAPI description.

mod account;
mod awards;
mod bids;
mod caller;
mod confirming;
mod events;
#[cfg(target_family = "wasm")]
pub mod in_page;
mod loads;
#[cfg(not(target_family = "wasm"))]
pub mod local;
mod networks;
mod page_request;
mod preferences;
mod problem;
mod proofs;
mod request_checks;
mod results;
mod rounds;
#[cfg(not(target_family = "wasm"))]
pub mod serve;
mod standing;
mod successor;
mod taking_back;
mod tokens;

pub use caller::Caller;
pub use preferences::{NAMES_FILE, NamesFile};
pub use tokens::Site;

// In a page a request comes on no connection, so it has its position as a plain extension.
#[cfg(target_family = "wasm")]
use axum::Extension as ConnectInfo;
#[cfg(not(target_family = "wasm"))]
use axum::extract::ConnectInfo;

use crate::{
    driver::{AgentContext, ListSource, TIMEOUT, arrivals::Position, status::Status},
    model::{
        bids::{BidStatus, Sent},
        problem::{Kind, Problem},
        program::Description,
        schemas,
    },
};
use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, FromRequestParts, State},
    http::{HeaderMap, StatusCode, header, request::Parts},
    middleware::{from_fn, from_fn_with_state, map_response, map_response_with_state},
    response::{
        IntoResponse, Response,
        sse::{Event, Sse},
    },
    routing::get,
};
use bulkhead_client::RequestName;
use bulkhead_host::Host;
use futures::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use utoipa::{IntoParams, IntoResponses, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

/// Enough for 200,000 bids as JSON.
pub const BODY_BYTES_MAX: usize = 16 << 20;

pub const IF_DEPLOYMENT: &str = "if-deployment";
pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// The value of the header `Prefer` with which no integer is written as a string.
pub const EXACT_INTEGERS: &str = "exact-integers";

type Shared = State<Arc<AgentContext>>;
type Answer<T> = Result<Json<T>, Problem>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Bulkhead agent",
        description = "Bid and post auctions as one party, and read verified results. A program connects to agent.sock in the \
            bidder's folder, or with a colleague's token to the https address. The plain port is for the page alone. Any error is a \
            Problem: 503 while too few operators answer. An integer beyond 2^53 - 1 is written \
            as a string, unless the request has `Prefer: exact-integers`. A request with the header `If-Deployment: NAME` gets 412 once the owner has accepted a later version of the rule. \
            Requests count in the order of their connections, and each connection carries one. A request that a later one has overtaken \
            gets 409, and none of it is sent. The agent keeps as many connections as a quarter of its limit on open files, and then closes \
            the oldest. The header `Lost-Rounds` of an answer counts the status's `lost_rounds`."
    ),
    components(schemas(Problem, Sent, crate::driver::loads::Posted))
)]
struct Outline;

/// Each request needs a [`Caller`], and each change a [`Position`].
pub fn api(context: Arc<AgentContext>, names: NamesFile) -> Router {
    let (api, description) = OpenApiRouter::with_openapi(Outline::openapi())
        .routes(routes!(status))
        .routes(routes!(program))
        .merge(bids::routes())
        .merge(taking_back::routes())
        .merge(loads::routes())
        .merge(networks::routes())
        .merge(results::routes())
        .merge(rounds::routes())
        .merge(standing::routes())
        .merge(preferences::routes())
        .merge(account::routes())
        .merge(awards::routes())
        .merge(confirming::routes())
        .merge(events::routes())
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
    let tell_of_losses = map_response_with_state(context.clone(), request_checks::tell_of_losses);
    let waking = context.clone();
    // The program's own types are known once the operators have welcomed the agent.
    let describe = async move || {
        let mut description = Value::clone(&description);
        schemas::complete(&mut description);
        if let Some(bidder) = context.bidder.borrow().as_ref() {
            schemas::specialise(&mut description, &bidder.description);
        }
        Json(description)
    };
    let api = api
        .route("/openapi.json", get(describe))
        .route_layer(from_fn(request_checks::check_body))
        .route_layer(refuse_unknown_options)
        .layer(from_fn_with_state(waking, request_checks::wake))
        .layer(from_fn(caller::refuse_changes_by_readers))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(map_response(problem::restate))
        .layer(map_response(request_checks::keep_digits))
        .layer(tell_of_losses)
        .layer(Extension(names));
    loads::uncover_loads(api)
}

/// Whether the cluster answers, and which round takes bids
///
/// It waits only if the agent has been dozing, and for three seconds at most.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, description = "How things stand", body = Status)))]
async fn status(State(context): Shared, Extension(caller): Extension<Caller>) -> Json<Status> {
    Json(context.status(caller.colleague()))
}

/// The deployed program: its inputs, its outputs, and what it releases
#[utoipa::path(get, path = "/v1/program", responses((status = OK, description = "The program", body = Description)))]
async fn program(State(context): Shared) -> Answer<Description> {
    Ok(Json(Description::clone(
        &context.bidder().await?.description,
    )))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Checking {
    /// Give what the agent has, without asking the operators. It may lack auctions, and show bids or loads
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

/// Only [`IntoParams`] reads it.
#[expect(dead_code)]
#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Naming {
    /// Your own name for this request, new for each in a round. A repeat with the same name signs nothing,
    /// costs no quota, and is answered as the first would be now, also after the close.
    ///
    /// A name holds for the whole party, on any of its folders. A repeat's values are ignored, so a change needs a new
    /// name. A used name with other slots or references gets 422. A request about loads names no round. In the four
    /// rounds after its own, the folder that sent it takes only an equal request for a repeat, and any other for a new one.
    /// A repeat without a name may use quota again, and a bid's gets 409 after the close even if the first was saved.
    #[param(rename = "Idempotency-Key")]
    key: Option<String>,
}

/// What the head of a request to bid or post says of it.
pub struct Change {
    pub position: Position,
    pub name: Option<RequestName>,
    pub is_csv: bool,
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

fn wants_exact_integers(headers: &HeaderMap) -> bool {
    headers.get("prefer").is_some_and(|it| it == EXACT_INTEGERS)
}

fn is_csv(headers: &HeaderMap) -> bool {
    headers.get(header::CONTENT_TYPE).is_some_and(|kind| {
        kind.as_bytes()
            .to_ascii_lowercase()
            .starts_with(b"text/csv")
    })
}

/// That of the answer to a request that has been signed.
fn status_of(sent: &Sent) -> Result<StatusCode, Problem> {
    match sent.status {
        BidStatus::Saved => Ok(StatusCode::OK),
        BidStatus::Pending => Ok(StatusCode::ACCEPTED),
        BidStatus::Contested => Err(Problem::not_saved(Kind::Outdated, sent)),
        BidStatus::Unknown | BidStatus::Refused => Err(Problem::not_saved(Kind::Conflict, sent)),
    }
}

/// While there are no events it sends comments, so that nothing on the way takes the connection for dead.
fn event_stream<S>(host: Host, events: S) -> impl IntoResponse
where
    S: Stream<Item = anyhow::Result<Event>> + Send + 'static,
{
    const SILENCE_MAX: Duration = Duration::from_secs(15);
    Sse::new(stream::unfold(
        (host, Box::pin(events)),
        async |(host, mut events)| {
            let next = host.timeout(SILENCE_MAX, events.next()).await;
            let event = next.unwrap_or_else(|| Some(Ok(Event::default().comment(""))))?;
            Some((event, (host, events)))
        },
    ))
}
