//! The I/O of one shard of one window, from its opening to the archive.
//!
//! The window's `lifecycle` decides what happens, and the [`Driver`] here carries that out. The
//! `intake_driver` takes sheets until the close and ends with the agreed set, the `shuffle` trades
//! their bids with the siblings, and `clearing` turns those of our auctions into results.
//! A worker that has not got them when the window is published takes the record
//! from a peer instead (`state_sync`). Either way the intake driver stays, so that a laggard can
//! still fetch sheets, until the record is on our own disk.

use crate::{
    error::Error,
    shard::{
        attempts::{AttemptJournal, Caution, Effort},
        clearing::{Clearing, Computed, live_window::LiveWindow, stock},
        failure::CannotCompute,
        intake::{
            driver, loads,
            queues::{IntakeEvent, Queue},
            role::IntakeRole,
        },
        lifecycle::{Context, Standing, Timer},
        local::LocalShard,
        mailbox::{Effect, Event, Lifecycle, Mailbox, OwnResults},
        server::ShardServer,
    },
    wire::Note,
    worker::Worker,
};
use bulkhead_host::{DiskError, Task, backend::Sleep};
use bulkhead_intake::{IntakeContext, Start};
use bulkhead_primitives::{Window, codec};
use bulkhead_protocol::{
    circuits::{Circuits, Pace},
    feed::Report,
    incarnation::{Incarnation, Scope},
    ledger::{BACKLOG_ROUNDS, WindowState},
    results::Publication,
    view::FeedState,
};
use bulkhead_records::{
    archive::Announcement, record::EncodedRecord, results::ResultIndex, rules::Rule, state_sync,
};
use futures::{FutureExt, future::BoxFuture};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    future::{pending, poll_fn},
    ops::ControlFlow,
    sync::Arc,
    task::Poll,
};
use tokio::sync::{mpsc, oneshot};

pub fn open(
    worker: &Arc<Worker>,
    server: &Arc<ShardServer>,
    window: Window,
    rule: Arc<Rule>,
    incarnation: Incarnation,
    start: Start,
) -> Task {
    let local = &server.local;
    let context = Context {
        shard: local.shard(window),
        committee: worker.roster.committee(),
        release: worker.config.release.clone(),
        memory_bytes: worker.config.memory_bytes,
    };
    let lifecycle = Lifecycle::new(context, standing(&worker.view(), window));
    let mailbox = Arc::new(Mailbox::new(lifecycle));
    // No earlier process has answered for anything in a fresh window.
    if start == Start::Fresh {
        mailbox.handle(Event::Recovered);
    }
    // Both roles have the window before it shows as live.
    let (queue, events) = server.intake.queues.open(window);
    let clearing = LiveWindow::open(&server.clearing, window, rule, mailbox.clone());
    local
        .live
        .update(|live| live.insert(window, mailbox.clone()));
    let live = WindowTask {
        worker: worker.clone(),
        local: local.clone(),
        intake: server.intake.clone(),
        window,
        mailbox,
        queue,
        clearing,
    };
    worker.spawn_vital(live.see_through(incarnation, start, events))
}

fn standing(view: &FeedState, window: Window) -> Standing {
    let deployment = view.deployment(window.deployment);
    Standing {
        is_agreed: deployment.stand(window) != WindowState::Open,
        circuits: deployment.circuits_of(window.round),
    }
}

#[derive(Clone)]
struct WindowTask {
    worker: Arc<Worker>,
    local: Arc<LocalShard>,
    intake: Arc<IntakeRole>,
    window: Window,
    mailbox: Arc<Mailbox>,
    queue: Arc<Queue>,
    clearing: LiveWindow,
}

