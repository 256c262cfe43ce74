//! Withdrawals for which the operators have no room: rule Q10 of `docs/protocol/inputs.md`.
//!
//! No book can take any number of separate requests. So all that waits is merged into one of the key's few sheets of
//! *last resort*. The first of those go at once, and the others at halving distances from the close. A withdrawal
//! therefore waits half of what is left of its window at most, however many came before it.

use super::{
    context::Context,
    fates::{Fates, Outlook},
    register::{Mention, Register, Signed},
    signing::{signer::Signer, withdrawals},
};
use crate::{
    orders::is_made_up,
    sheet::{Origin, SheetWithValues, Subject},
};
use bulkhead_primitives::{Instant, Time, Window};
use bulkhead_protocol::{
    bidder::Calendar,
    limits::LAST_RESORT_SHEETS,
    motion::Program,
    series::Series,
    sheet::{SHEET_BYTES_MAX, SheetId},
    timing,
    versions::VersionRange,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// So many sheets of last resort do not wait for their time.
const UNPACED: u64 = LAST_RESORT_SHEETS / 2;
/// Where administrators close by hand, the pause after each further one begins with this, and doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(250);

#[derive(Default, Clone)]
pub(super) struct Merging {
    windows: BTreeMap<Window, Backlog>,
    next_look: Option<Instant>,
}

#[derive(Default, Clone)]
struct Backlog {
    /// Each with the time from which it may be merged.
    waiting: BTreeMap<SheetId, (Arc<SheetWithValues>, Instant)>,
    /// The last that this process has signed, and when.
    last: Option<(SheetId, Instant)>,
}

/// What one sheet of last resort is to say.
#[derive(Default)]
pub(super) struct Merger {
    /// Those that it stands in for.
    pub sheets: Vec<Arc<SheetWithValues>>,
    /// Theirs together, which is no less than its own.
    weight_bytes: u64,
    subjects: BTreeSet<Subject>,
    /// One that is withdrawn already. If nothing else is left, it is the sheet's only row, which is free.
    repeated: Option<Subject>,
    series: Series,
}

/// Whether the sheet is merged if it finds no room.
pub(super) fn is_mergeable(sheet: &SheetWithValues, context: &Context) -> bool {
    let header = &sheet.sheet.header;
    // A workload's rows must count with their own versions, or not at all.
    let is_played =
        sheet.origin == Origin::Given && header.has_rows() && is_made_up(&context.me.key);
    header.only_withdraws()
        && !header.series().is_last_resort
        && sheet.origin != Origin::TakenBack
        && context.me.has_signed(header)
        && !is_played
}

/// It spares every later withdrawal, so it never waits.
fn is_urgent(sheet: &SheetWithValues) -> bool {
    let series = sheet.sheet.header.series();
    series.floor > 0 || series.disowns
}

/// The version of a withdrawal that counts, if no row that we know of can outrank it.
fn withdrawn_at(mentions: &[Mention], fates: &Fates) -> Option<u64> {
    let decides = |it: &&Mention| match fates.outlook(&it.sheet) {
        Outlook::Counts => true,
        Outlook::Open | Outlook::Fails => !it.withdraws,
    };
    let last = mentions
        .iter()
        .filter(decides)
        .max_by_key(|it| it.version)?;
    last.withdraws.then_some(last.version)
}

/// How many rows of last resort no bid that we know of can need. There is one at least for each that has been placed.
fn spare_rows(signed: &Signed, fates: &Fates) -> usize {
    let mut spare = 0;
    for (auction, input, slot) in signed.slots() {
        let mentions = signed.mentions(Subject::Slot(auction, input, slot));
        let counts = |it: &&Mention| !it.withdraws && fates.outlook(&it.sheet) == Outlook::Counts;
        let stands = withdrawn_at(&mentions, fates).is_none();
        spare += mentions
            .iter()
            .filter(counts)
            .count()
            .saturating_sub(stands.into());
    }
    let resorts = signed.last_resorts.iter();
    spare.saturating_sub(resorts.map(|it| it.sheet.header.bids.len()).sum())
}

impl Merging {
    /// The sheet must be [mergeable](is_mergeable).
    pub fn add(&mut self, sheet: Arc<SheetWithValues>, due: Instant) {
        let backlog = self.windows.entry(sheet.window()).or_default();
        let (_, earliest) = backlog.waiting.entry(sheet.id).or_insert((sheet, due));
        *earliest = due.min(*earliest);
    }

    /// What is to be signed now, once we have a range and the party's sheets.
    pub fn due(
        &mut self,
        calendar: Option<&Calendar>,
        register: &Register,
        fates: &Fates,
        context: &Context,
    ) -> Option<Merger> {
        self.next_look = None;
        let calendar = calendar?;
        self.windows = self.windows.split_off(&calendar.open);
        for (window, backlog) in &mut self.windows {
            let waiting = &mut backlog.waiting;
            waiting.retain(|id, _| fates.outlook(id) != Outlook::Counts);
            if waiting.is_empty() {
                continue;
            }
            self.next_look = Some(context.now + timing::BACKOFF_MIN);
            // What comes meanwhile shares the next sheet.
            if (backlog.last).is_some_and(|(id, _)| fates.outlook(&id) == Outlook::Open) {
                continue;
            }
            let resorts = register.of(*window).last_resorts.iter();
            let used = resorts.filter(|it| context.me.has_signed(&it.sheet.header));
            let is_time = backlog.is_time(used.count() as u64, *window, calendar, context);
            let mut merger = Merger::default();
            let mut superseded = Vec::new();
            for (sheet, due) in backlog.waiting.values() {
                if *due <= context.now && (is_time || is_urgent(sheet)) {
                    superseded.extend(merger.take(sheet, register, fates));
                }
            }
            for id in superseded {
                backlog.waiting.remove(&id);
            }
            if !merger.sheets.is_empty() {
                return Some(merger);
            }
        }
        None
    }

    pub fn note_signed(&mut self, merger: &Merger, merged: &SheetWithValues, now: Instant) {
        let backlog = self.windows.entry(merged.window()).or_default();
        backlog.last = Some((merged.id, now));
        for sheet in &merger.sheets {
            backlog.waiting.remove(&sheet.id);
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.next_look
    }
}

impl Backlog {
    /// Whether the next sheet of last resort may go, after so many.
    fn is_time(&self, used: u64, window: Window, calendar: &Calendar, context: &Context) -> bool {
        // Operators keep the last for a sheet that withdraws everything.
        if used + 1 >= LAST_RESORT_SHEETS {
            return false;
        }
        let Some(paced) = used.checked_sub(UNPACED) else {
            return true;
        };
        let close = calendar.close_of(window);
        if close == Time::NEVER {
            let pause = FIRST_PAUSE * (1 << paced);
            return self.last.is_none_or(|(_, at)| at + pause <= context.now);
        }
        close.since(context.wall_clock) <= calendar.schedules.of(window.round).period / (2 << paced)
    }
}

impl Merger {
    pub fn window(&self) -> Window {
        self.sheets[0].window()
    }

    pub fn needs_range(&self) -> bool {
        !self.subjects.is_empty() || self.repeated.is_some()
    }

    /// Adds the sheet if it can. Gives its id if it is not to be merged: later decisions have left nothing of it, or it
    /// withdraws nothing that we know of, and would take the room of what does.
    fn take(
        &mut self,
        sheet: &Arc<SheetWithValues>,
        register: &Register,
        fates: &Fates,
    ) -> Option<SheetId> {
        let series = sheet.sheet.header.series();
        let signed = register.of(sheet.window());
        let mut subjects = Vec::new();
        let mut repeated = None;
        let mut is_needed = is_urgent(sheet) || !series.tombstones.is_empty();
        for (subject, version) in sheet.row_versions() {
            let mentions = signed.mentions(subject);
            // A merged row gets a new version, which must not undo what the party has said since.
            let later = mentions.iter().filter(|it| it.version > version);
            match later.map(|it| fates.outlook(&it.sheet)).min() {
                Some(Outlook::Counts) => continue,
                Some(Outlook::Open) => return None,
                Some(Outlook::Fails) | None => {}
            }
            match (withdrawn_at(&mentions, fates), sheet.origin) {
                // No other folder's row can lie between two versions of one range.
                (Some(earlier), Origin::Chosen(range)) if earlier > range.floor => {
                    repeated = Some(subject);
                }
                (earlier, _) => {
                    // A load may be from an earlier round.
                    let is_known = !matches!(subject, Subject::Slot(..))
                        || mentions.iter().any(|it| !it.withdraws);
                    is_needed |= earlier.is_none() && is_known;
                    subjects.push(subject);
                }
            }
        }
        if !is_needed {
            let has_room = || self.subjects.len() + subjects.len() <= spare_rows(signed, fates);
            let is_worth_it = match subjects.len() {
                0 => repeated.is_some(),
                1 if self.subjects.is_empty() => true,
                _ => has_room(),
            };
            if !is_worth_it {
                return Some(sheet.id);
            }
        }
        let has_tombstones = !series.tombstones.is_empty() || !self.series.tombstones.is_empty();
        let weight_bytes = self.weight_bytes + sheet.sheet.weight_bytes();
        let is_full = has_tombstones || weight_bytes > SHEET_BYTES_MAX;
        if self.sheets.is_empty() || !is_full {
            self.sheets.push(sheet.clone());
            self.weight_bytes = weight_bytes;
            self.subjects.extend(subjects);
            self.repeated = self.repeated.or(repeated);
            self.series.floor = series.floor.max(self.series.floor);
            self.series.disowns |= series.disowns;
            self.series.tombstones.extend(&series.tombstones);
        }
        None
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
        let epoch = self.sheets[0].sheet.header.seed_epoch();
        let mut header = signer.header(self.window(), epoch);
        header.set_series(Series {
            is_last_resort: true,
            ..self.series.clone()
        });
        let origin = match self.needs_range() {
            true => Origin::Chosen(range),
            false => Origin::Given,
        };
        let repeated = BTreeSet::from_iter(self.repeated);
        let subjects = match self.subjects.is_empty() {
            true => &repeated,
            false => &self.subjects,
        };
        withdrawals::sign(&mut signer, header, subjects, origin)
    }
}
