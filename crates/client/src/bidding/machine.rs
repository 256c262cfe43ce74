//! The machine itself, which hands each input to its part, and each part's findings to the next.

use super::{
    calls::{Call, Calls, Parts},
    context::{CallId, Context, Durable, Effect, Job, JobId, OWN_CALL},
    fates::{Fates, Milestone, Outlook, Status},
    merging::{Facts, Merger, Merging, Step, Verdicts, is_mergeable},
    names::{NamedRequest, Names},
    outgoing::Outgoing,
    ranges::Ranges,
    records::{JournalRecord, Rivalry},
    recovery::{Recovery, passed_floor},
    register::Register,
    rekeying::Rekeying,
    reservations::Reservations,
    rivals::{Occasion, Rivals},
    successors::Successors,
};
use crate::{
    observer::Event,
    sheet::{Fate, Progress, SheetWithValues},
};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{Committee, Instant, OperatorId, SeedEpoch, Time, Window};
use bulkhead_protocol::{
    bidder::{Calendar, Reply},
    sheet::{Header, Refusal, SheetId},
    timing,
    versions::Mark,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
};

/// Something that has happened.
pub(crate) enum Input {
    Call(CallId, Call),
    /// The caller waits no more. What has not been signed by now never is.
    Cancel(CallId),
    /// Another folder has signed this request in this round, in sheets that we have taken back.
    Adopt(u64, Arc<NamedRequest>),
    Synced(Durable),
    /// The journal of a round that is forgotten. Those of the other rounds come before any call or link.
    Recall(u64, Vec<JournalRecord>),
    /// The results of earlier rounds have been read.
    ForgetBefore(u64),
    /// There is a new link to the operator.
    Connected(OperatorId),
    /// Nothing in it has been checked.
    Reply(OperatorId, Reply),
    /// What a [reading](super::Work::Read) has found.
    Read(JobId, Vec<Arc<SheetWithValues>>),
    /// What a [fetch](super::Work::FetchPadKeys) has brought.
    PadKeys(SeedEpoch, Arc<PadKeys>),
    /// What t + 1 operators say.
    Calendar(Calendar),
    /// No sheet of this round or a later one had been saved when this process started.
    FirstNewRound(u64),
    /// A quorum has signed the window's head.
    Published(Window),
}

/// One process's bidding.
#[derive(Default, Clone)]
pub(crate) struct Bidding {
    calls: Calls,
    ranges: Ranges,
    reservations: Reservations,
    recovery: Recovery,
    register: Register,
    outgoing: Outgoing,
    rivals: Rivals,
    fates: Fates,
    rekeying: Rekeying,
    merging: Merging,
    verdicts: Verdicts,
    successors: Successors,
    /// These have become durable since the last step, and share a frame.
    durable: Vec<Arc<SheetWithValues>>,
    /// The first window that is not known to be agreed.
    open: Option<Window>,
    calendar: Option<Calendar>,
    moved_closes: BTreeMap<Window, Time>,
    /// Earlier rounds are forgotten, unless they have been recalled since.
    first_kept_round: u64,
    recalled_rounds: BTreeSet<u64>,
}

fn disowns_by_our_key(header: &Header, context: &Context) -> bool {
    let series = header.series();
    series.disowns && series.earlier_signers == 0 && context.me.has_signed(header)
}

impl Bidding {
    /// The mark must be fresh.
    pub fn new(mark: Mark) -> Self {
        Self {
            ranges: Ranges::new(mark),
            ..Self::default()
        }
    }

    /// Whether the reply is one for [`Input::Reply`].
    pub fn heeds(reply: &Reply) -> bool {
        matches!(
            reply,
            Reply::Receipt(_)
                | Reply::Refused { .. }
                | Reply::Reserved(_)
                | Reply::LastGrant { .. }
                | Reply::Ruling(..)
        )
    }

