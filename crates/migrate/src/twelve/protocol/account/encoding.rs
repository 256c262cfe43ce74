//! A record's bytes.

use super::{AccountRecord, Device, KeyBytes, Keyring, Profile, Sealed, WorkingKey};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct EncodedRecord {
    pub recovery_key: KeyBytes,
    pub revision: u32,
    pub profile: Profile,
    pub keys: Vec<WorkingKey>,
    pub devices: Vec<Device>,
    pub keyring: Keyring,
}

fn nameless(key: KeyBytes) -> Device {
    Device {
        name: String::new(),
        key,
        secret: Sealed::default(),
    }
}

impl From<AccountRecord> for EncodedRecord {
    fn from(mut record: AccountRecord) -> Self {
        record.devices.extend(record.new_recovery_key.map(nameless));
        Self {
            recovery_key: record.recovery_key,
            revision: record.revision,
            profile: record.profile,
            keys: record.keys,
            devices: record.devices,
            keyring: record.keyring,
        }
    }
}

impl From<EncodedRecord> for AccountRecord {
    fn from(mut record: EncodedRecord) -> Self {
        let last = record.devices.pop_if(|it| *it == nameless(it.key));
        Self {
            recovery_key: record.recovery_key,
            new_recovery_key: last.map(|it| it.key),
            revision: record.revision,
            profile: record.profile,
            keys: record.keys,
            devices: record.devices,
            keyring: record.keyring,
        }
    }
}
