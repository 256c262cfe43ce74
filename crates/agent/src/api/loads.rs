//! The API of loads.

use super::{Answer, Change, Checking, Naming, ReadBack, Shared, patience, status_of};
use crate::{
    driver::{
        AgentContext, Bidder, ListSource,
        loads::{Posted, SignedRow},
    },
    model::{
        bids::BidStatus,
        load_orders::{LoadOrder, NewTerms, Terms},
        load_rows::{self, GivenReference, Intent, LoadBody, NewLoad, Request, Row},
        loads::{FIRST_COLUMNS, Load, LoadState, Span},
        orders,
        problem::{Kind, Problem},
        references, spreadsheet,
    },
};
use axum::{
    Json, Router,
    body::Bytes,
    extract::{MatchedPath, Path, Query, State},
    http::{StatusCode, header},
    middleware::map_request,
    response::{IntoResponse, Response},
    routing::{MethodFilter, on_service},
};
use bulkhead_language::table::{Parsed, Posting};
use bulkhead_protocol::{load::Reference, network::NetworkName};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use utoipa::{IntoParams, IntoResponses, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

const PAGE_LOADS: usize = 1_000;

/// `cancel` and `resume` are references too. Their fixed routes would hide those loads, so any other method than `POST`
/// goes through the API again, with a letter of the path escaped.
pub fn uncover_loads(api: Router) -> Router {
    let mut outer = api.clone();
    for (path, escaped) in [
        ("/v1/loads/cancel", "/v1/loads/%63ancel"),
        ("/v1/loads/resume", "/v1/loads/%72esume"),
    ] {
        let escape = move |mut request: axum::extract::Request| async move {
            let uri = request.uri().to_string().replacen(path, escaped, 1);
            *request.uri_mut() = uri.parse().expect("an escape keeps an address well formed");
            request.extensions_mut().remove::<MatchedPath>();
            request
        };
        let methods = MethodFilter::GET
            .or(MethodFilter::PUT)
            .or(MethodFilter::DELETE);
        outer = outer.route(
            path,
            on_service(methods, api.clone()).route_layer(map_request(escape)),
        );
    }
    outer
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_loads, post_loads))
        .routes(routes!(export_loads))
        .routes(routes!(load, put_load, cancel_load))
        .routes(routes!(change_terms))
        .routes(routes!(cancel_loads))
        .routes(routes!(resume_loads))
        .routes(routes!(signed_rows))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct LoadPath {
    /// The poster's own name for the load, such as `PO-4711`.
    reference: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Options {
    /// The default is the next. A change keeps this, `every` and the load's end, unless it gives them.
    first_round: Option<u64>,
    /// How many rounds after an unsold run the next is due. The default is a minute's worth, or 1 if rounds are closed by hand.
    every: Option<u32>,
    /// With neither this nor `expires`, a new load runs once. Either replaces both of a live load's.
    last_round: Option<u64>,
    /// A load runs in no round that is due to close after this time.
    #[param(format = DateTime)]
    expires: Option<String>,
    /// Offer them to this network alone, or if it is empty to all. By default a reference keeps its last load's network,
    /// and a new one is open to all.
    network: Option<String>,
    /// The ids of ended loads whose references are to be tendered again, with commas between them.
    again: Option<String>,
    /// Let a row of a `POST` replace a live load. One whose load is being cancelled is passed over all the same.
    #[serde(default)]
    replace: bool,
    /// Take dates that are past and amounts of zero.
    #[serde(default)]
    unusual: bool,
    /// How long to wait for what is sent to be saved. The default is 20,000.
    wait_ms: Option<u32>,
    /// Send nothing. Answer with the refusal that the request would get, or else with the rows as the agent has understood them.
    #[serde(default)]
    dry_run: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Waiting {
    /// How long to wait for what is sent to be saved. The default is 20,000.
    wait_ms: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct TermsOptions {
    /// Give them to the open auction and to a waiting change alike, although that has other details and terms.
    #[serde(default)]
    unusual: bool,
    /// How long to wait for what is sent to be saved. The default is 20,000.
    wait_ms: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct LoadSearch {
    /// Only those in this state. `draft` also gives the drafts whose last auction from before the upgrade is still to end.
    #[param(inline)]
    state: Option<LoadState>,
    /// Only those that have each of these words in their reference or a parameter.
    #[serde(default)]
    search: String,
    /// Only those that come after this reference. For the next page, give the last of this one.
    before: Option<String>,
    /// The default is 1,000 in a list, and all in a file.
    limit: Option<usize>,
    /// Give what the folder has at once, without asking the operators.
    #[serde(default)]
    unchecked: bool,
    /// Give each load of a list with its `inputs`.
    #[serde(default)]
    inputs: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct LoadView {
    /// Give what the folder has at once, without asking the operators.
    #[serde(default)]
    unchecked: bool,
    /// Give it with its `inputs`.
    #[serde(default)]
    inputs: bool,
}

/// A load as its poster may look at it. Events leave the machine, and never have its terms.
#[derive(Serialize, ToSchema)]
struct OwnLoad {
    #[serde(flatten)]
    load: Load,
    /// It is shown as it will be from the next round on. Its id and its latest auction are still those of the load that it replaces.
    change_requested: bool,
    /// If they were asked for: the poster's own inputs by name, as this folder last knew them. One that another folder has sealed is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    inputs: Option<Terms>,
}

#[derive(Serialize, ToSchema)]
struct LoadList {
    /// The highest reference first. A longer one is higher.
    loads: Vec<OwnLoad>,
    /// How many `state=draft` gives.
    resumable: usize,
    /// How many of all the party's loads are in each state.
    #[schema(value_type = HashMap<String, u32>)]
    counts: BTreeMap<LoadState, usize>,
}

/// A load after a request to cancel it.
#[derive(Serialize, ToSchema)]
struct Cancelled {
    #[serde(flatten)]
    load: Load,
    /// Set if an earlier request had the same `Idempotency-Key`. Nothing was sent, and the load may have been posted again since.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    repeat: bool,
}

/// A row of a dry run.
#[derive(Serialize)]
struct ReadLoad {
    #[serde(flatten)]
    row: Row,
    /// Null if it would be open to all.
    network: Option<NetworkName>,
}

/// Only [`IntoResponses`] reads it.
#[expect(dead_code)]
#[derive(IntoResponses)]
enum PostingAnswer {
    /// All are saved, and the exchange runs them from here on.
    #[response(status = OK)]
    Saved(Posted),
    /// Some are not saved yet. The agent goes on sending them until the window closes.
    #[response(status = ACCEPTED)]
    Pending(Posted),
    /// The operators refused some, a later request came first, or the request needs confirming.
    #[response(status = CONFLICT)]
    Refused(Problem),
    /// Some are wrong. None was sent.
    #[response(status = UNPROCESSABLE_ENTITY)]
    Wrong(Problem),
}

impl Options {
    fn read(&self, is_single: bool) -> Result<(Span, Intent), Problem> {
        let span = Span {
            first_round: self.first_round,
            every: self.every,
            last_round: self.last_round,
            expires: self.expires.clone(),
        };
        span.check().map_err(Problem::invalid)?;
        let ids = self.again.iter().flat_map(|it| it.split(','));
        let again: Result<_, _> = ids.map(str::parse).collect();
        let advice = "`again` takes the ids of the loads to tender again, as in again=12,40";
        let intent = Intent {
            again: again.map_err(|_| Problem::invalid(advice))?,
            is_unusual: self.unusual,
            is_single,
            may_replace: self.replace,
            may_revive: is_single,
            has_whole_spans: false,
        };
        Ok((span, intent))
    }
}

impl From<Load> for OwnLoad {
    fn from(load: Load) -> Self {
        Self {
            change_requested: load.state.is_live() && load.id.is_some() && load.signed.is_none(),
            inputs: None,
            load,
        }
    }
}

async fn add_inputs(context: &AgentContext, loads: &mut [OwnLoad]) -> Result<(), Problem> {
    let plain = Vec::from_iter(loads.iter().map(|it| it.load.clone()));
    for (load, terms) in loads.iter_mut().zip(context.terms_of(&plain).await?) {
        load.inputs = Some(terms);
    }
    Ok(())
}

impl LoadSearch {
    async fn run(self, context: &AgentContext, default_limit: usize) -> Result<LoadList, Problem> {
        // A page ends with a reference as it is stored.
        let before = self.before.as_deref().map(str::trim).map(Reference::new);
        let before = before
            .transpose()
            .map_err(|it| Problem::invalid(it.to_string()))?;
        let unlisted = context.unlisted_rows(!self.unchecked).await?;
        let store = context.store.clone();
        let searching = move || {
            let search = self.search.to_lowercase();
            let words = Vec::from_iter(search.split_whitespace());
            let mut list = LoadList {
                loads: Vec::new(),
                counts: BTreeMap::new(),
                resumable: 0,
            };
            let known = &store.state().market.loads;
            for load in known.all(&unlisted).rev() {
                *list.counts.entry(load.state).or_default() += 1;
                let is_in = |state| match state {
                    LoadState::Draft => known.to_resume(&load).is_some(),
                    _ => state == load.state,
                };
                list.resumable += usize::from(is_in(LoadState::Draft));
                if list.loads.len() < self.limit.unwrap_or(default_limit)
                    && before.as_ref().is_none_or(|it| load.reference < *it)
                    && self.state.is_none_or(is_in)
                    && (words.is_empty() || load.has_words(&words))
                {
                    list.loads.push(load.into());
                }
            }
            list
        };
        Ok(context.host.compute(searching).await)
    }
}

fn reference_in(text: &str) -> Result<Reference, Problem> {
    references::read(text).map_err(Problem::invalid)
}

fn references_in(body: &[u8]) -> Result<BTreeSet<Reference>, Problem> {
    let rows = orders::json_rows::<GivenReference>(body, "references, such as [\"PO-4711\", 8]")?;
    let read = |(_, given): (_, Result<GivenReference, String>)| {
        reference_in(&String::from(given.map_err(Problem::invalid)?))
    };
    rows.into_iter().map(read).collect()
}

fn respond(posted: Posted) -> Result<Response, Problem> {
    Ok((status_of(&posted.sent)?, Json(posted)).into_response())
}

async fn post(
    context: &AgentContext,
    change: Change,
    options: Options,
    is_single: bool,
    read: impl FnOnce(&Bidder) -> Result<Parsed<Posting>, Problem> + Send + 'static,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(change.position);
    let bidder = context.poster().await?;
    let (span, intent) = options.read(is_single)?;
    let reader = bidder.clone();
    let network = options.network;
    let reading = move || {
        let Parsed { rows, notes } = read(&reader)?;
        if rows.is_empty() {
            return Err(Problem::invalid("there are no loads in it"));
        }
        let complete = |mut posting: Posting| {
            posting.network = posting.network.or_else(|| network.clone());
            (posting, span.clone())
        };
        let rows = rows.into_iter().map(|(row, it)| (row, it.map(complete)));
        let rows = rows.collect();
        let request = Request::of(rows, intent, reader.interface(), reader.client.party())?;
        Ok((request, notes))
    };
    let (mut request, mut notes) = context.host.compute(reading).await?;
    bidder.respell_networks(&mut request.rows).await?;
    if options.dry_run {
        drop(arrival);
        let plan = bidder.rehearse(request.clone()).await?;
        notes.extend(plan.notes);
        let rows = request.rows.into_iter().zip(plan.networks);
        let rows = rows
            .map(|(row, network)| ReadLoad { row, network })
            .collect();
        return Ok(Json(ReadBack { rows, notes }).into_response());
    }
    let wait = patience(options.wait_ms);
    let order = LoadOrder::Rows(request);
    let mut posted = bidder.order(arrival, change.name, order, wait).await?;
    posted.sent.notes.extend(notes);
    respond(posted)
}

/// This party's loads, and what has become of each
///
/// In an outage it gives what the folder has.
#[utoipa::path(get, path = "/v1/loads", params(LoadSearch), responses(
    (status = OK, description = "The last under each reference", body = LoadList),
))]
async fn list_loads(State(context): Shared, Query(search): Query<LoadSearch>) -> Answer<LoadList> {
    let wants_inputs = search.inputs;
    let mut list = search.run(&context, PAGE_LOADS).await?;
    if wants_inputs {
        add_inputs(&context, &mut list.loads).await?;
    }
    Ok(Json(list))
}

/// The same for a spreadsheet
///
/// Text that looks like a formula gets an apostrophe in front.
#[utoipa::path(get, path = "/v1/loads.csv", params(LoadSearch), responses(
    (status = OK, description = "A row for each load", body = String, content_type = "text/csv"),
))]
async fn export_loads(
    State(context): Shared,
    Query(search): Query<LoadSearch>,
) -> Result<impl IntoResponse, Problem> {
    let loads = search.run(&context, usize::MAX).await?.loads;
    let write = move || spreadsheet::to_csv(&FIRST_COLUMNS, loads.iter().map(|it| it.load.cells()));
    let file = context.host.compute(write).await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], file))
}

