//! Withdrawals for which the operators have no room: rule Q10 of `docs/protocol/inputs.md`.
//!
//! No book can take any number of separate requests. So a request that changes nothing takes no sheet, and all others
//! that wait are merged into one of the key's few sheets of *last resort*.
//!
//! | part | what it decides |
//! | --- | --- |
//! | `rows` | whether a row still has something to withdraw |
//! | `merger` | which rows share the next sheet |
//! | `pace` | when that goes |
//! | `parting` | what goes meanwhile, in case the window closes |
//! | `verdicts` | whether a request that never got a sheet has had its effect |

mod merger;
mod pace;
mod parting;
mod rows;
mod verdicts;

use super::{
    calls::{Call, Patience},
    context::Context,
    fates::{Fates, Outlook},
    register::{Register, Signed},
};
use crate::{
    orders::is_made_up,
    sheet::{Origin, SheetWithValues, Subject},
};
use bulkhead_primitives::{Instant, Window};
use bulkhead_protocol::{bidder::Calendar, limits::FREE_WITHDRAWALS, sheet::SheetId, timing};
pub(super) use merger::Merger;
use merger::{ROWS_MAX, Request};
use pace::{Moment, Urgency};
use parting::Parting;
use rows::{Judge, Remainder};
use std::{collections::BTreeMap, mem, sync::Arc};
pub(super) use verdicts::Verdicts;

/// A sheet that needs no merging, and one that has done what it asks.
type Done = (Arc<SheetWithValues>, SheetId);

#[derive(Default, Clone)]
pub(super) struct Merging {
    windows: BTreeMap<Window, Backlog>,
    /// What the machine's own call is for.
    errand: Option<(Window, Errand)>,
    done: Vec<Done>,
    has_news: bool,
    next_look: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Errand {
    /// A reading, in case another folder has bid where we know of no bid.
    Look,
    /// These two come before each signing. They are not repeated if another process has reserved meanwhile, or two
    /// could keep each other from ever signing.
    Reserve,
    Recover,
}

#[derive(Default, Clone)]
struct Backlog {
    /// Each with the time from which it may be merged.
    waiting: BTreeMap<SheetId, (Arc<SheetWithValues>, Instant)>,
    /// Whether one has come since we last began to read the party's sheets.
    is_unread: bool,
    last: Option<Merged>,
    parting: Parting,
    /// Set once operators have found a merged sheet too long. We cannot know how many loads the party has.
    rows_max: Option<usize>,
}

/// The last sheet of last resort that this process has signed.
#[derive(Clone, Copy)]
struct Merged {
    id: SheetId,
    moment: Moment,
    /// The next then follows without a pause.
    was_full: bool,
}

/// What the machine is to do.
pub(super) enum Step {
    /// In the place of any call of its own that it has made.
    Call(Call),
    Sign(Merger),
}

/// What [`Merging`] goes by.
pub(super) struct Facts<'a> {
    pub calendar: &'a Calendar,
    pub register: &'a Register,
    pub fates: &'a Fates,
    /// Whether the machine's own call has not returned yet.
    pub is_calling: bool,
}

/// Whether the sheet is merged if it finds no room.
pub(super) fn is_mergeable(sheet: &SheetWithValues, context: &Context) -> bool {
    let header = &sheet.sheet.header;
    // A workload's rows must count with their own versions, or not at all.
    let is_played =
        sheet.origin == Origin::Given && header.has_rows() && is_made_up(&context.me.key);
    // The agent makes a plan anew if it is not saved.
    let is_only_a_plan = header.series().plan.is_some() && !header.has_rows();
    header.only_withdraws()
        && !is_only_a_plan
        && header.series().parting.is_none()
        && sheet.origin != Origin::TakenBack
        && context.me.has_signed(header)
        && !is_played
}

impl Merging {
    /// The sheet must be [mergeable](is_mergeable).
    pub fn add(&mut self, sheet: Arc<SheetWithValues>, due: Instant) {
        let backlog = self.windows.entry(sheet.window()).or_default();
        if !backlog.waiting.contains_key(&sheet.id) {
            backlog.is_unread = true;
            backlog.parting.note_request(&sheet);
        }
        let (_, earliest) = backlog.waiting.entry(sheet.id).or_insert((sheet, due));
        *earliest = due.min(*earliest);
        self.has_news = true;
    }

