//! Entries that wait for a block.
//!
//! Each operator has an account of its own, with a limit on what may wait and on how fast it may be
//! refilled, and a share of each block. So a flood crowds out nobody.
//!
//! An entry is *ready* if we would propose it: it has an effect, and our allowance pays for it. Only
//! those count as work, or cheaters could keep views turning with entries that no block takes.

use crate::{BLOCK_BYTES_MAX, Bulk, ENTRY_BYTES_MAX, Effect, Final, Judge, View, block::weight};
use bulkhead_primitives::{Committee, Digest, Instant, OperatorId};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const ACCOUNT_BYTES_MAX: usize = 16 << 20;
const REFILL_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// How many of one peer's entries may wait that are not joint. Each is judged again when the tip
/// moves, and a cheater can make any number. An honest peer sends the rest again later.
const NOT_JOINT_MAX: usize = 256;
const REMEMBERED_MAX: usize = 8192;
/// An entry is sent again after 2, 4 and 8 heartbeats, and then after every 8.
const RESEND_HEARTBEATS_MAX: u32 = 8;
/// Repeats share the line with votes. If they filled it, nothing would become final, and so they
/// would never end. So [bulk](Bulk) is sent again at a bounded rate, all together.
const BULK_RESEND_BYTES_PER_HEARTBEAT: usize = 16 << 10;
/// A block that has this much [background](Bulk::Background) takes no more. A full block needs seconds to
/// leave over a slow line, by when its view is over and the next leader sends the same entries.
const BULK_BYTES_ENOUGH_FOR_A_BLOCK: usize = 64 << 10;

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
    ready: BTreeSet<Digest>,
    not_joint: usize,
    bytes: usize,
    /// Bytes taken and not yet made good by the passing of time.
    debt: usize,
    refilled: Instant,
}

struct Waiting {
    digest: Digest,
    entry: Bytes,
    /// Void only while its sender's log is ahead of ours.
    effect: Effect,
    bulk: Option<Bulk>,
    heartbeats: u32,
    heartbeats_since_sent: usize,
}

/// What the node makes of entries, at its tip.
pub(crate) struct Screen<'a> {
    pub tip: View,
    pub judge: &'a dyn Judge,
    /// Whether we would propose an entry that has this effect.
    pub would_carry: &'a dyn Fn(&[u8], Effect) -> bool,
}

impl Account {
    fn retain(&mut self, mut stays: impl FnMut(&mut Waiting) -> bool) {
        self.queue.retain_mut(|waiting| {
            let stays = stays(waiting);
            if !stays {
                self.digests.remove(&waiting.digest);
                self.ready.remove(&waiting.digest);
                self.bytes -= footprint(&waiting.entry);
            }
            stays
        });
        self.not_joint = self.queue.iter().filter(|it| !it.is_joint()).count();
    }

    fn ready(&self) -> impl Iterator<Item = &Waiting> {
        let queue = self.queue.iter();
        queue.filter(|waiting| self.ready.contains(&waiting.digest))
    }
}

impl Waiting {
    fn is_background(&self) -> bool {
        self.bulk == Some(Bulk::Background)
    }

    fn is_joint(&self) -> bool {
        self.effect == Effect::Joint
    }
}

/// A block that is being filled.
struct Draft<Admit> {
    entries: Vec<Bytes>,
    room: usize,
    bulk_bytes: usize,
    taken: BTreeSet<Digest>,
    admit: Admit,
}

impl<Admit: FnMut(&[u8], Effect) -> bool> Draft<Admit> {
    fn add(&mut self, digest: Digest, entry: &Bytes, effect: Effect) {
        if weight(entry) <= self.room && self.taken.insert(digest) && (self.admit)(entry, effect) {
            self.room -= weight(entry);
            self.entries.push(entry.clone());
        }
    }

    fn add_waiting(&mut self, waiting: &Waiting) {
        if waiting.is_background() && self.bulk_bytes >= BULK_BYTES_ENOUGH_FOR_A_BLOCK {
            return;
        }
        let room = self.room;
        self.add(waiting.digest, &waiting.entry, waiting.effect);
        if waiting.is_background() {
            self.bulk_bytes += room - self.room;
        }
    }