/// What was signed of this party's loads in a round
///
/// It is the last request for each reference, as far as this folder knows. A load does not show one that was refused.
#[utoipa::path(get, path = "/v1/rounds/{round}/loads", params(("round" = u64, Path), Checking), responses(
    (status = OK, description = "In order of reference", body = Vec<SignedRow>),
))]
async fn signed_rows(
    State(context): Shared,
    Path(round): Path<u64>,
    Query(checking): Query<Checking>,
) -> Answer<Vec<SignedRow>> {
    let bidder = context.poster().await?;
    if matches!(checking.source(), ListSource::Operators) {
        context.unlisted_rows(true).await?;
    }
    Ok(Json(bidder.signed_rows(round).await?))
}

/// Post, change or cancel many loads
///
/// A CSV file has the columns `reference`, the parameters that a poster chooses, and perhaps `withdraw`, `network` and those of the
/// poster's own inputs, such as `terms.reserve`. If any row is wrong, none is sent. A row changes the live load of its
/// reference only with `replace`. Without, nothing is signed for a row that is like that load, and any other is refused.
/// A row is passed over if its load has ended or is being cancelled. So it is safe to send a file again.
///
/// A date before yesterday or an amount of zero gets 409 without `unusual`. If the open auction awards a load before
/// its replacement is listed, the replacement is refused, with the event `posting.refused`.
#[utoipa::path(post, path = "/v1/loads", params(Options, Naming), responses(PostingAnswer),
    request_body(content((Vec<NewLoad> = "application/json"), (String = "text/csv"))))]
