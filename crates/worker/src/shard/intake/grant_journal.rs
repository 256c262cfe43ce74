//! Keeping each party's [highest grants](HighestGrants) on disk.
//!
//! A grant may be all that shows a bidder's process that another has taken higher versions. So none is
//! told of before it is synced. What an old or empty disk lacks comes back by `grant_recovery`.

use crate::{account::Account, error::Error, shard::mirror::owner::Mirroring};
use bulkhead_host::{Condition, DiskError, Host, Journal, Latest};
use bulkhead_primitives::{DeploymentId, Instant, OperatorId, Party, Window, codec};
use bulkhead_protocol::{
    appeal::Answer,
    bidder::Reply,
    versions::{HighestGrants, Reservation, Reserved},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, OnceLock},
};
use tokio::sync::{Notify, mpsc, oneshot};

/// The journal is written anew once it has this many records for each grant, and [`SPARE_RECORDS`].
const RECORDS_A_GRANT: usize = 4;
const SPARE_RECORDS: usize = 256;

/// Answers to appeals, by who asked. A later one replaces an earlier.
type AppealAnswers = BTreeMap<(OperatorId, Window, Party), Answer>;

/// The grants that a worker knows of in one shard, on their way to its disk or on it.
#[derive(Default)]
pub struct KnownGrants {
    all: Mutex<HighestGrants>,
    next: Mutex<Batch>,
    /// To the task that syncs.
    waiters: OnceLock<mpsc::UnboundedSender<oneshot::Sender<()>>>,
    has_more: Notify,
    synced_answers: Latest<AppealAnswers>,
    /// Of the sync that is under way.
    pub sync_began: Mutex<Option<Instant>>,
}

/// What one sync is for, and what waits for it.
#[derive(Default)]
struct Batch {
    grants: HighestGrants,
    /// To `Reserve`. A party's later one replaces its earlier.
    answers: BTreeMap<Party, (Arc<Account>, Box<Reserved>)>,
    appeal_answers: AppealAnswers,
    closes_journal: bool,
}

impl KnownGrants {
    /// Takes up what the journal has, and gives the task that writes to it. This is done once.
    pub fn keep_in(
        self: Arc<Self>,
        journal: GrantJournal,
        mirroring: Mirroring,
    ) -> impl Future<Output = Result<(), Error>> {
        *self.all.lock() = journal.saved.clone();
        let (sender, waiters) = mpsc::unbounded_channel();
        self.waiters.set(sender).ok();
        self.keep_syncing(journal, mirroring, waiters)
    }

    pub fn read<R>(&self, read: impl FnOnce(&HighestGrants) -> R) -> R {
        read(&self.all.lock())
    }

    pub fn add(&self, party: Party, grant: &Reservation) {
        let mut all = self.all.lock();
        if all.add(party, grant) {
            self.next.lock().grants.add(party, grant);
        }
    }

    pub fn answer_when_synced(&self, account: Arc<Account>, answer: Box<Reserved>) {
        let party = account.party;
        if let Some(granted) = &answer.granted {
            self.add(party, granted);
        }
        self.next.lock().answers.insert(party, (account, answer));
        self.has_more.notify_one();
    }

    /// The answer joins the next sync, so its grant must have been added.
    pub fn answer_appeal_when_synced(&self, to: (OperatorId, Window, Party), answer: Answer) {
        self.next.lock().appeal_answers.insert(to, answer);
        self.has_more.notify_one();
    }

    /// Waits for answers to appeals that may be sent.
    pub async fn take_synced_answers(&self) -> AppealAnswers {
        let synced = &self.synced_answers;
        synced.until(|answers| !answers.is_empty()).await;
        synced.update(mem::take)
    }

    /// Gives the journal's descriptor back after the next sync. Another grant opens it again.
    pub fn close_journal(&self) {
        self.next.lock().closes_journal = true;
        self.has_more.notify_one();
    }

    /// Waits until all that has been added is durable. `None` if the shard is no longer served here.
    pub async fn sync(&self) -> Option<()> {
        let (waiter, synced) = oneshot::channel();
        self.waiters.get()?.send(waiter).ok()?;
        self.has_more.notify_one();
        synced.await.ok()
    }

