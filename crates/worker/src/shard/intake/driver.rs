//! Driving one window's [`Intake`]: its journal, its timer, its events and its effects.
//!
//! The intake driver waits for nothing but its next event. Sheets come from the door, a beat's worth
//! at a time, and are taken from the `backlog` in batches. What the intake wants committed is committed
//! at once, and while one group commit is being synced the next one fills. Sightings and receipts are
//! written to their sockets by the driver itself. Ticks fall on beats, so they cost no wake-up, and a
//! page of the book shares the sighting's packet.
//!
//! Under overload it finishes what it has begun. The peers' sightings have their share of its time
//! however many bidders send new sheets, and heartbeats, seals, acks and appeals wait behind no sheets.
//! Bidders' signatures get the time that is left, and at least a share unless the close is upon us.

use super::{
    backlog::Backlog,
    batch_size::BatchSize,
    lag::LagMeter,
    queues::{IntakeEvent, Queue},
    role::IntakeRole,
    stopwatch::Stopwatch,
};
use crate::{
    account::Account,
    door::Submission,
    error::Error,
    process::Process,
    shard::{
        local::LocalShard,
        mailbox::{Event, Mailbox},
    },
    wire::Note,
};
use bulkhead_host::{
    DiskError, FairQueue, Host, Journal, Rng, Share, Spool, Spooled, Task, backend::Sleep,
};
use bulkhead_intake::{
    Arrival, Commit, CommitInterval, Effect, Estate, Intake, IntakeContext, Lane, Start,
};
use bulkhead_primitives::{Instant, OperatorId, Party, Shard, Time, Window, codec};
use bulkhead_protocol::{
    bidder::Reply,
    feed::Report,
    ledger::Entry,
    sheet::{Refusal, Sheet, SheetId},
    timing,
    view::FeedState,
};
use bulkhead_records::{archive::intake_journal, record::page_of};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// How many events are read before their effects are carried out.
const EVENTS_AT_ONCE: usize = 64;
/// How long a tick waits for its beat's sheets.
const TICK_SLACK: Duration = Duration::from_millis(5);
/// The beats of a crowded backlog, and how long they outlast it. Each falls on those of the next.
const CROWDED_INTERVALS: [Duration; 3] = [
    Duration::from_millis(200),
    Duration::from_millis(100),
    Duration::from_millis(50),
];
const CROWDED_TIME: Duration = Duration::from_millis(500);
/// Every operator verifies a signature for each batch, which costs as much as to take dozens of sheets.
const BATCH_SHEETS_MIN: usize = 128;
const VERIFY_SHEETS_MIN: usize = 8;
/// For so long before the close, no signature is verified while sheets wait to be read or taken.
const LAST_DASH: Duration = Duration::from_secs(3);
/// For so long before and after it, the host times the arrivals.
const TIMED_SPAN: Duration = timing::LAST_SECOND;
/// What a party is charged for each sheet that we look through to find its own.
const SHEET_SEARCH_BYTES: usize = 8;

/// Each of these has its own queue, and a share of the intake driver's time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Sender {
    Own,
    Backlog,
    Signatures,
    Peer(OperatorId, Lane),
    Bidder(Party, Lane),
}

impl Sender {
    fn share(&self) -> Share {
        match self {
            Self::Own | Self::Signatures | Self::Peer(..) => Share::One,
            // It stands for all bidders, whom two peers that flood must not push aside.
            Self::Backlog => Share::Large,
            Self::Bidder(..) => Share::Crowd,
        }
    }
}

impl IntakeEvent {
    fn sender(&self) -> Sender {
        match self {
            Self::MySheets(account, ..) => Sender::Bidder(account.party, Lane::Sheets),
            Self::Appeal(account, ..) | Self::FactsAppeal(account, ..) => {
                Sender::Bidder(account.party, Lane::Appeals)
            }
            Self::Peer(operator, message, _) => Sender::Peer(*operator, message.lane()),
            Self::Batch => Sender::Backlog,
            Self::Verify => Sender::Signatures,
            _ => Sender::Own,
        }
    }
}

/// What a window's journal held when it was opened.
pub struct Records {
    records: Vec<Spooled>,
    spool: Spool,
}

impl Records {
    pub fn new(spool: Spool, records: Vec<Spooled>) -> Self {
        Self { records, spool }
    }

    pub fn parts(&self) -> (Spool, Vec<Spooled>) {
        (self.spool.clone(), self.records.clone())
    }

