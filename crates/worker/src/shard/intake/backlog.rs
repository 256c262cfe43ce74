//! The sheets that have been read and not yet taken, and the order in which they will be.
//!
//! Each party's sheets keep their order, and the parties take turns, so one with a long queue delays
//! only itself. A party that has not had a turn lately goes ahead of all that have. The order follows
//! from the arrivals alone, so it is about the same at every operator, and they sight the same sheets.
//!
//! A party whose sheets wait long is told how many it should have on their way ([`Reply::Busy`]). Its
//! client then keeps the rest, which costs the workers nothing, and the backlog stays short. A party that
//! does not listen runs out of [room](crate::gateway::Room).

use crate::gateway::{Account, Room, Submission};
use bulkhead_primitives::{Instant, Party, Signature};
use bulkhead_protocol::{bidder::Reply, sheet::Sheet, timing};
use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
    vec,
};

/// A signature costs half as much in the largest batch as in the smallest. But heartbeats and seals
/// wait for a batch, so between these it has what we take in a tenth of a second.
const BATCH_SHEETS_MIN: usize = 256;
const BATCH_SHEETS_MAX: usize = 1024;
/// On a machine that is short of cores even the smallest of those would silence us for as long as an
/// outage does. So no batch has more than the last one's pace allows in this time.
const BATCH_TIME_MAX: Duration = timing::INTAKE_TICK;
const BATCH_TURNS_MIN: usize = 8;
const BATCH_BYTES: u64 = 1 << 20;
/// The sheets of one turn share a receipt and a packet.
const TURN_SHEETS: usize = 8;
const TURN_BYTES: u64 = 16 << 10;
/// A party whose sheet has waited so long is told that we are busy.
const BUSY_AFTER: Duration = Duration::from_millis(250);
/// It is told once in so long at most, and may have on its way its share of what we take in that time.
const CREDIT_SPAN: Duration = Duration::from_millis(500);
const CREDIT_SHEETS_MIN: usize = TURN_SHEETS;
/// A party that has had no turn for so long goes first.
const RESTED_AFTER: Duration = Duration::from_secs(1);
const CROWD_PARTIES: usize = 64;
const CROWDED_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Backlog {
    /// Also of those with no sheet waiting, who may be owed a reply.
    queues: HashMap<Party, Queue>,
    /// Each party that has sheets waiting is in one of these, in the order of their turns.
    rested: VecDeque<Party>,
    others: VecDeque<Party>,
    /// The times and sizes of the batches of the last [`CREDIT_SPAN`].
    batches: VecDeque<(Instant, usize)>,
    /// The parties that have lately had a whole turn's sheets waiting, and when. No credit holds the others back.
    large_senders: HashMap<Party, Instant>,
    /// What a party should have on its way, as of the last batch. `None` if we were not busy.
    credit: Option<usize>,
    /// How many sheets fit in [`BATCH_TIME_MAX`]. `None` while no batch has come near that.
    sheets_in_time: Option<usize>,
}

struct Queue {
    account: Arc<Account>,
    waiting: VecDeque<Waiting>,
    /// Of the sheets that wait.
    signatures: BTreeSet<Signature>,
    last_turn: Instant,
    /// When it was last told that we are busy: beside a receipt, and at once.
    reminded: Instant,
    warned: Instant,
}

