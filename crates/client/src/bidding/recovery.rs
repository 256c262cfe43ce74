//! Taking back the party's own sheets before it signs more: rule V4 of `docs/protocol/inputs.md`.
//!
//! No process can know that its disk is current, so before it first chooses a version in a window it
//! takes back the sheets that the operators hold under its own signature. Every saved sheet is with one
//! of any quorum. So it can show them, and knows of versions that a caller gave. It does so again after
//! another process has reserved.

use super::{
    context::{Context, Identity, Job, JobId, Work},
    ranges::Ranges,
};
use crate::sheet::SheetWithValues;
use bulkhead_primitives::{Instant, Window};
use bulkhead_protocol::{sheet::SheetId, timing, versions};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default, Clone)]
pub(super) struct Recovery {
    /// The windows that have been read, each with the floor that our range had by then.
    recovered: BTreeMap<Window, u64>,
    /// The floor of our first range in each intake shard.
    first_floors: BTreeMap<u16, u64>,
    /// No sheet of this round or a later one had been saved when this process started.
    first_new_round: Option<u64>,
    readings: BTreeMap<JobId, Reading>,
    /// The last reading that was begun in each window for signing. It goes on whether or not a call waits
    /// for it, since the answers would come down the line all the same.
    shared: BTreeMap<Window, JobId>,
}

#[derive(Clone)]
struct Reading {
    window: Window,
    /// That of our latest range, when it began.
    floor: u64,
    /// No bid waits for it beyond this.
    due: Instant,
    job: Job,
}

/// A call's part in a reading.
#[derive(Clone, Copy)]
pub(super) struct Awaited {
    pub reading: JobId,
    pub due: Instant,
    /// The reading began before the call, and so may be older than another process's range.
    pub is_joined: bool,
}

impl Recovery {
    pub fn note_first_new_round(&mut self, round: u64) {
        self.first_new_round = Some(round);
    }

    /// Whether no other process is known to have been able to sign since we last asked.
    pub fn has_all_sheets(&mut self, window: Window, ranges: &mut Ranges, me: &Identity) -> bool {
        let shard = me.shard(window).index;
        if ranges.floor(window.round) > 0 {
            self.first_floors
                .entry(shard)
                .or_insert(ranges.floor(window.round));
        }
        let mut floor = self.recovered.get(&window).copied();
        // A round that opened after this process started has no sheet of an earlier one.
        if self
            .first_new_round
            .is_some_and(|first| window.round >= first)
        {
            floor = floor.or(self.first_floors.get(&shard).copied());
        }
        floor.is_some_and(|floor| !ranges.is_outbid(window, floor, me))
    }

    /// Whether a quorum has shown the party's sheets since we have had our present range. Whatever other processes
    /// sign after that, they either outrank us or are told that we may outrank them.
    pub fn has_read_under_range(&self, window: Window, ranges: &Ranges) -> bool {
        self.recovered.get(&window) >= Some(&ranges.floor(window.round))
    }

    /// Joins the window's reading, unless there is none or we have reserved since it began. On a slow
    /// line, a reading for each call would leave no room for the bids.
    pub fn share_reading(
        &mut self,
        window: Window,
        known: impl FnOnce() -> BTreeSet<SheetId>,
        ranges: &Ranges,
        context: &mut Context,
    ) -> Awaited {
        if let Some(id) = self.shared.get(&window)
            && let Some(reading) = self.readings.get(id)
            && reading.floor == ranges.latest_floor(context.me.shard(window).index)
        {
            return Awaited {
                reading: *id,
                due: reading.due,
                is_joined: true,
            };
        }
        let awaited = self.begin_reading(window, known(), ranges, context);
        self.shared.insert(window, awaited.reading);
        awaited
    }

    pub fn begin_reading(
        &mut self,
        window: Window,
        known: BTreeSet<SheetId>,
        ranges: &Ranges,
        context: &mut Context,
    ) -> Awaited {
        let reading = Reading {
            window,
            floor: ranges.latest_floor(context.me.shard(window).index),
            due: context.now + context.timeout(timing::HEDGE),
            job: context.job(Work::Read(context.me.shard(window), known)),
        };
        let awaited = Awaited {
            reading: reading.job.id,
            due: reading.due,
            is_joined: false,
        };
        self.readings.insert(reading.job.id, reading);
        awaited
    }

    pub fn is_under_way(&self, reading: JobId) -> bool {
        self.readings.contains_key(&reading)
    }

    /// Gives its window, if it is one of these readings.
    pub fn end_reading(&mut self, reading: JobId) -> Option<Window> {
        let Reading { window, floor, .. } = self.readings.remove(&reading)?;
        // A reading that began later may have ended before this one.
        let recovered = self.recovered.entry(window).or_default();
        *recovered = floor.max(*recovered);
        Some(window)
    }

    /// Drops the readings that are neither awaited nor shared.
    pub fn retain(&mut self, is_awaited: impl Fn(JobId) -> bool) {
        let shared = &self.shared;
        self.readings
            .retain(|id, reading| shared.get(&reading.window) == Some(id) || is_awaited(*id));
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.readings.values().map(|reading| &reading.job)
    }

    pub fn forget_before(&mut self, window: Window) {
        self.recovered = self.recovered.split_off(&window);
        self.shared = self.shared.split_off(&window);
    }
}

/// The highest floor of a range of ours that some version in these sheets lies beyond.
pub(super) fn passed_floor(sheets: &[Arc<SheetWithValues>], ranges: &Ranges) -> Option<u64> {
    let mut passed = None;
    for sheet in sheets {
        let floor = ranges.floor(sheet.window().round);
        for (_, version) in sheet.versions() {
            if version.saturating_sub(floor) > versions::RANGE {
                passed = passed.max(Some(floor));
            }
        }
    }
    passed
}
