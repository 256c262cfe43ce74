//! Signing nothing beyond a strict quota: rules Q1 and Q4 of `docs/protocol/inputs.md`.
//!
//! Honest operators would refuse the excess, but a cheater could put it into its book. With enough
//! of that the party would have overdrawn, and its saved bids would not stand either.
//!
//! So a process counts the rows that its party is known to have signed. Since cheaters may hide others from
//! it, it also signs only rows that it has [drawn](bulkhead_protocol::draws). What a process has drawn and
//! not signed is lost when it ends. It draws ahead only half of what its party can still afford to lose,
//! so no number of restarts takes anything from the quota itself.

use super::{context::Identity, register::Register};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    draws::{Draw, Drawer, Need, Rows},
    limits::{QUOTAS_MAX, Quota},
    sheet::Refusal,
};

/// Rows that are about to be signed, and that fit the quota as far as we know.
#[derive(Clone, Copy)]
pub(crate) struct Expense {
    quota: Quota,
    /// What the party is known to have signed before them.
    spent: Rows,
    /// Only of the kinds that the quota limits.
    rows: Rows,
    drawer: Drawer,
}

impl Expense {
    /// What it takes to sign nothing yet.
    pub(super) fn nothing(
        quota: Quota,
        window: Window,
        register: &Register,
        me: &Identity,
    ) -> Self {
        let signed = register.of(window);
        let drawer = if signed.is_disowned {
            Drawer::Disowner
        } else if me.is_later_key(window.round) {
            Drawer::LaterKey(Rows::default())
        } else {
            Drawer::FirstKey
        };
        Self {
            quota,
            spent: signed.spent(),
            rows: Rows::default(),
            drawer,
        }
    }

    /// Fails if one more sheet with these rows does not fit. It must then never leave this process.
    pub fn add(&mut self, rows: Rows) -> Result<(), Refusal> {
        self.rows = self.rows.saturating_add(self.if_limited(rows));
        let total = self.spent.saturating_add(self.rows);
        if rows.bids > 0 && total.bids > self.quota.bids {
            return Err(Refusal::OverBidQuota(self.quota.bids));
        }
        if rows.postings > 0 && total.postings > self.quota.postings {
            return Err(Refusal::OverPostingQuota(self.quota.postings));
        }
        Ok(())
    }

    fn if_limited(&self, rows: Rows) -> Rows {
        let if_limited = |rows, quota| if quota == u64::MAX { 0 } else { rows };
        Rows {
            bids: if_limited(rows.bids, self.quota.bids),
            postings: if_limited(rows.postings, self.quota.postings),
        }
    }
}

/// Whether a draw is for more than is about to be signed.
#[derive(Clone, Copy)]
pub(crate) enum Margin {
    Affordable,
    None,
}

/// What this process has drawn in one window.
#[derive(Default, Clone, Copy)]
pub(crate) struct Drawn {
    /// Where its last draw ends.
    until: Rows,
    total: Rows,
    unsigned: Rows,
    /// A process that [takes stock](crate::Client::take_stock) means to go on signing, even when no operator
    /// answers. Any other may end after this request, so it draws ahead only as much as it has drawn before.
    pub is_stocked: bool,
}

impl Drawn {
    pub fn covers(&self, expense: &Expense) -> bool {
        expense.rows.saturating_sub(self.unsigned) == Rows::default()
    }

    /// False, and takes nothing, unless it [covers](Self::covers) them.
    pub fn take(&mut self, expense: &Expense) -> bool {
        let is_covered = self.covers(expense);
        if is_covered {
            self.unsigned = self.unsigned.saturating_sub(expense.rows);
        }
        is_covered
    }

    pub fn add(&mut self, draw: Draw) {
        self.until = self.until.max(draw.until);
        self.total = self.total.saturating_add(draw.rows());
        self.unsigned = self.unsigned.saturating_add(draw.rows());
    }

    /// What to draw, if other processes have drawn up to `taken`.
    pub fn need(&self, window: Window, expense: &Expense, margin: Margin, taken: Rows) -> Need {
        let from = self.until.max(taken);
        let rows_of_kind = |of: fn(Rows) -> u64, quota: u64| {
            let wanted = of(expense.rows);
            let spent = of(expense.spent);
            let lost = of(from).saturating_sub(spent + of(self.unsigned));
            let affordable = quota.saturating_mul(QUOTAS_MAX - 1).saturating_sub(lost);
            let ahead = match margin {
                Margin::Affordable if self.is_stocked => affordable / 2,
                Margin::Affordable => of(self.total).min(affordable / 2),
                Margin::None => 0,
            };
            let ahead = ahead.min(quota.saturating_sub(spent + wanted));
            (wanted + ahead).saturating_sub(of(self.unsigned))
        };
        let Quota { bids, postings, .. } = expense.quota;
        let rows = expense.if_limited(Rows {
            bids: rows_of_kind(|rows| rows.bids, bids),
            postings: rows_of_kind(|rows| rows.postings, postings),
        });
        Need {
            round: window.round,
            stage: window.stage,
            from,
            rows,
            margin: rows.saturating_sub(expense.rows.saturating_sub(self.unsigned)),
            drawer: expense.drawer,
            ceiling: Rows {
                bids: bids.saturating_mul(QUOTAS_MAX),
                postings: postings.saturating_mul(QUOTAS_MAX),
            },
        }
    }
}
