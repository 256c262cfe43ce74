//! Which rounds the agent has looked through for awards, under each version of the rule.
//!
//! Nothing else can say. The client's mark is moved by `bidder results` too, and the archive is filled by
//! whoever reads. To look through a round again does no harm, so a file that is lost or damaged is begun anew.

use crate::{files, losses::LostRound, platform};
use anyhow::Result;
use bulkhead_primitives::Window;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
};

pub struct Progress {
    file: PathBuf,
    /// By cluster, deployment and party.
    readings: Mutex<BTreeMap<String, Reading>>,
    /// As the file had them when it was opened.
    written: LatestIds,
}

/// Of the awards and of the events.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LatestIds {
    pub award: u64,
    pub event: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Reading {
    /// How many the cluster had had when these rounds were read.
    refoundings: usize,
    /// No round from this one on is read.
    end: u64,
    /// The earlier ones that are not read either, rising.
    gaps: Vec<Range<u64>>,
    /// These count as read, and are asked for once more at each start.
    #[serde(default)]
    lost: BTreeSet<LostRound>,
    /// The round and stage that were open when this folder first joined. An earlier release did not note it.
    #[serde(default)]
    joined_in: (u64, u8),
}

impl Reading {
    fn resume(&mut self, past: Range<u64>, first_void_rounds: &[u64]) {
        for &round in first_void_rounds.iter().skip(self.refoundings) {
            self.end = self.end.min(round);
        }
        self.refoundings = first_void_rounds.len();
        self.close_gaps(self.end..u64::MAX);
        self.lost.retain(|it| it.round < self.end);
        let missed = self.end.max(past.start)..past.end;
        self.end = self.end.max(past.end);
        if !missed.is_empty() {
            self.gaps.push(missed);
        }
    }

    fn note(&mut self, round: u64) {
        self.close_gaps(round..round + 1);
        self.end = self.end.max(round + 1);
    }

    fn close_gaps(&mut self, rounds: Range<u64>) {
        let around = |gap: &Range<u64>| {
            [
                gap.start..gap.end.min(rounds.start),
                gap.start.max(rounds.end)..gap.end,
            ]
        };
        self.gaps = self.gaps.iter().flat_map(around).collect();
        self.gaps.retain(|gap| !gap.is_empty());
    }
}

impl Progress {
    pub fn open(file: PathBuf) -> Self {
        let kept = files::read_checked_blocking(&file).unwrap_or_else(|_| {
            tracing::warn!(file = %file.display(), "a file is damaged, so all rounds are looked through again");
            None
        });
        let (readings, written) = kept.unwrap_or_default();
        Self {
            file,
            readings: Mutex::new(readings),
            written,
        }
    }

    /// A copy of a running agent's folder may have this file from a later moment than the others.
    pub fn discard_unless_backed_by(&self, found: LatestIds) {
        if found.award < self.written.award || found.event < self.written.event {
            for reading in self.readings.lock().values_mut() {
                *reading = Reading::default();
            }
        }
    }

    /// Says whether this is the first time. It must come before any other change.
    pub fn join(&self, version: &str, open: Window) -> bool {
        let mut all = self.readings.lock();
        if all.contains_key(version) {
            return false;
        }
        all.entry(version.into()).or_default().joined_in = (open.round, open.stage);
        true
    }

    pub fn is_before_joining(&self, version: &str, window: Window) -> bool {
        let all = self.readings.lock();
        all.get(version)
            .is_some_and(|it| (window.round, window.stage) < it.joined_in)
    }

    /// `past` has the rounds from the party's admission to where the agent takes up the results.
    /// `first_void_rounds` has one for each refounding, the oldest first.
    pub fn resume(&self, version: &str, past: Range<u64>, first_void_rounds: &[u64]) {
        self.change(version, |it| it.resume(past, first_void_rounds));
    }

    /// The round's awards and events must be on disk.
    pub fn note(&self, version: &str, round: u64) {
        self.change(version, |it| it.note(round));
    }

    pub fn note_whether_lost(&self, version: &str, window: LostRound, is_lost: bool) {
        self.change(version, |reading| {
            if is_lost {
                reading.lost.insert(window);
            } else {
                reading.lost.remove(&window);
            }
        });
    }

    /// Under all versions.
    pub fn lost(&self) -> Vec<LostRound> {
        let all = self.readings.lock();
        all.values().flat_map(|it| &it.lost).cloned().collect()
    }

    pub fn lost_rounds(&self, version: &str) -> BTreeSet<u64> {
        let all = self.readings.lock();
        let lost = all.get(version).into_iter().flat_map(|it| &it.lost);
        lost.map(|it| it.round).collect()
    }

    fn change(&self, version: &str, edit: impl FnOnce(&mut Reading)) {
        edit(self.readings.lock().entry(version.into()).or_default());
    }

    /// Two calls may overtake each other. The file then only says that less is read.
    pub async fn save(&self, latest: impl Fn() -> LatestIds) -> Result<()> {
        let readings = self.readings.lock().clone();
        files::write_checked(self.file.clone(), &(readings, latest())).await
    }

    /// The same, but it blocks.
    pub async fn save_at_start(&self, latest: impl Fn() -> LatestIds) -> Result<()> {
        let readings = self.readings.lock().clone();
        let bytes = files::to_checked(&self.file, &(readings, latest()))?;
        Ok(platform::write_at_start(self.file.clone(), bytes).await?)
    }

    pub fn gaps(&self, version: &str) -> Vec<Range<u64>> {
        let all = self.readings.lock();
        all.get(version).map_or_else(Vec::new, |it| it.gaps.clone())
    }

    pub fn has_gaps(&self) -> bool {
        self.readings.lock().values().any(|it| !it.gaps.is_empty())
    }

    /// Under how many versions or rules this folder has read.
    pub fn versions(&self) -> usize {
        self.readings.lock().len()
    }

    pub fn has_all_before(&self, version: &str, round: u64) -> bool {
        let all = self.readings.lock();
        all.get(version)
            .is_some_and(|it| it.gaps.is_empty() && it.end >= round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_that_were_passed_by_or_have_run_again_are_unread() {
        let mut reading = Reading::default();
        reading.resume(2..6, &[]);
        [3, 6, 7].into_iter().for_each(|round| reading.note(round));
        assert_eq!(reading.gaps, [2..3, 4..6]);
        reading.resume(2..9, &[7]);
        assert_eq!(reading.gaps, [2..3, 4..6, 7..9]);
        [2, 7].into_iter().for_each(|round| reading.note(round));
        reading.resume(2..9, &[7]);
        assert_eq!(reading.gaps, [4..6, 8..9]);
    }
}
