//! Lending the [pool](Pool) to parties that go beyond their quotas: rules Q7 and Q8 of `docs/protocol/inputs.md`.
//!
//! Each operator lends by itself, as it signs a sighting, so a loan takes no message and no time. Every
//! sheet in a book has an honest operator's sighting, which bounds what any agreed set can have borrowed.
//!
//! The first to come must not get it all. So parts of the pool are kept for small loans, and what a party has
//! borrowed in one round is *leased* to it in a later one: kept for it, whether or not it comes.

use crate::{Intake, Leases, Summary, hashing::KeyedMap};
use bulkhead_primitives::{AuctionId, Party};
use bulkhead_protocol::{
    ledger::Ledger,
    limits::{Pool, Quota},
    sheet::{Bid, Sheet},
};
use std::{collections::BTreeMap, ops::Deref};

/// The kinds of room are numbered. Those after these are the bids of each clearing shard.
const SHEETS: usize = 0;
pub(crate) const POSTINGS: usize = 1;
pub(crate) const FIRST_BIDS: usize = 2;

fn size_of_kind(pool: Pool, kind: usize) -> u64 {
    match kind {
        SHEETS => pool.sheets,
        POSTINGS => pool.postings,
        _ => pool.bids,
    }
}

/// For a pool of this size: the parts of all loans that lie above the first number may add up to the second.
/// So it takes hundreds of parties to keep a modest loan from another, and thousands for a small one.
fn tiers(size: u64) -> [(u64, u64); 3] {
    [
        (0, size),
        ((size >> 16).max(8), size - size / 8),
        ((size >> 11).max(256), size / 2),
    ]
}

/// What one operator has lent in one shard of one window.
pub struct Loans {
    pool: Pool,
    /// By kind.
    borrowers: BTreeMap<Party, Vec<Balance>>,
    /// By kind, what counts against each of the [`tiers`].
    lent: Vec<[u64; 3]>,
    /// How many slots a party may use in an auction, where that is beyond its quota.
    slots: KeyedMap<(Party, AuctionId), u16>,
    slots_lent: KeyedMap<AuctionId, u64>,
}

/// One party's use of one kind of room.
#[derive(Default, Clone, Copy)]
struct Balance {
    used: u32,
    /// By the sheets that stay once the round's own key is disowned. A thief may have used up the rest.
    used_anew: u32,
    /// What it has of the pool, used or not.
    granted: u32,
}

impl Balance {
    /// Gives how much the party then needs of the pool.
    fn charge(&mut self, is_anew: bool, amount: u32, quota: Quota, kind: usize) -> u32 {
        let used = if is_anew {
            &mut self.used_anew
        } else {
            &mut self.used
        };
        *used = used.saturating_add(amount);
        excess(self.used, quota, kind).saturating_add(excess(self.used_anew, quota, kind))
    }
}

fn amounts(sheet: &Summary) -> impl Iterator<Item = (usize, u32)> {
    let bids =
        (sheet.bids.iter()).map(|&(shard, bids)| (FIRST_BIDS + usize::from(shard), bids.into()));
    [(SHEETS, 1), (POSTINGS, sheet.postings)]
        .into_iter()
        .chain(bids)
}

/// The part of this amount that the quota does not cover.
fn excess(amount: u32, quota: Quota, kind: usize) -> u32 {
    let own = match kind {
        SHEETS => quota.sheets,
        POSTINGS => quota.postings,
        _ => quota.bids,
    };
    u64::from(amount).saturating_sub(own) as u32
}

fn of_kind<T: Default + Clone>(by_kind: &mut Vec<T>, kind: usize) -> &mut T {
    if by_kind.len() <= kind {
        by_kind.resize(kind + 1, T::default());
    }
    &mut by_kind[kind]
}

impl Loans {
    /// `pool` is what this operator [may lend](bulkhead_protocol::ledger::Deployment::lendable).
    pub fn new(pool: Pool) -> Self {
        Self {
            pool,
            borrowers: BTreeMap::new(),
            lent: Vec::new(),
            slots: KeyedMap::default(),
            slots_lent: KeyedMap::default(),
        }
    }

    /// Counts the sheet if its party's quota, its lease and the pool have room for it. A sheet within the
    /// first two always has.
    pub fn lend(&mut self, sheet: &Summary, bids: &[Bid], quota: Quota) -> bool {
        self.lend_as(sheet.outline.disowns_first_key(), sheet, bids, quota)
    }

    fn lend_as(&mut self, is_anew: bool, sheet: &Summary, bids: &[Bid], quota: Quota) -> bool {
        let has_room = amounts(sheet).all(|(kind, amount)| {
            let mut balance = self.balance(sheet.party, kind);
            let wanted = balance.charge(is_anew, amount, quota, kind);
            self.can_grant(kind, balance.granted, wanted)
        });
        // The budget of an auction rests on this.
        let has_slots = self
            .further_slots(sheet.party, bids, quota)
            .all(|(auction, _, more)| {
                self.slots_lent.get(&auction).unwrap_or(&0) + more <= self.pool.slots
            });
        if has_room && has_slots {
            self.count(is_anew, sheet, bids, quota);
        }
        has_room && has_slots
    }

    /// Counts the sheet, room or not.
    fn count(&mut self, is_anew: bool, sheet: &Summary, bids: &[Bid], quota: Quota) {
        let party = sheet.party;
        for (kind, amount) in amounts(sheet) {
            let balance = of_kind(self.borrowers.entry(party).or_default(), kind);
            let wanted = balance.charge(is_anew, amount, quota, kind);
            self.grant(party, kind, wanted);
        }
        for (auction, slots, more) in Vec::from_iter(self.further_slots(party, bids, quota)) {
            self.slots.insert((party, auction), slots);
            *self.slots_lent.entry(auction).or_default() += more;
        }
    }

