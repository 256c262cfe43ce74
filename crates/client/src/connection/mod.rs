//! The bidder's one connection to one operator, through whichever of its gateways works.
//!
//! It starts at any gateway, which says where the bidder's *home* is: the worker that takes its
//! sheets. The connection moves there once that worker has welcomed it, and so saves every sheet a
//! hop. Until then, and whenever the home is down, the gateway that it has will do. A connection that
//! is lost tries its home first, so it takes one handshake and not two. If the home itself is lost, the
//! other operators say where its successor is (`directions`).
//!
//! All its handshakes share one [`DialBudget`].
//!
//! A connection is *patient*, unless its operator is unresponsive while the bidder cannot do without
//! it. It is then *eager*: it does not wait for TCP, which backs off for many seconds after an
//! outage, but dials afresh every second, or less often if a handshake takes longer than that.
//!
//! A gateway may say that it is [cut off](Reply::CutOff) from its own operator. It is then kept only
//! until another is found that is not. If they all say so, some may serve a shard and others not,
//! and none can tell. So a bidder that has to repeat itself goes round them.

mod dialling;
mod directions;
mod moving;
mod silence;

pub(crate) use directions::KnownHomes;

use crate::{
    bidding::{Bidding, Input},
    dial_budget::{DialBudget, Urgency},
    probe::Unresponsive,
    quorum_rpc::QuorumRpc,
    roster::KnownOperators,
    subscription::Subscription,
};
use bulkhead_host::{Host, Limits, Link, LinkKind, Rng};
use bulkhead_primitives::{Instant, OperatorId, SecretKey, codec};
use bulkhead_protocol::{
    bidder::{REPLY_LIST_BYTES_MAX, Reply, Request, Welcome},
    genesis::Contact,
    receipt::Basis,
    timing,
};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::sync::{Notify, mpsc};

const LIMITS: Limits = Limits {
    kind: LinkKind::Bidder,
    frame_bytes: 64 << 20,
    queue_bytes: 16 << 20,
};
/// A receipt for some 7,000 sheets.
const LARGE_NEWS_BYTES: usize = 256 << 10;
/// A gateway that owes an answer and has been silent for this long is asked for a sign of life.
const SILENCE: Duration = Duration::from_secs(4);
/// One that owes nothing is left alone for so many silences. Thousands of bidders may share it.
const IDLE_SILENCES: u32 = 12;
/// Or for so many, while its machine acknowledges our keep-alives.
const ACKNOWLEDGED_IDLE_SILENCES: u32 = 75;
/// After so many silences in a row that are not idle, it is given up for the next.
const SILENCES_MAX: u32 = 3;
/// An operator that has long been away is dialled this rarely, while the others serve.
const ABSENT_PAUSE_MAX: Duration = Duration::from_secs(30);

pub(crate) struct Connection {
    pub host: Host,
    pub operator: OperatorId,
    pub contact: Contact,
    pub operators: Arc<KnownOperators>,
    pub key: SecretKey,
    pub deployment: String,
    /// What t + 1 operators have answered to our hello, once they have.
    pub welcome: Arc<OnceLock<Welcome>>,
    pub rpc: Arc<QuorumRpc<Reply>>,
    /// To the driver of bidding.
    pub news: mpsc::Sender<Input>,
    pub unresponsive: Arc<Unresponsive>,
    pub subscription: Arc<Subscription>,
    /// Woken whenever the present gateway says that it is cut off.
    pub cut_off: Notify,
    pub homes: Arc<KnownHomes>,
    pub home: Home,
    pub budget: Mutex<DialBudget>,
    /// When the present link last brought a frame.
    pub last_heard: Mutex<Instant>,
}

/// What we have last been told of the worker that takes our sheets.
#[derive(Default)]
pub(crate) struct Home {
    /// Its index among the operator's gateways.
    gateway: Mutex<Option<usize>>,
    /// The one to try first for a new link: the last that was named, or that served without naming another.
    remembered: Mutex<Option<usize>>,
    changed: Notify,
    /// We do not dial it before this.
    next_attempt: Mutex<Instant>,
}

/// Whether the gateway on a link has welcomed us to our own cluster, deployment and party.
#[derive(PartialEq)]
enum Greeting {
    Due,
    Done,
}

impl Connection {
    pub async fn run(mut self) {
        loop {
            let learnt = tokio::select! {
                biased;
                () = self.operators.until_replaced(self.operator, &self.contact) => None,
                () = self.keep_connected() => None,
                address = self.until_file_is_outdated() => Some(address),
            };
            self.rpc.disconnected(self.operator);
            self.home = Home::default();
            match learnt {
                Some(address) => {
                    self.contact.gateways.push(address.clone());
                    self.note_home(&address);
                }
                None => self.contact = self.operators.contact(self.operator),
            }
        }
    }

