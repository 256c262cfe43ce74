//! A sheet's way from its signing to its first sending: rule R1 of `docs/protocol/inputs.md`.
//!
//! It is synced first. If it left before it was durable, a crash could make us sign another under the same
//! version, which is equivocation.
//!
//! Operators that are overloaded say how many sheets we may have on their way. The others are *held* here,
//! where they cost the operators nothing, and go in their turn. A sheet that is still held when its window is
//! agreed is late. We can tell that by ourselves only if no other process can have sent it, and a journal
//! may have been copied. So a sheet is journaled when its turn comes, unless somebody asks for that sooner.

use super::{
    context::{Context, Durable, Effect},
    records::{JournalRecord, Rivalry},
};
use crate::sheet::SheetWithValues;
use bulkhead_primitives::{Instant, OperatorId, Window};
use bulkhead_protocol::{bidder::Calendar, sheet::SheetId, timing};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

/// How many sheets each operator last allowed, and when.
type Allowances = BTreeMap<OperatorId, (u32, Instant)>;

#[derive(Default, Clone)]
pub(super) struct Outgoing {
    /// Those that have come since [`Self::take_new`].
    new: Vec<Arc<SheetWithValues>>,
    queues: BTreeMap<Window, Queue>,
    /// For the few sheets whose rivals are not to be asked for.
    rivalries: BTreeMap<SheetId, Rivalry>,
    allowances: Allowances,
    /// When to see whether the limit has risen, if any sheet is held.
    next_look: Option<Instant>,
}

#[derive(Default, Clone)]
struct Queue {
    /// These have had their turn, and too few operators have answered them.
    on_their_way: BTreeSet<SheetId>,
    held: VecDeque<Arc<SheetWithValues>>,
    /// So many of the first that are held are in the journal.
    journaled: usize,
    /// When we found that the window's close had passed, unless it has moved since.
    closed_at: Option<Instant>,
}

impl Outgoing {
    pub fn push(&mut self, sheet: Arc<SheetWithValues>, rivalry: Option<Rivalry>) {
        self.rivalries
            .extend(rivalry.map(|rivalry| (sheet.id, rivalry)));
        let queue = self.queues.entry(sheet.window()).or_default();
        queue.held.push_back(sheet.clone());
        self.new.push(sheet);
    }

    pub fn take_new(&mut self) -> Vec<Arc<SheetWithValues>> {
        mem::take(&mut self.new)
    }

    pub fn take_rivalry(&mut self, id: &SheetId) -> Option<Rivalry> {
        self.rivalries.remove(id)
    }

    /// The next sync makes every sheet so far durable.
    pub fn journal_all(&mut self, context: &mut Context) {
        for queue in self.queues.values_mut() {
            queue.journal_first(queue.held.len(), &self.rivalries, context);
        }
    }

    pub fn hear_busy(&mut self, operator: OperatorId, sheets: u32, now: Instant) {
        self.allowances.insert(operator, (sheets, now));
    }

    /// How many sheets of one window may be on their way now.
    pub fn limit(&self, context: &Context) -> usize {
        limit(&self.allowances, context.now, context)
    }

    /// For a sheet that waits in too few operators' queues to matter.
    pub fn note_answered(&mut self, id: &SheetId, window: Window) {
        if let Some(queue) = self.queues.get_mut(&window) {
            queue.on_their_way.remove(id);
        }
    }

    /// Syncs the sheets whose turn it is, and gives those that are late. `open` is the first window that is
    /// not agreed.
    pub fn advance(
        &mut self,
        open: Option<Window>,
        calendar: Option<&Calendar>,
        context: &mut Context,
    ) -> Vec<Arc<SheetWithValues>> {
        let mut released = Vec::new();
        let mut late = Vec::new();
        for (window, queue) in &mut self.queues {
            let is_agreed = Some(*window) < open;
            let close = |calendar: &Calendar| calendar.close_of(*window);
            let has_closed =
                is_agreed || calendar.is_some_and(|it| close(it) <= context.wall_clock);
            queue.closed_at = has_closed.then(|| queue.closed_at.unwrap_or(context.now));
            // After the close, silence does not show that the operators have time.
            let mut turns = queue.turns(limit(
                &self.allowances,
                queue.closed_at.unwrap_or(context.now),
                context,
            ));
            if is_agreed {
                // Only the operators can tell what became of those in the journal.
                let kept = turns.max(queue.journaled);
                late.extend(queue.held.drain(kept..));
                turns = queue.turns(limit(&self.allowances, context.now, context));
            }
            queue.journal_first(turns, &self.rivalries, context);
            queue.journaled -= turns;
            for sheet in queue.held.drain(..turns) {
                queue.on_their_way.insert(sheet.id);
                released.push(sheet);
            }
        }
        if !released.is_empty() {
            context
                .effects
                .push(Effect::Sync(Durable::Sheets(released)));
        }
        for sheet in &late {
            self.rivalries.remove(&sheet.id);
            context.append(sheet.window().round, JournalRecord::Sheet(sheet.clone()));
        }
        self.queues
            .retain(|_, queue| !queue.held.is_empty() || !queue.on_their_way.is_empty());
        let is_holding = self.queues.values().any(|queue| !queue.held.is_empty());
        let planned = self.next_look.filter(|due| *due > context.now);
        self.next_look = is_holding.then(|| planned.unwrap_or(context.now + timing::RETRY));
        late
    }

    /// Whether the sheet has had its turn, and has not been answered since.
    pub fn is_on_its_way(&self, sheet: &SheetWithValues) -> bool {
        let queue = self.queues.get(&sheet.window());
        queue.is_some_and(|queue| queue.on_their_way.contains(&sheet.id))
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.next_look
    }
}

/// How many sheets of one window may be on their way at this moment.
fn limit(allowances: &Allowances, moment: Instant, context: &Context) -> usize {
    let mut limits = Vec::new();
    for (sheets, said) in allowances.values() {
        let doublings = moment.since(*said).as_secs().min(31) as u32;
        limits.push((*sheets).max(1).saturating_mul(1 << doublings) as usize);
    }
    limits.sort_unstable();
    // The t lowest could be those of cheaters, who would then make our bids late.
    let honest = limits.get(context.me.roster.committee().one_honest() - 1);
    honest.copied().unwrap_or(usize::MAX)
}

impl Queue {
    /// How many of the held sheets may go under this limit.
    fn turns(&self, limit: usize) -> usize {
        let room = limit.saturating_sub(self.on_their_way.len());
        room.min(self.held.len())
    }

    fn journal_first(
        &mut self,
        count: usize,
        rivalries: &BTreeMap<SheetId, Rivalry>,
        context: &mut Context,
    ) {
        for sheet in self.held.range(self.journaled.min(count)..count) {
            let round = sheet.window().round;
            context.append(round, JournalRecord::Sheet(sheet.clone()));
            if let Some(rivalry) = rivalries.get(&sheet.id) {
                context.append(round, JournalRecord::Rivalry(sheet.id, *rivalry));
            }
        }
        self.journaled = self.journaled.max(count);
    }
}
