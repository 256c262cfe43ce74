//! An account's secrets, and the records that its owner signs. No I/O.
//!
//! The working keys follow from one random *secret*, which the record seals for the recovery key and for each
//! device. Removing a device draws a new one. It is drawn and not derived, since operators can show the owner an
//! old record, which lists a device that is stolen: the ledger refuses what is made from that, and so its secret
//! is never used.

use crate::Config;
use bulkhead_primitives::{Digest, PublicKey, SecretKey, key_agreement};
use bulkhead_protocol::account::{
    AccountRecord, Application, CarrierNumber, Declaration, Device, KeyBytes, Keyring, Profile,
    Sealed, WorkingKey,
};
use bulkhead_protocol::genesis::Cluster;
use rand::{CryptoRng, RngExt};
use std::{fmt, str::FromStr};

type Secret = [u8; 16];

const CODE_BYTES: usize = 18;
const CHECK_BYTES: usize = 2;

/// What to tell an owner whose operators show a record with [replaced](AccountKeys::has_replaced) keys.
pub const REMOVAL_LOST: &str = "the operators have lost the removal of a device, as they may in a refounding, so it can bid and read again; \
    remove it once more. This device sends nothing until then";

/// What to tell the holder of a code to which the operators show no account. They answer both cases alike.
pub const UNKNOWN_CODE: &str = "the operators know no account with that recovery code; it has been replaced, or is for another market";

/// What an account's owner keeps on paper: ten groups of four hexadecimal digits, of which the last is a check.
#[derive(Clone)]
pub struct RecoveryCode([u8; CODE_BYTES]);

/// Why no record could be made.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AccountError {
    /// The text is no recovery code.
    #[error(
        "that is no recovery code, or it has a typing error; a code is ten groups of four digits and letters"
    )]
    BadCode,
    /// The record seals nothing for this key.
    #[error(
        "this key does not open the account. A recovery code that has been replaced opens nothing"
    )]
    NotOurs,
    /// No device has this name.
    #[error("the account has no device named {0:?}")]
    NoSuchDevice(String),
    /// The ledger would refuse the record, for this reason.
    #[error("{0}")]
    Refused(String),
}

/// What is to be different in an account's next record.
#[derive(Clone, Default)]
pub struct Amendment {
    /// Another company or carrier number takes a registrar.
    pub profile: Option<Profile>,
    /// These take a registrar.
    pub new_roles: Vec<String>,
    /// Any removal replaces the working keys.
    pub removed_devices: Vec<String>,
    /// Its name, and a key that only it has.
    pub new_device: Option<(String, PublicKey)>,
    /// The deployment whose registrar is to accept the record.
    pub apply_to: Option<String>,
    /// Takes the place of the recovery code, and replaces the working keys. Its owner must have it on paper by now.
    pub new_code: Option<RecoveryCode>,
}

impl Amendment {
    /// A device that is removed still has the old secret, and so has a code that is replaced.
    pub fn replaces_keys(&self) -> bool {
        !self.removed_devices.is_empty() || self.new_code.is_some()
    }

    /// Makes `key` one of the account's devices, or its only one.
    pub fn enrolling(
        record: &AccountRecord,
        name: String,
        key: &PublicKey,
        removes_others: bool,
    ) -> Self {
        let devices = record.devices.iter();
        let (ours, others): (Vec<_>, Vec<_>) = devices.partition(|it| it.key == key.to_bytes());
        let mut amendment = Self::default();
        // An earlier attempt may have been cut short.
        if ours.is_empty() {
            amendment.new_device = Some((name, key.clone()));
        }
        if removes_others {
            amendment.removed_devices = others.iter().map(|it| it.name.clone()).collect();
        }
        amendment
    }
}

impl Config {
    /// For a device of an account, in its first role unless another is given. `None` if the record is not
    /// open to that device.
    pub fn for_device(
        cluster: Cluster,
        deployment: String,
        record: &AccountRecord,
        device: &SecretKey,
        role: Option<&str>,
    ) -> Option<Self> {
        let keys = AccountKeys::open(record, device)?;
        let role = role.or(record.keys.first().map(|it| it.role.as_str()))?;
        Some(Self {
            former_keys: keys.former_keys(role),
            device: Some((device.clone(), record.clone())),
            ..Self::new(cluster, deployment, keys.working_key(role))
        })
    }
}

/// All the keys that an account's parties have had.
pub struct AccountKeys {
    recovery_key: KeyBytes,
    secret: Secret,
    earlier_secrets: Vec<Secret>,
    adopted: Option<SecretKey>,
}

/// Puts the start of a pad on, or takes it off.
fn masked<const BYTES: usize>(bytes: [u8; BYTES], pad: &[u8]) -> [u8; BYTES] {
    std::array::from_fn(|index| bytes[index] ^ pad[index])
}

