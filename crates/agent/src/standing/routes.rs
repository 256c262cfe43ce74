//! The API of standing bids.

use super::{StandingBid, preview::Preview, terms::StandingTerms};
use crate::{
    arrivals::{Arrival, Position, SlotId},
    bidder::{AgentContext, Bidder},
    orders,
    platform::ConnectInfo,
    problem::{Doubt, Problem},
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    http::StatusCode,
    response::{IntoResponse, Response},
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// Each is compared with every auction of every round.
const STANDING_BIDS_MAX: usize = 500;
const NAME_BYTES_MAX: usize = 100;

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_standing_bids))
        .routes(routes!(put_standing_bid, remove_standing_bid))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct Name {
    /// Any words of the party's own.
    name: String,
}

#[derive(Serialize, ToSchema)]
struct StandingReport {
    #[serde(flatten)]
    standing: StandingBid,
    state: StandingState,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StandingState {
    Bidding,
    /// An earlier round's results must be counted first.
    AwaitingResults,
    /// It has reached its cap. Until it expires or is removed, no other standing bid bids within its limits.
    Full,
    Expired,
}

/// This party's standing bids
#[utoipa::path(get, path = "/v1/standing-bids", responses(
    (status = OK, description = "Oldest first", body = Vec<StandingReport>),
))]
async fn list_standing_bids(State(context): Shared) -> Result<Json<Vec<StandingReport>>, Problem> {
    let bidder = context.bidder().await?;
    let all = bidder.standing.lock().await.clone();
    let open = bidder.calendar().open;
    let report = |standing: StandingBid| {
        let state = if standing.is_expired(bidder.host.wall_clock()) {
            StandingState::Expired
        } else if standing.won >= standing.terms.wins_max {
            StandingState::Full
        } else if standing.uncounted_round < open.round {
            StandingState::AwaitingResults
        } else {
            StandingState::Bidding
        };
        StandingReport { standing, state }
    };
    Ok(Json(all.into_iter().map(report).collect()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Options {
    /// Keep nothing, and answer with a preview: what it would bid, and where.
    #[serde(default)]
    dry_run: bool,
    /// Refuse if the name is taken.
    #[serde(default)]
    new: bool,
    /// Keep it though it matches no auction that is open.
    #[serde(default)]
    unmatched: bool,
}

/// Only [`ToSchema`] reads it.
#[expect(dead_code)]
#[derive(ToSchema)]
#[serde(untagged)]
enum KeptOrPreviewed {
    Kept(StandingBid),
    Previewed(Preview),
}

/// From now on the request is in order with the others for this name.
fn arrive(context: &AgentContext, position: Position, name: &str) -> Result<Arrival, Problem> {
    if name.len() > NAME_BYTES_MAX {
        return Err(Problem::invalid(format!(
            "a name may have {NAME_BYTES_MAX} bytes"
        )));
    }
    let arrival = context.arrivals.add(position);
    arrival.set_slots([SlotId::StandingBid { name: name.into() }].into());
    Ok(arrival)
}

fn read_terms(bidder: &Bidder, body: &[u8]) -> Result<StandingTerms, Problem> {
    bidder.check_admitted()?;
    orders::check_size(body)?;
    let terms = serde_json::from_slice::<StandingTerms>(body);
    let terms = terms.map_err(|error| Problem::invalid(error.to_string()))?;
    let terms = terms
        .checked(bidder.interface())
        .map_err(Problem::invalid)?;
    if !bidder.description.inputs[usize::from(bidder.input(&terms.input)?)].mine {
        return Err(Problem::invalid(format!(
            "this party may not give `{}`",
            terms.input
        )));
    }
    Ok(terms)
}

/// Make, change or preview a standing bid
///
/// A change keeps the count of wins and the bids that are placed, so it is safe to repeat a request. The input, the
/// limits, the search and `won_by` say what is counted, and cannot be changed.
#[utoipa::path(put, path = "/v1/standing-bids/{name}", params(Name, Options), request_body = StandingTerms, responses(
    (status = OK, description = "It is on disk, or this is its preview", body = KeptOrPreviewed),
    (status = CONFLICT, description = "The name is taken, no open auction matches, or a later request came first", body = Problem),
    (status = UNPROCESSABLE_ENTITY, description = "It does not fit the program", body = Problem),
))]
async fn put_standing_bid(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Path(Name { name }): Path<Name>,
    Query(options): Query<Options>,
    body: Bytes,
) -> Result<Response, Problem> {
    let arrival = arrive(&context, position, &name)?;
    let bidder = context.bidder().await?;
    let terms = read_terms(&bidder, &body)?;
    let mut standing = StandingBid {
        name,
        terms,
        won: 0,
        uncounted_round: bidder.calendar().open.round,
    };
    if standing.is_expired(bidder.host.wall_clock()) {
        return Err(Problem::invalid("its expiry has passed"));
    }

    if options.dry_run {
        drop(arrival);
        return Ok(Json(bidder.preview(standing.terms).await?).into_response());
    }
    let has_its_price =
        |it: &StandingBid| it.name == standing.name && it.terms.bids_the_same_as(&standing.terms);
    if !options.unmatched && !bidder.standing.lock().await.iter().any(has_its_price) {
        let preview = bidder.preview(standing.terms.clone()).await?;
        if preview.matches == 0 {
            let reason = format!(
                "{} No open auction matches, so it was not kept",
                preview.summary
            );
            return Err(Problem::in_doubt(
                &reason,
                [Doubt::Unmatched].into(),
                Vec::new(),
            ));
        }
    }

    arrival.turn(None).await?;
    let all = bidder.standing.lock().await;
    let mut next = all.clone();
    if let Some(earlier) = next.iter_mut().find(|it| it.name == standing.name) {
        if options.new {
            let advice = "a standing bid has this name already; choose another";
            return Err(Problem::new(StatusCode::CONFLICT, advice));
        }
        if !earlier.terms.counts_the_same_as(&standing.terms) {
            let advice =
                "a standing bid with other limits has this name; remove it, or choose another name";
            return Err(Problem::new(StatusCode::CONFLICT, advice));
        }
        earlier.terms = standing.terms;
        standing = earlier.clone();
    } else if next.len() < STANDING_BIDS_MAX {
        next.push(standing.clone());
    } else {
        return Err(Problem::invalid(format!(
            "there may be {STANDING_BIDS_MAX} standing bids"
        )));
    }
    bidder.standing.replace(all, next).await?;
    bidder.standing.changed.notify_one();
    Ok(Json(standing).into_response())
}

/// Remove a standing bid
///
/// Bids that it has placed in the open round stay, and can be withdrawn like any other.
#[utoipa::path(delete, path = "/v1/standing-bids/{name}", params(Name), responses(
    (status = OK, description = "Those that remain", body = Vec<StandingBid>),
))]
async fn remove_standing_bid(
    State(context): Shared,
    ConnectInfo(position): ConnectInfo<Position>,
    Path(Name { name }): Path<Name>,
) -> Result<Json<Vec<StandingBid>>, Problem> {
    let arrival = arrive(&context, position, &name)?;
    let bidder = context.bidder().await?;
    arrival.turn(None).await?;
    let all = bidder.standing.lock().await;
    let next = all.iter().filter(|it| it.name != name).cloned().collect();
    let all = bidder.standing.replace(all, next).await?;
    bidder.standing.changed.notify_one();
    Ok(Json(all.clone()))
}
