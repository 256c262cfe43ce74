//! The API of loads. A load never changes and a cancellation is final, so any request can be repeated.

use super::{
    Entries, Entry, Load, Span,
    life::{Life, LoadState, Timing},
    refuse_rows,
};
use crate::{
    bidder::{AgentContext, Bidder},
    orders,
    postings::{
        doubts::{Confirmed, REMEMBERED_ROUNDS},
        first_round_from, rows,
        sending::ReadPosting,
    },
    problem::{Doubt, Problem},
    routes::{ReadBack, is_csv},
    standing::winning_output,
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
};
use bulkhead_language::table::Parsed;
use rows::NewPosting;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// With those that have ended and are still remembered. Each change writes them all.
const LOADS_MAX: usize = 100_000;

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_loads, add_loads))
        .routes(routes!(cancel_load))
}

#[derive(Serialize, ToSchema)]
struct LoadList {
    /// By reference.
    loads: Vec<Load>,
    /// Why some that were due could not be posted or withdrawn at the last try, such as a full quota.
    hindrance: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Added {
    /// How many of the rows were not loads already.
    new: usize,
    /// What was passed over in a CSV file.
    notes: Vec<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Options {
    /// They are posted for no round that is due to close after this time. Give this, or `last_round`, or both.
    #[param(format = DateTime)]
    expires: Option<String>,
    /// The default is the first that takes postings.
    first_round: Option<u64>,
    last_round: Option<u64>,
    /// The public party or bool that says whether an auction is awarded. The default is the rule's only public party.
    won_by: Option<String>,
    /// Take dates that are past and amounts of zero.
    #[serde(default)]
    unusual: bool,
    /// Keep nothing, and answer with the rows as the agent has understood them.
    #[serde(default)]
    dry_run: bool,
}

impl Options {
    fn span(&self) -> Result<Span, Problem> {
        let expires = self.expires.as_deref().map(str::parse::<jiff::Timestamp>);
        let Ok(expires) = expires.transpose() else {
            return Err(Problem::invalid(
                "`expires` must be a time such as 2027-01-12T18:00:00Z",
            ));
        };
        if expires.is_none() && self.last_round.is_none() {
            return Err(Problem::invalid("give `expires` or `last_round`"));
        }
        if self.last_round.is_some() && self.first_round > self.last_round {
            return Err(Problem::invalid("`first_round` is after `last_round`"));
        }
        Ok(Span {
            first_round: self.first_round,
            last_round: self.last_round,
            expires: expires.map(|it| it.to_string()),
        })
    }
}

impl Bidder {
    /// Keeps all the rows or none. Gives how many are new.
    async fn add_loads(&self, rows: &[ReadPosting], options: Options) -> Result<usize, Problem> {
        let span = options.span()?;
        let won_by = winning_output(self.interface(), options.won_by).map_err(Problem::invalid)?;
        let won_by = won_by.ok_or_else(|| {
            Problem::invalid("no public output names a winner, so say in `won_by` which public bool tells of an award")
        })?;
        self.check_admitted()?;
        let open = self.calendar().open;
        let next_round = first_round_from(open);
        let mut confirmed = Confirmed::from([Doubt::Replace, Doubt::Repost]);
        confirmed.extend(options.unusual.then_some(Doubt::Unusual));
        self.check_meant(next_round, rows, confirmed).await?;

        // Nothing is posted by hand between this look and our write.
        let _alone = self.loads.claiming.write().await;
        self.client.flush().await.map_err(anyhow::Error::from)?;
        let references = rows.iter().map(|row| row.reference).collect();
        let mut used = self.other_rounds_with(next_round, &references).await?;
        used.extend(self.other_rounds_with(next_round + 1, &references).await?);

        let timing_of = self.timing_of(next_round);
        let is_over = |span: &Span| matches!(timing_of(span), Timing::Late);
        let market = self.market();
        let entry_of = |row: &ReadPosting| Entry {
            load: Load {
                reference: row.reference,
                deployment: self.description.deployment.clone(),
                parameters: row.parameters.clone().unwrap_or_default(),
                span: span.clone(),
                life: Life::new(open.round),
            },
            inputs: row.inputs.clone(),
            won_by: won_by.clone(),
            market: market.clone(),
            made_in_round: open.round,
            refoundings: self.refoundings(),
        };
        let is_same = |old: &Entry, row: &ReadPosting| {
            row.parameters.as_ref() == Some(&old.load.parameters)
                && row.inputs == old.inputs
                && span == old.load.span
                && market == old.market
        };
        let add = |entries: &mut Entries| {
            refuse_rows(rows, |row| match entries.get(&row.reference) {
                Some(old) if is_same(old, row) => None,
                Some(_) => {
                    Some("is a load with other values; cancel that, and use another reference")
                }
                None if used.contains_key(&row.reference) => Some("has been posted before"),
                None => is_over(&span).then_some("would expire before its first round closes"),
            })?;
            // Once its span is over, a repeat of its request cannot bring it back.
            entries.retain(|_, Entry { load, .. }| {
                let is_recent = open.round < load.life.unread_round + REMEMBERED_ROUNDS;
                load.life.is_live() || is_recent || !is_over(&load.span)
            });
            let before = entries.len();
            for row in rows {
                entries
                    .entry(row.reference)
                    .or_insert_with(|| entry_of(row));
            }
            if entries.len() > LOADS_MAX {
                let reason =
                    format!("nothing was kept, because the agent holds {LOADS_MAX} loads at most");
                return Err(Problem::invalid(reason));
            }
            Ok(entries.len() - before)
        };
        self.loads.change(add).await
    }

    fn flaw_as_load(&self, row: &ReadPosting) -> Option<&'static str> {
        let inputs = &self.description.inputs;
        let may_go = |name: &String| inputs.iter().any(|it| it.with_posting && it.name == *name);
        if row.parameters.is_none() {
            Some("is a withdrawal; cancel the load instead")
        } else if !row.inputs.keys().all(may_go) {
            Some("has an input that cannot go with a posting")
        } else {
            None
        }
    }
}

/// This party's loads, and what has become of each
#[utoipa::path(get, path = "/v1/loads", responses((status = OK, description = "From its own disk", body = LoadList)))]
async fn list_loads(State(context): Shared) -> Json<LoadList> {
    let file = context.loads.file.lock().await;
    let loads: Vec<_> = file.entries.values().map(|it| it.load.clone()).collect();
    let hindrance = context.loads.hindrance.lock().clone();
    Json(LoadList { loads, hindrance })
}

/// Have auctions posted until they are awarded
///
/// The rows are those of postings, and each reference is its load's id. If any row is wrong, none is kept. A repeat changes nothing.
#[utoipa::path(post, path = "/v1/loads", params(Options),
    request_body(content((Vec<NewPosting> = "application/json"), (String = "text/csv"))),
    responses(
        (status = OK, description = "They are on disk, and the agent posts them while it runs", body = Added),
        (status = UNPROCESSABLE_ENTITY, description = "None was kept", body = Problem),
    ))]
