//! The accounts of all parties that this worker has heard from.

use crate::{account::Account, process::Process};
use bulkhead_primitives::{DeploymentId, Party};
use parking_lot::{Mutex, MutexGuard};
use std::{collections::BTreeMap, sync::Arc};

type ByParty = BTreeMap<(DeploymentId, Party), Arc<Account>>;

pub struct Accounts {
    process: Arc<Process>,
    all: Mutex<ByParty>,
}

impl Accounts {
    pub fn new(process: Arc<Process>) -> Self {
        Self {
            process,
            all: Mutex::default(),
        }
    }

    /// Only for a party that has been admitted or an auditor, which bounds their number.
    pub fn get(&self, deployment: DeploymentId, party: Party) -> Arc<Account> {
        let open = || {
            let host = self.process.host.clone();
            let common_room = self.process.budgets.unchecked_sheets.clone();
            Arc::new(Account::new(host, deployment, party, common_room))
        };
        self.lock()
            .entry((deployment, party))
            .or_insert_with(open)
            .clone()
    }

    pub fn lock(&self) -> MutexGuard<'_, ByParty> {
        self.all.lock()
    }
}
