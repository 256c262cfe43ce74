//! What a party keeps for its own convenience: what it calls other parties, and the page's settings.
//!
//! A browser's own storage will not do, since it is tied to a port and to one device.

use crate::{archive, bidder::AgentContext, problem::Problem};
use axum::{
    Json,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
};
use serde_json::{Map, Value};
use std::{collections::BTreeMap, sync::Arc};
use utoipa_axum::{router::OpenApiRouter, routes};

/// In the party's folder, if it likes: a JSON object such as `{"shipper-3": "Alder Paper"}`.
pub const NAMES_FILE: &str = "names.json";
const PREFERENCES_FILE: &str = "preferences.json";
const PREFERENCES_BYTES_MAX: usize = 256 << 10;

type Shared = State<Arc<AgentContext>>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(names))
        .routes(routes!(preferences, put_preferences))
        .layer(DefaultBodyLimit::max(PREFERENCES_BYTES_MAX))
}

/// What this party calls the others
///
/// The file names.json in its folder. The operators know parties only by role and number.
#[utoipa::path(get, path = "/v1/names", responses(
    (status = OK, description = "By party", body = BTreeMap<String, String>),
))]
async fn names(State(context): Shared) -> Result<Json<BTreeMap<String, String>>, Problem> {
    let file = context.bidder().await?.home.join(NAMES_FILE);
    Ok(Json(archive::read(&file).await?.unwrap_or_default()))
}

/// The page's settings, such as its kept searches
#[utoipa::path(get, path = "/v1/preferences", responses(
    (status = OK, description = "As they were last put", body = Object),
))]
async fn preferences(State(context): Shared) -> Result<Json<Map<String, Value>>, Problem> {
    let file = context.bidder().await?.home.join(PREFERENCES_FILE);
    Ok(Json(archive::read(&file).await?.unwrap_or_default()))
}

/// Replace the page's settings
#[utoipa::path(put, path = "/v1/preferences", request_body = Object, responses(
    (status = OK, description = "They are on disk", body = Object),
))]
async fn put_preferences(
    State(context): Shared,
    body: Bytes,
) -> Result<Json<Map<String, Value>>, Problem> {
    let preferences = serde_json::from_slice(&body)
        .map_err(|error| Problem::invalid(format!("expected a JSON object: {error}")))?;
    let file = context.bidder().await?.home.join(PREFERENCES_FILE);
    archive::write_privately(file, body.into()).await?;
    Ok(Json(preferences))
}