    /// [`Self::advance`] must follow, but any number of inputs may share that.
    pub fn take(&mut self, input: Input, context: &mut Context) {
        match input {
            Input::Call(id, call) => self.calls.add(id, call),
            Input::Cancel(id) => self.calls.cancel(id),
            Input::Adopt(round, request) => {
                self.register.names.remember(round, &request);
                context.append(round, JournalRecord::Named(request));
            }
            Input::Synced(Durable::Sheets(sheets)) => self.durable.extend(sheets),
            Input::Synced(Durable::Rivalries) => self.reservations.note_synced(),
            Input::Recall(round, records) => self.recall(round, &records, context),
            Input::ForgetBefore(round) => self.forget_before(round, context),
            Input::Connected(operator) => {
                context.report(Event::Connected);
                self.fates.send_afresh(operator, |_| true, context);
            }
            Input::Reply(operator, reply) => self.hear(operator, reply, context),
            Input::Read(id, sheets) => self.take_reading(id, sheets, context),
            Input::PadKeys(epoch, keys) => self.rekeying.take_pad_keys(epoch, keys),
            Input::Calendar(calendar) => self.take_calendar(&calendar, context),
            Input::FirstNewRound(round) => self.recovery.note_first_new_round(round),
            Input::Published(window) => {
                self.open = self
                    .open
                    .max(Some(window.next(&*context.me.shards.rules())));
                self.fates.ask_for_verdicts(window, context);
                self.fates.resends.expect_answers(window, context);
            }
        }
    }

    /// Does all that the inputs so far and the time call for. It signs no call but this one.
    pub fn advance(&mut self, signing: Option<CallId>, context: &mut Context) {
        self.send_durable(context);
        self.pass_on_milestones(context);
        for (id, prospect) in self.rivals.advance(self.open, &mut self.ranges, context) {
            self.fates.set_prospect(&id, prospect, context);
            self.merging.note_news();
        }
        self.pass_on_milestones(context);
        self.sign_under_next_key(context);
        self.reservations
            .hold_back(self.rivals.holds_back_reserving(), context);
        self.advance_calls(signing, context);
        self.merge_withdrawals(context);
        self.judge_withdrawals(context);
        self.sync_new_sheets(context);
        let has_closed = |window: Window| {
            (self.calendar.as_ref()).is_some_and(|it| it.close_of(window) <= context.exchange_time)
        };
        self.fates
            .resends
            .set_open(self.open, self.open.is_some_and(has_closed));
        self.fates.resend_due(context);
    }

    fn advance_calls(&mut self, signing: Option<CallId>, context: &mut Context) {
        let mut parts = Parts {
            register: &mut self.register,
            ranges: &mut self.ranges,
            reservations: &mut self.reservations,
            recovery: &mut self.recovery,
            outgoing: &mut self.outgoing,
            fates: &mut self.fates,
            signing,
        };
        self.calls.advance(&mut parts, context);
    }

    fn sign_under_next_key(&mut self, context: &mut Context) {
        for (struck, copy) in self.rekeying.advance(context) {
            if let Some(copy) = copy {
                // The new key's grants hide the rivals of an old range, so only a reading can show them.
                let rivalry = copy.origin.range().map(|_| Rivalry::Unknown);
                self.send_successor(copy, rivalry, &[struck.id], context);
            }
            self.fates
                .settle(&struck.id, Fate::Refused(Refusal::Revoked), context);
        }
    }

    fn merge_withdrawals(&mut self, context: &mut Context) {
        while let Some(calendar) = &self.calendar {
            let facts = Facts {
                calendar,
                register: &self.register,
                fates: &self.fates,
                is_calling: self.calls.has(OWN_CALL),
            };
            match self.merging.step(&facts, context) {
                Some(Step::Call(call)) => {
                    self.calls.add(OWN_CALL, call);
                    self.advance_calls(None, context);
                }
                Some(Step::Sign(merger)) => self.sign_merged(&merger, context),
                None => break,
            }
        }
        for (sheet, by) in self.merging.take_done() {
            context.append(sheet.window().round, JournalRecord::Successor(sheet.id, by));
            self.follow(sheet.id, by);
            context.effects.push(Effect::Followed(sheet.id));
        }
    }

    fn judge_withdrawals(&mut self, context: &mut Context) {
        for (id, by) in self.verdicts.advance(&self.fates, context) {
            let round = self.fates.sheet(&id).map(|it| it.window().round);
            if let Some((by, round)) = by.zip(round) {
                context.append(round, JournalRecord::Successor(id, by));
                self.follow(id, by);
            }
            self.fates
                .settle(&id, Fate::Refused(Refusal::Late), context);
        }
    }

    fn sign_merged(&mut self, merger: &Merger, context: &mut Context) {
        let window = merger.window;
        let me = &context.me;
        let rule = me.rules.get(&me.shards.rules().of(window.round).program);
        let (Some(rule), Some(calendar)) = (rule, &self.calendar) else {
            return;
        };
        // A sheet that was taken back may have cost us the range.
        if merger.needs_range() && !self.ranges.reserved().contains(&window) {
            return self.merging.note_news();
        }
        let range = self.ranges.ours(me.shard(window));
        let merged = merger.sign(range, &self.register, &rule.program, context);
        if merger.parting_serial.is_some() {
            tracing::info!(path = "parting-sheet", "withdrawals wait for room");
            self.fates.shelve_parting_sheets(window, range.mark);
        } else {
            tracing::info!(
                path = "withdrawals-merged",
                sheets = merger.followed.len(),
                "the operators have no other room"
            );
        }
        self.merging
            .note_signed(merger, merged.id, calendar, context);
        let rivalry = merger.is_outranked.then_some(Rivalry::Shown);
        self.send_successor(merged, rivalry, &merger.followed, context);
    }

