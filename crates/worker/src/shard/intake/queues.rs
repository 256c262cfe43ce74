//! The way to each live window's intake driver.

use crate::{
    account::{Account, Room},
    door::Submission,
};
use bulkhead_intake::{Estate, IntakeMessage};
use bulkhead_primitives::{Instant, OperatorId, Party, Signed, Window};
use bulkhead_protocol::{
    admin::Word,
    appeal::{Answer, Appeal},
    facts_appeal::{Facts, FactsAppeal},
    sheet::SheetId,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{mpsc, oneshot};

pub enum IntakeEvent {
    Sheets(Vec<Submission>),
    /// The driver's own: it is the turn of the backlog's next batch.
    Batch,
    /// The same for the signatures that wait.
    Verify,
    /// Its own too: every sheet that was read before this moment has come as `Sheets`.
    HandedOver(Instant),
    MySheets(Arc<Account>, Option<SheetId>, Room),
    Appeal(Arc<Account>, Box<Appeal>, Room),
    /// This worker's answer to a party's appeal.
    OwnAnswer(Party, Box<Answer>),
    FactsAppeal(Arc<Account>, FactsAppeal, Room),
    /// This worker's answer to that.
    OwnFacts(Box<Signed<Facts>>),
    Peer(OperatorId, IntakeMessage, Room),
    /// The next records of a journal that a sibling kept of this window, before the shard moved
    /// here. The estate comes back once there is room for more, unless the intake needs no more.
    ReadEstate(Box<Estate>, Vec<Bytes>, oneshot::Sender<Estate>),
    /// All such journals have been read. If none of them can be an old copy, also the first run of
    /// our own disk that completes them.
    Inherit(Vec<Estate>, Option<usize>),
    Vouched(Word),
    /// The earlier windows that this one waits for have been cleared, and bidders have had all
    /// of its auctions since then.
    Ready(Instant),
    /// The administrator has closed the window.
    Close,
    /// The clock has reached the window's close.
    Due,
    /// The window's record is stored, so its journal can go.
    Finish,
}

pub struct Queue {
    /// Whatever a bidder or a peer sends comes with some of its own room, so nobody waits for
    /// another's.
    events: mpsc::UnboundedSender<IntakeEvent>,
    /// The administrator's word for which the intake's recovery waits.
    pub awaited_word: Mutex<Option<Word>>,
}

impl Queue {
    /// It is lost if the driver has finished.
    pub fn send(&self, event: IntakeEvent) {
        self.events.send(event).ok();
    }
}

#[derive(Default)]
pub struct Queues(Mutex<BTreeMap<Window, Arc<Queue>>>);

impl Queues {
    /// Also gives the driver's end.
    pub fn open(&self, window: Window) -> (Arc<Queue>, mpsc::UnboundedReceiver<IntakeEvent>) {
        let (events, receiver) = mpsc::unbounded_channel();
        let queue = Arc::new(Queue {
            events,
            awaited_word: Mutex::default(),
        });
        self.0.lock().insert(window, queue.clone());
        (queue, receiver)
    }

    pub fn remove(&self, window: Window) {
        self.0.lock().remove(&window);
    }

    pub fn get(&self, window: Window) -> Option<Arc<Queue>> {
        self.0.lock().get(&window).cloned()
    }

    pub fn all(&self) -> BTreeMap<Window, Arc<Queue>> {
        self.0.lock().clone()
    }
}
