//! Whether another process of the party outranks a sheet: rules V5 and V6 of `docs/protocol/inputs.md`.
//!
//! A process signs under its range without asking anybody, so that it can take bids while the
//! operators are out of reach. It may then have missed that another process has reserved a higher
//! one. So while a sheet is on its way, it asks what the workers have granted since.
//!
//! If it ends before the sheet has a fate, the next process on its folder asks in its place. That one
//! journals what it is shown before it reserves anything, since its own range would look like a
//! rival's from then on.
//!
//! A sheet that may be outranked is never signed again under a higher range. Nothing shows whether
//! the other's bid was given before or after ours, and if after, that would overturn an amendment
//! which has been reported as saved. The user is told, and decides.

use super::{
    context::{Context, Job, JobId, Work},
    ranges::Ranges,
    records::{JournalRecord, Rivalry},
};
use crate::sheet::{Fate, Origin, SheetWithValues, Subject};
use bulkhead_primitives::{Instant, OperatorId, Window};
use bulkhead_protocol::{
    bidder::Request,
    incarnation::{KnownIncarnations, Scope},
    sheet::SheetId,
    timing,
    versions::{Confirming, RANGE, Reserved, VersionRange},
};
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

type Nonce = [u8; 16];
type Sheets = BTreeMap<SheetId, Arc<SheetWithValues>>;

/// Finds the *prospect* of each sheet whose versions were chosen: its fate if a quorum signs for it.
#[derive(Default, Clone)]
pub(super) struct Rivals {
    checks: BTreeMap<Nonce, Check>,
    check_of: BTreeMap<SheetId, Nonce>,
    /// The checks whose questions are repeated. The others were put once, with their sheets.
    pressed: BTreeSet<Nonce>,
    /// These have been shown a higher range, and wait for a calendar.
    outbid: Sheets,
    readings: BTreeMap<Window, Readings>,
    prospects: Vec<(SheetId, Fate)>,
}

/// One question about the grants, for sheets that were all signed before it under one range.
#[derive(Clone)]
struct Check {
    range: VersionRange,
    sheets: Sheets,
    question: Job,
    confirming: Confirming,
    /// When we stop waiting for more than a quorum's answers.
    stragglers_due: Instant,
    occasion: Occasion,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    /// This process is sending the sheets for the first time.
    Sending,
    /// It has found them on its disk. It reserves nothing until it has journaled what it is shown.
    Recall,
    /// The same, but it is reserving already, or may.
    LateRecall,
}

/// The readings for verdicts in one window. They take turns, and each serves the sheets that waited
/// before it began.
#[derive(Default, Clone)]
struct Readings {
    under_way: Option<(Job, Sheets)>,
    waiting: Sheets,
}

impl Rivals {
    /// Starts one check for all of these sheets that share a range. Gives the questions that are to go
    /// with the sheets.
    pub fn check(
        &mut self,
        sheets: &[Arc<SheetWithValues>],
        occasion: Occasion,
        incarnations: &BTreeMap<Scope, KnownIncarnations>,
        context: &mut Context,
    ) -> Vec<Request> {
        let mut groups: BTreeMap<VersionRange, Sheets> = BTreeMap::new();
        for sheet in sheets {
            if let Some(range) = sheet.origin.range() {
                let group = groups.entry(range).or_default();
                group.insert(sheet.id, sheet.clone());
            }
        }

        let mut questions = Vec::new();
        for (range, sheets) in groups {
            let scope = context.me.scope_of(range);
            // An answer that was given before the sheets were signed says nothing of them.
            let nonce = context.random.random();
            let request = Request::LastGrant {
                scope,
                range,
                nonce,
            };
            if occasion == Occasion::Sending {
                questions.push(request.clone());
            } else {
                self.pressed.insert(nonce);
            }
            self.check_of.extend(sheets.keys().map(|id| (*id, nonce)));
            let committee = context.me.roster.committee();
            // No range of ours is a rival to a former key's. And the answers come only once its rounds are agreed.
            let is_of_former_key = !range.is_remembered_since(context.me.first_height());
            let occasion = if is_of_former_key {
                Occasion::LateRecall
            } else {
                occasion
            };
            let check = Check {
                range,
                sheets,
                question: context.job(Work::Ask(request)),
                confirming: Confirming::new(
                    committee,
                    scope,
                    range,
                    incarnations.get(&scope).cloned().unwrap_or_default(),
                ),
                stragglers_due: Instant::NEVER,
                occasion,
            };
            self.checks.insert(nonce, check);
        }
        questions
    }

