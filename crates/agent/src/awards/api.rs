//! The list of awards in the API. It answers from the party's own disk, with or without the cluster,
//! but does not pass a list off as whole while it is known to lack rounds.

use super::{Award, export, window_of};
use crate::{
    bidder::{AgentContext, TIMEOUT},
    digits, platform,
    problem::Problem,
    proofs,
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response, sse::Event},
};
use bulkhead_client::Client;
use bulkhead_protocol::timing;
use futures::{TryStreamExt, stream};
use jiff::civil::Date;
use serde::Deserialize;
use std::{num::NonZeroUsize, sync::Arc, time::Duration};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

/// How many a list has if the caller does not say.
const PAGE_AWARDS: usize = 1_000;
/// How often a request looks whether the agent has caught up.
const CATCHING_UP_POLL: Duration = Duration::from_millis(20);

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_awards))
        .routes(routes!(export_awards))
        .routes(routes!(stream_awards))
        .routes(routes!(prove_listed_award))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Search {
    /// Words that must each be somewhere in the award, in any case.
    search: Option<String>,
    /// The first day, in UTC.
    #[param(format = Date)]
    from: Option<String>,
    /// The last day, in UTC.
    #[param(format = Date)]
    to: Option<String>,
    /// Only those with a lower id. For the next page, give the last id of this one.
    before: Option<u64>,
    /// How many at most. The default is 1,000 for the list, and all for a CSV file.
    #[param(value_type = Option<u32>, minimum = 1)]
    limit: Option<NonZeroUsize>,
    /// Give what the folder has. Without this, the answer is 503 while it lacks rounds that the agent has missed.
    #[serde(default)]
    unchecked: bool,
}

impl Search {
    async fn run(self, context: &AgentContext, limit: usize) -> Result<Vec<Award>, Problem> {
        let text = self.search.unwrap_or_default().to_lowercase();
        let words: Vec<_> = text.split_whitespace().map(String::from).collect();
        let days = day(self.from, "0000-01-01")?..=day(self.to, "9999-12-31")?;
        if !self.unchecked {
            await_catching_up(context).await?;
        }
        let names = context.names().await?;
        let is_wanted = |award: &Award| {
            let day = award.time.split('T').next().unwrap_or_default();
            days.contains(&day.to_owned()) && award.has_words(&words, &names)
        };
        let before = self.before.unwrap_or(u64::MAX);
        let limit = self.limit.map_or(limit, NonZeroUsize::get);
        Ok(context.awards.find(before, limit, is_wanted).await?)
    }
}

/// Without the operators, the folder's list will do unless it is new or is known to lack rounds.
async fn await_catching_up(context: &AgentContext) -> Result<(), Problem> {
    let AgentContext { awards, host, .. } = context;
    let deadline = host.now() + TIMEOUT;
    while !awards.has_caught_up() {
        let is_cut_off = match context.bidder.borrow().as_ref() {
            Some(bidder) => !bidder.client.is_in_touch(),
            None => host.now().since(context.started) > timing::SUSPECT_AFTER,
        };
        let is_new = awards.latest() == 0 && awards.progress.versions() == 0;
        if is_cut_off && !is_new && !awards.progress.has_gaps() {
            break;
        }
        if host.now() > deadline {
            let reason = "the agent has yet to look through rounds that this folder has missed; \
                with unchecked=true it gives the awards that it has so far";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, reason));
        }
        host.sleep(CATCHING_UP_POLL).await;
    }
    Ok(())
}

/// In the form that sorts as text.
pub(super) fn day(text: Option<String>, default: &str) -> Result<String, Problem> {
    let text = text.as_deref().unwrap_or(default);
    match text.parse::<Date>() {
        // The parser takes a time and an offset too, and drops them.
        Ok(date) if text.len() <= "2027-01-31".len() => Ok(date.to_string()),
        _ => Err(Problem::invalid(
            "write a day as 2027-01-31, in UTC and without a time",
        )),
    }
}

/// This party's awards, under every version of the rule
#[utoipa::path(get, path = "/v1/awards", params(Search), responses(
    (status = OK, description = "The newest first", body = Vec<Award>),
))]
async fn list_awards(
    State(context): Shared,
    Query(search): Query<Search>,
) -> Result<Json<Vec<Award>>, Problem> {
    Ok(Json(search.run(&context, PAGE_AWARDS).await?))
}

