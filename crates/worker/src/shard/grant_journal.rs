//! Keeping each party's last [grant](bulkhead_protocol::versions) on disk.
//!
//! A grant may be all that shows a bidder's process that another has taken higher versions. So none is
//! told of before it is synced. The party has signed it, and nothing rests on its being the latest: an
//! old or damaged disk only shows less.

use crate::{Error, gateway::Account};
use bulkhead_host::{Condition, DiskError, Host, Journal};
use bulkhead_primitives::{DeploymentId, Party, codec};
use bulkhead_protocol::{
    bidder::Reply,
    versions::{Reservation, Reserved},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, mem, sync::Arc};
use tokio::sync::Notify;

/// The journal is written anew once it has this many records for each party, and [`SPARE_RECORDS`].
const RECORDS_A_PARTY: usize = 4;
const SPARE_RECORDS: usize = 256;

/// The answers to `Reserve` that wait for the disk. A party's later one replaces its earlier.
#[derive(Default)]
pub struct Answers {
    waiting: Mutex<BTreeMap<Party, Answer>>,
    has_more: Notify,
}

type Answer = (Arc<Account>, Box<Reserved>);

impl Answers {
    pub fn push(&self, account: Arc<Account>, answer: Box<Reserved>) {
        self.waiting.lock().insert(account.party, (account, answer));
        self.has_more.notify_one();
    }

    pub async fn send_when_synced(self: Arc<Self>, mut journal: GrantJournal) -> Result<(), Error> {
        loop {
            self.has_more.notified().await;
            let waiting = mem::take(&mut *self.waiting.lock());
            let mut grants = Vec::new();
            for (party, (_, answer)) in &waiting {
                grants.extend(answer.granted.clone().map(|granted| (*party, granted)));
            }
            journal.save(grants).await?;
            for (account, answer) in waiting.into_values() {
                account.tell(&Reply::Reserved(answer));
            }
        }
    }
}

/// It moves between two names, so that one has every grant while the other is written anew.
pub struct GrantJournal {
    host: Host,
    /// The first is in use.
    names: [String; 2],
    /// Opened for the first grant.
    journal: Option<Journal>,
    /// Under both names.
    records: usize,
    saved: BTreeMap<Party, Reservation>,
}

impl GrantJournal {
    pub async fn open(
        host: &Host,
        deployment: DeploymentId,
        index: u16,
    ) -> Result<Self, DiskError> {
        let names = ["a", "b"].map(|half| format!("grants-d{deployment}-{index}-{half}"));
        let mut records = Vec::new();
        for name in &names {
            match host.check_journal(name).await? {
                Condition::Absent => continue,
                Condition::Whole => {}
                Condition::Damaged => host.salvage_journal(name).await?,
            }
            records.extend(host.open_journal(name).await?.1);
        }
        let mut grants: Vec<(Party, Reservation)> = records
            .iter()
            .filter_map(|record| codec::decode(record).ok())
            .collect();
        grants.sort_by_key(|(_, granted)| granted.floor());
        let mut saved = BTreeMap::new();
        saved.extend(grants);
        Ok(Self {
            host: host.clone(),
            names,
            journal: None,
            records: records.len(),
            saved,
        })
    }

    pub fn saved(&self) -> &BTreeMap<Party, Reservation> {
        &self.saved
    }

    async fn save(&mut self, mut grants: Vec<(Party, Reservation)>) -> Result<(), DiskError> {
        grants.retain(|(party, granted)| self.saved.get(party) != Some(granted));
        if grants.is_empty() {
            return Ok(());
        }
        self.saved.extend(grants.iter().cloned());
        self.records += grants.len();
        if self.records <= RECORDS_A_PARTY * self.saved.len() + SPARE_RECORDS {
            return self.append(grants).await;
        }
        self.journal = None;
        self.names.swap(0, 1);
        self.append(Vec::from_iter(self.saved.clone())).await?;
        self.records = self.saved.len();
        self.host.destroy_journal(&self.names[1]).await
    }

    async fn append(&mut self, grants: Vec<(Party, Reservation)>) -> Result<(), DiskError> {
        let journal = match &mut self.journal {
            Some(journal) => journal,
            closed => closed.insert(self.host.open_journal(&self.names[0]).await?.0),
        };
        for grant in &grants {
            journal.append(codec::encode(grant));
        }
        journal.sync().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Digest, SecretKey};
    use bulkhead_simulator::Simulation;

    fn grant(number: u64) -> Reservation {
        let signature = SecretKey::from_seed(&[0; 32]).sign(&Digest::ZERO);
        codec::decode(&codec::encode(&(number, [0_u8; 16], signature))).unwrap()
    }

    #[test]
    fn it_keeps_each_partys_last_grant_through_crashes_and_stays_short() {
        Simulation::new(0).run(|world| async move {
            let machine = world.machine("worker");
            let [idle, busy] = [0, 1].map(|number| Party { role: 0, number });
            let mut journal = GrantJournal::open(&machine.boot(), 0, 0).await.unwrap();
            journal.save(vec![(idle, grant(1))]).await.unwrap();
            for number in 1..=1_200 {
                journal.save(vec![(busy, grant(number))]).await.unwrap();
                if number % 100 == 0 {
                    journal = GrantJournal::open(&machine.boot(), 0, 0).await.unwrap();
                    let expected = [(idle, grant(1)), (busy, grant(number))];
                    assert_eq!(*journal.saved(), expected.into());
                    assert!(journal.records <= 2 * SPARE_RECORDS, "{}", journal.records);
                }
            }
        });
    }
}
