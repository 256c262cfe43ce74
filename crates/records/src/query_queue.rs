//! Questions about stored windows, while they wait for the record reader or the piece reader.
//!
//! Each asker has its own room, and askers take turns, so a flood delays the others by one reading
//! at most. Every other turn is an operator's, since a round may be waiting for one to catch up.

use bulkhead_primitives::{OperatorId, Party, Window};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
};
use tokio::sync::Notify;

/// How many questions of one asker may wait.
pub const WAITING_MAX: usize = 64;

pub enum Asker {
    /// `None` is this worker itself.
    Operator(Option<OperatorId>),
    Bidder(Party),
}

/// A question that can wait here.
pub trait Queued {
    fn asker(&self) -> Asker;

    /// It is dropped if so many of its asker's are waiting, which must be one at least.
    fn place_max(&self) -> usize;
}

pub struct QueryQueue<Query> {
    state: Mutex<State<Query>>,
    asked: Notify,
}

struct State<Query> {
    operators: Turns<Option<OperatorId>, Query>,
    bidders: Turns<Party, Query>,
    is_bidders_turn: bool,
}

/// A round robin of askers.
struct Turns<Key, Query> {
    /// No queue is empty.
    waiting: BTreeMap<Key, VecDeque<(Window, Query)>>,
    served_last: Option<Key>,
}

impl<Query> Default for QueryQueue<Query> {
    fn default() -> Self {
        let state = State {
            operators: Turns::default(),
            bidders: Turns::default(),
            is_bidders_turn: false,
        };
        Self {
            state: Mutex::new(state),
            asked: Notify::new(),
        }
    }
}

impl<Query: Queued> QueryQueue<Query> {
    /// Drops the question if its asker's room is full. Askers repeat their questions.
    pub fn push(&self, window: Window, query: Query) {
        let mut state = self.state.lock();
        let queue = match query.asker() {
            Asker::Operator(operator) => state.operators.queue_of(operator),
            Asker::Bidder(party) => state.bidders.queue_of(party),
        };
        if queue.len() < query.place_max() {
            queue.push_back((window, query));
            self.asked.notify_one();
        }
    }

    /// The oldest question of the asker whose turn it is. Cancelling this loses nothing.
    pub async fn next(&self) -> (Window, Query) {
        loop {
            if let Some(next) = self.state.lock().pop() {
                return next;
            }
            self.asked.notified().await;
        }
    }

    pub fn take_all_about(&self, window: Window) -> Vec<Query> {
        let mut state = self.state.lock();
        let mut queries = state.operators.take_all_about(window);
        queries.extend(state.bidders.take_all_about(window));
        queries
    }
}

impl<Query> State<Query> {
    fn pop(&mut self) -> Option<(Window, Query)> {
        self.is_bidders_turn = !self.is_bidders_turn;
        if self.is_bidders_turn {
            self.bidders.pop().or_else(|| self.operators.pop())
        } else {
            self.operators.pop().or_else(|| self.bidders.pop())
        }
    }
}

impl<Key, Query> Default for Turns<Key, Query> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            served_last: None,
        }
    }
}

impl<Key: Ord + Copy, Query> Turns<Key, Query> {
    /// The caller must leave it with a question in it.
    fn queue_of(&mut self, asker: Key) -> &mut VecDeque<(Window, Query)> {
        self.waiting.entry(asker).or_default()
    }

    fn pop(&mut self) -> Option<(Window, Query)> {
        let start = self.served_last.map_or(Unbounded, Excluded);
        let later = self.waiting.range((start, Unbounded)).next();
        let (&asker, _) = later.or(self.waiting.first_key_value())?;
        self.served_last = Some(asker);
        let mut queue = self.waiting.remove(&asker)?;
        let oldest = queue.pop_front();
        if !queue.is_empty() {
            self.waiting.insert(asker, queue);
        }
        oldest
    }

    fn take_all_about(&mut self, window: Window) -> Vec<Query> {
        let mut taken = Vec::new();
        for queue in self.waiting.values_mut() {
            for (about, query) in std::mem::take(queue) {
                if about == window {
                    taken.push(query);
                } else {
                    queue.push_back((about, query));
                }
            }
        }
        self.waiting.retain(|_, queue| !queue.is_empty());
        taken
    }
}
