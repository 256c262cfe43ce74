//! The API of loads. A load never changes and a cancellation is final, so requests need no order.

use super::{
    Entry, Load,
    adding::Options,
    life::{Life, LoadState},
    list::{FIRST_COLUMNS, LoadSearch},
    store::Contents,
};
use crate::{
    bidder::{AgentContext, Bidder, TIMEOUT},
    orders,
    postings::rows::{self, NewPosting},
    problem::{Doubt, Problem},
    routes::{ReadBack, is_csv},
    spreadsheet,
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use bulkhead_language::table::Parsed;
use bulkhead_protocol::ledger::OPEN_ROUNDS;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

const PAGE_LOADS: usize = 1_000;

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_loads, add_loads))
        .routes(routes!(export_loads))
        .routes(routes!(load, cancel_load))
        .routes(routes!(cancel_loads))
        .routes(routes!(resume_loads))
}

#[derive(Serialize, ToSchema)]
struct LoadList {
    /// The highest reference first.
    loads: Vec<Load>,
    /// How many of all the party's loads are in each state.
    #[schema(value_type = HashMap<String, u32>)]
    counts: BTreeMap<LoadState, usize>,
    /// Why some that were due could not be posted or withdrawn at the last try, such as a full quota.
    hindrance: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct AddedLoads {
    /// How many of the rows were not loads already.
    new: usize,
    /// What was passed over in a CSV file, and whether some rows are loads that have ended.
    notes: Vec<String>,
}

#[derive(Deserialize, ToSchema, PartialEq, Eq, PartialOrd, Ord)]
struct LoadReference(#[serde(deserialize_with = "crate::digits::number_or_string")] u64);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Resumption {
    /// You vouch that none was awarded in a round that the operators have lost.
    #[serde(default)]
    unrecorded: bool,
}

fn find(contents: &Contents, reference: u64) -> Result<&Entry, Problem> {
    contents.entries.get(&reference).ok_or_else(|| {
        let reason = format!("no load has the reference {reference}, so nothing was done");
        Problem::new(StatusCode::NOT_FOUND, reason)
    })
}

fn references_in(body: &[u8]) -> Result<BTreeSet<LoadReference>, Problem> {
    let rows = orders::json_rows(body, "references, such as [7, 8]")?.into_iter();
    let references: Result<_, _> = rows.map(|(_, reference)| reference).collect();
    references.map_err(|error| Problem::invalid(format!("a reference is wrong: {error}")))
}

/// Cancels all of these or none, and gives them as they then are.
async fn cancel(
    context: &AgentContext,
    references: BTreeSet<LoadReference>,
) -> Result<Vec<Load>, Problem> {
    let editing = context.loads.change(|contents, change| {
        let mut loads = Vec::new();
        for LoadReference(reference) in references {
            let entry = find(contents, reference)?;
            let life = change.edit(entry, Life::cancel);
            loads.push(Load {
                life,
                ..entry.load.clone()
            });
        }
        Ok(loads)
    });
    editing.await
}

impl Bidder {
    /// Waits until the loads are past the rounds that the agent has missed, any of which could hold them again.
    async fn await_current_loads(&self) -> anyhow::Result<()> {
        let open = self.client.calendar().await.open;
        let market = self.market();
        let is_behind = |round| round + OPEN_ROUNDS < open.round;
        let mut changes = self.loads.subscribe();
        while self
            .loads
            .first_unread_round(&market)
            .await?
            .is_some_and(is_behind)
        {
            changes.changed().await?;
        }
        Ok(())
    }
}

/// This party's loads, and what has become of each
#[utoipa::path(get, path = "/v1/loads", params(LoadSearch), responses(
    (status = OK, description = "From its own disk", body = LoadList),
))]
async fn list_loads(State(context): Shared, Query(search): Query<LoadSearch>) -> Json<LoadList> {
    let store = context.loads.lock().await;
    let mut counts = BTreeMap::new();
    for entry in store.contents.entries.values() {
        *counts.entry(entry.load.life.state).or_default() += 1;
    }
    Json(LoadList {
        loads: search.run(&store.contents, PAGE_LOADS),
        counts,
        hindrance: context
            .loads
            .hindrances
            .lock()
            .values()
            .next_back()
            .cloned(),
    })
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
    let loads = search.run(&context.loads.lock().await.contents, usize::MAX);
    let write = move || spreadsheet::to_csv(&FIRST_COLUMNS, loads.iter().map(Load::cells));
    let file = context.host.compute(write).await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], file))
}

/// Have auctions posted until they are awarded
///
/// The rows are those of postings, and each reference is its load's id. If any row is wrong, none is kept. A repeat changes nothing.
#[utoipa::path(post, path = "/v1/loads", params(Options),
    request_body(content((Vec<NewPosting> = "application/json"), (String = "text/csv"))),
    responses(
        (status = OK, description = "They are on disk, and the agent posts them while it runs", body = AddedLoads),
        (status = UNPROCESSABLE_ENTITY, description = "None was kept", body = Problem),
    ))]
