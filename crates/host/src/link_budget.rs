//! One budget for the memory of many parties' links: what waits to be written, and what is read and
//! not yet dealt with.
//!
//! While the budget lasts, only each link's own limits apply. Beyond it, the party that has been
//! above its equal share of half the budget for the longest loses its links, and may dial again. So
//! a party within its share is never touched, and one that reads a large reply promptly outlasts
//! those that read nothing.

use crate::Sender;
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// A link's memory is counted in whole units of this, so that its small frames take no common lock.
const GRAIN_BYTES: usize = 4 << 10;

/// Clones share it.
#[derive(Clone)]
pub struct LinkBudget(Arc<Mutex<State>>);

struct State {
    bytes_max: usize,
    bytes: usize,
    /// The accounts of the parties that have a link.
    accounts: BTreeMap<u64, Account>,
    numbers: BTreeMap<PublicKey, u64>,
    /// Counts charges and new accounts. It orders them, and names the accounts.
    events: u64,
}

struct Account {
    key: PublicKey,
    bytes: usize,
    /// The last event at which it was within its share.
    last_within_share: u64,
    links: Vec<Sender>,
}

/// One link's part in its party's account. Once the party has lost its links, it counts nothing more.
pub(crate) struct Share {
    budget: LinkBudget,
    number: u64,
    link_bytes: Mutex<usize>,
}

/// Memory that counts against a party, until this is dropped.
#[derive(Default)]
pub struct Charge {
    share: Option<Arc<Share>>,
    bytes: usize,
}

impl LinkBudget {
    pub fn new(bytes_max: usize) -> Self {
        let state = State {
            bytes_max,
            bytes: 0,
            accounts: BTreeMap::new(),
            numbers: BTreeMap::new(),
            events: 0,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    pub(crate) fn join(&self, key: &PublicKey, link: Sender) -> Share {
        let state = &mut *self.0.lock();
        state.events += 1;
        let number = *state.numbers.entry(key.clone()).or_insert(state.events);
        let new = || Account {
            key: key.clone(),
            bytes: 0,
            last_within_share: number,
            links: Vec::new(),
        };
        let account = state.accounts.entry(number).or_insert_with(new);
        account.links.push(link);
        Share {
            budget: self.clone(),
            number,
            link_bytes: Mutex::default(),
        }
    }
}

impl State {
    fn close(&mut self, number: u64) -> Vec<Sender> {
        let Some(account) = self.accounts.remove(&number) else {
            return Vec::new();
        };
        self.numbers.remove(&account.key);
        self.bytes -= account.bytes;
        account.links
    }

    /// Gives the links that must end for the budget to hold.
    fn change(&mut self, number: u64, old_bytes: usize, new_bytes: usize) -> Vec<Sender> {
        // The shares add up to half, so that parties who sit just within theirs leave room for a
        // large reply.
        let share_bytes = self.bytes_max / 2 / self.accounts.len().max(1);
        let Some(account) = self.accounts.get_mut(&number) else {
            return Vec::new();
        };
        self.events += 1;
        if account.bytes <= share_bytes {
            account.last_within_share = self.events;
        }
        account.bytes = account.bytes - old_bytes + new_bytes;
        self.bytes = self.bytes - old_bytes + new_bytes;

        let mut ended = Vec::new();
        while self.bytes > self.bytes_max {
            let above = self
                .accounts
                .iter()
                .filter(|(_, account)| account.bytes > share_bytes);
            let Some((&longest, _)) = above.min_by_key(|(_, account)| account.last_within_share)
            else {
                break;
            };
            ended.extend(self.close(longest));
        }
        ended
    }
}

impl Share {
    pub fn charge(self: &Arc<Self>) -> Charge {
        Charge {
            share: Some(self.clone()),
            bytes: 0,
        }
    }

    /// It may end any party's links, so the caller must hold no link's lock.
    pub fn change(&self, old_bytes: usize, new_bytes: usize) {
        if old_bytes == new_bytes {
            return;
        }
        let mut link_bytes = self.link_bytes.lock();
        let counted_bytes = *link_bytes / GRAIN_BYTES * GRAIN_BYTES;
        *link_bytes = *link_bytes - old_bytes + new_bytes;
        let due_bytes = *link_bytes / GRAIN_BYTES * GRAIN_BYTES;
        if counted_bytes == due_bytes {
            return;
        }
        let ended = self
            .budget
            .0
            .lock()
            .change(self.number, counted_bytes, due_bytes);
        drop(link_bytes);
        for link in ended {
            tracing::info!(
                path = "link-over-budget",
                "ended a link of a party that held more than its share"
            );
            link.abort();
        }
    }

    /// The link has ended, and has let go of all that it held.
    pub fn leave(&self, link: &Sender) {
        let mut state = self.budget.0.lock();
        let Some(account) = state.accounts.get_mut(&self.number) else {
            return;
        };
        account.links.retain(|other| !other.is_same(link));
        if account.links.is_empty() {
            state.close(self.number);
        }
    }
}

impl Charge {
    /// Takes over another charge of the same link.
    pub(crate) fn absorb(&mut self, other: &mut Self) {
        if let Some(share) = other.share.take() {
            self.share = Some(share);
            self.bytes += std::mem::take(&mut other.bytes);
        }
    }

    pub fn set(&mut self, bytes: usize) {
        let old_bytes = std::mem::replace(&mut self.bytes, bytes);
        if let Some(share) = &self.share {
            share.change(old_bytes, bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
