//! How much each leader may add to the log, beyond what honest operators have asked for. No I/O.
//!
//! [Joint](Effect::Joint) entries are free, so the seals of a close and the largest motion never
//! wait for an allowance. All else is paid from one of the leader's *purses*, which only time
//! refills. It has one for each operator's unilateral entries, and one of its own for void entries
//! and empty blocks. So what a cheater hands an honest leader empties no purse but the cheater's.
//!
//! Each voter keeps its own accounts, by its own clock, and charges the blocks that it votes for. A
//! block needs the votes of three honest operators in five, so a cheating leader gets at most 5/3 of
//! what one voter allows. A leader allows itself less than its voters do, so that they refuse no
//! honest block, but for a few after its restart: see [`Allowances::settle`].

use crate::{BLOCK_BYTES_MAX, BlockRef, Effect, Final, block::weight, leader};
use bulkhead_primitives::{Committee, Instant, OperatorId};
use std::collections::{BTreeMap, BTreeSet};

/// More than a block's head, its certificate and their framing take on the disk.
const BLOCK_COST_BYTES: usize = 512;
/// So many empty blocks after one with entries are free. Cheaters can see to it that those entries
/// become final only through the child of an honest leader, who may come third.
pub(crate) const FREE_EMPTY_BLOCKS: usize = 2;
/// What a block costs each purse that it draws on, before its entries.
const FIRST_ENTRY_COST_BYTES: usize = (1 + FREE_EMPTY_BLOCKS) * BLOCK_COST_BYTES;
const ENTRY_FRAMING_BYTES: usize = 3;

struct Limits {
    purse_bytes: usize,
    refill_bytes_per_second: usize,
    /// Once the blocks that we have backed above the tip weigh more than this, we back only empty
    /// ones. Those can still make the others final.
    unfinal_weight: usize,
}

/// What we allow another leader.
const AS_VOTER: Limits = Limits {
    purse_bytes: 192 << 10,
    refill_bytes_per_second: 16,
    unfinal_weight: 4 * BLOCK_BYTES_MAX,
};
/// What we allow ourselves.
const AS_LEADER: Limits = Limits {
    purse_bytes: 128 << 10,
    refill_bytes_per_second: 12,
    unfinal_weight: 3 * BLOCK_BYTES_MAX,
};

/// What two cheaters of seven can add to the log in a day, once they have emptied the purses. They
/// reach three purses of each leader: the leader's own, and the two for their entries.
pub const CHEATERS_BYTES_PER_DAY_MAX: usize = 30_000_000;
/// What they can add at once while the purses are full.
pub const CHEATERS_BURST_BYTES_MAX: usize = 4_000_000;

const fn within_reach_of_cheaters(as_voter: usize, as_leader: usize) -> usize {
    3 * (2 * as_voter * 5 / 3 + 5 * as_leader)
}

const _: () = assert!(
    within_reach_of_cheaters(
        AS_VOTER.refill_bytes_per_second * 86_400,
        AS_LEADER.refill_bytes_per_second * 86_400
    ) <= CHEATERS_BYTES_PER_DAY_MAX
);
const _: () = assert!(
    within_reach_of_cheaters(AS_VOTER.purse_bytes, AS_LEADER.purse_bytes)
        <= CHEATERS_BURST_BYTES_MAX
);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purse {
    Leader,
    Signer(OperatorId),
}

/// What one block costs its leader.
#[derive(Clone, Default)]
pub(crate) struct Bill(BTreeMap<Purse, usize>);

impl Bill {
    /// For an empty block that is not free.
    pub fn of_empty_block() -> Self {
        Self([(Purse::Leader, BLOCK_COST_BYTES)].into())
    }

    /// For an empty block that no entry waits for. It must leave half of the purse to those that
    /// one does, so it is held against this bill, and charged the usual one.
    pub fn of_needless_block() -> Self {
        Self([(Purse::Leader, AS_LEADER.purse_bytes / 2)].into())
    }

    /// The same bill, with one more entry.
    pub fn with(&self, entry: &[u8], effect: Effect) -> Self {
        let mut bill = self.clone();
        let (purse, cost) = match effect {
            Effect::Joint => return bill,
            Effect::Unilateral(signer) => {
                (Purse::Signer(signer), entry.len() + ENTRY_FRAMING_BYTES)
            }
            // Its price too, since every restart judges it again.
            Effect::Void => (Purse::Leader, weight(entry)),
        };
        *bill.0.entry(purse).or_insert(FIRST_ENTRY_COST_BYTES) += cost;
        bill
    }
}