    /// Something has changed that a waiting sheet may depend on.
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn step(&mut self, facts: &Facts, context: &Context) -> Option<Step> {
        let ended = self.errand.take_if(|_| !facts.is_calling);
        let is_time = self.next_look.is_some_and(|it| it <= context.now);
        if !mem::take(&mut self.has_news) && !is_time && ended.is_none() {
            return None;
        }
        self.next_look = None;
        self.windows = self.windows.split_off(&facts.calendar.open);
        if let Some((window, errand)) = self.errand
            && errand != Errand::Look
            && self.windows.contains_key(&window)
        {
            return None;
        }

        let mut unread = None;
        for (&window, backlog) in &mut self.windows {
            let (merger, due) = backlog.next(window, facts, &mut self.done, context);
            if due > context.now {
                self.next_look = Some(self.next_look.map_or(due, |it| it.min(due)));
                if backlog.is_unread && merger.is_some_and(|it| it.urgency == Urgency::Precaution) {
                    unread = unread.or(Some(window));
                }
                continue;
            }
            let Some(merger) = merger else {
                continue;
            };
            let (errand, call) = match ended.filter(|(of, _)| *of == window) {
                _ if !merger.needs_range() => return Some(Step::Sign(merger)),
                Some((_, Errand::Recover)) => return Some(Step::Sign(merger)),
                // Another folder may have bid again since, and that must stand.
                Some((_, Errand::Reserve)) => {
                    (Errand::Recover, Call::Recover(window, Patience::Endless))
                }
                Some((_, Errand::Look)) | None => (Errand::Reserve, Call::Range(window)),
            };
            self.errand = Some((window, errand));
            return Some(Step::Call(call));
        }

        let window = unread.filter(|_| self.errand.is_none())?;
        self.windows.get_mut(&window)?.is_unread = false;
        self.errand = Some((window, Errand::Look));
        let known = facts.register.of(window).sheets.clone();
        Some(Step::Call(Call::TakeBack(window, known)))
    }

    pub fn note_signed(
        &mut self,
        merger: &Merger,
        merged: SheetId,
        calendar: &Calendar,
        context: &Context,
    ) {
        let backlog = self.windows.entry(merger.window).or_default();
        self.has_news = true;
        if merger.parting_serial.is_some() {
            return backlog.parting.note_signed(merger, merged);
        }
        backlog.last = Some(Merged {
            id: merged,
            moment: moment(merger.window, calendar, context),
            was_full: merger.is_full,
        });
        for id in &merger.followed {
            backlog.waiting.remove(id);
        }
    }

    pub fn take_done(&mut self) -> Vec<Done> {
        mem::take(&mut self.done)
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.next_look
    }
}

fn moment(window: Window, calendar: &Calendar, context: &Context) -> Moment {
    let close = calendar.close_of(window);
    Moment {
        now: context.now,
        close,
        left: close.since(context.exchange_time),
        period: calendar.schedules.of(window.round).period,
        round_trip: context.round_trip,
    }
}