    /// Sends a sheet that stands in for these.
    fn send_successor(
        &mut self,
        successor: Arc<SheetWithValues>,
        rivalry: Option<Rivalry>,
        followed: &[SheetId],
        context: &mut Context,
    ) {
        self.register.remember(&successor);
        // A copy of this folder, or a process that died before it had journaled the rest, may have signed it.
        if self.fates.track(&successor) {
            self.outgoing.push(successor.clone(), rivalry, context);
        }
        for id in followed {
            let record = JournalRecord::Successor(*id, successor.id);
            context.append(successor.window().round, record);
            self.follow(*id, successor.id);
        }
    }

    fn follow(&mut self, id: SheetId, successor: SheetId) {
        if self.successors.add(id, successor)
            && let Some(sheet) = self.fates.sheet(&id)
        {
            self.register.note_followed(sheet);
        }
    }

    fn hear(&mut self, operator: OperatorId, reply: Reply, context: &mut Context) {
        match reply {
            Reply::Receipt(receipt) => self.fates.hear_receipt(operator, receipt.into(), context),
            Reply::Refused { sheets, reason } => {
                for id in &sheets {
                    self.fates.hear_refusal(operator, id, reason, context);
                }
                context.report(Event::Refusal {
                    operator,
                    sheets,
                    reason,
                });
            }
            Reply::Reserved(answer) => {
                self.ranges.overhear(operator, &answer);
                self.reservations
                    .hear(operator, &answer, self.ranges.mark(), context);
            }
            Reply::LastGrant { nonce, answer } => {
                self.ranges.overhear(operator, &answer);
                self.rivals
                    .hear(operator, nonce, &answer, &mut self.ranges, context);
            }
            Reply::Ruling(shard, ruling) => {
                self.reservations
                    .hear_ruling(shard.window, &ruling, &context.me)
            }
            _ => {}
        }
    }

    fn take_calendar(&mut self, calendar: &Calendar, context: &mut Context) {
        let me = context.me.clone();
        self.calendar = Some(calendar.clone());
        self.merging.note_news();
        self.fates
            .resends
            .set_pause_max(timing::resend_max(calendar.schedule().least_time()));
        if Some(calendar.open) > self.open {
            self.open = Some(calendar.open);
            if let Some(agreed) = calendar.open.previous(&calendar.rules) {
                self.fates.ask_for_verdicts(agreed, context);
            }
        }
        for (window, close) in calendar.moved_closes() {
            if self.moved_closes.insert(window, close) == Some(close) {
                continue;
            }
            context.report(Event::CloseMoved { window, close });
            // The pauses have grown during the outage, and may now be longer than what is left of the window.
            for operator in me.roster.committee().operators() {
                self.fates.send_afresh(operator, |of| of == window, context);
            }
        }
    }

    /// Follows the sheets that have just been signed or taken back.
    fn sync_new_sheets(&mut self, context: &mut Context) {
        let sheets = self.outgoing.take_new();
        for sheet in &sheets {
            self.fates.track(sheet);
        }
        if !sheets.is_empty() {
            context.effects.push(Effect::Sync(Durable::Sheets(sheets)));
        }
    }

    fn send_durable(&mut self, context: &mut Context) {
        let mut sheets = mem::take(&mut self.durable);
        // The register has nothing of a round that is forgotten, so a sheet may be taken back twice.
        sheets.retain(|sheet| self.fates.status(&sheet.id) == Status::Unsent);
        if sheets.is_empty() {
            return;
        }
        let mut unchecked = Vec::new();
        for sheet in &sheets {
            context.report(Event::Sent(sheet.clone()));
            self.fates.note_sent(sheet, context);
            match self.outgoing.take_rivalry(&sheet.id) {
                Some(rivalry) => self.rivals.conclude(sheet.clone(), rivalry),
                None => unchecked.push(sheet.clone()),
            }
        }
        let questions = self.rivals.check(
            &unchecked,
            Occasion::Sending,
            self.fates.incarnations(),
            context,
        );
        context.effects.push(Effect::Submit { sheets, questions });
    }