impl WindowTask {
    async fn see_through(
        self,
        incarnation: Incarnation,
        start: Start,
        events: mpsc::UnboundedReceiver<IntakeEvent>,
    ) -> Result<(), Error> {
        let local = &self.local;
        let worker = &self.worker;
        let shard = self.local.shard(self.window);
        let journal = driver::open_journal(worker, shard).await?;
        if worker.config.has_spares {
            let (spool, records) = journal.1.parts();
            self.intake
                .mirroring
                .open(self.window, spool, records)
                .await;
        }
        // Only now has the witness compared this window's journal.
        let start = match start {
            Start::Restarted if local.evidence().is_complete() => Start::Current,
            Start::Restarted if worker.host.is_disk_refuted() => Start::Rebuilding,
            start => start,
        };
        let seat = IntakeContext {
            shard,
            me: worker.me,
            key: worker.key.clone(),
            incarnation,
        };
        let live = driver::LiveWindow {
            role: self.intake.clone(),
            window: self.window,
            mailbox: self.mailbox.clone(),
            queue: self.queue.clone(),
        };
        let intake_driver = worker.spawn_vital(driver::run(live, seat, start, journal, events));
        let splitting = worker.host.spawn_heavy(self.clearing.clone().fill_outbox());
        let _splitting = worker.spawn_vital(splitting);
        let _readying = worker.host.spawn(self.clone().report_ready());
        let _closing = worker.host.spawn(self.clone().close_in_time());

        let attempts = self.open_attempts(start).await?;
        let attempts = Driver::new(&self, attempts).run().await?;

        // The attempts go first. Once the intake's journal is gone, no process comes back here.
        attempts.destroy().await?;
        self.queue.send(IntakeEvent::Finish);
        intake_driver.await;
        self.intake.mirroring.forget(self.window);
        stock::park_leftovers(&self.clearing);
        local.live.update(|live| live.remove(&self.window));
        self.intake.queues.remove(self.window);
        self.clearing.role.remove_workspace(self.window);
        Ok(())
    }

    /// If this comes too late for a whole rush, the intake has the log move the close, so that
    /// bidders hear of it.
    async fn report_ready(self) {
        // A later stage's bids answer the results of the one before, however late those are.
        if self.window.stage > 0
            && let Some(previous) = self.local.previous(self.window)
        {
            self.local.archive.published(previous).await;
        }
        let mut since = loads::until_listed(&self.local, self.window.round).await;
        if self.backlog_is_short().now_or_never().is_none() {
            self.backlog_is_short().await;
            // Bidders have lacked nothing meanwhile, unless the wait has outlasted the close.
            let view = self.worker.view();
            let close = (view.deployment(self.window.deployment)).close_of(self.window);
            if self.worker.host.wall_clock() >= close {
                since = self.worker.host.now();
            }
        }
        self.queue.send(IntakeEvent::Ready(since));
    }

    async fn close_in_time(self) {
        let window = self.window;
        let ordered = self
            .worker
            .view
            .until(|view| view.closed.get(&window.deployment) >= Some(&window));
        tokio::select! {
            biased;
            () = ordered => {}
            never = self.follow_clock() => match never {},
        }
        self.backlog_is_short().await;
        self.queue.send(IntakeEvent::Close);
    }

    /// Wakes the intake driver when the close comes, and again whenever the log has moved it. The
    /// intake then decides.
    async fn follow_clock(&self) -> Infallible {
        let local = &self.local;
        let worker = &self.worker;
        loop {
            let close = worker
                .view()
                .deployment(local.deployment)
                .close_of(self.window);
            let changed = worker
                .view
                .until(|view| view.deployment(local.deployment).close_of(self.window) != close);
            let wake_intake_driver = async {
                worker.host.sleep_until_wall_clock(close).await;
                self.queue.send(IntakeEvent::Due);
                pending().await
            };
            tokio::select! {
                biased;
                () = changed => {}
                () = wake_intake_driver => {}
            }
        }
    }

    async fn backlog_is_short(&self) {
        let is_recent = |oldest: &Window| oldest.round + BACKLOG_ROUNDS > self.window.round;
        self.local
            .live
            .until(|live| live.keys().next().is_none_or(is_recent))
            .await;
    }

    /// Reads what earlier processes tried, and starts the lifecycle.
    async fn open_attempts(&self, start: Start) -> Result<AttemptJournal, DiskError> {
        let worker = &self.worker;
        let is_late = standing(&worker.view(), self.window).is_agreed;
        let (journal, failed) = if start == Start::Fresh && !is_late {
            Default::default()
        } else {
            let control = worker.view().ledger.incarnation(Scope::Control, worker.me);
            AttemptJournal::open(&worker.host, self.local.shard(self.window), control).await?
        };
        let standing = standing(&worker.view(), self.window);
        self.mailbox.handle(Event::Ledger(standing));
        self.mailbox.handle(Event::Opened(failed));
        Ok(journal)
    }

    /// Waits until the ledger says something of the window that the lifecycle has not heard.
    async fn ledger_news(&self) -> Standing {
        let known = self.mailbox.read(Lifecycle::standing);
        let view = &self.worker.view;
        view.until(|view| standing(view, self.window) != known)
            .await;
        view.read(|view| standing(view, self.window))
    }

