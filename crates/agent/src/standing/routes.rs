//! The API of standing bids.

use super::{StandingBid, preview::Preview, terms::StandingTerms};
use crate::{
    arrivals::{Arrival, Position, SlotId},
    bidder::{AgentContext, Bidder},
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
use rand::RngExt;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

/// Each is compared with every auction of every round.
const STANDING_BIDS_MAX: usize = 500;
const NAME_BYTES_MAX: usize = 100;
const SUPERSEDED: &str = "it has been removed or changed since this folder was copied; remove it here too, or save it again";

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
    /// Null unless it is `hindered`.
    hindrance: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum StandingState {
    Bidding,
    /// It has room for bids that it cannot place. Its `hindrance` says why.
    Hindered,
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
    let hindrances = bidder.standing.hindrances.lock().clone();
    let report = |standing: StandingBid| {
        let mut hindrance = None;
        let state = if standing.is_expired(bidder.client.exchange_time()) {
            StandingState::Expired
        } else if standing.is_superseded {
            hindrance = Some(SUPERSEDED.into());
            StandingState::Hindered
        } else if standing.won >= standing.terms.wins_max {
            StandingState::Full
        } else if standing.uncounted_round < open.round {
            StandingState::AwaitingResults
        } else if let Some(reason) = hindrances.get(&standing.name) {
            hindrance = Some(reason.clone());
            StandingState::Hindered
        } else {
            StandingState::Bidding
        };
        StandingReport {
            standing,
            state,
            hindrance,
        }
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
    let standing = StandingBid {
        name,
        terms,
        won: 0,
        uncounted_round: bidder.calendar().open.round,
        won_by_round: Vec::new(),
        refoundings: Some(bidder.refoundings()),
        last_unmarked_round: None,
        edition: Some(bidder.host.rng().random()),
        is_superseded: false,
        last_live_round: None,
    };
    if standing.is_expired(bidder.client.exchange_time()) {
        return Err(Problem::invalid("its expiry has passed"));
    }

    let edit = |all: &[StandingBid]| with_standing_bid(all, &standing, options.new);
    if options.dry_run {
        drop(arrival);
        bidder.amend_open_bids(&edit, true).await?;
        return Ok(Json(bidder.preview(standing.terms.clone()).await?).into_response());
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
    bidder.standing.look_again();
    let _placing = bidder.standing.placing.lock().await;
    let before = bidder.standing.lock().await.clone();
    let before = before.into_iter().find(|it| it.name == standing.name);
    bidder.amend_open_bids(&edit, false).await?;
    // If no open bid was at stake, its copies are yet to be stopped.
    if let Some(before) = before.filter(|it| it.is_narrowed_by(&standing.terms)) {
        let is_same = |it: &StandingBid| it.tombstone_name() == before.tombstone_name();
        if bidder.standing.lock().await.iter().any(is_same) {
            bidder.stop_copies_of(&before.name).await?;
            bidder.tombstones.give_time_to_save(&bidder.host).await;
        }
    }
    let all = bidder.standing.lock().await;
    let (next, kept) = edit(&all)?;
    bidder.standing.replace(all, next).await?;
    bidder.tombstones.note_addition();
    bidder.standing.look_again();
    Ok(Json(kept).into_response())
}

/// All the standing bids once this one is put, and this one as it is then.
fn with_standing_bid(
    all: &[StandingBid],
    standing: &StandingBid,
    must_be_new: bool,
) -> Result<(Vec<StandingBid>, StandingBid), Problem> {
    let mut next = all.to_vec();
    let Some(earlier) = next.iter_mut().find(|it| it.name == standing.name) else {
        if next.len() >= STANDING_BIDS_MAX {
            return Err(Problem::invalid(format!(
                "there may be {STANDING_BIDS_MAX} standing bids"
            )));
        }
        next.push(standing.clone());
        return Ok((next, standing.clone()));
    };
    if must_be_new {
        let advice = "a standing bid has this name already; choose another";
        return Err(Problem::new(StatusCode::CONFLICT, advice));
    }
    if !earlier.terms.counts_the_same_as(&standing.terms) {
        let advice =
            "a standing bid with other limits has this name; remove it, or choose another name";
        return Err(Problem::new(StatusCode::CONFLICT, advice));
    }
    earlier.terms = standing.terms.clone();
    if std::mem::take(&mut earlier.is_superseded) {
        earlier.edition = standing.edition;
    }
    let changed = earlier.clone();
    Ok((next, changed))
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
    let (removed, next): (Vec<_>, Vec<_>) = all.iter().cloned().partition(|it| it.name == name);
    let tombstones = &bidder.tombstones;
    tombstones
        .add(removed.iter().map(StandingBid::tombstone_name))
        .await?;
    bidder.standing.replace(all, next.clone()).await?;
    bidder.standing.look_again();
    drop(arrival);
    tombstones.give_time_to_save(&bidder.host).await;
    Ok(Json(next))
}
