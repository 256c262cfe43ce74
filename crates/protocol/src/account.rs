//! Accounts: who a party is, and which devices may act for it. Rules AC1 and AC2 of `docs/protocol/governance.md`.
//!
//! An account is named by its first *recovery key*, and only its present one can change it. It has one *working key* for each of
//! its roles, and that is the key of its party there. All of its devices share the working keys, and so are rival
//! processes of one party. To shut a device out, the account [replaces](crate::ledger::FormerKey) them.
//!
//! Operators never open what a record has sealed for its devices. They keep it, so that an owner who
//! has nothing left but the recovery key can begin again.

mod backup;
mod carrier_number;
mod encoding;

pub use backup::{BACKUP_BYTES_MAX, Backup, NewBackup};
pub use carrier_number::{BadCarrierNumber, CarrierNumber};

use crate::limits::Quota;
use bulkhead_primitives::{DeploymentId, Digest, PublicKey, SecretKey, Signature};
use encoding::EncodedRecord;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

pub const ROLES_MAX: usize = 4;
pub const DEVICES_MAX: usize = 8;
/// Of a field of a profile.
pub const TEXT_BYTES_MAX: usize = 200;
/// Of the name of a role or a device.
pub const NAME_BYTES_MAX: usize = 64;
/// How often one account can replace its keys. The ledger keeps them all.
pub const KEY_CHANGES_MAX: usize = 1000;
/// Where a registrar begins by default. Lower numbers are left for the parties that administrators admit by a bare key.
pub const FIRST_NUMBER: u32 = 100_000;
/// What a [`Mandate`] allows by default.
pub const SUSPENSIONS: u32 = 100;
pub const APPLICATIONS_IN_A_BATCH: usize = 64;
/// Of an encoded [`AccountEntry`].
pub const ENTRY_BYTES_MAX: usize = 192 << 10;
/// The most signatures that an [`AccountEntry`] can make anybody check.
pub const ENTRY_SIGNATURES_MAX: usize = 1 + APPLICATIONS_IN_A_BATCH * (ROLES_MAX + 2);

/// A public key that is not decompressed, which takes six times the memory.
pub type KeyBytes = [u8; 32];
/// An account's secret, under a pad.
pub type Sealed = [u8; 16];

/// All parties can read the company and the carrier number. The rest is its *contact*, which only its owner,
/// the registrar and the other side of an award can. Its owner wrote it, so it is only ever to be shown as text.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Only a registrar can change this.
    pub company: String,
    /// Such as a USDOT or MC number. Only a registrar can change this.
    pub carrier_number: String,
    pub contact: String,
    pub phone: String,
    pub email: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingKey {
    /// As rules spell it.
    pub role: String,
    pub key: KeyBytes,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Device {
    pub name: String,
    pub key: KeyBytes,
    pub secret: Sealed,
}

/// What leads from the recovery key to the present secret, and from that to all earlier keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyring {
    /// Serves every device.
    pub encapsulated_key: [u8; 32],
    pub secret: Sealed,
    /// Oldest first, each under the one after it.
    pub earlier_secrets: Vec<Sealed>,
    /// The bare key that the account has taken over, under its first secret.
    pub adopted_seed: Option<[u8; 32]>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedRecord", into = "EncodedRecord")]
pub struct AccountRecord {
    /// The first, which names the account for good.
    pub recovery_key: KeyBytes,
    /// The one that has replaced it, if any.
    pub new_recovery_key: Option<KeyBytes>,
    /// How many records the account has had before.
    pub revision: u32,
    pub profile: Profile,
    pub keys: Vec<WorkingKey>,
    pub devices: Vec<Device>,
    pub keyring: Keyring,
}

/// What an account asks of a deployment's registrar.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    pub deployment: String,
    /// A bare key that is admitted there. The account's first working key is to replace it.
    pub adopts: Option<KeyBytes>,
}

/// An account's next record, signed by every key that it claims. So no account can claim another's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    pub record: AccountRecord,
    /// `None` for a change that needs no registrar.
    pub application: Option<Application>,
    /// Of the present recovery key, each working key, and an adopted key.
    pub signatures: Vec<Signature>,
}

