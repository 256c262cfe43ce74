//! Checking sheets' signatures, in batches and away from the intake driver.
//!
//! Parties take turns to fill a batch, so one with a long queue delays only itself. A sheet that
//! comes alone is checked at once. Those that follow it gather for an interval, which the intake's
//! pace sets, and then share one check, one sync and one signature. The interval is over early once
//! there is enough to be worth all that.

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
/// So many waiting sheets end the interval. More would count as a backlog.
const INTERVAL_SHEETS: usize = BATCHES_AT_ONCE * BATCH_SHEETS;
/// Sheets of this weight end it too.
const INTERVAL_BYTES: u64 = 256 << 10;

pub struct Checks {
    host: Host,
    queues: BTreeMap<Party, VecDeque<(InspectedSheet, Arc<Room>)>>,
    /// The parties that have a queue, in the order of their turns.
    turns: VecDeque<Party>,
    running: FuturesUnordered<Task<Checked>>,
    gathering: Option<Sleep>,
    interval: Duration,
    /// Runs from the last batch that left no sheet waiting.
    interval_timer: Option<Sleep>,
    /// The party that had the last batch to itself.
    lone_party: Option<Party>,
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
            interval: Duration::ZERO,
            interval_timer: None,
            lone_party: None,
        }
    }

    /// A shorter interval ends the one that is running.
    pub fn set_interval(&mut self, interval: Duration) {
        if interval < self.interval {
            self.interval_timer = None;
        }
        self.interval = interval;
    }

    /// The room is given back once the last of the sheets is in a batch.
    pub fn queue(&mut self, party: Party, sheets: Vec<InspectedSheet>, room: Room) {
        if sheets.is_empty() {
            return;
        }
        let queue = self.queues.entry(party).or_default();
        let room = Arc::new(room);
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
            if self.interval_timer.is_some() && self.is_worth_waiting() {
                return;
            }
            // One interval's sheets stay together, since each batch may cost a flush.
            let least = if self.interval.is_zero() {
                BATCH_SHEETS
            } else {
                INTERVAL_SHEETS
            };
            let size = (self.waiting() / BATCHES_AT_ONCE).clamp(least, BACKLOG_BATCH_SHEETS);
            self.lone_party = self.only_waiting_party();
            let batch: Vec<_> = std::iter::from_fn(|| self.take_turn()).take(size).collect();
            let host = self.host.clone();
            self.running
                .push(self.host.spawn(async move { check(batch, &host) }));
            self.gathering = Some(self.host.sleep(GATHERING));
            // A sheet that this batch had no room for must not wait for a second interval.
            self.interval_timer = None;
            if self.turns.is_empty() && !self.interval.is_zero() {
                self.interval_timer = Some(self.host.sleep(self.interval));
            }
        }
    }

    fn is_worth_waiting(&self) -> bool {
        // A bidder who is alone may be waiting for each receipt before it sends the next sheet.
        if self.lone_party.is_some() && self.lone_party == self.only_waiting_party() {
            return false;
        }
        if self.waiting() >= INTERVAL_SHEETS {
            return false;
        }
        let bytes: u64 = self
            .queues
            .values()
            .flatten()
            .map(|(sheet, _)| sheet.weight_bytes())
            .sum();
        bytes < INTERVAL_BYTES
    }

    fn only_waiting_party(&self) -> Option<Party> {
        if self.turns.len() == 1 {
            self.turns.front().copied()
        } else {
            None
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
    /// A worker that is behind gets sheets from its peers while its own copies wait here. Checking
    /// both would keep it behind for as long as the rush lasts.
    pub fn take_known(&mut self, is_known: impl Fn(&SheetId) -> bool) -> Vec<InspectedSheet> {
        let mut known = Vec::new();
        self.queues.retain(|_, queue| {
            while let Some((sheet, _room)) = queue.pop_front_if(|(sheet, _)| is_known(&sheet.id()))
            {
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

    /// The next batch to finish. A forger's queue is dropped, so that it spoils no more batches for
    /// now.
    pub async fn next(&mut self) -> Checked {
        let checked = loop {
            tokio::select! {
                biased;
                Some(checked) = self.running.next() => break checked,
                Some(()) = OptionFuture::from(self.gathering.as_mut()) => {
                    self.gathering = None;
                    self.start();
                }
                Some(()) = OptionFuture::from(self.interval_timer.as_mut()) => {
                    self.interval_timer = None;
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
    let names: Vec<_> = batch
        .iter()
        .map(|sheet| (sheet.party(), sheet.id()))
        .collect();
    let mut checked = Checked::default();
    for (verdict, (party, id)) in InspectedSheet::verify_all(batch, &mut host.rng())
        .into_iter()
        .zip(names)
    {
        match verdict {
            Ok(sheet) => checked.good.push(sheet),
            Err(_) => checked.forged.entry(party).or_default().push(id),
        }
    }
    checked
}
