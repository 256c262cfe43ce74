//! The ranges of versions that this process has, and what it knows of other processes': rule V4 of
//! `docs/protocol.md`.
//!
//! Another process of the party may reserve a higher range at any time. A worker sends each grant on
//! all of the party's links, so this one overhears that, and reserves anew before its next bid. In
//! case it was out of reach just then, it also reserves anew for each window, and `rivals` checks
//! each sheet.

use super::{context::Identity, spending::Drawn};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::{
    draws::Draw,
    versions::{Mark, Reservation, Reserved, VersionRange},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

/// All are in the party's intake shard.
#[derive(Default, Clone)]
pub(super) struct Ranges {
    /// All our nonces begin with this, which tells our reservations from those of other processes.
    mark: Mark,
    /// The floor of the last range that we have reserved for each round.
    floors: BTreeMap<u64, u64>,
    /// The highest of those, even if its round is forgotten.
    highest_floor: Option<u64>,
    /// The windows for which we have reserved, and have not given that up.
    windows: BTreeSet<Window>,
    drawn: BTreeMap<Window, Drawn>,
    /// The last grant to another process that each operator has told of, until it is checked.
    overheard: BTreeMap<OperatorId, Reservation>,
    /// The highest of those that the party has really signed.
    rival: Option<Reservation>,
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

    /// Our range that begins after this version.
    pub fn ours(&self, floor: u64) -> VersionRange {
        let mark = self.mark;
        VersionRange { floor, mark }
    }

    /// The version after which our latest range for a round begins, or 0 before we have had one.
    ///
    /// This only rises. A range also serves the rounds before its own, but no later one: a worker
    /// recovers no grants for a round that opened after its start.
    pub fn floor(&self, round: u64) -> u64 {
        let floors = self.floors.range(round..).map(|(_, floor)| *floor);
        floors.max().unwrap_or_default()
    }

    /// The floor of our latest range, for whichever round.
    pub fn latest_floor(&self) -> u64 {
        // The first round is served by every range.
        self.floor(0)
    }

    pub fn highest_floor(&self) -> Option<u64> {
        self.highest_floor
    }

    pub fn reserved(&self) -> &BTreeSet<Window> {
        &self.windows
    }

    /// Whether we have a range for the window, and know of no higher one.
    pub fn has_range(&mut self, window: Window, me: &Identity) -> bool {
        self.windows.contains(&window) && !self.is_outbid(self.floor(window.round), me)
    }

    pub fn note_reserved(&mut self, window: Window, floor: u64, draw: Option<Draw>) {
        if let Some(draw) = draw {
            self.drawn(window).add(draw);
        }
        let last = self.floors.entry(window.round).or_default();
        *last = floor.max(*last);
        self.highest_floor = self.highest_floor.max(Some(floor));
        self.windows.insert(window);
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
            self.overheard.insert(operator, granted.clone());
        }
    }

    /// The highest range that another process of the party is known to have asked for.
    pub fn highest_rival(&mut self, me: &Identity) -> Option<&Reservation> {
        for granted in mem::take(&mut self.overheard).into_values() {
            let is_higher = Some(granted.floor()) > self.rival.as_ref().map(Reservation::floor);
            // If a forgery were believed, cheaters could send us back for a new range just before the close.
            if is_higher && granted.verify(&me.roster, me.scope(), me.key.public()) {
                self.rival = Some(granted);
            }
        }
        self.rival.as_ref()
    }

    /// Whether another process is known to have asked for a range above this one.
    pub fn has_rival(&mut self, range: VersionRange, me: &Identity) -> bool {
        self.highest_rival(me)
            .is_some_and(|rival| rival.outranks(range))
    }

    /// The same, for our range with this floor.
    pub fn is_outbid(&mut self, floor: u64, me: &Identity) -> bool {
        self.has_rival(self.ours(floor), me)
    }

    pub fn forget_before(&mut self, window: Window) {
        self.windows = self.windows.split_off(&window);
        self.drawn = self.drawn.split_off(&window);
        self.floors = self.floors.split_off(&window.round);
    }
}
