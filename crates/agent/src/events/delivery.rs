//! Sending the events as Standard Webhooks (standardwebhooks.com), one at a time.
//!
//! An event is sent until the receiver takes it, and that is on disk before the next is sent. So only
//! the last one can come again, and none comes after a later one. No redirect or proxy is followed.

pub(super) mod loopback;

use super::{Event, Events, Webhook, webhook::Endpoint};
use crate::digits;
use anyhow::{Context, Result, ensure};
use aws_lc_rs::hmac;
use axum::{
    body::{Body, to_bytes},
    http::{Request, header, uri::Scheme},
};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, ResponseFuture, connect::HttpConnector},
    rt::TokioExecutor,
};
use std::{
    convert::Infallible,
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// An answer's body is read only so that its connection can be used again.
const BODY_BYTES_MAX: usize = 64 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(1);

/// The value of the header `webhook-signature`.
pub(super) fn signature(secret: &[u8], key: &str, seconds: u64, body: &str) -> String {
    let secret = hmac::Key::new(hmac::HMAC_SHA256, secret);
    let tag = hmac::sign(&secret, format!("{key}.{seconds}.{body}").as_bytes());
    format!("v1,{}", BASE64_STANDARD.encode(tag))
}

struct Sender {
    plain: Client<loopback::Connector, String>,
    /// Made when it is first needed, since a machine may have no root certificates.
    secure: Option<Client<HttpsConnector<HttpConnector>, String>>,
}

impl Sender {
    fn new(endpoint: &Endpoint) -> Self {
        let chosen_user = endpoint.user;
        Self {
            plain: Client::builder(TokioExecutor::new()).build(loopback::Connector { chosen_user }),
            secure: None,
        }
    }

    fn begin(&mut self, request: Request<String>) -> Result<ResponseFuture> {
        if request.uri().scheme() == Some(&Scheme::HTTP) {
            return Ok(self.plain.request(request));
        }
        if let Some(secure) = &self.secure {
            return Ok(secure.request(request));
        }
        let connector = HttpsConnectorBuilder::new()
            .with_provider_and_native_roots(default_provider())?
            .https_only()
            .enable_http1()
            .build();
        let secure = Client::builder(TokioExecutor::new()).build(connector);
        Ok(self.secure.insert(secure).request(request))
    }

    async fn send(&mut self, endpoint: &Endpoint, event: &Event) -> Result<()> {
        let body = digits::to_json(event)?;
        let seconds = UNIX_EPOCH.elapsed()?.as_secs();
        let signature = signature(&endpoint.secret, &event.key, seconds, &body);
        let request = Request::post(&endpoint.url)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, "bulkhead-agent")
            .header("webhook-id", &event.key)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", signature)
            .body(body)?;
        let answer = timeout(ANSWER_TIMEOUT, self.begin(request)?).await;
        let answer = answer.context("the receiver did not answer in time")?;
        let answer = answer.map_err(|error| explain(error.into()))?;
        let status = answer.status();
        let rest = to_bytes(Body::new(answer.into_body()), BODY_BYTES_MAX);
        timeout(BODY_TIMEOUT, rest).await.ok();
        ensure!(status.is_success(), "the receiver answered {status}");
        Ok(())
    }
}

/// `openssl req -x509` marks a self-signed certificate as an authority, which may not also be a server.
fn explain(error: anyhow::Error) -> anyhow::Error {
    // The library gives this cause no type that could be matched.
    if format!("{error:#}").contains("CaUsedAsEndEntity") {
        return error.context(
            "the receiver's certificate is marked as an authority; sign it with a separate one, \
             or make it with `-addext basicConstraints=CA:FALSE`",
        );
    }
    error
}

impl Webhook {
    /// Ends only if the disk fails.
    pub async fn deliver(&self, events: &Events) -> Result<Infallible> {
        if self.has_gone_back
            && let Some(mut endpoint) = self.endpoint().await
        {
            // By the next start, there may be as many events as before.
            let delivered = endpoint.delivered;
            self.advance(&mut endpoint, delivered).await?;
        }
        let mut changes = self.changed.subscribe();
        loop {
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                Err(error) = self.deliver_to_endpoint(events) => return Err(error),
            }
        }
    }

    async fn deliver_to_endpoint(&self, events: &Events) -> Result<Infallible> {
        let Some(mut endpoint) = self.endpoint().await else {
            return std::future::pending().await;
        };
        let mut sender = Sender::new(&endpoint);
        let mut pause = PAUSE_MIN;
        loop {
            let due = match events.after(endpoint.delivered).await {
                Ok(due) => due,
                Err(error) => {
                    self.back_off(error, &mut pause).await;
                    continue;
                }
            };
            for event in due {
                while let Err(error) = sender.send(&endpoint, &event).await {
                    self.back_off(error, &mut pause).await;
                }
                pause = PAUSE_MIN;
                *self.failure.lock() = None;
                self.advance(&mut endpoint, event.id).await?;
            }
        }
    }

    async fn back_off(&self, error: anyhow::Error, pause: &mut Duration) {
        let earlier = self.failure.lock().replace(format!("{error:#}"));
        if earlier.is_none() {
            tracing::warn!(%error, "a webhook has failed, and is sent until it is taken");
        }
        sleep(*pause).await;
        *pause = PAUSE_MAX.min(*pause * 2);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use std::{
        io::{BufRead, BufReader},
        os::unix::process::CommandExt,
        process::{Command, Stdio},
    };

    const NOBODY: u32 = 65534;
    /// It prints its port, and then what each of two connections has sent.
    const RECEIVER: &str = r"
import socket
socket.setdefaulttimeout(300)
server = socket.create_server(('127.0.0.1', 0))
print(server.getsockname()[1], flush=True)
for _ in range(2):
    with server.accept()[0] as link:
        heard = link.recv(9999)
        print(heard, flush=True)
        if heard: link.sendall(b'HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n')
";

    #[tokio::test]
    async fn another_user_gets_no_event_unless_it_had_the_port_when_the_owner_chose_that() {
        if !rustix::process::geteuid().is_root() {
            return eprintln!("only root can start another user's process");
        }
        let mut python = Command::new("python3");
        python
            .args(["-c", RECEIVER])
            .env_clear()
            .current_dir("/")
            .uid(NOBODY);
        let mut receiver = python.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(receiver.stdout.take().unwrap()).lines();
        let mut next_line = || lines.next().unwrap().unwrap();
        let url = format!("http://127.0.0.1:{}/price", next_line());
        let home = tempfile::tempdir().unwrap();
        Webhook::open(home.path(), 0)
            .unwrap()
            .set(url.clone(), None, 0)
            .await
            .unwrap();
        let chosen = Webhook::open(home.path(), 0)
            .unwrap()
            .endpoint()
            .await
            .unwrap();
        let send = async |endpoint: &Endpoint| {
            let request = Request::post(&url).body(String::new()).unwrap();
            Sender::new(endpoint).begin(request).unwrap().await.is_ok()
        };

        let set_before_it_came = Endpoint {
            user: None,
            ..chosen.clone()
        };
        let outcomes = [send(&set_before_it_came).await, send(&chosen).await];
        assert_eq!(outcomes, [false, true]);
        assert_eq!(next_line(), "b''");
        assert!(next_line().contains("/price"));
        receiver.wait().unwrap();
    }
}
