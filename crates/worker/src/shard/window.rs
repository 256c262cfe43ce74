//! One shard of one window, from its opening to the archive.
//!
//! The `intake_driver` takes sheets until the close and ends with the agreed set, and `clearing`
//! turns that into results, under the `circuits` that the ledger names. They go to the bidders as
//! soon as our own control node has signed the window's head. Five such signatures publish the
//! window. A worker that has not got the results by then takes the record from a peer instead
//! (`state_sync`). Either way it stays at its intake driver, where a laggard can still fetch
//! sheets, until the record is on its own disk.
//!
//! From the agreed set to the watching bidders, nothing waits for a disk or a timer, nor for a peer
//! once the results are computed.

use super::{
    ShardServer,
    archive::Announcement,
    attempts::Attempts,
    circuits::{self, CannotCompute},
    clearing::Computed,
    intake_driver::{self, ClearingInput, IntakeEvent},
    record::EncodedRecord,
    results::ResultIndex,
    state_sync, stock,
};
use crate::{Error, latest::Latest, view::FeedState, wire::Note};
use bulkhead_host::{DiskError, Task};
use bulkhead_intake::{IntakeContext, Start};
use bulkhead_mpc_net::{Computation, Leftovers};
use bulkhead_primitives::{Certificate, Signed, Window, codec};
use bulkhead_protocol::{
    feed::Report,
    incarnation::Incarnation,
    ledger::{BACKLOG_ROUNDS, WindowState},
    results::{Attestation, Publication, ShardResult},
    timing,
};
use parking_lot::Mutex;
use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};
use tokio::sync::{mpsc, oneshot};

/// Writing the record waits this long, so as not to compete with the results on their way to the
/// bidders.
pub const LULL: Duration = Duration::from_millis(300);

/// Where a live window's messages go.
pub struct Mailbox {
    /// Whatever a bidder or a peer sends comes with some of its own room, so nobody waits for
    /// another's.
    pub intake_driver: mpsc::UnboundedSender<IntakeEvent>,
    pub handover: Latest<ClearingInput>,
    /// Under the latest circuits, once we have the window's seeds.
    pub computation: Mutex<Option<Arc<Computation>>>,
    /// Why there is none, if that will not change by itself.
    pub stall: Mutex<Option<CannotCompute>>,
    /// The unused products of the window before, if that ended before we knew whether to go on from
    /// it.
    pub leftovers: Mutex<Option<Leftovers>>,
    pub votes: Latest<Votes>,
    pub attestation: Latest<Option<Attestation>>,
    pub publication: Latest<Option<Publication>>,
    pub progress: Latest<Progress>,
}

impl Mailbox {
    pub fn computation(&self) -> Option<Arc<Computation>> {
        self.computation.lock().clone()
    }
}

#[derive(Default)]
pub struct Progress {
    /// This disk has all that the operator answers for in the window.
    pub recovered: bool,
    pub closed: bool,
    pub announced: bool,
}

/// Votes that have not been looked at yet: the latest from each operator.
#[derive(Default)]
pub struct Votes(Vec<Signed<ShardResult>>);

impl Votes {
    pub fn push_from(&mut self, vote: Signed<ShardResult>) {
        self.0.retain(|other| other.signer != vote.signer);
        self.0.push(vote);
    }
}

pub fn open(
    server: &Arc<ShardServer>,
    window: Window,
    incarnation: Incarnation,
    start: Start,
) -> Task {
    let (intake_driver, events) = mpsc::unbounded_channel();
    let mailbox = Arc::new(Mailbox {
        intake_driver,
        handover: Latest::default(),
        computation: Mutex::default(),
        stall: Mutex::default(),
        leftovers: Mutex::default(),
        votes: Latest::default(),
        attestation: Latest::default(),
        publication: Latest::default(),
        progress: Latest::new(Progress {
            recovered: start == Start::Fresh,
            ..Progress::default()
        }),
    });
    server
        .live
        .update(|live| live.insert(window, mailbox.clone()));
    let live = WindowTask {
        server: server.clone(),
        window,
        mailbox,
    };
    server
        .worker
        .spawn_vital(live.see_through(incarnation, start, events))
}

#[derive(Clone)]
pub struct WindowTask {
    pub server: Arc<ShardServer>,
    pub window: Window,
    pub mailbox: Arc<Mailbox>,
}

