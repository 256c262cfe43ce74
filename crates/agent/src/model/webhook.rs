//! Where the owner wants the events sent, and how far the receiver has got.

use crate::{changes::ChangeFile, platform};
use anyhow::Result;
use axum::http::Uri;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use std::{net::IpAddr, path::Path, sync::Arc};
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use utoipa::ToSchema;

const URL_BYTES_MAX: usize = 2_000;
const APPENDED_LINES_MAX: usize = 1_000;

/// Its address may hold a token, so none of it goes to a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Endpoint {
    pub url: String,
    pub secret: [u8; 32],
    /// The id of the last event that the receiver has taken.
    pub delivered: u64,
    /// For plain http, the local user who had the port when the owner set it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<u32>,
}

struct Store {
    /// As in the file's last line.
    endpoint: Option<Endpoint>,
    /// Each event waits for a line. To replace the file takes several times as long.
    file: ChangeFile,
    /// How many more lines it takes before it is replaced.
    room: usize,
}

pub struct Webhook {
    /// At this start, since events were lost.
    pub(super) has_gone_back: bool,
    store: Arc<Mutex<Store>>,
    /// Tells of the owner's changes.
    pub(super) changed: watch::Sender<()>,
    pub(super) failure: parking_lot::Mutex<Option<String>>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct WebhookStatus {
    url: String,
    /// For the receiver's Standard Webhooks library.
    secret: String,
    /// The id of the last event that the receiver has taken.
    delivered: u64,
    /// Why the last attempt failed. Null if it did not.
    failure: Option<String>,
}

/// Events have private prices, so they leave the machine only over TLS.
pub(super) fn check_url(url: &str) -> Result<(), &'static str> {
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

/// It goes on if the caller hangs up, or else the disk could hold what no status shows.
async fn keep(mut store: OwnedMutexGuard<Store>, endpoint: Option<Endpoint>) -> Result<()> {
    let commit = platform::spawn(async move {
        if store.room == 0 {
            store.file.replace(&endpoint).await?;
            store.room = APPENDED_LINES_MAX;
        } else {
            store.file.append(&endpoint).await?;
            store.room -= 1;
        }
        store.endpoint = endpoint;
        Ok(())
    });
    commit.await?
}

impl Webhook {
    /// If the events after `latest` have been lost, their ids will be given to others, which the receiver has not taken.
    pub fn open(party_folder: &Path, latest: u64) -> Result<Self> {
        let mut endpoint: Option<Endpoint> = None;
        let file = ChangeFile::open(party_folder.join("webhook.jsonl"), |it| endpoint = it)?;
        let mut has_gone_back = false;
        if let Some(ahead) = endpoint.as_mut().filter(|it| it.delivered > latest) {
            tracing::warn!("the events after {latest} are lost, so the webhook goes on from there");
            ahead.delivered = latest;
            has_gone_back = true;
        }
        Ok(Self {
            has_gone_back,
            store: Arc::new(Mutex::new(Store {
                endpoint,
                file,
                room: 0,
            })),
            changed: watch::Sender::new(()),
            failure: Default::default(),
        })
    }

    pub(super) async fn endpoint(&self) -> Option<Endpoint> {
        self.store.lock().await.endpoint.clone()
    }

    pub(super) async fn status(&self) -> Option<WebhookStatus> {
        let endpoint = self.endpoint().await?;
        Some(WebhookStatus {
            url: endpoint.url,
            secret: format!("whsec_{}", BASE64_STANDARD.encode(endpoint.secret)),
            delivered: endpoint.delivered,
            failure: self.failure.lock().clone(),
        })
    }

    /// Without `after` it goes on where the last address was, or else after `latest`.
    pub(super) async fn set(&self, url: String, after: Option<u64>, latest: u64) -> Result<()> {
        #[cfg(not(target_family = "wasm"))]
        let user = super::delivery::loopback::listening_user(&url);
        #[cfg(target_family = "wasm")]
        let user: Option<u32> = None;
        self.change(|old| {
            let delivered = after.or(old.map(|it| it.delivered)).unwrap_or(latest);
            // An earlier receiver must not be able to sign for a later one.
            let same = old.filter(|it| it.url == url);
            let secret = same.map_or_else(rand::random, |it| it.secret);
            Some(Endpoint {
                url,
                secret,
                delivered,
                user: user.or(same.and_then(|it| it.user)),
            })
        })
        .await
    }

    pub(super) async fn remove(&self) -> Result<()> {
        self.change(|_| None).await
    }

    async fn change(&self, to: impl FnOnce(Option<&Endpoint>) -> Option<Endpoint>) -> Result<()> {
        let mut store = self.store.clone().lock_owned().await;
        let next = to(store.endpoint.as_ref());
        // The delivery stops now, and starts again once the lock is free.
        self.changed.send_replace(());
        *self.failure.lock() = None;
        // No line keeps an earlier address or secret.
        store.room = 0;
        keep(store, next).await
    }

    /// Notes that the receiver at `endpoint` has taken an event, unless the owner has changed that meanwhile.
    pub(super) async fn advance(&self, endpoint: &mut Endpoint, id: u64) -> Result<()> {
        let store = self.store.clone().lock_owned().await;
        if store.endpoint.as_ref() == Some(endpoint) {
            endpoint.delivered = id;
            keep(store, Some(endpoint.clone())).await?;
        }
        Ok(())
    }
}
