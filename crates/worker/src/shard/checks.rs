//! Checking sheets' signatures, in batches and away from the desk.
//!
//! Parties take turns to fill a batch, so one with a long queue delays only itself. A sheet that comes alone
//! is checked at once. In a rush, sheets gather for a moment first, and then share one check, one sync and one
//! signature.

use crate::gateway::Room;
use bulkhead_host::{Host, Task, backend::Sleep};
use bulkhead_primitives::Party;
use bulkhead_protocol::sheet::{CheckedSheet, InspectedSheet, SheetId};
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

/// About a millisecond of work, which is as much as a light task should do at once.
const BATCH_SHEETS: usize = 64;
/// With a backlog, a longer batch delays nobody further, and costs less for each signature.
const BACKLOG_BATCH_SHEETS: usize = 256;
const BATCHES_AT_ONCE: usize = 3;
/// The least time from one batch to the next, unless that one is full.
const GATHERING: Duration = Duration::from_millis(4);

pub struct Checks {
    host: Host,
    queues: BTreeMap<Party, VecDeque<(InspectedSheet, Arc<Room>)>>,
    /// The parties that have a queue, in the order of their turns.
    turns: VecDeque<Party>,
    running: FuturesUnordered<Task<Checked>>,
    gathering: Option<Sleep>,
}

#[derive(Default)]
pub struct Checked {
    pub good: Vec<CheckedSheet>,
    pub forged: BTreeMap<Party, Vec<SheetId>>,
}

impl Checks {
    pub fn new(host: Host) -> Self {
        Self {
            host,
            queues: BTreeMap::new(),
            turns: VecDeque::new(),
            running: FuturesUnordered::new(),
            gathering: None,
        }
    }

    /// The room is given back once the last of the sheets is in a batch.
    pub fn queue(&mut self, party: Party, sheets: Vec<InspectedSheet>, room: Room) {
        if sheets.is_empty() {
            return;
        }
        let (queue, room) = (self.queues.entry(party).or_default(), Arc::new(room));
        if queue.is_empty() {
            self.turns.push_back(party);
        }
        queue.extend(sheets.into_iter().map(|sheet| (sheet, room.clone())));
    }

    /// Starts as many batches as there is room for.
    pub fn start(&mut self) {
        while !self.turns.is_empty() && self.running.len() < BATCHES_AT_ONCE {
            if self.gathering.is_some() && self.waiting() < BATCH_SHEETS {
                return;
            }
            let size = (self.waiting() / BATCHES_AT_ONCE).clamp(BATCH_SHEETS, BACKLOG_BATCH_SHEETS);
            let batch: Vec<_> = std::iter::from_fn(|| self.take_turn()).take(size).collect();
            let host = self.host.clone();
            self.running.push(self.host.spawn(async move { check(batch, &host) }));
            self.gathering = Some(self.host.sleep(GATHERING));
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.waiting() > BATCHES_AT_ONCE * BATCH_SHEETS
    }

    fn waiting(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    /// Takes out each party's oldest sheets, as far as they need no check any more.
    ///
    /// A worker that is behind gets sheets from its peers while its own copies wait here. Checking both would
    /// keep it behind for as long as the rush lasts.
    pub fn take_known(&mut self, is_known: impl Fn(&SheetId) -> bool) -> Vec<InspectedSheet> {
        let mut known = Vec::new();
        self.queues.retain(|_, queue| {
            while let Some((sheet, _room)) = queue.pop_front_if(|(sheet, _)| is_known(&sheet.id())) {
                known.push(sheet);
            }
            !queue.is_empty()
        });
        self.turns.retain(|party| self.queues.contains_key(party));
        known
    }

    fn take_turn(&mut self) -> Option<InspectedSheet> {
        let party = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&party)?;
        let (sheet, _room) = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&party);
        } else {
            self.turns.push_back(party);
        }
        Some(sheet)
    }

    /// The next batch to finish. A forger's queue is dropped, so that it spoils no more batches for now.
    pub async fn next(&mut self) -> Checked {
        let checked = loop {
            tokio::select! {
                biased;
                Some(checked) = self.running.next() => break checked,
                Some(()) = OptionFuture::from(self.gathering.as_mut()) => {
                    self.gathering = None;
                    self.start();
                }
                else => std::future::pending().await,
            }
        };
        for forger in checked.forged.keys() {
            self.queues.remove(forger);
            self.turns.retain(|party| party != forger);
        }
        checked
    }
}

fn check(batch: Vec<InspectedSheet>, host: &Host) -> Checked {
    let names: Vec<_> = batch.iter().map(|sheet| (sheet.party(), sheet.id())).collect();
    let mut checked = Checked::default();
    for (verdict, (party, id)) in InspectedSheet::verify_all(batch, &mut host.rng()).into_iter().zip(names) {
        match verdict {
            Ok(sheet) => checked.good.push(sheet),
            Err(_) => checked.forged.entry(party).or_default().push(id),
        }
    }
    checked
}
