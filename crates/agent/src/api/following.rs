//! Which auctions the party follows. The agent lists no others, and its standing bids see no others.

use crate::{bidder::AgentContext, files, problem::Problem};
use anyhow::{Result, anyhow};
use axum::{Json, body::Bytes, extract::State};
use bulkhead_client::{Client, Followed};
use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};
use tokio::sync::Mutex;
use utoipa_axum::{router::OpenApiRouter, routes};

type Shared = State<Arc<AgentContext>>;

pub struct Following {
    file: PathBuf,
    /// As the party wrote it.
    written: Mutex<Followed>,
    changes: AtomicU64,
}

impl Following {
    pub fn open(file: PathBuf, client: &Client) -> Result<Self> {
        let written: Followed = files::read_checked_blocking(&file)?.unwrap_or_default();
        let filter = client.filter(&written);
        client.follow(filter.map_err(|problem| anyhow!("{}: {problem}", file.display()))?);
        Ok(Self {
            file,
            written: Mutex::new(written),
            changes: AtomicU64::new(0),
        })
    }

    /// Whether no other parameter bears on what is followed.
    pub async fn goes_only_by(&self, parameters: &[String]) -> bool {
        let written = self.written.lock().await;
        written.keys().all(|name| parameters.contains(name))
    }

    pub fn revision(&self) -> u64 {
        self.changes.load(Relaxed)
    }
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new().routes(routes!(following, put_following))
}

/// Which auctions this party follows
#[utoipa::path(get, path = "/v1/following", responses(
    (status = OK, description = "As it was last put. An empty object follows all", body = Object),
))]
async fn following(State(context): Shared) -> Result<Json<Followed>, Problem> {
    let bidder = context.bidder().await?;
    Ok(Json(bidder.following.written.lock().await.clone()))
}

/// Follow only some auctions
///
/// Give a list of values for some of the rule's parameters, as in `{"origin": ["Norfolk, VA"], "equipment": ["Van", "Reefer"]}`.
/// An auction is followed if it has one of the values in each. The operators see what a party follows.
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
    let filter = bidder.client.filter(&followed).map_err(Problem::invalid)?;
    let following = &bidder.following;
    let mut written = following.written.lock().await;
    files::write_checked(following.file.clone(), &followed).await?;
    bidder.client.follow(filter);
    written.clone_from(&followed);
    following.changes.fetch_add(1, Relaxed);
    bidder.standing.look_again();
    Ok(Json(followed))
}
