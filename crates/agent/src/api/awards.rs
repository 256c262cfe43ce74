//! The list of awards in the API. It answers from the party's own disk, with or without the cluster,
//! but does not pass a list off as whole while it is known to lack rounds.

use super::{NamesFile, Shared, event_stream, proofs};
use crate::{
    driver::AgentContext,
    model::{
        awards::Award,
        digits,
        events::Event as Told,
        export,
        history::Feed,
        problem::{Kind, Problem},
    },
};
use axum::{
    Extension, Json,
    extract::{Path, Query, State},
    http::{HeaderMap, header},
    response::{IntoResponse, Response, sse::Event},
};
use futures::{TryStreamExt, stream};
use jiff::civil::Date;
use serde::Deserialize;
use std::{collections::BTreeMap, num::NonZeroUsize, sync::Arc};
use utoipa::IntoParams;
use utoipa_axum::{router::OpenApiRouter, routes};

/// How many a list has if the caller does not say.
const PAGE_AWARDS: usize = 1_000;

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
    /// Give what the folder has. Without this, the answer is 503 while a round that the agent has missed could change it.
    #[serde(default)]
    unchecked: bool,
}

impl Search {
    async fn run(
        self,
        context: &AgentContext,
        names: &BTreeMap<String, String>,
        limit: usize,
    ) -> Result<Vec<Award>, Problem> {
        let text = self.search.unwrap_or_default().to_lowercase();
        let words: Vec<_> = text.split_whitespace().map(String::from).collect();
        let days = day(self.from, "0000-01-01")?..=day(self.to, "9999-12-31")?;
        let is_wanted = |award: &Award| {
            let day = award.time.split('T').next().unwrap_or_default();
            days.contains(&day.to_owned()) && award.has_words(&words, names)
        };
        let before = self.before.unwrap_or(u64::MAX);
        let limit = self.limit.map_or(limit, NonZeroUsize::get);
        if self.unchecked {
            return Ok(context.find_awards(before, limit, is_wanted).await?);
        }
        context.find_checked_awards(before, limit, is_wanted).await
    }
}

/// In the form that sorts as text.
fn day(text: Option<String>, default: &str) -> Result<String, Problem> {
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
///
/// A new or long-idle folder finds its awards in the background, the latest first, so ask for a small `limit` at first.
/// It reads only the rounds in which it has an award if all auctions are loads, and the rule names each winner to the
/// operators. Otherwise it reads every round that it has missed. A search that finds little reads all awards from disk.
#[utoipa::path(get, path = "/v1/awards", params(Search), responses(
    (status = OK, description = "The newest first", body = Vec<Award>),
))]
async fn list_awards(
    State(context): Shared,
    Extension(names): Extension<NamesFile>,
    Query(search): Query<Search>,
) -> Result<Json<Vec<Award>>, Problem> {
    let names = names.read(&context).await?;
    Ok(Json(search.run(&context, &names, PAGE_AWARDS).await?))
}

/// The same for a spreadsheet
#[utoipa::path(get, path = "/v1/awards.csv", params(Search), responses(
    (status = OK, description = "The newest first", body = String, content_type = "text/csv"),
))]
async fn export_awards(
    State(context): Shared,
    Extension(names): Extension<NamesFile>,
    Query(search): Query<Search>,
) -> Result<impl IntoResponse, Problem> {
    let names = names.read(&context).await?;
    let awards = search.run(&context, &names, usize::MAX).await?;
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
    (status = NOT_FOUND, description = "There is no such award", body = Problem),
))]
async fn prove_listed_award(
    State(context): Shared,
    Path(id): Path<u64>,
) -> Result<Response, Problem> {
    let Some(award) = context.award(id).await? else {
        return Err(Problem::new(Kind::NotFound, "no award has that id"));
    };
    let bidder = context.bidder().await?;
    proofs::download(
        &bidder,
        &format!("award-{id}.json"),
        context.prove(&bidder, &award),
    )
    .await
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
/// Server-sent events, one for each award and in order. To carry on without a gap on this folder or
/// any other of the party's, send the last id as `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/awards/stream", params(After), responses(
    (status = OK, description = "An endless stream", body = Award, content_type = "text/event-stream"),
))]
async fn stream_awards(
    State(context): Shared,
    Query(After { after }): Query<After>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, Problem> {
    let seen = match (headers.get("last-event-id"), after) {
        (Some(id), _) => {
            let id = id.to_str().ok().and_then(|id| id.parse().ok());
            id.ok_or_else(|| Problem::invalid("no award has that id"))?
        }
        (None, Some(after)) => after,
        (None, None) => match context.present_position() {
            Some(position) => position,
            None => context.welcomed().await.map(|it| it.joining_position())?,
        },
    };
    context.check_position(seen)?;
    let host = context.host.clone();
    let pages = stream::try_unfold((context, seen), async |(context, mut seen)| {
        let mut events = Vec::new();
        let told = context.next_events(Feed::Awards, seen).await?;
        for award in told.iter().filter_map(Told::award) {
            seen = award.id;
            let event = Event::default().id(seen.to_string());
            events.push(anyhow::Ok(event.data(digits::to_json(award)?)));
        }
        anyhow::Ok(Some((stream::iter(events), (context, seen))))
    });
    Ok(event_stream(host, pages.try_flatten()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_time_is_not_taken_for_its_day() {
        let day = |text: &str| super::day(Some(text.into()), "").ok();
        assert_eq!(day("2027-01-08").unwrap(), "2027-01-08");
        for time in [
            "2027-01-08T19:44:25-11:00",
            "2027-01-08 19:44",
            "20270108T19",
        ] {
            assert_eq!(day(time), None, "{time}");
        }
    }
}