    /// For a sheet that lacks nothing but its prospect. An answer comes ahead of the receipt, so some
    /// have been lost or withheld.
    pub fn press(&mut self, id: &SheetId) {
        self.pressed.extend(self.check_of.get(id));
    }

    pub fn hear(
        &mut self,
        operator: OperatorId,
        nonce: Nonce,
        answer: &Reserved,
        ranges: &mut Ranges,
        context: &mut Context,
    ) {
        let Some(check) = self.checks.get_mut(&nonce) else {
            return;
        };
        let confirming = &mut check.confirming;
        confirming.hear(operator, answer, &context.me.roster);
        let incarnations = confirming.incarnations();
        context.show_to_its_signer(incarnations.end_of(operator, answer.incarnation));
        // With fewer answers, cheaters could keep a rival from us.
        if !confirming.is_answered() {
            return;
        }
        if confirming.is_confirmed() {
            self.end(nonce, ranges, context);
        } else if confirming.is_hopeless() {
            ranges.give_up(check.range.floor);
            self.end(nonce, ranges, context);
        } else {
            // This wait only keeps two cheaters from raising a doubt about every bid.
            let due = context.now + context.timeout(timing::HEDGE);
            check.stragglers_due = check.stragglers_due.min(due);
            self.pressed.insert(nonce);
        }
    }

    fn end(&mut self, nonce: Nonce, ranges: &mut Ranges, context: &mut Context) {
        self.pressed.remove(&nonce);
        let Some(check) = self.checks.remove(&nonce) else {
            return;
        };
        let me = &context.me;
        // Cheaters may show a higher range all the same, which a dead process has only asked for.
        let rivalry = if check.confirming.is_confirmed() {
            Rivalry::RuledOut
        } else if check.confirming.has_rival(&me.roster, me.key.public())
            || ranges.has_rival(check.range, me)
        {
            Rivalry::Shown
        } else {
            Rivalry::Unknown
        };
        for (id, sheet) in check.sheets {
            self.check_of.remove(&id);
            if check.occasion == Occasion::Recall {
                context.append(sheet.window().round, JournalRecord::Rivalry(id, rivalry));
            }
            // Every agent reserves in each window, whether or not it has a bid. Against a fresh range, only sheets count.
            if rivalry == Rivalry::Shown && ranges.is_fresh(&sheet) {
                self.await_reading(sheet);
            } else {
                self.conclude(sheet, rivalry);
            }
        }
    }

    /// Goes on from what the grants have shown.
    pub fn conclude(&mut self, sheet: Arc<SheetWithValues>, rivalry: Rivalry) {
        match rivalry {
            Rivalry::RuledOut if !must_read(&sheet) => self.prospects.push((sheet.id, Fate::Saved)),
            Rivalry::Shown => drop(self.outbid.insert(sheet.id, sheet)),
            Rivalry::RuledOut | Rivalry::Unknown => self.await_reading(sheet),
        }
    }

    fn await_reading(&mut self, sheet: Arc<SheetWithValues>) {
        let readings = self.readings.entry(sheet.window()).or_default();
        readings.waiting.insert(sheet.id, sheet);
    }

    fn contest(&mut self, sheet: &SheetWithValues, ranges: &mut Ranges) {
        if let Some(range) = sheet.origin.range() {
            ranges.give_up(range.floor);
        }
        self.prospects.push((sheet.id, Fate::Contested));
    }