fn pad_for_earlier_secret(recovery_key: &KeyBytes, secret: &Secret) -> [u8; 32] {
    Digest::of("pad of an earlier secret", &(recovery_key, secret)).0
}

fn pad_for_adopted_key(recovery_key: &KeyBytes, first_secret: &Secret) -> [u8; 32] {
    Digest::of("pad of an adopted key", &(recovery_key, first_secret)).0
}

fn working_key(recovery_key: &KeyBytes, secret: &Secret, role: &str) -> SecretKey {
    SecretKey::from_seed(&Digest::of("working key", &(recovery_key, secret, role)).0)
}

fn sealing_context(record: &AccountRecord) -> Digest {
    let name = (record.recovery_key, record.revision);
    let mut devices = Vec::from_iter(record.devices.iter().map(|it| (it.name.as_str(), it.key)));
    // As a device of release 8ac24a05 saw it, which must find the same pad.
    devices.extend(record.new_recovery_key.map(|key| ("", key)));
    let content = (&record.profile, devices, &record.keyring.earlier_secrets);
    Digest::of("secret of an account", &(name, content))
}

/// Nobody else can make it, not even a device. So the owner opens no record that it has not written, and never
/// seals a secret for a device that somebody has slipped in.
fn pad_for_owner(record: &AccountRecord, recovery_key: &SecretKey) -> [u8; 32] {
    let context = (sealing_context(record), record.keyring.encapsulated_key);
    Digest::of("pad of an owner", &(recovery_key.expose_seed(), context)).0
}

impl AccountKeys {
    /// With the key of one of the record's devices, or its recovery key.
    pub fn open(record: &AccountRecord, key: &SecretKey) -> Option<Self> {
        let AccountRecord {
            recovery_key,
            keyring,
            ..
        } = record;
        let public = key.public().to_bytes();
        let secret = if public == record.present_recovery_key() {
            masked(keyring.secret, &pad_for_owner(record, key))
        } else {
            let device = record.devices.iter().find(|it| it.key == public)?;
            let context = sealing_context(record);
            let pad = key_agreement::as_recipient(key, &keyring.encapsulated_key, &context)?;
            masked(device.secret, &*pad)
        };

        let mut earlier_secrets = Vec::new();
        let mut oldest = secret;
        for sealed in keyring.earlier_secrets.iter().rev() {
            oldest = masked(*sealed, &pad_for_earlier_secret(recovery_key, &oldest));
            earlier_secrets.push(oldest);
        }
        let pad = pad_for_adopted_key(recovery_key, &oldest);
        let adopted = keyring.adopted_seed.map(|seed| masked(seed, &pad));
        let keys = Self {
            recovery_key: *recovery_key,
            secret,
            earlier_secrets,
            adopted: adopted.as_ref().map(SecretKey::from_seed),
        };
        let fits = |it: &WorkingKey| keys.working_key(&it.role).public().to_bytes() == it.key;
        record.keys.iter().all(fits).then_some(keys)
    }

    /// For [`Config::key`].
    pub fn working_key(&self, role: &str) -> SecretKey {
        working_key(&self.recovery_key, &self.secret, role)
    }

    /// Whether a record has keys that these have replaced. A device that was removed knows those.
    pub fn has_replaced(&self, record: &AccountRecord) -> bool {
        record.keys.iter().any(|working| {
            let former = self.former_keys(&working.role);
            former
                .iter()
                .any(|it| it.public().to_bytes() == working.key)
        })
    }

    /// For [`Config::former_keys`].
    pub fn former_keys(&self, role: &str) -> Vec<SecretKey> {
        let secrets = self.earlier_secrets.iter();
        let derived = secrets.map(|secret| working_key(&self.recovery_key, secret, role));
        derived.chain(self.adopted.clone()).collect()
    }
}

impl RecoveryCode {
    /// For a new account, or for [`Amendment::new_code`].
    pub fn generate(random: &mut impl CryptoRng) -> Self {
        Self(random.random())
    }

