//! How much of one party's sheets an operator takes.
//!
//! An operator gives receipts up to a party's quota. But a book may be longer than that, since an operator that
//! recovers adds its peers' books to its own, and cannot tell which of their sheets were saved. So a limit
//! never drops a sheet from a book. It only says how far we follow a peer's, and a book that we have not
//! followed to its end counts for nothing: we do not hold it, and do not recover from it.
//!
//! If the window cannot go on without such a book, the limit grows until the book fits. So a flood may cost
//! time and memory, and never a saved sheet.

use crate::Intake;
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    ledger::{Deployment, Ledger},
    sheet::CheckedSheet,
};
use std::collections::HashMap;

/// At first, a book may hold all that every operator could have given receipts for.
const BOOK_QUOTAS: u64 = 7;
/// The limit grows by that much again for each such stretch in which the window stands still.
const STALL_TICKS: u64 = 50;

/// How many of its quotas one party's sheets may fill.
#[derive(Clone, Copy)]
pub(crate) struct Allowance(u64);

impl Allowance {
    /// An operator gives receipts up to the quota itself.
    pub const RECEIPTS: Self = Self(1);

    /// How far we follow a peer's book.
    pub fn for_book(stalled_ticks: u64) -> Self {
        Self(BOOK_QUOTAS * (1 + stalled_ticks / STALL_TICKS))
    }

    /// What one peer can make us fetch, however often it restarts.
    pub fn for_fetches(stalled_ticks: u64) -> Self {
        Self(2 * Self::for_book(stalled_ticks).0)
    }
}

/// The memory that each party's sheets take.
#[derive(Default, Clone)]
pub(crate) struct Usage {
    bytes: HashMap<Party, u64>,
    total_bytes: u64,
}

impl Usage {
    pub fn has_room(&self, sheet: &CheckedSheet, allowance: Allowance, ledger: &Ledger) -> bool {
        let header = &sheet.header;
        let admission =
            ledger.deployment(header.shard.window.deployment).and_then(|it| it.admission(header.party));
        let limit_bytes = admission.map_or(0, |it| it.quota_bytes.saturating_mul(allowance.0));
        self.with(sheet) <= limit_bytes
    }

    /// Whether the sheet fits its party's share of the memory that a worker has for the shard.
    ///
    /// Quotas may add up to more than that, since few parties fill theirs. So a quarter of it is set aside in
    /// equal parts, and of the rest no party may have more than is left free (the dynamic threshold of Choudhury
    /// and Hahne, 1998). Under pressure the largest senders are refused first.
    pub fn has_share(&self, sheet: &CheckedSheet, memory_bytes: u64, ledger: &Ledger) -> bool {
        let Some(deployment) = ledger.deployment(sheet.header.shard.window.deployment) else { return false };
        let set_aside_bytes = memory_bytes / 4 / deployment.parties().max(1) as u64;
        let fits_beside = |taken_bytes| {
            let free_bytes = (memory_bytes / 4 * 3).saturating_sub(taken_bytes);
            self.with(sheet) <= set_aside_bytes.max(free_bytes)
        };
        // The second sum is never the larger, and takes a look at every party.
        fits_beside(self.total_bytes) || fits_beside(self.total_within_quotas(deployment))
    }

    /// A cheating operator can make us hold many quotas of one party. Those must not shut the other parties out.
    fn total_within_quotas(&self, deployment: &Deployment) -> u64 {
        let mut total_bytes = 0;
        for (party, bytes) in &self.bytes {
            let quota_bytes = deployment.admission(*party).map_or(0, |admission| admission.quota_bytes);
            total_bytes += quota_bytes.min(*bytes);
        }
        total_bytes
    }

    /// What its party would have with this sheet.
    fn with(&self, sheet: &CheckedSheet) -> u64 {
        self.bytes.get(&sheet.header.party).unwrap_or(&0) + sheet.memory_bytes()
    }

    pub fn add(&mut self, sheet: &CheckedSheet) {
        *self.bytes.entry(sheet.header.party).or_default() += sheet.memory_bytes();
        self.total_bytes += sheet.memory_bytes();
    }
}

impl Intake {
    /// Gives receipts for no more sheets than fit in this much memory, whatever the quotas add up to.
    pub fn limit_memory(&mut self, memory_bytes: u64) {
        self.memory_bytes = memory_bytes;
    }

    /// All that we hold counts, and not just our own book: else a party that sent each operator other sheets
    /// would have its share seven times over. A sheet that we hold already takes no more.
    pub(crate) fn has_memory_for(&self, sheet: &CheckedSheet, ledger: &Ledger) -> bool {
        self.has(&sheet.id()) || self.store.usage.has_share(sheet, self.memory_bytes, ledger)
    }

    /// Whether enough peers are talking for the window to go on, and it does not. An outage is no stall, so it
    /// gives a cheater no more room.
    pub(crate) fn is_stalled(&self, ledger: &Ledger) -> bool {
        let peers_heard = match &self.recovery {
            Some(recovery) => recovery.peers_heard(),
            None if self.sealing.closed => self.sealing.peers_heard(),
            None => return false,
        };
        peers_heard + 1 >= ledger.roster().committee().quorum() && !self.is_fixed(ledger)
    }
}
