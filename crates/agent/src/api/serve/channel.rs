//! How the page and the agent talk through the port, which belongs to nobody.
//!
//! Once the agent has gone, another user may listen there, at any moment. So each request and each
//! answer is encrypted with AES-256-GCM, under a key that only the page's address holds. The page's
//! half is `page/api.js`. A [colleague's](super::colleagues) page talks in the same way, inside TLS.
//!
//! A message is a random nonce and a ciphertext. Its plaintext is a line of JSON, the *head*, and
//! then the body. An answer's associated data is its request's nonce, so it passes for no other.

use super::socket::Backlog;
use crate::{
    api::{BODY_BYTES_MAX, Caller, page_request::Head},
    driver::arrivals::{Click, Position, next_serial},
    model::problem::{Kind, Problem},
};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use axum::{
    Extension,
    body::{Body, to_bytes},
    extract::{ConnectInfo, Request},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};

/// A request's associated data. It is not as long as a nonce, so no answer passes for a request.
const REQUEST: &[u8] = b"request";
/// Requests and answers are padded to a multiple of this, so that no length tells a bid's digits.
const PADDING_BYTES: usize = 4 << 10;
const MESSAGE_BYTES_MAX: usize = BODY_BYTES_MAX + 2 * PADDING_BYTES;
/// How many reads are remembered one by one.
const READS_MAX: usize = 4096;

/// It lasts only as long as this process, as the serials do.
pub struct ChannelKey([u8; 32]);

impl ChannelKey {
    pub fn random() -> Self {
        Self(rand::random())
    }

    pub fn for_the_page(&self) -> String {
        hex::encode(self.0)
    }
}

pub struct Channel {
    pub secret: ChannelKey,
    key: LessSafeKey,
    /// The highest [`Head::after`] of any request that was let change something.
    last_change: tokio::sync::Mutex<u64>,
    /// Of every listener for programs.
    backlogs: Vec<Backlog>,
    reads: Mutex<Reads>,
}

/// The reads that have been answered. Even a padded length tells something, so none is answered twice.
#[derive(Default)]
struct Reads {
    /// Each one's nonce and [`Head::after`], the oldest first.
    latest: VecDeque<([u8; NONCE_LEN], u64)>,
    /// The highest [`Head::after`] of those that are no longer among them.
    forgotten: Option<u64>,
}

impl Reads {
    fn admit(&mut self, nonce: [u8; NONCE_LEN], after: u64) -> Result<(), Problem> {
        if Some(after) <= self.forgotten || self.latest.contains(&(nonce, after)) {
            return Err(Problem::overtaken());
        }
        if self.latest.len() == READS_MAX {
            let oldest = self.latest.pop_front().map(|(_, after)| after);
            self.forgotten = self.forgotten.max(oldest);
        }
        self.latest.push_back((nonce, after));
        Ok(())
    }
}