async fn post_loads(
    State(context): Shared,
    change: Change,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    let is_csv = change.is_csv;
    let read = move |bidder: &Bidder| load_rows::read(&body, is_csv, bidder.interface());
    post(&context, change, options, false, read).await
}

/// One load
#[utoipa::path(get, path = "/v1/loads/{reference}", params(LoadPath, LoadView), responses(
    (status = OK, description = "The last under that reference", body = OwnLoad),
    (status = NOT_FOUND, description = "There is no such load", body = Problem),
))]
async fn load(
    State(context): Shared,
    Path(LoadPath { reference }): Path<LoadPath>,
    Query(view): Query<LoadView>,
) -> Answer<OwnLoad> {
    let references = [reference_in(&reference)?].into();
    let mut load = OwnLoad::from(context.loads(&references, !view.unchecked).await?.remove(0));
    if view.inputs {
        add_inputs(&context, std::slice::from_mut(&mut load)).await?;
    }
    Ok(Json(load))
}

/// Post or change one load
///
/// A change makes a new load, with another id, from the next round on. It keeps the rounds and the network that it leaves out.
/// It takes back a cancellation that has not taken effect. A reference whose load has ended gets 409, unless `again` has that load's id.
#[utoipa::path(put, path = "/v1/loads/{reference}", params(LoadPath, Options, Naming), request_body = LoadBody, responses(PostingAnswer))]
async fn put_load(
    State(context): Shared,
    change: Change,
    Path(LoadPath { reference }): Path<LoadPath>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    let posting = |body: LoadBody| Posting {
        reference,
        parameters: Some(body.parameters),
        inputs: body.inputs,
        network: body.network,
    };
    let posting = serde_json::from_slice(&body).map(posting);
    let rows = vec![(0, posting.map_err(|error| error.to_string()))];
    post(&context, change, options, true, |_| Ok(rows.into())).await
}

