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
use bulkhead_primitives::{Instant, Party};
use bulkhead_protocol::{bidder::Reply, sheet::Sheet};
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
    vec,
};

/// A few milliseconds of work, for which heartbeats and seals may have to wait.
const BATCH_SHEETS: usize = 256;
const BATCH_BYTES: u64 = 1 << 20;
/// The sheets of one turn share a receipt and a packet.
const TURN_SHEETS: usize = 8;
const TURN_BYTES: u64 = 16 << 10;
/// A party whose sheet has waited so long is told that we are busy.
const BUSY_AFTER: Duration = Duration::from_millis(250);
/// It is told once in so long at most, and may have on its way its share of what we take in that time.
const CREDIT_SPAN: Duration = Duration::from_millis(500);
const CREDIT_SHEETS_MIN: usize = 4;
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
}

struct Queue {
    account: Arc<Account>,
    waiting: VecDeque<Waiting>,
    last_turn: Instant,
    told_busy: Instant,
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
            told_busy: Instant::LONG_AGO,
        })
    }

    pub fn add(&mut self, submission: Submission, now: Instant) {
        let party = submission.account.party;
        let queue = self.queue(submission.account);
        queue.waiting.push_back(Waiting {
            sheets: submission.sheets.into_iter(),
            since: now,
            _room: submission.room,
        });
        if queue.waiting.len() > 1 {
            return;
        }
        if now.since(queue.last_turn) >= RESTED_AFTER {
            self.rested.push_back(party);
        } else {
            self.others.push_back(party);
        }
    }

    /// So that a forger spoils no more batches for now.
    pub fn drop_sheets_of(&mut self, party: Party) {
        if let Some(queue) = self.queues.get_mut(&party) {
            queue.waiting.clear();
        }
        self.rested.retain(|other| *other != party);
        self.others.retain(|other| *other != party);
    }

    pub fn next_batch(&mut self, now: Instant) -> Vec<Sheet> {
        self.batches.retain(|(at, _)| now.since(*at) < CREDIT_SPAN);
        let lately_taken: usize = self.batches.iter().map(|(_, sheets)| sheets).sum();
        let parties = self.rested.len() + self.others.len();
        // Sheets also wait while the process stands still, which says nothing of the load.
        let is_busy = lately_taken >= BATCH_SHEETS;
        let credit = CREDIT_SHEETS_MIN.max(lately_taken / parties.max(1));

        let mut batch = Vec::new();
        let mut weight_bytes = 0;
        while batch.len() < BATCH_SHEETS
            && weight_bytes < BATCH_BYTES
            && let Some(party) = self.rested.pop_front().or_else(|| self.others.pop_front())
            && let Some(queue) = self.queues.get_mut(&party)
        {
            if is_busy {
                queue.warn_if_overdue(credit, now);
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
}

impl Queue {
    fn warn_if_overdue(&mut self, credit: usize, now: Instant) {
        let waited = self.waiting.front().map(|it| now.since(it.since));
        if waited >= Some(BUSY_AFTER) && now.since(self.told_busy) >= CREDIT_SPAN {
            self.told_busy = now;
            let sheets = credit as u32;
            self.account.tell_with_next(&Reply::Busy { sheets });
        }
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
                batch.push(sheet);
            }
            self.waiting.pop_front_if(|it| it.sheets.len() == 0);
        }
        weight_bytes
    }
}
