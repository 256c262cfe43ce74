//! Which blocks are made when, and whether to hope for every operator or to prove at once.

use crate::{
    Shared,
    context::Context,
    jobs::{Done, Job},
    leftovers::Leftovers,
    per_operator::PerOperator,
    sent::Sent,
    supply::Supply,
    triple_block::{Event, TripleBlock},
    wire::{Part, Series},
};
use bulkhead_mpc_core::{Template, TripleLayout, triples::Corrections};
use bulkhead_primitives::{Instant, OperatorId};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{Notify, Semaphore};

/// How hard the pool works.
struct PoolRate {
    /// Blocks in the making at once, in each series.
    depth: u32,
    /// How many ticks a quorum of products waits for the rest.
    timeout: u32,
    /// Blocks that nobody waits for take one part in so many of the link.
    link_parts: u32,
}

const TIMEOUT_TICK: Duration = Duration::from_millis(10);
/// Before the close, receipts and seals must not queue behind products.
const AHEAD_OF_NEED: PoolRate = PoolRate {
    depth: 2,
    timeout: 30,
    link_parts: 2,
};
const DURING_EVALUATION: PoolRate = PoolRate {
    depth: 8,
    timeout: 5,
    link_parts: 1,
};
/// Spare blocks have minutes to spare. With their proofs, and the link's own overhead, half of a
/// slow link was all of it.
const SPARE_LINK_PARTS: u32 = 6;
/// Blocks are started in batches that take so much of the link's time, which a receipt may have to
/// wait. A batch shares its wake-ups and acknowledgements, and those cost more than its arithmetic.
const BATCH_LINK_TIME: Duration = Duration::from_millis(20);
/// Ahead of need, a further thread is woken only for so many more jobs. Its caches are cold.
const JOBS_FOR_A_THREAD: usize = 16;
/// Of the blocks that we have not started, we keep what one peer sends for so many. The rest is
/// asked for later.
const EARLY_BLOCKS: u32 = 128;

/// So many old blocks may wait for work that one peer has asked of us. It asks for the rest again.
const REVIVED_BLOCKS: u32 = 256;
/// Work on a block that no stream needs may be postponed for good, so it must leave room for the
/// others.
const REVIVED_UNNEEDED_BLOCKS: u32 = REVIVED_BLOCKS / 2;

/// So many long overdue blocks ask again at each tick, the needed ones first. If all of them asked
/// at once, a link that breaks under a burst would lose the same end of it every time, and the
/// streams may be waiting for just that end.
const LONG_OVERDUE_BLOCKS_A_TICK: usize = 16;

/// On a slow network more blocks must be in flight to keep up the same rate: so many times as many.
fn stretch(context: &Context) -> u32 {
    (1 + context.network.round_trip.as_millis() / 50).min(8) as u32
}

/// How long it takes to send one block's products to every peer.
fn link_time(context: &Context, series: Series) -> Duration {
    let bytes = context.shape.of_template(series.template).block_bytes() * context.peers().count();
    let bytes_a_second = context.network.bytes_a_second.clamp(1, u32::MAX.into()) as u32;
    Duration::from_secs(bytes as u64) / bytes_a_second
}

/// How many tasks run the pool's jobs.
pub fn task_count(context: &Context) -> usize {
    let streams = usize::from(context.shape.streams());
    context.host.parallelism().clamp(1, 2 * streams)
}

/// What the pool's tasks, and the streams, wait for.
pub struct Signals {
    /// Each permit sets one task to work, until no job is left.
    work: Semaphore,
    stragglers: Notify,
    unstarted: Notify,
    pub busy: Notify,
    finished: Vec<Notify>,
}