struct Waiting {
    sheets: vec::IntoIter<Sheet>,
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
            signatures: BTreeSet::new(),
            reminded: Instant::LONG_AGO,
            warned: Instant::LONG_AGO,
        })
    }

    pub fn add(&mut self, mut submission: Submission, now: Instant) {
        let party = submission.account.party;
        let credit = self.credit;
        let queue = self.queue(submission.account);
        // The answer to the one that waits serves for its copies too.
        submission
            .sheets
            .retain(|sheet| queue.signatures.insert(sheet.signature));
        if submission.sheets.is_empty() {
            return;
        }
        // When a burst begins, the party's turn may be far off. After the close there are no receipts.
        if let Some(credit) = credit
            && queue.signatures.len() > 2 * credit
            && queue.is_overdue(now)
            && now.since(queue.warned) >= 2 * CREDIT_SPAN
        {
            queue.warned = now;
            queue.account.tell_now(&busy(credit));
        }
        queue.waiting.push_back(Waiting {
            sheets: submission.sheets.into_iter(),
            since: now,
            _room: submission.room,
        });
        let has_place = queue.waiting.len() > 1;
        let is_rested = now.since(queue.last_turn) >= RESTED_AFTER;
        if queue.signatures.len() >= CREDIT_SHEETS_MIN {
            self.large_senders.insert(party, now);
        }
        if has_place {
            return;
        }
        if is_rested {
            self.rested.push_back(party);
        } else {
            self.others.push_back(party);
        }
    }

    /// So that a forger spoils no more batches for now.
    pub fn drop_sheets_of(&mut self, party: Party) {
        if let Some(queue) = self.queues.get_mut(&party) {
            queue.waiting.clear();
            queue.signatures.clear();
        }
        self.rested.retain(|other| *other != party);
        self.others.retain(|other| *other != party);
    }

    pub fn next_batch(&mut self, now: Instant) -> Vec<Sheet> {
        self.batches.retain(|(at, _)| now.since(*at) < CREDIT_SPAN);
        let lately_taken: usize = self.batches.iter().map(|(_, sheets)| sheets).sum();
        let parties = self.rested.len() + self.others.len();
        // Sheets also wait while the process stands still, which says nothing of the load.
        let sheets_in_time = self.sheets_in_time.unwrap_or(usize::MAX);
        let is_busy = lately_taken >= BATCH_SHEETS_MIN.min(sheets_in_time);
        // A share for each of thousands that have one sheet would go unused, while the others' sheets were held.
        self.large_senders
            .retain(|_, at| now.since(*at) < 2 * CREDIT_SPAN);
        let credit = CREDIT_SHEETS_MIN.max(lately_taken / self.large_senders.len().max(1));
        self.credit = is_busy.then_some(credit);

        let by_speed = (lately_taken / 5)
            .clamp(BATCH_SHEETS_MIN, BATCH_SHEETS_MAX)
            .min(sheets_in_time);
        // A few parties that flood must not make everybody wait for long batches.
        let sheets_max = by_speed.min(TURN_SHEETS * parties.max(BATCH_TURNS_MIN));
        let mut batch = Vec::new();
        let mut weight_bytes = 0;
        while batch.len() < sheets_max
            && weight_bytes < BATCH_BYTES
            && let Some(party) = self.rested.pop_front().or_else(|| self.others.pop_front())
            && let Some(queue) = self.queues.get_mut(&party)
        {
            if is_busy && queue.is_overdue(now) && now.since(queue.reminded) >= CREDIT_SPAN {
                queue.reminded = now;
                queue.account.tell_with_next(&busy(credit));
            }
            if queue.signatures.len() >= CREDIT_SHEETS_MIN {
                self.large_senders.insert(party, now);
            }
            weight_bytes += queue.take_turn(&mut batch);
            queue.last_turn = now;
            if !queue.waiting.is_empty() {
                self.others.push_back(party);
            }
        }
        self.batches.push_back((now, batch.len()));
        batch
    }

    /// A batch of so many sheets has taken so long.
    pub fn note_pace(&mut self, sheets: usize, time: Duration) {
        let is_slow = time >= BATCH_TIME_MAX / 4;
        let fitting = || (sheets as f64 * BATCH_TIME_MAX.div_duration_f64(time)) as usize;
        self.sheets_in_time = is_slow.then(|| fitting().max(TURN_SHEETS));
    }
}

fn busy(credit: usize) -> Reply {
    Reply::Busy {
        sheets: credit as u32,
    }
}

impl Queue {
    fn is_overdue(&self, now: Instant) -> bool {
        self.waiting
            .front()
            .is_some_and(|it| now.since(it.since) >= BUSY_AFTER)
    }

    /// Gives the weight of what it has added.
    fn take_turn(&mut self, batch: &mut Vec<Sheet>) -> u64 {
        let end = batch.len() + TURN_SHEETS;
        let mut weight_bytes = 0;
        while batch.len() < end
            && weight_bytes < TURN_BYTES
            && let Some(first) = self.waiting.front_mut()
        {
            if let Some(sheet) = first.sheets.next() {
                weight_bytes += sheet.weight_bytes();
                self.signatures.remove(&sheet.signature);
                batch.push(sheet);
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
                room: account.try_room(1).unwrap(),
            };
            let mut backlog = Backlog::default();
            for _ in 0..2 {
                for count in [1, 1, 2] {
                    backlog.add(first(count), host.now());
                }
                assert_eq!(backlog.next_batch(host.now()), sheets);
                assert!(backlog.is_empty());
            }
        });
    }
}