/// Applications that a registrar accepts, all or none.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub deployment: DeploymentId,
    pub registrar: KeyBytes,
    pub declarations: Vec<Declaration>,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountEntry {
    Declared(Box<Declaration>),
    Accepted(Acceptance),
    NewCode(Box<NewCode>),
    Backup(Box<NewBackup>),
}

/// A record that has another recovery key than the one before it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewCode {
    pub declaration: Declaration,
    pub old_key: KeyBytes,
    /// The old key's.
    pub signature: Signature,
}

/// What a motion lets a registrar do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mandate {
    pub key: PublicKey,
    /// The numbers from this one on are the registrar's, with any state or early outputs that they have.
    pub first_number: u32,
    pub budget: Vec<RoleBudget>,
    /// How many parties it may have [suspended](crate::suspension) at once.
    pub suspensions_max: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleBudget {
    pub name: String,
    pub role: u8,
    /// How many more the registrar may admit.
    pub parties: u32,
    /// Of each of them.
    pub quota: Quota,
}

/// A motion's change to a deployment's registrar.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appointment {
    /// How many the deployment has had before.
    pub serial: u64,
    /// `None` leaves it without one.
    pub mandate: Option<Mandate>,
    /// Also revokes the parties from this number on that a registrar of any version of the rule has numbered.
    pub revoke_from: Option<u32>,
    /// Also lifts every suspension.
    pub lifts_suspensions: bool,
}

/// Such characters could forge a line of a terminal, or turn the text around.
pub(crate) fn is_plain(text: &str) -> bool {
    let is_steering = |it| matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    !text.chars().any(|it| it.is_control() || is_steering(it))
}

fn is_name(text: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&text.len()) && is_plain(text)
}

fn are_distinct<T: Ord>(items: impl IntoIterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.into_iter().all(|item| seen.insert(item))
}

pub(crate) fn has_signed(key: &KeyBytes, digest: &Digest, signature: &Signature) -> bool {
    PublicKey::from_bytes(key).is_ok_and(|key| key.verify(digest, signature))
}

impl Profile {
    #[must_use]
    pub fn without_contact(self) -> Self {
        Self {
            company: self.company,
            carrier_number: self.carrier_number,
            ..Self::default()
        }
    }

    /// Each under its name.
    pub fn fields(&self) -> [(&'static str, &str); 5] {
        [
            ("company", &self.company),
            ("carrier_number", &self.carrier_number),
            ("contact", &self.contact),
            ("phone", &self.phone),
            ("email", &self.email),
        ]
    }

    pub fn check(&self) -> Result<(), &'static str> {
        if self.company.trim_ascii().is_empty() {
            return Err("a profile needs the company's name");
        }
        for (_, text) in self.fields() {
            if text.len() > TEXT_BYTES_MAX {
                return Err("a field of a profile may have 200 bytes at most");
            }
            if !is_plain(text) {
                return Err("a field of a profile must be one line, with no control characters");
            }
        }
        Ok(())
    }

    /// Whether they agree in all that a registrar vouches for.
    pub fn is_same_company(&self, other: &Self) -> bool {
        self.company == other.company && self.carrier_number == other.carrier_number
    }
}

impl AccountRecord {
    /// The only one that can change the account.
    pub fn present_recovery_key(&self) -> KeyBytes {
        self.new_recovery_key.unwrap_or(self.recovery_key)
    }

    pub fn check(&self) -> Result<(), &'static str> {
        self.profile.check()?;
        if !(1..=ROLES_MAX).contains(&self.keys.len()) {
            return Err("an account has one to four roles");
        }
        if self.devices.len() > DEVICES_MAX {
            return Err("an account has eight devices at most");
        }
        if self.keyring.earlier_secrets.len() > KEY_CHANGES_MAX {
            return Err("an account can replace its keys 1,000 times at most");
        }
        let roles = self.keys.iter().map(|it| &it.role);
        let devices = self.devices.iter().map(|it| &it.name);
        if !roles.clone().chain(devices.clone()).all(|it| is_name(it)) {
            return Err("the name of a role or a device is one line of 1 to 64 bytes");
        }
        if !are_distinct(roles) || !are_distinct(devices) {
            return Err("two roles or two devices have the same name");
        }
        let keys = self.keys.iter().map(|it| it.key).chain([self.recovery_key]);
        if !are_distinct(keys.chain(self.new_recovery_key)) {
            return Err("one key is given twice");
        }
        Ok(())
    }
}