async fn add_loads(
    State(context): Shared,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    orders::check_size(&body)?;
    let bidder = context.bidder().await?;
    bidder.check_poster()?;
    let Parsed { rows, notes } = rows::read(&body, is_csv(&headers), bidder.interface())?;
    let (_, rows) = bidder.check_postings(rows)?;
    refuse_rows(&rows, |row| bidder.flaw_as_load(row))?;
    if options.dry_run {
        return Ok(Json(ReadBack { rows, notes }).into_response());
    }
    let new = bidder.add_loads(&rows, options).await?;
    Ok(Json(Added { new, notes }).into_response())
}

/// Cancel a load
///
/// It is posted no more, and a posting that is not listed yet is withdrawn. An auction that is open may still award it,
/// so it is free only once its state is `cancelled`.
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
    let cancel = |entries: &mut Entries| {
        let Some(Entry { load, .. }) = entries.get_mut(&reference) else {
            return Err(Problem::new(
                StatusCode::NOT_FOUND,
                "no load has that reference",
            ));
        };
        let status = match load.life.state {
            LoadState::Cancelled | LoadState::Expired => StatusCode::OK,
            LoadState::Waiting | LoadState::Open => {
                load.life.cancel_requested = true;
                StatusCode::ACCEPTED
            }
            LoadState::Awarded | LoadState::Unknown => {
                let reason = "it is too late to cancel this load; look among your awards";
                return Err(Problem::new(StatusCode::CONFLICT, reason));
            }
        };
        Ok((status, Json(load.clone())))
    };
    context.loads.change(cancel).await
}