    fn pass_on_milestones(&mut self, context: &mut Context) {
        for (milestone, id, window) in self.fates.take_milestones() {
            self.merging.note_news();
            match milestone {
                Milestone::LacksRoom { is_sure } => self.note_no_room(&id, is_sure, context),
                // Only the merging waits for that.
                Milestone::Held => {}
                Milestone::Receipted => self.rivals.press(&id),
                Milestone::KeyReplaced => self.rekeying.add(self.fates.sheet(&id).cloned()),
                Milestone::LeftOut => {
                    if let Some(sheet) = self.fates.sheet(&id) {
                        self.verdicts.add(sheet.clone(), context);
                    }
                }
                Milestone::Settled => {
                    self.rivals.forget(&id, window);
                    if self.has_disowned(&id, context) {
                        self.register.note_disowned(window);
                    }
                }
            }
        }
    }

    fn note_no_room(&mut self, id: &SheetId, is_sure: bool, context: &Context) {
        let Some(sheet) = self.fates.sheet(id) else {
            return;
        };
        // With operators away, one objection can keep a sheet from being saved. But it may be a cheater's.
        let doubt = context.timeout(timing::HEARTBEAT);
        let due = if is_sure {
            context.now
        } else {
            context.now + doubt
        };
        // No cheater must make us spend a second sheet of last resort on the same rows.
        let is_doubtful = !is_sure && sheet.sheet.header.series().is_last_resort;
        if is_mergeable(sheet, context) && !is_doubtful && !self.successors.has(id) {
            self.rivals.press(id);
            self.merging.add(sheet.clone(), due);
        }
    }

    /// Whether the sheet is saved, and has our key disown all earlier ones.
    fn has_disowned(&self, id: &SheetId, context: &Context) -> bool {
        let header = self.fates.sheet(id).map(|it| &it.sheet.header);
        header.is_some_and(|it| disowns_by_our_key(it, context))
            && self.fates.outlook(id) == Outlook::Counts
    }

    fn take_reading(
        &mut self,
        id: JobId,
        mut sheets: Vec<Arc<SheetWithValues>>,
        context: &mut Context,
    ) {
        // The owner has given its word on another device. The bid that waits for this reading cannot wait for receipts.
        for sheet in &sheets {
            if disowns_by_our_key(&sheet.sheet.header, context) {
                self.register.note_disowned(sheet.window());
            }
        }
        let Some(window) = self.recovery.end_reading(id) else {
            self.verdicts.take_reading(id, &sheets);
            let foreign = sheets.iter().filter(|sheet| !self.fates.is_ours(&sheet.id));
            return self.rivals.take_reading(id, foreign, &mut self.ranges);
        };
        // Our next range is above all that had been reserved by now. So a version that is above that one
        // too belongs to no range, and only then may we jump over it.
        if let Some(floor) = passed_floor(&sheets, &self.ranges) {
            self.ranges.give_up(floor);
            // An attempt that is under way may be older than these sheets.
            self.reservations.begin_anew();
        }
        // Some may have been signed by this very process, while it was asking.
        sheets.retain(|sheet| self.register.remember(sheet));
        if sheets.is_empty() {
            return;
        }
        let shard = context.me.shard(window);
        for sheet in sheets {
            tracing::info!(path = "sheet-recovered", %shard, "took back a sheet that the disk lacked");
            self.outgoing.push(sheet, None, context);
        }
    }

    /// The round's sheets that have no fate are sent again. If it is over, the operators answer from the
    /// agreed set.
    fn recall(&mut self, round: u64, records: &[JournalRecord], context: &mut Context) {
        if !self.recalled_rounds.insert(round) {
            return;
        }
        let mut unsettled = Vec::new();
        let mut rivalries = BTreeMap::new();
        for record in records {
            if round >= self.first_kept_round {
                self.register.recall(round, record);
            }
            match record {
                JournalRecord::Sheet(sheet) if self.fates.track(sheet) => {
                    unsettled.push(sheet.clone())
                }
                JournalRecord::Rivalry(id, rivalry) => rivalries.extend([(*id, *rivalry)]),
                JournalRecord::Successor(id, successor) => self.follow(*id, *successor),
                record => self.fates.recall(record, context.wall_clock),
            }
        }
        unsettled.retain(|sheet| self.fates.status(&sheet.id) == Status::Unsent);
        if unsettled.is_empty() {
            return;
        }
        let mut unchecked = Vec::new();
        for sheet in &unsettled {
            self.fates.note_sent(sheet, context);
            match rivalries.get(&sheet.id) {
                Some(rivalry) => self.rivals.conclude(sheet.clone(), *rivalry),
                None => unchecked.push(sheet.clone()),
            }
        }
        // Any other round is recalled at the start, and its sheets go out with each first link.
        if round < self.first_kept_round {
            for operator in context.me.roster.committee().operators() {
                self.fates
                    .send_afresh(operator, |window| window.round == round, context);
            }
        }
        let occasion = if self.reservations.is_asking() {
            Occasion::LateRecall
        } else {
            Occasion::Recall
        };
        self.rivals
            .check(&unchecked, occasion, self.fates.incarnations(), context);
        self.reservations
            .hold_back(self.rivals.holds_back_reserving(), context);
    }

