//! Who may use the agent's port, which is for its page. Programs have the socket.
//!
//! - Other machines cannot connect: it listens on the loopback interface only, at an address that is new
//!   at each start.
//! - Other users of this machine can connect, but lack the token. It is new at each start, so one
//!   that was sent to whoever held the port in between is worth nothing.
//! - Other web pages lack it too. It is never in a cookie, which a browser would send to every port
//!   of this host. They are refused besides by `Origin`, and by `Host` if they have pointed a name
//!   of theirs here.
//!
//! Once the agent has gone, another user may take its port. So each answer to the token carries a
//! *countersign*, which no request ever does, and the page sends a bid only where it has just heard
//! that.
//!
//! The page in the bidder's folder has the origin `null`, which any site can take too. So that origin is
//! refused unless it shows a token of its own. That page is given the countersign in its address.

use crate::problem::Problem;
use axum::{
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::{net::SocketAddr, sync::Arc};

/// The page may load its own files and talk to the agent. It may do nothing else, and nobody may frame it.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

const ON_EVERY_RESPONSE: [(HeaderName, &str); 4] = [
    (header::CONTENT_SECURITY_POLICY, POLICY),
    (header::CACHE_CONTROL, "no-store"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (
        HeaderName::from_static("cross-origin-resource-policy"),
        "same-origin",
    ),
];

/// What a browser wants to be told before it lets the page in the folder ask, or read an answer.
const FOR_THE_FILE: [(HeaderName, &str); 5] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "null"),
    (header::ACCESS_CONTROL_ALLOW_METHODS, "POST, PUT, DELETE"),
    (
        header::ACCESS_CONTROL_ALLOW_HEADERS,
        "authorization, content-type",
    ),
    (header::ACCESS_CONTROL_EXPOSE_HEADERS, "countersign"),
    (header::ACCESS_CONTROL_MAX_AGE, "600"),
];

pub struct Guard {
    address: SocketAddr,
    token: String,
    token_of_the_file: String,
    countersign: String,
}

impl Guard {
    pub fn new(address: SocketAddr) -> Self {
        let secret = || hex::encode(rand::random::<[u8; 16]>());
        Self {
            address,
            token: secret(),
            token_of_the_file: secret(),
            countersign: secret(),
        }
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    pub fn secrets_for_the_file(&self) -> String {
        format!("{}.{}", self.token_of_the_file, self.countersign)
    }

    fn is_local(&self, request: &Request) -> bool {
        let headers = request.headers();
        let Some(host) = headers
            .get(header::HOST)
            .and_then(|host| host.to_str().ok())
        else {
            return false;
        };
        let (name, port) = host.split_once(':').unwrap_or((host, "80"));
        // Another site can point a name of its own at this machine (DNS rebinding). The last two are
        // for the far end of a tunnel.
        let is_ours =
            name.parse() == Ok(self.address.ip()) || matches!(name, "127.0.0.1" | "localhost");
        if !is_ours || port.parse() != Ok(self.address.port()) {
            return false;
        }
        if is_from_a_file(headers) {
            return is_preflight(request) || self.has_token(headers);
        }
        // A browser names the page that asks. A program sends no origin at all.
        let own_origin = format!("http://{host}");
        let mut origins = headers.get_all(header::ORIGIN).iter();
        origins.all(|origin| *origin == own_origin)
    }

    fn has_token(&self, headers: &HeaderMap) -> bool {
        let shown = headers
            .get(header::AUTHORIZATION)
            .and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
        let token = if is_from_a_file(headers) {
            &self.token_of_the_file
        } else {
            &self.token
        };
        // These hashes are compared in constant time.
        shown.is_some_and(|shown| blake3::hash(shown) == blake3::hash(token.as_bytes()))
    }
}

fn is_from_a_file(headers: &HeaderMap) -> bool {
    headers.get_all(header::ORIGIN).iter().eq(["null"])
}

/// A browser's request for leave to ask. It carries no token, and is answered by the guard alone.
fn is_preflight(request: &Request) -> bool {
    request.method() == Method::OPTIONS
        && request
            .headers()
            .contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
}

/// For every request.
pub async fn refuse_strangers(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = if !guard.is_local(&request) {
        let reason = "the agent serves no other host or page";
        Problem::new(StatusCode::FORBIDDEN, reason).into_response()
    } else if !is_from_a_file(request.headers()) {
        next.run(request).await
    } else if is_preflight(&request) {
        (FOR_THE_FILE, StatusCode::NO_CONTENT).into_response()
    } else {
        (FOR_THE_FILE, next.run(request).await).into_response()
    };
    for (name, text) in ON_EVERY_RESPONSE {
        response
            .headers_mut()
            .insert(name, HeaderValue::from_static(text));
    }
    response
}

/// For every request but those for the page and the API's description, which are the same for everyone.
pub async fn demand_token(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    if guard.has_token(request.headers()) {
        let countersign = [("countersign", guard.countersign.clone())];
        let response = next.run(request).await;
        return (countersign, response).into_response();
    }
    let advice =
        "open the address that the agent last printed; a program uses agent.sock in its folder";
    (
        [(header::WWW_AUTHENTICATE, "Bearer")],
        Problem::new(StatusCode::UNAUTHORIZED, advice),
    )
        .into_response()
}
