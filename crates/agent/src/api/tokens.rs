//! The API of colleagues' tokens.

use super::{Shared, caller::Caller};
use crate::{
    driver::AgentContext,
    model::{
        problem::{Kind, Problem},
        tokens::{Colleague, Tokens as Colleagues, hash},
    },
};
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Path, State},
};
use rand::RngExt;
use serde::Serialize;
use std::sync::Arc;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

const NAME_CHARS_MAX: usize = 64;

/// What colleagues need to know.
#[derive(Clone)]
pub struct Site {
    pub url: String,
    /// The SHA-256 hash of the certificate.
    pub fingerprint: String,
}

#[derive(Serialize, ToSchema)]
struct Issued {
    /// It is shown this once.
    token: String,
    /// The page, signed in with it. Null unless the agent was started with `--listen`.
    address: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct Sharing {
    /// Where colleagues reach the agent. Null unless it was started with `--listen`.
    url: Option<String>,
    /// The SHA-256 hash of its certificate, which a browser can show.
    fingerprint: Option<String>,
    colleagues: Vec<Colleague>,
    /// Those whose tokens came with a restored or copied folder, and do not work until they are resumed.
    held: Vec<Colleague>,
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(list_tokens, issue_token))
        .routes(routes!(revoke_token))
        .routes(routes!(resume_token))
}

/// Who has a token
///
/// For the owner alone.
#[utoipa::path(get, path = "/v1/tokens", responses((status = OK, description = "By name", body = Sharing)))]
async fn list_tokens(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    Extension(site): Extension<Option<Site>>,
) -> Result<Json<Sharing>, Problem> {
    caller.check_owner()?;
    let (colleagues, held) = context.tokens.in_force_and_held();
    let site = site.as_ref();
    Ok(Json(Sharing {
        url: site.map(|site| site.url.clone()),
        fingerprint: site.map(|site| site.fingerprint.clone()),
        colleagues: by_name(&colleagues),
        held: by_name(&held),
    }))
}

fn by_name(colleagues: &Colleagues) -> Vec<Colleague> {
    let mut sorted = Vec::from_iter(colleagues.values().cloned());
    sorted.sort_by(|one, other| one.name.cmp(&other.name));
    sorted
}

fn take(colleagues: &mut Colleagues, name: &str) -> Option<(String, Colleague)> {
    colleagues.extract_if(.., |_, it| it.name == name).next()
}

/// Make a token for a colleague, a phone or a program
///
/// For the owner alone. The token works at the agent's TLS address, until it is revoked.
#[utoipa::path(post, path = "/v1/tokens", request_body = Colleague, responses(
    (status = OK, description = "It is on disk", body = Issued),
    (status = CONFLICT, description = "The name has a token already", body = Problem),
))]
async fn issue_token(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    Extension(site): Extension<Option<Site>>,
    body: Bytes,
) -> Result<Json<Issued>, Problem> {
    caller.check_owner()?;
    let colleague: Colleague =
        serde_json::from_slice(&body).map_err(|error| Problem::invalid(error.to_string()))?;
    // A name such as `..` could not stand in the path that revokes it.
    let name = &colleague.name;
    if !name.starts_with(char::is_alphanumeric) || name.chars().count() > NAME_CHARS_MAX {
        return Err(Problem::invalid(format!(
            "a name starts with a letter or a digit, and has {NAME_CHARS_MAX} characters at most"
        )));
    }
    let token = hex::encode(context.host.rng().random::<[u8; 16]>());
    let add = |colleagues: &mut Colleagues, held: &mut Colleagues| {
        if colleagues.values().any(|it| it.name == colleague.name) {
            let reason = "that name has a token already; revoke it first";
            return Err(Problem::new(Kind::Conflict, reason));
        }
        take(held, &colleague.name);
        colleagues.insert(hash(token.as_bytes()), colleague);
        Ok(())
    };
    context.tokens.change(add).await?;
    let address = site.map(|site| format!("{}/#{token}", site.url));
    Ok(Json(Issued { token, address }))
}

/// Revoke a token
///
/// For the owner alone. Its streams end too. What was bid with it stands.
/// The agent does not record which token sent what. The revocation is also saved with the operators, so after each
/// start colleagues get 503 until the agent has asked them.
#[utoipa::path(delete, path = "/v1/tokens/{name}", params(("name" = String, Path)), responses(
    (status = OK, description = "Whose it was", body = Colleague),
    (status = NOT_FOUND, description = "No token has that name", body = Problem),
))]
async fn revoke_token(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Result<Json<Option<Colleague>>, Problem> {
    caller.check_owner()?;
    let mut revoked = None;
    let remove = |colleagues: &mut Colleagues, held: &mut Colleagues| {
        let Some((_, colleague)) = take(colleagues, &name).or_else(|| take(held, &name)) else {
            return Err(Problem::new(Kind::NotFound, "no token has that name"));
        };
        revoked = Some(colleague);
        Ok(())
    };
    context.tokens.change(remove).await?;
    context.tombstones.give_time_to_save().await;
    Ok(Json(revoked))
}

/// Let a held token work again
///
/// For the owner alone. Tokens are held if the folder is a copy, which knows of no later revocation.
#[utoipa::path(post, path = "/v1/tokens/{name}/resume", params(("name" = String, Path)), responses(
    (status = OK, description = "Whose it is", body = Colleague),
    (status = NOT_FOUND, description = "No held token has that name", body = Problem),
))]
async fn resume_token(
    State(context): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Result<Json<Option<Colleague>>, Problem> {
    caller.check_owner()?;
    let mut resumed = None;
    let resume = |colleagues: &mut Colleagues, held: &mut Colleagues| {
        let unknown = || Problem::new(Kind::NotFound, "no held token has that name");
        let (hash, colleague) = take(held, &name).ok_or_else(unknown)?;
        resumed = Some(colleague.clone());
        colleagues.insert(hash, colleague);
        Ok(())
    };
    context.tokens.change(resume).await?;
    Ok(Json(resumed))
}
