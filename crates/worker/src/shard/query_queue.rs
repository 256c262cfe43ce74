//! Questions about stored windows, while they wait for the record reader.
//!
//! Each asker has its own room, and askers take turns, so a flood delays the others by one reading
//! at most. Every other turn is an operator's, since a round may be waiting for one to catch up.

use super::record_reader::Query;
use bulkhead_primitives::{OperatorId, Party, Window};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
};
use tokio::sync::Notify;

/// How many questions of one asker may wait.
const WAITING_MAX: usize = 64;
/// A watch can list many auctions, so it gets no further back in its queue than this.
const WATCH_PLACE_MAX: usize = 8;

#[derive(Default)]
pub struct QueryQueue {
    state: Mutex<State>,
    asked: Notify,
}

#[derive(Default)]
struct State {
    /// `None` is this worker itself.
    operators: Turns<Option<OperatorId>>,
    bidders: Turns<Party>,
    is_bidders_turn: bool,
}

/// A round robin of askers.
struct Turns<Asker> {
    /// No queue is empty.
    waiting: BTreeMap<Asker, VecDeque<(Window, Query)>>,
    served_last: Option<Asker>,
}

impl QueryQueue {
    /// Drops the question if its asker's room is full. Askers repeat their questions.
    pub fn push(&self, window: Window, query: Query) {
        let mut state = self.state.lock();
        let (queue, room) = match &query {
            Query::Watch(account, ..) => (state.bidders.queue_of(account.party), WATCH_PLACE_MAX),
            Query::Verdicts(account, ..)
            | Query::MySheets(account, _)
            | Query::Page(account, _)
            | Query::Piece(account, _) => (state.bidders.queue_of(account.party), WAITING_MAX),
            Query::PeerPiece(peer, _) => (state.operators.queue_of(Some(*peer)), WAITING_MAX),
            // These are not repeated. Our own tasks ask them, and each waits for its answer.
            Query::Announcement(reader, _) => {
                let asker = reader.as_ref().map(|(operator, _)| *operator);
                (state.operators.queue_of(asker), usize::MAX)
            }
        };
        if queue.len() < room {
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

impl State {
    fn pop(&mut self) -> Option<(Window, Query)> {
        self.is_bidders_turn = !self.is_bidders_turn;
        if self.is_bidders_turn {
            self.bidders.pop().or_else(|| self.operators.pop())
        } else {
            self.operators.pop().or_else(|| self.bidders.pop())
        }
    }
}

impl<Asker> Default for Turns<Asker> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            served_last: None,
        }
    }
}

impl<Asker: Ord + Copy> Turns<Asker> {
    /// The caller must leave it with a question in it.
    fn queue_of(&mut self, asker: Asker) -> &mut VecDeque<(Window, Query)> {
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
