//! Entries that wait for a block.
//!
//! Each operator has an account of its own, with a limit on what may wait and on how fast it may be
//! refilled, and a share of each block. So a flood crowds out nobody, and grows the log only
//! slowly.

use crate::{BLOCK_BYTES_MAX, ENTRY_BYTES_MAX, Final, View, block::weight};
use bulkhead_primitives::{Committee, Digest, Instant, OperatorId};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const ACCOUNT_BYTES_MAX: usize = 16 << 20;
const REFILL_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
const REMEMBERED_MAX: usize = 8192;
/// An entry is sent again after 2, 4 and 8 heartbeats, and then after every 8.
const RESEND_HEARTBEATS_MAX: u32 = 8;

pub(crate) struct Mempool {
    me: OperatorId,
    accounts: Vec<Account>,
    /// The view in which each recent entry last became final.
    settled: BTreeMap<Digest, View>,
    /// Entries that became final up to this view may be missing from `settled`.
    forgotten: View,
}

#[derive(Default)]
struct Account {
    queue: VecDeque<Waiting>,
    digests: BTreeSet<Digest>,
    bytes: usize,
    /// Bytes taken and not yet made good by the passing of time.
    debt: usize,
    refilled: Instant,
}

struct Waiting {
    digest: Digest,
    entry: Bytes,
    heartbeats: u32,
}

/// A block that is being filled.
struct Draft {
    entries: Vec<Bytes>,
    room: usize,
    taken: BTreeSet<Digest>,
}

impl Draft {
    fn add(&mut self, digest: Digest, entry: &Bytes) {
        if weight(entry) <= self.room && self.taken.insert(digest) {
            self.room -= weight(entry);
            self.entries.push(entry.clone());
        }
    }

    /// Adds the account's oldest entries, up to this weight. Gives the first one that was too heavy
    /// for what was left.
    fn add_from<'a>(&mut self, account: &'a Account, share: usize) -> Option<&'a Waiting> {
        let room_for_others = self.room.saturating_sub(share);
        let mut left_out = None;
        for waiting in &account.queue {
            if self.taken.contains(&waiting.digest) {
                continue;
            }
            let weight = weight(&waiting.entry);
            if weight <= self.room - room_for_others {
                self.add(waiting.digest, &waiting.entry);
                continue;
            }
            left_out.get_or_insert(waiting);
            // A seal must not wait behind its submitter's long motion.
            if weight <= share {
                break;
            }
        }
        left_out
    }
}

/// What an entry counts for in its account.
fn footprint(entry: &[u8]) -> usize {
    entry.len() + 1024
}

pub(crate) fn entry_digest(entry: &[u8]) -> Digest {
    Digest::of("log entry", &Bytes::copy_from_slice(entry))
}

