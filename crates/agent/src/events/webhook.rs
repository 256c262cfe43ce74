//! Where the owner wants the events sent, and how far the receiver has got.

use crate::files;
use anyhow::Result;
use axum::http::Uri;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use std::{
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;

const URL_BYTES_MAX: usize = 2_000;

/// Its address may hold a token, so none of it goes to a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Endpoint {
    pub url: String,
    pub secret: [u8; 32],
    /// The id of the last event that the receiver has taken.
    pub delivered: u64,
}

pub struct Webhook {
    file: PathBuf,
    /// As on disk.
    endpoint: Arc<Mutex<Option<Endpoint>>>,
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

impl Webhook {
    pub fn open(party_folder: &Path) -> Result<Self> {
        let file = party_folder.join("webhook.json");
        Ok(Self {
            endpoint: Arc::new(Mutex::new(files::read_checked_blocking(&file)?.flatten())),
            file,
            changed: watch::Sender::new(()),
            failure: Default::default(),
        })
    }

    pub(super) async fn endpoint(&self) -> Option<Endpoint> {
        self.endpoint.lock().await.clone()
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
        self.change(|old| {
            let delivered = after.or(old.map(|it| it.delivered)).unwrap_or(latest);
            // An earlier receiver must not be able to sign for a later one.
            let same = old.filter(|it| it.url == url);
            let secret = same.map_or_else(rand::random, |it| it.secret);
            Some(Endpoint {
                url,
                secret,
                delivered,
            })
        })
        .await
    }

    pub(super) async fn remove(&self) -> Result<()> {
        self.change(|_| None).await
    }

    async fn change(&self, to: impl FnOnce(Option<&Endpoint>) -> Option<Endpoint>) -> Result<()> {
        let held = self.endpoint.clone().lock_owned().await;
        let next = to(held.as_ref());
        // The delivery stops now, and starts again once the lock is free.
        self.changed.send_replace(());
        *self.failure.lock() = None;
        files::replace_checked(self.file.clone(), held, next).await?;
        Ok(())
    }

    /// Notes that the receiver at `endpoint` has taken an event, unless the owner has changed that meanwhile.
    pub(super) async fn advance(&self, endpoint: &mut Endpoint, id: u64) -> Result<()> {
        let held = self.endpoint.clone().lock_owned().await;
        if held.as_ref() == Some(endpoint) {
            endpoint.delivered = id;
            files::replace_checked(self.file.clone(), held, Some(endpoint.clone())).await?;
        }
        Ok(())
    }
}