    fn forget_before(&mut self, round: u64, context: &Context) {
        self.first_kept_round = round;
        self.recalled_rounds.clear();
        let window = Window {
            round,
            ..Window::first(context.me.deployment)
        };
        self.moved_closes = self.moved_closes.split_off(&window);
        self.ranges.forget_before(window);
        self.recovery.forget_before(window);
        self.register.forget_before(window);
        self.fates.forget_before(round);
        self.successors.forget_unknown(&self.fates);
    }

    /// All that the driver should be doing now.
    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        let questions = self.reservations.jobs().chain(self.rivals.jobs());
        let fetches = self.recovery.jobs().chain(self.rekeying.jobs());
        questions.chain(fetches).chain(self.verdicts.jobs())
    }

    /// See [`Overload`](crate::answer_times::Overload).
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.fates.resends.set_overloaded(is_overloaded);
    }

    /// When to advance, if there is no input before then.
    pub fn next_due(&self) -> Instant {
        let dues = [
            self.calls.next_due(),
            self.reservations.next_due(),
            self.rivals.next_due(),
            self.merging.next_due(),
        ];
        dues.into_iter()
            .flatten()
            .fold(self.fates.next_due(), Instant::min)
    }

    /// The calls that wait to be signed by [`Self::advance`].
    pub fn ready_calls(&self) -> impl Iterator<Item = CallId> {
        self.calls.ready()
    }

    pub fn has_pending_sheets(&self) -> bool {
        self.fates.has_pending()
    }

    /// The windows for which we have reserved, and have not given that up.
    pub fn reserved(&self) -> &BTreeSet<Window> {
        self.ranges.reserved()
    }

    /// That of the sheet's request, which a successor may carry.
    pub fn status(&self, id: &SheetId) -> Status {
        self.fates.status(&self.decider(*id))
    }

    /// Why operators have no room for the bids or postings of a sheet that is pending.
    pub fn objection(&self, id: &SheetId) -> Option<Refusal> {
        self.fates.lack_of_room(&self.decider(*id))
    }

    /// The sheet whose fate is that of this one's request.
    pub fn decider(&self, id: SheetId) -> SheetId {
        self.successors.decider(id, &self.fates)
    }

    /// The sheets whose [status](Self::status) may change with another's.
    pub fn followed(&self) -> impl Iterator<Item = SheetId> {
        self.successors.followed()
    }

    /// `None` for a round that is forgotten, until its journal has been recalled.
    pub fn progress(&self, round: u64, committee: Committee) -> Option<Vec<Progress>> {
        let is_kept = round >= self.first_kept_round || self.recalled_rounds.contains(&round);
        let mut all = is_kept.then(|| self.fates.progress(round, committee))?;
        all.retain(|it| self.decider(it.sheet.id) == it.sheet.id);
        // Until a parting sheet counts, the requests that it repeats speak for themselves.
        all.retain(|it| {
            let is_parting = it.sheet.sheet.header.series().parting.is_some();
            !is_parting || self.fates.outlook(&it.sheet.id) == Outlook::Counts
        });
        Some(all)
    }

    /// `None` for a round that is forgotten, of which only the journal has all names.
    pub fn names(&self, round: u64) -> Option<&Names> {
        (round >= self.first_kept_round).then_some(&self.register.names)
    }

    pub fn moved_close(&self, window: Window) -> Option<Time> {
        self.moved_closes.get(&window).copied()
    }

    /// How many sheets of other folders it has in the window.
    pub fn taken_back(&self, window: Window) -> usize {
        self.register.of(window).taken_back.len()
    }

    /// How many bids count against the window's strict quota.
    pub fn spent_bids(&self, window: Window) -> u64 {
        self.register.of(window).spent().bids
    }

    pub fn spent_postings(&self, window: Window) -> u64 {
        self.register.of(window).spent().postings
    }
}
