//! Whom a request comes from, and what they may do.

use crate::model::{
    problem::{Kind, Problem},
    tokens::Colleague,
};
use axum::{
    Extension,
    extract::Request,
    middleware::Next,
    response::{IntoResponse, Response},
};

/// Every request that reaches the API has one among its extensions.
#[derive(Clone)]
pub enum Caller {
    Owner,
    Colleague(Colleague),
}

impl Caller {
    pub fn colleague(self) -> Option<Colleague> {
        match self {
            Self::Owner => None,
            Self::Colleague(colleague) => Some(colleague),
        }
    }

    pub fn check_owner(&self) -> Result<(), Problem> {
        match self {
            Self::Owner => Ok(()),
            Self::Colleague(_) => Err(Problem::new(
                Kind::Forbidden,
                "only the owner can do that, on the agent's own machine",
            )),
        }
    }
}

/// For every request to the API, and so for those inside a channel's messages too. It goes by the
/// method, so that a new route is closed to a read-only token from the start.
pub async fn refuse_changes_by_readers(
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    if let Caller::Colleague(colleague) = caller
        && colleague.read_only
        && !request.method().is_safe()
    {
        let reason = "nothing was done, because this token is read-only";
        return Problem::new(Kind::Forbidden, reason).into_response();
    }
    next.run(request).await
}