impl Channel {
    pub fn new(secret: ChannelKey, backlogs: Vec<Backlog>) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, &secret.0).expect("the key has the right length");
        Self {
            secret,
            key: LessSafeKey::new(key),
            last_change: tokio::sync::Mutex::new(0),
            backlogs,
            reads: Mutex::default(),
        }
    }

    /// `None` unless a holder of the key has made it.
    fn decrypt(&self, message: &[u8]) -> Option<([u8; NONCE_LEN], Head, Body)> {
        let (nonce, ciphertext) = message.split_first_chunk()?;
        let mut buffer = ciphertext.to_vec();
        let used = Nonce::assume_unique_for_key(*nonce);
        let outcome = self
            .key
            .open_in_place(used, Aad::from(REQUEST), &mut buffer);
        let plaintext = outcome.ok()?;
        let head_end = plaintext.iter().position(|byte| *byte == b'\n')?;
        let head = serde_json::from_slice(&plaintext[..head_end]).ok()?;
        let body = plaintext[head_end + 1..].to_vec();
        Some((*nonce, head, body.into()))
    }

    fn encrypt(&self, request: [u8; NONCE_LEN], status: StatusCode, body: &[u8]) -> Vec<u8> {
        let serial = next_serial();
        let head = serde_json::json!({"status": status.as_u16(), "serial": serial});
        let mut buffer = head.to_string().into_bytes();
        let padded_bytes = (buffer.len() + 1 + body.len()).next_multiple_of(PADDING_BYTES);
        buffer.resize(padded_bytes - 1 - body.len(), b' ');
        buffer.push(b'\n');
        buffer.extend_from_slice(body);
        let nonce: [u8; NONCE_LEN] = rand::random();
        let fresh = Nonce::assume_unique_for_key(nonce);
        self.key
            .seal_in_place_append_tag(fresh, Aad::from(request), &mut buffer)
            .expect("no answer is too long for the cipher");
        [&nonce[..], &buffer].concat()
    }

    /// The page's changes are in the order of their serials, whatever connections bring them.
    async fn admit_change(&self, after: u64, click: Option<Click>) -> Result<Position, Problem> {
        // Asked for at once, so that several changes wait side by side.
        let cleared = Vec::from_iter(self.backlogs.iter().map(Backlog::cleared));
        // This lock is fair, so the changes that wait below keep their order.
        let mut last_change = self.last_change.lock().await;
        // Whoever has held the near end of a tunnel could repeat a bid, or bring it after its own
        // amendment.
        if after <= *last_change {
            return Err(Problem::stale());
        }
        // Also if it is refused below, or a repeat could send what was called unsent.
        *last_change = after;
        if join_all(cleared).await.contains(&false) {
            return Err(Problem::new(
                Kind::Unavailable,
                "nothing was sent, because the agent cannot accept its programs' connections, which may be earlier; try again",
            ));
        }
        Ok(Position::next_for(click))
    }

    async fn carry_out(
        &self,
        caller: Caller,
        nonce: [u8; NONCE_LEN],
        head: Head,
        body: Body,
        api: Next,
    ) -> Result<Response, Problem> {
        let mut request = head.request(caller, body)?;
        if !request.method().is_safe() {
            let position = self.admit_change(head.after, head.click).await?;
            request.extensions_mut().insert(ConnectInfo(position));
        } else if request.uri() != "/v1/status" {
            // The status is how a page gets a fresh serial, so it needs none.
            self.reads.lock().admit(nonce, head.after)?;
        }
        let response = api.run(request).await;
        // An answer is encrypted as a whole, and a stream never ends.
        let kind = response.headers().get(header::CONTENT_TYPE);
        if kind.is_some_and(|kind| kind == "text/event-stream") {
            let reason = "streams are for programs";
            return Err(Problem::new(Kind::NotFound, reason));
        }
        Ok(response)
    }
}

/// Passes the request that is inside a message on to the API. Nothing else gets there.
pub async fn translate(
    Extension(channel): Extension<Arc<Channel>>,
    Extension(caller): Extension<Caller>,
    outer: Request,
    api: Next,
) -> Result<Vec<u8>, Problem> {
    let refusal = || Problem::new(Kind::Malformed, "the agent's page did not make this");
    let message = to_bytes(outer.into_body(), MESSAGE_BYTES_MAX).await;
    let message = message.map_err(|_| refusal())?;
    let (nonce, head, body) = channel.decrypt(&message).ok_or_else(refusal)?;
    drop(message);

    let response = channel
        .carry_out(caller, nonce, head, body, api)
        .await
        .into_response();
    let status = response.status();
    let body = to_bytes(response.into_body(), usize::MAX).await;
    let body = body.map_err(anyhow::Error::from)?;
    Ok(channel.encrypt(nonce, status, &body))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::serve::{connections::Connections, socket::Socket};
    use axum::serve::Listener;
    use std::{
        net::{Ipv4Addr, TcpStream},
        os::unix::net::UnixStream,
    };

    /// Finding 269.
    #[tokio::test]
    async fn a_click_comes_after_all_that_waits_at_the_socket() {
        const WAITING: usize = 50;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("s");
        let listener = tokio::net::UnixListener::bind(&path).unwrap();
        let (socket, backlog) = Socket::unix(listener, Connections::default()).unwrap();
        let channel = Channel::new(ChannelKey::random(), vec![backlog]);
        let _programs = [(); WAITING].map(|()| UnixStream::connect(&path).unwrap());

        assert_eq!(accepted_before_a_click(socket, channel).await, WAITING);
    }

    #[tokio::test]
    async fn and_after_all_that_waits_at_the_colleagues_port() {
        const WAITING: usize = 50;
        let loopback = (Ipv4Addr::LOCALHOST, 0).into();
        let (socket, backlog) = Socket::tcp(loopback, Connections::default()).unwrap();
        let channel = Channel::new(ChannelKey::random(), vec![backlog]);
        let address = (Ipv4Addr::LOCALHOST, socket.port().unwrap());
        let _programs = [(); WAITING].map(|()| TcpStream::connect(address).unwrap());

        assert_eq!(accepted_before_a_click(socket, channel).await, WAITING);
    }

    async fn accepted_before_a_click(mut socket: impl Listener, channel: Channel) -> usize {
        let mut accepted = 0;
        let accepting = async {
            loop {
                socket.accept().await;
                accepted += 1;
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            position = channel.admit_change(1, None) => assert!(position.is_ok()),
            () = accepting => {}
        }
        accepted
    }
}
