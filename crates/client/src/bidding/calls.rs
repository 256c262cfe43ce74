//! The calls that have not returned yet. Each has a list of *needs*, which are met in order.

use super::{
    context::{CallId, Context, Effect, Identity, Outcome, Rejection},
    fates::Fates,
    outgoing::Outgoing,
    ranges::Ranges,
    recovery::{Awaited, Recovery},
    register::Register,
    reservations::Reservations,
    signing::loads::PostDraft,
    spending::{Expense, Margin},
    submission::{Content, Obstacle, Setbacks, Submission},
};
use bulkhead_primitives::{Instant, Window};
use bulkhead_protocol::{draws::Rows, limits::Quota, sheet::SheetId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

/// What a caller may wait for.
#[derive(Clone)]
pub(crate) enum Call {
    /// A range to use in the window. If we have one, no operator is asked. The round must be known to
    /// have opened, or the wait for that would hold up earlier ones.
    Range(Window),
    /// The same, with rows of this strict quota that are drawn ahead.
    Stock(Window, Quota),
    /// The party's sheets of the window, unless we are known to have them.
    Recover(Window, Patience),
    /// The same, unless they have been read under our present range. It trusts no absence of signs.
    Read(Window),
    /// The party's sheets other than these, by a new reading.
    TakeBack(Window, BTreeSet<SheetId>),
    /// All that it takes to sign, and then the signing.
    Submit(Arc<Submission>),
}

impl Call {
    pub fn window(&self) -> Window {
        match self {
            Self::Range(window)
            | Self::Stock(window, _)
            | Self::Recover(window, _)
            | Self::Read(window)
            | Self::TakeBack(window, _) => *window,
            Self::Submit(submission) => submission.window,
        }
    }
}

/// How long to wait for a quorum to show the party's sheets.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patience {
    /// Cheaters may withhold them while an operator is away, and that moves no close.
    Short,
    Endless,
}

/// The parts that calls work with.
pub(super) struct Parts<'a> {
    pub register: &'a mut Register,
    pub ranges: &'a mut Ranges,
    pub reservations: &'a mut Reservations,
    pub recovery: &'a mut Recovery,
    pub outgoing: &'a mut Outgoing,
    pub fates: &'a mut Fates,
    /// The one call that may be signed in this step.
    pub signing: Option<CallId>,
}

#[derive(Default, Clone)]
pub(super) struct Calls(BTreeMap<CallId, Waiting>);

#[derive(Clone)]
struct Waiting {
    needs: VecDeque<Need>,
    setbacks: Setbacks,
}

#[derive(Clone)]
enum Need {
    Call(Call),
    /// A reservation of this call's own, which draws ahead.
    RowsAhead(Window, Expense),
    Rows(Window, Expense),
    Reading(Window, Awaited),
    Signing(Arc<Submission>),
}

/// What has become of a call's first need.
enum Step {
    Waits,
    Met,
    /// These take its place.
    Becomes(Vec<Need>),
    Returns(Result<Outcome, Rejection>),
}

impl Calls {
    pub fn add(&mut self, id: CallId, call: Call) {
        let needs = [Need::Call(call)].into();
        let setbacks = Setbacks::default();
        self.0.insert(id, Waiting { needs, setbacks });
    }

