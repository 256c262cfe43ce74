//! A record's bytes.
//!
//! Stored records must keep their signatures. So a new recovery key
//! has no field of its own. It is written as a last device with no name, which no ledger has ever taken.

use super::{AccountRecord, Device, KeyBytes, Keyring, Profile, Sealed, WorkingKey};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedRecord {
    recovery_key: KeyBytes,
    revision: u32,
    profile: Profile,
    keys: Vec<WorkingKey>,
    devices: Vec<Device>,
    keyring: Keyring,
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