    /// The records from `start` on, up to the one that brings them to `bytes`.
    pub fn read_from(&self, start: usize, bytes: usize) -> Result<Vec<Bytes>, DiskError> {
        let mut records = Vec::new();
        let mut read_bytes = 0;
        for record in self.records.get(start..).unwrap_or_default() {
            if read_bytes >= bytes {
                break;
            }
            read_bytes += record.size_bytes();
            records.push(record.read()?);
        }
        Ok(records)
    }
}

pub async fn open_journal(
    process: &Process,
    shard: Shard,
) -> Result<(Journal, Records), DiskError> {
    let spool = process.spool();
    let mut records = Vec::new();
    let name = intake_journal(shard);
    let journal = process
        .host
        .replay_journal(&name, |record| records.push(spool.keep(record)))
        .await?;
    Ok((journal, Records { records, spool }))
}

enum JournalState {
    Idle(Journal),
    Syncing(BoxFuture<'static, Result<(Journal, Commit), DiskError>>),
}

/// The next tick. It comes with the first batch once it is due, or else with the alarm.
struct Tick {
    due: Instant,
    alarm: Sleep,
}

impl Tick {
    fn next(host: &Host, pace: CommitInterval) -> Self {
        let mut wait = host.wall_clock().until_beat(pace.tick());
        // The intake counts ticks to measure time, so a late one must not be followed closely.
        if wait < pace.tick() / 2 {
            wait += pace.tick();
        }
        Self {
            due: host.now() + wait - TICK_SLACK,
            alarm: host.sleep(wait + TICK_SLACK),
        }
    }
}

/// Taking what was read before the close, for which our last word waits.
enum Drain {
    Idle,
    /// The task sends [`IntakeEvent::HandedOver`] once the door has swept its links.
    Begun {
        _sweeping: Task,
    },
    /// The backlog has all that was read before that moment. Later sheets wait here.
    Until(Instant, Vec<Submission>),
}

/// The window that a driver takes sheets for.
#[derive(Clone)]
pub struct LiveWindow {
    pub role: Arc<IntakeRole>,
    pub window: Window,
    pub mailbox: Arc<Mailbox>,
    pub queue: Arc<Queue>,
}

struct IntakeDriver {
    local: Arc<LocalShard>,
    live: LiveWindow,
    intake: Intake,
    view: Arc<FeedState>,
    random: Rng,
    backlog: Backlog,
    /// Whether an [`IntakeEvent::Batch`] waits for its turn.
    is_batch_queued: bool,
    is_verify_queued: bool,
    /// To appeals, and of t + 1 peers.
    are_answers_waiting: bool,
    batch_size: BatchSize,
    verify_size: BatchSize,
    timed_close: Time,
    drain: Drain,
    crowded_until: Instant,
    stopwatch: Stopwatch,
    /// Only near a close.
    lag_meter: Option<LagMeter>,
    /// Those whose latest records wait for the next commit.
    estates: Vec<(Estate, oneshot::Sender<Estate>)>,
    handed_over: usize,
    closed: bool,
    finished: bool,
}

pub async fn run(
    live: LiveWindow,
    context: IntakeContext,
    start: Start,
    (journal, records): (Journal, Records),
    events: mpsc::UnboundedReceiver<IntakeEvent>,
) -> Result<(), Error> {
    let process = live.role.local.process.clone();
    let door = live.role.door.clone();
    let mut driver = IntakeDriver::open(live, context, start, records).await?;
    let mut events = FairQueue::new(&process.host, events, IntakeEvent::sender);
    events.set_shares(Sender::share);
    let mut journal_state = JournalState::Idle(journal);
    let mut pace = driver.intake.pace();
    let mut beat = door.wish(pace.interval());
    let mut tick = Tick::next(&process.host, pace);
    loop {
        driver.time_arrivals();
        driver.drain();
        journal_state = match journal_state {
            JournalState::Idle(journal) if driver.finished && driver.backlog.is_empty() => {
                driver.carry_out();
                return Ok(journal.destroy().await?);
            }
            JournalState::Idle(journal) => driver.commit(journal),
            syncing => syncing,
        };
        driver.carry_out();
        let earlier_pace = std::mem::replace(&mut pace, driver.intake.pace());
        let interval = driver.interval(pace);
        if interval != beat.interval {
            beat = door.wish(interval);
        }
        if pace.tick() < earlier_pace.tick() {
            tick = Tick::next(&process.host, pace);
        }
        // Each batch makes work for the peers, and theirs for us. New sheets would only keep the ones
        // that we have from being sighted. Cheaters alone are too few to hold them back.
        let committee = process.roster.committee();
        let has_backlog = |lane| {
            let is_waiting = |peer: &OperatorId| events.has_backlog(Sender::Peer(*peer, lane));
            committee.peers(process.me).filter(is_waiting).count() > committee.faults()
        };
        // A sheet that has been read can wait. A bidder that appeals has yet to send one.
        driver.are_answers_waiting = has_backlog(Lane::Appeals);
        let is_behind = driver.are_answers_waiting || has_backlog(Lane::Sheets);
        if !is_behind && !driver.is_batch_queued && !driver.backlog.is_empty() {
            driver.is_batch_queued = true;
            events.push(IntakeEvent::Batch);
        }
        if !driver.is_verify_queued && driver.has_time_to_verify(is_behind) {
            driver.is_verify_queued = true;
            events.push(IntakeEvent::Verify);
        }
        let synced = async {
            match &mut journal_state {
                JournalState::Syncing(syncing) => syncing.await,
                JournalState::Idle(_) => std::future::pending().await,
            }
        };
        tokio::select! {
            biased;
            _ = process.view_after(&driver.view) => driver.look_around(&tick),
            synced = synced => {
                let (journal, commit) = synced?;
                journal_state = JournalState::Idle(journal);
                driver.intake.committed(commit, &driver.view.ledger);
            }
            () = &mut tick.alarm => {
                driver.look_around(&tick);
                tick = Tick::next(&process.host, pace);
                driver.tick();
            }
            first = events.recv() => {
                // The clock is read after the sheets were. Otherwise a process that has stood still
                // would sight sheets that came after the close.
                driver.look_around(&tick);
                if matches!(first, IntakeEvent::Batch) && process.host.now() >= tick.due {
                    tick = Tick::next(&process.host, pace);
                    driver.tick();
                }
                driver.read(first);
                for _ in 0..EVENTS_AT_ONCE {
                    let Some(event) = events.more() else { break };
                    driver.read(event);
                }
            }
        }
    }
}

impl IntakeDriver {
    async fn open(
        live: LiveWindow,
        context: IntakeContext,
        start: Start,
        records: Records,
    ) -> Result<Self, DiskError> {
        let local = live.role.local.clone();
        let host = local.process.host.clone();
        let view = local.process.view();
        let journal = intake_journal(context.shard);
        let known = view.clone();
        let spool = local.process.spool();
        let open = move || {
            let Records {
                records,
                spool: _spool,
            } = records;
            let records = records.into_iter().map(|record| record.read().ok());
            Intake::open_with(spool, context, start, records, &known.ledger)
        };
        let intake = host.compute(open).await;
        let mut intake = intake.map_err(|error| DiskError {
            journal,
            reason: error.to_string(),
            is_damage: true,
        })?;
        intake.set_granting(live.role.grantor.granting());
        intake.set_time(host.now(), host.wall_clock(), &view.ledger);
        intake.set_offered_until(Instant::LONG_AGO, &view.ledger);
        Ok(Self {
            local,
            live,
            intake,
            view,
            random: host.rng(),
            backlog: Backlog::default(),
            is_batch_queued: false,
            is_verify_queued: false,
            are_answers_waiting: false,
            batch_size: BatchSize::at_least(BATCH_SHEETS_MIN),
            verify_size: BatchSize::at_least(VERIFY_SHEETS_MIN),
            timed_close: Time::NEVER,
            drain: Drain::Idle,
            crowded_until: Instant::LONG_AGO,
            stopwatch: Stopwatch::default(),
            lag_meter: None,
            estates: Vec::new(),
            handed_over: 0,
            closed: false,
            finished: false,
        })
    }

