//! Proofs to download, which `bulkhead verify` checks.

use crate::{
    driver::{AgentContext, Bidder, TIMEOUT},
    model::{
        problem::{Kind, Problem},
        references,
    },
};
use axum::{
    extract::{Path, Query, State},
    http::header,
    response::{IntoResponse, Response},
};
use bulkhead_client::{Error, proof::Proof};
use serde::Deserialize;
use std::sync::Arc;
use utoipa::IntoParams;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct AuctionPath {
    round: u64,
    auction: u32,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Stage {
    /// The stage whose outputs to prove, counted from 0. The default is the last.
    stage: Option<u8>,
}

/// A proof of a result
///
/// A file for `bulkhead verify`. It shows the rule, the auction, its public outputs, and this party's private outputs
/// of that auction. It discloses no other secret. Its `kind` is `award` only if the output `winner` names this party, or
/// the winner of its own auction. Otherwise it is `result`.
#[utoipa::path(get, path = "/v1/rounds/{round}/proofs/{auction}/award", params(AuctionPath, Stage), responses(
    (status = OK, description = "The file, to be saved byte for byte", body = Object),
    (status = NOT_FOUND, description = "There is no such result yet", body = Problem),
))]
pub async fn prove_award(
    State(context): State<Arc<AgentContext>>,
    Path(AuctionPath { round, auction }): Path<AuctionPath>,
    Query(Stage { stage }): Query<Stage>,
) -> Result<Response, Problem> {
    let bidder = context.bidder_in(round).await?;
    let window = bidder.window(round, stage.unwrap_or(bidder.stages() - 1));
    if window.stage >= bidder.stages() || window >= bidder.calendar().open {
        let error = "that stage of that round has not closed";
        return Err(Problem::new(Kind::NotFound, error));
    }
    let name = format!("result-round-{round}-auction-{auction}.json");
    download(&bidder, &name, bidder.client.prove_award(window, auction)).await
}

/// A proof that bids were saved
///
/// A file for `bulkhead verify`, with five receipts for each of this party's saved bids in the auction. Their values
/// stay encrypted.
#[utoipa::path(get, path = "/v1/rounds/{round}/proofs/{auction}/bids", params(AuctionPath), responses(
    (status = OK, description = "The file, to be saved byte for byte", body = Object),
    (status = NOT_FOUND, description = "This folder has no saved bid in that auction", body = Problem),
))]
pub async fn prove_bids(
    State(context): State<Arc<AgentContext>>,
    Path(AuctionPath { round, auction }): Path<AuctionPath>,
) -> Result<Response, Problem> {
    let bidder = context.bidder_in(round).await?;
    let name = format!("bids-round-{round}-auction-{auction}.json");
    download(&bidder, &name, bidder.client.prove_bids(round, auction)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct LoadPath {
    /// That in which it was sent.
    round: u64,
    reference: String,
}

/// A proof that a load was saved
///
/// A file for `bulkhead verify`, with five receipts for what this party has posted or cancelled under the reference in
/// that round. Its terms stay encrypted. It holds the loads that were sent with it, private ones too.
#[utoipa::path(get, path = "/v1/rounds/{round}/load-proofs/{reference}", params(LoadPath), responses(
    (status = OK, description = "The file, to be saved byte for byte", body = Object),
    (status = NOT_FOUND, description = "This folder has nothing saved under that reference in that round", body = Problem),
))]
pub async fn prove_load(
    State(context): State<Arc<AgentContext>>,
    Path(LoadPath { round, reference }): Path<LoadPath>,
) -> Result<Response, Problem> {
    let bidder = context.bidder_in(round).await?;
    let reference = references::read(&reference).map_err(Problem::invalid)?;
    let name = format!("load-round-{round}.json");
    download(&bidder, &name, bidder.client.prove_load(round, &reference)).await
}

pub async fn download(
    bidder: &Bidder,
    name: &str,
    proving: impl Future<Output = Result<Proof, Error>>,
) -> Result<Response, Problem> {
    let proved = bidder.host.timeout(TIMEOUT, proving).await;
    let proof = match proved.ok_or_else(Problem::unreachable)? {
        Ok(proof) => proof,
        Err(
            error @ (Error::Unknown
            | Error::NoSuchAuction(_)
            | Error::NotConcerned(_)
            | Error::NoSavedBid(_)
            | Error::NoSavedLoad(_)
            | Error::NoReceipts(_)
            | Error::NoVoucher
            | Error::Lost(_)
            | Error::Expired(_)),
        ) => {
            return Err(Problem::new(Kind::NotFound, error.to_string()));
        }
        Err(error) => return Err(anyhow::Error::from(error).into()),
    };
    let file = bidder.host.compute(move || proof.to_file()).await;
    let file = file.map_err(anyhow::Error::from)?;
    let disposition = format!("attachment; filename=\"{name}\"");
    let headers = [
        (header::CONTENT_TYPE, "application/json"),
        (header::CONTENT_DISPOSITION, &disposition),
    ];
    Ok((headers, file).into_response())
}
