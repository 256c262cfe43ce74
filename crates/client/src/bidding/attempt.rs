//! One attempt to reserve a range, and rows with it: rules V1, V3, A1 and Q4 of `docs/protocol/inputs.md`.
//! [`bulkhead_protocol::versions`] says why its versions are above those of every earlier reservation.

use super::{
    context::{Context, Identity, Job, Work},
    ranges::Ranges,
    spending::{Expense, Margin},
};
use bulkhead_primitives::{Instant, OperatorId, Window};
use bulkhead_protocol::{
    appeal::{Appeal, Ruling},
    bidder::Request,
    draws::{Draw, Rows},
    timing,
    versions::{Mark, Reservation, Reserved, Reserving},
};
use rand::RngExt;

#[derive(Clone)]
pub(super) struct Attempt {
    window: Window,
    reserving: Reserving,
    /// What to draw, until we first ask for it. From then on the margin is fixed.
    expense: Option<(Expense, Margin)>,
    /// How far other processes are known to have drawn in the window.
    drawn_by_others: Rows,
    question: Job,
    appeal_due: Instant,
    appeal: Option<(Appeal, Job)>,
    /// What an appeal has brought.
    won: Option<Reservation>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Means {
    Any,
    /// This may go on beside another attempt, since none of the same process outbids an appeal.
    AppealOnly,
}

pub(super) enum Ending {
    Granted {
        floor: u64,
        draw: Option<Draw>,
    },
    /// There is no room for what it would draw.
    Overdrawn,
}

impl Attempt {
    pub fn begin(
        window: Window,
        expense: Option<(Expense, Margin)>,
        means: Means,
        ranges: &mut Ranges,
        context: &mut Context,
    ) -> Self {
        let me = &context.me;
        let mut nonce: [u8; 16] = context.random.random();
        nonce[..size_of::<Mark>()].copy_from_slice(&ranges.mark());
        let mut reserving =
            Reserving::new(&me.roster, &me.key, me.scope(window), nonce).after(&me.former_keys);
        // The quorum that answers first may not know of it.
        if let Some(rival) = ranges.highest_rival(me.scope(window), me) {
            reserving.outbid(rival);
        }
        // A draw depends on what others have drawn, so for one we first ask how things stand.
        let may_guess = means == Means::Any && expense.is_none();
        let last = ranges.highest_floor().filter(|_| may_guess);
        let wanted = last.map(|floor| reserving.ask_above(floor));
        Self {
            window,
            reserving,
            expense,
            drawn_by_others: Rows::default(),
            question: question(window, wanted, context),
            appeal_due: Instant::NEVER,
            appeal: None,
            won: None,
        }
    }

    pub fn hear(
        &mut self,
        operator: OperatorId,
        answer: &Reserved,
        mark: Mark,
        context: &mut Context,
    ) {
        // The party may have another intake shard in the other open round, whose grants count for nothing here.
        if answer.scope != context.me.scope(self.window) {
            return;
        }
        if self.expense.is_some() {
            self.note_draws(answer, mark, &context.me);
        }
        self.reserving.hear(operator, answer);
        let incarnations = self.reserving.incarnations();
        context.show_to_its_signer(incarnations.end_of(operator, answer.incarnation));
    }

    fn note_draws(&mut self, answer: &Reserved, mark: Mark, me: &Identity) {
        let Window { round, stage, .. } = self.window;
        for grant in &answer.drawn {
            if let Some(draw) = grant.draw()
                && (draw.round, draw.stage) == (round, stage)
                && draw.beside.is_some() == me.is_later_key(round)
                && grant.mark() != mark
                && self.drawn_by_others.max(draw.until) != self.drawn_by_others
            {
                // Otherwise a cheater could use up the party's quota.
                if !grant.verify(&me.roster, me.scope(self.window), me.key.public()) {
                    break;
                }
                self.drawn_by_others = self.drawn_by_others.max(draw.until);
            }
        }
    }

    pub fn hear_ruling(&mut self, ruling: &Ruling, me: &Identity) {
        match ruling {
            Ruling::Outbid(rival) => self.reserving.outbid(rival),
            Ruling::Granted(grants) => {
                if let Some((appeal, _)) = &self.appeal
                    && self.won.is_none()
                    && appeal.is_won_by(grants, &me.roster)
                {
                    self.won = Some(appeal.wanted.clone());
                }
            }
        }
    }

    pub fn advance(
        &mut self,
        means: Means,
        ranges: &mut Ranges,
        context: &mut Context,
    ) -> Option<Ending> {
        if let Some(won) = &self.won {
            return Some(Ending::Granted {
                floor: won.floor(),
                draw: won.draw(),
            });
        }
        if let Some(floor) = self.reserving.floor() {
            let draw = self.reserving.draw();
            return Some(Ending::Granted { floor, draw });
        }
        if let Some((expense, margin)) = &self.expense {
            let drawn = ranges.drawn(self.window);
            let need = drawn.need(self.window, expense, *margin, self.drawn_by_others);
            self.reserving.set_need(need);
        }
        if self.reserving.is_overdrawn() {
            return Some(Ending::Overdrawn);
        }
        if means == Means::Any
            && let Some(wanted) = self.reserving.ask_anew()
        {
            self.expense = None;
            self.question = question(self.window, Some(wanted), context);
        }
        if self.reserving.is_heard() {
            let due = context.now + context.timeout(timing::HEDGE);
            self.appeal_due = self.appeal_due.min(due);
        }
        if self.appeal_due <= context.now
            && let Some(wanted) = self.reserving.appeal_anew()
        {
            self.expense = None;
            self.appeal(wanted, context);
        }
        None
    }

    fn appeal(&mut self, wanted: Reservation, context: &mut Context) {
        let me = &context.me;
        let shard = me.shard(self.window);
        tracing::info!(path = "range-appealed", %shard, "too few operators grant versions");
        let appeal = Appeal::new(shard, me.party, wanted, &me.roster, &me.key);
        let job = context.job(Work::Ask(Request::Appeal(Box::new(appeal.clone()))));
        self.appeal = Some((appeal, job));
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        let appeal = self.appeal.iter().map(|(_, job)| job);
        [&self.question].into_iter().chain(appeal)
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.appeal.is_none().then_some(self.appeal_due)
    }
}

fn question(window: Window, wanted: Option<Reservation>, context: &mut Context) -> Job {
    context.job(Work::Ask(Request::Reserve {
        scope: context.me.scope(window),
        round: window.round,
        wanted,
    }))
}