    /// At the ledger and the clocks.
    fn look_around(&mut self, tick: &Tick) {
        let before = std::mem::replace(&mut self.view, self.local.process.view());
        let host = &self.local.process.host;
        self.intake.set_granting(self.live.role.grantor.granting());
        let now = host.now();
        if self.intake.is_close_near(&self.view.ledger) {
            let meter = self.lag_meter.get_or_insert_with(|| LagMeter::start(host));
            (self.intake).note_lag(meter.read(now, tick.due + 2 * TICK_SLACK));
            let roster = self.view.ledger.roster();
            for peer in (meter.cuts.take().iter()).filter_map(|key| roster.operator(key)) {
                self.intake.note_cut(peer, now);
            }
        } else {
            self.lag_meter = None;
        }
        self.intake
            .set_time(now, host.wall_clock(), &self.view.ledger);
        if let Some(leases) = self.live.role.leases.take(self.live.window) {
            self.intake.renew(leases);
        }
        if before.ledger.height() != self.view.ledger.height() {
            self.intake.ledger_changed(&self.view.ledger);
        }
    }

    /// A read and a write cost more than a sheet does. So a worker that can hardly keep up reads less
    /// often, and more of each party's sheets share them.
    fn interval(&mut self, pace: CommitInterval) -> Duration {
        let host = &self.local.process.host;
        let now = host.now();
        if self.backlog.is_crowded(now) {
            self.crowded_until = now + CROWDED_TIME;
        }
        if now >= self.crowded_until {
            return pace.interval();
        }
        // A sheet must not wait for a large part of the time that it has left.
        let longest = self.time_left() / 8;
        let fitting = CROWDED_INTERVALS.into_iter().find(|it| *it <= longest);
        pace.interval().max(fitting.unwrap_or_default())
    }

