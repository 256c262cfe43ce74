//! When a sheet goes to an operator again: rule R1 of `docs/protocol/inputs.md`.
//!
//! A worker takes each party's sheets in order, and answers all that it has read. So a sheet without an
//! answer is most likely in a queue, and a copy would only make that longer. It is taken for lost once the
//! operator has answered a later one, and has had as long again as that took. A worker that puts a sheet off does
//! so ahead of the receipts for earlier ones, so that shows nothing. If the operator answers none, only the latest is sent again, as a
//! *probe*, whose answer then shows what is lost. This is TCP's RACK-TLP (RFC 8985). A worker says nothing of
//! a sheet that too few of its peers have, so each probe has one sheet more than the last.
//!
//! A probe waits for twice as long as the operator has lately taken to answer a sheet. That delays nothing
//! that is known to be lost, and a cheater can put off only the probes that go to itself.
//!
//! An operator that is recovering or suspended *puts off* every sheet. Only the latest of those is sent again
//! soon, and the others follow once the operator gives any other answer in that window.
//!
//! Every pause doubles with each repeat, since a cheater can ask for ever.
//!
//! While the operators are [overloaded](crate::answer_times::Overload), a probe is held back for up to the longest pause.
//! So it is from a window's close until it is agreed, when they answer nothing under R4.

use super::context::Context;
use bulkhead_primitives::{Instant, OperatorId, Window};
use bulkhead_protocol::timing;
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

/// A sheet's place in the order of signing.
pub(super) type Position = u64;

/// What an operator's answer to a sheet calls for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Repeat {
    Never,
    /// Its receipt is void, or its reason may pass.
    Soon,
    /// It has refused, but so far too few others agree.
    Slowly,
    WhenReady,
}

#[derive(Clone)]
pub(super) struct Resends {
    lines: BTreeMap<(Window, OperatorId), Line>,
    pace: Pace,
    /// Nothing is due before this.
    next_due: Instant,
}

/// What the pauses depend on.
#[derive(Clone)]
struct Pace {
    is_overloaded: bool,
    /// The first window that is not known to be agreed.
    open: Option<Window>,
    /// Whether its close has passed.
    has_closed: bool,
    pause_max: Duration,
    answers: BTreeMap<OperatorId, TimedAnswer>,
}

/// An operator's latest answer to a sheet that was sent after the previous such answer had come.
#[derive(Default, Clone)]
struct TimedAnswer {
    came: Instant,
    took: Duration,
    /// The least that any answer has taken since that previous one was timed. So one stall, or one
    /// loss, does not count as slowness.
    least: Duration,
}

/// The sheets of one window that one operator has been sent. Some may have been settled since.
#[derive(Default, Clone)]
struct Line {
    unanswered: BTreeSet<Position>,
    /// When those were first sent that have had no answer at all.
    first_sent: BTreeMap<Position, Instant>,
    put_off: BTreeSet<Position>,
    due: BTreeMap<Position, Instant>,
    /// How often each has been sent again.
    repeats: BTreeMap<Position, u32>,
    probe_due: Option<Instant>,
    /// When the probe fell due that is being held back.
    held_since: Option<Instant>,
    /// How many there have been since the last answer.
    probes: u32,
}

/// The times that follow from the present one.
#[derive(Clone, Copy)]
struct Clock<'a> {
    context: &'a Context,
    pause_max: Duration,
    /// How long the line's operator may be expected to take.
    answer_time: Duration,
    /// Then a probe without an answer says nothing of its sheet.
    expects_silence: bool,
    is_agreed: bool,
}

impl Pace {
    fn time_answer(&mut self, operator: OperatorId, sent: Instant, now: Instant) {
        let took = now.since(sent);
        let latest = self.answers.entry(operator).or_default();
        if sent < latest.came {
            latest.least = took.min(latest.least);
        } else {
            let least = took.min(latest.took);
            *latest = TimedAnswer {
                came: now,
                took,
                least,
            };
        }
    }

    fn clock<'a>(
        &self,
        (window, operator): (Window, OperatorId),
        context: &'a Context,
    ) -> Clock<'a> {
        let latest = self.answers.get(&operator);
        // One rush says nothing of the next.
        let recent = latest.filter(|it| context.now.since(it.came) < timing::NEAR_CLOSE);
        Clock {
            context,
            pause_max: self.pause_max,
            expects_silence: self.is_overloaded || (self.has_closed && self.open == Some(window)),
            is_agreed: Some(window) < self.open,
            answer_time: recent.map_or(Duration::ZERO, |it| it.least),
        }
    }
}