    pub fn has(&self, id: CallId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn cancel(&mut self, id: CallId) {
        self.0.remove(&id);
    }

    pub fn advance(&mut self, parts: &mut Parts, context: &mut Context) {
        loop {
            self.0.retain(|id, call| {
                let Some(result) = call.advance(*id, parts, context) else {
                    return true;
                };
                context.effects.push(Effect::Return(*id, result));
                false
            });
            let is_wanted = |window| {
                self.first_needs()
                    .any(|need| need.reserves_in() == Some(window))
            };
            parts.reservations.retain(is_wanted);
            let Some((id, is_granted)) = parts.reservations.advance(parts.ranges, context) else {
                break;
            };
            if let Some(id) = id {
                self.end_reservation(id, is_granted);
            }
        }
        parts
            .recovery
            .retain(|reading| self.readings().any(|awaited| awaited.reading == reading));
    }

    /// The call goes on even if it has been outbid already, or two processes could keep each other from
    /// ever signing.
    fn end_reservation(&mut self, id: CallId, is_granted: bool) {
        let Some(call) = self.0.get_mut(&id) else {
            return;
        };
        if let Some(Need::Rows(..)) = call.needs.pop_front() {
            call.setbacks.is_drawn_out = !is_granted;
        }
    }

    fn first_needs(&self) -> impl Iterator<Item = &Need> {
        self.0.values().filter_map(|call| call.needs.front())
    }

    fn readings(&self) -> impl Iterator<Item = &Awaited> {
        self.first_needs().filter_map(|need| match need {
            Need::Reading(_, awaited) => Some(awaited),
            _ => None,
        })
    }

    /// The calls that lack nothing but their signing.
    pub fn ready(&self) -> impl Iterator<Item = CallId> {
        let is_ready = |call: &Waiting| matches!(call.needs.front(), Some(Need::Signing(_)));
        self.0
            .iter()
            .filter(move |(_, call)| is_ready(call))
            .map(|(id, _)| *id)
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.readings().map(|awaited| awaited.due).min()
    }
}

impl Need {
    fn reserves_in(&self) -> Option<Window> {
        match self {
            Self::Call(Call::Range(window))
            | Self::RowsAhead(window, _)
            | Self::Rows(window, ..) => Some(*window),
            _ => None,
        }
    }
}

impl Waiting {
    fn advance(
        &mut self,
        id: CallId,
        parts: &mut Parts,
        context: &mut Context,
    ) -> Option<Result<Outcome, Rejection>> {
        loop {
            let instead = match self.step(id, parts, context) {
                Step::Waits => return None,
                Step::Returns(result) => return Some(result),
                Step::Met => Vec::new(),
                Step::Becomes(needs) => needs,
            };
            self.needs.pop_front();
            for need in instead.into_iter().rev() {
                self.needs.push_front(need);
            }
        }
    }

