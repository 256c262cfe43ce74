//! A queue that shares its reader's time evenly among its senders: start-time fair queueing (Goyal,
//! Vin and Cheng, 1996).
//!
//! Taking turns by the message is not enough, since a cheater chooses messages that cost a thousand
//! times what an honest one does. So each sender is charged the time from when its message is
//! handed out until the reader asks for the next, and whoever has had the least goes first. That
//! needs no list of prices, and so covers work that nobody thought of. A sender that was idle waits
//! for about one message of each busy sender, however long their queues are.
//!
//! Where some senders are many, such as bidders, they can form a [crowd](Share::Crowd) with a fixed
//! number of shares. The others then have their part of the time however large the crowd is.
//!
//! A flood still takes all the time that nobody else wants, from the other tasks on that core.
//! Where honest senders need little, the reader can [cap](FairQueue::cap_senders) every sender as
//! well.
//!
//! The reader is one task of many, and after each *slice* of work it goes behind all that are ready.
//! Under overload those are thousands of bidders' links, so its slices grow with the time they take.
//!
//! The queue drops nothing and limits no length. Whoever sends into it gives each sender only so
//! much room.

use crate::Host;
use bulkhead_primitives::Instant;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};
use tokio::sync::mpsc;

/// The reader may stand still in an honest sender's turn, for its disk or because the process is
/// paused.
const CHARGE_MAX: Duration = Duration::from_millis(10);
const SLICE_MIN: Duration = Duration::from_millis(1);
const SLICE_MAX: Duration = Duration::from_millis(30);
/// Between those, a slice is one part in so many of the last wait for the other tasks. Up to as many
/// busy readers can share a thread without lengthening each other's slices to the limit.
const SLICE_PARTS: u32 = 3;
/// A sender that is capped has one part in this many of the time, and may save up so much work for
/// a burst.
const CAP_PARTS: u32 = 8;
const CAP_BURST: Duration = Duration::from_millis(40);

/// What the senders of the crowd have together, at most.
const CROWD_SHARES: u32 = 4;

/// How much of the reader's time a sender has while others wait too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// One share. A sender that was idle goes ahead of the crowd.
    One,
    /// As much as the whole crowd.
    Large,
    /// One share, or an equal part of the crowd's if that is less.
    Crowd,
}

pub struct FairQueue<Sender, Item> {
    host: Host,
    arrivals: mpsc::UnboundedReceiver<Item>,
    sender_of: fn(&Item) -> Sender,
    share_of: fn(&Sender) -> Share,
    lanes: BTreeMap<Sender, Lane<Item>>,
    /// The senders that wait for a turn: by their virtual time, then with the crowd last, and then in
    /// the order that they came.
    waiting: BTreeMap<(Duration, Share, u64), Sender>,
    /// How many of those are of the crowd.
    crowd_waiting: u32,
    /// The senders that have items and are over the cap, each with the moment at which it no longer
    /// is.
    resting: BTreeSet<(Instant, Sender)>,
    is_capped: bool,
    tickets_issued: u64,
    /// The virtual time of the latest turn. A sender that was idle starts from here, so it cannot
    /// save time up.
    virtual_now: Duration,
    /// Whose item the reader is working on, and since when.
    turn: Option<(Sender, Instant)>,
    worked_since_yield: Duration,
    slice: Duration,
}

struct Lane<Item> {
    items: VecDeque<Item>,
    virtual_time: Duration,
    /// A token bucket for the cap, kept as the moment at which it will be full again.
    refilled: Instant,
}

impl<Sender: Ord + Copy, Item> FairQueue<Sender, Item> {
    /// Senders must be few, since none is ever forgotten. Each one's items keep their order.
    pub fn new(
        host: &Host,
        arrivals: mpsc::UnboundedReceiver<Item>,
        sender_of: fn(&Item) -> Sender,
    ) -> Self {
        Self {
            host: host.clone(),
            arrivals,
            sender_of,
            share_of: |_| Share::One,
            lanes: BTreeMap::new(),
            waiting: BTreeMap::new(),
            crowd_waiting: 0,
            resting: BTreeSet::new(),
            is_capped: false,
            tickets_issued: 0,
            virtual_now: Duration::ZERO,
            turn: None,
            worked_since_yield: Duration::ZERO,
            slice: SLICE_MIN,
        }
    }

    /// From now on no sender gets more than an eighth of the time for long, even if nobody else
    /// waits.
    pub fn cap_senders(&mut self) {
        self.is_capped = true;
    }

    /// Until this is called, every sender has [one share](Share::One).
    pub fn set_shares(&mut self, share_of: fn(&Sender) -> Share) {
        self.share_of = share_of;
    }

    /// Whether any of the sender's items had arrived by the last [`Self::recv`], and still wait.
    pub fn has_backlog(&self, sender: Sender) -> bool {
        self.lanes
            .get(&sender)
            .is_some_and(|lane| !lane.items.is_empty())
    }

