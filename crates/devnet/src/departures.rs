//! When sheets left their clients, and all that is known of those that were not saved.
//!
//! The operators can save only what has left. So a report must tell a sheet that they refused from one that its
//! player, its disk or its client held up.

use bulkhead_client::{Event, Fate};
use bulkhead_primitives::Time;
use bulkhead_protocol::sheet::SheetId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

/// A sheet that leaves its client so long before the close is promised to count.
pub const TIMELY_LEAD: Duration = Duration::from_secs(1);
/// A sheet that leaves so long after it was due can miss a close that its script had it meet.
pub const NOTABLE_DELAY: Duration = Duration::from_millis(250);

/// When each sheet was first handed to its client's links, signed and synced. Clones share everything.
#[derive(Clone, Default)]
pub struct Departures(Arc<Mutex<BTreeMap<SheetId, Time>>>);

impl Departures {
    /// For the client's observer.
    pub fn note(&self, event: &Event, now: impl FnOnce() -> Time) {
        if let Event::Sent(sheet) = event {
            self.0.lock().entry(sheet.id).or_insert_with(now);
        }
    }

    /// For a sheet that has its verdict. `None` if it never left.
    pub fn take(&self, sheet: &SheetId) -> Option<Time> {
        self.0.lock().remove(sheet)
    }
}

/// A sheet that was not saved, or rows that their client would not sign. Times are microseconds since 1970.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Unsaved {
    pub party: String,
    pub round: u64,
    pub rows: u64,
    /// By the script.
    pub due_us: Time,
    /// When the player gave the rows to the client. The client then signs and syncs them, and may first have to ask
    /// the operators for versions.
    pub given_us: Time,
    /// `None` if it never left.
    pub left_us: Option<Time>,
    /// The last close that the parties were told of.
    pub close_us: Time,
    pub reason: String,
}

/// As the history names it.
pub fn reason_of(fate: Fate) -> String {
    match fate {
        Fate::Refused(refusal) => crate::history::reason(refusal),
        other => format!("{other:?}"),
    }
}

impl Unsaved {
    pub fn left_in_time(&self) -> bool {
        (self.left_us).is_some_and(|left| self.close_us.since(left) >= TIMELY_LEAD)
    }

    pub fn was_held_up(&self) -> bool {
        (self.left_us.unwrap_or(self.given_us)).since(self.due_us) > NOTABLE_DELAY
    }
}

/// Says in one line whose fault the unsaved sheets were.
pub struct Summary<'a>(pub &'a [Unsaved]);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut by_reason = BTreeMap::<&str, usize>::new();
        for sheet in self.0 {
            let reason = sheet.left_us.map_or("never left", |_| &sheet.reason);
            *by_reason.entry(reason).or_default() += 1;
        }
        let reasons = by_reason.iter().map(|(it, count)| format!("{count} {it}"));
        let count =
            |is_counted: fn(&Unsaved) -> bool| self.0.iter().filter(|it| is_counted(it)).count();
        write!(
            f,
            "{}; {} had left {TIMELY_LEAD:?} or more before the close, and {} were held up for over {NOTABLE_DELAY:?}",
            Vec::from_iter(reasons).join(", "),
            count(Unsaved::left_in_time),
            count(Unsaved::was_held_up),
        )
    }
}