impl Signals {
    pub fn new(streams: u8) -> Self {
        Self {
            work: Semaphore::new(0),
            stragglers: Notify::new(),
            unstarted: Notify::new(),
            busy: Notify::new(),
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

/// Whether new blocks go straight to proofs. Each time that the fast path fails, it is tried again
/// more slowly, so a peer that comes and goes cannot make us wait for it often.
struct FastPathBackoff {
    given_up: bool,
    passes: u32,
    passes_needed: u32,
}

impl Default for FastPathBackoff {
    fn default() -> Self {
        Self {
            given_up: false,
            passes: 0,
            passes_needed: 2,
        }
    }
}

#[derive(Default)]
pub struct TriplePool {
    supplies: BTreeMap<Series, Supply>,
    /// The started blocks that may have a job. Those that a stream needs come first, and then the
    /// lowest.
    stirred: BTreeSet<(Urgency, u32, Series)>,
    /// Finished blocks that this window is not expected to use, and that a peer has asked us to
    /// make again or to prove. A stock holds several windows' worth, so doing that at once would
    /// let one cheater fill every link at the close.
    postponed: BTreeSet<(Series, u32)>,
    /// How many unstarted blocks we keep messages for on each peer's word.
    early_blocks: PerOperator<u32>,
    revived_blocks: PerOperator<u32>,
    /// When the blocks that were started so far will have had their share of the link.
    link_free_at: Instant,
    /// How many tasks have been set to work, and have not yet run out of it.
    working_tasks: usize,
    fast_path: FastPathBackoff,
    evaluating: bool,
    inherited_products: u64,
    /// In the blocks that we have started ourselves.
    pub made_products: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Needed,
    AheadOfNeed,
}

impl Urgency {
    fn of(supply: &Supply, index: u32) -> Self {
        if index < supply.needed {
            Self::Needed
        } else {
            Self::AheadOfNeed
        }
    }
}

impl TriplePool {
    /// It starts at the context's cursor, with those leftovers that follow without a gap.
    pub fn new(context: &Context, leftovers: Option<Leftovers>) -> Self {
        let mut pool = Self::default();
        for (stream, template, groups) in context.start.iter() {
            let first = groups / context.shape.gate_groups(template) as u32;
            pool.supplies
                .insert(Series { stream, template }, Supply::starting_at(first));
        }
        let blocks = match leftovers {
            Some(leftovers) if leftovers.stock == context.stock => leftovers.blocks,
            _ => BTreeMap::new(),
        };
        for ((series, index), leftover) in blocks {
            if index == pool.supply(series).in_the_making.end {
                pool.supply(series).inherit(context, leftover);
                pool.inherited_products += context.shape.of_template(series.template).block_ands();
            }
        }
        pool
    }

    pub fn leftovers(&self, context: &Context) -> Leftovers {
        let mut blocks = BTreeMap::new();
        for (&series, supply) in &self.supplies {
            for (index, leftover) in supply.leftovers(context) {
                blocks.insert((series, index), leftover);
            }
        }
        Leftovers {
            stock: context.stock,
            blocks,
        }
    }

    /// Once the streams run they take blocks as fast as those are made, and must never be refused
    /// one.
    fn has_memory(&self, context: &Context) -> bool {
        self.evaluating || self.inherited_products + self.made_products < context.products_max
    }

    fn supply(&mut self, series: Series) -> &mut Supply {
        self.supplies.entry(series).or_default()
    }

    fn all_series(&self) -> Vec<Series> {
        self.supplies.keys().copied().collect()
    }

    fn pace(&self, context: &Context) -> PoolRate {
        let pace = if self.evaluating {
            DURING_EVALUATION
        } else {
            AHEAD_OF_NEED
        };
        // A peer that only joins in starts a trip later than those who want the block.
        let trip_ticks = (context.network.round_trip.as_millis() / TIMEOUT_TICK.as_millis()) as u32;
        PoolRate {
            depth: pace.depth * stretch(context),
            timeout: pace.timeout + trip_ticks / 2,
            ..pace
        }
    }

    pub fn ready_products(&self, shape: TripleLayout) -> u64 {
        let mut products = 0;
        for (series, supply) in &self.supplies {
            products += supply.ready.len() as u64 * shape.of_template(series.template).block_ands();
        }
        products
    }

    /// For each template of which the stream has any.
    pub fn started_blocks(&self, stream: u8) -> Vec<(Template, u32)> {
        let mut started = Vec::new();
        for (series, supply) in &self.supplies {
            if series.stream == stream && supply.in_the_making.end > supply.first {
                started.push((series.template, supply.in_the_making.end));
            }
        }
        started
    }

    /// Whether nothing is awaited from any peer. [`Signals::busy`] tells when that ends.
    pub fn is_at_rest(&self) -> bool {
        !self.evaluating
            && self
                .supplies
                .values()
                .all(|supply| supply.in_the_making.is_empty())
    }

    /// Returns false if it had begun before.
    pub fn begin_evaluation(&mut self, turn: Turn) -> bool {
        let first = !self.evaluating;
        self.evaluating = true;
        for series in self.all_series() {
            self.start_urgent_blocks(turn, series);
        }
        turn.signals.unstarted.notify_one();
        turn.signals.busy.notify_one();
        first
    }

    /// Says below which index the blocks of each series are wanted, and below which they are worth
    /// having to spare.
    pub fn want(&mut self, turn: Turn, wanted: &[(Series, u32)], spare: &[(Series, u32)]) {
        for supply in self.supplies.values_mut() {
            supply.wanted = 0;
            supply.spare = 0;
        }
        for &(series, end) in wanted {
            self.supply(series).wanted = end;
            self.release_expected_blocks(turn, series);
        }
        for &(series, end) in spare {
            self.supply(series).spare = end;
        }
        turn.signals.unstarted.notify_one();
    }

    /// Says that a stream is about to use the first so many blocks of a series.
    pub fn need(&mut self, turn: Turn, series: Series, blocks: u32) {
        let supply = self.supply(series);
        supply.needed = supply.needed.max(blocks + supply.lead);
        self.release_expected_blocks(turn, series);
        self.start_urgent_blocks(turn, series);
    }

    /// A peer that lacks the blocks which this window is expected to use gets them without delay.
    fn release_expected_blocks(&mut self, turn: Turn, series: Series) {
        let supply = self.supply(series);
        let expected = supply.expected();
        let blocks = supply.take_uncredited(expected);
        turn.context.credit_blocks(blocks, series.template);

        while let Some(&(_, index)) = self.postponed.range((series, 0)..(series, expected)).next() {
            self.postponed.remove(&(series, index));
            self.stir(turn, series, index);
        }
    }

    pub fn note_missed(&mut self, turn: Turn, from: OperatorId, series: Series, blocks: u32) {
        let supply = self.supply(series);
        supply.missed[from] = supply.missed[from].max(blocks);
        supply.hear(turn.context, from, blocks);
        for index in supply.in_the_making.clone() {
            supply.ask_for_missed(turn.context, index);
        }
        self.start_urgent_blocks(turn, series);
    }

    pub fn receive(
        &mut self,
        turn: Turn,
        from: OperatorId,
        series: Series,
        index: u32,
        part: Part,
    ) {
        let count = index.saturating_add(1);
        let supply = self.supplies.entry(series).or_default();
        if index < supply.first {
            return;
        }
        supply.hear(turn.context, from, count);

        let revived_max = if index < supply.needed {
            REVIVED_BLOCKS
        } else {
            REVIVED_UNNEEDED_BLOCKS
        };
        if let Some(slot) = supply.retired_slot(index)
            && slot.is_some()
        {
            // Reviving takes memory and work, so each peer may have only so many blocks revived.
            if self.revived_blocks[from] >= revived_max {
                return;
            }
            if let Some(retired) = slot.take() {
                let block = TripleBlock::revive(turn.context, series, index, retired);
                supply.blocks.insert(index, block);
            }
            supply.revived.insert(index, from);
            self.revived_blocks[from] += 1;
        }
        // A cheater may name any index. What lies too far ahead, or beyond the sender's allowance,
        // is only noted as missed, and asked for if we come to need it.
        let reach =
            supply.in_the_making.start + 3 * DURING_EVALUATION.depth * stretch(turn.context);
        let has_room = self.early_blocks[from] < EARLY_BLOCKS * stretch(turn.context);
        if !supply.blocks.contains_key(&index) && index < reach && has_room {
            supply.blocks.insert(index, TripleBlock::new(series, index));
            supply.early.insert(index, from);
            self.early_blocks[from] += 1;
        }
        match supply.blocks.get_mut(&index) {
            Some(block) => block.receive(turn.context, from, part),
            None => supply.missed[from] = supply.missed[from].max(count),
        }
        self.stir(turn, series, index);
        self.start_urgent_blocks(turn, series);
    }

    fn start_urgent_blocks(&mut self, turn: Turn, series: Series) {
        let depth = self.pace(turn.context).depth;
        let urgent = self.supply(series).urgent(turn.context);
        while self.supply(series).in_the_making.end < urgent
            && self.supply(series).has_room(depth)
            && self.has_memory(turn.context)
        {
            self.start_next_block(turn, series);
        }
        let supply = self.supply(series);
        if supply.in_the_making.end < supply.joined {
            turn.signals.unstarted.notify_one();
        }
    }

    /// Starts wanted blocks, and then postponed work, as far as the pace allows. Returns when to go
    /// on, if there is more.
    fn start_wanted_blocks(&mut self, turn: Turn) -> Option<Instant> {
        let is_due = self.link_free_at <= turn.context.host.now();
        let mut batch_link_time = Duration::ZERO;
        loop {
            let to_fill = if self.has_memory(turn.context) {
                self.next_to_fill(turn.context)
            } else {
                None
            };
            if to_fill.is_none() && (self.evaluating || self.postponed.is_empty()) {
                return None;
            }
            if !is_due || batch_link_time >= BATCH_LINK_TIME {
                return Some(self.link_free_at);
            }
            if let Some(series) = to_fill {
                batch_link_time += link_time(turn.context, series);
                self.start_next_block(turn, series);
            } else if let Some((series, index)) = self.postponed.pop_first() {
                batch_link_time += link_time(turn.context, series);
                self.book_link(turn.context, series, SPARE_LINK_PARTS);
                self.stirred.insert((Urgency::AheadOfNeed, index, series));
                self.set_to_work(turn);
            }
        }
    }

    fn next_to_fill(&self, context: &Context) -> Option<Series> {
        let wanted = self.emptiest(context, |supply| supply.wanted);
        // While the streams run, the link is for this window alone.
        if wanted.is_some() || self.evaluating {
            return wanted;
        }
        self.emptiest(context, |supply| supply.spare.max(supply.joined))
    }

    /// The series that has started the least part of its blocks below `end`, so that all fill
    /// together.
    fn emptiest(&self, context: &Context, end: impl Fn(&Supply) -> u32) -> Option<Series> {
        let depth = self.pace(context).depth;
        let with_room = self
            .supplies
            .iter()
            .filter(|(_, supply)| supply.has_room(depth));
        let parts = with_room
            .filter_map(|(&series, supply)| Some((supply.part_started(end(supply))?, series)));
        parts.min().map(|(_, series)| series)
    }

    /// Counts one block's products against the pace.
    fn book_link(&mut self, context: &Context, series: Series, link_parts: u32) {
        self.link_free_at =
            self.link_free_at.max(context.host.now()) + link_time(context, series) * link_parts;
    }

    fn start_next_block(&mut self, turn: Turn, series: Series) {
        let context = turn.context;
        let supply = self.supply(series);
        let is_spare = (supply.expected()..supply.spare).contains(&supply.in_the_making.end);
        let link_parts = if is_spare {
            SPARE_LINK_PARTS
        } else {
            self.pace(context).link_parts
        };
        self.book_link(context, series, link_parts);
        self.made_products += context.shape.of_template(series.template).block_ands();

        let supply = self.supplies.entry(series).or_default();
        let index = supply.in_the_making.end;
        supply.in_the_making.end += 1;
        turn.signals.busy.notify_one();
        if let Some(peer) = supply.early.remove(&index) {
            self.early_blocks[peer] -= 1;
        }
        let block = supply
            .blocks
            .entry(index)
            .or_insert_with(|| TripleBlock::new(series, index));
        if self.fast_path.given_up {
            block.start_proving(context);
        }
        self.stir(turn, series, index);
    }

    /// Follows up on a change to a block, if we have started it.
    fn stir(&mut self, turn: Turn, series: Series, index: u32) {
        let supply = self.supply(series);
        if index >= supply.in_the_making.end {
            return;
        }
        if supply.retire(turn.context, index) {
            if let Some(peer) = supply.revived.remove(&index) {
                self.revived_blocks[peer] -= 1;
            }
            return;
        }
        supply.ask_for_missed(turn.context, index);
        let Some(block) = supply.blocks.get(&index) else {
            return;
        };
        if block.awaits_stragglers(turn.context) {
            turn.signals.stragglers.notify_one();
        }
        let urgency = Urgency::of(supply, index);
        let Some(job) = block.next_job(turn.context) else {
            return;
        };
        let sends_products = matches!(job, Job::Multiply | Job::Prove);
        if sends_products && block.finished && index >= supply.expected() {
            let is_released = self.stirred.contains(&(urgency, index, series));
            if !is_released && self.postponed.insert((series, index)) {
                turn.signals.unstarted.notify_one();
            }
        } else if self.stirred.insert((urgency, index, series)) {
            self.set_to_work(turn);
        }
    }

    /// Wakes one more task, if the jobs that wait call for it.
    fn set_to_work(&mut self, turn: Turn) {
        let is_called_for =
            self.evaluating || self.stirred.len() > JOBS_FOR_A_THREAD * self.working_tasks;
        if is_called_for && self.working_tasks < task_count(turn.context) {
            self.working_tasks += 1;
            turn.signals.work.add_permits(1);
        }
    }

    fn take_job(&mut self, turn: Turn) -> Option<(Series, u32, Job, Sent)> {
        while let Some((_, index, series)) = self.stirred.pop_first() {
            let Some(block) = self.supply(series).blocks.get_mut(&index) else {
                continue;
            };
            let Some((job, sent)) = block.take_job(turn.context) else {
                // Its work may have lapsed since, and then an old block must not stay revived.
                self.stir(turn, series, index);
                continue;
            };
            if !self.stirred.is_empty() {
                self.set_to_work(turn);
            }
            return Some((series, index, job, sent));
        }
        self.working_tasks -= 1;
        None
    }

    fn finish_job(&mut self, turn: Turn, series: Series, index: u32, done: Done, sent: Sent) {
        let Some(block) = self.supply(series).blocks.get_mut(&index) else {
            return;
        };
        match block.finish_job(turn.context, done, sent) {
            Some(Event::AllAgreed(corrections)) => {
                self.fast_path.passes += 1;
                if self.fast_path.passes >= self.fast_path.passes_needed {
                    self.fast_path.given_up = false;
                }
                self.shelve(turn, series, index, corrections);
            }
            Some(Event::AllDisagreed) => self.give_up_fast_path(turn),
            Some(Event::Proved(corrections)) => {
                self.give_up_fast_path(turn);
                self.shelve(turn, series, index, corrections);
            }
            None => {}
        }
        self.stir(turn, series, index);
    }

    fn shelve(&mut self, turn: Turn, series: Series, index: u32, corrections: Corrections) {
        let supply = self.supply(series);
        supply.shelve(index, corrections);
        if supply.in_the_making.end < supply.wanted.max(supply.spare) {
            turn.signals.unstarted.notify_one();
        }
        turn.signals.finished[usize::from(series.stream)].notify_one();
        for old in supply.age() {
            self.stir(turn, series, old);
        }
        self.start_urgent_blocks(turn, series);
    }

    fn give_up_fast_path(&mut self, turn: Turn) {
        self.fast_path.passes = 0;
        if self.fast_path.given_up {
            return;
        }
        self.fast_path.given_up = true;
        tracing::info!(path = "joint-proofs", shard = %turn.context.shard, "triples now need proofs");
        self.fast_path.passes_needed = self.fast_path.passes_needed.saturating_mul(2);
        self.for_unfinished(turn, |block| block.start_proving(turn.context));
    }

    fn for_unfinished(&mut self, turn: Turn, mut change: impl FnMut(&mut TripleBlock)) {
        for series in self.all_series() {
            for index in self.supply(series).in_the_making.clone() {
                if let Some(block) = self.supply(series).blocks.get_mut(&index)
                    && !block.finished
                {
                    change(block);
                }
                self.stir(turn, series, index);
            }
        }
    }

    pub fn retry(&mut self, turn: Turn) {
        self.for_unfinished(turn, |block| block.retry(turn.context));

        let mut queue = Vec::new();
        for (&series, supply) in &self.supplies {
            for (&index, block) in supply.blocks.range(supply.in_the_making.clone()) {
                if !block.finished && block.queued_ticks > 0 {
                    queue.push((
                        Urgency::of(supply, index),
                        Reverse(block.queued_ticks),
                        index,
                        series,
                    ));
                }
            }
        }
        queue.sort_unstable();
        for (_, _, index, series) in queue.into_iter().take(LONG_OVERDUE_BLOCKS_A_TICK) {
            if let Some(block) = self.supply(series).blocks.get_mut(&index) {
                block.ask_everyone(turn.context);
            }
            self.stir(turn, series, index);
        }
    }

    /// Returns whether any block still waits for stragglers.
    fn spend_timeout(&mut self, turn: Turn) -> bool {
        let mut longest = 0;
        self.for_unfinished(turn, |block| {
            if block.awaits_stragglers(turn.context) {
                block.timeout_spent += 1;
                longest = longest.max(block.timeout_spent);
            }
        });
        if longest >= self.pace(turn.context).timeout {
            self.give_up_fast_path(turn);
        }
        longest > 0
    }
}

impl Shared {
    pub(crate) fn with_pool<T>(&self, change: impl FnOnce(&mut TriplePool, Turn) -> T) -> T {
        change(
            &mut self.pool.lock(),
            Turn {
                context: &self.context,
                signals: &self.signals,
            },
        )
    }

    /// Waits for a block that its stream has said it needs.
    pub(crate) async fn take_corrections(&self, series: Series, index: u32) -> Arc<Corrections> {
        let take = |pool: &mut TriplePool, _: Turn| pool.supply(series).take(index);
        if let Some(corrections) = self.with_pool(take) {
            return corrections;
        }
        self.with_pool(|pool, turn| {
            let supply = pool.supply(series);
            if supply.lead == 0 {
                tracing::info!(path = "joint-pool-dry", shard = %self.context.shard, ?series, index);
            }
            // Where the pool has an estimate to follow, guessing further would only take up the
            // link.
            let most_lead = if index < supply.wanted { 1 } else { DURING_EVALUATION.depth };
            supply.lead = (2 * supply.lead).clamp(1, most_lead);
            pool.need(turn, series, index + 1);
        });
        loop {
            if let Some(corrections) = self.with_pool(take) {
                return corrections;
            }
            self.signals.finished[usize::from(series.stream)]
                .notified()
                .await;
        }
    }
}

/// Runs the pool's jobs, one at a time.
pub(crate) async fn work(shared: Arc<Shared>) {
    while let Ok(permit) = shared.signals.work.acquire().await {
        permit.forget();
        while let Some((series, index, job, mut sent)) = shared.with_pool(TriplePool::take_job) {
            let done = job.run(&shared.context, series, index, &mut sent);
            shared.with_pool(|pool, turn| pool.finish_job(turn, series, index, done, sent));
            shared.context.host.yield_now().await;
        }
    }
}

/// Starts the blocks that are wanted ahead of need.
pub(crate) async fn pace(shared: Arc<Shared>) {
    loop {
        match shared.with_pool(TriplePool::start_wanted_blocks) {
            Some(time) => shared.context.host.sleep_until(time).await,
            None => shared.signals.unstarted.notified().await,
        }
    }
}

/// Counts ticks and not time, so that our own pauses are not held against a peer.
pub(crate) async fn time_out_stragglers(shared: Arc<Shared>) {
    loop {
        shared.context.host.sleep(TIMEOUT_TICK).await;
        if !shared.with_pool(TriplePool::spend_timeout) {
            shared.signals.stragglers.notified().await;
        }
    }
}
