//! The ranges of versions that this process has, and what it knows of other processes': rule V4 of
//! `docs/protocol/inputs.md`.
//!
//! Another process of the party may reserve a higher range at any time. A worker sends each grant on
//! all of the party's links, so this one overhears that, and reserves anew before its next bid. In
//! case it was out of reach just then, it also reserves anew for each window, and `rivals` checks
//! each sheet.

use super::{
    context::{CallId, Identity},
    spending::Drawn,
};
use crate::sheet::SheetWithValues;
use bulkhead_primitives::{OperatorId, Shard, Window};
use bulkhead_protocol::{
    draws::Draw,
    incarnation::Scope,
    sheet::SheetId,
    versions::{Mark, Reservation, Reserved, VersionRange},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

/// Each is in the intake shard that the party has in its round.
#[derive(Default, Clone)]
pub(super) struct Ranges {
    /// All our nonces begin with this, which tells our reservations from those of other processes.
    mark: Mark,
    /// The last range that we have reserved for each round.
    latest: BTreeMap<u64, VersionRange>,
    /// The highest floor of those, even if its round is forgotten.
    highest_floor: Option<u64>,
    /// The windows for which we have reserved, and have not given that up.
    windows: BTreeSet<Window>,
    /// By round, the call for which each of our ranges was reserved.
    calls: BTreeMap<u64, BTreeMap<VersionRange, CallId>>,
    /// By round, the sheets whose ranges were reserved after their requests had begun.
    fresh: BTreeMap<u64, BTreeSet<SheetId>>,
    drawn: BTreeMap<Window, Drawn>,
    /// The last grant to another process that each operator has told of, until it is checked.
    overheard: BTreeMap<OperatorId, (Scope, Reservation)>,
    /// The highest of those that the party has really signed, in each shard.
    rivals: BTreeMap<Scope, Reservation>,
}

impl Ranges {
    /// The mark must be fresh.
    pub fn new(mark: Mark) -> Self {
        Self {
            mark,
            ..Self::default()
        }
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// Our range for this intake shard's round.
    pub fn ours(&self, shard: Shard) -> VersionRange {
        VersionRange {
            floor: self.floor(shard.window.round),
            mark: self.mark,
            shard: shard.index,
        }
    }

    /// The version after which our latest range for a round begins, or 0 before we have had one.
    ///
    /// This only rises. A range also serves the rounds before its own, but no later one: a worker
    /// recovers no grants for a round that opened after its start.
    pub fn floor(&self, round: u64) -> u64 {
        let own = self.latest.get(&round);
        // Another shard's grant orders nothing in this round: a later process could get a lower range here.
        let is_of_same_shard =
            |range: &&VersionRange| own.is_none_or(|own| own.shard == range.shard);
        let ranges = self.latest.range(round..).map(|(_, range)| range);
        ranges
            .filter(is_of_same_shard)
            .map(|range| range.floor)
            .max()
            .unwrap_or_default()
    }

    /// The floor of our latest range in a shard of this index, for whichever round.
    pub fn latest_floor(&self, shard: u16) -> u64 {
        let ranges = self.latest.values().filter(|range| range.shard == shard);
        ranges.map(|range| range.floor).max().unwrap_or_default()
    }

    pub fn highest_floor(&self) -> Option<u64> {
        self.highest_floor
    }

    pub fn reserved(&self) -> &BTreeSet<Window> {
        &self.windows
    }

    /// Whether we have a range for the window, and know of no higher one.
    pub fn has_range(&mut self, window: Window, me: &Identity) -> bool {
        self.windows.contains(&window) && !self.is_outbid(window, self.floor(window.round), me)
    }

    pub fn note_reserved(
        &mut self,
        shard: Shard,
        floor: u64,
        draw: Option<Draw>,
        call: Option<CallId>,
    ) {
        let window = shard.window;
        if let Some(draw) = draw {
            self.drawn(window).add(draw);
        }
        let range = VersionRange {
            floor,
            mark: self.mark,
            shard: shard.index,
        };
        let last = self.latest.entry(window.round).or_insert(range);
        last.floor = floor.max(last.floor);
        self.highest_floor = self.highest_floor.max(Some(floor));
        self.windows.insert(window);
        let calls = self.calls.entry(window.round).or_default();
        calls.extend(call.map(|call| (range, call)));
    }

    /// For a sheet whose request began before this call.
    pub fn note_signed(&mut self, sheet: &SheetWithValues, first_call: CallId) {
        let call = sheet
            .origin
            .range()
            .and_then(|range| self.calls.values().find_map(|calls| calls.get(&range)));
        if call >= Some(&first_call) {
            let fresh = self.fresh.entry(sheet.window().round).or_default();
            fresh.insert(sheet.id);
        }
    }

    /// Whether the sheet's range was reserved after its request had begun. So was every higher one, and whatever is
    /// signed under that may count as a later amendment.
    pub fn is_fresh(&self, sheet: &SheetWithValues) -> bool {
        let fresh = self.fresh.get(&sheet.window().round);
        fresh.is_some_and(|it| it.contains(&sheet.id))
    }

    /// Has the next bid reserve anew, unless a range above this floor has been reserved already.
    pub fn give_up(&mut self, floor: u64) {
        let mut windows = mem::take(&mut self.windows);
        windows.retain(|window| self.floor(window.round) > floor);
        self.windows = windows;
    }

    pub fn drawn(&mut self, window: Window) -> &mut Drawn {
        self.drawn.entry(window).or_default()
    }

    pub fn overhear(&mut self, operator: OperatorId, answer: &Reserved) {
        if let Some(granted) = &answer.granted
            && granted.mark() != self.mark
        {
            self.overheard
                .insert(operator, (answer.scope, granted.clone()));
        }
    }

    /// The highest range that another process of the party is known to have asked for.
    pub fn highest_rival(&mut self, scope: Scope, me: &Identity) -> Option<&Reservation> {
        for (scope, granted) in mem::take(&mut self.overheard).into_values() {
            let is_higher = Some(granted.floor()) > self.rivals.get(&scope).map(Reservation::floor);
            // If a forgery were believed, cheaters could send us back for a new range just before the close.
            if is_higher && granted.verify(&me.roster, scope, me.key.public()) {
                self.rivals.insert(scope, granted);
            }
        }
        self.rivals.get(&scope)
    }

    /// Whether another process is known to have asked for a range above this one.
    pub fn has_rival(&mut self, range: VersionRange, me: &Identity) -> bool {
        self.highest_rival(me.scope_of(range), me)
            .is_some_and(|rival| rival.outranks(range))
    }

    /// The same, for our range with this floor in the window's intake shard.
    pub fn is_outbid(&mut self, window: Window, floor: u64, me: &Identity) -> bool {
        self.highest_rival(me.scope(window), me)
            .is_some_and(|rival| rival.floor() > floor)
    }

    pub fn forget_before(&mut self, window: Window) {
        self.windows = self.windows.split_off(&window);
        self.drawn = self.drawn.split_off(&window);
        self.latest = self.latest.split_off(&window.round);
        self.calls = self.calls.split_off(&window.round);
        self.fresh = self.fresh.split_off(&window.round);
    }
}