    /// The account's recovery key.
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(&Digest::of("recovery key", &self.0).0)
    }

    /// The application of a new account. It takes over the party that has the bare key `adopted`, in its first role.
    pub fn open_account(
        &self,
        content: Amendment,
        adopted: Option<&SecretKey>,
        random: &mut impl CryptoRng,
    ) -> Result<Declaration, AccountError> {
        let recovery_key = self.key().public().to_bytes();
        let secret = random.random();
        let pad = pad_for_adopted_key(&recovery_key, &secret);
        let blank = AccountRecord {
            recovery_key,
            new_recovery_key: None,
            revision: 0,
            profile: Profile::default(),
            keys: Vec::new(),
            devices: Vec::new(),
            keyring: Keyring {
                adopted_seed: adopted.map(|key| masked(*key.expose_seed(), &pad)),
                ..Keyring::default()
            },
        };
        self.declare(blank, secret, content, adopted, random)
    }

    /// The record that follows `old`.
    pub fn amend(
        &self,
        old: &AccountRecord,
        amendment: Amendment,
        random: &mut impl CryptoRng,
    ) -> Result<Declaration, AccountError> {
        let keys = AccountKeys::open(old, &self.key()).ok_or(AccountError::NotOurs)?;
        let mut secret = keys.secret;
        let mut record = old.clone();
        record.revision = old.revision.saturating_add(1);
        for name in &amendment.removed_devices {
            if old.devices.iter().all(|it| it.name != *name) {
                return Err(AccountError::NoSuchDevice(name.clone()));
            }
            record.devices.retain(|it| it.name != *name);
        }
        if amendment.replaces_keys() {
            secret = random.random();
            let pad = pad_for_earlier_secret(&record.recovery_key, &secret);
            let earlier = masked(keys.secret, &pad);
            record.keyring.earlier_secrets.push(earlier);
        }
        let signer = amendment.new_code.as_ref().unwrap_or(self).clone();
        if amendment.new_code.is_some() {
            record.new_recovery_key = Some(signer.key().public().to_bytes());
        }
        signer.declare(record, secret, amendment, None, random)
    }

    fn declare(
        &self,
        mut record: AccountRecord,
        secret: Secret,
        amendment: Amendment,
        adopted: Option<&SecretKey>,
        random: &mut impl CryptoRng,
    ) -> Result<Declaration, AccountError> {
        if let Some(profile) = amendment.profile {
            if profile.carrier_number != record.profile.carrier_number {
                let read = CarrierNumber::read(&profile.carrier_number);
                read.map_err(|flaw| AccountError::Refused(flaw.to_string()))?;
            }
            record.profile = profile;
        }
        if let Some((name, key)) = amendment.new_device {
            record.devices.push(Device {
                name,
                key: key.to_bytes(),
                secret: Sealed::default(),
            });
        }
        let mut signers = vec![self.key()];
        let roles = std::mem::take(&mut record.keys).into_iter();
        for role in roles.map(|it| it.role).chain(amendment.new_roles) {
            let signer = working_key(&record.recovery_key, &secret, &role);
            let key = signer.public().to_bytes();
            record.keys.push(WorkingKey { role, key });
            signers.push(signer);
        }
        let refused = |reason: &str| AccountError::Refused(reason.into());
        record.check().map_err(refused)?;
        seal_for_devices(&mut record, secret, &random.random())
            .ok_or_else(|| refused("a device has an unusable key"))?;
        record.keyring.secret = masked(secret, &pad_for_owner(&record, &self.key()));
        let application = amendment.apply_to.map(|deployment| Application {
            deployment,
            adopts: adopted.map(|key| key.public().to_bytes()),
        });
        let signers = signers.iter().chain(adopted);
        Ok(Declaration::new(record, application, signers))
    }

    fn digits(&self) -> String {
        let check = Digest::of("check of a recovery code", &self.0).0;
        hex::encode(self.0) + &hex::encode(&check[..CHECK_BYTES])
    }
}

/// The coins must be fresh, or a removed device could take its old pad off the new secret.
fn seal_for_devices(record: &mut AccountRecord, secret: Secret, coins: &[u8; 32]) -> Option<()> {
    let sender = [key_agreement::Sender::new(coins)];
    let context = sealing_context(record);
    let sealed_for = |key: &KeyBytes| {
        let key = PublicKey::from_bytes(key).ok()?;
        let pad = key_agreement::as_senders(&sender, &key, &context)?.pop()?;
        Some(masked(secret, &*pad))
    };
    record.keyring.encapsulated_key = key_agreement::encapsulated_key(coins);
    for device in &mut record.devices {
        device.secret = sealed_for(&device.key)?;
    }
    Some(())
}

impl fmt::Display for RecoveryCode {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let digits = self.digits();
        let groups = (0..digits.len()).step_by(4).map(|at| &digits[at..at + 4]);
        out.write_str(&Vec::from_iter(groups).join("-"))
    }
}

impl FromStr for RecoveryCode {
    type Err = AccountError;

