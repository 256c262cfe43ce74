//! What every request and every answer passes through, so that no route can forget it.

use crate::{
    driver::AgentContext,
    model::{
        digits, orders,
        problem::{Kind, Problem},
    },
};
use axum::{
    body::{Body, Bytes, to_bytes},
    extract::{FromRequest, MatchedPath, Query, Request, State},
    http::{HeaderMap, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bulkhead_language::json_text;
use serde_json::Value;
use std::sync::Arc;

/// A route that passed over an option, such as `dry_run`, would do what its caller has asked it not to. A route
/// knows the options that the OpenAPI description gives it. The same goes for the name of a request that changes something.
pub async fn refuse_unknown_options(
    State(description): State<Arc<Value>>,
    path: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Response {
    let method = match *request.method() {
        Method::HEAD => "get".into(),
        ref method => method.as_str().to_lowercase(),
    };
    let operation = &description["paths"][path.as_str()][method];
    let parameters = operation["parameters"].as_array().into_iter().flatten();
    let is_name = |it: &Value| {
        let name = it["name"].as_str();
        name.is_some_and(|it| it.eq_ignore_ascii_case(super::IDEMPOTENCY_KEY))
    };
    let is_named = request.headers().contains_key(super::IDEMPOTENCY_KEY);
    if is_named && !request.method().is_safe() && !parameters.clone().any(is_name) {
        let reason = "nothing was done, because this request takes no Idempotency-Key; only bids and loads do";
        return Problem::new(Kind::Malformed, reason).into_response();
    }
    let options = parameters.filter(|it| it["in"] == "query");
    let known: Vec<_> = options.filter_map(|it| it["name"].as_str()).collect();
    let Some((unknown, _)) = given.iter().find(|(name, _)| !known.contains(&&**name)) else {
        return next.run(request).await;
    };
    let advice = if known.is_empty() {
        "none".into()
    } else {
        format!("`{}`", known.join("`, `"))
    };
    let reason = format!(
        "nothing was done, because this request has no option `{unknown:.64}`; it takes {advice}"
    );
    Problem::new(Kind::Malformed, reason).into_response()
}

/// Bounds a body's values, and gives the route its JSON in the one form of [`json_text::parse`].
pub async fn check_body(request: Request, next: Next) -> Response {
    let (head, body) = request.into_parts();
    let body = match Bytes::from_request(Request::from_parts(head.clone(), body), &()).await {
        Ok(body) => body,
        Err(rejection) => return rejection.into_response(),
    };
    if let Err(problem) = orders::check_size(&body) {
        return problem.into_response();
    }
    let body = match json_text::parse(&body) {
        Ok(json) => json.to_string().into(),
        Err(error) if error.is_data() => {
            return Problem::invalid(format!("nothing was done, because {error}")).into_response();
        }
        // It is a file, or else its route will say what it expected.
        Err(_) => body,
    };
    next.run(Request::from_parts(head, body.into())).await
}

/// For every answer: see [`digits`].
pub async fn keep_digits(asked: HeaderMap, response: Response) -> Response {
    let kind = response.headers().get(header::CONTENT_TYPE);
    // A proof is passed on byte for byte.
    let is_file = response.headers().contains_key(header::CONTENT_DISPOSITION);
    if is_file
        || super::wants_exact_integers(&asked)
        || kind.is_none_or(|kind| kind != "application/json")
    {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let Ok(json) = to_bytes(body, usize::MAX).await else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    head.headers.remove(header::CONTENT_LENGTH);
    Response::from_parts(head, Body::from(digits::quote_large_integers(&json)))
}

/// Any list may lack what a lost round had, and a list has no field in which to say so.
pub async fn tell_of_losses(State(context): super::Shared, mut response: Response) -> Response {
    let count = context.store.state().market.history.lost().len();
    if count > 0 {
        response.headers_mut().insert("lost-rounds", count.into());
    }
    response
}

/// No request is answered by the calendar of an agent that dozes.
pub async fn wake(
    State(context): State<Arc<AgentContext>>,
    request: Request,
    next: Next,
) -> Response {
    let _in_use = context.wake().await;
    next.run(request).await
}