    /// It is asked for early, since we may be far behind by the close.
    fn time_arrivals(&mut self) {
        let window = self.live.window;
        let close = self.view.deployment(window.deployment).close_of(window);
        let left = self.time_left();
        if close != self.timed_close && left <= timing::NEAR_CLOSE {
            self.timed_close = close;
            let span = left.saturating_sub(TIMED_SPAN)..left + TIMED_SPAN;
            self.local.process.host.time_arrivals(span);
        }
    }

    fn drain(&mut self) {
        let process = &self.local.process;
        if matches!(self.drain, Drain::Until(..)) {
            // Or a flood could put off the seals, and so give cheaters time to choose.
            self.backlog.drop_floods();
        }
        if self.backlog.is_empty()
            && let Drain::Until(moment, later) = &mut self.drain
        {
            self.intake.set_offered_until(*moment, &self.view.ledger);
            for submission in later.drain(..) {
                self.backlog.add(submission, process.host.now());
            }
            self.drain = Drain::Idle;
        }
        if matches!(self.drain, Drain::Idle) && self.intake.awaits_offers() {
            let now = process.host.now();
            let marker = IntakeEvent::HandedOver(now);
            let queue = self.live.queue.clone();
            let swept = self.live.role.door.sweep(now);
            let _sweeping = process.host.spawn(async move {
                swept.await;
                queue.send(marker);
            });
            self.drain = Drain::Begun { _sweeping };
        }
    }

    fn time_left(&self) -> Duration {
        let window = self.live.window;
        let close = self.view.deployment(window.deployment).close_of(window);
        close.since(self.local.process.host.wall_clock())
    }

    /// `is_behind` is whether the peers' sightings or answers wait.
    fn has_time_to_verify(&self, is_behind: bool) -> bool {
        if self.intake.unverified() == 0 {
            return false;
        }
        if self.intake.is_closed() {
            // Until then cheaters can choose among sheets, so the seals come first.
            return self.intake.is_full(&self.view.ledger);
        }
        let process = &self.local.process;
        let is_pressed = is_behind
            || !self.backlog.is_empty()
            || self.live.role.door.is_behind(process.host.now());
        !is_pressed || self.time_left() > LAST_DASH
    }

    fn tick(&mut self) {
        let now = self.local.process.host.now();
        let is_overdue = self.backlog.is_overdue(now, self.intake.pace().tick() / 2);
        if is_overdue || self.intake.unverified() > 2 * self.verify_size.get() {
            self.intake.note_backlog();
        }
        if self.are_answers_waiting {
            self.intake.note_answers_waiting();
        }
        self.intake.tick(&self.view.ledger);
        let word = self.intake.awaited_word(&self.view.ledger);
        if std::mem::replace(&mut *self.live.queue.awaited_word.lock(), word) != word {
            self.local.process.serving_changed.notify_one();
        }
        self.hand_over_sheets();
    }