/// What has been taken from a purse, and not yet made good by the passing of time.
#[derive(Clone, Copy, Default)]
struct Debt {
    bytes: usize,
    at: Instant,
}

struct Backed {
    bill: Bill,
    weight: usize,
}

pub(crate) struct Allowances {
    committee: Committee,
    me: OperatorId,
    debts: BTreeMap<(OperatorId, Purse), Debt>,
    /// The blocks above the tip that we have proposed or voted for.
    backed: BTreeMap<BlockRef, Backed>,
}

impl Allowances {
    pub fn new(committee: Committee, me: OperatorId) -> Self {
        Self {
            committee,
            me,
            debts: BTreeMap::new(),
            backed: BTreeMap::new(),
        }
    }

    fn limits(&self, leader: OperatorId) -> Limits {
        if leader == self.me {
            AS_LEADER
        } else {
            AS_VOTER
        }
    }

    fn debt_bytes(&self, leader: OperatorId, purse: Purse, now: Instant) -> usize {
        let Some(debt) = self.debts.get(&(leader, purse)) else {
            return 0;
        };
        let rate = self.limits(leader).refill_bytes_per_second;
        let refill = now.since(debt.at).as_secs_f64() * rate as f64;
        debt.bytes.saturating_sub(refill as usize)
    }

    pub fn affords(&self, leader: OperatorId, bill: &Bill, now: Instant) -> bool {
        bill.0.iter().all(|(&purse, cost)| {
            self.debt_bytes(leader, purse, now) + cost <= self.limits(leader).purse_bytes
        })
    }

    /// Whether we could propose this entry in a block of its own.
    pub fn would_carry(&self, entry: &[u8], effect: Effect, now: Instant) -> bool {
        effect != Effect::Void && self.affords(self.me, &Bill::default().with(entry, effect), now)
    }

    /// Whether this leader's next block may have entries.
    pub fn has_room(&self, leader: OperatorId) -> bool {
        let weight: usize = self.backed.values().map(|backed| backed.weight).sum();
        weight <= self.limits(leader).unfinal_weight
    }

    pub fn has_backed(&self, block_ref: &BlockRef) -> bool {
        self.backed.contains_key(block_ref)
    }

    /// Charges a block that we propose or vote for.
    pub fn back(&mut self, block_ref: BlockRef, weight: usize, bill: Bill, now: Instant) {
        let leader = leader(self.committee, block_ref.view);
        for (&purse, cost) in &bill.0 {
            let bytes = self.debt_bytes(leader, purse, now) + cost;
            self.debts.insert((leader, purse), Debt { bytes, at: now });
        }
        self.backed.insert(block_ref, Backed { bill, weight });
    }

    /// Pays back what we charged for blocks that the log has passed over. Otherwise cheaters could
    /// empty an honest leader's purses by making its views fail.
    ///
    /// Our own block of unilateral entries is the exception. A restart has filled our purses and not
    /// our voters', so it may have failed because they could not afford it. Paid back, we would put
    /// a cheater's entries into every block, and lose every view. So we double that debt instead,
    /// which costs little if it happens once, and soon empties the purse if it goes on.
    pub fn settle(&mut self, delivered: &Final) {
        // Within a consensus epoch, each block is its child's parent.
        let mut logged: BTreeSet<_> = delivered.chain().map(|block| block.parent).collect();
        let mut in_doubt = BTreeSet::new();
        while let Some(oldest) = self.backed.first_entry()
            && oldest.key().view <= delivered.view()
        {
            let (block_ref, Backed { bill, .. }) = oldest.remove_entry();
            if block_ref.view == delivered.view() && !bill.0.is_empty() {
                logged.extend(delivered.blocks.last().map(|last| last.block_ref()));
            }
            if logged.contains(&block_ref) {
                continue;
            }
            let leader = leader(self.committee, block_ref.view);
            for (purse, cost) in bill.0 {
                if leader == self.me && purse != Purse::Leader {
                    in_doubt.insert(purse);
                    continue;
                }
                let debt = self.debts.entry((leader, purse)).or_default();
                debt.bytes = debt.bytes.saturating_sub(cost);
            }
        }
        for purse in in_doubt {
            let debt = self.debts.entry((self.me, purse)).or_default();
            debt.bytes = (2 * debt.bytes).min(AS_LEADER.purse_bytes);
        }
    }

