//! What each party may send, and what all of that may add up to.
//!
//! Every party has a [`Quota`] of its own, and the ledger lets the quotas
//! of a round add up to the deployment's [`Capacity`] at most. So nothing that one party sends can
//! use up the room of another.
//!
//! Half a million quotas must each be small, and most go unused. So a part of the capacity may be a
//! [`Pool`], from which the parties that trade *borrow* what they need beyond their quotas.
//!
//! A sheet takes room in the shard that takes it, and a bid in the shard that clears it. So a party
//! has its sheets once, and its bids once for each shard.

use serde::{Deserialize, Serialize};

/// A party with more than so many quotas of postings in the agreed set has *overdrawn*. In a program
/// with groups the same holds for bids. The budget pays for this many of every party (rules Q1 to Q3).
///
/// An honest client signs one quota at most. The second is slack for sheets that were never saved,
/// and that cheating operators hide from it after it has lost its disk.
pub const QUOTAS_MAX: u64 = 2;

/// A party has as many sheets again for withdrawals, up to this many. Each can withdraw any number of
/// bids, and takes as much room as any other sheet.
pub const WITHDRAWAL_SHEETS_MAX: u64 = 32;

/// Once no other room is left, each key has this many more sheets to withdraw in. A client merges all that waits into
/// each, and spreads them over what is left of the window. The last is only for a sheet that replaces others.
pub const LAST_RESORT_SHEETS: u64 = 32;

/// So many parting sheets of one key may enter a book: of each process the latest, and the latest that is sighted.
pub const PARTING_SHEETS: u64 = 2 * crate::account::DEVICES_MAX as u64;

/// So many of a key's latest withdrawals that have found no room are taken at the close. That covers those which their
/// bidder has had no time to merge.
pub const OVERFLOW_SHEETS: u64 = 64;

/// A sheet that only withdraws may have so many rows beyond those that its party can have placed.
pub const FREE_WITHDRAWALS: u64 = 64;

/// What one party may send in one window.
///
/// Sheets that only withdraw come on top, so that a party at its quota can still take back all that it
/// has sent. [`room`](crate::room) has the rules.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quota {
    /// For the auctions of any one shard. An amendment counts as one more.
    pub bids: u64,
    /// All of them go to its intake shard.
    pub sheets: u64,
    /// The party may use only the slots below this, however many an input has.
    pub slots: u16,
    /// How many auctions it may post for the next round, if the program lets it post. A change counts as one more.
    pub postings: u64,
    /// Whether it may go beyond these while the [`Pool`] lasts.
    pub borrows: bool,
    /// Whether the administrators have chosen none of its numbers for this party alone. A later command, or a new
    /// version of the rule, may then cut anew those that they have not chosen for its role.
    pub is_default: bool,
}

/// Some of a quota's numbers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaChoice {
    pub bids: Option<u64>,
    pub sheets: Option<u64>,
    pub slots: Option<u16>,
    pub postings: Option<u64>,
    pub borrows: Option<bool>,
}

impl QuotaChoice {
    /// These numbers, and the rest from `other`.
    pub fn over(self, other: Quota) -> Quota {
        Quota {
            bids: self.bids.unwrap_or(other.bids),
            sheets: self.sheets.unwrap_or(other.sheets),
            slots: self.slots.unwrap_or(other.slots),
            postings: self.postings.unwrap_or(other.postings),
            borrows: self.borrows.unwrap_or(other.borrows),
            is_default: other.is_default,
        }
    }

    pub fn or(self, other: Self) -> Self {
        Self {
            bids: self.bids.or(other.bids),
            sheets: self.sheets.or(other.sheets),
            slots: self.slots.or(other.slots),
            postings: self.postings.or(other.postings),
            borrows: self.borrows.or(other.borrows),
        }
    }
}

impl Quota {
    /// For a deployment that states no capacity.
    pub const UNLIMITED: Self = Self {
        bids: u64::MAX,
        sheets: u64::MAX,
        slots: 256,
        postings: u64::MAX,
        borrows: false,
        is_default: false,
    };

    /// What it becomes under a new version of the rule, in which its role has this default.
    pub fn under(self, default: Self, could_post: bool) -> Self {
        if self.is_default {
            return default;
        }
        // Nobody can choose no bids or no sheets, nor postings for a party that cannot post.
        let or_default = |own: u64, default: u64| if own == 0 { default } else { own };
        Self {
            bids: or_default(self.bids, default.bids),
            sheets: or_default(self.sheets, default.sheets),
            postings: if could_post {
                self.postings
            } else {
                or_default(self.postings, default.postings)
            },
            ..self
        }
    }

    /// The sheets that come on top for withdrawals, and are nobody else's.
    pub const fn withdrawal_sheets(&self) -> u64 {
        if self.sheets < WITHDRAWAL_SHEETS_MAX {
            self.sheets
        } else {
            WITHDRAWAL_SHEETS_MAX
        }
    }

    /// With those that only withdraw.
    pub const fn all_sheets(&self) -> u64 {
        self.sheets.saturating_add(self.withdrawal_sheets())
    }

    /// The largest quota of sheets for which [`Self::all_sheets`] is within this room.
    pub fn sheets_within(room: u64) -> u64 {
        (room / 2).max(room.saturating_sub(WITHDRAWAL_SHEETS_MAX))
    }
}

/// What one shard of one window has room for. All parties' quotas may add up to its bids, and those
/// of the parties whose sheets it takes to its sheets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    pub bids: u64,
    pub sheets: u64,
    /// An auction has a listing and a result even if nobody bids in it. The quotas of postings and
    /// the administrators' listing may add up to this many for each clearing shard.
    ///
    /// It also bounds the keys of persistent state that all rounds and shards have ever listed or
    /// may yet post, since all of them can come to wait in one shard.
    pub auctions: u64,
    /// For a rule with an output to every sender: how many pairs of a party and an auction that it
    /// bids in there may be.
    pub sender_entries: u64,
    /// What a worker needs for one shard at that load. An operator whose workers have less does not
    /// approve it.
    pub memory_bytes: u64,
    /// The same for the disk that the shard's unfinished rounds take.
    pub disk_bytes: u64,
    /// The part of that which it needs at any load.
    pub fixed_disk_bytes: u64,
    /// What is kept for lending. The quotas must fit beside it.
    pub pool: Pool,
}

impl Capacity {
    /// For rehearsals and benchmarks, in which one player speaks for every bidder.
    pub const UNLIMITED: Self = Self {
        bids: u64::MAX,
        sheets: u64::MAX,
        auctions: u64::MAX,
        sender_entries: u64::MAX,
        memory_bytes: 0,
        disk_bytes: 0,
        fixed_disk_bytes: 0,
        pool: Pool::NONE,
    };
}

/// Room in each window that belongs to no party: rules Q6 to Q8 of `docs/protocol/inputs.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    /// In each clearing shard.
    pub bids: u64,
    /// In each intake shard.
    pub sheets: u64,
    /// In each auction.
    pub slots: u64,
    /// In each intake shard.
    pub postings: u64,
}

impl Pool {
    pub const NONE: Self = Self {
        bids: 0,
        sheets: 0,
        slots: 0,
        postings: 0,
    };

    /// The more of each.
    pub fn max(self, other: Self) -> Self {
        Self {
            bids: self.bids.max(other.bids),
            sheets: self.sheets.max(other.sheets),
            slots: self.slots.max(other.slots),
            postings: self.postings.max(other.postings),
        }
    }
}
