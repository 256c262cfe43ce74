//! The API of the owner's own account.

use super::caller::Caller;
use crate::{
    driver::{
        AgentContext,
        account::{Account, OwnAccount, refusal},
    },
    model::problem::{Kind, Problem},
};
use axum::{Extension, Json, body::Bytes, extract::State};
use bulkhead_client::account::{Amendment, RecoveryCode};
use bulkhead_protocol::account::{self, AccountRecord};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::sync::Arc;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

/// What is left out stays as it is. Another company or carrier number takes the registrar.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NewContact {
    recovery_code: String,
    contact: Option<String>,
    phone: Option<String>,
    email: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct DeviceRemoval {
    recovery_code: String,
    /// By name.
    devices: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PresentCode {
    recovery_code: String,
}

#[derive(Serialize, ToSchema)]
struct NewCode {
    new_recovery_code: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CodeReplacement {
    recovery_code: String,
    /// From `/v1/account/new-code`.
    new_recovery_code: String,
}

fn read<T: DeserializeOwned>(body: &[u8]) -> Result<T, Problem> {
    serde_json::from_slice(body).map_err(|error| Problem::invalid(error.to_string()))
}

impl AgentContext {
    fn account_for(&self, caller: &Caller) -> Result<&OwnAccount, Problem> {
        caller.check_owner()?;
        let reason = "this party was admitted by a bare key, and has no account";
        self.account
            .as_ref()
            .ok_or_else(|| Problem::new(Kind::NotFound, reason))
    }
}

pub fn routes() -> OpenApiRouter<Arc<AgentContext>> {
    OpenApiRouter::new()
        .routes(routes!(show_account))
        .routes(routes!(change_contact))
        .routes(routes!(remove_devices))
        .routes(routes!(draw_code))
        .routes(routes!(replace_code))
}

/// The owner's account
#[utoipa::path(get, path = "/v1/account", responses(
    (status = OK, description = "As the operators have it now", body = Account),
    (status = NOT_FOUND, description = "The party has none", body = Problem),
))]
async fn show_account(
    State(context): State<Arc<AgentContext>>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<Account>, Problem> {
    let account = context.account_for(&caller)?;
    Ok(Json(account.show(account.view().await?)))
}

/// Change the contact, phone or e-mail
#[utoipa::path(post, path = "/v1/account/contact", request_body = NewContact, responses(
    (status = OK, description = "It is changed", body = Account),
    (status = UNPROCESSABLE_ENTITY, description = "The code or a field is wrong", body = Problem),
    (status = GATEWAY_TIMEOUT, description = "It may still be changed", body = Problem),
))]
async fn change_contact(
    State(context): State<Arc<AgentContext>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Account>, Problem> {
    let account = context.account_for(&caller)?;
    let new: NewContact = read(&body)?;
    let amend = |record: &AccountRecord| {
        let old = record.profile.clone();
        let profile = Some(account::Profile {
            contact: new.contact.unwrap_or(old.contact),
            phone: new.phone.unwrap_or(old.phone),
            email: new.email.unwrap_or(old.email),
            ..old
        });
        Ok(Amendment {
            profile,
            ..Amendment::default()
        })
    };
    account.change(&new.recovery_code, amend).await.map(Json)
}

/// Shut other devices out, and replace the account's keys
///
/// What they have saved in the open rounds stands until it is changed. A moment after its answer the agent starts afresh.
#[utoipa::path(post, path = "/v1/account/remove-devices", request_body = DeviceRemoval, responses(
    (status = OK, description = "Nothing that they sign from now on counts", body = Account),
    (status = UNPROCESSABLE_ENTITY, description = "The code or a name is wrong", body = Problem),
    (status = GATEWAY_TIMEOUT, description = "They may still be removed", body = Problem),
))]
async fn remove_devices(
    State(context): State<Arc<AgentContext>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Account>, Problem> {
    let account = context.account_for(&caller)?;
    let removal: DeviceRemoval = read(&body)?;
    let amend = |record: &AccountRecord| {
        let mut named = record
            .devices
            .iter()
            .filter(|it| removal.devices.contains(&it.name));
        if removal.devices.is_empty() || named.any(|it| account.is_this(it)) {
            return Err(Problem::invalid(
                "name one or more devices other than this one",
            ));
        }
        Ok(Amendment {
            removed_devices: removal.devices,
            ..Amendment::default()
        })
    };
    account
        .change(&removal.recovery_code, amend)
        .await
        .map(Json)
}

/// Draw a new recovery code
///
/// This changes nothing, so that the code can be written down before it is in force. The agent does not keep it.
/// If the present code is given, that is checked first.
#[utoipa::path(post, path = "/v1/account/new-code", request_body = Option<PresentCode>, responses(
    (status = OK, description = "Another one each time", body = NewCode),
    (status = UNPROCESSABLE_ENTITY, description = "The present code is wrong", body = Problem),
))]
async fn draw_code(
    State(context): State<Arc<AgentContext>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<NewCode>, Problem> {
    let account = context.account_for(&caller)?;
    if !body.is_empty() {
        let PresentCode { recovery_code } = read(&body)?;
        account.check_code(&recovery_code).await?;
    }
    let new_recovery_code = RecoveryCode::generate(&mut context.host.rng()).to_string();
    Ok(Json(NewCode { new_recovery_code }))
}

/// Replace the recovery code, and the account's keys
///
/// All devices stay. A moment after its answer the agent starts afresh.
#[utoipa::path(post, path = "/v1/account/replace-code", request_body = CodeReplacement, responses(
    (status = OK, description = "The old code changes and opens nothing new", body = Account),
    (status = UNPROCESSABLE_ENTITY, description = "A code is wrong", body = Problem),
    (status = GATEWAY_TIMEOUT, description = "It may still be replaced, so keep both", body = Problem),
))]
async fn replace_code(
    State(context): State<Arc<AgentContext>>,
    Extension(caller): Extension<Caller>,
    body: Bytes,
) -> Result<Json<Account>, Problem> {
    let account = context.account_for(&caller)?;
    let replacement: CodeReplacement = read(&body)?;
    let amendment = Amendment {
        new_code: Some(replacement.new_recovery_code.parse().map_err(refusal)?),
        ..Amendment::default()
    };
    account
        .change(&replacement.recovery_code, |_| Ok(amendment))
        .await
        .map(Json)
}