impl Backlog {
    /// The next sheet as it would be now, and when to sign it or to look again.
    fn next(
        &mut self,
        window: Window,
        facts: &Facts,
        done: &mut Vec<Done>,
        context: &Context,
    ) -> (Option<Merger>, Instant) {
        let Facts { fates, .. } = facts;
        let me = &context.me;
        (self.waiting).retain(|id, _| fates.outlook(id) != Outlook::Counts);
        let Some(rule) = me.rules.get(&me.shards.rules().of(window.round).program) else {
            return (None, Instant::NEVER);
        };
        if let Some(last) = self.last {
            let overdue = last.moment.now + context.timeout(timing::HEARTBEAT);
            match (fates.outlook(&last.id), fates.sheet(&last.id)) {
                // What comes meanwhile shares the next sheet.
                (Outlook::Open, _) if context.now < overdue => return (None, overdue),
                (Outlook::Fails, Some(refused)) => self.shorten(refused),
                _ => {}
            }
        }
        let too_long = self.parting.take_answers(fates, me.roster.committee());
        if let Some(refused) = too_long.and_then(|it| fates.sheet(&it)) {
            self.shorten(refused);
        }

        let signed = facts.register.of(window);
        let mut judge = Judge::new(signed, fates, &rule.program.form, me.party);
        let mut requests = Vec::new();
        let mut next_due = Instant::NEVER;
        let first_done = done.len();
        for (sheet, due) in self.waiting.values() {
            if *due > context.now {
                next_due = next_due.min(*due);
                continue;
            }
            match request_of(sheet, &mut judge, signed) {
                Ok(request) => requests.push(request),
                Err(by) => done.push((sheet.clone(), by)),
            }
        }
        let resorts = signed.last_resorts.iter().map(|it| &it.sheet.header);
        let resorts = Vec::from_iter(resorts.filter(|it| me.has_signed(it)));
        let has_merged_a_floor = resorts.iter().any(|it| it.series().floor > 0);
        let rows_max = self.rows_max.unwrap_or(ROWS_MAX);
        let merger = Merger::of(&requests, rows_max, has_merged_a_floor);
        // A parting sheet pushes out the one before, which may have had the rows of a merged sheet that is not saved yet.
        let unsaved = (signed.last_resorts.iter())
            .filter(|it| fates.outlook(&it.id) == Outlook::Open && is_mergeable(it, context));
        requests.extend(unsaved.filter_map(|it| request_of(it, &mut judge, signed).ok()));
        requests.retain(|it| it.sheet.sheet.header.series().tombstones.is_empty());
        let all_unsaved = merger
            .as_ref()
            .and_then(|_| Merger::of(&requests, rows_max, has_merged_a_floor));
        for (sheet, _) in &done[first_done..] {
            self.waiting.remove(&sheet.id);
        }

        if let Some(merger) = &merger {
            let last = self.last.filter(|it| !it.was_full).map(|it| it.moment);
            let moment = moment(window, facts.calendar, context);
            let wait = pace::wait(merger.urgency, resorts.len() as u64, last, moment);
            next_due = wait.map_or(next_due, |it| next_due.min(context.now + it));
        }
        let parting = all_unsaved.filter(|_| next_due > context.now);
        match parting.and_then(|it| self.parting.next(&it)) {
            Some(parting) => (Some(parting), context.now),
            None => (merger, next_due),
        }
    }

    /// The next sheets get half the rows of this one, which the operators have found too long.
    fn shorten(&mut self, refused: &SheetWithValues) {
        let half = refused.row_versions().count() / 2;
        let rows_max = half.max(FREE_WITHDRAWALS as usize);
        if self.rows_max.is_none_or(|it| rows_max < it) {
            self.rows_max = Some(rows_max);
            self.parting.begin_anew();
        }
    }
}

/// What is left to do of the sheet, or else a sheet that has done it.
fn request_of<'a>(
    sheet: &'a SheetWithValues,
    judge: &mut Judge,
    signed: &Signed,
) -> Result<Request<'a>, SheetId> {
    let series = sheet.sheet.header.series();
    let mut request = Request {
        sheet,
        rows: Vec::new(),
        disowns: series.disowns && !signed.is_disowned,
        is_undecided: false,
        is_outranked: false,
    };
    let mut done_by = None;
    for (subject, version) in sheet.versions().filter(|(it, _)| *it != Subject::Plan) {
        match judge.remainder(sheet, subject, version) {
            Remainder::Done(by) => done_by = Some(by),
            Remainder::Undecided => request.is_undecided = true,
            Remainder::Outranked => request.is_outranked = true,
            Remainder::Withdraw(target) => request.rows.push((target, subject)),
        }
    }
    let is_left = request.is_undecided || request.is_outranked || request.disowns;
    match done_by {
        Some(by) if !is_left && request.rows.is_empty() => Err(by),
        _ => Ok(request),
    }
}
