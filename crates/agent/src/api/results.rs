//! The API of results.

use super::{Answer, Round, Shared, event_stream, proofs, wants_exact_integers};
use crate::{
    driver::{AgentContext, Bidder, TIMEOUT},
    model::{digits, problem::Problem, results::Results},
};
use axum::{
    Json,
    extract::{Path, Query, State},
    http::HeaderMap,
    response::{IntoResponse, sse::Event},
};
use bulkhead_primitives::Window;
use futures::{StreamExt, stream};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(results))
        .routes(routes!(stream_results))
        .routes(routes!(proofs::prove_award))
        .routes(routes!(proofs::prove_bids))
        .routes(routes!(proofs::prove_load))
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
    /// Give the public part of every auction, as an agent with `--all` does.
    #[serde(default)]
    all: bool,
}

/// `ROUND-STAGE`, and `@MARKET` unless that is the cluster's first.
fn id_of(
    Window {
        deployment,
        round,
        stage,
    }: Window,
) -> String {
    match deployment {
        0 => format!("{round}-{stage}"),
        _ => format!("{round}-{stage}@{deployment}"),
    }
}

/// The first window that a reader lacks who has had this id last. `None` if it is no id.
fn window_after(bidder: &Bidder, id: &str) -> Option<Window> {
    let (id, cluster) = split(id, '~');
    let (numbers, deployment) = split(id, '@');
    let (round, stage) = numbers.split_once('-')?;
    let seen = bidder.window(round.parse::<u32>().ok()?.into(), stage.parse().ok()?);
    let is_of_this_market = match deployment {
        Some(number) => seen.deployment == number.parse::<u32>().ok()?,
        // The first release of format 12 named none.
        None => seen.deployment == 0 || !bidder.had_other_versions(),
    };
    if !is_of_this_market {
        return Some(bidder.window(0, 0));
    }
    let rules = bidder.client.rules();
    let mut next = (seen.stage < rules.of(seen.round).stages).then(|| seen.next(&*rules))?;
    // Its last release named the cluster, since a refounding ran the open rounds again.
    if let Some(name) = cluster {
        let roster = bidder.client.roster();
        let ancestors = &roster.lineage().0;
        let mut clusters = ancestors
            .iter()
            .map(|it| &it.genesis)
            .chain([roster.genesis()]);
        let place = clusters.position(|it| format!("{:.16}", it.to_string()) == name)?;
        for ancestor in &ancestors[place..] {
            next = next.min(bidder.window(ancestor.first_void_round(seen.deployment), 0));
        }
    }
    Some(next)
}

fn split(id: &str, mark: char) -> (&str, Option<&str>) {
    id.split_once(mark)
        .map_or((id, None), |(head, tail)| (head, Some(tail)))
}

/// Results as they are published
///
/// Server-sent events, one for each window and in order. Each has its results on one `data:` line. To carry on without
/// a gap, on this folder or any other of the party's, send the last id as `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/results", params(Start), responses(
    (status = OK, description = "An endless stream", body = Results, content_type = "text/event-stream"),
))]
async fn stream_results(
    State(context): Shared,
    Query(Start { from, all }): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let bidder = context.bidder().await?;
    let start = if let Some(id) = headers.get("last-event-id") {
        let next = window_after(&bidder, id.to_str().unwrap_or_default());
        next.ok_or_else(|| Problem::invalid("no event has that id"))?
    } else if let Some(round) = from {
        bidder.window(round, 0)
    } else {
        *bidder.awaited.borrow()
    };
    let mut current = context.bidder.subscribe();
    let replaced = async move { drop(current.wait_for(Option::is_none).await) };
    let is_exact = wants_exact_integers(&headers);
    let events = stream::try_unfold((bidder, start), move |(bidder, window)| async move {
        let results = if all {
            bidder.results_of_all(window).await?
        } else {
            bidder.results(window).await?
        };
        let json = if is_exact {
            serde_json::to_string(&results)?
        } else {
            digits::to_json(&results)?
        };
        let event = Event::default().id(id_of(window)).data(json);
        let next = window.next(&*bidder.client.rules());
        anyhow::Ok(Some((event, (bidder, next))))
    });
    Ok(event_stream(
        context.host.clone(),
        events.take_until(replaced),
    ))
}