impl Mempool {
    pub fn new(committee: Committee, me: OperatorId) -> Self {
        let accounts = committee.operators().map(|_| Account::default()).collect();
        Self {
            me,
            accounts,
            settled: BTreeMap::new(),
            forgotten: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.accounts
            .iter()
            .map(|account| account.queue.len())
            .sum()
    }

    /// Takes an entry that its sender, whose log ends at `tip`, has not seen final. Returns false
    /// if the entry is over a limit.
    pub fn add(&mut self, from: OperatorId, tip: View, entry: Bytes, now: Instant) -> bool {
        let digest = entry_digest(&entry);
        let weight = footprint(&entry);
        let account = &mut self.accounts[from.index()];
        let settled = self.settled.get(&digest).copied().unwrap_or(self.forgotten);
        if tip < settled || account.digests.contains(&digest) {
            return true;
        }
        let refill = now.since(account.refilled).as_secs_f64() * REFILL_BYTES_PER_SECOND;
        account.debt = account.debt.saturating_sub(refill as usize);
        account.refilled = now;
        let used = if from == self.me {
            account.bytes
        } else {
            account.bytes.max(account.debt)
        };
        if entry.len() > ENTRY_BYTES_MAX || used + weight > ACCOUNT_BYTES_MAX {
            return false;
        }
        account.bytes += weight;
        account.debt += weight;
        account.digests.insert(digest);
        account.queue.push_back(Waiting {
            digest,
            entry,
            heartbeats: 0,
        });
        true
    }

    pub fn settle(&mut self, delivered: &Final) {
        let view = delivered.view();
        let digests: BTreeSet<Digest> = delivered
            .entries()
            .map(|entry| entry_digest(entry))
            .collect();
        for Account {
            queue,
            digests: held,
            bytes,
            ..
        } in &mut self.accounts
        {
            queue.retain(|waiting| {
                let settled = digests.contains(&waiting.digest);
                if settled {
                    held.remove(&waiting.digest);
                    *bytes -= footprint(&waiting.entry);
                }
                !settled
            });
        }
        self.settled
            .extend(digests.iter().map(|&digest| (digest, view)));
        if self.settled.len() > REMEMBERED_MAX {
            self.forget_oldest();
        }
    }

    /// It forgets a quarter at once, so that one pass serves for many blocks, and the entries need
    /// not be kept a second time in order of age.
    fn forget_oldest(&mut self) {
        let mut views: Vec<View> = self.settled.values().copied().collect();
        let last_to_forget = views.len() - REMEMBERED_MAX * 3 / 4 - 1;
        self.forgotten = *views.select_nth_unstable(last_to_forget).1;
        self.settled.retain(|_, view| *view > self.forgotten);
    }

    pub fn submitters_of_any_but(&self, taken: &BTreeSet<Digest>) -> Vec<OperatorId> {
        let accounts = self.accounts.iter().zip((0..).map(OperatorId));
        accounts
            .filter(|(account, _)| !account.digests.is_subset(taken))
            .map(|(_, operator)| operator)
            .collect()
    }

    /// A block's worth of entries that are not `taken`. Each account has an equal share of it.
    ///
    /// What is left goes to our own entries, and then to those that are too large for any share. So
    /// the largest entry gets in at the latest when its submitter leads. It never goes to a peer's
    /// further entries: a flood would then make every honest leader's block as dear as a cheater's.
    ///
    /// What was `offered` comes before all those, so that no entry of the same block can make it
    /// stale.
    pub fn fill_block(&self, offered: Vec<Bytes>, taken: BTreeSet<Digest>) -> Vec<Bytes> {
        let mut draft = Draft {
            entries: Vec::new(),
            room: BLOCK_BYTES_MAX,
            taken,
        };
        for entry in offered {
            draft.add(entry_digest(&entry), &entry);
        }
        let share = draft.room / self.accounts.len();
        let mut oversized = Vec::new();
        for account in self
            .accounts
            .iter()
            .cycle()
            .skip(self.me.index())
            .take(self.accounts.len())
        {
            if let Some(left_out) = draft.add_from(account, share)
                && weight(&left_out.entry) > share
            {
                oversized.push(left_out);
            }
        }
        draft.add_from(&self.accounts[self.me.index()], draft.room);
        for waiting in oversized {
            draft.add(waiting.digest, &waiting.entry);
        }
        draft.entries
    }

    pub fn ours(&self) -> impl Iterator<Item = &Bytes> {
        self.accounts[self.me.index()]
            .queue
            .iter()
            .map(|waiting| &waiting.entry)
    }

    /// Counts a heartbeat, and gives those of our entries that are due to be sent again.
    pub fn overdue(&mut self) -> Vec<Bytes> {
        let mut entries = Vec::new();
        for waiting in &mut self.accounts[self.me.index()].queue {
            waiting.heartbeats = waiting.heartbeats.wrapping_add(1);
            let is_due = matches!(waiting.heartbeats, 2 | 4)
                || waiting.heartbeats.is_multiple_of(RESEND_HEARTBEATS_MAX);
            if is_due {
                entries.push(waiting.entry.clone());
            }
        }
        entries
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Block, BlockRef};

    const ME: OperatorId = OperatorId(0);
    const PEER: OperatorId = OperatorId(1);
    const FLOODER: OperatorId = OperatorId(2);

    fn settled_at(view: View, entries: Vec<Bytes>) -> Final {
        let parent = BlockRef {
            view: 0,
            digest: Digest::ZERO,
        };
        Final {
            blocks: vec![Block {
                view,
                parent,
                entries,
            }],
            descendants: Vec::new(),
            certificate: Bytes::new(),
        }
    }

    #[test]
    fn late_gossip_does_not_bring_an_entry_back_but_a_new_submission_does() {
        let (mut pool, entry) = (
            Mempool::new(Committee::Seven, ME),
            Bytes::from_static(b"seal"),
        );
        pool.settle(&settled_at(5, vec![entry.clone()]));
        pool.add(PEER, 4, entry.clone(), Instant::default());
        assert_eq!(pool.len(), 0);
        pool.add(PEER, 5, entry, Instant::default());
        assert_eq!(pool.len(), 1);
    }

    #[test]
    fn only_the_latest_entries_are_remembered() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        for view in 1..=10_000 {
            pool.settle(&settled_at(view, vec![view.to_string().into()]));
            assert!(pool.settled.len() <= 8192);
        }
        let remembered = BTreeSet::from_iter(pool.settled.values().copied());
        assert!(remembered.len() >= 6144);
        assert!(remembered.into_iter().eq(pool.forgotten + 1..=10_000));
    }

    #[test]
    fn a_flood_is_cut_off_and_crowds_out_nobody() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        let junk = |index: u8| Bytes::from(vec![index; ENTRY_BYTES_MAX]);
        let taken = (0..100)
            .filter(|&index| pool.add(FLOODER, 0, junk(index), Instant::default()))
            .count();
        assert_eq!(taken, ACCOUNT_BYTES_MAX / footprint(&junk(0)));

        let seal = Bytes::from_static(b"seal");
        assert!(pool.add(PEER, 0, seal.clone(), Instant::default()));
        assert!(pool.fill_block(Vec::new(), BTreeSet::new()).contains(&seal));

        pool.settle(&settled_at(1, (0..100).map(junk).collect()));
        assert!(
            !pool.add(FLOODER, 1, junk(200), Instant::default()),
            "only time refills an account"
        );
        assert!(pool.add(
            FLOODER,
            1,
            junk(200),
            Instant::LONG_AGO + std::time::Duration::from_secs(5)
        ));
    }

    #[test]
    fn two_entries_that_would_fill_a_block_do_not_keep_out_a_third_submitter() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        for cheater in [1, 2] {
            let half = Bytes::from(vec![100 + cheater; BLOCK_BYTES_MAX / 2 - weight(&[100])]);
            assert!(pool.add(OperatorId(cheater), 0, half, Instant::default()));
        }
        let seal = Bytes::from_static(b"seal");
        pool.add(OperatorId(3), 0, seal.clone(), Instant::default());
        let block = pool.fill_block(Vec::new(), BTreeSet::new());
        assert!(block.contains(&seal));
        assert_eq!(block.len(), 2, "one of the long entries still fits");
    }

    #[test]
    fn a_flood_of_small_entries_gets_only_its_share_of_an_empty_block() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        for number in 0..10_000 {
            pool.add(
                FLOODER,
                0,
                format!("junk {number}").into(),
                Instant::default(),
            );
        }
        let block = pool.fill_block(Vec::new(), BTreeSet::new());
        assert!(block.iter().map(|entry| weight(entry)).sum::<usize>() <= BLOCK_BYTES_MAX / 7);
    }
}
