//! What a process sends while its withdrawals wait for a sheet of last resort: rule Q12 of `docs/protocol/inputs.md`.
//!
//! Operators hold the latest *parting sheets* outside their books, and take them as they close. So each has all that
//! waits.

use super::merger::Merger;
use crate::sheet::{SheetWithValues, Subject};
use bulkhead_primitives::Instant;
use std::{collections::BTreeSet, time::Duration};

/// Operators hold only two, so one must have reached them all before the next but one is signed.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Default, Clone)]
pub(super) struct Parting {
    /// What the last one withdraws, under versions above those of all that waits.
    said: BTreeSet<Subject>,
    signed: u64,
    not_before: Instant,
}

impl Parting {
    /// The party may have bid again since the last one, which this request is to withdraw.
    pub fn note_request(&mut self, sheet: &SheetWithValues) {
        for (subject, _) in sheet.versions() {
            self.said.remove(&subject);
        }
    }

    /// The sheet to send while this one waits, and when. `None` if the last has said it all.
    pub fn next(&self, waiting: &Merger) -> Option<(Merger, Instant)> {
        let is_said = waiting.withdrawn().all(|it| self.said.contains(&it));
        (!is_said).then(|| (waiting.as_parting(self.signed), self.not_before))
    }

    pub fn note_signed(&mut self, merger: &Merger, now: Instant) {
        self.said = merger.withdrawn().collect();
        self.signed += 1;
        self.not_before = now + PAUSE;
    }
}
