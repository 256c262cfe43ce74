//! The owner's own account: its profile, its parties and its devices.
//!
//! Every change takes the recovery code, which is used once and never kept. So whoever steals a running
//! device cannot shut the others out.

use crate::{
    bidder::{AgentContext, TIMEOUT},
    caller::Caller,
    problem::Problem,
    profiles::Profile,
};
use axum::{Extension, Json, body::Bytes, extract::State, http::StatusCode};
use bulkhead_client::{
    Config, Error,
    account::{AccountError, AccountKeys, Amendment, REMOVAL_LOST, RecoveryCode, Registry},
};
use bulkhead_host::Host;
use bulkhead_primitives::SecretKey;
use bulkhead_protocol::{
    account::{self, AccountRecord},
    genesis::Cluster,
    registry::{AccountView, Membership},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::Mutex;
use utoipa::ToSchema;
use utoipa_axum::{router::OpenApiRouter, routes};

/// How long the answer to a removal is given to leave, before the agent starts afresh with its new keys.
const TIME_TO_ANSWER: Duration = Duration::from_secs(1);

/// What an agent has if its folder is a device of an account.
pub struct OwnAccount {
    host: Host,
    cluster: Cluster,
    device: SecretKey,
    /// The newest that the agent has seen.
    record: parking_lot::Mutex<AccountRecord>,
    changing: Arc<Mutex<()>>,
    is_removal_lost: AtomicBool,
}

#[derive(Serialize, ToSchema)]
struct Account {
    profile: Profile,
    devices: Vec<AccountDevice>,
    parties: Vec<AccountParty>,
    /// False while something that a removed device signs could still count.
    removals_in_force: bool,
}

#[derive(Serialize, ToSchema)]
struct AccountDevice {
    name: String,
    /// Whether it is this agent's.
    is_this: bool,
}

#[derive(Serialize, ToSchema)]
struct AccountParty {
    deployment: String,
    party: String,
    /// The first round in which no removed device has a part.
    from_round: u64,
    revoked: bool,
}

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

impl OwnAccount {
    pub fn of(host: &Host, config: &Config) -> Option<Self> {
        let (device, record) = config.device.clone()?;
        Some(Self {
            host: host.clone(),
            cluster: config.cluster.clone(),
            device,
            record: record.into(),
            changing: Arc::default(),
            is_removal_lost: AtomicBool::new(false),
        })
    }

    /// Waits until no change is under way.
    pub async fn at_rest(&self) {
        drop(self.changing.lock().await);
    }

    fn registry(&self, key: SecretKey) -> anyhow::Result<Registry> {
        Ok(Registry::connect(&self.host, &self.cluster, key)?)
    }

    async fn view(&self) -> Result<AccountView, Problem> {
        let known = self.record.lock().clone();
        let registry = self.registry(self.device.clone())?;
        let view = self
            .host
            .timeout(TIMEOUT, registry.own_account(&known))
            .await;
        let reason = "the operators do not know this device: the registrar has not accepted it, or it has been removed";
        view.ok_or_else(Problem::unreachable)?
            .ok_or_else(|| Problem::new(StatusCode::CONFLICT, reason))
    }

    /// For when the operators do not know our key, since a refounding may have lost it. Fails once
    /// the account has new keys again.
    pub async fn look_for_lost_key(&self, config: &Config) -> Result<(), Error> {
        if !config.former_keys.is_empty()
            && let Some((_, ours)) = &config.device
            && let Some(keys) = AccountKeys::open(ours, &self.device)
            && let Ok(AccountView { record, .. }) = self.view().await
            && record.keys.first() != ours.keys.first()
        {
            if !keys.has_replaced(&record) {
                return Err(Error::KeyReplaced);
            }
            if !self.is_removal_lost.swap(true, Relaxed) {
                tracing::error!(path = "removal-lost", "{REMOVAL_LOST}");
            }
        }
        Ok(())
    }

    pub fn check_no_removal_lost(&self) -> Result<(), Problem> {
        if self.is_removal_lost.load(Relaxed) {
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, REMOVAL_LOST));
        }
        Ok(())
    }

    async fn change(
        &self,
        code: &str,
        amend: impl FnOnce(&AccountRecord) -> Result<Amendment, Problem>,
    ) -> Result<Json<Account>, Problem> {
        let code: RecoveryCode = code.parse().map_err(refusal)?;
        let changing = self.changing.clone().lock_owned().await;
        let old = self.view().await?.record;
        let amendment = amend(&old)?;
        let replaces_keys = amendment.replaces_keys();
        let registry = self.registry(self.device.clone())?;
        let amending = registry.amend(&code, &old, amendment);
        let outcome = self.host.timeout(TIMEOUT, amending).await;
        if replaces_keys {
            let host = self.host.clone();
            let answering = async move {
                host.sleep(TIME_TO_ANSWER).await;
                drop(changing);
            };
            self.host.spawn(answering).detach();
        }
        let doubt = "too few operators have answered; the change may still be made, so look at the account again";
        let outcome = outcome.ok_or_else(|| Problem::new(StatusCode::GATEWAY_TIMEOUT, doubt))?;
        Ok(self.show(outcome.map_err(refusal)?))
    }

    fn is_this(&self, device: &account::Device) -> bool {
        device.key == self.device.public().to_bytes()
    }

    fn show(&self, view: AccountView) -> Json<Account> {
        let mut known = self.record.lock();
        if known.revision < view.record.revision {
            *known = view.record.clone();
        }
        let device = |it: &account::Device| AccountDevice {
            name: it.name.clone(),
            is_this: self.is_this(it),
        };
        let party = |it: &Membership| AccountParty {
            deployment: it.deployment.clone(),
            party: format!("{}-{}", it.role, it.party.number),
            from_round: it.first_round,
            revoked: it.is_revoked,
        };
        Json(Account {
            devices: view.record.devices.iter().map(device).collect(),
            parties: view.memberships.iter().map(party).collect(),
            removals_in_force: view.memberships.iter().all(|it| it.are_former_keys_sealed),
            profile: view.record.profile.into(),
        })
    }
}

fn refusal(error: AccountError) -> Problem {
    match error {
        AccountError::NotOurs => Problem::invalid("that is not this account's recovery code"),
        error => Problem::invalid(error.to_string()),
    }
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
            .ok_or_else(|| Problem::new(StatusCode::NOT_FOUND, reason))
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
    Ok(account.show(account.view().await?))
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
    account.change(&new.recovery_code, amend).await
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
    account.change(&removal.recovery_code, amend).await
}

/// Draw a new recovery code
///
/// This changes nothing, so that the code can be written down before it is in force. The agent does not keep it.
#[utoipa::path(post, path = "/v1/account/new-code", responses(
    (status = OK, description = "Another one each time", body = NewCode),
))]
async fn draw_code(
    State(context): State<Arc<AgentContext>>,
    Extension(caller): Extension<Caller>,
) -> Result<Json<NewCode>, Problem> {
    let account = context.account_for(&caller)?;
    let new_recovery_code = RecoveryCode::generate(&mut account.host.rng()).to_string();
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
}