    fn read(&mut self, event: IntakeEvent) {
        let ledger = &self.view.ledger;
        match event {
            IntakeEvent::Sheets(batch) => {
                self.stopwatch.arrived(&self.local, &batch);
                let now = self.local.process.host.now();
                for submission in batch {
                    match &mut self.drain {
                        Drain::Until(_, later) => later.push(submission),
                        _ => self.backlog.add(submission, now),
                    }
                }
            }
            IntakeEvent::HandedOver(moment) => self.drain = Drain::Until(moment, Vec::new()),
            IntakeEvent::Verify => {
                self.is_verify_queued = false;
                let host = &self.local.process.host;
                let began = host.now();
                let sheets = (self.intake).verify(self.verify_size.get(), ledger, &mut self.random);
                self.verify_size.note(sheets, host.now().since(began));
            }
            IntakeEvent::Batch => {
                self.is_batch_queued = false;
                let host = self.local.process.host.clone();
                let began = host.now();
                let batch = self.backlog.next_batch(self.batch_size.get(), began);
                let sheets = batch.len();
                self.take_batch(batch);
                self.batch_size.note(sheets, host.now().since(began));
            }
            IntakeEvent::MySheets(account, after, _room) => self.send_own_sheets(&account, after),
            IntakeEvent::Appeal(account, appeal, _room) => {
                self.intake.offer_appeal(*appeal, ledger);
                self.backlog.remember(account);
            }
            IntakeEvent::OwnAnswer(party, answer) => {
                self.intake.take_own_answer(party, *answer, ledger);
            }
            IntakeEvent::FactsAppeal(account, appeal, _room) => {
                self.intake.offer_facts_appeal(appeal);
                self.backlog.remember(account);
            }
            IntakeEvent::OwnFacts(facts) => self.intake.take_own_facts(*facts, ledger),
            IntakeEvent::Peer(from, message, _room) => {
                self.intake.receive(from, message, ledger, &mut self.random);
            }
            IntakeEvent::ReadEstate(mut estate, records, back) => {
                if self.intake.is_rebuilding() {
                    self.intake.read_estate(&mut estate, &records, ledger);
                    self.estates.push((*estate, back));
                }
            }
            IntakeEvent::Inherit(estates, own_run) => {
                let local = &self.local;
                let start = if own_run.is_some_and(|run| local.evidence().covers(run)) {
                    Start::Current
                } else if local.process.host.is_disk_refuted() {
                    // No sibling's journals make up for what our own disk has lost.
                    return;
                } else {
                    Start::Restarted
                };
                self.intake.inherit_estates(&estates, start, ledger);
            }
            IntakeEvent::Vouched(word) => self.intake.vouch(word, ledger),
            IntakeEvent::Ready(since) => self.intake.set_ready_since(since, ledger),
            IntakeEvent::Close => self.intake.close(ledger),
            IntakeEvent::Due => self.intake.close_by_clock(ledger),
            IntakeEvent::Finish => self.finished = true,
        }
    }

    fn send_own_sheets(&mut self, account: &Account, after: Option<SheetId>) {
        // Until it has recovered, the intake may lack sheets that it has given receipts for.
        if self.intake.is_recovering() {
            return;
        }
        account.charge(SHEET_SEARCH_BYTES * self.intake.count_of(account.party));
        let sheets_max = self.verify_size.get().max(BATCH_SHEETS_MIN);
        let ledger = &self.view.ledger;
        // A bidder stops reading at a false signature. It asks again if it gets no answer.
        let Some(own) =
            (self.intake).signed_sheets_of(account.party, sheets_max, ledger, &mut self.random)
        else {
            return;
        };
        match page_of(own.into_iter(), after) {
            Ok((sheets, is_last)) => account.tell(&Reply::MySheets {
                shard: self.local.shard(self.live.window),
                after,
                sheets,
                is_last,
            }),
            Err(error) => {
                tracing::error!(%error, "cannot read a sheet that its party has asked for")
            }
        }
    }

    fn take_batch(&mut self, batch: Vec<(Sheet, Instant)>) {
        let process = &self.local.process;
        let ledger = &self.view.ledger;
        let mut inspected = Vec::new();
        let mut refused = BTreeMap::<_, Vec<_>>::new();
        for (sheet, read_at) in batch {
            let party = sheet.header.party;
            let (id, reason) = match sheet.inspect_or_name(ledger) {
                Ok(sheet) => {
                    inspected.push(Arrival { sheet, read_at });
                    continue;
                }
                // Its verdict will come from the archive.
                Err((id, Refusal::Forgotten)) => (id, Refusal::NotReady),
                Err(refused) => refused,
            };
            refused.entry((party, reason)).or_default().push(id);
        }
        for ((party, reason), sheets) in refused {
            self.tell(party, &Reply::Refused { sheets, reason });
        }
        let taken = self.intake.offer(inspected, ledger, &mut self.random);
        process.counters.lock().sheets_taken += taken as u64;
    }

