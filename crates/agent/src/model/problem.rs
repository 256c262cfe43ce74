//! The one form that every error takes.

use super::bids::{BidStatus, Sent};
use serde::Serialize;
use std::collections::BTreeSet;
use utoipa::ToSchema;

/// Why a request was not carried out. It may quote a bid, so it goes to the caller and never to a log.
#[derive(Serialize, ToSchema)]
pub struct Problem {
    #[serde(skip)]
    pub kind: Kind,
    error: String,
    /// Only if its bids or loads were signed and sent: the worst that has become of any.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<BidStatus>,
    /// Every bid or load that is wrong or in doubt.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rows: Vec<Complaint>,
    /// If the request is meant as it stands, send it again with each of these in its query, as in `?unusual=true`.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    confirm: BTreeSet<Doubt>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It cannot be read as a request of its route.
    Malformed,
    Unauthorized,
    Forbidden,
    NotFound,
    /// It is at odds with how things stand.
    Conflict,
    /// Something that the caller has counted on has changed behind its back.
    Outdated,
    TooLarge,
    Invalid,
    /// Nothing was done, and the same request may pass later.
    Unavailable,
    /// It may still be done.
    Undecided,
    Failure,
}

/// Why a request may not be what its caller means.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// It would bring back a bid that was withdrawn.
    Revive,
    /// It would replace a live load that has other details or terms.
    Replace,
    /// A load has a date in the past or an amount of zero.
    Unusual,
    /// A standing bid matches no auction that is open, so its price has not been seen in use.
    Unmatched,
}

impl Doubt {
    /// That of the option which answers it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Revive => "revive",
            Self::Replace => "replace",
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
    pub fn new(kind: Kind, error: impl Into<String>) -> Self {
        Self {
            kind,
            error: error.into(),
            status: None,
            rows: Vec::new(),
            confirm: BTreeSet::new(),
        }
    }

    pub fn not_saved(kind: Kind, sent: &Sent) -> Self {
        Self {
            status: Some(sent.status),
            ..Self::new(kind, sent.failure())
        }
    }

    pub fn invalid(error: impl Into<String>) -> Self {
        Self::new(Kind::Invalid, error)
    }

    /// `what` is `bid` or `load`.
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
            ..Self::new(Kind::Conflict, error)
        }
    }

    /// Whether it is with how things stand, so that the same request may have passed earlier.
    pub fn is_conflict(&self) -> bool {
        matches!(self.kind, Kind::Conflict | Kind::Forbidden)
    }

    pub fn is_outage(&self) -> bool {
        self.kind == Kind::Unavailable
    }

    pub fn into_error(self) -> anyhow::Error {
        anyhow::Error::msg(self.error)
    }

    pub fn overtaken() -> Self {
        Self::new(
            Kind::Conflict,
            "nothing was sent, because a later request came first; send it again if it should stand",
        )
    }

    /// A browser or a relay may repeat a request that has been carried out, and pass on only this answer.
    pub fn stale() -> Self {
        Self::new(
            Kind::Conflict,
            "this request came twice or late, so it is not known whether anything was sent; look at your bids, and send it again if it should stand",
        )
    }

    pub fn unreachable() -> Self {
        Self::new(
            Kind::Unavailable,
            "nothing was done, because too few operators answer",
        )
    }
}

impl From<anyhow::Error> for Problem {
    fn from(error: anyhow::Error) -> Self {
        Self::new(Kind::Failure, format!("{error:#}"))
    }
}
