//! Each problem as an answer.

use super::BODY_BYTES_MAX;
use crate::model::problem::{Kind, Problem};
use axum::{
    Json,
    body::to_bytes,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = match self.kind {
            Kind::Malformed => StatusCode::BAD_REQUEST,
            Kind::Unauthorized => StatusCode::UNAUTHORIZED,
            Kind::Forbidden => StatusCode::FORBIDDEN,
            Kind::NotFound => StatusCode::NOT_FOUND,
            Kind::Conflict => StatusCode::CONFLICT,
            Kind::Outdated => StatusCode::PRECONDITION_FAILED,
            Kind::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Kind::Invalid => StatusCode::UNPROCESSABLE_ENTITY,
            Kind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Kind::Undecided => StatusCode::GATEWAY_TIMEOUT,
            Kind::Failure => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(self)).into_response()
    }
}

/// Gives the framework's own errors the same form.
pub async fn restate(response: Response) -> Response {
    const TEXT_BYTES_MAX: usize = 4 << 10;
    let status = response.status();
    let is_json = response
        .headers()
        .get(header::CONTENT_TYPE)
        .is_some_and(|kind| kind == "application/json");
    if is_json || !status.is_client_error() {
        return response;
    }
    let text = to_bytes(response.into_body(), TEXT_BYTES_MAX)
        .await
        .unwrap_or_default();
    let error = match String::from_utf8_lossy(&text) {
        _ if status == StatusCode::PAYLOAD_TOO_LARGE => format!(
            "nothing was done, because the request is too long; bids or loads may take {} MiB, so send them in parts",
            BODY_BYTES_MAX >> 20
        ),
        text if text.is_empty() => format!("{status}; /openapi.json lists what can be asked"),
        text => text.into(),
    };
    (status, Json(Problem::new(Kind::Malformed, error))).into_response()
}