    /// Returns only on a failure. The computation must outlive our own results, since laggards
    /// still ask it for vectors.
    async fn clear(
        &self,
        circuits: Circuits,
        caution: Caution,
        results: oneshot::Sender<Computed>,
    ) -> CannotCompute {
        let worker = &self.worker;
        let engine = match &self.clearing.rule.engine {
            Ok(engine) => engine,
            Err(reason) => return CannotCompute::OtherProgram(reason.clone()),
        };
        let memory_bytes = self.local.share_of(worker.config.memory_bytes);
        let effort = Effort::new(self.window, caution, memory_bytes);
        let contained = worker.host.contain(|host| async move {
            match Clearing::new(&self.clearing, engine, host, circuits, effort)
                .run()
                .await
            {
                Ok(computed) => drop(results.send(computed)),
                Err(reason) => return reason,
            }
            pending().await
        });
        contained.await.unwrap_or_else(CannotCompute::Panicked)
    }

    fn index(&self, computed: Computed) -> Event {
        let index = ResultIndex::new(&self.local.records, self.window, computed.results);
        Event::Indexed(Arc::new(OwnResults {
            agreed: computed.agreed,
            index: Arc::new(index),
            continuation: computed.continuation,
        }))
    }

    fn count(&self, computed: &Computed) {
        let worker = &self.worker;
        {
            let mut counters = worker.counters.lock();
            counters.shards_computed += 1;
            counters.bids_cleared += computed.bids;
            counters.and_gates += computed.cost.and_gates;
        }
        worker
            .costs
            .lock()
            .entry((self.local.deployment, self.local.index))
            .or_default()
            .add(computed.cost);
        worker.note_pace(Pace {
            shard: computed.cleared.shard,
            busy: computed.busy,
            and_gates: computed.cost.and_gates,
        });
        worker.report_computing();
    }

    fn announce(&self, own: &OwnResults, publication: Publication) {
        let local = &self.local;
        local.archive.announce(Arc::new(Announcement {
            result_index: own.index.clone(),
            publication,
        }));
        // Only now, so that the log is not busy with it while the control nodes sign the head.
        if let Some(continuation) = own.continuation.clone() {
            let voting = stock::vote(self.worker.process.clone(), continuation);
            self.clearing
                .role
                .set_stock_vote(self.worker.host.spawn(voting));
        }
    }

    async fn fetch(&self) -> Result<Event, Error> {
        let record = state_sync::adopt(&self.local.records, self.window).await;
        Ok(Event::Recorded(record))
    }

    async fn encode(&self, own: Arc<OwnResults>, publication: Publication) -> Result<Event, Error> {
        let worker = &self.worker;
        worker.after_delivery(self.window).await;
        let spool = worker.spool();
        let encode =
            move || EncodedRecord::of(&publication, &own.agreed, &own.index.results, spool);
        let record = worker.host.compute(encode).await?;
        Ok(Event::Recorded(record))
    }

    async fn store(&self, record: EncodedRecord) -> Result<Event, Error> {
        self.local.archive.store(record).await?;
        Ok(Event::Stored)
    }
}

/// Carries out a lifecycle's effects, and tells it what came of them.
///
/// Its jobs run within its own task. So one that is stopped is gone at once, and the clearing of
/// old circuits cannot put its computation back into the workspace.
struct Driver<'a> {
    live: &'a WindowTask,
    timers: BTreeMap<Timer, Sleep>,
    /// `noting` has it while a note is being synced.
    attempts: AttemptJournal,
    noting: Job<'a, Result<AttemptJournal, DiskError>>,
    clearing: Job<'a, CannotCompute>,
    computed: Job<'a, Result<Computed, oneshot::error::RecvError>>,
    indexing: Job<'a, Event>,
    /// Fetches, encodes or stores the record.
    recording: Job<'a, Result<Event, Error>>,
}

impl<'a> Driver<'a> {
    fn new(live: &'a WindowTask, attempts: AttemptJournal) -> Self {
        Self {
            live,
            timers: BTreeMap::new(),
            attempts,
            noting: Job::Idle,
            clearing: Job::Idle,
            computed: Job::Idle,
            indexing: Job::Idle,
            recording: Job::Idle,
        }
    }