impl Clock<'_> {
    fn after(self, first_pause: Duration, repeats: u32) -> Instant {
        let pause = first_pause.saturating_mul(1 << repeats.min(16));
        self.context.now + pause.min(self.pause_max.max(first_pause))
    }

    fn probe_after(self, probes: u32) -> Instant {
        let least = (2 * self.answer_time).clamp(timing::RESEND_MIN, timing::RESEND_MAX);
        self.after(self.context.timeout(least), probes)
    }
}

impl Default for Resends {
    fn default() -> Self {
        Self {
            lines: BTreeMap::new(),
            pace: Pace {
                is_overloaded: false,
                open: None,
                has_closed: false,
                pause_max: timing::RESEND_MAX,
                answers: BTreeMap::new(),
            },
            next_due: Instant::NEVER,
        }
    }
}

impl Resends {
    pub fn set_pause_max(&mut self, pause: Duration) {
        self.pace.pause_max = pause;
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.pace.is_overloaded = is_overloaded;
    }

    pub fn set_open(&mut self, window: Option<Window>, has_closed: bool) {
        self.pace.open = window;
        self.pace.has_closed = has_closed;
    }

    /// `change` gives the earliest time that it has set.
    fn change(
        &mut self,
        (window, operator): (Window, OperatorId),
        context: &Context,
        change: impl FnOnce(&mut Line, Clock) -> Instant,
    ) {
        let clock = self.pace.clock((window, operator), context);
        let line = self.lines.entry((window, operator)).or_default();
        self.next_due = self.next_due.min(change(line, clock));
    }

    pub fn note_sent(&mut self, to: (Window, OperatorId), position: Position, context: &Context) {
        self.change(to, context, |line, clock| {
            line.unanswered.insert(position);
            line.first_sent.insert(position, context.now);
            line.probe_by(clock.probe_after(0))
        });
    }

    pub fn note_answer(
        &mut self,
        from: (Window, OperatorId),
        position: Position,
        repeat: Repeat,
        context: &Context,
    ) {
        if let Some(line) = self.lines.get_mut(&from) {
            if let Some(sent) = line.first_sent.remove(&position)
                && repeat != Repeat::WhenReady
            {
                self.pace.time_answer(from.1, sent, context.now);
            }
            self.change(from, context, |line, clock| {
                line.note_answer(position, repeat, clock)
            });
        }
    }

    /// For a sheet to which the operator has a new answer.
    pub fn hurry(&mut self, to: (Window, OperatorId), position: Position, context: &Context) {
        self.change(to, context, |line, clock| {
            line.repeats.remove(&position);
            line.repeat(position, timing::BACKOFF_MIN, clock)
        });
    }

    /// The pauses may have grown while the operators had no answer to give.
    pub fn expect_answers(&mut self, window: Window, context: &Context) {
        let due = context.now + context.timeout(timing::HEDGE);
        for ((of, _), line) in &mut self.lines {
            if *of <= window && line.probe_due.is_some() {
                line.probes = 0;
                self.next_due = self.next_due.min(line.probe_by(due));
            }
        }
    }

    pub fn note_settled(&mut self, window: Window, position: Position, context: &Context) {
        for ((of, operator), line) in &mut self.lines {
            if *of == window {
                // The line may be gone when the slowest answer, and they take at least so long.
                if let Some(sent) = line.first_sent.get(&position) {
                    self.pace.time_answer(*operator, *sent, context.now);
                }
                let clock = self.pace.clock((window, *operator), context);
                self.next_due = self.next_due.min(line.note_settled(position, clock));
            }
        }
    }

    /// Forgets what has been sent on these lines.
    pub fn clear(&mut self, is_cleared: impl Fn(Window, OperatorId) -> bool) {
        self.lines
            .retain(|(window, operator), _| !is_cleared(*window, *operator));
        if self.lines.is_empty() {
            self.next_due = Instant::NEVER;
        }
    }

    /// The sheets to send to each operator now, rising. They are noted as sent.
    pub fn take_due(
        &mut self,
        is_pending: impl Fn(&Position) -> bool,
        context: &Context,
    ) -> Vec<(OperatorId, BTreeSet<Position>)> {
        let mut all = Vec::new();
        if context.now < self.next_due {
            return all;
        }
        let mut earliest = Instant::NEVER;
        for ((window, operator), line) in &mut self.lines {
            let clock = self.pace.clock((*window, *operator), context);
            all.push((*operator, line.take_due(&is_pending, clock)));
            let dues = line.due.values().chain(&line.probe_due);
            earliest = dues.copied().fold(earliest, Instant::min);
        }
        // Looking through every line is worth it only so often.
        self.next_due = earliest.max(context.now + timing::BACKOFF_MIN);
        all
    }

