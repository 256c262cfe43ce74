//! Who may use the TLS port, where only [colleagues' tokens](crate::tokens) count.
//!
//! The certificate shows who answers, so the page can be served there. A colleague's page talks
//! through a [channel](crate::channel) as the owner's does, which keeps its clicks in order. It gets
//! the channel's key for its token. A colleague's program sends plain requests with the token.

use crate::{
    bidder::AgentContext,
    caller::Caller,
    channel::{Channel, ChannelKey},
    guard::{protect, token_in, unauthorized},
    problem::Problem,
    socket::Backlog,
    tls::Visit,
};
use axum::{
    Extension, Json,
    body::Body,
    extract::{ConnectInfo, Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::StreamExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::{collections::HashMap, sync::Arc};

pub struct Colleagues {
    context: Arc<AgentContext>,
    backlogs: Vec<Backlog>,
    /// By the hash of a token. With one for all, a colleague could use up the others' serials.
    channels: Mutex<HashMap<blake3::Hash, Arc<Channel>>>,
}

impl Colleagues {
    pub fn new(context: Arc<AgentContext>, backlogs: Vec<Backlog>) -> Self {
        Self {
            context,
            backlogs,
            channels: Mutex::default(),
        }
    }

    fn channel(&self, token: &[u8]) -> Arc<Channel> {
        let new = || Arc::new(Channel::new(ChannelKey::random(), self.backlogs.clone()));
        let mut channels = self.channels.lock();
        channels
            .entry(blake3::hash(token))
            .or_insert_with(new)
            .clone()
    }
}

/// The answer to `GET /channel-key`.
pub async fn channel_key(Extension(channel): Extension<Arc<Channel>>) -> Json<Value> {
    Json(json!({"key": channel.secret.for_the_page()}))
}

/// For every request. Any name will do for the host, since the browser checks the certificate.
pub async fn refuse_other_pages(request: Request, next: Next) -> Response {
    let headers = request.headers();
    let host = headers.get(header::HOST).and_then(|it| it.to_str().ok());
    let own_origin = format!("https://{}", host.unwrap_or_default());
    // A browser names the page that asks. A program sends no origin at all.
    let mut origins = headers.get_all(header::ORIGIN).iter();
    if origins.any(|origin| *origin != own_origin) {
        let reason = "no other site's page may use the agent";
        return protect(Problem::new(StatusCode::FORBIDDEN, reason).into_response());
    }
    protect(next.run(request).await)
}

/// For every request but that for the page.
pub async fn demand_token(
    State(colleagues): State<Arc<Colleagues>>,
    ConnectInfo(visit): ConnectInfo<Visit>,
    mut request: Request,
    next: Next,
) -> Response {
    let tokens = &colleagues.context.tokens;
    let token = token_in(request.headers());
    // This folder may be a snapshot from before the token was revoked.
    if tokens.holder(token).is_some() {
        let context = &colleagues.context;
        visit.connection.mark_known();
        if let Err(problem) = context.tombstones.check_caught_up(&context.host).await {
            return problem.into_response();
        }
    }
    let Some(colleague) = tokens.holder(token) else {
        return unauthorized("this token is unknown or revoked; ask the agent's owner for one");
    };
    let mut revoked = Box::pin(tokens.revoked(token));
    let channel = colleagues.channel(token);
    let extensions = request.extensions_mut();
    extensions.insert(channel);
    extensions.insert(Caller::Colleague(colleague));
    extensions.insert(ConnectInfo(visit.position));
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