impl WindowTask {
    async fn see_through(
        self,
        incarnation: Incarnation,
        start: Start,
        events: mpsc::UnboundedReceiver<IntakeEvent>,
    ) -> Result<(), Error> {
        let server = &self.server;
        let worker = &self.server.worker;
        let shard = self.server.shard(self.window);
        let journal = intake_driver::open_journal(worker, shard).await?;
        let seat = IntakeContext {
            shard,
            me: worker.me,
            key: worker.key.clone(),
            incarnation,
        };
        let intake_driver = worker.spawn_vital(intake_driver::run(
            self.clone(),
            seat,
            start,
            journal,
            events,
        ));
        let _readying = worker.host.spawn(self.clone().report_ready());
        let _closing = worker.host.spawn(self.clone().close_in_time());

        let mut attempts = Attempts::open(&self, start).await?;
        let (results, computed) = oneshot::channel();
        let record = tokio::select! {
            biased;
            Err(error) = circuits::follow(&self, &mut attempts, results) => return Err(error.into()),
            record = self.publish(computed) => record?,
            record = self.adopt() => record,
        };
        server.archive.store(record).await?;
        attempts.forget().await?;
        self.mailbox
            .progress
            .update(|progress| progress.recovered = true);
        self.mailbox.intake_driver.send(IntakeEvent::Finish).ok();
        intake_driver.await;
        stock::park_leftovers(&self);
        server.live.update(|live| live.remove(&self.window));
        Ok(())
    }

    /// If this comes too late for a whole rush, the intake has the log move the close, so that
    /// bidders hear of it.
    async fn report_ready(self) {
        // A later stage's bids answer the results of the one before, however late those are.
        if self.window.stage > 0
            && let Some(previous) = self.server.previous(self.window)
        {
            self.server.archive.published(previous).await;
        }
        self.backlog_is_short().await;
        self.mailbox.intake_driver.send(IntakeEvent::Ready).ok();
    }

    async fn close_in_time(self) {
        let server = &self.server;
        let window = self.window;
        let ordered = server
            .worker
            .view
            .until(|view| view.closed.get(&window.deployment) >= Some(&window));
        tokio::select! {
            biased;
            () = ordered => {}
            never = self.follow_clock() => match never {},
        }
        self.backlog_is_short().await;
        self.mailbox.intake_driver.send(IntakeEvent::Close).ok();
    }

