//! The API of a rule's versions.

use super::{IF_DEPLOYMENT, Shared, caller::Caller};
use crate::{
    driver::{AgentContext, MEANT, other_version, versions::none_offered},
    model::{
        problem::Problem,
        successor::{Acceptance, Offer},
    },
};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::sync::Arc;
use utoipa_axum::{router::OpenApiRouter, routes};

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(successor))
        .routes(routes!(accept_successor))
}

/// The rule's new version, and what it releases differently
#[utoipa::path(get, path = "/v1/successor", responses(
    (status = OK, description = "It waits for the owner's acceptance", body = Offer),
    (status = NOT_FOUND, description = "None is on offer", body = Problem),
))]
async fn successor(State(context): Shared) -> Result<Json<Offer>, Problem> {
    let offer = context.bidder().await?.upgrade.offer();
    Ok(Json(Offer::clone(&*offer.ok_or_else(none_offered)?)))
}

/// Accept the rule's new version
///
/// For the owner alone, and for good. The API is that of the new version from its first round on. It is safe to repeat.
#[utoipa::path(post, path = "/v1/successor/accept", request_body = Acceptance, responses(
    (status = OK, description = "The acceptance is on disk", body = Acceptance),
    (status = NOT_FOUND, description = "None is on offer", body = Problem),
    (status = CONFLICT, description = "Another is on offer", body = Problem),
))]
async fn accept_successor(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Acceptance>, Problem> {
    caller.check_owner()?;
    let acceptance: Acceptance =
        serde_json::from_slice(&body).map_err(|error| Problem::invalid(error.to_string()))?;
    context.bidder().await?.accept(&acceptance).await?;
    Ok(Json(acceptance))
}

/// Another version may read the same bid otherwise. A caller that names the version that it means
/// cannot bid in another's by accident, when that begins behind its back.
pub async fn check_version(State(context): Shared, request: Request, next: Next) -> Response {
    let Some(meant) = request.headers().get(IF_DEPLOYMENT) else {
        return next.run(request).await;
    };
    let meant = String::from_utf8_lossy(meant.as_bytes()).into_owned();
    let bidder = match context.welcomed().await {
        Ok(bidder) => bidder,
        Err(problem) => return problem.into_response(),
    };
    // A coming version's first round is open beside the present one's last.
    if meant != bidder.description.deployment && !bidder.upgrade.has_accepted(&meant) {
        return other_version().into_response();
    }
    MEANT.scope(meant, next.run(request)).await
}
