//! Giving a bidder all of its operator's shards' results in one answer, with the head once.
//!
//! A bidder's `Watch` stays at its gateway until the window is agreed. While the shards compute,
//! the gateway sends each of them one list of all its watches. Each shard reports on all of them
//! together, and `watches` puts the reports together for each bidder. So the frames between
//! siblings do not grow with the bidders, nor a bidder's frames with the shards.
//!
//! Any of this may be lost. The bidder then asks again, and so does its gateway.

use super::{
    accounts::Accounts,
    calendars::HeldCalendars,
    siblings::Siblings,
    watches::{Replies, Watches, Wish},
};
use crate::{
    account::Account,
    precedence::Claim,
    wire::{Relayed, ShardReport, SiblingMessage, Watch},
    worker::Worker,
};
use bulkhead_host::Sender;
use bulkhead_primitives::{DeploymentId, Party, Shard, Window, codec};
use bulkhead_protocol::{
    bidder::{EXACT_WATCH_MAX, Interest, Packing, Reply},
    results::SignedHead,
    timing,
    view::FeedState,
};
use bulkhead_records::askers;
use parking_lot::Mutex;
use std::sync::{Arc, Weak};
use tokio::sync::Notify;

/// How many watches, and auctions that they name, go into one frame.
const SUBSCRIPTION_ENTRIES: usize = 1 << 18;
/// What a watch costs its party for each shard that it goes to.
const SHARD_WATCH_BYTES: usize = 32;

/// So many answers are written by one heavy task, in about a millisecond.
const ANSWERS_A_TASK: usize = 64;

pub struct Delivery {
    worker: Arc<Worker>,
    accounts: Arc<Accounts>,
    pub siblings: Arc<Siblings>,
    watches: Mutex<Watches>,
    asked: Notify,
    reported: Notify,
    pub calendars: HeldCalendars,
}

/// A gateway, as a shard server on this worker reaches it.
pub struct Subscriber {
    delivery: Arc<Delivery>,
    /// `None` for this worker's own.
    link: Option<Sender>,
}

impl Subscriber {
    pub(super) fn shared(delivery: &Arc<Delivery>, link: Option<Sender>) -> askers::Subscriber {
        Arc::new(Self {
            delivery: delivery.clone(),
            link,
        })
    }

    fn tell(&self, message: SiblingMessage) {
        match &self.link {
            Some(link) => drop(link.send(codec::encode(&message))),
            None => self.delivery.hear_shard(message),
        }
    }
}

impl askers::Gateway for Subscriber {
    fn report(&self, report: ShardReport) {
        self.tell(SiblingMessage::Report(report));
    }

    fn certify(&self, head: SignedHead) {
        self.tell(SiblingMessage::Certified(head));
    }

    fn account(&self, deployment: DeploymentId, party: Party) -> Arc<dyn askers::Account> {
        self.delivery.accounts.get(deployment, party)
    }

    fn link(&self) -> Option<&Sender> {
        self.link.as_ref()
    }
}

impl Delivery {
    pub fn new(worker: Arc<Worker>, accounts: Arc<Accounts>) -> Arc<Self> {
        Arc::new_cyclic(|delivery: &Weak<Self>| {
            let delivery = delivery.clone();
            let hear = move |message| {
                if let Some(delivery) = delivery.upgrade() {
                    delivery.hear_shard(message);
                }
            };
            Self {
                siblings: Arc::new(Siblings::new(worker.clone(), hear)),
                worker,
                accounts,
                watches: Mutex::default(),
                asked: Notify::new(),
                reported: Notify::new(),
                calendars: HeldCalendars::default(),
            }
        })
    }

    pub(super) fn watch(
        &self,
        account: &Account,
        window: Window,
        mut also: Interest,
        packing: Packing,
    ) {
        let view = self.worker.view();
        let deployment = view.deployment(account.deployment);

        if window.deployment != account.deployment
            || window.round > deployment.first_future_round()
            || !deployment.has_stage(window)
        {
            return;
        }
        // A list of auctions waits in memory, so it may be no longer than the listing gives cause
        // for.
        let question = also.name();
        let listed = deployment.auctions(window.round).len();
        if let Interest::These(these) = &also
            && these.len() > listed.clamp(EXACT_WATCH_MAX, 1 << 16)
        {
            also = Interest::All;
        }
        let shards = deployment.sharding(window.round).count();
        account.charge(SHARD_WATCH_BYTES * usize::from(shards));
        let wish = Wish {
            question,
            also,
            packing,
        };
        let claim = self.worker.precedence.claim(window);
        let watches = &self.watches;
        watches
            .lock()
            .add(window, account.party, wish, shards, claim);
        self.asked.notify_one();
    }

    /// Takes what a shard sends back, from this worker or from a sibling.
    fn hear_shard(self: &Arc<Self>, message: SiblingMessage) {
        let watches = &self.watches;
        let mut claim = None;
        let replies = match message {
            SiblingMessage::Relayed(Relayed {
                deployment,
                party,
                frame,
            }) => return self.accounts.get(deployment, party).relay(&frame),
            SiblingMessage::Report(report) => {
                claim = Some(self.worker.precedence.claim(report.head.statement.window));
                let replies = watches.lock().hear(report, self.worker.host.now());
                self.reported.notify_one();
                replies
            }
            SiblingMessage::Certified(head) => watches.lock().certify(head),
            SiblingMessage::Subscribe(..)
            | SiblingMessage::OutputKeys(_)
            | SiblingMessage::Leases(..) => return,
        };
        self.send_replies(replies, claim);
    }