    fn step(&mut self, id: CallId, parts: &mut Parts, context: &mut Context) -> Step {
        let Parts {
            register,
            ranges,
            reservations,
            recovery,
            ..
        } = parts;
        let Some(need) = self.needs.front() else {
            return Step::Returns(Ok(Outcome::default()));
        };
        let mut reserve_unless = |is_met: bool, window, expense| {
            if is_met {
                reservations.leave(id);
                return Step::Met;
            }
            reservations.join(window, id, expense, context);
            Step::Waits
        };
        match *need {
            Need::Call(Call::Range(window)) => {
                reserve_unless(ranges.has_range(window, &context.me), window, None)
            }
            Need::RowsAhead(window, expense) => reserve_unless(false, window, Some(expense)),
            Need::Rows(window, expense) => {
                reserve_unless(ranges.drawn(window).covers(&expense), window, Some(expense))
            }
            Need::Call(Call::Stock(window, quota)) => {
                Step::Becomes(vec![stock(window, quota, parts, &context.me)])
            }
            Need::Call(Call::Recover(window, patience)) => {
                if recovery.has_all_sheets(window, ranges, &context.me) {
                    return Step::Met;
                }
                let known = || register.of(window).sheets.clone();
                let awaited = recovery.share_reading(window, known, ranges, context);
                await_reading(window, awaited, patience)
            }
            Need::Call(Call::Read(window)) => {
                if recovery.has_read_under_range(window, ranges) {
                    return Step::Met;
                }
                let known = || register.of(window).sheets.clone();
                let awaited = recovery.share_reading(window, known, ranges, context);
                await_reading(window, awaited, Patience::Endless)
            }
            Need::Call(Call::TakeBack(window, ref known)) => {
                let awaited = recovery.begin_reading(window, known.clone(), ranges, context);
                await_reading(window, awaited, Patience::Endless)
            }
            Need::Reading(window, awaited) => {
                let has_ended = !recovery.is_under_way(awaited.reading);
                if !has_ended && context.now < awaited.due {
                    return Step::Waits;
                }
                if !has_ended
                    || (awaited.is_joined && !recovery.has_all_sheets(window, ranges, &context.me))
                {
                    self.setbacks.unread.insert(window);
                }
                Step::Met
            }
            Need::Call(Call::Submit(ref submission)) => Step::Becomes(plan(submission)),
            Need::Signing(ref submission) => sign(id, submission, &self.setbacks, parts, context),
        }
    }
}

fn await_reading(window: Window, mut awaited: Awaited, patience: Patience) -> Step {
    if patience == Patience::Endless {
        awaited.due = Instant::NEVER;
    }
    Step::Becomes(vec![Need::Reading(window, awaited)])
}

/// Rows are drawn ahead once for each window.
fn stock(window: Window, quota: Quota, parts: &mut Parts, me: &Identity) -> Need {
    let expense = Expense::nothing(quota, window, parts.register, me);
    let drawn = parts.ranges.drawn(window);
    let was_stocked = mem::replace(&mut drawn.is_stocked, true);
    let need = drawn.need(window, &expense, Margin::Affordable, Rows::default());
    if was_stocked || need.rows == Rows::default() {
        return Need::Call(Call::Range(window));
    }
    Need::RowsAhead(window, expense)
}

/// All that a submission needs.
fn plan(submission: &Arc<Submission>) -> Vec<Need> {
    let Submission {
        window,
        strict_quota,
        ..
    } = **submission;
    let needs_range = submission.needs_range();
    let mut calls = Vec::new();
    if needs_range {
        calls.push(Call::Range(window));
    }
    // What an earlier process signed counts against a strict quota too.
    let is_limited = match submission.content {
        Content::Bids(..) => strict_quota.is_some_and(|it| it.bids != u64::MAX),
        Content::Loads(..) => strict_quota.is_some_and(|it| it.postings != u64::MAX),
        Content::Notice(..) => false,
    };
    // A process that has lost its disk may have saved this very row. A second sheet would void both.
    let may_be_resent = |post: &PostDraft| post.version.is_some() && !post.terms.is_empty();
    let may_be_resent = submission.posts().any(may_be_resent);
    if submission.naming.is_some() || may_be_resent {
        // Only those sheets can show that it is a repeat, which must not undo a later amendment.
        calls.push(Call::Recover(window, Patience::Endless));
    } else if needs_range || is_limited {
        calls.push(Call::Recover(window, Patience::Short));
    }
    let needs = calls.into_iter().map(Need::Call);
    needs.chain([Need::Signing(submission.clone())]).collect()
}

fn sign(
    id: CallId,
    submission: &Arc<Submission>,
    setbacks: &Setbacks,
    parts: &mut Parts,
    context: &mut Context,
) -> Step {
    let Parts {
        register,
        ranges,
        recovery,
        outgoing,
        fates,
        signing,
        ..
    } = parts;
    // The first of its name may have been on its way here all this while.
    if let Some(result) = submission.earlier_outcome(register, context).transpose() {
        return Step::Returns(result);
    }
    let after = |need| Step::Becomes(vec![need, Need::Signing(submission.clone())]);
    // A sheet that was taken back may have cost us the range.
    if submission.needs_range() && !ranges.reserved().contains(&submission.window) {
        return after(Need::Call(Call::Range(submission.window)));
    }
    if let Some(basis) = submission.basis {
        // A new range outranks whatever other folders have signed until then.
        if basis.needs_reading && !recovery.has_read_under_range(basis.window, ranges) {
            return after(Need::Call(Call::Read(basis.window)));
        }
        if basis.is_stale(register, submission.subjects()) {
            return Step::Returns(Err(Rejection::Stale));
        }
    }
    if *signing != Some(id) {
        return Step::Waits;
    }
    match submission.sign_and_send(setbacks, register, ranges, outgoing, fates, context) {
        Ok(outcome) => Step::Returns(Ok(outcome)),
        Err(Obstacle::Rejected(rejection)) => Step::Returns(Err(rejection)),
        Err(Obstacle::Undrawn(window, expense)) => after(Need::Rows(window, *expense)),
    }
}