    pub fn next_due(&self) -> Instant {
        self.next_due
    }
}

impl Line {
    fn probe_by(&mut self, due: Instant) -> Instant {
        *self
            .probe_due
            .insert(self.probe_due.map_or(due, |earlier| earlier.min(due)))
    }

    fn repeat(&mut self, position: Position, first_pause: Duration, clock: Clock) -> Instant {
        let repeats = self.repeats.get(&position).copied().unwrap_or(0);
        let due = self.due.entry(position).or_insert(Instant::NEVER);
        *due = clock.after(first_pause, repeats).min(*due);
        *due
    }

    fn note_answer(&mut self, position: Position, repeat: Repeat, clock: Clock) -> Instant {
        let mut earliest = Instant::NEVER;
        // A second answer to one sending shows nothing of the sheets around it.
        if self.unanswered.remove(&position) {
            // Answers overtake each other, since each sheet waits for its sightings.
            let reordering = clock.answer_time.clamp(timing::HEDGE, timing::RESEND_MAX);
            let reordering = clock.context.timeout(reordering);
            while let Some(&overtaken) = self.unanswered.first()
                && overtaken < position
                && repeat != Repeat::WhenReady
            {
                self.unanswered.remove(&overtaken);
                earliest = earliest.min(self.repeat(overtaken, reordering, clock));
            }
            // Nor does an answer to a repeat show that later sheets are in the operator's queue.
            if !self.repeats.contains_key(&position) || self.unanswered.is_empty() {
                self.probes = 0;
                self.probe_due = None;
                self.held_since = None;
                if !self.unanswered.is_empty() {
                    earliest = earliest.min(self.probe_by(clock.probe_after(0)));
                }
            }
        }

        // It may have been taken for lost.
        self.due.remove(&position);
        let mut soon = BTreeSet::new();
        if repeat == Repeat::WhenReady {
            self.put_off.insert(position);
            soon.extend(self.put_off.last().filter(|latest| **latest == position));
        } else {
            soon = mem::take(&mut self.put_off);
            soon.remove(&position);
        }
        match repeat {
            Repeat::Soon => soon.extend([position]),
            Repeat::Slowly => {
                earliest = earliest.min(self.repeat(position, timing::RESEND_MIN, clock))
            }
            Repeat::Never | Repeat::WhenReady => {}
        }
        for position in soon {
            earliest = earliest.min(self.repeat(position, timing::BACKOFF_MIN, clock));
        }
        earliest
    }

    /// It stays among the unanswered, since an answer to it still shows which earlier ones are lost.
    fn note_settled(&mut self, position: Position, clock: Clock) -> Instant {
        self.due.remove(&position);
        self.repeats.remove(&position);
        if self.put_off.remove(&position)
            && let Some(&successor) = self.put_off.last()
            && successor < position
        {
            return self.repeat(successor, timing::BACKOFF_MIN, clock);
        }
        Instant::NEVER
    }

    /// Whether a probe is to go now.
    fn take_probe(&mut self, clock: Clock) -> bool {
        let now = clock.context.now;
        if self.probe_due.take_if(|due| *due <= now).is_none() {
            return false;
        }
        let held_since = self.held_since.take().unwrap_or(now);
        if clock.expects_silence && now.since(held_since) < clock.pause_max {
            self.held_since = Some(held_since);
            self.probe_due = Some(now + timing::HEDGE);
            return false;
        }
        true
    }

    fn take_due(
        &mut self,
        is_pending: impl Fn(&Position) -> bool,
        clock: Clock,
    ) -> BTreeSet<Position> {
        let now = clock.context.now;
        let due = self.due.extract_if(.., |_, due| *due <= now);
        let mut sheets = BTreeSet::from_iter(due.map(|(position, _)| position).filter(&is_pending));
        if self.take_probe(clock) {
            let put_off = self
                .put_off
                .iter()
                .filter(|it| !self.unanswered.contains(it));
            // Once its window is agreed, any sheet gets an answer.
            let is_one_enough = clock.expects_silence || clock.is_agreed;
            let earlier = if is_one_enough { 0 } else { self.probes };
            let latest_first = put_off.chain(&self.unanswered).rev().copied();
            sheets.extend(latest_first.filter(&is_pending).take(earlier as usize + 1));
            self.probes = if sheets.is_empty() {
                0
            } else {
                self.probes + 1
            };
        }
        for position in &sheets {
            self.unanswered.insert(*position);
            *self.repeats.entry(*position).or_default() += 1;
        }
        if !sheets.is_empty() {
            self.probe_by(clock.probe_after(self.probes));
        }
        sheets
    }
}