    /// Blocks above an epoch's last are not paid back: some operator may keep them as its proof.
    pub fn begin_epoch(&mut self) {
        self.backed.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Block, View};
    use bulkhead_primitives::Digest;
    use bytes::Bytes;
    use std::time::Duration;

    const ME: OperatorId = OperatorId(0);
    const LEADER: OperatorId = OperatorId(1);
    const CHEATER: OperatorId = OperatorId(2);
    const START: Instant = Instant::LONG_AGO;

    fn block(view: View) -> Block {
        let parent = BlockRef {
            view: 0,
            digest: Digest::ZERO,
        };
        Block {
            view,
            parent,
            entries: Vec::new(),
        }
    }

    fn final_alone(view: View) -> Final {
        Final {
            blocks: vec![block(view)],
            descendants: Vec::new(),
            certificate: Bytes::new(),
        }
    }

    /// Backs the leader's blocks while it can pay, and says how many those were.
    fn spend(allowances: &mut Allowances, leader: OperatorId, bill: &Bill, now: Instant) -> usize {
        let mut count = 0;
        while allowances.affords(leader, bill, now) {
            count += 1;
            let view = (7 * count + leader.index()) as View;
            allowances.back(block(view).block_ref(), 0, bill.clone(), now);
        }
        count
    }

    #[test]
    fn a_cheaters_announcements_empty_no_purse_but_the_one_for_them() {
        let mut allowances = Allowances::new(Committee::Seven, ME);
        let announcement = |signer| Bill::default().with(&[2; 130], Effect::Unilateral(signer));
        assert!(spend(&mut allowances, LEADER, &announcement(CHEATER), START) > 100);
        assert!(allowances.affords(LEADER, &announcement(LEADER), START));
        assert!(allowances.affords(LEADER, &Bill::of_empty_block(), START));
        assert!(allowances.affords(ME, &announcement(CHEATER), START));
    }

    #[test]
    fn a_leader_with_empty_purses_has_room_for_the_largest_joint_entry() {
        let mut allowances = Allowances::new(Committee::Seven, ME);
        spend(&mut allowances, LEADER, &Bill::of_empty_block(), START);
        let motion = Bill::default().with(&vec![0; crate::ENTRY_BYTES_MAX], Effect::Joint);
        assert!(allowances.affords(LEADER, &motion, START));
    }

    #[test]
    fn a_block_that_is_passed_over_is_paid_back_and_a_final_one_is_not() {
        let mut allowances = Allowances::new(Committee::Seven, ME);
        let bill = Bill::of_empty_block();
        spend(&mut allowances, LEADER, &bill, START);
        allowances.settle(&final_alone(8));
        assert!(!allowances.affords(LEADER, &bill, START));
        allowances.settle(&final_alone(16));
        assert_eq!(spend(&mut allowances, LEADER, &bill, START), 1);
    }

    #[test]
    fn a_leader_soon_stops_carrying_a_signers_entries_if_every_such_block_is_passed_over() {
        let mut allowances = Allowances::new(Committee::Seven, ME);
        let announcement = |signer| Bill::default().with(&[2; 130], Effect::Unilateral(signer));
        let bill = announcement(CHEATER);
        for turn in 1..=6 {
            assert!(allowances.affords(ME, &bill, START));
            allowances.back(block(7 * turn).block_ref(), 0, bill.clone(), START);
            allowances.settle(&final_alone(7 * turn + 1));
        }
        assert!(!allowances.affords(ME, &bill, START));
        assert!(allowances.affords(ME, &announcement(LEADER), START));
    }

    #[test]
    fn a_day_refills_what_the_stated_bound_counts_on() {
        let mut allowances = Allowances::new(Committee::Seven, ME);
        let bill = Bill::of_empty_block();
        spend(&mut allowances, LEADER, &bill, START);
        let mut blocks = 0;
        for second in 1..=86_400 {
            let now = START + Duration::from_secs(second);
            blocks += spend(&mut allowances, LEADER, &bill, now);
        }
        assert_eq!(blocks * BLOCK_COST_BYTES, 16 * 86_400);
    }
}