    fn balance(&self, party: Party, kind: usize) -> Balance {
        let balance = self.borrowers.get(&party).and_then(|it| it.get(kind));
        balance.copied().unwrap_or_default()
    }

    fn can_grant(&self, kind: usize, granted: u32, wanted: u32) -> bool {
        if wanted <= granted {
            return true;
        }
        let size = size_of_kind(self.pool, kind);
        let lent = self.lent.get(kind).copied().unwrap_or_default();
        let mut tiers = tiers(size).into_iter().zip(lent);
        u64::from(wanted) <= size / 4
            && tiers.all(|((floor, most), lent)| {
                let more = growth_above(floor, granted, wanted);
                more == 0 || lent + more <= most
            })
    }

    fn grant(&mut self, party: Party, kind: usize, wanted: u32) {
        let granted = &mut of_kind(self.borrowers.entry(party).or_default(), kind).granted;
        let tiers = tiers(size_of_kind(self.pool, kind));
        for ((floor, _), lent) in tiers.into_iter().zip(of_kind(&mut self.lent, kind)) {
            *lent += growth_above(floor, *granted, wanted);
        }
        *granted = wanted.max(*granted);
    }

    /// Each auction in which these bids need more slots than the party has: how many in all, and how many more.
    fn further_slots(
        &self,
        party: Party,
        bids: &[Bid],
        quota: Quota,
    ) -> impl Iterator<Item = (AuctionId, u16, u64)> {
        let runs = bids.chunk_by(|one, other| one.auction == other.auction);
        runs.filter_map(move |run| {
            let auction = run[0].auction;
            let standing = run.iter().filter(|bid| !bid.withdrawn);
            let slots = standing.map(|bid| u16::from(bid.slot) + 1).max()?;
            let slots = Some(slots).filter(|slots| *slots > quota.slots)?;
            let had = self.slots.get(&(party, auction)).unwrap_or(&quota.slots);
            (slots > *had).then(|| (auction, slots, u64::from(slots - had)))
        })
    }

    /// A lease that no longer fits the pool lapses.
    fn renew(&mut self, leases: Leases, quota_of: impl Fn(Party) -> Option<Quota>) {
        for (party, by_kind) in leases.0 {
            let Some(quota) = quota_of(party) else {
                continue;
            };
            for (kind, used) in by_kind.into_iter().enumerate() {
                let wanted = excess(used, quota, kind);
                if wanted > 0 && self.can_grant(kind, self.balance(party, kind).granted, wanted) {
                    self.grant(party, kind, wanted);
                }
            }
        }
    }
}

fn growth_above(floor: u64, granted: u32, wanted: u32) -> u64 {
    u64::from(wanted).saturating_sub(floor.max(granted.into()))
}

impl Intake {
    /// For a window that is agreed, and so lends no more.
    pub fn take_leases(&mut self) -> Option<Leases> {
        let borrowers = self.loans.take()?.borrowers.into_iter();
        let used = |balances: Vec<Balance>| balances.iter().map(|it| it.used).collect();
        Some(Leases(
            borrowers.map(|(party, it)| (party, used(it))).collect(),
        ))
    }

    /// Keeps for each party what it has borrowed in an earlier window.
    pub fn renew(&mut self, leases: Leases) {
        self.leases.get_or_insert_default().add(leases);
    }

    /// Whether we may sight a sheet that is within its party's ceiling. If so, it has been counted. Withdrawals
    /// have room of their own.
    /// `read` gives `None` if the disk has failed.
    pub(crate) fn lend<S: Deref<Target = Sheet>>(
        &mut self,
        sheet: &Summary,
        read: impl FnOnce() -> Option<S>,
        ledger: &Ledger,
    ) -> bool {
        let Some(deployment) = ledger.deployment(sheet.deployment) else {
            return false;
        };
        let quota_of = |party| {
            let quota = deployment.admission(party)?.quota(sheet.round)?;
            quota.borrows.then_some(quota)
        };
        let Some(quota) = quota_of(sheet.party).filter(|_| !sheet.only_withdraws()) else {
            return true;
        };
        let pool = deployment.lendable(sheet.round);
        if self.loans.is_none() {
            self.loans = self.count_book(pool, quota_of);
        }
        let (Some(loans), Some(whole)) = (&mut self.loans, read()) else {
            return false;
        };
        loans.pool = pool;
        if let Some(leases) = self.leases.take() {
            loans.renew(leases, quota_of);
        }
        let is_anew = !self.book.usage.shares_first_quota(sheet);
        loans.lend_as(is_anew, sheet, &whole.header.bids, quota)
    }

    /// Or each restart would lend the whole pool again.
    fn count_book(&self, pool: Pool, quota_of: impl Fn(Party) -> Option<Quota>) -> Option<Loans> {
        let mut loans = Loans::new(pool);
        for &index in &self.book.indexes {
            let sheet = self.store.at(index);
            if let Some(quota) = quota_of(sheet.party())
                && !sheet.summary().only_withdraws()
            {
                let is_anew = !self.book.usage.shares_first_quota(sheet.summary());
                loans.count(
                    is_anew,
                    sheet.summary(),
                    &sheet.read().ok()?.header.bids,
                    quota,
                );
            }
        }
        Some(loans)
    }
}
