//! The feed and the webhook in the API. They answer from the party's own disk, with or without the cluster.

use super::{Shared, caller::Caller};
use crate::{
    driver::AgentContext,
    model::{
        events::Event,
        history::Feed,
        problem::Problem,
        state::Change,
        webhook::{Endpoint, Wishes},
    },
};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Query, State},
    http::Uri,
};
use base64::prelude::{BASE64_STANDARD, Engine};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use std::{net::IpAddr, num::NonZeroUsize, sync::Arc, time::Duration};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::{router::OpenApiRouter, routes};

pub(super) const PAGE_EVENTS: usize = 1_000;
const URL_BYTES_MAX: usize = 2_000;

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
    /// Give what release 4760f03e or an earlier one has told in this folder, under its ids.
    #[serde(default)]
    earlier: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewWebhook {
    /// With https, or with http to a loopback address.
    url: String,
    /// The id after which to start. The default is to go on where the last address was, or else to send only what comes from now on.
    after: Option<u64>,
    /// Have each request be a list of up to so many events. Without this, each is one event.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 1000)]
    batch: Option<NonZeroUsize>,
    /// Also send `loads.listed` when a round has new loads that this folder follows.
    #[serde(default)]
    new_loads: bool,
    /// Also send `bids.lost` when a round is decided in which some of the party's bids have not won.
    #[serde(default)]
    lost_bids: bool,
}

#[derive(Serialize, ToSchema)]
struct WebhookStatus {
    url: String,
    /// For the receiver's Standard Webhooks library.
    secret: String,
    /// Null if each request is one event.
    batch: Option<usize>,
    new_loads: bool,
    lost_bids: bool,
    /// The id of the last event that the receiver has taken, or is not to get.
    delivered: u64,
    /// Why the last attempt failed. Null if it did not.
    failure: Option<String>,
}

fn webhook_status(context: &AgentContext) -> Option<WebhookStatus> {
    let state = context.store.state();
    let endpoint = state.webhook.as_ref()?;
    let latest = state.market.history.latest(Feed::Events);
    Some(WebhookStatus {
        url: endpoint.url.clone(),
        secret: format!("whsec_{}", BASE64_STANDARD.encode(endpoint.secret)),
        batch: endpoint.wishes.batch.map(NonZeroUsize::get),
        new_loads: endpoint.wishes.new_loads,
        lost_bids: endpoint.wishes.lost_bids,
        delivered: state.market.delivered.unwrap_or(0).min(latest),
        failure: context.webhook_failure.lock().clone(),
    })
}

/// Events have private prices, so they leave the machine only over TLS.
fn check_url(url: &str) -> Result<(), &'static str> {
    const FORM: &str = "write the address as https://host/path, in 2,000 bytes at most";
    let uri: Uri = url.parse().map_err(|_| FORM)?;
    let authority = uri.authority().ok_or(FORM)?;
    if authority.as_str().contains('@') {
        return Err("the address may have no user or password; check the signature instead");
    }
    let host = authority.host();
    let has_bad_port = authority.as_str() != host && authority.port().is_none();
    if url.len() > URL_BYTES_MAX || host.is_empty() || has_bad_port {
        return Err(FORM);
    }
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    match uri.scheme_str() {
        Some("https") => Ok(()),
        Some("http") if address.is_ok_and(|it| it.is_loopback()) => Ok(()),
        Some("http") => Err("events have private prices, so use https, or http to 127.0.0.1"),
        _ => Err(FORM),
    }
}

/// What has happened to this party, in order
///
/// Ids rise, with gaps, and are the same on every folder of the party. A folder gives nothing past a round that it has
/// yet to read. `award.dropped` comes before any award to a backup, and an award before `load.awarded`. An offer looks
/// like an award with the `id` 0.
///
/// An id of release 4760f03e or an earlier one gets 422. Finish those with `earlier=true`. Then begin again with 0, and
/// skip each `key` that you know.
#[utoipa::path(get, path = "/v1/events", params(Page), responses(
    (status = OK, description = "The oldest first, and 1,000 at most", body = Vec<Event>),
))]
async fn list_events(
    State(context): Shared,
    Query(Page {
        after,
        wait_ms,
        earlier,
    }): Query<Page>,
) -> Result<Json<Vec<Event>>, Problem> {
    if earlier {
        return Ok(Json(context.earlier_events(after, PAGE_EVENTS).await));
    }
    context.check_position(after)?;
    let wait = Duration::from_millis(wait_ms.into());
    Ok(Json(context.events(after, PAGE_EVENTS, wait).await?))
}

