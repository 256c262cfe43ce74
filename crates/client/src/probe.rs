//! Noticing that an answer is overdue.
//!
//! A machine that loses power closes no connection, and forgets who was waiting for what. A bidder
//! that only listens would never find out. But thousands of bidders wait at any time, so they must
//! not all keep asking every operator. A bidder therefore tests just one link every two seconds, each in
//! turn. If that fails, it calls the roll of all operators, more and more rarely, until a quorum answer.
//!
//! - A *probe* asks for the calendar. It is for a bidder that has something at stake: an answer is due, or
//!   the close is near and it has a sheet in the round. How long an operator has to answer follows the measured
//!   round trip. If it says that an awaited window has closed, the bidder asks again for the results.
//! - Any other test is a TCP *keep-alive*, which costs the worker's process nothing. A machine that has come
//!   back resets the link, and one that is silent is probed next. A browser cannot send those, and sends a frame
//!   that has no answer.
//!
//! A bidder that has no sheet in the round tests less often while the close is well ahead. One that has a sheet
//! keeps the pace, since the administrators may close sooner.
//!
//! A quorum may answer the roll and yet give too few receipts. So an operator that has to be sent a sheet again
//! is asked for its calendar too, and counts as unresponsive if it is silent, whoever else answers.
//!
//! Nothing here decides what a bidder believes. A cheater can only bring about one roll call in
//! each turn.

