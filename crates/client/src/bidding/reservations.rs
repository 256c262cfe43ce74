//! The line in which windows wait for their ranges: rules A1 and V6 of `docs/protocol/inputs.md`.
//!
//! Only the first asks to be granted one, since two attempts at once would outbid each other. But its
//! attempt may never end, and its appeal moves no close but its own window's. So the others appeal once
//! they have waited a little.

use super::{
    attempt::{Attempt, Ending, Means},
    context::{CallId, Context, Durable, Effect, Identity, Job},
    ranges::Ranges,
    spending::{Expense, Margin},
};
use bulkhead_primitives::{Instant, OperatorId, Window};
use bulkhead_protocol::{
    appeal::Ruling,
    timing,
    versions::{Mark, Reserved},
};
use std::mem;

#[derive(Default, Clone)]
pub(super) struct Reservations {
    /// It has each window once at most.
    line: Vec<Place>,
    is_held_back: bool,
    /// How many syncs must end before we may reserve.
    awaited_syncs: usize,
}

#[derive(Clone)]
struct Place {
    window: Window,
    /// The call whose expense it is.
    call: Option<CallId>,
    expense: Option<(Expense, Margin)>,
    /// When it begins, if it is not the first by then.
    out_of_turn_due: Instant,
    attempt: Option<Attempt>,
}

impl Reservations {
    /// This does nothing if the window is in line already.
    pub fn join(
        &mut self,
        window: Window,
        call: CallId,
        expense: Option<Expense>,
        context: &Context,
    ) {
        if self.line.iter().any(|place| place.window == window) {
            return;
        }
        self.line.push(Place {
            window,
            call: Some(call),
            expense: expense.map(|expense| (expense, Margin::Affordable)),
            out_of_turn_due: context.now + context.timeout(timing::HEDGE),
            attempt: None,
        });
    }

    /// For a call that has got what it needs in another way. Its attempt may still serve others.
    pub fn leave(&mut self, call: CallId) {
        for place in &mut self.line {
            place.call.take_if(|own| *own == call);
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(Window) -> bool) {
        self.line.retain(|place| is_wanted(place.window));
    }

    pub fn is_asking(&self) -> bool {
        self.attempts().next().is_some()
    }

    /// Any reservation that ends after this call has begun after it.
    pub fn begin_anew(&mut self) {
        for place in &mut self.line {
            place.attempt = None;
        }
    }

    /// No attempt begins while this is set, nor until all that was journaled by its end is durable.
    pub fn hold_back(&mut self, is_held_back: bool, context: &mut Context) {
        let was_held_back = mem::replace(&mut self.is_held_back, is_held_back);
        if was_held_back && !is_held_back {
            self.awaited_syncs += 1;
            context.effects.push(Effect::Sync(Durable::Rivalries));
        }
    }

    pub fn note_synced(&mut self) {
        self.awaited_syncs -= 1;
    }

    /// Otherwise the next process on this folder would take us for a rival to an earlier one's sheets.
    fn may_ask(&self) -> bool {
        !self.is_held_back && self.awaited_syncs == 0
    }

    pub fn hear(
        &mut self,
        operator: OperatorId,
        answer: &Reserved,
        mark: Mark,
        context: &mut Context,
    ) {
        for attempt in self.line.iter_mut().flat_map(|place| &mut place.attempt) {
            attempt.hear(operator, answer, mark, context);
        }
    }

    pub fn hear_ruling(&mut self, window: Window, ruling: &Ruling, me: &Identity) {
        let places = self.line.iter_mut().filter(|place| place.window == window);
        for attempt in places.flat_map(|place| &mut place.attempt) {
            attempt.hear_ruling(ruling, me);
        }
    }

    /// Goes on until one window leaves the line. Gives its call, and whether it has been granted.
    pub fn advance(
        &mut self,
        ranges: &mut Ranges,
        context: &mut Context,
    ) -> Option<(Option<CallId>, bool)> {
        if !self.may_ask() {
            return None;
        }
        for index in 0..self.line.len() {
            let means = if index == 0 {
                Means::Any
            } else {
                Means::AppealOnly
            };
            if let Some(is_granted) = self.line[index].advance(means, ranges, context) {
                return Some((self.line.remove(index).call, is_granted));
            }
        }
        None
    }

    fn attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.line.iter().flat_map(|place| &place.attempt)
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.attempts().flat_map(Attempt::jobs)
    }

    pub fn next_due(&self) -> Option<Instant> {
        let due = |place: &Place| match &place.attempt {
            Some(attempt) => attempt.next_due(),
            None => self.may_ask().then_some(place.out_of_turn_due),
        };
        self.line.iter().filter_map(due).min()
    }
}

impl Place {
    /// Whether it has been granted, once that is known.
    fn advance(
        &mut self,
        means: Means,
        ranges: &mut Ranges,
        context: &mut Context,
    ) -> Option<bool> {
        if means == Means::AppealOnly && context.now < self.out_of_turn_due {
            return None;
        }
        loop {
            let begin = || Attempt::begin(self.window, self.expense, means, ranges, context);
            let attempt = self.attempt.get_or_insert_with(begin);
            if let Ending::Granted { floor, draw } = attempt.advance(means, ranges, context)? {
                ranges.note_reserved(context.me.shard(self.window), floor, draw, self.call);
                return Some(true);
            }
            // Another process may draw at the same time, and leave less room than the margin was cut for.
            let Some((_, margin @ Margin::Affordable)) = &mut self.expense else {
                return Some(false);
            };
            *margin = Margin::None;
            self.attempt = None;
        }
    }
}