    async fn keep_syncing(
        self: Arc<Self>,
        mut journal: GrantJournal,
        mirroring: Mirroring,
        mut waiters: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
    ) -> Result<(), Error> {
        loop {
            self.has_more.notified().await;
            // These are taken first, so that the batch has all that they wait for.
            let waiting: Vec<_> = std::iter::from_fn(|| waiters.try_recv().ok()).collect();
            let batch = mem::take(&mut *self.next.lock());
            *self.sync_began.lock() = Some(journal.host.now());
            mirroring.add_grants(&batch.grants);
            let confirmed = mirroring.confirm();
            journal.save(&batch.grants).await?;
            confirmed.await;
            *self.sync_began.lock() = None;
            if batch.closes_journal {
                journal.journal = None;
            }
            for (account, answer) in batch.answers.into_values() {
                account.tell(&Reply::Reserved(answer));
            }
            self.synced_answers
                .update(|answers| answers.extend(batch.appeal_answers));
            for waiter in waiting {
                waiter.send(()).ok();
            }
        }
    }
}

/// The deployment and the index of the shard whose grants a journal has.
pub fn grants_named(journal: &str) -> Option<(DeploymentId, u16)> {
    let mut parts = journal.strip_prefix("grants-d")?.split('-');
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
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
    saved: HighestGrants,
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
            if host.check_journal(name).await? != Condition::Absent {
                records.extend(host.open_journal(name).await?.1);
            }
        }
        let mut saved = HighestGrants::default();
        for record in &records {
            if let Ok((party, grant)) = codec::decode(record) {
                saved.add(party, &grant);
            }
        }
        Ok(Self {
            host: host.clone(),
            names,
            journal: None,
            records: records.len(),
            saved,
        })
    }

    pub fn saved(&self) -> &HighestGrants {
        &self.saved
    }

    async fn save(&mut self, grants: &HighestGrants) -> Result<(), DiskError> {
        for (party, grant) in grants.iter() {
            self.saved.add(party, grant);
            self.records += 1;
        }
        if self.records <= RECORDS_A_GRANT * self.saved.count() + SPARE_RECORDS {
            return self.append(grants).await;
        }
        self.journal = None;
        self.names.swap(0, 1);
        self.append(&self.saved.clone()).await?;
        self.records = self.saved.count();
        self.host.destroy_journal(&self.names[1]).await
    }

    async fn append(&mut self, grants: &HighestGrants) -> Result<(), DiskError> {
        if grants.count() == 0 {
            return Ok(());
        }
        let journal = match &mut self.journal {
            Some(journal) => journal,
            closed => closed.insert(self.host.open_journal(&self.names[0]).await?.0),
        };
        for grant in grants.iter() {
            journal.append(codec::encode(&grant));
        }
        journal.sync().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Digest, SecretKey};
    use bulkhead_simulator::Simulation;

    /// Each is a party, the mark of its process, and a number.
    fn grants(list: &[(Party, u8, u64)]) -> HighestGrants {
        let signature = SecretKey::from_seed(&[0; 32]).sign(&Digest::ZERO);
        let mut grants = HighestGrants::default();
        for (party, mark, number) in list {
            let encoded = codec::encode(&(number, [*mark; 16], None::<()>, &signature));
            grants.add(*party, &codec::decode(&encoded).unwrap());
        }
        grants
    }

    #[test]
    fn it_keeps_each_partys_highest_grants_through_crashes_and_stays_short() {
        Simulation::new(0).run(|world| async move {
            let machine = world.machine("worker");
            let [idle, busy] = [0, 1].map(|number| Party { role: 0, number });
            let mut journal = GrantJournal::open(&machine.boot(), 0, 0).await.unwrap();
            let first = [(idle, 0, 1), (busy, 1, 0)];
            journal.save(&grants(&first)).await.unwrap();
            for number in 1..=1_200 {
                let latest = (busy, 0, number);
                journal.save(&grants(&[latest])).await.unwrap();
                if number % 100 == 0 {
                    journal = GrantJournal::open(&machine.boot(), 0, 0).await.unwrap();
                    assert_eq!(journal.saved, grants(&[first[0], first[1], latest]));
                    assert!(journal.records <= 2 * SPARE_RECORDS, "{}", journal.records);
                }
            }
        });
    }
}