/// Where events are sent, and how far that has got
///
/// For the owner only.
#[utoipa::path(get, path = "/v1/webhook", responses(
    (status = OK, description = "Null if they are sent nowhere", body = Option<WebhookStatus>),
))]
async fn webhook(State(context): Shared, Extension(caller): Extension<Caller>) -> WebhookAnswer {
    caller.check_owner()?;
    Ok(Json(webhook_status(&context)))
}

/// Have each event sent to an address
///
/// For the owner only. Events are signed as Standard Webhooks, and sent in order until the receiver answers 2xx.
/// Another address gets another secret.
///
/// - To change only the secret, delete the webhook, and set it again with `after`.
/// - The header `webhook-id` is the event's key, or a name for the whole list if there is a `batch`.
/// - The receiver has 30 seconds to answer. The pause between tries grows from a quarter of a second to 30.
/// - Only the last request's events can come again, unless the folder is restored from a backup.
/// - The receiver's certificate must be one that this machine trusts, or whose authority is in `SSL_CERT_FILE`. A
///   self-signed one must be in that file, and say `CA:FALSE`. No redirect or proxy is followed.
/// - Over plain http on Linux, the agent sends only to a process of its own user, of root, or of the user who had the
///   port when the webhook was set. So start the receiver first, and let a sandbox allow `AF_NETLINK`. On other systems
///   use https, since any user could take the port.
/// - The `data` of a notice has the `round` and its `auctions`. `loads.listed` has up to 1,000, and comes again after a
///   restart for those that are still open.
#[utoipa::path(put, path = "/v1/webhook", request_body = NewWebhook, responses(
    (status = OK, description = "It is on disk", body = WebhookStatus),
))]
async fn put_webhook(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> WebhookAnswer {
    caller.check_owner()?;
    let NewWebhook {
        url,
        after,
        batch,
        new_loads,
        lost_bids,
    } = serde_json::from_slice(&body).map_err(|error| Problem::invalid(error.to_string()))?;
    check_url(&url).map_err(Problem::invalid)?;
    if batch.is_some_and(|it| it.get() > PAGE_EVENTS) {
        return Err(Problem::invalid("a batch has 1,000 events at most"));
    }
    let wishes = Wishes {
        batch,
        new_loads,
        lost_bids,
    };
    context.check_position(after.unwrap_or(0))?;
    #[cfg(not(target_family = "wasm"))]
    let user = super::serve::loopback::listening_user(&url);
    #[cfg(target_family = "wasm")]
    let user = None;
    let secret = context.host.rng().random();
    let now = context.present_position();
    let setting = context.store.change(|state| {
        let old = state.webhook.as_ref();
        let position = after.or(old.and(state.market.delivered)).or(now);
        let endpoint = Endpoint::after(
            old,
            Endpoint {
                url,
                secret,
                user,
                wishes,
            },
        );
        anyhow::Ok(vec![
            Change::Webhook(Some(endpoint)),
            Change::Delivered(position),
        ])
    });
    setting.await?;
    *context.webhook_failure.lock() = None;
    Ok(Json(webhook_status(&context)))
}

/// Stop sending events
///
/// For the owner only. The feed goes on.
#[utoipa::path(delete, path = "/v1/webhook", responses((status = OK, description = "Null, as no more are sent", body = Option<WebhookStatus>)))]
async fn remove_webhook(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
) -> WebhookAnswer {
    caller.check_owner()?;
    context.store.make(Change::Webhook(None)).await?;
    Ok(Json(None))
}

#[cfg(test)]
mod tests {
    use super::check_url;

    /// The addresses are only parsed.
    #[test]
    fn prices_leave_the_machine_only_over_tls() {
        for good in [
            "https://tms.example/in?a=1",
            "http://127.0.0.1:80",
            "http://[::1]/",
        ] {
            assert_eq!(check_url(good), Ok(()));
        }
        for bad in [
            "http://tms.example/",
            "http://127.0.0.1.example/",
            "http://127.0.0.1@tms.example/",
            "https://tms.example:99999/",
            "ftp://127.0.0.1/",
            "tms.example",
            "",
        ] {
            assert!(check_url(bad).is_err(), "{bad}");
        }
    }
}