/// Change a load's terms
///
/// In an auction that takes bids they count at once, and in its later ones too. Otherwise the load is posted again with them.
/// A change of the load that waits for the next round gets them too, which takes a posting of the quota.
/// As a round opens or closes, the request waits for that, and fails if that takes over 20 seconds.
#[utoipa::path(put, path = "/v1/loads/{reference}/terms", params(LoadPath, TermsOptions, Naming), responses(PostingAnswer),
    request_body(content = Object, description = "All of the poster's own inputs, by name"))]
async fn change_terms(
    State(context): Shared,
    change: Change,
    Path(LoadPath { reference }): Path<LoadPath>,
    Query(options): Query<TermsOptions>,
    body: Bytes,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(change.position);
    let inputs: Map<String, Value> = serde_json::from_slice(&body)
        .map_err(|error| Problem::invalid(format!("expected your inputs by name: {error}")))?;
    let bidder = context.poster().await?;
    let order = LoadOrder::Terms(NewTerms {
        reference: reference_in(&reference)?,
        terms: inputs,
        is_unusual: options.unusual,
    });
    let wait = patience(options.wait_ms);
    respond(bidder.order(arrival, change.name, order, wait).await?)
}

/// Cancels all of these or none, and gives them as they then are.
async fn cancel(
    context: &AgentContext,
    change: Change,
    references: BTreeSet<Reference>,
    wait_ms: Option<u32>,
) -> Result<Vec<Cancelled>, Problem> {
    let arrival = context.arrivals.add(change.position);
    let bidder = context.poster().await?;
    let order = LoadOrder::Rows(Request::cancelling(references.iter().cloned()));
    let wait = patience(wait_ms);
    let sent = bidder.order(arrival, change.name, order, wait).await?.sent;
    status_of(&sent)?;
    // Nobody may take the freight for being on its way back, while the request can still be lost.
    if sent.status != BidStatus::Saved {
        let reason =
            "the cancellation is not saved yet, so the load may go on running; send it again";
        return Err(Problem::new(Kind::Undecided, reason));
    }
    let repeat = sent.repeat;
    let loads = context.loads(&references, false).await?.into_iter();
    Ok(loads.map(|load| Cancelled { load, repeat }).collect())
}

