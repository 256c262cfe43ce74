//! What a party keeps for its own convenience: what it follows, what it calls other parties, and the page's settings.
//!
//! A browser's own storage will not do, since it is tied to a port and to one device.

use super::Shared;
use crate::{
    driver::AgentContext,
    model::{problem::Problem, results::Profile, state::Change},
};
use anyhow::{Context, Result};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{DefaultBodyLimit, Path, State},
};
use bulkhead_client::Followed;
use serde_json::{Map, Value};
use std::{collections::BTreeMap, fs, io::ErrorKind, path::PathBuf, sync::Arc};
use utoipa_axum::{router::OpenApiRouter, routes};

/// In the party's folder, if it likes: a JSON object such as `{"shipper-3": "Alder Paper"}`.
pub const NAMES_FILE: &str = "names.json";
const PREFERENCES_BYTES_MAX: usize = 256 << 10;

/// A person writes this file, so it is not in the store. A page has none.
#[derive(Clone, Default)]
pub struct NamesFile(pub Option<PathBuf>);

impl NamesFile {
    pub async fn read(self, context: &AgentContext) -> Result<BTreeMap<String, String>> {
        let Some(file) = self.0 else {
            return Ok(BTreeMap::new());
        };
        let failure = format!("cannot read {}", file.display());
        let reading = move || match fs::read(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            bytes => {
                let bytes = bytes?;
                let text = str::from_utf8(&bytes).context("save it as UTF-8")?;
                anyhow::Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
            }
        };
        context.host.compute(reading).await.context(failure)
    }
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(names))
        .routes(routes!(preferences, put_preferences))
        .layer(DefaultBodyLimit::max(PREFERENCES_BYTES_MAX))
        .routes(routes!(following, put_following))
        .routes(routes!(profiles))
}

/// What this party calls the others
///
/// The file names.json in its folder. The page shows these in the place of the profiles' companies.
#[utoipa::path(get, path = "/v1/names", responses(
    (status = OK, description = "By party", body = BTreeMap<String, String>),
))]
async fn names(
    State(context): Shared,
    Extension(file): Extension<NamesFile>,
) -> Result<Json<BTreeMap<String, String>>, Problem> {
    Ok(Json(file.read(&context).await?))
}

/// The page's settings, such as its kept searches
#[utoipa::path(get, path = "/v1/preferences", responses(
    (status = OK, description = "As they were last put", body = Object),
))]
async fn preferences(State(context): Shared) -> Json<Map<String, Value>> {
    Json(context.store.state().preferences.clone())
}

/// Replace the page's settings
#[utoipa::path(put, path = "/v1/preferences", request_body = Object, responses(
    (status = OK, description = "They are on disk", body = Object),
))]
async fn put_preferences(
    State(context): Shared,
    body: Bytes,
) -> Result<Json<Map<String, Value>>, Problem> {
    let preferences: Map<_, _> = serde_json::from_slice(&body)
        .map_err(|error| Problem::invalid(format!("expected a JSON object: {error}")))?;
    context
        .store
        .make(Change::Preferences(preferences.clone()))
        .await?;
    Ok(Json(preferences))
}

/// Who is behind an open round's auctions
///
/// This party's profile, and those of all whom the parameters of the followed auctions name. A party that was admitted by a bare key has none.
#[utoipa::path(get, path = "/v1/rounds/{round}/profiles", params(("round" = u64, Path)), responses(
    (status = OK, description = "By party", body = BTreeMap<String, Profile>),
    (status = CONFLICT, description = "The round is not open", body = Problem),
))]
async fn profiles(
    State(context): State<Arc<AgentContext>>,
    Path(round): Path<u64>,
) -> Result<Json<BTreeMap<String, Profile>>, Problem> {
    let bidder = context.bidder_in(round).await?;
    Ok(Json(bidder.profiles_in(round).await?))
}

/// Which auctions this party follows
#[utoipa::path(get, path = "/v1/following", responses(
    (status = OK, description = "As it was last put. An empty object follows all", body = Object),
))]
async fn following(State(context): Shared) -> Result<Json<Followed>, Problem> {
    let bidder = context.bidder().await?;
    Ok(Json(bidder.following()))
}

/// Follow only some auctions
///
/// Give a list of values for some of the rule's parameters, as in `{"origin": ["Norfolk, VA"], "equipment": ["Van", "Reefer"]}`.
/// An auction is followed if it has one of the values in each. The operators see what a party follows.
///
/// It takes up to 256 values. The agent also lists the auctions that name this party or have a bid of its own, and the
/// first of each group. You can still bid in any auction by its number, but standing bids go only to followed ones.
/// `{}` follows all again, and so does a new version of the rule.
#[utoipa::path(put, path = "/v1/following", request_body = Object, responses(
    (status = OK, description = "It is on disk", body = Object),
))]
async fn put_following(State(context): Shared, body: Bytes) -> Result<Json<Followed>, Problem> {
    let bidder = context.bidder().await?;
    let followed: Followed = serde_json::from_slice(&body).map_err(|error| {
        Problem::invalid(format!(
            "expected a list of values for each parameter: {error}"
        ))
    })?;
    bidder.follow_only(followed.clone()).await?;
    Ok(Json(followed))
}
