//! What the page says of a request, beside its body. The page's half is `page/api.js`.

use crate::{
    arrivals::Click,
    caller::Caller,
    problem::Problem,
    routes::{IDEMPOTENCY_KEY, IF_DEPLOYMENT},
};
use axum::{
    body::Body,
    extract::Request,
    http::{StatusCode, header},
};
use serde::Deserialize;

#[derive(Deserialize)]
pub struct Head {
    method: String,
    path: String,
    content_type: String,
    /// The serial of an answer that the page got just before it made this request.
    pub after: u64,
    /// What led to a change.
    pub click: Option<Click>,
    /// The header `If-Deployment`.
    deployment: Option<String>,
    /// The header `Idempotency-Key`.
    idempotency_key: Option<String>,
}

impl Head {
    pub fn request(&self, caller: Caller, body: Body) -> Result<Request, Problem> {
        let mut request = Request::builder()
            .method(self.method.as_str())
            .uri(&self.path)
            .header(header::CONTENT_TYPE, &self.content_type)
            .extension(caller);
        if let Some(deployment) = &self.deployment {
            request = request.header(IF_DEPLOYMENT, deployment);
        }
        if let Some(key) = &self.idempotency_key {
            request = request.header(IDEMPOTENCY_KEY, key);
        }
        request
            .body(body)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))
    }
}
