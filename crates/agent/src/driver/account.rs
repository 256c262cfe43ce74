//! The owner's own account: its profile, its parties and its devices.
//!
//! Every change takes the recovery code, which is used once and never kept. So whoever steals a running
//! device cannot shut the others out.

use super::TIMEOUT;
use crate::model::{
    problem::{Kind, Problem},
    results::Profile,
};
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
use serde::Serialize;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::Mutex;
use utoipa::ToSchema;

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
pub struct Account {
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

    pub(super) fn own_registry(&self) -> anyhow::Result<Registry> {
        self.registry(self.device.clone())
    }

    pub async fn view(&self) -> Result<AccountView, Problem> {
        let known = self.record.lock().clone();
        let registry = self.registry(self.device.clone())?;
        let view = self
            .host
            .timeout(TIMEOUT, registry.own_account(&known))
            .await;
        let reason = "the operators do not know this device: the registrar has not accepted it, or it has been removed";
        view.ok_or_else(Problem::unreachable)?
            .ok_or_else(|| Problem::new(Kind::Conflict, reason))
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
            return Err(Problem::new(Kind::Unavailable, REMOVAL_LOST));
        }
        Ok(())
    }

    pub async fn check_code(&self, code: &str) -> Result<(), Problem> {
        let code: RecoveryCode = code.parse().map_err(refusal)?;
        let record = self.view().await?.record;
        let keys = AccountKeys::open(&record, &code.key());
        keys.map(drop).ok_or_else(|| refusal(AccountError::NotOurs))
    }

    pub async fn change(
        &self,
        code: &str,
        amend: impl FnOnce(&AccountRecord) -> Result<Amendment, Problem>,
    ) -> Result<Account, Problem> {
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
        let outcome = outcome.ok_or_else(|| Problem::new(Kind::Undecided, doubt))?;
        Ok(self.show(outcome.map_err(refusal)?))
    }

    pub fn is_this(&self, device: &account::Device) -> bool {
        device.key == self.device.public().to_bytes()
    }

    pub fn show(&self, view: AccountView) -> Account {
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
        Account {
            devices: view.record.devices.iter().map(device).collect(),
            parties: view.memberships.iter().map(party).collect(),
            removals_in_force: view.memberships.iter().all(|it| it.are_former_keys_sealed),
            profile: view.record.profile.into(),
        }
    }
}

pub fn refusal(error: AccountError) -> Problem {
    match error {
        AccountError::NotOurs => Problem::invalid("that is not this account's recovery code"),
        error => Problem::invalid(error.to_string()),
    }
}