    async fn keep_connected(&self) {
        let mut random = self.host.rng();
        let gateways = &self.contact.gateways;
        // Bidders start at different gateways, so those of a dead worker spread over the others.
        let first = random.random_range(0..gateways.len().max(1));
        let mut pause = timing::BACKOFF_MIN;
        let addresses = gateways.iter().map(String::as_str).cycle().skip(first);
        let mut addresses = addresses.peekable();
        let mut absent_since = self.host.now();
        loop {
            self.until_turn(Urgency::Pressing).await;
            let start = self.host.now();
            if let Some((address, link)) = self.connect(&mut addresses).await {
                let lost = self.stay_with(address, link).await;
                tracing::debug!(operator = %self.operator, address = lost, "lost a gateway");
                absent_since = self.host.now();
                // It may be a home that we had moved to, and so be the next in turn.
                addresses.next_if_eq(&lost);
                if self.host.now().since(start) > timing::BACKOFF_MAX {
                    pause = timing::BACKOFF_MIN;
                }
            }
            tokio::select! {
                biased;
                _ = self.until_directed() => {}
                () = self.rest(pause, absent_since, &mut random) => {}
            }
            pause = timing::BACKOFF_MAX.min(pause * 3 / 2);
        }
    }

    /// Between two attempts to connect.
    async fn rest(&self, pause: Duration, absent_since: Instant, random: &mut Rng) {
        let blurred = random.random_range(pause / 2..=pause);
        self.host.sleep(self.shortened(blurred)).await;
        let rest = ABSENT_PAUSE_MAX.min(self.host.now().since(absent_since) / 4);
        if rest > 2 * timing::BACKOFF_MAX {
            let blurred = random.random_range(rest / 2..=rest);
            self.host.timeout(blurred, self.until_needed()).await;
        }
    }

    /// Waits for a sign that the other operators may not be enough.
    async fn until_needed(&self) {
        tokio::select! {
            biased;
            () = self.unresponsive.of(self.operator) => {}
            () = self.rpc.until_short_of_answers() => {}
        }
    }

    async fn until_turn(&self, urgency: Urgency) {
        let turn = self.budget.lock().next_turn(urgency);
        if turn > self.host.now() {
            self.host.sleep_until(turn).await;
        }
    }

    /// The longest that an eager connection waits before it tries again.
    fn eager_pause(&self) -> Duration {
        self.rpc.timeout(timing::HEARTBEAT)
    }

    fn shortened(&self, pause: Duration) -> Duration {
        if self.unresponsive.includes(self.operator) {
            pause.min(self.eager_pause())
        } else {
            pause
        }
    }

    /// How long to wait for a step that takes this operator up to three round trips. A cheater can
    /// stretch it, but only for the link to itself.
    fn step_timeout(&self, least: Duration) -> Duration {
        least.max(4 * self.rpc.round_trip_to(self.operator))
    }

    /// Talks to the operator until a gateway is lost, and returns that one's address. It takes a new
    /// link whenever the old one turns out to be dead, its gateway is cut off, or our home is elsewhere.
    async fn stay_with<'a>(&'a self, mut address: &'a str, mut link: Link) -> &'a str {
        let mut greeting = Greeting::Due;
        *self.home.gateway.lock() = None;
        // Or a home that takes calls and welcomes nobody would keep us from its siblings.
        *self.home.remembered.lock() = None;
        loop {
            let talk = async {
                let mut link = link;
                if greeting == Greeting::Due {
                    self.greet(&mut link).await?;
                }
                self.converse(address, link).await
            };
            let next = tokio::select! {
                biased;
                _ = talk => None,
                replacement = self.replacement(address) => {
                    tracing::info!(path = "dead-link-replaced", operator = %self.operator, "a gateway has forgotten our link, or is gone");
                    Some((replacement, Greeting::Done))
                }
                better = self.better_gateway(address) => {
                    tracing::info!(path = "cut-off-gateway-left", operator = %self.operator, address);
                    Some((better, Greeting::Due))
                }
                next = self.next_gateway(address) => {
                    tracing::info!(path = "next-gateway-tried", operator = %self.operator, address);
                    Some((next, Greeting::Due))
                }
                sibling = self.first_welcome_elsewhere(address) => {
                    tracing::info!(path = "silent-first-gateway-left", operator = %self.operator, address);
                    Some((sibling, Greeting::Due))
                }
                home = self.go_home(address) => home.map(|it| (it, Greeting::Done)),
            };
            self.rpc.disconnected(self.operator);
            let Some(next) = next else {
                return address;
            };
            ((address, link), greeting) = next;
        }
    }

