//! The calendars that wait to share a write with each bidder's results. `subscription` holds and releases them.

use super::accounts::Accounts;
use crate::account::Account;
use bulkhead_primitives::{DeploymentId, Party};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};

/// Whoever sends one of them holds the lock meanwhile, so that it cannot overtake a newer calendar.
#[derive(Default)]
pub struct HeldCalendars(RwLock<BTreeMap<DeploymentId, HeldCalendar>>);

struct HeldCalendar {
    frame: Bytes,
    told: Mutex<BTreeSet<Party>>,
}

impl HeldCalendars {
    pub fn hold(&self, deployment: DeploymentId, frame: Bytes) {
        let told = Mutex::default();
        self.0
            .write()
            .insert(deployment, HeldCalendar { frame, told });
    }

    /// Sends the held calendar to all who have not had it and `want` it.
    pub fn release(
        &self,
        deployment: DeploymentId,
        accounts: &Accounts,
        want: impl Fn(&Account) -> bool,
    ) {
        let mut calendars = self.0.write();
        let Some(held) = calendars.remove(&deployment) else {
            return;
        };
        let told = held.told.into_inner();
        for account in accounts.lock().values() {
            if account.deployment == deployment && !told.contains(&account.party) && want(account) {
                account.relay(&held.frame);
            }
        }
    }

    /// Sends a reply, after the held calendar if the party has not had that.
    pub fn send_with(&self, account: &Account, reply: Bytes) {
        let held = self.0.read();
        if let Some(held) = held.get(&account.deployment)
            && held.is_news_to(account.party)
        {
            account.relay_now(&[held.frame.clone(), reply]);
        } else {
            account.relay_now(&[reply]);
        }
    }
}

impl HeldCalendar {
    /// True only once for each party.
    fn is_news_to(&self, party: Party) -> bool {
        self.told.lock().insert(party)
    }
}
