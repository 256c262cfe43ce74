//! The sheets that have been read and not yet taken, and the order in which they will be.
//!
//! Each party's sheets keep their order, and the parties take turns, so one with a long queue delays
//! only itself. A party that has not had a turn lately goes ahead of all that have. The order follows
//! from the arrivals alone, so it is about the same at every operator, and they sight the same sheets.
//!
//! A party that sends faster than that runs out of [room](crate::account::Room).

use crate::{
    account::{Account, Room},
    door::Submission,
};
use bulkhead_primitives::{Instant, Party, Signature};
use bulkhead_protocol::sheet::Sheet;
use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::Arc,
    time::Duration,
    vec,
};

const BATCH_BYTES: u64 = 1 << 20;
const TURN_SHEETS: usize = 8;
const TURN_BYTES: u64 = 16 << 10;
/// A party that has had no turn for so long goes first.
const RESTED_AFTER: Duration = Duration::from_secs(1);
const CROWD_PARTIES: usize = 64;
const CROWDED_AFTER: Duration = Duration::from_millis(20);

type Signatures = HashSet<(Party, Signature)>;

#[derive(Default)]
pub struct Backlog {
    /// Also of those with no sheet waiting, who may be owed a reply.
    queues: HashMap<Party, Queue>,
    /// Each party that has sheets waiting is in one of these, in the order of their turns.
    rested: VecDeque<Party>,
    others: VecDeque<Party>,
    /// Of the sheets that wait.
    signatures: Signatures,
}

struct Queue {
    account: Arc<Account>,
    waiting: VecDeque<Waiting>,
    last_turn: Instant,
}

struct Waiting {
    sheets: vec::IntoIter<Sheet>,
    read_at: Instant,
    since: Instant,
    _room: Room,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.rested.is_empty() && self.others.is_empty()
    }

    /// Whether sheets come faster than they are taken, and have not merely come together.
    pub fn is_overdue(&self, now: Instant, patience: Duration) -> bool {
        let next = [self.rested.front(), self.others.front()];
        let mut next =
            (next.into_iter().flatten()).filter_map(|it| self.queues[it].waiting.front());
        next.any(|waiting| now.since(waiting.since) >= patience)
    }

    /// Whether that is so for many parties, and not for a few that flood.
    pub fn is_crowded(&self, now: Instant) -> bool {
        self.others.len() >= CROWD_PARTIES && self.is_overdue(now, CROWDED_AFTER)
    }

    pub fn account(&self, party: Party) -> Option<&Account> {
        Some(&self.queues.get(&party)?.account)
    }

    /// For a party that may be owed a reply.
    pub fn remember(&mut self, account: Arc<Account>) {
        self.queue(account);
    }

    fn queue(&mut self, account: Arc<Account>) -> &mut Queue {
        self.queues.entry(account.party).or_insert_with(|| Queue {
            account,
            waiting: VecDeque::new(),
            last_turn: Instant::LONG_AGO,
        })
    }

    pub fn add(&mut self, mut submission: Submission, now: Instant) {
        let party = submission.account.party;
        // The answer to the one that waits serves for its copies too.
        submission
            .sheets
            .retain(|sheet| self.signatures.insert((party, sheet.signature)));
        let queue = self.queue(submission.account);
        if submission.sheets.is_empty() {
            return;
        }
        queue.waiting.push_back(Waiting {
            sheets: submission.sheets.into_iter(),
            read_at: submission.read_at,
            since: now,
            _room: submission.room,
        });
        let has_place = queue.waiting.len() > 1;
        let is_rested = now.since(queue.last_turn) >= RESTED_AFTER;
        if has_place {
            return;
        }
        if is_rested {
            self.rested.push_back(party);
        } else {
            self.others.push_back(party);
        }
    }

    /// Drops the sheets of the parties that have overdrawn their allowances, which no quota comes near.
    pub fn drop_floods(&mut self) {
        let mut is_kept = |party: &Party| {
            let Some(queue) = self.queues.get_mut(party) else {
                return false;
            };
            if !queue.account.debt().is_zero() {
                for sheet in queue.waiting.drain(..).flat_map(|it| it.sheets) {
                    self.signatures.remove(&(*party, sheet.signature));
                }
            }
            !queue.waiting.is_empty()
        };
        self.rested.retain(&mut is_kept);
        self.others.retain(is_kept);
    }

    /// Each sheet comes with when it was read.
    pub fn next_batch(&mut self, sheets_max: usize, now: Instant) -> Vec<(Sheet, Instant)> {
        let mut batch = Vec::new();
        let mut weight_bytes = 0;
        while batch.len() < sheets_max
            && weight_bytes < BATCH_BYTES
            && let Some(party) = self.rested.pop_front().or_else(|| self.others.pop_front())
            && let Some(queue) = self.queues.get_mut(&party)
        {
            weight_bytes += queue.take_turn(&mut batch, &mut self.signatures);
            queue.last_turn = now;
            if queue.waiting.is_empty() {
                // Memory that has just been freed is in the cache, as this would not be at its next sheet.
                queue.waiting = VecDeque::new();
            } else {
                self.others.push_back(party);
            }
        }
        batch
    }
}

impl Queue {
    /// Gives the weight of what it has added.
    fn take_turn(&mut self, batch: &mut Vec<(Sheet, Instant)>, signatures: &mut Signatures) -> u64 {
        let end = batch.len() + TURN_SHEETS;
        let mut weight_bytes = 0;
        while batch.len() < end
            && weight_bytes < TURN_BYTES
            && let Some(first) = self.waiting.front_mut()
        {
            if let Some(sheet) = first.sheets.next() {
                weight_bytes += sheet.weight_bytes();
                signatures.remove(&(self.account.party, sheet.signature));
                batch.push((sheet, first.read_at));
            }
            self.waiting.pop_front_if(|it| it.sheets.len() == 0);
        }
        weight_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::Window;
    use bulkhead_protocol::fixtures;
    use bulkhead_simulator::Simulation;
    use tokio::sync::Semaphore;

    #[test]
    fn a_copy_of_a_sheet_is_dropped_only_while_that_waits() {
        Simulation::new(0).run(async |world| {
            let host = world.machine("worker").boot();
            let party = Party { role: 0, number: 0 };
            let room = Arc::new(Semaphore::new(100));
            let account = Arc::new(Account::new(host.clone(), 0, party, room));
            let ledger = fixtures::ledger(1);
            let header = |version| fixtures::header(Window::first(0).shard(0), party, version);
            let sheets = [1, 2].map(|version| fixtures::sheet(&ledger, header(version)));
            let first = |count: usize| Submission {
                account: account.clone(),
                sheets: sheets[..count].to_vec(),
                read_at: host.now(),
                room: account.try_room(1).unwrap(),
            };
            let mut backlog = Backlog::default();
            for _ in 0..2 {
                for count in [1, 1, 2] {
                    backlog.add(first(count), host.now());
                }
                let batch = backlog.next_batch(usize::MAX, host.now());
                assert_eq!(Vec::from_iter(batch.into_iter().map(|it| it.0)), sheets);
                assert!(backlog.is_empty());
            }
        });
    }
}