    /// Adds the account's oldest entries, up to this weight. Gives the first one that was too heavy
    /// for what was left.
    fn add_from<'a>(&mut self, account: &'a Account, share: usize) -> Option<&'a Waiting> {
        let room_for_others = self.room.saturating_sub(share);
        let mut left_out = None;
        for waiting in account.ready() {
            if self.taken.contains(&waiting.digest) {
                continue;
            }
            let weight = weight(&waiting.entry);
            if weight <= self.room - room_for_others {
                self.add_waiting(waiting);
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

    /// How many entries are ready.
    pub fn len(&self) -> usize {
        self.accounts
            .iter()
            .map(|account| account.ready.len())
            .sum()
    }

    /// How many of our own wait for an allowance.
    pub fn held_back(&self) -> usize {
        let ours = &self.accounts[self.me.index()];
        ours.queue.len() - ours.ready.len()
    }

    /// Those of the entries that are ready.
    pub fn digests(&self) -> impl Iterator<Item = &Digest> {
        self.accounts.iter().flat_map(|account| &account.ready)
    }

    /// Takes an entry that its sender, whose log ends at `tip`, has not seen final. Returns false
    /// if the entry is over a limit.
    pub fn add(
        &mut self,
        from: OperatorId,
        tip: View,
        entry: Bytes,
        now: Instant,
        screen: &Screen,
    ) -> bool {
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
        account.debt += weight;
        let waiting = Waiting {
            digest,
            effect: screen.judge.effect(&entry),
            bulk: screen.judge.bulk(&entry),
            entry,
            heartbeats: 0,
            heartbeats_since_sent: 0,
        };
        // A sender that is ahead of us may know better, so its entry is judged once more.
        if waiting.effect == Effect::Void && tip <= screen.tip {
            return true;
        }
        if !waiting.is_joint() && from != self.me && account.not_joint >= NOT_JOINT_MAX {
            return false;
        }
        account.bytes += weight;
        account.not_joint += usize::from(!waiting.is_joint());
        account.digests.insert(digest);
        if (screen.would_carry)(&waiting.entry, waiting.effect) {
            account.ready.insert(digest);
        }
        account.queue.push_back(waiting);
        true
    }

    /// Drops what a peer that has gone has said of itself, since its next process may say otherwise: a true disk
    /// that is mounted again must not be replaced by the empty one that waited here. A live peer sends it again.
    pub fn forget_words_of(&mut self, peer: OperatorId) {
        self.accounts[peer.index()].retain(|it| it.effect != Effect::Unilateral(peer));
    }

    /// The tip has moved. Drops the entries that are void there.
    pub fn judge_again(&mut self, screen: &Screen) {
        for account in &mut self.accounts {
            account.retain(|waiting| {
                if waiting.effect != Effect::Void {
                    return screen.judge.still_counts(&waiting.entry);
                }
                waiting.effect = screen.judge.effect(&waiting.entry);
                waiting.effect != Effect::Void
            });
        }
        self.find_ready(screen);
    }

    /// Works out anew which entries are ready, since time and blocks change our allowance.
    pub fn find_ready(&mut self, screen: &Screen) {
        for account in &mut self.accounts {
            let queue = account.queue.iter();
            let ready = queue.filter(|it| (screen.would_carry)(&it.entry, it.effect));
            account.ready = ready.map(|waiting| waiting.digest).collect();
        }
    }

    pub fn settle(&mut self, delivered: &Final) {
        let view = delivered.view();
        let digests: BTreeSet<Digest> = delivered
            .entries()
            .map(|entry| entry_digest(entry))
            .collect();
        for account in &mut self.accounts {
            if !account.digests.is_disjoint(&digests) {
                account.retain(|waiting| !digests.contains(&waiting.digest));
            }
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
            .filter(|(account, _)| !account.ready.is_subset(taken))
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
    /// stale. `admit` has the last word on each entry that fits, in the order of the block.
    pub fn fill_block(
        &self,
        offered: Vec<(Bytes, Effect)>,
        taken: BTreeSet<Digest>,
        admit: impl FnMut(&[u8], Effect) -> bool,
    ) -> Vec<Bytes> {
        let mut draft = Draft {
            entries: Vec::new(),
            room: BLOCK_BYTES_MAX,
            bulk_bytes: 0,
            taken,
            admit,
        };
        for (entry, effect) in offered {
            draft.add(entry_digest(&entry), &entry, effect);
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
        // Peers' bulk must not keep out ours.
        let ours = &self.accounts[self.me.index()];
        let our_bulk = || ours.ready().filter(|waiting| waiting.is_background());
        if our_bulk().count() > 0 && !our_bulk().any(|it| draft.entries.contains(&it.entry)) {
            draft.bulk_bytes = 0;
        }
        draft.add_from(ours, draft.room);
        for waiting in oversized {
            draft.add_waiting(waiting);
        }
        draft.entries
    }

    pub fn ours(&self) -> impl Iterator<Item = &Bytes> {
        self.accounts[self.me.index()]
            .queue
            .iter()
            .map(|waiting| &waiting.entry)
    }

    /// Whether we have submitted this entry before, and it still waits.
    pub fn is_ours(&self, entry: &[u8]) -> bool {
        let ours = &self.accounts[self.me.index()];
        ours.digests.contains(&entry_digest(entry))
    }

    /// Counts a heartbeat, and gives those of our entries that are due to be sent again.
    pub fn overdue(&mut self) -> Vec<Bytes> {
        let mut entries = Vec::new();
        let queue = &mut self.accounts[self.me.index()].queue;
        let bulk = queue.iter().filter(|waiting| waiting.bulk.is_some());
        let bulk_bytes: usize = bulk.map(|waiting| waiting.entry.len()).sum();
        let bulk_pause = bulk_bytes.div_ceil(BULK_RESEND_BYTES_PER_HEARTBEAT);
        for waiting in queue {
            waiting.heartbeats_since_sent += 1;
            waiting.heartbeats = waiting.heartbeats.wrapping_add(1);
            let is_due = matches!(waiting.heartbeats, 2 | 4)
                || waiting.heartbeats.is_multiple_of(RESEND_HEARTBEATS_MAX);
            if is_due && (waiting.bulk.is_none() || waiting.heartbeats_since_sent >= bulk_pause) {
                waiting.heartbeats_since_sent = 0;
                entries.push(waiting.entry.clone());
            }
        }
        entries
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Block, BlockRef, judge::Credulous};

    const ME: OperatorId = OperatorId(0);
    const PEER: OperatorId = OperatorId(1);
    const FLOODER: OperatorId = OperatorId(2);
    const ANY: Screen = Screen {
        tip: 0,
        judge: &Credulous,
        would_carry: &|_, _| true,
    };

    const BULK: Screen = Screen {
        judge: &LongIsBulk(Bulk::Background),
        ..ANY
    };

    struct LongIsBulk(Bulk);

    impl Judge for LongIsBulk {
        fn follow(&mut self, _: &Final) {}

        fn effect(&self, _: &[u8]) -> Effect {
            Effect::Joint
        }

        fn bulk(&self, entry: &[u8]) -> Option<Bulk> {
            (entry.len() > 1000).then_some(self.0)
        }

        fn still_counts(&self, _: &[u8]) -> bool {
            true
        }

        fn try_after(&self, _: &[&Block]) -> crate::Trial {
            Box::new(|_| Effect::Joint)
        }
    }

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
        pool.add(PEER, 4, entry.clone(), Instant::default(), &ANY);
        assert_eq!(pool.len(), 0);
        pool.add(PEER, 5, entry, Instant::default(), &ANY);
        assert_eq!(pool.len(), 1);
    }

    #[test]
    fn bulk_entries_are_sent_again_at_a_bounded_rate_and_hold_up_no_short_one() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        let seal = Bytes::from_static(b"seal");
        let lists = (0..8).map(|index| Bytes::from(vec![index; 171_000]));
        for entry in lists.chain([seal.clone()]) {
            assert!(pool.add(ME, 0, entry, Instant::default(), &BULK));
        }
        let (mut long, mut seal_sent_at) = (Vec::new(), Vec::new());
        for heartbeat in 1..=200 {
            for entry in pool.overdue() {
                if entry == seal {
                    seal_sent_at.push(heartbeat);
                } else {
                    long.push(entry[0]);
                }
            }
            assert!(long.len() * 171_000 <= heartbeat * BULK_RESEND_BYTES_PER_HEARTBEAT);
        }
        assert_eq!(seal_sent_at[..4], [2, 4, 8, 16]);
        assert_eq!(long, [0, 1, 2, 3, 4, 5, 6, 7].repeat(2));
    }

    #[test]
    fn bulk_entries_go_one_to_a_block_and_keep_out_neither_a_short_one_nor_the_leaders() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        let add = |pool: &mut Mempool, from, entry: Vec<u8>| {
            assert!(pool.add(OperatorId(from), 0, entry.into(), Instant::default(), &BULK));
            let block = pool.fill_block(Vec::new(), BTreeSet::new(), |_, _| true);
            block.iter().map(Bytes::len).collect::<Vec<_>>()
        };
        for index in 0..12 {
            let list = vec![index; 171_000];
            assert_eq!(add(&mut pool, 1 + index / 2, list), [171_000]);
        }
        assert_eq!(add(&mut pool, 6, b"seal".to_vec()), [171_000, 4]);
        let largest = vec![0; ENTRY_BYTES_MAX];
        assert_eq!(add(&mut pool, 0, largest), [171_000, 4, ENTRY_BYTES_MAX]);
    }

    #[test]
    fn bulk_that_a_round_waits_for_is_repeated_as_slowly_but_shares_a_block() {
        const PAGE_BYTES: usize = 65_600;
        let awaited = Screen {
            judge: &LongIsBulk(Bulk::Awaited),
            ..ANY
        };
        let mut pool = Mempool::new(Committee::Seven, ME);
        for index in 0..8 {
            let page = vec![index; PAGE_BYTES].into();
            assert!(pool.add(ME, 0, page, Instant::default(), &awaited));
        }
        let block = pool.fill_block(Vec::new(), BTreeSet::new(), |_, _| true);
        assert_eq!(block.len(), 8);
        let mut repeats = 0;
        for heartbeat in 1..=200 {
            repeats += pool.overdue().len();
            assert!(repeats * PAGE_BYTES <= heartbeat * BULK_RESEND_BYTES_PER_HEARTBEAT);
        }
        assert!(repeats >= 8);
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
            .filter(|&index| pool.add(FLOODER, 0, junk(index), Instant::default(), &ANY))
            .count();
        assert_eq!(taken, ACCOUNT_BYTES_MAX / footprint(&junk(0)));

        let seal = Bytes::from_static(b"seal");
        assert!(pool.add(PEER, 0, seal.clone(), Instant::default(), &ANY));
        assert!(
            pool.fill_block(Vec::new(), BTreeSet::new(), |_, _| true)
                .contains(&seal)
        );

        pool.settle(&settled_at(1, (0..100).map(junk).collect()));
        assert!(
            !pool.add(FLOODER, 1, junk(200), Instant::default(), &ANY),
            "only time refills an account"
        );
        assert!(pool.add(
            FLOODER,
            1,
            junk(200),
            Instant::LONG_AGO + std::time::Duration::from_secs(5),
            &ANY
        ));
    }

    #[test]
    fn two_entries_that_would_fill_a_block_do_not_keep_out_a_third_submitter() {
        let mut pool = Mempool::new(Committee::Seven, ME);
        for cheater in [1, 2] {
            let half = Bytes::from(vec![100 + cheater; BLOCK_BYTES_MAX / 2 - weight(&[100])]);
            assert!(pool.add(OperatorId(cheater), 0, half, Instant::default(), &ANY));
        }
        let seal = Bytes::from_static(b"seal");
        pool.add(OperatorId(3), 0, seal.clone(), Instant::default(), &ANY);
        let block = pool.fill_block(Vec::new(), BTreeSet::new(), |_, _| true);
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
                &ANY,
            );
        }
        let block = pool.fill_block(Vec::new(), BTreeSet::new(), |_, _| true);
        assert!(block.iter().map(|entry| weight(entry)).sum::<usize>() <= BLOCK_BYTES_MAX / 7);
    }
}