    /// Wakes the intake driver when the close comes, and again whenever the log has moved it. The
    /// intake then decides.
    async fn follow_clock(&self) -> Infallible {
        let server = &self.server;
        let worker = &self.server.worker;
        loop {
            let close = worker
                .view()
                .deployment(server.deployment)
                .close_of(server.shard(self.window));
            let changed = worker.view.until(|view| {
                view.deployment(server.deployment)
                    .close_of(server.shard(self.window))
                    != close
            });
            let wake_intake_driver = async {
                worker.host.sleep_until_wall_clock(close).await;
                self.mailbox.intake_driver.send(IntakeEvent::Due).ok();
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
        self.server
            .live
            .until(|live| live.keys().next().is_none_or(is_recent))
            .await;
    }

    /// Never returns if our results are not the published ones.
    async fn publish(
        &self,
        computed: oneshot::Receiver<Computed>,
    ) -> Result<EncodedRecord, DiskError> {
        let server = &self.server;
        let host = &self.server.worker.host;
        let Ok(computed) = computed.await else {
            return pending().await;
        };
        self.count(&computed);
        let Computed {
            agreed,
            results,
            cleared,
            bidders,
            continuation,
            ..
        } = computed;
        let _reporting = host.spawn(self.clone().report_computed(cleared.clone()));
        let _certifying = host.spawn(self.clone().certify(cleared.clone()));
        let result_index = Arc::new(ResultIndex::new(server, results.clone(), bidders.await?));

        let announce_early = async {
            let is_ours = |attestation: &Attestation| attestation.cleared == cleared;
            let attestation = self
                .mailbox
                .attestation
                .find(|known| known.clone().filter(is_ours))
                .await;
            tracing::debug!(shard = %cleared.shard, "attested");
            server
                .archive
                .announce_early(result_index.clone(), attestation);
            pending().await
        };
        let publication = tokio::select! {
            biased;
            publication = self.publication() => publication,
            never = announce_early => never,
        };
        if publication.cleared != cleared {
            tracing::error!(path = "results-differ", shard = %cleared.shard, "our results are not the published ones");
            return pending().await;
        }
        tracing::debug!(shard = %cleared.shard, "published");
        server.archive.announce(Arc::new(Announcement {
            result_index,
            publication: publication.clone(),
        }));
        self.mailbox
            .progress
            .update(|progress| progress.announced = true);
        // Only now, so that the log is not busy with it while the control nodes sign the head.
        if let Some(continuation) = continuation {
            *server.stock_vote.lock() =
                Some(host.spawn(stock::vote(server.worker.clone(), continuation)));
        }
        host.sleep(LULL).await;
        let spool = server.worker.spool();
        host.compute(move || EncodedRecord::of(&publication, &agreed, &results, spool))
            .await
    }

    fn count(&self, computed: &Computed) {
        let worker = &self.server.worker;
        {
            let mut counters = worker.counters.lock();
            counters.shards_computed += 1;
            counters.bids_cleared += computed.bids;
            counters.and_gates += computed.cost.and_gates;
        }
        worker
            .costs
            .lock()
            .entry((self.server.deployment, self.server.index))
            .or_default()
            .add(computed.cost);
        worker.report_computing();
    }

    async fn report_computed(self, cleared: ShardResult) {
        let worker = &self.server.worker;
        let report = Report::Computed(cleared);
        while self.mailbox.publication.read(Option::is_none) {
            worker.report(&report);
            worker.host.sleep(timing::RETRY).await;
        }
    }

    /// Votes until there is a certificate, and then presses it on the control node. With that, an
    /// operator whose own worker for this shard is down can still sign the head.
    async fn certify(self, cleared: ShardResult) {
        let server = &self.server;
        let worker = &self.server.worker;
        let mut votes = vec![worker.sign(cleared.clone())];
        let own = codec::encode(&Note::Vote(votes[0].clone()));
        let certificate = loop {
            server.counterparts.broadcast(own.clone());
            if let Some(certificate) = worker
                .host
                .timeout(timing::RETRY, self.gather(&cleared, &mut votes))
                .await
            {
                break Report::Cleared(certificate);
            }
        };
        tracing::debug!(shard = %cleared.shard, "certified");
        while self.mailbox.publication.read(Option::is_none) {
            worker.report(&certificate);
            worker.host.sleep(timing::RETRY).await;
            server.counterparts.broadcast(own.clone());
        }
    }

    async fn gather(
        &self,
        cleared: &ShardResult,
        votes: &mut Vec<Signed<ShardResult>>,
    ) -> Certificate<ShardResult> {
        let roster = &self.server.worker.roster;
        loop {
            self.mailbox.votes.until(|votes| !votes.0.is_empty()).await;
            for vote in self
                .mailbox
                .votes
                .update(|votes| std::mem::take(&mut votes.0))
            {
                let is_new = votes.iter().all(|counted| counted.signer != vote.signer);
                if is_new && vote.statement == *cleared && vote.verify(roster) {
                    votes.push(vote);
                }
            }
            if let Some(certificate) = Certificate::gather(cleared, &*votes, roster.committee()) {
                return certificate;
            }
        }
    }

    async fn publication(&self) -> Publication {
        self.mailbox.publication.find(Option::clone).await
    }

    /// Never returns once our own results are announced.
    async fn adopt(&self) -> EncodedRecord {
        let server = &self.server;
        let worker = &self.server.worker;
        let is_open = |view: &Arc<FeedState>| {
            view.deployment(server.deployment).stand(self.window) == WindowState::Open
        };
        // The control node tells us unasked, unless the window was published while we were away.
        if worker.view.read(is_open) {
            worker.view.until(|view| !is_open(view)).await;
            worker.host.timeout(timing::RETRY, self.publication()).await;
        }
        while self.mailbox.publication.read(Option::is_none) {
            worker.report(&Report::WantPublished {
                from: self.window,
                index: server.index,
            });
            worker.host.timeout(timing::RETRY, self.publication()).await;
        }
        tokio::select! {
            biased;
            () = self.mailbox.progress.until(|progress| progress.announced) => pending().await,
            record = async { worker.host.sleep(timing::HEDGE).await; state_sync::adopt(server, self.window).await } => record,
        }
    }
}
