//! How a party's processes share a [strict quota](crate::limits::QUOTAS_MAX), whatever disks they lose:
//! rules Q4 and Q5 of `docs/protocol/inputs.md`.
//!
//! A process cannot count what earlier ones have signed, since cheaters may hide the sheets that were
//! never saved, and bring them out at the close. So it signs only rows that it has *drawn*. A [`Draw`] is
//! a stretch of the rows that a party may have in one window, and is part of a
//! [reservation](crate::versions::Reservation). A worker grants none that begins before the end of
//! another process's. Two quorums share an honest worker, so no two draws overlap, and all that the
//! processes sign fits under the end of the last.
//!
//! A thief may have drawn everything. So a party's [later keys](crate::later_key) draw from a stretch of their own.
//! It is shorter by what the round's own key has drawn, unless they have [disowned](crate::series) that key.

use serde::{Deserialize, Serialize};

/// Twice as many as an account has devices, all of which may draw at once.
const MARGIN_DIVISOR: u64 = 16;

/// So many of each kind that a quota limits. Terms are bids.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub bids: u64,
    pub postings: u64,
}

impl Rows {
    pub const MAX: Self = Self {
        bids: u64::MAX,
        postings: u64::MAX,
    };

    pub(crate) fn kinds(self) -> [u64; 2] {
        [self.bids, self.postings]
    }

    fn combine(self, other: Self, each: fn(u64, u64) -> u64) -> Self {
        Self {
            bids: each(self.bids, other.bids),
            postings: each(self.postings, other.postings),
        }
    }

    pub fn saturating_add(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        self.combine(other, u64::saturating_sub)
    }

    /// The greater of each kind.
    pub fn max(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }
}

/// The rows of one window that one process may sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// It must have opened, since workers keep only the draws of a party's latest rounds.
    pub round: u64,
    pub stage: u8,
    pub from: Rows,
    pub until: Rows,
    /// Only for a later key: how far the round's own key may have drawn. That is [`Rows::MAX`] once it is disowned.
    pub beside: Option<Rows>,
}

impl Draw {
    pub fn rows(&self) -> Rows {
        self.until.saturating_sub(self.from)
    }

    pub(crate) fn window(&self) -> (u64, u8) {
        (self.round, self.stage)
    }

    /// Whether it takes rows that do not all lie beyond the other's.
    pub(crate) fn clashes_with(&self, other: &Self) -> bool {
        let passed = match (self.beside, other.beside) {
            (Some(beside), None) => beside,
            _ => self.from,
        };
        let shortfall = other.until.saturating_sub(passed);
        self.window() == other.window() && self.takes_any_kind_of(shortfall)
    }

    fn takes_any_kind_of(&self, rows: Rows) -> bool {
        self.rows().combine(rows, u64::min) != Rows::default()
    }
}

/// Which of its party's keys a process has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Drawer {
    /// The round's own.
    FirstKey,
    /// The round's own key is known to have drawn so far.
    LaterKey(Rows),
    /// A later key that has disowned the first, in a sheet that is saved.
    Disowner,
}

/// What a process wants to draw.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Need {
    pub round: u64,
    pub stage: u8,
    /// The end of this process's last draw in the window. Workers compare only different processes'.
    pub from: Rows,
    pub rows: Rows,
    /// How many of those it could do without.
    pub margin: Rows,
    pub drawer: Drawer,
    /// With more than this in the agreed set, the party has overdrawn.
    pub ceiling: Rows,
}

impl Need {
    pub(crate) fn draw(&self) -> Draw {
        Draw {
            round: self.round,
            stage: self.stage,
            from: self.from,
            until: self.from.saturating_add(self.rows),
            beside: match self.drawer {
                Drawer::FirstKey => None,
                Drawer::LaterKey(of_first_key) => Some(of_first_key),
                Drawer::Disowner => Some(Rows::MAX),
            },
        }
    }

    /// Moves beyond another process's draw. That process may be moving beyond ours, and each step loses
    /// all that was asked for. So the margin shrinks fast enough for the steps to add up to little.
    pub(crate) fn give_way_to(&mut self, taken: &Draw) {
        match (&mut self.drawer, taken.beside) {
            (Drawer::LaterKey(known), None) => *known = known.max(taken.until),
            _ => self.from = self.from.max(taken.until),
        }
        let needed = self.rows.saturating_sub(self.margin);
        self.margin.bids /= MARGIN_DIVISOR;
        self.margin.postings /= MARGIN_DIVISOR;
        self.rows = needed.saturating_add(self.margin);
    }

    pub(crate) fn is_over_ceiling(&self) -> bool {
        let draw = self.draw();
        let total = match self.drawer {
            // Until it is disowned, the first key's rows count towards overdrawing too.
            Drawer::LaterKey(of_first_key) => draw.until.saturating_add(of_first_key),
            Drawer::FirstKey | Drawer::Disowner => draw.until,
        };
        draw.takes_any_kind_of(total.saturating_sub(self.ceiling))
    }
}

#[cfg(test)]
mod tests;