async fn add_loads(
    State(context): Shared,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    let bidder = context.bidder().await?;
    bidder.check_poster()?;
    let reader = bidder.clone();
    let read = move || {
        let Parsed { rows, notes } = rows::read(&body, is_csv(&headers), reader.interface())?;
        let (_, rows) = reader.check_postings(rows)?;
        reader.check_as_loads(&rows).map(|()| (rows, notes))
    };
    let (rows, mut notes) = context.host.compute(read).await?;
    let read_back = options.dry_run.then(|| rows.clone());
    let new = bidder.add_loads(rows, options, &mut notes).await?;
    if let Some(rows) = read_back {
        return Ok(Json(ReadBack { rows, notes }).into_response());
    }
    Ok(Json(AddedLoads { new, notes }).into_response())
}

/// One load
#[utoipa::path(get, path = "/v1/loads/{reference}", params(("reference" = u64, Path)), responses(
    (status = OK, description = "From the party's own disk", body = Load),
    (status = NOT_FOUND, description = "There is no such load", body = Problem),
))]
async fn load(State(context): Shared, Path(reference): Path<u64>) -> Result<Json<Load>, Problem> {
    let store = context.loads.lock().await;
    Ok(Json(find(&store.contents, reference)?.load.clone()))
}

/// Cancel a load
///
/// It is posted no more, and withdrawn from the next listing. An auction that is open may still award it,
/// so it is free only once its state is `cancelled` or `expired`.
#[utoipa::path(delete, path = "/v1/loads/{reference}", params(("reference" = u64, Path)), responses(
    (status = OK, description = "It has ended without an award", body = Load),
    (status = ACCEPTED, description = "The request is on disk", body = Load),
    (status = NOT_FOUND, description = "There is no such load", body = Problem),
    (status = CONFLICT, description = "It is awarded, or may be", body = Problem),
))]
async fn cancel_load(
    State(context): Shared,
    Path(reference): Path<u64>,
) -> Result<(StatusCode, Json<Load>), Problem> {
    let references = [LoadReference(reference)].into();
    let load = cancel(&context, references).await?.remove(0);
    let status = match load.life.state {
        LoadState::Cancelled | LoadState::Expired => StatusCode::OK,
        LoadState::Waiting | LoadState::Open | LoadState::Held => StatusCode::ACCEPTED,
        LoadState::Awarded | LoadState::Unknown => {
            let reason = "it is too late to cancel this load; look among your awards";
            return Err(Problem::new(StatusCode::CONFLICT, reason));
        }
    };
    Ok((status, Json(load)))
}

/// Cancel many loads
///
/// Those that have ended stay as they are.
#[utoipa::path(post, path = "/v1/loads/cancel", request_body = Vec<LoadReference>, responses(
    (status = OK, description = "The requests are on disk. Each load is free only once its state is `cancelled` or `expired`", body = Vec<Load>),
    (status = NOT_FOUND, description = "One is no load, so none is cancelled", body = Problem),
))]
async fn cancel_loads(State(context): Shared, body: Bytes) -> Result<Json<Vec<Load>>, Problem> {
    Ok(Json(cancel(&context, references_in(&body)?).await?))
}

/// Let held loads run again
///
/// The caller vouches that none was cancelled from another folder, or since this one's backup. Those that are not held stay as they are.
#[utoipa::path(post, path = "/v1/loads/resume", params(Resumption), request_body = Vec<LoadReference>, responses(
    (status = OK, description = "It is on disk", body = Vec<Load>),
    (status = NOT_FOUND, description = "One is no load, so none is resumed", body = Problem),
    (status = CONFLICT, description = "One may have been awarded in a lost round, so none is resumed", body = Problem),
))]
async fn resume_loads(
    State(context): Shared,
    Query(resumption): Query<Resumption>,
    body: Bytes,
) -> Result<Json<Vec<Load>>, Problem> {
    let references = references_in(&body)?;
    let bidder = context.bidder().await?;
    let waiting = context.host.timeout(TIMEOUT, bidder.await_current_loads());
    waiting.await.ok_or_else(|| {
        let reason =
            "nothing was resumed, because the agent has not yet read the rounds that it missed";
        Problem::new(StatusCode::SERVICE_UNAVAILABLE, reason)
    })??;
    let resuming = context.loads.change(|contents, change| {
        let mut loads = Vec::new();
        for LoadReference(reference) in references {
            let entry = find(contents, reference)?;
            let life = change.edit(entry, Life::resume);
            if let Some(round) = entry.unrecorded_round.filter(|_| life.state.is_live()) {
                if !resumption.unrecorded {
                    let reason = format!(
                        "nothing was resumed, because the operators have lost round {round} of a version of the rule, in which another folder may have had load {reference} awarded"
                    );
                    return Err(Problem::in_doubt(&reason, [Doubt::Unrecorded].into(), Vec::new()));
                }
                change.revise(entry, |entry| {
                    entry.load.life = life;
                    entry.unrecorded_round = None;
                });
            }
            loads.push(Load { life, ..entry.load.clone() });
        }
        Ok(loads)
    });
    Ok(Json(resuming.await?))
}
