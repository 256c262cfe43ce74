//! Sending the events as Standard Webhooks (standardwebhooks.com), one request at a time.
//!
//! A request is sent until the receiver takes it, and that is on disk before the next is sent. So only
//! the last one's events can come again, and none comes after a later one, unless the folder has learnt of it only then.
//! No redirect or proxy is followed.

mod notices;

use super::loopback;
use crate::{
    api::events::PAGE_EVENTS,
    driver::AgentContext,
    model::{
        digits,
        state::{Change, State},
        webhook::Endpoint,
    },
};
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
use parking_lot::Mutex;
use serde::Serialize;
use std::{
    convert::Infallible,
    num::NonZeroUsize,
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// A name's addresses share it. Without it, a first address that drops packets would use up every attempt's time.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// An answer's body is read only so that its connection can be used again.
const BODY_BYTES_MAX: usize = 64 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(1);

/// The value of the header `webhook-signature`.
fn signature(secret: &[u8], key: &str, seconds: u64, body: &str) -> String {
    let secret = hmac::Key::new(hmac::HMAC_SHA256, secret);
    let tag = hmac::sign(&secret, format!("{key}.{seconds}.{body}").as_bytes());
    format!("v1,{}", BASE64_STANDARD.encode(tag))
}

/// What one request has.
struct Message {
    /// For the header `webhook-id`.
    key: String,
    body: String,
}

impl Message {
    /// There is one item, unless the receiver takes lists.
    fn of<T: Serialize>(endpoint: &Endpoint, items: &[T], key_of: fn(&T) -> &str) -> Result<Self> {
        let first = items.first().context("a message has an event")?;
        let key = key_of(first);
        Ok(match endpoint.wishes.batch {
            None => Self {
                key: key.into(),
                body: digits::to_json(first)?,
            },
            // A list that has grown since a restart is another message, or a receiver would drop it as a repeat.
            Some(_) => Self {
                key: format!("{key}_{}", items.len()),
                body: digits::to_json(&items)?,
            },
        })
    }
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
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let connector = HttpsConnectorBuilder::new()
            .with_provider_and_native_roots(default_provider())?
            .https_only()
            .enable_http1()
            .wrap_connector(tcp);
        let secure = Client::builder(TokioExecutor::new()).build(connector);
        Ok(self.secure.insert(secure).request(request))
    }

    async fn send(&mut self, endpoint: &Endpoint, message: &Message) -> Result<()> {
        let Message { key, body } = message;
        let seconds = UNIX_EPOCH.elapsed()?.as_secs();
        let signature = signature(&endpoint.secret, key, seconds, body);
        let request = Request::post(&endpoint.url)
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, "bulkhead-agent")
            .header("webhook-id", key)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", signature)
            .body(body.clone())?;
        let answer = timeout(ANSWER_TIMEOUT, self.begin(request)?).await;
        let answer = answer.context("the receiver did not answer in time")?;
        let answer = answer.map_err(|error| explain(error.into()))?;
        let status = answer.status();
        let rest = to_bytes(Body::new(answer.into_body()), BODY_BYTES_MAX);
        timeout(BODY_TIMEOUT, rest).await.ok();
        ensure!(status.is_success(), "the receiver answered {status}");
        Ok(())
    }

    async fn send_until_taken(
        &mut self,
        context: &AgentContext,
        endpoint: &Endpoint,
        message: &Message,
    ) {
        let mut pause = PAUSE_MIN;
        while let Err(error) = self.send(endpoint, message).await {
            back_off(context, error, &mut pause).await;
        }
        *context.webhook_failure.lock() = None;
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

/// Where to send, and after which id.
fn task_of(state: &State) -> Option<(Endpoint, u64)> {
    Some((state.webhook.clone()?, state.market.delivered?))
}

/// Ends only if the disk fails.
pub async fn deliver(context: &AgentContext) -> Result<Infallible> {
    tokio::select! {
        biased;
        outcome = deliver_events(context) => outcome,
        outcome = notices::announce(context) => outcome,
    }
}

async fn deliver_events(context: &AgentContext) -> Result<Infallible> {
    loop {
        let (endpoint, delivered) = context.store.until(task_of).await;
        let has_owed = !context.store.state().owed.is_empty();
        let expected = Mutex::new([delivered; 2]);
        let is_changed = |state: &State| {
            let is_ours = |(it, at)| it == endpoint && expected.lock().contains(&at);
            let is_same = task_of(state).is_some_and(is_ours) && has_owed != state.owed.is_empty();
            (!is_same).then_some(())
        };
        tokio::select! {
            biased;
            () = context.store.until(is_changed) => {}
            outcome = deliver_owed(context, &endpoint, delivered), if has_owed => outcome?,
            outcome = deliver_to(context, &endpoint, &expected), if !has_owed => outcome?,
        }
    }
}

/// Sends the events that the folder has learnt of behind this position. It comes to the others in their turn.
async fn deliver_owed(context: &AgentContext, endpoint: &Endpoint, delivered: u64) -> Result<()> {
    let mut sender = Sender::new(endpoint);
    let owed = context.store.state().owed.clone();
    for some in owed.chunks(endpoint.wishes.batch.map_or(1, NonZeroUsize::get)) {
        let behind = Vec::from_iter(some.iter().filter(|it| it.id <= delivered));
        if !behind.is_empty() {
            let message = Message::of(endpoint, &behind, |it| &it.key)?;
            sender.send_until_taken(context, endpoint, &message).await;
        }
        let taken = |state: &State| {
            let taken = state
                .owed
                .starts_with(some)
                .then_some(Change::OwedTaken(some.len()));
            anyhow::Ok(Vec::from_iter(taken))
        };
        context.store.change(taken).await?;
    }
    Ok(())
}

/// `expected` has the positions that the state has, or is about to have, by this delivery's own doing. It ends if
/// the state has another.
async fn deliver_to(
    context: &AgentContext,
    endpoint: &Endpoint,
    expected: &Mutex<[u64; 2]>,
) -> Result<()> {
    let mut sender = Sender::new(endpoint);
    let mut pause = PAUSE_MIN;
    let mut delivered = expected.lock()[0];
    loop {
        let due = match context.due_events(delivered, PAGE_EVENTS).await {
            Ok(due) => due,
            Err(error) => {
                back_off(context, error, &mut pause).await;
                continue;
            }
        };
        pause = PAUSE_MIN;
        for events in due.chunks(endpoint.wishes.batch.map_or(1, NonZeroUsize::get)) {
            let message = Message::of(endpoint, events, |it| &it.key)?;
            sender.send_until_taken(context, endpoint, &message).await;
            let last = events.last().map_or(delivered, |it| it.id);
            *expected.lock() = [delivered, last];
            let mut is_ours = false;
            let advancing = context.store.change(|state| {
                is_ours = task_of(state) == Some((endpoint.clone(), delivered));
                anyhow::Ok(Vec::from_iter(
                    is_ours.then_some(Change::Delivered(Some(last))),
                ))
            });
            advancing.await?;
            if !is_ours {
                return Ok(());
            }
            delivered = last;
            *expected.lock() = [delivered; 2];
        }
    }
}

async fn back_off(context: &AgentContext, error: anyhow::Error, pause: &mut Duration) {
    let earlier = context.webhook_failure.lock().replace(format!("{error:#}"));
    if earlier.is_none() {
        tracing::warn!(%error, "a webhook has failed, and is sent until it is taken");
    }
    sleep(*pause).await;
    *pause = PAUSE_MAX.min(*pause * 2);
}

#[cfg(test)]
mod tests;

#[cfg(all(test, target_os = "linux"))]
mod user_tests {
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
        let chosen = Endpoint {
            url: url.clone(),
            secret: [0; 32],
            user: loopback::listening_user(&url),
            wishes: Default::default(),
        };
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
