//! What one sheet of last resort is to say.

use super::{pace::Urgency, rows::Target};
use crate::{
    bidding::{
        context::Context,
        register::Register,
        signing::{signer::Signer, withdrawals},
    },
    sheet::{Origin, SheetWithValues, Subject},
};
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{
    limits::FREE_WITHDRAWALS,
    motion::Program,
    series::{PartingNumber, Series, TOMBSTONES_MAX},
    sheet::{Bid, SHEET_BYTES_MAX, SheetId},
    versions::VersionRange,
};
use std::{collections::BTreeSet, sync::Arc};

/// So many withdrawals of bids nearly fill the largest sheet.
pub(super) const ROWS_MAX: usize = SHEET_BYTES_MAX as usize / size_of::<Bid>() - 1024;
/// A cancellation weighs less than so many.
const ROWS_A_CANCELLATION: usize = 16;

/// What is left to do of one sheet that has found no room.
pub(super) struct Request<'a> {
    pub sheet: &'a SheetWithValues,
    /// Its floor is among them.
    pub rows: Vec<(Target, Subject)>,
    /// Whether it is the sheet by which its key disowns.
    pub disowns: bool,
    /// Whether it has other rows, of which we cannot tell yet.
    pub is_undecided: bool,
    pub is_outranked: bool,
}

pub(in crate::bidding) struct Merger {
    pub window: Window,
    /// The sheets that it stands in for. It may do a part of what others ask.
    pub followed: Vec<SheetId>,
    /// Whether one of those is contested.
    pub is_outranked: bool,
    /// Whether it has had to leave out a withdrawal of a live bid.
    pub(super) is_full: bool,
    pub(super) urgency: Urgency,
    /// Set if it is to be taken only at the close. It then stands in for no sheet.
    pub parting_serial: Option<u64>,
    epoch: SeedEpoch,
    subjects: BTreeSet<Subject>,
    series: Series,
}

impl Request<'_> {
    fn series(&self) -> &Series {
        self.sheet.sheet.header.series()
    }

    fn has_floor(&self) -> bool {
        self.rows.iter().any(|(_, it)| *it == Subject::Floor)
    }

    /// `None` if it asks for nothing now.
    fn urgency(&self, has_merged_a_floor: bool) -> Option<Urgency> {
        let is_live = |(target, _): &(Target, Subject)| *target == Target::Live;
        if self.disowns || (self.has_floor() && !has_merged_a_floor) {
            Some(Urgency::Immediate)
        } else if self.is_outranked || self.rows.iter().any(is_live) {
            Some(Urgency::Needed)
        } else {
            (!self.rows.is_empty() || !self.is_undecided).then_some(Urgency::Precaution)
        }
    }
}

impl Merger {
    /// All that fits one sheet of `rows_max` rows. Rows and tombstones cannot share one.
    pub(super) fn of(
        requests: &[Request],
        rows_max: usize,
        has_merged_a_floor: bool,
    ) -> Option<Self> {
        let first = requests.first()?.sheet;
        let empty = |urgency| Self {
            window: first.window(),
            followed: Vec::new(),
            is_outranked: false,
            is_full: false,
            urgency,
            parting_serial: None,
            epoch: first.sheet.header.seed_epoch(),
            subjects: BTreeSet::new(),
            series: Series::default(),
        };
        let (of_rows, of_tombstones): (Vec<_>, Vec<_>) =
            (requests.iter()).partition(|it| it.series().tombstones.is_empty());
        let urgencies = of_rows.iter().map(|it| it.urgency(has_merged_a_floor));
        let urgency = urgencies.max().flatten();
        if urgency < Some(Urgency::Needed) && !of_tombstones.is_empty() {
            return Some(empty(Urgency::Needed).with_tombstones(&of_tombstones));
        }
        Some(empty(urgency?).with_rows(&of_rows, rows_max))
    }

    fn with_tombstones(mut self, requests: &[&Request]) -> Self {
        for request in requests {
            let more = &request.series().tombstones;
            if self.series.tombstones.len() + more.len() <= TOMBSTONES_MAX {
                self.series.tombstones.extend(more);
                self.followed.push(request.sheet.id);
            }
        }
        self
    }

    /// Operators take a row for each that the party has placed, and a few more. Only those few go to rows that may
    /// withdraw nothing, so no number of them can keep out one that does.
    fn with_rows(mut self, requests: &[&Request], rows_max: usize) -> Self {
        let mut rows = Vec::from_iter(requests.iter().flat_map(|it| &it.rows));
        rows.sort_by_key(|(target, _)| *target);
        let mut weight = 0;
        let mut free_rows = FREE_WITHDRAWALS;
        for &(target, subject) in rows {
            let is_live = target == Target::Live;
            if subject == Subject::Floor || self.subjects.contains(&subject) {
                continue;
            }
            if self.subjects.len() >= rows_max || weight >= ROWS_MAX || (!is_live && free_rows == 0)
            {
                self.is_full = is_live;
                break;
            }
            self.subjects.insert(subject);
            free_rows -= u64::from(!is_live);
            weight += match subject {
                Subject::Load(_) => ROWS_A_CANCELLATION,
                _ => 1,
            };
        }
        for request in requests {
            self.series.disowns |= request.disowns;
            if request.has_floor() {
                self.series.floor = self.series.floor.max(request.series().floor);
            }
            let is_taken =
                |(_, it): &(_, Subject)| *it == Subject::Floor || self.subjects.contains(it);
            if !request.is_undecided && request.rows.iter().all(is_taken) {
                self.followed.push(request.sheet.id);
                self.is_outranked |= request.is_outranked;
            }
        }
        self
    }

    /// Its floor is among them.
    pub(super) fn withdrawn(&self) -> impl Iterator<Item = Subject> {
        let floor = (self.series.floor > 0).then_some(Subject::Floor);
        self.subjects.iter().copied().chain(floor)
    }

    pub(super) fn as_parting(&self, serial: u64) -> Self {
        Self {
            followed: Vec::new(),
            is_outranked: false,
            parting_serial: Some(serial),
            subjects: self.subjects.clone(),
            series: self.series.clone(),
            ..*self
        }
    }

    pub fn needs_range(&self) -> bool {
        !self.subjects.is_empty() || self.is_outranked
    }

    /// `range` is ours in its window.
    pub fn sign(
        &self,
        range: VersionRange,
        register: &Register,
        program: &Program,
        context: &mut Context,
    ) -> Arc<SheetWithValues> {
        let mut signer = Signer::new(register, range, None, program, context);
        let mut header = signer.header(self.window, self.epoch);
        header.set_series(Series {
            is_last_resort: true,
            parting: self.parting_serial.map(|serial| PartingNumber {
                process: range.mark,
                serial,
            }),
            disowns: self.series.disowns || header.series().disowns,
            ..self.series.clone()
        });
        let origin = match self.needs_range() {
            true => Origin::Chosen(range),
            false => Origin::Given,
        };
        withdrawals::sign(&mut signer, header, &self.subjects, origin)
    }
}