    /// Case, spaces and any kind of dash make no difference.
    fn from_str(text: &str) -> Result<Self, AccountError> {
        let typed = String::from_iter(text.chars().filter(|it| it.is_alphanumeric()));
        let mut code = Self([0; CODE_BYTES]);
        let digits = typed.get(..2 * CODE_BYTES).unwrap_or_default();
        hex::decode_to_slice(digits, &mut code.0).map_err(|_| AccountError::BadCode)?;
        if !code.digits().eq_ignore_ascii_case(&typed) {
            return Err(AccountError::BadCode);
        }
        Ok(code)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    fn device(number: u8) -> SecretKey {
        SecretKey::from_seed(&[number; 32])
    }

    fn swapping(removed: &[u8], added: u8) -> Amendment {
        Amendment {
            removed_devices: removed.iter().map(u8::to_string).collect(),
            new_device: Some((added.to_string(), device(added).public().clone())),
            ..Amendment::default()
        }
    }

    fn acme() -> Amendment {
        Amendment {
            profile: Some(Profile {
                company: "Acme".into(),
                ..Profile::default()
            }),
            new_roles: vec!["carrier".into()],
            ..swapping(&[], 0)
        }
    }

    #[test]
    fn a_new_device_gets_every_earlier_key_and_a_removed_one_no_later_key() {
        let random = &mut rand::rng();
        let code = RecoveryCode::generate(random);
        let bare = device(9);
        let first = code.open_account(acme(), Some(&bare), random).unwrap();
        let mut amend = |old: &Declaration, it| code.amend(&old.record, it, random).unwrap();
        let second = amend(&first, swapping(&[], 1));
        let third = amend(&second, swapping(&[0], 2));
        // The operators show an old record, which still has device 0.
        let stale = amend(&second, swapping(&[1], 3));
        let fourth = amend(&third, swapping(&[1], 3));
        let key_of = |it: &Declaration| it.record.keys[0].key;
        assert_eq!(key_of(&first), key_of(&second));
        assert!(AccountKeys::open(&third.record, &device(0)).is_none());
        assert!(![&third, &fourth].map(key_of).contains(&key_of(&stale)));

        let mut forged = fourth.record.clone();
        forged.devices.push(first.record.devices[0].clone());
        assert!(AccountKeys::open(&forged, &code.key()).is_none());

        let keys = AccountKeys::open(&fourth.record, &device(3)).unwrap();
        let former = keys.former_keys("carrier");
        assert_eq!(
            Vec::from_iter(former.iter().map(|it| it.public().to_bytes())),
            [key_of(&third), key_of(&first), bare.public().to_bytes()]
        );
    }

    /// A code on paper must open its account under every later release.
    #[test]
    fn the_derivations_are_pinned() {
        let random = &mut bulkhead_host::Rng::seed_from_u64(1);
        let code = RecoveryCode([1; CODE_BYTES]);
        let first = code.open_account(acme(), Some(&device(9)), random).unwrap();
        let second = code
            .amend(&first.record, swapping(&[0], 1), random)
            .unwrap();
        assert_eq!(
            format!(
                "{} {:.16}",
                &code.to_string()[45..],
                second.digest().to_string()
            ),
            "89be 474c5067ad2ae2d5"
        );
    }

    #[test]
    fn a_code_is_read_as_people_copy_it_and_a_slip_is_noticed() {
        let code = RecoveryCode([0xab; CODE_BYTES]);
        let text = code.to_string();
        for copy in [
            text.to_uppercase(),
            text.replace('-', " "),
            format!("\u{feff}{}\r\n", text.replace('-', "–")),
        ] {
            assert_eq!(copy.parse::<RecoveryCode>().unwrap().0, code.0);
        }
        for slip in [
            text.replacen("ab", "ba", 1),
            text[5..].into(),
            "é".repeat(40),
        ] {
            assert!(slip.parse::<RecoveryCode>().is_err());
        }
    }

    #[test]
    fn a_device_that_takes_a_new_recovery_key_for_a_device_still_opens_its_record() {
        let random = &mut rand::rng();
        let [code, new_code] = [(); 2].map(|()| RecoveryCode::generate(random));
        let device = SecretKey::generate(random);
        let content = Amendment {
            profile: Some(Profile {
                company: "Acme".into(),
                ..Profile::default()
            }),
            new_roles: vec!["carrier".into()],
            new_device: Some(("phone".into(), device.public().clone())),
            ..Amendment::default()
        };
        let first = code.open_account(content, None, random).unwrap().record;
        let renewal = Amendment {
            new_code: Some(new_code),
            ..Amendment::default()
        };
        let mut record = code.amend(&first, renewal, random).unwrap().record;
        assert!(AccountKeys::open(&record, &code.key()).is_none());
        record.devices.push(Device {
            name: String::new(),
            key: record.new_recovery_key.take().unwrap(),
            secret: Sealed::default(),
        });
        assert!(AccountKeys::open(&record, &device).is_some());
    }
}
