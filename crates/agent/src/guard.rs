//! Who may use the agent. Its owner has the socket and the plain port, and colleagues the TLS port.
//!
//! On the plain port:
//!
//! - Other machines cannot connect: it listens on the loopback interface only.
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
//! On the TLS port the certificate does that job, and only [colleagues' tokens](crate::tokens) count.

use crate::{bidder::AgentContext, problem::Problem, tokens::Colleague};
use axum::{
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use std::sync::Arc;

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

/// Every request that reaches the API has one among its extensions.
#[derive(Clone)]
pub enum Caller {
    Owner,
    Colleague(Colleague),
}

impl Caller {
    pub fn check_owner(&self) -> Result<(), Problem> {
        match self {
            Self::Owner => Ok(()),
            Self::Colleague(_) => Err(Problem::new(
                StatusCode::FORBIDDEN,
                "only the owner can do that, on the agent's own machine",
            )),
        }
    }
}

pub struct Guard {
    port: u16,
    token: String,
    countersign: HeaderValue,
}

impl Guard {
    pub fn new(port: u16) -> Self {
        let secret = || hex::encode(rand::random::<[u8; 16]>());
        Self {
            port,
            token: secret(),
            countersign: secret().try_into().expect("hex digits fit in a header"),
        }
    }

    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    fn is_local(&self, headers: &HeaderMap) -> bool {
        let Some(host) = headers
            .get(header::HOST)
            .and_then(|host| host.to_str().ok())
        else {
            return false;
        };
        let (name, port) = host.split_once(':').unwrap_or((host, "80"));
        // Another site can point a name of its own at this machine (DNS rebinding).
        if !matches!(name, "127.0.0.1" | "localhost") || port.parse() != Ok(self.port) {
            return false;
        }
        is_from(headers, &format!("http://{host}"))
    }

    fn has_token(&self, headers: &HeaderMap) -> bool {
        // These hashes are compared in constant time.
        blake3::hash(token_in(headers)) == blake3::hash(self.token.as_bytes())
    }
}

/// A browser names the page that asks. A program sends no origin at all.
fn is_from(headers: &HeaderMap, own_origin: &str) -> bool {
    let mut origins = headers.get_all(header::ORIGIN).iter();
    origins.all(|origin| origin == own_origin)
}

/// Empty if there is none.
fn token_in(headers: &HeaderMap) -> &[u8] {
    let shown = headers.get(header::AUTHORIZATION);
    let token = shown.and_then(|it| it.as_bytes().strip_prefix(b"Bearer "));
    token.unwrap_or_default()
}

/// For every request on the plain port.
pub async fn refuse_strangers(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    serve_if(guard.is_local(request.headers()), request, next).await
}

/// For every request on the TLS port. Any name will do there, since the browser checks the certificate.
pub async fn refuse_other_pages(request: Request, next: Next) -> Response {
    let headers = request.headers();
    let host = headers.get(header::HOST).and_then(|it| it.to_str().ok());
    let is_own = host.is_some_and(|host| is_from(headers, &format!("https://{host}")));
    serve_if(is_own, request, next).await
}

async fn serve_if(is_welcome: bool, request: Request, next: Next) -> Response {
    let mut response = if is_welcome {
        next.run(request).await
    } else {
        let reason = "the agent serves no other host or page";
        Problem::new(StatusCode::FORBIDDEN, reason).into_response()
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
    unauthorized(
        "send the header in the bidder's agent.header; it is new each time the agent starts. \
        A colleague's token works only at the agent's https address",
    )
}

/// For every request on the TLS port but those for the page.
pub async fn demand_colleague(
    State(context): State<Arc<AgentContext>>,
    mut request: Request,
    next: Next,
) -> Response {
    let token = token_in(request.headers());
    let Some(colleague) = context.tokens.holder(token) else {
        return unauthorized("this token is unknown or revoked; ask the agent's owner for one");
    };
    // It goes by the method, so that a new route is closed to such a token from the start.
    if colleague.read_only && request.method() != Method::GET {
        let reason = "nothing was done, because this token is read-only";
        return Problem::new(StatusCode::FORBIDDEN, reason).into_response();
    }
    let mut revoked = Box::pin(context.tokens.revoked(token));
    let caller = Caller::Colleague(colleague);
    request.extensions_mut().insert(caller);
    // Otherwise a caller could hold back a request's body, and bid with it after the revocation.
    let response = tokio::select! {
        biased;
        () = &mut revoked => return unauthorized("this token has just been revoked"),
        response = next.run(request) => response,
    };
    let kind = response.headers().get(header::CONTENT_TYPE);
    if kind.is_none_or(|kind| kind != "text/event-stream") {
        return response;
    }
    response.map(|events| Body::from_stream(events.into_data_stream().take_until(revoked)))
}

fn unauthorized(advice: &str) -> Response {
    let problem = Problem::new(StatusCode::UNAUTHORIZED, advice);
    ([(header::WWW_AUTHENTICATE, "Bearer")], problem).into_response()
}