/// Cancel a load
///
/// An auction that is open may still award it, so it is free only once its state is `cancelled` or `expired`.
#[utoipa::path(delete, path = "/v1/loads/{reference}", params(LoadPath, Waiting, Naming), responses(
    (status = OK, description = "It has ended without an award", body = Cancelled),
    (status = ACCEPTED, description = "The cancellation is saved, and takes effect with the next round", body = Cancelled),
    (status = NOT_FOUND, description = "There is no such load", body = Problem),
    (status = CONFLICT, description = "It is awarded, or may be. Or it has been posted again since an earlier round's cancellation under this name", body = Problem),
    (status = GATEWAY_TIMEOUT, description = "The cancellation is sent, but not saved yet. Send the request again", body = Problem),
))]
async fn cancel_load(
    State(context): Shared,
    change: Change,
    Path(LoadPath { reference }): Path<LoadPath>,
    Query(Waiting { wait_ms }): Query<Waiting>,
) -> Result<(StatusCode, Json<Cancelled>), Problem> {
    let references = [reference_in(&reference)?].into();
    let cancelled = cancel(&context, change, references, wait_ms)
        .await?
        .remove(0);
    let status = match cancelled.load.state {
        LoadState::Cancelled | LoadState::Expired | LoadState::Refused => StatusCode::OK,
        LoadState::Draft | LoadState::Waiting | LoadState::Open => StatusCode::ACCEPTED,
        LoadState::Awarded | LoadState::Ran | LoadState::Unknown => {
            let reason = "it is too late to cancel this load; look among your awards";
            return Err(Problem::new(Kind::Conflict, reason));
        }
    };
    Ok((status, Json(cancelled)))
}

/// Cancel many loads
///
/// Those that have ended stay as they are.
#[utoipa::path(post, path = "/v1/loads/cancel", params(Waiting, Naming), request_body = Vec<GivenReference>, responses(
    (status = OK, description = "The cancellations are saved. Each load is free only once its state is `cancelled` or `expired`", body = Vec<Cancelled>),
    (status = NOT_FOUND, description = "One is no load, so none is cancelled", body = Problem),
    (status = GATEWAY_TIMEOUT, description = "They are sent, but not saved yet. Send the request again", body = Problem),
))]
async fn cancel_loads(
    State(context): Shared,
    change: Change,
    Query(Waiting { wait_ms }): Query<Waiting>,
    body: Bytes,
) -> Answer<Vec<Cancelled>> {
    let references = references_in(&body)?;
    Ok(Json(cancel(&context, change, references, wait_ms).await?))
}

/// Post drafts
///
/// A draft is a load that an earlier release left in this folder. The caller vouches that none was cancelled on another
/// device. One whose last auction is still to end goes on after that, unless it is awarded there.
/// Those beyond the round's quota stay drafts, and `notes` counts them. References that are no drafts stay as they are.
#[utoipa::path(post, path = "/v1/loads/resume", params(Waiting, Naming), request_body = Vec<GivenReference>, responses(PostingAnswer))]
async fn resume_loads(
    State(context): Shared,
    change: Change,
    Query(Waiting { wait_ms }): Query<Waiting>,
    body: Bytes,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(change.position);
    let references = references_in(&body)?;
    let bidder = context.poster().await?;
    let order = LoadOrder::Resume(references);
    let wait = patience(wait_ms);
    respond(bidder.order(arrival, change.name, order, wait).await?)
}
