//! Colleagues' tokens, which last until the owner revokes them.
//!
//! The folder keeps only their hashes. They count only over TLS: on the plain port, whoever held it
//! while the agent was down would be sent a token that still works.
//!
//! A token that a restored or copied folder brings is *held*: it may have been revoked since, so it
//! counts again only on the owner's word. A snapshot of the file system passes for the folder itself, so a
//! revocation also leaves a [tombstone](crate::tombstones).

mod roll;

use crate::{
    bidder::AgentContext, caller::Caller, files, platform, problem::Problem, tombstones::Tombstones,
};
use anyhow::Result;
use axum::{
    Extension, Json,
    body::Bytes,
    extract::{Path, State},
    http::StatusCode,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};
use tokio::sync::{Mutex, watch};
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

/// In the [party's folder](AgentContext::party_folder).
pub const TOKENS_FILE: &str = "tokens.json";
const NAME_CHARS_MAX: usize = 64;

type Shared = State<Arc<AgentContext>>;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Colleague {
    /// Whose token it is. No two have the same name.
    pub name: String,
    /// Whether it can only look. It still sees all of this party's bids.
    pub read_only: bool,
}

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

/// By the hash of their tokens.
type Colleagues = BTreeMap<String, Colleague>;

pub struct Tokens {
    file: PathBuf,
    colleagues: watch::Sender<Colleagues>,
    /// Its lock is taken for any change.
    held: Arc<Mutex<Colleagues>>,
}

/// A lookup by this leaks, by its timing, nothing that helps to find a token.
fn hash(token: &[u8]) -> String {
    blake3::hash(token).to_string()
}

/// That of the token with this hash, among the tombstones.
fn name_of(hash: &str) -> String {
    format!("token {hash}")
}

impl Tokens {
    pub fn open(file: PathBuf) -> Result<Self> {
        let mut colleagues: Colleagues = files::read_checked_blocking(&file)?.unwrap_or_default();
        let in_force = roll::read_blocking(&file.with_file_name(roll::FILE))?;
        let held = Colleagues::from_iter(colleagues.extract_if(.., |it, _| !in_force.contains(it)));
        if !held.is_empty() {
            tracing::warn!(
                path = "tokens-held",
                count = held.len(),
                "colleagues' tokens are from a copy of the folder, and may have been revoked since; resume them, or make new ones"
            );
        }
        Ok(Self {
            file,
            colleagues: watch::Sender::new(colleagues),
            held: Arc::new(Mutex::new(held)),
        })
    }

    pub fn holder(&self, token: &[u8]) -> Option<Colleague> {
        self.colleagues.borrow().get(&hash(token)).cloned()
    }

    /// Whether none is in force or held.
    pub async fn is_empty(&self) -> bool {
        self.held.lock().await.is_empty() && self.colleagues.borrow().is_empty()
    }

    /// For those that another folder has revoked.
    pub async fn revoke_if(&self, has_ended: impl Fn(&str) -> bool) -> Result<()> {
        let remove = |colleagues: &mut Colleagues, held: &mut Colleagues| {
            colleagues.retain(|hash, _| !has_ended(&name_of(hash)));
            held.retain(|hash, _| !has_ended(&name_of(hash)));
            Ok(())
        };
        self.change(None, remove).await.map_err(Problem::into_error)
    }

    /// Waits until the token no longer counts.
    pub fn revoked(&self, token: &[u8]) -> impl Future<Output = ()> + use<> {
        let hash = hash(token);
        let mut colleagues = self.colleagues.subscribe();
        async move {
            colleagues.wait_for(|it| !it.contains_key(&hash)).await.ok();
        }
    }

    /// A change is on disk before it takes effect, so no restart brings a revoked token back.
    /// `edit` gets those in force, and those that are held. Any that it removes go to `tombstones`.
    async fn change(
        &self,
        tombstones: Option<&Tombstones>,
        edit: impl FnOnce(&mut Colleagues, &mut Colleagues) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let mut changing = self.held.clone().lock_owned().await;
        let mut colleagues = self.colleagues.borrow().clone();
        let mut held = changing.clone();
        let mut removed = BTreeSet::from_iter(colleagues.keys().chain(held.keys()).cloned());
        edit(&mut colleagues, &mut held)?;
        if colleagues == *self.colleagues.borrow() && held == *changing {
            return Ok(());
        }
        removed.retain(|it| !colleagues.contains_key(it) && !held.contains_key(it));
        if let Some(tombstones) = tombstones {
            tombstones.add(removed.iter().map(|it| name_of(it))).await?;
        }
        let file = self.file.clone();
        let in_force = self.colleagues.clone();
        // It goes on if the caller hangs up, or else this write could land on top of a later one.
        let commit = platform::spawn(async move {
            let roll_file = file.with_file_name(roll::FILE);
            let hashes = colleagues.keys().cloned().collect();
            platform::unblock(move || roll::write_blocking(&roll_file, hashes)).await??;
            let all = BTreeMap::from_iter(colleagues.iter().chain(&held));
            files::write_checked(file, &all).await?;
            in_force.send_replace(colleagues);
            *changing = held;
            anyhow::Ok(())
        });
        Ok(commit.await.map_err(anyhow::Error::from)??)
    }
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
) -> Result<Json<Sharing>, Problem> {
    caller.check_owner()?;
    let held = by_name(&*context.tokens.held.lock().await);
    let colleagues = by_name(&context.tokens.colleagues.borrow());
    let site = context.site.get();
    Ok(Json(Sharing {
        url: site.map(|site| site.url.clone()),
        fingerprint: site.map(|site| site.fingerprint.clone()),
        colleagues,
        held,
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
    let token = hex::encode(rand::random::<[u8; 16]>());
    let add = |colleagues: &mut Colleagues, held: &mut Colleagues| {
        if colleagues.values().any(|it| it.name == colleague.name) {
            let reason = "that name has a token already; revoke it first";
            return Err(Problem::new(StatusCode::CONFLICT, reason));
        }
        take(held, &colleague.name);
        colleagues.insert(hash(token.as_bytes()), colleague);
        Ok(())
    };
    context
        .tokens
        .change(Some(&context.tombstones), add)
        .await?;
    context.tombstones.note_addition();
    let site = context.site.get();
    let address = site.map(|site| format!("{}/#{token}", site.url));
    Ok(Json(Issued { token, address }))
}

/// Revoke a token
///
/// For the owner alone. Its streams end too. What was bid with it stands.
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
            return Err(Problem::new(
                StatusCode::NOT_FOUND,
                "no token has that name",
            ));
        };
        revoked = Some(colleague);
        Ok(())
    };
    let tombstones = &context.tombstones;
    context.tokens.change(Some(tombstones), remove).await?;
    tombstones.give_time_to_save(&context.host).await;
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
        let unknown = || Problem::new(StatusCode::NOT_FOUND, "no held token has that name");
        let (hash, colleague) = take(held, &name).ok_or_else(unknown)?;
        resumed = Some(colleague.clone());
        colleagues.insert(hash, colleague);
        Ok(())
    };
    context.tokens.change(None, resume).await?;
    Ok(Json(resumed))
}
