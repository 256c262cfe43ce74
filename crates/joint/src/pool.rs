//! Which blocks are made when, and whether to hope for every operator or to prove at once.

use crate::{
    Shared,
    context::Context,
    each::Each,
    jobs::{Done, Job},
    making::{Event, Making},
    wire::Part,
};
use bulkhead_primitives::OperatorId;
use bulkhead_sharing::triples::Corrections;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};
use tokio::sync::Notify;

/// How hard the pool works.
struct Pace {
    /// Blocks in the making at once, in each stream.
    depth: u32,
    /// How many ticks a quorum of products waits for the rest.
    patience: u32,
}

const PATIENCE_TICK: Duration = Duration::from_millis(10);
const AHEAD_OF_NEED: Pace = Pace { depth: 2, patience: 30 };
const DURING_EVALUATION: Pace = Pace { depth: 8, patience: 5 };
/// What peers send for so many blocks beyond our first unfinished one is kept. The rest is asked for later.
const BUFFERED_BLOCKS: u32 = 3 * DURING_EVALUATION.depth;

/// What the pool's tasks, and the streams, wait for.
pub struct Signals {
    work: Notify,
    stragglers: Notify,
    finished: Vec<Notify>,
}

impl Signals {
    pub fn new(streams: u8) -> Self {
        Self {
            work: Notify::new(),
            stragglers: Notify::new(),
            finished: (0..streams).map(|_| Notify::new()).collect(),
        }
    }
}

/// All that the pool may touch while it is locked.
#[derive(Clone, Copy)]
pub struct Turn<'a> {
    context: &'a Context,
    signals: &'a Signals,
}

/// One stream's blocks.
#[derive(Default)]
struct Supply {
    blocks: BTreeMap<u32, Making>,
    /// Finished, and not yet taken.
    ready: BTreeMap<u32, Corrections>,
    /// From the first block that is not finished to the first that is not started.
    in_the_making: Range<u32>,
    wanted: u32,
    /// How many blocks are made beyond those that the stream needs. It grows whenever the stream has to wait.
    lead: u32,
    /// How many blocks each peer seems to have started.
    heard: Each<u32>,
    /// What a peer sent for blocks below this may have gone astray.
    missed: Each<u32>,
}

/// Whether new blocks go straight to proofs. Each time that hoping fails, it is tried again more slowly, so
/// a peer that comes and goes cannot make us wait for it often.
struct Hope {
    given_up: bool,
    passes: u32,
    passes_needed: u32,
}

pub struct Pool {
    supplies: Vec<Supply>,
    /// The started blocks that may have a job, by index and stream: the order in which they will be needed.
    stirred: BTreeSet<(u32, u8)>,
    hope: Hope,
    evaluating: bool,
}

impl Pool {
    pub fn new(streams: u8) -> Self {
        Self {
            supplies: (0..streams).map(|_| Supply::default()).collect(),
            stirred: BTreeSet::new(),
            hope: Hope { given_up: false, passes: 0, passes_needed: 2 },
            evaluating: false,
        }
    }

    fn supply(&mut self, stream: u8) -> &mut Supply {
        &mut self.supplies[usize::from(stream)]
    }

    fn streams(&self) -> Range<u8> {
        0..self.supplies.len() as u8
    }

    fn pace(&self) -> Pace {
        if self.evaluating { DURING_EVALUATION } else { AHEAD_OF_NEED }
    }

    pub fn ready_blocks(&self) -> u64 {
        self.supplies.iter().map(|supply| supply.ready.len() as u64).sum()
    }

    pub fn started_blocks(&self, stream: u8) -> u32 {
        self.supplies[usize::from(stream)].in_the_making.end
    }

    /// Returns false if it had begun before.
    pub fn begin_evaluation(&mut self, turn: Turn) -> bool {
        let first = !std::mem::replace(&mut self.evaluating, true);
        self.streams().for_each(|stream| self.start_blocks(turn, stream));
        first
    }

    pub fn want(&mut self, turn: Turn, stream: u8, blocks: u32) {
        let supply = self.supply(stream);
        supply.wanted = supply.wanted.max(blocks);
        self.start_blocks(turn, stream);
    }

