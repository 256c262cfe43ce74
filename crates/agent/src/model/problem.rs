//! The one form that every error takes.

use axum::{
    Json,
    body::to_bytes,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// Why a request was not carried out. It may quote a bid, so it goes to the caller and never to a log.
#[derive(Serialize, ToSchema)]
pub struct Problem {
    #[serde(skip)]
    status: StatusCode,
    error: String,
    /// Every bid or posting that is wrong or in doubt.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rows: Vec<Complaint>,
    /// If the request is meant as it stands, send it again with each of these in its query, as in `?replace=true`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    confirm: BTreeSet<Doubt>,
}

/// Why a request may not be what its caller means.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// It would change a posting that stands.
    Replace,
    /// Another round has a posting with the same reference.
    Repost,
    /// An auction with the same reference has been awarded.
    Reaward,
    /// It would bring back a posting that was cancelled.
    Revive,
    /// The operators have lost a round in which the reference may have been awarded or cancelled.
    Unrecorded,
    /// A posting has a date in the past or an amount of zero, or withdraws what only another round has.
    Unusual,
    /// A standing bid matches no auction that is open, so its price has not been seen in use.
    Unmatched,
}

impl Doubt {
    /// That of the option which answers it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Replace => "replace",
            Self::Repost => "repost",
            Self::Reaward => "reaward",
            Self::Revive => "revive",
            Self::Unrecorded => "unrecorded",
            Self::Unusual => "unusual",
            Self::Unmatched => "unmatched",
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Complaint {
    /// The line of a CSV file, counted from 1, or the index in a JSON array, counted from 0.
    pub row: usize,
    pub error: String,
}

impl Problem {
    pub fn new(status: StatusCode, error: impl Into<String>) -> Self {
        Self {
            status,
            error: error.into(),
            rows: Vec::new(),
            confirm: BTreeSet::new(),
        }
    }

    pub fn invalid(error: impl Into<String>) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, error)
    }

    /// `what` is `bid` or `posting`.
    pub fn in_rows(what: &str, rows: Vec<Complaint>) -> Self {
        let wrong = if rows.len() == 1 {
            format!("a {what} is")
        } else {
            format!("{} {what}s are", rows.len())
        };
        Self {
            rows,
            ..Self::invalid(format!("nothing was sent, because {wrong} wrong"))
        }
    }

    pub fn in_doubt(reason: &str, confirm: BTreeSet<Doubt>, rows: Vec<Complaint>) -> Self {
        let flags: Vec<_> = confirm
            .iter()
            .map(|doubt| format!("{}=true", doubt.name()))
            .collect();
        let error = format!(
            "{reason}; if that is meant, send it again with ?{}",
            flags.join("&")
        );
        Self {
            rows,
            confirm,
            ..Self::new(StatusCode::CONFLICT, error)
        }
    }

    /// `row` is the first that does not fit.
    pub fn beyond_quota(reason: &str, row: usize) -> Self {
        let error = format!("the quota has no room from here on: {reason}");
        Self {
            rows: vec![Complaint { row, error }],
            ..Self::invalid(format!("nothing was sent, because {reason}"))
        }
    }

    /// Whether it is with how things stand, so that the same request may have passed earlier.
    pub fn is_conflict(&self) -> bool {
        matches!(self.status, StatusCode::CONFLICT | StatusCode::FORBIDDEN)
    }

    pub fn is_outage(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    pub fn with_advice(self, advice: &str) -> Self {
        let error = format!("{}; {advice}", self.error);
        Self { error, ..self }
    }

    pub fn into_error(self) -> anyhow::Error {
        anyhow::Error::msg(self.error)
    }

    pub fn overtaken() -> Self {
        Self::new(
            StatusCode::CONFLICT,
            "nothing was sent, because a later request came first; send it again if it should stand",
        )
    }

    /// A browser or a relay may repeat a request that has been carried out, and pass on only this answer.
    pub fn stale() -> Self {
        Self::new(
            StatusCode::CONFLICT,
            "this request came twice or late, so it is not known whether anything was sent; look at your bids, and send it again if it should stand",
        )
    }

    pub fn unreachable() -> Self {
        Self::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "nothing was done, because too few operators answer",
        )
    }
}

impl From<anyhow::Error> for Problem {
    fn from(error: anyhow::Error) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status, Json(self)).into_response()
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
            "nothing was done, because the request is too long; bids or postings may take {} MiB, so send them in parts",
            crate::routes::BODY_BYTES_MAX >> 20
        ),
        text if text.is_empty() => format!("{status}; /openapi.json lists what can be asked"),
        text => text.into(),
    };
    Problem::new(status, error).into_response()
}
