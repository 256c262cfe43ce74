//! The cluster's accounts, and the ways to find one.
//!
//! There may be half a million. So copies share all that a change leaves alone, and records stay encoded.

use super::labels::{self, Label};
use crate::account::{AccountRecord, KeyBytes};
use bulkhead_primitives::{DeploymentId, codec};
use bytes::Bytes;
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync, VectorSync};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::{Bound, RangeInclusive};

/// Its account keeps it, and so does its party.
const REPLACED_KEY_BYTES: usize = 80;

/// An account's place among all, by age.
type Place = u32;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(in crate::ledger) struct Accounts {
    all: VectorSync<Account>,
    by_key: RedBlackTreeSetSync<(KeyBytes, KeyUse, Place)>,
    by_stamp: RedBlackTreeMapSync<u64, Place>,
    by_label: RedBlackTreeSetSync<(Label, Place)>,
    key_changes: u64,
    weight_bytes: u64,
}

/// A device does not sign for its key, so any number of accounts may name that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum KeyUse {
    Recovery,
    Working,
    Replaced,
    Device,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Account {
    record: Bytes,
    replaced_keys: Vec<KeyBytes>,
    /// The deployment whose registrar has vouched for the company.
    pub home: DeploymentId,
    /// A token bucket, kept as the count of agreed rounds at which it will be full again.
    pub rested_at: u64,
    /// The number of its last change in the directory.
    stamp: u64,
}

impl Account {
    /// `None` only in a snapshot that no log leads to.
    pub fn record(&self) -> Option<AccountRecord> {
        codec::decode(&self.record).ok()
    }

    pub fn set_record(&mut self, record: &AccountRecord, replaced_keys: &[KeyBytes]) {
        // An encoder's buffer has room to spare.
        self.record = Bytes::copy_from_slice(&codec::encode(record));
        self.replaced_keys.extend(replaced_keys);
    }

    /// About what it adds to a snapshot.
    pub fn weight_bytes(&self) -> u64 {
        (self.record.len() + self.replaced_keys.len() * REPLACED_KEY_BYTES) as u64
    }

    /// What it is found by.
    fn keys_and_labels(&self) -> (Vec<(KeyBytes, KeyUse)>, Vec<Label>) {
        let mut own_labels = Vec::new();
        let mut keys = Vec::from_iter(self.replaced_keys.iter().map(|it| (*it, KeyUse::Replaced)));
        if let Some(record) = self.record() {
            keys.push((record.recovery_key, KeyUse::Recovery));
            keys.extend(record.new_recovery_key.map(|it| (it, KeyUse::Recovery)));
            keys.extend(record.keys.iter().map(|it| (it.key, KeyUse::Working)));
            keys.extend(record.devices.iter().map(|it| (it.key, KeyUse::Device)));
            own_labels.extend(labels::of(&record.profile));
        }
        (keys, own_labels)
    }
}

impl Accounts {
    fn place_of(&self, key: &KeyBytes, used_as: KeyUse) -> Option<Place> {
        let places = (*key, used_as, Place::MIN)..=(*key, used_as, Place::MAX);
        self.by_key.range(places).next().map(|(_, _, place)| *place)
    }

    pub(super) fn with_key(&self, key: &KeyBytes, used_as: KeyUse) -> Option<&Account> {
        self.all.get(self.place_of(key, used_as)? as usize)
    }

    /// In the order of their labels.
    pub(super) fn labelled(
        &self,
        labels: RangeInclusive<Label>,
    ) -> impl Iterator<Item = AccountRecord> + use<'_> {
        let (first, last) = labels.into_inner();
        let found = self
            .by_label
            .range((first, Place::MIN)..=(last, Place::MAX));
        found.filter_map(|(_, place)| self.all[*place as usize].record())
    }

    pub(super) fn weight_bytes(&self) -> u64 {
        self.weight_bytes
    }

    /// It only rises.
    pub(super) fn key_changes(&self) -> u64 {
        self.key_changes
    }

    /// Each with its stamp, in the order of their last changes.
    pub(super) fn changed_after(&self, stamp: u64) -> impl Iterator<Item = (u64, &Account)> {
        let later = self
            .by_stamp
            .range((Bound::Excluded(stamp), Bound::Unbounded));
        later.map(|(stamp, place)| (*stamp, &self.all[*place as usize]))
    }

    /// Adds the account with this recovery key, or changes it.
    pub(super) fn put(&mut self, recovery_key: &KeyBytes, account: Account) {
        self.put_at(self.place_of(recovery_key, KeyUse::Recovery), account);
    }

    /// Has readers of the directory fetch the account with this working key anew, if there is one.
    pub(super) fn touch(&mut self, key: &KeyBytes) {
        if let Some(place) = self.place_of(key, KeyUse::Working) {
            self.put_at(Some(place), self.all[place as usize].clone());
        }
    }

    fn put_at(&mut self, place: Option<Place>, mut account: Account) {
        let last_stamp = self.by_stamp.last().map_or(0, |(stamp, _)| *stamp);
        account.stamp = last_stamp.saturating_add(1);
        let Some(place) = place else {
            return self.push(account);
        };
        let old = &self.all[place as usize];
        let (keys, labels) = old.keys_and_labels();
        for label in labels {
            self.by_label.remove_mut(&(label, place));
        }
        for (key, used_as) in keys {
            self.by_key.remove_mut(&(key, used_as, place));
        }
        self.by_stamp.remove_mut(&old.stamp);
        self.weight_bytes -= old.weight_bytes();
        self.key_changes -= old.replaced_keys.len() as u64;
        self.index(place, &account);
        self.all.set_mut(place as usize, account);
    }

    fn push(&mut self, account: Account) {
        self.index(self.all.len() as Place, &account);
        self.all.push_back_mut(account);
    }

    fn index(&mut self, place: Place, account: &Account) {
        let (keys, labels) = account.keys_and_labels();
        for label in labels {
            self.by_label.insert_mut((label, place));
        }
        for (key, used_as) in keys {
            self.by_key.insert_mut((key, used_as, place));
        }
        self.by_stamp.insert_mut(account.stamp, place);
        self.weight_bytes += account.weight_bytes();
        self.key_changes += account.replaced_keys.len() as u64;
    }
}

// The rest follows from the accounts.
impl Serialize for Accounts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(&self.all)
    }
}

impl<'de> Deserialize<'de> for Accounts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut accounts = Self::default();
        for account in Vec::deserialize(deserializer)? {
            accounts.push(account);
        }
        Ok(accounts)
    }
}