    /// Says that the stream is about to use its first so many blocks.
    pub fn need(&mut self, turn: Turn, stream: u8, blocks: u32) {
        let lead = self.supply(stream).lead;
        self.want(turn, stream, blocks + lead);
    }

    pub fn note_missed(&mut self, turn: Turn, from: OperatorId, stream: u8, blocks: u32) {
        let supply = self.supply(stream);
        supply.missed[from] = supply.missed[from].max(blocks);
        supply.heard[from] = supply.heard[from].max(blocks);
        supply.in_the_making.clone().for_each(|index| supply.ask_for_missed(turn, index));
        self.start_blocks(turn, stream);
    }

    pub fn receive(&mut self, turn: Turn, from: OperatorId, stream: u8, index: u32, part: Part) {
        let (supply, count) = (self.supply(stream), index.saturating_add(1));
        supply.heard[from] = supply.heard[from].max(count);
        if index < supply.in_the_making.start + BUFFERED_BLOCKS {
            supply.blocks.entry(index).or_insert_with(|| Making::new(stream, index)).receive(
                turn.context,
                from,
                part,
            );
            self.stir(turn, stream, index);
        } else {
            supply.missed[from] = supply.missed[from].max(count);
        }
        self.start_blocks(turn, stream);
    }

    /// Starts what we want, or t + 1 peers do: one of those is honest, so cheaters cannot make us work.
    fn start_blocks(&mut self, turn: Turn, stream: u8) {
        let (depth, given_up, supply) = (self.pace().depth, self.hope.given_up, self.supply(stream));
        let mut heard: Vec<_> = turn.context.peers().map(|peer| supply.heard[peer]).collect();
        heard.sort_unstable_by(|a, b| b.cmp(a));
        let wanted = supply.wanted.max(heard[turn.context.committee.faults()]);
        for index in supply.in_the_making.end..wanted.min(supply.in_the_making.start + depth) {
            let supply = self.supply(stream);
            supply.in_the_making.end = index + 1;
            let block = supply.blocks.entry(index).or_insert_with(|| Making::new(stream, index));
            if given_up {
                block.start_proving(turn.context);
            }
            self.stir(turn, stream, index);
        }
    }

    /// Follows up on a change to a block, if we have started it.
    fn stir(&mut self, turn: Turn, stream: u8, index: u32) {
        let supply = self.supply(stream);
        if index >= supply.in_the_making.end {
            return;
        }
        supply.ask_for_missed(turn, index);
        if supply.blocks.get(&index).is_some_and(|block| block.awaits_stragglers(turn.context)) {
            turn.signals.stragglers.notify_one();
        }
        let has_job = supply.blocks.get(&index).is_some_and(|block| block.next_job(turn.context).is_some());
        if has_job && self.stirred.insert((index, stream)) {
            turn.signals.work.notify_one();
        }
    }

    fn take_job(&mut self, turn: Turn) -> Option<(u8, u32, Job)> {
        while let Some((index, stream)) = self.stirred.pop_first() {
            if let Some(job) =
                self.supply(stream).blocks.get_mut(&index).and_then(|block| block.take_job(turn.context))
            {
                if !self.stirred.is_empty() {
                    turn.signals.work.notify_one();
                }
                return Some((stream, index, job));
            }
        }
        None
    }

    fn finish_job(&mut self, turn: Turn, stream: u8, index: u32, done: Done) {
        match self
            .supply(stream)
            .blocks
            .get_mut(&index)
            .and_then(|block| block.finish_job(turn.context, done))
        {
            Some(Event::AllAgreed(corrections)) => {
                self.hope.passes += 1;
                self.hope.given_up &= self.hope.passes < self.hope.passes_needed;
                self.shelve(turn, stream, index, corrections);
            }
            Some(Event::AllDisagreed) => self.give_up_hope(turn),
            Some(Event::Proved(corrections)) => {
                self.give_up_hope(turn);
                self.shelve(turn, stream, index, corrections);
            }
            None => {}
        }
        self.stir(turn, stream, index);
    }

