//! The API of networks, and of the directory.

use super::{Answer, Change, Shared};
use crate::{
    driver::{
        AgentContext,
        arrivals::{Arrival, SlotId},
        networks::Amendment,
    },
    model::{
        networks::{self, Found, Network, NetworkSummary},
        party_list::PartyList,
        problem::Problem,
    },
};
use axum::{
    Json,
    body::Bytes,
    extract::{Path, Query, State},
};
use bulkhead_protocol::{account::TEXT_BYTES_MAX, network::NetworkName};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::{IntoParams, IntoResponses};
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(search_directory))
        .routes(routes!(list_networks))
        .routes(routes!(network, set_network, delete_network))
        .routes(routes!(add_to_network))
        .routes(routes!(remove_from_network))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct NetworkPath {
    /// The poster's own name for the network, such as `reefers`.
    name: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Search {
    /// The start of a company's name, a carrier number, or a party. The operators see it.
    #[serde(default)]
    search: String,
}

/// Only [`IntoResponses`] reads it.
#[expect(dead_code)]
#[derive(IntoResponses)]
enum ChangeAnswer {
    /// It counts from the next round on. An auction that is open keeps the parties that it had.
    #[response(status = OK)]
    Changed(NetworkSummary),
    /// A row is wrong, or a limit is reached. Nothing was done.
    #[response(status = UNPROCESSABLE_ENTITY)]
    Wrong(Problem),
    /// Another device has changed the networks at the same time, and this one is not as asked.
    #[response(status = CONFLICT)]
    Overtaken(Problem),
    /// It may still be changed.
    #[response(status = GATEWAY_TIMEOUT)]
    Undecided(Problem),
}

fn name_in(text: &str) -> Result<NetworkName, Problem> {
    networks::name(text).map_err(Problem::invalid)
}

/// Find carriers for a network
#[utoipa::path(get, path = "/v1/directory", params(Search), responses(
    (status = OK, description = "Up to 64", body = Found),
))]
async fn search_directory(
    State(context): Shared,
    Query(Search { search }): Query<Search>,
) -> Answer<Found> {
    if search.len() > TEXT_BYTES_MAX {
        return Err(Problem::invalid("a search has 200 bytes at most"));
    }
    let bidder = context.keeper_of_networks().await?;
    Ok(Json(bidder.search_directory(search.trim()).await?))
}

/// This party's networks
///
/// A network is a list of approved carriers, to which a load can be offered alone.
#[utoipa::path(get, path = "/v1/networks", responses(
    (status = OK, description = "In order of name", body = Vec<NetworkSummary>),
    (status = FORBIDDEN, description = "The rule has none, or this party does not post", body = Problem),
))]
async fn list_networks(State(context): Shared) -> Answer<Vec<NetworkSummary>> {
    Ok(Json(context.keeper_of_networks().await?.networks().await?))
}

/// One network, with its parties
#[utoipa::path(get, path = "/v1/networks/{name}", params(NetworkPath), responses(
    (status = OK, description = "As the next round will take it", body = Network),
    (status = NOT_FOUND, description = "There is no such network", body = Problem),
))]
async fn network(
    State(context): Shared,
    Path(NetworkPath { name }): Path<NetworkPath>,
) -> Answer<Network> {
    let bidder = context.keeper_of_networks().await?;
    Ok(Json(bidder.network(&name_in(&name)?).await?))
}

/// Requests for one network are carried out in the order in which they were sent.
async fn turn(
    context: &AgentContext,
    change: &Change,
    name: &NetworkName,
) -> Result<Arrival, Problem> {
    let arrival = context.arrivals.add(change.position);
    arrival.set_slots([SlotId::Network(networks::normal_name(name))].into());
    arrival.turn(None).await?;
    Ok(arrival)
}

async fn amend(
    context: &AgentContext,
    change: Change,
    name: &str,
    amendment: Amendment,
    body: &[u8],
) -> Answer<NetworkSummary> {
    let name = name_in(name)?;
    let _turn = turn(context, &change, &name).await?;
    let bidder = context.keeper_of_networks().await?;
    let list = PartyList::read(body, change.is_csv, bidder.interface())?;
    Ok(Json(bidder.amend_network(&name, amendment, list).await?))
}

/// Make a network, or replace all its parties
///
/// Each is given as a party or by its carrier number. A CSV file has a column `party` or `carrier_number`.
#[utoipa::path(put, path = "/v1/networks/{name}", params(NetworkPath), responses(ChangeAnswer),
    request_body(content((Vec<String> = "application/json"), (String = "text/csv"))))]
async fn set_network(
    State(context): Shared,
    change: Change,
    Path(NetworkPath { name }): Path<NetworkPath>,
    body: Bytes,
) -> Answer<NetworkSummary> {
    amend(&context, change, &name, Amendment::Set, &body).await
}

/// Add parties to a network, which is made if need be
#[utoipa::path(post, path = "/v1/networks/{name}/add", params(NetworkPath), responses(ChangeAnswer),
    request_body(content((Vec<String> = "application/json"), (String = "text/csv"))))]
async fn add_to_network(
    State(context): Shared,
    change: Change,
    Path(NetworkPath { name }): Path<NetworkPath>,
    body: Bytes,
) -> Answer<NetworkSummary> {
    amend(&context, change, &name, Amendment::Add, &body).await
}

/// Remove parties from a network
///
/// A carrier number means each member that has it, also one that is revoked. `notes` names those that were not in it.
#[utoipa::path(post, path = "/v1/networks/{name}/remove", params(NetworkPath), responses(ChangeAnswer),
    request_body(content((Vec<String> = "application/json"), (String = "text/csv"))))]
async fn remove_from_network(
    State(context): Shared,
    change: Change,
    Path(NetworkPath { name }): Path<NetworkPath>,
    body: Bytes,
) -> Answer<NetworkSummary> {
    amend(&context, change, &name, Amendment::Remove, &body).await
}

/// Delete a network
#[utoipa::path(delete, path = "/v1/networks/{name}", params(NetworkPath), responses(
    (status = OK, description = "Those that are left", body = Vec<NetworkSummary>),
    (status = NOT_FOUND, description = "There is no such network", body = Problem),
    (status = CONFLICT, description = "A live load is offered to it", body = Problem),
))]
async fn delete_network(
    State(context): Shared,
    change: Change,
    Path(NetworkPath { name }): Path<NetworkPath>,
) -> Answer<Vec<NetworkSummary>> {
    let name = name_in(&name)?;
    let turn = turn(&context, &change, &name).await?;
    // A load that was posted earlier may be offered to it.
    turn.let_pass(|it| matches!(it, SlotId::Load(_))).await;
    context.delete_network(&name).await?;
    drop(turn);
    list_networks(State(context)).await
}