    /// Ends when the link breaks, falls silent or carries nonsense.
    async fn converse(&self, address: &str, mut link: Link) -> Option<()> {
        *self.budget.lock() = DialBudget::default();
        let named = *self.home.gateway.lock();
        *self.home.remembered.lock() = named.or(self.index_of(address));
        self.rpc.connected(self.operator, link.sender.clone());
        // No frame brought this news, so it has no size.
        enqueue(&self.news, Input::Connected(self.operator), 0).await?;
        // Looking is not free for a gateway with hundreds of bidders, and gains little if it is the
        // only one.
        let silence = if self.contact.gateways.len() > 1 {
            SILENCE
        } else {
            SILENCE * 4
        };
        let mut check = self
            .host
            .sleep(self.host.rng().random_range(Duration::ZERO..silence));
        let mut silences = 0;
        let mut idle = 0;
        let mut partial_bytes = 0;
        let mut heard_at_business = self.rpc.business();
        loop {
            tokio::select! {
                biased;
                frame = link.receiver.recv() => {
                    silences = 0;
                    idle = 0;
                    partial_bytes = 0;
                    heard_at_business = self.rpc.business();
                    let frame = frame?;
                    *self.last_heard.lock() = self.host.now();
                    self.dispatch(decode(&frame)?, frame.len()).await?;
                    // Its reader gets a turn, or a burst would wait decoded, one answer for each question.
                    if frame.len() > LARGE_NEWS_BYTES {
                        self.host.yield_now().await;
                    }
                }
                () = &mut check => {
                    // A long answer may take minutes on a slow line, and a new link would begin it anew.
                    let earlier_bytes = std::mem::replace(&mut partial_bytes, link.receiver.partial_bytes());
                    if partial_bytes > earlier_bytes {
                        silences = 0;
                    }
                    // A link that was idle is a silence ahead, and a call would only add to the overload.
                    let is_overloaded = link.sender.is_acknowledged() && self.rpc.is_overloaded();
                    if silences >= SILENCES_MAX + u32::from(is_overloaded) {
                        *self.home.remembered.lock() = None;
                        return None;
                    }
                    // The first check after a frame only begins the count.
                    if silences == 0 {
                        silences = 1;
                        check = self.host.sleep(silence);
                        continue;
                    }
                    let owes_nothing = heard_at_business == self.rpc.business();
                    let may_idle = idle < IDLE_SILENCES
                        || (idle < ACKNOWLEDGED_IDLE_SILENCES && link.sender.is_acknowledged());
                    if owes_nothing && may_idle {
                        idle += 1;
                    } else {
                        link.sender.send(codec::encode(&Request::Calendar));
                        silences += 1;
                    }
                    check = self.host.sleep(SILENCE.max(self.rpc.round_trip_to(self.operator)));
                }
            }
        }
    }

    fn hello(&self) -> Bytes {
        codec::encode(&Request::Hello {
            deployment: self.deployment.clone(),
            wants_code: self.welcome.get().is_none(),
        })
    }

    /// Says hello until the gateway knows us. One that is behind in the log may not at first.
    async fn greet(&self, link: &mut Link) -> Option<()> {
        let give_up = self.host.now() + self.step_timeout(SILENCE * SILENCES_MAX);
        let mut pause = timing::BACKOFF_MIN * 4;
        let mut unanswered_since = Some(self.host.now());
        let mut repeat_at = Instant::LONG_AGO;
        while self.host.now() < give_up {
            // A gateway that has said nothing yet is most likely busy, and would send a welcome for each.
            if unanswered_since.is_none() || self.host.now() >= repeat_at {
                link.sender.send(self.hello());
                repeat_at = self.host.now() + timing::HEARTBEAT;
            }
            let welcomed = async {
                loop {
                    let frame = link.receiver.recv().await?;
                    let Some(reply) = decode(&frame) else {
                        self.rpc.deliver(self.operator, crate::UNSUPPORTED_HELLO);
                        return None;
                    };
                    if let Some(asked) = unanswered_since.take() {
                        self.rpc
                            .note_handshake(self.operator, self.host.now().since(asked));
                    }
                    // An operator keeps its key when a cluster is founded anew. Nothing that it
                    // says then is about our rounds and sheets.
                    if self.is_for_another(&reply) {
                        tracing::debug!(operator = %self.operator, "a gateway serves another cluster, deployment or party");
                        return None;
                    }
                    if !matches!(reply, Reply::Roster(_) | Reply::Unknown) {
                        self.operators.note_welcome(self.operator);
                    }
                    let is_welcome = matches!(reply, Reply::Welcome(_));
                    self.dispatch(reply, frame.len()).await?;
                    if is_welcome {
                        return Some(());
                    }
                }
            };
            if let Some(outcome) = self.host.timeout(self.shortened(pause), welcomed).await {
                return outcome;
            }
            pause = timing::BACKOFF_MAX.min(pause * 2);
        }
        None
    }

