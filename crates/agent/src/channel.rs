//! How the page and the agent talk through the port, which belongs to nobody.
//!
//! Once the agent has gone, another user may listen there, at any moment. So each request and each
//! answer is encrypted with AES-256-GCM, under a key that only the page's address holds. The page's
//! half is `page/api.js`.
//!
//! A message is a random nonce and a ciphertext. Its plaintext is a line of JSON, the *head*, and
//! then the body. An answer's associated data is its request's nonce, so it passes for no other.

use crate::{
    arrivals::{Click, Position, next_serial},
    problem::Problem,
    routes::BODY_BYTES_MAX,
    socket::Backlog,
};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use axum::{
    body::{Body, to_bytes},
    extract::{ConnectInfo, Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use serde::Deserialize;
use std::{collections::VecDeque, sync::Arc};

/// A request's associated data. It is not as long as a nonce, so no answer passes for a request.
const REQUEST: &[u8] = b"request";
/// Requests and answers are padded to a multiple of this, so that no length tells a bid's digits.
const PADDING_BYTES: usize = 4 << 10;
const MESSAGE_BYTES_MAX: usize = BODY_BYTES_MAX + 2 * PADDING_BYTES;
/// How many reads are remembered one by one.
const READS_MAX: usize = 4096;

pub struct Channel {
    secret: [u8; 32],
    key: LessSafeKey,
    /// The highest [`Head::after`] of any request that was let change something.
    last_change: tokio::sync::Mutex<u64>,
    backlog: Option<Backlog>,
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

#[derive(Deserialize)]
struct Head {
    method: String,
    path: String,
    content_type: String,
    /// The serial of an answer that the page got just before it made this request.
    after: u64,
    /// What led to a change.
    click: Option<Click>,
}

impl Channel {
    pub fn new(backlog: Option<Backlog>) -> Self {
        let secret: [u8; 32] = rand::random();
        let key = UnboundKey::new(&AES_256_GCM, &secret).expect("the key has the right length");
        Self {
            secret,
            key: LessSafeKey::new(key),
            last_change: tokio::sync::Mutex::new(0),
            backlog,
            reads: Mutex::default(),
        }
    }

    pub fn key_for_the_page(&self) -> String {
        hex::encode(self.secret)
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
        let cleared = self.backlog.as_ref().map(Backlog::cleared);
        // This lock is fair, so the changes that wait below keep their order.
        let mut last_change = self.last_change.lock().await;
        // Whoever has held the near end of a tunnel could repeat a bid, or bring it after its own
        // amendment.
        if after <= *last_change {
            return Err(Problem::stale());
        }
        // Also if it is refused below, or a repeat could send what was called unsent.
        *last_change = after;
        if let Some(cleared) = cleared
            && !cleared.await
        {
            return Err(Problem::new(
                StatusCode::SERVICE_UNAVAILABLE,
                "nothing was sent, because the agent cannot accept its programs' connections, which may be earlier; try again",
            ));
        }
        Ok(Position::next_for(click))
    }

    async fn carry_out(
        &self,
        nonce: [u8; NONCE_LEN],
        head: Head,
        body: Body,
        api: Next,
    ) -> Result<Response, Problem> {
        let mut request = Request::builder()
            .method(head.method.as_str())
            .uri(head.path)
            .header(header::CONTENT_TYPE, head.content_type)
            .body(body)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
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
            let reason = "only agent.sock has streams";
            return Err(Problem::new(StatusCode::NOT_FOUND, reason));
        }
        Ok(response)
    }
}

/// Passes the request that is inside a message on to the API. Nothing else gets there.
pub async fn translate(
    State(channel): State<Arc<Channel>>,
    outer: Request,
    api: Next,
) -> Result<Vec<u8>, Problem> {
    let refusal = || {
        Problem::new(
            StatusCode::BAD_REQUEST,
            "the agent's page did not make this",
        )
    };
    let message = to_bytes(outer.into_body(), MESSAGE_BYTES_MAX).await;
    let message = message.map_err(|_| refusal())?;
    let (nonce, head, body) = channel.decrypt(&message).ok_or_else(refusal)?;
    drop(message);

    let response = channel
        .carry_out(nonce, head, body, api)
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
    use crate::socket::Socket;
    use axum::serve::Listener;
    use std::os::unix::net::UnixStream;

    /// Finding 269.
    #[tokio::test]
    async fn a_click_comes_after_all_that_waits_at_the_socket() {
        const WAITING: usize = 50;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("s");
        let listener = tokio::net::UnixListener::bind(&path).unwrap();
        let (mut socket, backlog) = Socket::new(listener).unwrap();
        let channel = Channel::new(Some(backlog));
        let _programs = [(); WAITING].map(|()| UnixStream::connect(&path).unwrap());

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
        assert_eq!(accepted, WAITING, "a click has overtaken a program");
    }
}