    /// Runs until the window retires, and gives the journal of attempts back.
    async fn run(mut self) -> Result<AttemptJournal, Error> {
        let live = self.live;
        let mailbox = &live.mailbox;
        while self.carry_out_all().is_continue() {
            tokio::select! {
                biased;
                standing = live.ledger_news() => mailbox.handle(Event::Ledger(standing)),
                attempts = self.noting.finish() => {
                    self.attempts = attempts?;
                    mailbox.handle(Event::Noted);
                }
                reason = self.clearing.finish() => mailbox.handle(Event::Failed(reason)),
                // A clearing that ends without results says why, in the arm above.
                Ok(computed) = self.computed.finish() => self.take_results(computed),
                event = self.indexing.finish() => mailbox.handle(event),
                event = self.recording.finish() => mailbox.handle(event?),
                () = mailbox.until(Lifecycle::has_work) => {}
                timer = next_elapsed(&mut self.timers) => mailbox.handle(Event::Elapsed(timer)),
            }
        }
        match self.noting {
            Job::Running(noting) => Ok(noting.await?),
            Job::Idle => Ok(self.attempts),
        }
    }

    fn take_results(&mut self, computed: Computed) {
        let live = self.live;
        if !live.mailbox.read(Lifecycle::wants_results) {
            return;
        }
        live.count(&computed);
        let vote = live.worker.sign(computed.cleared.clone());
        live.mailbox.handle(Event::Computed(vote));
        // As a job, so that the vote is sent first.
        self.indexing.start(async { live.index(computed) });
    }

    fn carry_out_all(&mut self) -> ControlFlow<()> {
        while let Some(effect) = self.live.mailbox.next_effect() {
            self.carry_out(effect)?;
        }
        ControlFlow::Continue(())
    }

    fn carry_out(&mut self, effect: Effect) -> ControlFlow<()> {
        let live = self.live;
        let local = &live.local;
        let worker = &live.worker;
        match effect {
            Effect::SetTimer(timer, span) => {
                self.timers.insert(timer, worker.host.sleep(span));
            }
            Effect::CancelTimer(timer) => {
                self.timers.remove(&timer);
            }
            Effect::Note(attempt) => {
                let attempts = std::mem::take(&mut self.attempts);
                self.noting.start(attempts.note(attempt));
            }
            Effect::Compute(circuits, caution) => {
                let (results, computed) = oneshot::channel();
                self.clearing.start(live.clear(circuits, caution, results));
                self.computed.start(computed);
            }
            Effect::Abandon => {
                self.clearing = Job::Idle;
                live.clearing.workspace.abandon();
            }
            Effect::ReportComputed(result) => worker.report(&Report::Computed(result)),
            Effect::ReportCertified(certificate) => worker.report(&Report::Cleared(certificate)),
            Effect::AskPublished => worker.report(&Report::WantPublished {
                from: live.window,
                index: local.index,
            }),
            Effect::Broadcast(vote) => {
                let frame = codec::encode(&Note::Vote(vote));
                local.counterparts.broadcast(frame);
            }
            Effect::Verify(vote) => {
                if vote.verify(&worker.roster) {
                    live.mailbox.handle(Event::Verified(vote));
                }
            }
            Effect::AnnounceEarly(own, attestation) => {
                let index = own.index.clone();
                local.archive.announce_early(index, attestation);
            }
            Effect::Announce(own, publication) => live.announce(&own, publication),
            Effect::Fetch => self.recording.start(live.fetch()),
            Effect::StopFetching => self.recording = Job::Idle,
            Effect::Encode(own, publication) => self.recording.start(live.encode(own, publication)),
            Effect::Store(record) => {
                self.clearing = Job::Idle;
                self.indexing = Job::Idle;
                self.recording.start(live.store(record));
            }
            Effect::Retire => return ControlFlow::Break(()),
        }
        ControlFlow::Continue(())
    }
}

/// Room for one piece of work. Overwriting it stops the work.
enum Job<'a, T> {
    Idle,
    Running(BoxFuture<'a, T>),
}

impl<'a, T> Job<'a, T> {
    fn start(&mut self, work: impl Future<Output = T> + Send + 'a) {
        *self = Self::Running(work.boxed());
    }

    /// Never returns while idle. Cancelling this loses nothing.
    async fn finish(&mut self) -> T {
        let Self::Running(work) = self else {
            return pending().await;
        };
        let outcome = work.await;
        *self = Self::Idle;
        outcome
    }
}

/// Waits for a timer to run out, and removes it.
async fn next_elapsed(timers: &mut BTreeMap<Timer, Sleep>) -> Timer {
    let elapsed = poll_fn(|context| {
        for (timer, sleep) in timers.iter_mut() {
            if sleep.poll_unpin(context).is_ready() {
                return Poll::Ready(*timer);
            }
        }
        Poll::Pending
    });
    let timer = elapsed.await;
    timers.remove(&timer);
    timer
}
