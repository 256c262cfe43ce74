//! Who may use the agent's port, which is for its page. Programs have the socket, and
//! [colleagues](crate::colleagues) a port of their own.
//!
//! - Other machines cannot connect: it listens on the loopback interface only.
//! - Other users of this machine can connect, but lack the token, which is new at each start.
//! - Other web pages lack it too. It is never in a cookie, which a browser would send to every port
//!   of this host. They are refused besides by `Origin`, and by `Host` if they have pointed a name
//!   of theirs here. The page is a file, and so has the origin `null`, which any site can take too.
//!
//! The token only keeps strangers from making the agent read and hold what they send. Whoever takes
//! the port sees it. What lets a caller bid or read is the key of the [channel](crate::channel).

use crate::problem::Problem;
use axum::{
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use std::{net::SocketAddr, sync::Arc};

/// No answer is a page, or part of one, unless it has a policy of its own.
const ON_EVERY_RESPONSE: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; frame-ancestors 'none'",
    ),
    (header::CACHE_CONTROL, "no-store"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (
        HeaderName::from_static("cross-origin-resource-policy"),
        "same-origin",
    ),
];

/// What a browser wants to be told before it lets the page ask, or read an answer.
const FOR_THE_PAGE: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "null"),
    (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
    (header::ACCESS_CONTROL_MAX_AGE, "600"),
];

const ADVICE: &str =
    "open the address that the agent last printed; a program uses agent.sock in its folder";

pub struct Guard {
    pub address: SocketAddr,
    pub token: String,
}

impl Guard {
    pub fn new(address: SocketAddr) -> Self {
        let token = hex::encode(rand::random::<[u8; 16]>());
        Self { address, token }
    }

    /// Another site can point a name of its own at this machine (DNS rebinding).
    fn is_for_us(&self, headers: &HeaderMap) -> bool {
        let port = self.address.port();
        let Some(host) = headers.get(header::HOST).and_then(|it| it.to_str().ok()) else {
            return false;
        };
        let (name, named_port) = host.split_once(':').unwrap_or((host, "80"));
        name.parse() == Ok(self.address.ip()) && named_port.parse() == Ok(port)
    }

    fn has_token(&self, headers: &HeaderMap) -> bool {
        // These hashes are compared in constant time.
        blake3::hash(token_in(headers)) == blake3::hash(self.token.as_bytes())
    }
}

/// Empty if there is none.
pub fn token_in(headers: &HeaderMap) -> &[u8] {
    let shown = headers.get(header::AUTHORIZATION);
    const SCHEME: &[u8] = b"Bearer ";
    match shown.and_then(|it| it.as_bytes().split_at_checked(SCHEME.len())) {
        // RFC 9110, section 11.1, lets a scheme have any case.
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(SCHEME) => token.trim_ascii_start(),
        _ => &[],
    }
}

pub fn unauthorized(advice: &str) -> Response {
    let problem = Problem::new(StatusCode::UNAUTHORIZED, advice);
    ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response()
}

/// Adds what keeps other pages and caches from using an answer.
pub fn protect(mut response: Response) -> Response {
    for (name, text) in ON_EVERY_RESPONSE {
        let entry = response.headers_mut().entry(name);
        entry.or_insert(HeaderValue::from_static(text));
    }
    response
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
    let headers = request.headers();
    let response = if !guard.is_for_us(headers) || !is_from_a_file(headers) {
        Problem::new(StatusCode::FORBIDDEN, ADVICE).into_response()
    } else if is_preflight(&request) {
        (FOR_THE_PAGE, StatusCode::NO_CONTENT).into_response()
    } else if guard.has_token(headers) {
        (FOR_THE_PAGE, next.run(request).await).into_response()
    } else {
        (FOR_THE_PAGE, unauthorized(ADVICE)).into_response()
    };
    protect(response)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scheme_may_have_any_case_and_the_token_keeps_its_own() {
        let token = |written: &str| {
            let header = (header::AUTHORIZATION, written.parse().unwrap());
            token_in(&HeaderMap::from_iter([header])).to_vec()
        };
        for written in ["Bearer aB", "bearer aB", "BEARER  aB"] {
            assert_eq!(token(written), b"aB");
        }
        assert_eq!(token("Basic aBcd"), b"");
    }
}