    /// `foreign` are those that the reading has shown, and that were not signed on this folder.
    pub fn take_reading<'a>(
        &mut self,
        id: JobId,
        foreign: impl Iterator<Item = &'a Arc<SheetWithValues>>,
        ranges: &mut Ranges,
    ) {
        let mut readings = self.readings.values_mut();
        let ended = readings.find_map(|it| it.under_way.take_if(|(job, _)| job.id == id));
        let Some((_, sheets)) = ended else {
            return;
        };
        let mut highest = BTreeMap::<Subject, u64>::new();
        for (subject, version) in foreign.flat_map(|sheet| sheet.versions()) {
            let highest = highest.entry(subject).or_default();
            *highest = version.max(*highest);
        }
        let is_outranked = |(subject, version)| {
            let floor = highest.get(&Subject::Floor);
            let is_withdrawn = matches!(subject, Subject::Slot(..)) && floor > Some(&version);
            is_withdrawn || highest.get(&subject) >= Some(&version)
        };
        for (id, sheet) in sheets {
            if sheet.versions().any(is_outranked) {
                self.contest(&sheet, ranges);
            } else {
                self.prospects.push((id, Fate::Saved));
            }
        }
    }

    /// Gives the prospects that have been found since the last call. `open` is the first window that is
    /// not agreed.
    pub fn advance(
        &mut self,
        open: Option<Window>,
        ranges: &mut Ranges,
        context: &mut Context,
    ) -> Vec<(SheetId, Fate)> {
        let is_overdue = |nonce: &&Nonce| self.checks[*nonce].stragglers_due <= context.now;
        let overdue: Vec<Nonce> = self.pressed.iter().filter(is_overdue).copied().collect();
        for nonce in overdue {
            self.end(nonce, ranges, context);
        }
        if let Some(open) = open {
            for sheet in mem::take(&mut self.outbid).into_values() {
                // Once the set is agreed, five operators show every sheet in it, and no other can count.
                // Until then the rival may have signed anything, in a sheet that cheaters hide.
                if open > sheet.window() {
                    self.await_reading(sheet);
                } else {
                    self.contest(&sheet, ranges);
                }
            }
        }
        self.readings
            .retain(|window, readings| readings.advance(*window, context));
        mem::take(&mut self.prospects)
    }

    /// For a sheet that has its fate.
    pub fn forget(&mut self, id: &SheetId, window: Window) {
        if let Some(nonce) = self.check_of.remove(id)
            && let Some(check) = self.checks.get_mut(&nonce)
        {
            check.sheets.remove(id);
            if check.sheets.is_empty() {
                self.checks.remove(&nonce);
                self.pressed.remove(&nonce);
            }
        }
        self.outbid.remove(id);
        if let Some(readings) = self.readings.get_mut(&window) {
            readings.waiting.remove(id);
            if let Some((_, sheets)) = &mut readings.under_way {
                sheets.remove(id);
            }
        }
    }

    fn pressed_checks(&self) -> impl Iterator<Item = &Check> {
        self.pressed.iter().map(|nonce| &self.checks[nonce])
    }

    /// Whether some sheet of an earlier process has neither its rivalry nor its fate in the journal.
    pub fn holds_back_reserving(&self) -> bool {
        self.pressed_checks()
            .any(|check| check.occasion == Occasion::Recall)
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        let readings = self.readings.values().flat_map(|it| &it.under_way);
        let questions = self.pressed_checks().map(|check| &check.question);
        questions.chain(readings.map(|(job, _)| job))
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.pressed_checks()
            .map(|check| check.stragglers_due)
            .min()
    }
}

impl Readings {
    /// False once no sheet waits for a reading.
    fn advance(&mut self, window: Window, context: &mut Context) -> bool {
        self.under_way.take_if(|(_, sheets)| sheets.is_empty());
        if self.under_way.is_none() && !self.waiting.is_empty() {
            let shard = context.me.shard(window);
            tracing::info!(path = "range-unconfirmed", %shard, "looking for another process's bids");
            let job = context.job(Work::Read(shard, BTreeSet::new()));
            self.under_way = Some((job, mem::take(&mut self.waiting)));
        }
        self.under_way.is_some()
    }
}

/// The grants say nothing of a version that a caller gave. So the party's sheets must be read if ours goes
/// on from one, as another process's may too, or if it was chosen before we had read them.
fn must_read(sheet: &SheetWithValues) -> bool {
    match sheet.origin {
        Origin::Chosen(range) => {
            let mut versions = sheet.versions();
            versions.any(|(_, version)| version.saturating_sub(range.floor) > RANGE)
        }
        Origin::ChosenUnread(_) => true,
        Origin::Given | Origin::TakenBack => false,
    }
}