/// The same for a spreadsheet
#[utoipa::path(get, path = "/v1/awards.csv", params(Search), responses(
    (status = OK, description = "The newest first", body = String, content_type = "text/csv"),
))]
async fn export_awards(
    State(context): Shared,
    Query(search): Query<Search>,
) -> Result<impl IntoResponse, Problem> {
    let awards = search.run(&context, usize::MAX).await?;
    let names = context.names().await?;
    let file = context
        .host
        .compute(move || export::to_csv(&awards, &names))
        .await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], file))
}

/// A proof of an award in the list
///
/// A file for `bulkhead verify`, also if the award was made under an earlier version of the rule. It takes an operator.
#[utoipa::path(get, path = "/v1/awards/{id}/proof", params(("id" = u64, Path)), responses(
    (status = OK, description = "The file, to be saved byte for byte", body = Object),
    (status = NOT_FOUND, description = "There is no such award, or it is of another deployment", body = Problem),
))]
async fn prove_listed_award(
    State(context): Shared,
    Path(id): Path<u64>,
) -> Result<Response, Problem> {
    let Some((award, batch_name)) = context.awards.get(id).await? else {
        return Err(Problem::new(StatusCode::NOT_FOUND, "no award has that id"));
    };
    let found = context.bidder().await;
    if context.awards.is_void(&batch_name) {
        return Err(Problem::new(
            StatusCode::NOT_FOUND,
            "a refounding has declared that award void",
        ));
    }
    let present = found?;
    if let Some((bidder, window)) = context.awards.origin_of(&batch_name) {
        let proving = bidder.client.prove_award(window, award.auction);
        return proofs::download(&bidder, &format!("award-{id}.json"), proving).await;
    }
    // In format 12 an earlier version of the rule was another deployment.
    let mut config = context.visitor.lock().await;
    config.deployment = award.deployment.clone();
    let window = window_of(&batch_name).filter(|it| {
        it.deployment != present.client.welcome().deployment
            && present.batch_name(*it) == batch_name
    });
    let Some(window) = window else {
        let reason = format!("that award is of `{}` in another cluster", award.deployment);
        return Err(Problem::new(StatusCode::NOT_FOUND, reason));
    };
    let proving = async {
        let client = Client::start(context.host.clone(), config.clone()).await?;
        client.prove_award(window, award.auction).await
    };
    proofs::download(&present, &format!("award-{id}.json"), Box::pin(proving)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct After {
    /// The last id that the caller has. With 0 it gets all. The default is to send only what comes from now on.
    after: Option<u64>,
}

/// Awards as they are made
///
/// Server-sent events, one for each award and in order. To carry on without a gap after a break, a restart of
/// the agent or a new version of the rule, send the last id as `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/awards/stream", params(After), responses(
    (status = OK, description = "An endless stream", body = Award, content_type = "text/event-stream"),
))]
async fn stream_awards(
    State(context): Shared,
    Query(After { after }): Query<After>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let latest = context.awards.latest();
    let seen = match headers.get("last-event-id") {
        Some(id) => id.to_str().ok().and_then(|id| id.parse().ok()),
        None => Some(after.unwrap_or(latest)),
    };
    // The id is from another folder, or from before a lost disk. Waiting for it would skip awards.
    let Some(seen) = seen.filter(|seen| *seen <= latest) else {
        return Err(Problem::invalid("no award has that id"));
    };
    let resumes = after.is_some() || headers.contains_key("last-event-id");
    if resumes && context.awards.batches.lineage.doubts(seen) {
        return Err(Problem::invalid(
            "this list was restored or made anew, and its stream has not sent that id since; \
            start again from 0, and tell repeats by deployment, round, stage and auction",
        ));
    }
    let batches = stream::try_unfold((context, seen), async |(context, mut seen)| {
        let mut events = Vec::new();
        for award in context.awards.after(seen).await? {
            seen = award.id;
            let event = Event::default().id(seen.to_string());
            events.push(anyhow::Ok(event.data(digits::to_json(&award)?)));
        }
        context
            .awards
            .batches
            .note_given(seen, &context.host)
            .await?;
        anyhow::Ok(Some((stream::iter(events), (context, seen))))
    });
    Ok(platform::event_stream(batches.try_flatten()))
}
