//! What a party keeps for its own convenience: what it calls other parties, and the page's settings.
//!
//! A browser's own storage will not do, since it is tied to a port and to one device.

use crate::{bidder::AgentContext, files, platform, problem::Problem};
use anyhow::{Context, Result};
use axum::{
    Json,
    body::Bytes,
    extract::{DefaultBodyLimit, State},
};
use serde_json::{Map, Value};
use std::{collections::BTreeMap, io::ErrorKind, sync::Arc};
use utoipa_axum::{router::OpenApiRouter, routes};

/// In the party's folder, if it likes: a JSON object such as `{"shipper-3": "Alder Paper"}`.
pub const NAMES_FILE: &str = "names.json";
const PREFERENCES_FILE: &str = "preferences.json";
const PREFERENCES_BYTES_MAX: usize = 256 << 10;

type Shared = State<Arc<AgentContext>>;

impl AgentContext {
    /// A person writes this file, so it has no checksum.
    pub async fn names(&self) -> Result<BTreeMap<String, String>> {
        let file = self.home.join(NAMES_FILE);
        let parse = |bytes: std::io::Result<Vec<u8>>| match bytes {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            bytes => {
                let bytes = bytes?;
                let text = str::from_utf8(&bytes).context("save it as UTF-8")?;
                anyhow::Ok(serde_json::from_str(text.trim_start_matches('\u{feff}'))?)
            }
        };
        parse(platform::read(&file).await)
            .with_context(|| format!("cannot read {}", file.display()))
    }
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(names))
        .routes(routes!(preferences, put_preferences))
        .layer(DefaultBodyLimit::max(PREFERENCES_BYTES_MAX))
}

/// What this party calls the others
///
/// The file names.json in its folder. The page shows these in the place of the profiles' companies.
#[utoipa::path(get, path = "/v1/names", responses(
    (status = OK, description = "By party", body = BTreeMap<String, String>),
))]
async fn names(State(context): Shared) -> Result<Json<BTreeMap<String, String>>, Problem> {
    Ok(Json(context.names().await?))
}

/// The page's settings, such as its kept searches
#[utoipa::path(get, path = "/v1/preferences", responses(
    (status = OK, description = "As they were last put", body = Object),
))]
async fn preferences(State(context): Shared) -> Result<Json<Map<String, Value>>, Problem> {
    let file = context.party_folder.join(PREFERENCES_FILE);
    // Nothing is bid on them, so the page can start without.
    let preferences = files::read_checked(&file)
        .await
        .inspect_err(|error| tracing::warn!(%error, "the page's settings are lost"));
    Ok(Json(preferences.ok().flatten().unwrap_or_default()))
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
    let file = context.party_folder.join(PREFERENCES_FILE);
    files::write_checked(file, &preferences).await?;
    Ok(Json(preferences))
}
