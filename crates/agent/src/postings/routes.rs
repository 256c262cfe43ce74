//! The API of postings.

use super::{
    Posting,
    doubts::Confirmed,
    rows::{self, NewPosting, PostingBody},
};
use crate::{
    bidder::AgentContext,
    problem::{Doubt, Problem},
    routes::{Change, Checking, Naming, ReadBack, Round, Sending, is_csv, patience, respond},
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    http::HeaderMap,
    response::{IntoResponse, Response},
};
use bulkhead_language::{
    interface::Interface,
    table::{self, Parsed},
};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_postings, send_postings))
        .routes(routes!(put_posting, withdraw_posting))
        .merge(super::loads::routes())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Reference {
    /// The round in which the auction is to run. The status has the first that takes postings.
    round: u64,
    /// A number of the poster's own, by which it changes or withdraws the posting.
    reference: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Options {
    /// How long to wait for what is sent to be saved. The default is 20,000.
    wait_ms: Option<u32>,
    /// Send nothing. Answer with the refusal that the request would get, or else with the rows as the agent has understood them.
    #[serde(default)]
    dry_run: bool,
    /// Change the postings that this round has under the same references. The default is true for PUT, and false for POST.
    replace: Option<bool>,
    /// Post references that another of the last 1,000 rounds has too.
    #[serde(default)]
    repost: bool,
    /// Post references that have been awarded, so that they may be awarded once more.
    #[serde(default)]
    reaward: bool,
    /// Post references that were cancelled. PUT needs none to undo a withdrawal from the same round.
    #[serde(default)]
    revive: bool,
    /// You vouch that none was awarded or cancelled in a round that the operators have lost.
    #[serde(default)]
    unrecorded: bool,
    /// Post dates that are past and amounts of zero, and withdraw references that only another round has.
    #[serde(default)]
    unusual: bool,
}

impl Options {
    fn confirmed(&self, is_single: bool) -> Confirmed {
        let flags = [
            (Doubt::Replace, self.replace.unwrap_or(is_single)),
            (Doubt::Repost, self.repost),
            (Doubt::Reaward, self.reaward),
            (Doubt::Revive, self.revive),
            (Doubt::Unrecorded, self.unrecorded),
            (Doubt::Unusual, self.unusual),
        ];
        let set = flags.into_iter().filter(|(_, is_set)| *is_set);
        let doubts = set.map(|(doubt, _)| doubt).collect();
        Confirmed { doubts, is_single }
    }
}

async fn post(
    context: &AgentContext,
    change: Change,
    round: u64,
    options: Options,
    is_single: bool,
    read: impl FnOnce(&Interface) -> Result<Parsed<table::Posting>, Problem>,
) -> Result<Response, Problem> {
    let arrival = context.arrivals.add(change.position);
    let bidder = context.bidder_in(round.saturating_sub(1)).await?;
    bidder.check_poster()?;
    let Parsed { rows, notes } = read(bidder.interface())?;
    let confirmed = options.confirmed(is_single);
    if options.dry_run {
        drop(arrival);
        let rows = bidder
            .rehearse_posting(change.name, round, rows, confirmed)
            .await?;
        return Ok(Json(ReadBack { rows, notes }).into_response());
    }
    let wait = patience(options.wait_ms);
    let sent = bidder
        .post(arrival, change.name, round, rows, confirmed, wait)
        .await?;
    respond(sent, notes)
}

/// This party's postings for a round, and what has become of each
///
/// Once the round's auctions are listed, each has an outcome, which gives its auction's number.
#[utoipa::path(get, path = "/v1/rounds/{round}/postings", params(Round, Checking), responses(
    (status = OK, description = "By reference", body = Vec<Posting>),
))]
async fn list_postings(
    State(context): Shared,
    Path(Round { round }): Path<Round>,
    Query(checking): Query<Checking>,
) -> Result<Json<Vec<Posting>>, Problem> {
    let bidder = context.bidder_in(round.saturating_sub(1)).await?;
    let mut postings = bidder.postings(round, checking.source()).await?;
    bidder.note_loads_among(&mut postings).await;
    Ok(Json(postings))
}

/// Post, change or withdraw many auctions
///
/// They are to run in this round, and are posted during the first stage of the round before. A CSV file has the
/// columns `reference`, the parameters that a poster chooses, and perhaps `withdraw` and those of the poster's own inputs,
/// such as `terms.reserve`. If any row is wrong or in doubt, none is sent. A party that may not post gets 403.
#[utoipa::path(post, path = "/v1/rounds/{round}/postings", params(Round, Options, Naming), responses(Sending),
    request_body(content((Vec<NewPosting> = "application/json"), (String = "text/csv"))))]
async fn send_postings(
    State(context): Shared,
    change: Change,
    Path(Round { round }): Path<Round>,
    Query(options): Query<Options>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Problem> {
    let read = |interface: &Interface| rows::read(&body, is_csv(&headers), interface);
    post(&context, change, round, options, false, read).await
}

/// Post or change one auction
#[utoipa::path(put, path = "/v1/rounds/{round}/postings/{reference}", params(Reference, Options, Naming),
    request_body = PostingBody, responses(Sending))]
async fn put_posting(
    State(context): Shared,
    change: Change,
    Path(Reference { round, reference }): Path<Reference>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    let posting = match serde_json::from_slice::<PostingBody>(&body) {
        Ok(body) => Ok(table::Posting {
            reference,
            parameters: Some(body.parameters),
            inputs: body.inputs,
        }),
        Err(error) => Err(error.to_string()),
    };
    post(&context, change, round, options, true, |_| {
        Ok(vec![(0, posting)].into())
    })
    .await
}

/// Withdraw one posting
///
/// Like a posting, a withdrawal counts once it is saved.
#[utoipa::path(
    delete,
    path = "/v1/rounds/{round}/postings/{reference}",
    params(Reference, Options, Naming),
    responses(Sending)
)]
async fn withdraw_posting(
    State(context): Shared,
    change: Change,
    Path(Reference { round, reference }): Path<Reference>,
    Query(options): Query<Options>,
) -> Result<Response, Problem> {
    let posting = table::Posting {
        reference,
        parameters: None,
        inputs: serde_json::Map::new(),
    };
    post(&context, change, round, options, true, |_| {
        Ok(vec![(0, Ok(posting))].into())
    })
    .await
}
