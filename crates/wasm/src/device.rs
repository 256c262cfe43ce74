//! The browser as a device of an account. The recovery code passes through here, and is never stored.

use crate::Agent;
use bulkhead_client::{
    Config,
    account::{AccountKeys, Amendment, RecoveryCode, Registry, UNKNOWN_CODE, application},
};
use bulkhead_host::{
    Host,
    browser::{self, Store},
};
use bulkhead_primitives::{SecretKey, codec};
use bulkhead_protocol::{account::AccountRecord, genesis::Cluster};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use serde_json::json;
use std::{cell::RefCell, time::Duration};
use wasm_bindgen::prelude::*;

const KEY_FILE: &str = "device/key";
const ACCOUNT_FILE: &str = "device/account";
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Account {
    record: AccountRecord,
    /// As text, until the registrar is seen to have accepted it.
    application: Option<String>,
}

#[wasm_bindgen]
pub struct Device {
    host: Host,
    store: Store,
    cluster: Cluster,
    deployment: String,
    key: SecretKey,
    account: RefCell<Option<Account>>,
}

/// A new account that is not stored yet. None may come to be whose code nobody has seen.
#[wasm_bindgen]
pub struct Draft {
    #[wasm_bindgen(getter_with_clone, readonly)]
    pub code: String,
    account: Account,
}

#[wasm_bindgen]
impl Device {
    /// Takes the text of `cluster.toml`, and `url_of` as [`browser::host`] does.
    pub async fn open(
        store: Store,
        cluster: &str,
        deployment: String,
        url_of: js_sys::Function,
    ) -> Result<Device, JsError> {
        let cluster = toml::from_str(cluster)
            .map_err(|error| JsError::new(&format!("cluster.toml is wrong: {error}")))?;
        let host = browser::host(store.clone(), url_of);
        let seed = match store.read(KEY_FILE).await? {
            Some(stored) => stored.as_slice().try_into()?,
            None => {
                let seed: [u8; 32] = host.rng().random();
                store.write(KEY_FILE, &seed).await?;
                seed
            }
        };
        let account = store.read(ACCOUNT_FILE).await?;
        Ok(Self {
            host,
            store,
            cluster,
            deployment,
            key: SecretKey::from_seed(&seed),
            account: RefCell::new(account.map(|it| codec::decode(&it)).transpose()?),
        })
    }

    /// As JSON, or nothing if the device has none.
    pub fn account(&self) -> Option<String> {
        let account = self.account.borrow();
        let Account {
            record,
            application,
        } = account.as_ref()?;
        let own_key = self.key.public().to_bytes();
        let device = record.devices.iter().find(|it| it.key == own_key)?;
        let description = json!({
            "company": record.profile.company,
            "device": device.name,
            "roles": Vec::from_iter(record.keys.iter().map(|it| &it.role)),
            "application": application,
        });
        Some(description.to_string())
    }

    /// A new account with this device. It takes the profile as JSON, and needs no operator.
    pub fn draft(&self, role: String, name: String, profile: &str) -> Result<Draft, JsError> {
        let content = Amendment {
            profile: Some(serde_json::from_str(profile)?),
            new_roles: vec![role],
            new_device: Some((name, self.key.public().clone())),
            apply_to: Some(self.deployment.clone()),
            ..Amendment::default()
        };
        let random = &mut self.host.rng();
        let code = RecoveryCode::generate(random);
        let declaration = code.open_account(content, None, random)?;
        let account = Account {
            application: Some(application::to_text(&declaration)),
            record: declaration.record,
        };
        Ok(Draft {
            code: code.to_string(),
            account,
        })
    }

    /// Call this once the owner has the draft's code.
    pub async fn apply(&self, draft: Draft) -> Result<(), JsError> {
        self.keep(draft.account).await
    }

    /// Makes this a device of the account that has the recovery code, or its only one.
    pub async fn enrol(
        &self,
        code: &str,
        name: String,
        removes_others: bool,
    ) -> Result<(), JsError> {
        let code: RecoveryCode = code.parse()?;
        let registry = Registry::connect(&self.host, &self.cluster, code.key())?;
        let asking = registry.account(code.key().public().to_bytes());
        let Some(old) = self.patiently(asking).await? else {
            return Err(JsError::new(UNKNOWN_CODE));
        };
        let amendment = Amendment::enrolling(&old.record, name, self.key.public(), removes_others);
        let amending = registry.amend(&code, &old.record, amendment);
        self.keep_accepted(self.patiently(amending).await??.record)
            .await
    }

    /// Fetches the account's record. False if the operators do not have this device in it.
    pub async fn refresh(&self) -> Result<bool, JsError> {
        let registry = Registry::connect(&self.host, &self.cluster, self.key.clone())?;
        let known = self.record()?;
        let Some(view) = self.patiently(registry.own_account(&known)).await? else {
            return Ok(false);
        };
        // A refounding may have undone a removal, and that device could read our bids. The agent says so.
        let ours = AccountKeys::open(&known, &self.key);
        if !ours.is_some_and(|keys| keys.has_replaced(&view.record)) {
            self.keep_accepted(view.record).await?;
        }
        Ok(true)
    }

    /// That of the account's first role, unless another is given. A page may have one for each role, and must
    /// have made them all before it runs any.
    pub async fn agent(&self, role: Option<String>) -> Result<Agent, JsError> {
        let cluster = self.cluster.clone();
        let deployment = self.deployment.clone();
        let config = Config::for_device(
            cluster,
            deployment,
            &self.record()?,
            &self.key,
            role.as_deref(),
        );
        let config = config.ok_or_else(no_account)?;
        Agent::open(self.host.clone(), self.store.clone(), config).await
    }
}

impl Device {
    fn record(&self) -> Result<AccountRecord, JsError> {
        let account = self.account.borrow();
        Ok(account.as_ref().ok_or_else(no_account)?.record.clone())
    }

    async fn keep(&self, account: Account) -> Result<(), JsError> {
        self.store
            .write(ACCOUNT_FILE, &codec::encode(&account))
            .await?;
        self.account.replace(Some(account));
        Ok(())
    }

    async fn keep_accepted(&self, record: AccountRecord) -> Result<(), JsError> {
        self.keep(Account {
            record,
            application: None,
        })
        .await
    }

    async fn patiently<T>(&self, work: impl Future<Output = T>) -> Result<T, JsError> {
        let outcome = self.host.timeout(PATIENCE, work).await;
        outcome.ok_or_else(|| JsError::new("too few operators answer; it is safe to try again"))
    }
}

fn no_account() -> JsError {
    JsError::new("this browser is no device of an account")
}