    fn shelve(&mut self, turn: Turn, stream: u8, index: u32, corrections: Corrections) {
        let supply = self.supply(stream);
        supply.ready.insert(index, corrections);
        while supply.blocks.get(&supply.in_the_making.start).is_some_and(|block| block.finished) {
            supply.in_the_making.start += 1;
        }
        turn.signals.finished[usize::from(stream)].notify_one();
        self.start_blocks(turn, stream);
    }

    fn give_up_hope(&mut self, turn: Turn) {
        self.hope.passes = 0;
        if std::mem::replace(&mut self.hope.given_up, true) {
            return;
        }
        tracing::info!(path = "joint-proofs", shard = %turn.context.shard, "triples now need proofs");
        self.hope.passes_needed = self.hope.passes_needed.saturating_mul(2);
        self.for_unfinished(turn, |block| block.start_proving(turn.context));
    }

    fn for_unfinished(&mut self, turn: Turn, mut change: impl FnMut(&mut Making)) {
        for stream in self.streams() {
            for index in self.supply(stream).in_the_making.clone() {
                self.supply(stream).blocks.get_mut(&index).filter(|block| !block.finished).map(&mut change);
                self.stir(turn, stream, index);
            }
        }
    }

    pub fn retry(&mut self, turn: Turn) {
        self.for_unfinished(turn, |block| block.retry(turn.context));
    }

    /// Returns whether any block still waits for stragglers.
    fn spend_patience(&mut self, turn: Turn) -> bool {
        let mut longest = 0;
        self.for_unfinished(turn, |block| {
            if block.awaits_stragglers(turn.context) {
                block.patience_spent += 1;
                longest = longest.max(block.patience_spent);
            }
        });
        if longest >= self.pace().patience {
            self.give_up_hope(turn);
        }
        longest > 0
    }
}

impl Supply {
    fn ask_for_missed(&mut self, turn: Turn, index: u32) {
        if let Some(block) = self.blocks.get_mut(&index) {
            let astray = turn.context.peers().filter(|&peer| index < self.missed[peer]);
            astray.for_each(|peer| block.ask_once(turn.context, peer));
        }
    }
}

impl Shared {
    pub(crate) fn with_pool<T>(&self, change: impl FnOnce(&mut Pool, Turn) -> T) -> T {
        change(&mut self.pool.lock(), Turn { context: &self.context, signals: &self.signals })
    }

    /// Waits for a block that the stream has said it needs.
    pub(crate) async fn take_corrections(&self, stream: u8, index: u32) -> Corrections {
        let take = |pool: &mut Pool, _: Turn| pool.supply(stream).ready.remove(&index);
        if let Some(corrections) = self.with_pool(take) {
            return corrections;
        }
        self.with_pool(|pool, turn| {
            let supply = pool.supply(stream);
            if supply.lead == 0 {
                tracing::info!(path = "joint-pool-dry", shard = %self.context.shard, stream, index);
            }
            supply.lead = (2 * supply.lead).clamp(1, DURING_EVALUATION.depth);
            pool.need(turn, stream, index + 1);
        });
        loop {
            if let Some(corrections) = self.with_pool(take) {
                return corrections;
            }
            self.signals.finished[usize::from(stream)].notified().await;
        }
    }
}

/// Runs the pool's jobs, one at a time.
pub(crate) async fn work(shared: Arc<Shared>) {
    loop {
        let Some((stream, index, job)) = shared.with_pool(Pool::take_job) else {
            shared.signals.work.notified().await;
            continue;
        };
        let done = job.run(&shared.context, stream, index);
        shared.with_pool(|pool, turn| pool.finish_job(turn, stream, index, done));
        shared.context.host.yield_now().await;
    }
}

/// Counts ticks and not time, so that our own pauses are not held against a peer.
pub(crate) async fn lose_patience(shared: Arc<Shared>) {
    loop {
        shared.context.host.sleep(PATIENCE_TICK).await;
        if !shared.with_pool(Pool::spend_patience) {
            shared.signals.stragglers.notified().await;
        }
    }
}
