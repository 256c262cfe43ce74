//! The feed and the webhook in the API. They answer from the party's own disk, with or without the cluster.

use super::{
    Event,
    webhook::{WebhookStatus, check_url},
};
use crate::{bidder::AgentContext, caller::Caller, problem::Problem};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Query, State},
};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

const PAGE_EVENTS: usize = 1_000;

type Shared = State<Arc<AgentContext>>;
type WebhookAnswer = Result<Json<Option<WebhookStatus>>, Problem>;

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_events))
        .routes(routes!(webhook, put_webhook, remove_webhook))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Page {
    /// The last id that the caller has. The default is 0.
    #[serde(default)]
    after: u64,
    /// How long to wait if there is no later one yet. The default is 0.
    #[serde(default)]
    wait_ms: u32,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewWebhook {
    /// With https, or with http to a loopback address.
    url: String,
    /// The id after which to start. The default is to go on where the last address was, or else to send only what comes from now on.
    after: Option<u64>,
}

/// A later id is from another folder, or from before a lost disk. Waiting for it would skip events.
fn check_id(context: &AgentContext, id: u64) -> Result<(), Problem> {
    if id > context.events.latest() {
        return Err(Problem::invalid("no event has that id"));
    }
    Ok(())
}

/// What has happened to this party, in order
#[utoipa::path(get, path = "/v1/events", params(Page), responses(
    (status = OK, description = "The oldest first, and 1,000 at most", body = Vec<Event>),
))]
async fn list_events(
    State(context): Shared,
    Query(Page { after, wait_ms }): Query<Page>,
) -> Result<Json<Vec<Event>>, Problem> {
    check_id(&context, after)?;
    let batches = &context.events.batches;
    if batches.lineage.doubts(after) {
        return Err(Problem::invalid(
            "these events were restored or made anew, and no page has had that id since; \
            start again from 0, and tell repeats by their keys",
        ));
    }
    let wait = Duration::from_millis(wait_ms.into());
    let next = context.host.timeout(wait, batches.after(after)).await;
    let page = context.events.page(after, PAGE_EVENTS).await;
    let last = match (&page, next) {
        (Ok(page), _) => after + page.len() as u64,
        // The error tells the reader to skip that batch.
        (Err(_), Some(Ok(damaged))) => damaged.last,
        (Err(_), _) => after,
    };
    batches.note_given(last, &context.host).await?;
    Ok(Json(page?))
}

/// Where events are sent, and how far that has got
///
/// For the owner only.
#[utoipa::path(get, path = "/v1/webhook", responses(
    (status = OK, description = "Null if they are sent nowhere", body = Option<WebhookStatus>),
))]
async fn webhook(State(context): Shared, Extension(caller): Extension<Caller>) -> WebhookAnswer {
    caller.check_owner()?;
    Ok(Json(context.webhook.status().await))
}

/// Have each event sent to an address
///
/// For the owner only. Events are signed as Standard Webhooks, and sent in order until the receiver answers 2xx.
/// Another address gets another secret.
#[utoipa::path(put, path = "/v1/webhook", request_body = NewWebhook, responses(
    (status = OK, description = "It is on disk", body = WebhookStatus),
))]
async fn put_webhook(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> WebhookAnswer {
    caller.check_owner()?;
    let NewWebhook { url, after } =
        serde_json::from_slice(&body).map_err(|error| Problem::invalid(error.to_string()))?;
    check_url(&url).map_err(Problem::invalid)?;
    check_id(&context, after.unwrap_or(0))?;
    let latest = context.events.latest();
    context.webhook.set(url, after, latest).await?;
    Ok(Json(context.webhook.status().await))
}

/// Stop sending events
///
/// For the owner only. The feed goes on.
#[utoipa::path(delete, path = "/v1/webhook", responses((status = OK, description = "No more are sent")))]
async fn remove_webhook(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
) -> WebhookAnswer {
    caller.check_owner()?;
    context.webhook.remove().await?;
    Ok(Json(None))
}