    fn is_for_another(&self, reply: &Reply) -> bool {
        let (Reply::Welcome(theirs), Some(ours)) = (reply, self.welcome.get()) else {
            return false;
        };
        theirs.genesis != ours.genesis
            || theirs.deployment != ours.deployment
            || theirs.party != ours.party
    }

    async fn dispatch(&self, reply: Reply, frame_bytes: usize) -> Option<()> {
        // A proof may wait for it.
        if matches!(&reply, Reply::Receipt(it) if it.promise.statement.basis == Basis::AgreedSet) {
            self.rpc.deliver(self.operator, reply.clone());
        }
        match reply {
            reply if Bidding::heeds(&reply) => {
                enqueue(&self.news, Input::Reply(self.operator, reply), frame_bytes).await
            }
            Reply::Calendar(calendar) => {
                self.subscription.hear(self.operator, calendar.clone());
                self.rpc.deliver(self.operator, Reply::Calendar(calendar));
                Some(())
            }
            Reply::Roster(history) => {
                Box::pin(self.operators.learn(&history)).await;
                Some(())
            }
            Reply::CutOff => {
                self.cut_off.notify_waiters();
                Some(())
            }
            Reply::Revoked => {
                self.subscription.hear_revocation(self.operator);
                Some(())
            }
            Reply::Suspension(suspension) => {
                self.subscription
                    .hear_suspension(self.operator, *suspension);
                Some(())
            }
            Reply::KeyReplaced => {
                self.subscription.hear_replacement(self.operator);
                self.rpc.deliver(self.operator, Reply::KeyReplaced);
                Some(())
            }
            Reply::Directions(directions) => self.hear_directions(directions),
            reply => {
                self.rpc.deliver(self.operator, reply);
                Some(())
            }
        }
    }
}

/// The queue counts messages, not bytes. So a large one waits until it is empty, and a cheater
/// cannot fill it with those.
async fn enqueue<T>(queue: &mpsc::Sender<T>, message: T, frame_bytes: usize) -> Option<()> {
    let places = if frame_bytes > LARGE_NEWS_BYTES {
        queue.max_capacity()
    } else {
        1
    };
    let mut permits = queue.reserve_many(places).await.ok()?;
    permits.next()?.send(message);
    Some(())
}

/// Nothing in the frame has been checked yet, and its sender may be a cheater.
fn decode(frame: &[u8]) -> Option<Reply> {
    codec::decode_within(frame, REPLY_LIST_BYTES_MAX).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    /// A list of so many auctions without parameters, which take four bytes each on the wire and 48
    /// in memory.
    fn listing(auctions: usize) -> Vec<u8> {
        let empty = Reply::Auctions {
            round: 0,
            wanted: Vec::new(),
            epoch: 0,
            ceiling: None,
            strict_quota: None,
            listed: 0,
            auctions: Vec::new(),
        };
        let mut frame = codec::encode(&empty).to_vec();
        frame.pop();
        frame.extend(codec::encode(&auctions));
        frame.resize(frame.len() + 4 * auctions, 0);
        frame
    }

    #[test]
    fn the_submitters_queue_holds_one_large_message_at_a_time() {
        let (queue, mut submitter) = mpsc::channel(64);
        let is_taken = |frame_bytes| enqueue(&queue, (), frame_bytes).now_or_never().is_some();
        assert!(is_taken(LIMITS.frame_bytes));
        assert!(!is_taken(LIMITS.frame_bytes));
        assert!(is_taken(200));
        while submitter.try_recv().is_ok() {}
        assert!(is_taken(LIMITS.frame_bytes));
    }

    #[test]
    fn a_reply_that_would_swell_to_many_times_the_largest_frame_is_refused() {
        assert!(decode(&listing(100_000)).is_some());
        assert!(decode(&listing(5_000_000)).is_none());
    }
}