use crate::{Client, quorum_rpc::QuorumRpc, subscription::Subscription};
use bulkhead_host::{Host, Sender};
use bulkhead_primitives::{Committee, Instant, OperatorId, Window, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use futures::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::Notify;

const PROBE_PAUSES: RangeInclusive<Duration> = Duration::from_millis(1500)..=Duration::from_secs(2);
/// A roll call is put on each new link anyway, and a link that is up loses next to nothing.
const ROLL_CALL_PAUSES: RangeInclusive<Duration> = timing::HEARTBEAT..=Duration::from_secs(4);
const IDLE_TEST_PAUSE: Duration = Duration::from_secs(15);
/// A keep-alive shows nothing of a worker that hangs, nor of one behind a proxy.
const PROBE_PAUSE_MAX: Duration = Duration::from_secs(60);

/// The operators that are silent while the bidder cannot do without them. Their
/// [connections](crate::connection) are eager.
#[derive(Default)]
pub(crate) struct Unresponsive {
    /// Those that have left a roll call unanswered, for as long as it lacks a quorum.
    operators: Mutex<BTreeSet<OperatorId>>,
    /// Those that have said nothing of a certified window, while too few speak for some shard. A
    /// quorum of gateways may answer the roll and yet have lost that shard's workers.
    missed: Mutex<BTreeMap<Window, BTreeSet<OperatorId>>>,
    /// Those that are silent while they owe a receipt.
    owing: Mutex<BTreeSet<OperatorId>>,
    changed: Notify,
    /// When the roll call began, if one is under way.
    called: Mutex<Option<Instant>>,
    /// Whether the user has asked after the cluster since the last probe.
    is_watched: AtomicBool,
}

impl Unresponsive {
    pub fn includes(&self, operator: OperatorId) -> bool {
        let is_missed = self.missed.lock().values().any(|it| it.contains(&operator));
        is_missed
            || self.owing.lock().contains(&operator)
            || self.operators.lock().contains(&operator)
    }

    pub fn set_missed(&self, window: Window, operators: BTreeSet<OperatorId>) {
        self.missed.lock().insert(window, operators);
        self.changed.notify_waiters();
    }

    pub fn clear_missed(&self, window: Window) {
        self.missed.lock().remove(&window);
    }

    /// Waits until the operator is among the unresponsive.
    pub async fn of(&self, operator: OperatorId) {
        loop {
            let changed = self.changed.notified();
            if self.includes(operator) {
                return;
            }
            changed.await;
        }
    }

    fn set_owing(&self, operators: BTreeSet<OperatorId>) {
        *self.owing.lock() = operators;
        self.changed.notify_waiters();
    }

    fn set(&self, operators: BTreeSet<OperatorId>) {
        *self.operators.lock() = operators;
        self.changed.notify_waiters();
    }
}

impl Client {
    /// Whether a quorum answers, as far as is known. This never waits, but has the links probed at
    /// the full pace.
    pub fn is_in_touch(&self) -> bool {
        self.0.unresponsive.is_watched.store(true, Relaxed);
        let called = *self.0.unresponsive.called.lock();
        let is_silent = called.is_some_and(|called| {
            self.0.host.now().since(called) > self.0.rpc.timeout(timing::SUSPECT_AFTER)
        });
        !is_silent && self.reachable().len() >= self.committee().quorum()
    }
}

pub(crate) struct Prober {
    pub host: Host,
    pub committee: Committee,
    pub rpc: Arc<QuorumRpc<Reply>>,
    pub unresponsive: Arc<Unresponsive>,
    pub subscription: Arc<Subscription>,
}

/// How the links are tested in one turn.
#[derive(PartialEq)]
enum Test {
    Nothing,
    KeepAlive,
    Probe,
    RollCall,
}

/// The link that got the last keep-alive.
enum Tested {
    ByTcp(Sender),
    ByFrame(Sender),
}

fn is_calendar(reply: &Reply) -> bool {
    matches!(reply, Reply::Calendar(_))
}

impl Prober {
    pub async fn run(self) {
        futures::future::join(self.probe_in_turn(), self.probe_the_overdue()).await;
    }

    async fn probe_the_overdue(&self) {
        let mut asked = Instant::LONG_AGO;
        let mut probes = BTreeMap::new();
        loop {
            if probes.is_empty() {
                self.rpc.until_overdue_after(asked).await;
            }
            for operator in self.rpc.overdue_after(asked) {
                probes.entry(operator).or_insert_with(|| {
                    let probe = self.rpc.probe([operator], &Request::Calendar, is_calendar);
                    probe.pausing(timing::RESEND_MAX..=timing::RESEND_MAX)
                });
            }
            asked = self.host.now();
            self.host.sleep(self.rpc.timeout(timing::HEARTBEAT)).await;
            // A sheet that still waits is sent again more often than this, even under overload.
            let owing = self.rpc.overdue_after(asked - 2 * timing::RESEND_MAX);
            probes.retain(|operator, probe| {
                owing.contains(operator) && probe.next().now_or_never().is_none()
            });
            self.unresponsive
                .set_owing(probes.keys().copied().collect());
        }
    }

    async fn probe_in_turn(&self) {
        let mut random = self.host.rng();
        let mut turn = random.random_range(0..self.committee.size());
        let mut last_probe = self.host.now();
        let mut last_test = last_probe;
        // How many `KeepAlive` frames have been sent since the last probe.
        let mut frames = 0;
        let mut tested: Option<Tested> = None;
        loop {
            let pause = random.random_range(PROBE_PAUSES);
            let test = match self.pause(pause, tested.take()).await {
                Some(test) => test,
                None => {
                    let test = self.due_test(last_probe, last_test);
                    turn += usize::from(test != Test::Nothing);
                    test
                }
            };
            if test == Test::Nothing {
                continue;
            }
            last_test = self.host.now();
            let reachable = self.rpc.reachable();
            let mut open = None;
            if test != Test::RollCall && reachable.len() >= self.committee.quorum() {
                let operator = reachable[turn % reachable.len()];
                if test == Test::KeepAlive
                    && let Some(link) = self.rpc.link(operator)
                {
                    if link.send_keep_alive() {
                        tested = Some(Tested::ByTcp(link));
                        continue;
                    }
                    // TCP backs off on a link that was written to during an outage, and its reset may then come
                    // very late. So the last link that could tell us in time is asked for an answer.
                    frames += 1;
                    if frames < reachable.len() && last_test.since(last_probe) < IDLE_TEST_PAUSE {
                        link.send(codec::encode(&Request::KeepAlive));
                        tested = Some(Tested::ByFrame(link));
                        continue;
                    }
                }
                open = self.probe(operator).await;
            }
            frames = 0;
            last_probe = self.host.now();
            let open = match open {
                Some(open) => open,
                None => self.call_roll().await,
            };
            let awaited = self.rpc.first_awaited();
            let clearing = awaited.and_then(|window| self.subscription.clearing_span(window));
            if !clearing.is_some_and(|span| span.contains(&self.subscription.clock.now(&self.host)))
            {
                self.rpc.repeat_overdue(open);
            }
        }
    }

    /// Gives the next test if the last one has failed. It ends early if that link does.
    async fn pause(&self, pause: Duration, tested: Option<Tested>) -> Option<Test> {
        let Some(Tested::ByTcp(link) | Tested::ByFrame(link)) = &tested else {
            self.host.sleep(pause).await;
            return None;
        };
        let lost = self.host.timeout(pause, self.rpc.until_lost(link)).await;
        if lost.is_some() {
            return Some(Test::RollCall);
        }
        let is_silent = matches!(tested, Some(Tested::ByTcp(_))) && !link.is_acknowledged();
        is_silent.then_some(Test::Probe)
    }

    fn due_test(&self, last_probe: Instant, last_test: Instant) -> Test {
        let is_watched = self.unresponsive.is_watched.swap(false, Relaxed);
        let is_due = self.host.now().since(last_probe) >= PROBE_PAUSE_MAX;
        if is_due || is_watched || self.rpc.expects_answers() {
            return Test::Probe;
        }
        match self.rpc.first_awaited().map(|it| self.test_before(it)) {
            Some(test) if test != Test::Nothing => test,
            _ if self.host.now().since(last_test) >= IDLE_TEST_PAUSE => Test::KeepAlive,
            _ => Test::Nothing,
        }
    }

    /// What each turn calls for while we wait for this window to close.
    fn test_before(&self, awaited: Window) -> Test {
        let subscription = &self.subscription;
        let now = subscription.clock.now(&self.host);
        let is_near_close = !subscription.stays_open_until(awaited, now + timing::NEAR_CLOSE);
        let clearing = subscription.clearing_span(awaited);
        let is_clearing = clearing.is_some_and(|span| span.contains(&now));
        let could_be_overdue = !is_clearing && !subscription.stays_open_until(awaited, now);
        let has_bid = subscription.has_bid_since(awaited.round);
        if could_be_overdue || (has_bid && is_near_close) {
            Test::Probe
        } else if has_bid || is_near_close {
            Test::KeepAlive
        } else {
            Test::Nothing
        }
    }

    /// The window that the operator says is open. `None` if its link seems to have died.
    async fn probe(&self, operator: OperatorId) -> Option<Window> {
        let link = self.rpc.link(operator)?;
        let asked = self.host.now();
        let timeout = self.rpc.timeout(timing::HEARTBEAT);
        let mut probe = self
            .rpc
            .probe([operator], &Request::Calendar, is_calendar)
            .pausing(2 * timeout..=2 * timeout);
        let mut pause = timeout;
        let reply = loop {
            if let Some((_, reply)) = self.host.timeout(pause, probe.next()).await {
                break reply;
            }
            // A roll call would only show again that the operators are overloaded.
            let may_wait = self.host.now().since(asked) < self.rpc.resend_max();
            if !(may_wait && link.is_acknowledged() && self.rpc.is_overloaded()) {
                return None;
            }
            // A machine that loses power now leaves this unacknowledged.
            link.send(codec::encode(&Request::KeepAlive));
            pause = timing::BACKOFF_MAX;
        };
        self.rpc
            .note_round_trip(operator, self.host.now().since(asked));
        // If the answer came on a new link, the probe has found a dead one, and the others may be
        // dead too.
        if link.is_closed() {
            return None;
        }
        match &*reply {
            Reply::Calendar(calendar) => Some(calendar.open),
            _ => None,
        }
    }

    /// Waits until a quorum have answered. Gives a window before which an honest operator has seen
    /// all close.
    async fn call_roll(&self) -> Window {
        let mut silent: BTreeSet<OperatorId> = self.committee.operators().collect();
        let mut roll = self
            .rpc
            .probe(silent.clone(), &Request::Calendar, is_calendar)
            .pausing(ROLL_CALL_PAUSES);
        let called = self.host.now();
        *self.unresponsive.called.lock() = Some(called);
        let late = called + self.rpc.timeout(timing::HEARTBEAT);
        let mut is_late = false;
        let mut open = Vec::new();
        while open.len() < self.committee.quorum() {
            tokio::select! {
                biased;
                (operator, reply) = roll.next() => {
                    roll.excuse(operator);
                    self.rpc.note_round_trip(operator, self.host.now().since(called));
                    silent.remove(&operator);
                    if let Reply::Calendar(calendar) = &*reply {
                        open.push(calendar.open);
                    }
                }
                () = self.host.sleep_until(late), if !is_late => is_late = true,
            }
            if is_late {
                self.unresponsive.set(silent.clone());
            }
        }
        self.unresponsive.set(BTreeSet::new());
        *self.unresponsive.called.lock() = None;
        open.sort_unstable();
        // The t highest could be lies.
        open[open.len() - self.committee.one_honest()]
    }
}