    /// Starts the next group commit that has anything to write.
    fn commit(&mut self, mut journal: Journal) -> JournalState {
        for (estate, back) in self.estates.drain(..) {
            back.send(estate).ok();
        }
        while let Some(commit) = self.intake.commit() {
            if !commit.records().is_empty() {
                for record in commit.records() {
                    journal.append(record.clone());
                }
                let mirrored = self
                    .live
                    .role
                    .mirroring
                    .append(self.live.window, commit.records());
                let syncing = async move {
                    journal.sync().await?;
                    mirrored.await;
                    Ok((journal, commit))
                };
                return JournalState::Syncing(syncing.boxed());
            }
            self.intake.committed(commit, &self.view.ledger);
        }
        JournalState::Idle(journal)
    }

    fn carry_out(&mut self) {
        let LiveWindow {
            role,
            window,
            mailbox,
            ..
        } = self.live.clone();
        let local = &role.local;
        if self.intake.is_suspended_by_fast_clock(&self.view.ledger) {
            *role.suspended_by_fast_clock.lock() = local.process.host.now();
        }
        if self.intake.is_closed() {
            self.hand_over_sheets();
            if !self.closed {
                self.closed = true;
                tracing::debug!(shard = %local.shard(window), sheets = self.handed_over, "closed");
                mailbox.handle(Event::Closed);
                self.stopwatch.closed(local, window);
            }
        } else if std::mem::take(&mut self.closed) {
            mailbox.handle(Event::Reopened);
        }
        let mut notes = BTreeMap::<OperatorId, Vec<Bytes>>::new();
        let mut latest: Option<(Note, Bytes)> = None;
        let mut replies = Vec::new();
        for effect in self.intake.effects() {
            match effect {
                Effect::ToPeer(peer, message) => {
                    let is_urgent = message.lane() == Lane::Close;
                    // Most notes go to one peer after another.
                    let note = Note::Intake(window, message);
                    latest.take_if(|(previous, _)| *previous != note);
                    let (_, frame) = latest.get_or_insert_with(|| {
                        let frame = codec::encode(&note);
                        (note, frame)
                    });
                    if is_urgent {
                        local.counterparts.overtake(peer, frame);
                    }
                    notes.entry(peer).or_default().push(frame.clone());
                }
                Effect::ToBidder(party, reply) => replies.push((party, reply)),
                Effect::WantOwnGrant(appeal) => role.appeals.answer(local.process.me, &appeal),
                Effect::WantOwnFacts(appeal) => role.appeals.state_facts(local.process.me, appeal),
                Effect::ToLog(seal) => {
                    tracing::debug!(shard = %local.shard(window), "our seal is held");
                    local.process.report(&Report::Submit(Entry::Seal(seal)));
                }
                Effect::ToLeader(seals) => local.process.report(&Report::Seals(seals)),
                Effect::MoveClose(wanted) => local
                    .process
                    .report(&Report::Submit(Entry::MoveClose(wanted))),
                Effect::PartySeal(seal) => local.process.report(&Report::Submit(*seal)),
                Effect::Recovered => mailbox.handle(Event::Recovered),
                Effect::Agreed(agreed) => {
                    tracing::debug!(shard = %agreed.shard, sheets = agreed.sheets.len(), "agreed");
                    if let Some(leases) = self.intake.take_leases() {
                        role.leases.pass_on(window, leases);
                    }
                    // The sheets go first, since the clearing takes no more once it has the set.
                    self.hand_over_sheets();
                    mailbox.handle(Event::Agreed(Arc::new(agreed)));
                }
            }
        }
        for (peer, notes) in notes {
            local.counterparts.send_now(peer, notes);
        }
        for (party, reply) in replies {
            self.tell(party, &reply);
            self.stopwatch.replied(local, party, &reply);
        }
    }

    fn hand_over_sheets(&mut self) {
        let new = &self.intake.sheets()[self.handed_over..];
        if !new.is_empty() {
            self.handed_over += new.len();
            self.live
                .mailbox
                .sheets
                .update(|sheets| sheets.extend_from_slice(new));
        }
    }

    fn tell(&self, party: Party, reply: &Reply) {
        if let Reply::Refused { sheets, .. } = reply {
            self.local.process.counters.lock().sheets_refused += sheets.len() as u64;
        }
        if let Some(account) = self.backlog.account(party) {
            account.tell_now(reply);
        }
    }
}