impl Declaration {
    /// `keys` are in the order of [`Self::signatures`].
    pub fn new<'a>(
        record: AccountRecord,
        application: Option<Application>,
        keys: impl IntoIterator<Item = &'a SecretKey>,
    ) -> Self {
        let mut declaration = Self {
            record,
            application,
            signatures: Vec::new(),
        };
        let digest = declaration.digest();
        declaration.signatures = keys.into_iter().map(|key| key.sign(&digest)).collect();
        declaration
    }

    /// It names no genesis, since no operator tells an applicant of that. Each account has a recovery key of its
    /// own, and all that the working keys sign names its cluster.
    pub fn digest(&self) -> Digest {
        Digest::of("declaration", &(&self.record, &self.application))
    }

    #[must_use]
    pub fn verify(&self) -> bool {
        let mut signers = vec![self.record.present_recovery_key()];
        signers.extend(self.record.keys.iter().map(|it| it.key));
        signers.extend(self.application.as_ref().and_then(|it| it.adopts));
        if self.record.keys.len() > ROLES_MAX || signers.len() != self.signatures.len() {
            return false;
        }
        let digest = self.digest();
        let mut signed = signers.iter().zip(&self.signatures);
        signed.all(|(key, signature)| has_signed(key, &digest, signature))
    }
}

impl NewCode {
    pub fn new(declaration: Declaration, old_key: &SecretKey) -> Self {
        Self {
            old_key: old_key.public().to_bytes(),
            signature: old_key.sign(&new_code_digest(&declaration)),
            declaration,
        }
    }
}

/// What the old recovery key signs.
pub(crate) fn new_code_digest(declaration: &Declaration) -> Digest {
    Digest::of("new recovery code", &declaration.digest())
}

impl Acceptance {
    pub fn new(
        genesis: &Digest,
        deployment: DeploymentId,
        declarations: Vec<Declaration>,
        key: &SecretKey,
    ) -> Self {
        Self {
            deployment,
            registrar: key.public().to_bytes(),
            signature: key.sign(&acceptance_digest(genesis, deployment, &declarations)),
            declarations,
        }
    }
}

/// What the registrar signs.
pub(crate) fn acceptance_digest(
    genesis: &Digest,
    deployment: DeploymentId,
    declarations: &[Declaration],
) -> Digest {
    Digest::of("acceptance", &(genesis, deployment, declarations))
}

impl AccountEntry {
    pub fn declarations(&self) -> &[Declaration] {
        match self {
            Self::Declared(declaration) => std::slice::from_ref(declaration),
            Self::NewCode(new) => std::slice::from_ref(&new.declaration),
            Self::Accepted(acceptance) => &acceptance.declarations,
            Self::Backup(_) => &[],
        }
    }

    /// Whether the keys that it names have signed it. The ledger says if those may.
    #[must_use]
    pub fn verify(&self, genesis: &Digest) -> bool {
        if let Self::Backup(it) = self {
            return it.verify(genesis);
        }
        if let Self::Accepted(it) = self {
            let digest = acceptance_digest(genesis, it.deployment, &it.declarations);
            if !has_signed(&it.registrar, &digest, &it.signature) {
                return false;
            }
        }
        if let Self::NewCode(it) = self
            && !has_signed(
                &it.old_key,
                &new_code_digest(&it.declaration),
                &it.signature,
            )
        {
            return false;
        }
        let declarations = self.declarations();
        declarations.len() <= APPLICATIONS_IN_A_BATCH
            && declarations.iter().all(Declaration::verify)
    }
}
