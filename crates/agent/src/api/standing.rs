//! The API of standing bids.

use super::{ConnectInfo, Shared};
use crate::{
    driver::{
        AgentContext, Bidder,
        arrivals::{Arrival, Position, SlotId},
        standing::StandingReport,
    },
    model::{
        problem::Problem,
        standing::{StandingBid, preview::Preview, terms::StandingTerms},
    },
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
    response::{IntoResponse, Response},
};
use rand::RngExt;
use serde::Deserialize;
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

const NAME_BYTES_MAX: usize = 100;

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

/// This party's standing bids
#[utoipa::path(get, path = "/v1/standing-bids", responses(
    (status = OK, description = "Oldest first", body = Vec<StandingReport>),
))]
async fn list_standing_bids(State(context): Shared) -> Result<Json<Vec<StandingReport>>, Problem> {
    let bidder = context.bidder().await?;
    Ok(Json(bidder.standing_reports().await))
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
/// A change keeps the count of wins, so it is safe to repeat a request. It is kept only once its open bids have the
/// new value, and those beyond the new cap are withdrawn. The input, the limits, the search and `won_by` say what is
/// counted, and cannot be changed.
///
/// Operators see where a party bids, so that must not depend on a secret. A rate is therefore refused if it could
/// overflow its field within the limits. A standing bid for a package is placed only where the whole group is within
/// its limits and its cap. If the quota is short, it bids as far as that allows.
#[utoipa::path(put, path = "/v1/standing-bids/{name}", params(Name, Options), request_body = StandingTerms, responses(
    (status = OK, description = "It is on disk, or this is its preview", body = KeptOrPreviewed),
    (status = CONFLICT, description = "The name is taken, no open auction matches, its open bids cannot be changed, or a later request came first", body = Problem),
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
    let edition = bidder.host.rng().random();
    let standing = StandingBid::new(name, terms, bidder.calendar().open.round, edition);
    if standing.is_expired(bidder.client.exchange_time()) {
        return Err(Problem::invalid("its expiry has passed"));
    }
    if options.dry_run {
        drop(arrival);
        return Ok(
            Json(bidder.rehearse_standing_bid(standing, options.new).await?).into_response(),
        );
    }
    let kept = bidder
        .put_standing_bid(arrival, standing, options.new, options.unmatched)
        .await?;
    Ok(Json(kept).into_response())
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
    Ok(Json(bidder.remove_standing_bid(arrival, &name).await?))
}