    /// The `claim` is held until they have been written.
    fn send_replies(self: &Arc<Self>, mut replies: Replies, claim: Option<Claim>) {
        // These stay in order, since a certificate must follow its answer.
        let has_proofs = |(_, _, reply): &mut (_, _, Reply)| !matches!(reply, Reply::Extracts(_));
        for (deployment, party, reply) in replies.extract_if(.., has_proofs) {
            let account = self.accounts.get(deployment, party);
            account.relay(&codec::encode(&reply));
        }
        // The write is most of what an answer costs, so all cores share those, and no link's task is woken.
        let mut replies = replies.into_iter();
        while replies.len() > ANSWERS_A_TASK {
            let some: Replies = replies.by_ref().take(ANSWERS_A_TASK).collect();
            let delivery = self.clone();
            let claim = claim.clone();
            let write = move || {
                delivery.write_extracts(some);
                drop(claim);
            };
            self.worker.host.compute(write).detach();
        }
        self.write_extracts(replies.collect());
    }

    fn write_extracts(&self, replies: Replies) {
        for (deployment, party, reply) in replies {
            let account = self.accounts.get(deployment, party);
            self.calendars.send_with(&account, codec::encode(&reply));
        }
    }

    /// Whether there were any watches to send.
    fn send_watches(self: &Arc<Self>, view: &FeedState) -> bool {
        let watches = &self.watches;
        let mut due: Vec<Window> = watches.lock().unsent_windows().collect();
        // Without our control node we cannot tell what is agreed, but our siblings may go on.
        if self.worker.is_fed() {
            due.retain(|window| *window < view.deployment(window.deployment).first_open());
        }
        for &window in &due {
            let sharding = view.deployment(window.deployment).sharding(window.round);
            let routing = view.deployment(window.deployment).routing(window.round);
            let shard_of = |auction| match &routing {
                Some(routing) => Some(routing.clearing_shard(auction).map_or(0, |it| it.index())),
                None => Some(sharding.clearing_shard(auction)?.index()),
            };
            let has_left = |party| self.accounts.get(window.deployment, party).direct_links() == 0;
            watches.lock().drop_departed(window, has_left);
            let by_shard = watches
                .lock()
                .take_unsent(window, sharding.count(), shard_of);
            for (index, watches) in (0..).zip(by_shard) {
                for some in split(watches) {
                    self.subscribe_to(window.shard(index), some);
                }
            }
        }
        !due.is_empty()
    }

    fn subscribe_to(self: &Arc<Self>, shard: Shard, watches: Vec<Watch>) {
        let deployment = shard.window.deployment;
        if let Some(server) = self.worker.server(deployment, shard.index) {
            server
                .local
                .archive
                .subscribe(shard.window, &Subscriber::shared(self, None), watches);
        } else {
            let message = SiblingMessage::Subscribe(shard, watches);
            self.siblings.tell(deployment, shard.index, &message);
        }
    }

    /// Tells the shards of the watches on each window that is agreed.
    pub(super) async fn subscribe(self: Arc<Self>) {
        let worker = &self.worker;
        loop {
            let view = worker.view();
            if self.send_watches(&view) {
                // No further frame would leave sooner, and late watches gather meanwhile.
                worker.host.sleep(self.siblings.spacing()).await;
            }
            tokio::select! {
                biased;
                () = self.asked.notified() => {}
                _ = worker.view_after(&view) => {}
            }
        }
    }

    /// Sends the answers that only silent shards hold up.
    pub(super) async fn release(self: Arc<Self>) {
        let host = &self.worker.host;
        let watches = &self.watches;
        loop {
            let paused_since = watches.lock().paused_since();
            let Some(paused_since) = paused_since else {
                self.reported.notified().await;
                continue;
            };
            // In a large round a healthy shard's reports take a while, and an early answer costs a second write.
            let auctions = watches.lock().held_auctions();
            let pause = self.siblings.spread() + timing::delivery_spread(auctions) / 2;
            host.sleep_until(paused_since + pause).await;
            // Those that are nearly due go too, or each would cost a pass of its own.
            let replies = watches.lock().release(paused_since + pause / 4);
            if !replies.is_empty() {
                tracing::debug!(answers = replies.len(), "answering without some shards");
            }
            self.send_replies(replies, None);
        }
    }
}

fn split(watches: Vec<Watch>) -> Vec<Vec<Watch>> {
    let mut frames = Vec::new();
    let mut frame = Vec::new();
    let mut entries = 0;
    for watch in watches {
        entries += match &watch.also {
            Interest::These(these) => 1 + these.len(),
            Interest::All | Interest::NamingMe => 1,
        };
        frame.push(watch);
        if entries >= SUBSCRIPTION_ENTRIES {
            frames.push(std::mem::take(&mut frame));
            entries = 0;
        }
    }
    if !frame.is_empty() {
        frames.push(frame);
    }
    frames
}