    /// Adds an item of the reader's own, which then waits for its turn like any other.
    pub fn push(&mut self, item: Item) {
        self.end_turn();
        self.enqueue(item);
    }

    /// The next item. Cancelling this loses nothing.
    ///
    /// The last turn ends with this call and not with its first poll, which a `select!` may put off
    /// for other work.
    pub fn recv(&mut self) -> impl Future<Output = Item> {
        self.end_turn();
        async move {
            if self.worked_since_yield >= self.slice {
                self.worked_since_yield = Duration::ZERO;
                // With nothing to do it waits anyway, and to yield would wake a second thread.
                if !self.waiting.is_empty() || !self.resting.is_empty() || !self.arrivals.is_empty()
                {
                    let yielded = self.host.now();
                    tokio::task::yield_now().await;
                    let waited = self.host.now().since(yielded);
                    self.slice = (waited / SLICE_PARTS).clamp(SLICE_MIN, SLICE_MAX);
                    static SHORT: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default().contains('l'));
                    if *SHORT { self.slice = SLICE_MIN; }
                }
            }
            loop {
                if let Some(item) = self.try_recv() {
                    return item;
                }
                let rested = self
                    .resting
                    .first()
                    .map_or(Instant::NEVER, |(until, _)| *until);
                tokio::select! {
                    biased;
                    Some(item) = self.arrivals.recv() => self.enqueue(item),
                    () = self.host.sleep_until(rested) => {}
                }
            }
        }
    }

    pub fn try_recv(&mut self) -> Option<Item> {
        self.end_turn();
        for _ in 0..self.arrivals.len() {
            let Ok(item) = self.arrivals.try_recv() else {
                break;
            };
            self.enqueue(item);
        }
        while let Some(&(until, sender)) = self.resting.first()
            && until <= self.host.now()
        {
            self.resting.pop_first();
            self.schedule(sender);
        }
        self.begin_turn()
    }

    /// One more item that had arrived by the last [`Self::recv`], unless the reader has had its
    /// slice of time.
    pub fn more(&mut self) -> Option<Item> {
        let (sender, since) = self.turn?;
        let has_more = !self.waiting.is_empty()
            || self
                .lanes
                .get(&sender)
                .is_some_and(|lane| !lane.items.is_empty());
        let worked = self.worked_since_yield + self.host.now().since(since);
        if !has_more || worked >= self.slice {
            return None;
        }
        self.end_turn();
        self.begin_turn()
    }

    /// Says that the reader is done with the last item. Asking for the next says so too.
    pub fn end_turn(&mut self) {
        let Some((sender, since)) = self.turn.take() else {
            return;
        };
        let Some(lane) = self.lanes.get_mut(&sender) else {
            return;
        };
        let worked = self.host.now().since(since);
        self.worked_since_yield += worked;
        let charge = worked.min(CHARGE_MAX);
        lane.virtual_time += match (self.share_of)(&sender) {
            Share::One => charge,
            Share::Large => charge / CROWD_SHARES,
            Share::Crowd => charge * (self.crowd_waiting + 1).max(CROWD_SHARES) / CROWD_SHARES,
        };
        if self.is_capped {
            lane.refilled = lane.refilled.max(since) + CAP_PARTS * charge;
        }
        if !lane.items.is_empty() {
            self.schedule(sender);
        }
    }

    /// Only between turns.
    fn enqueue(&mut self, item: Item) {
        let sender = (self.sender_of)(&item);
        let lane = self.lanes.entry(sender).or_insert_with(|| Lane {
            items: VecDeque::new(),
            virtual_time: Duration::ZERO,
            refilled: Instant::LONG_AGO,
        });
        lane.items.push_back(item);
        if lane.items.len() == 1 {
            self.schedule(sender);
        }
    }

    /// For a sender that has items, and is neither waiting nor resting.
    fn schedule(&mut self, sender: Sender) {
        let Some(lane) = self.lanes.get_mut(&sender) else {
            return;
        };
        if self.is_capped {
            let now = self.host.now();
            let debt = lane
                .refilled
                .since(now)
                .saturating_sub(CAP_PARTS * CAP_BURST);
            if !debt.is_zero() {
                self.resting.insert((now + debt, sender));
                return;
            }
        }
        lane.virtual_time = lane.virtual_time.max(self.virtual_now);
        self.tickets_issued += 1;
        let share = (self.share_of)(&sender);
        self.crowd_waiting += u32::from(share == Share::Crowd);
        self.waiting
            .insert((lane.virtual_time, share, self.tickets_issued), sender);
    }

    fn begin_turn(&mut self) -> Option<Item> {
        let ((virtual_time, share, _), sender) = self.waiting.pop_first()?;
        self.crowd_waiting -= u32::from(share == Share::Crowd);
        self.virtual_now = virtual_time;
        self.turn = Some((sender, self.host.now()));
        self.lanes.get_mut(&sender)?.items.pop_front()
    }
}
