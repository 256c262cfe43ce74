//! The ids of events, which follow from where in the exchange's record they come from.
//!
//! A round has a *page* for its listing, which ends loads, and one for each stage. An event's id is its page's number
//! and its place there. No folder counts anything, so a reader's last id means the same to every folder of its party.
//!
//! Only what a folder copies from another market, or finds after it has told of its loss, cannot have that place. It
//! goes [late](Page::late_after) on the last page that has been read.

use serde::{Deserialize, Serialize};
use std::ops::Range;

const PAGE_IDS: u64 = 1 << 20;
/// From here on, a page's ids are for late events.
const FIRST_LATE: u64 = PAGE_IDS / 2;
/// A rule has 255 stages at most. Ids stay below 2^53, which JavaScript needs, for 33 million rounds.
const ROUND_IDS: u64 = 256 * PAGE_IDS;
/// The ids from here to round 0 are for [`Page::imported`]. Earlier releases gave out the ones below.
const FIRST_IMPORTED: u64 = ROUND_IDS / 2;

/// It is the id just before its first event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Page(u64);

/// Where a page's events come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// A folder of an earlier release had them, and they have no place in this market's record.
    Import,
    /// Another market's, or those of a lost stage that has turned up.
    Late,
    Listing {
        round: u64,
    },
    Stage {
        round: u64,
        stage: u8,
    },
}

impl Page {
    /// `None` beyond the last of those that come before round 0.
    pub fn imported(number: u64) -> Option<Self> {
        Some(Self(FIRST_IMPORTED + number * PAGE_IDS)).filter(|it| it.0 < ROUND_IDS)
    }

    pub fn listing(round: u64) -> Self {
        Self(round.saturating_add(1).saturating_mul(ROUND_IDS))
    }

    pub fn stage(round: u64, stage: u8) -> Self {
        let offset = (u64::from(stage) + 1) * PAGE_IDS;
        Self(Self::listing(round).0.saturating_add(offset))
    }

    /// For events that come after this position, and before the next page of the record.
    pub fn late_after(position: u64) -> Self {
        Self(position.max(Self::of(position).0 + FIRST_LATE))
    }

    /// How many events fit on it.
    pub fn room(self) -> usize {
        let end = match self.source() {
            Source::Import | Source::Late => PAGE_IDS,
            Source::Listing { .. } | Source::Stage { .. } => FIRST_LATE,
        };
        (end - 1 - self.0 % PAGE_IDS) as usize
    }

    /// The page of the record that an event with this id is on, or would be.
    pub fn of(id: u64) -> Self {
        Self(id - id % PAGE_IDS)
    }

    /// As a reader's position, it stands before the page's events and after all earlier ones.
    pub fn start(self) -> u64 {
        self.0
    }

    pub fn source(self) -> Source {
        let Some(round) = (self.0 / ROUND_IDS).checked_sub(1) else {
            return Source::Import;
        };
        if self.0 % PAGE_IDS >= FIRST_LATE {
            return Source::Late;
        }
        match (self.0 % ROUND_IDS / PAGE_IDS).checked_sub(1) {
            Some(stage) => Source::Stage {
                round,
                stage: stage as u8,
            },
            None => Source::Listing { round },
        }
    }
}

/// Where the event with this id comes from.
pub fn source_of(id: u64) -> Source {
    Page(id).source()
}

/// No page that begins after this one has an event below this id.
pub fn last_page_before(id: u64) -> Option<Page> {
    id.checked_sub(2).map(Page)
}

/// The position of a reader that has the record's events up to the end of these ids, and may lack late ones.
pub fn position_after(ids: &Range<u64>) -> u64 {
    match Page(ids.end).source() {
        Source::Stage { .. } => ids.end - FIRST_LATE,
        _ => ids.end,
    }
}

/// Whether a reader can have this position from this release. An earlier one's would skip events, or repeat them.
pub fn is_position(id: u64) -> bool {
    id == 0 || id >= FIRST_IMPORTED
}

/// The round that a position is in. What is imported comes before round 0.
pub fn round_at(id: u64) -> u64 {
    (id / ROUND_IDS).saturating_sub(1)
}

pub fn ids_of_rounds(rounds: Range<u64>) -> Range<u64> {
    Page::listing(rounds.start).0..Page::listing(rounds.end).0
}

/// Those of a round up to the end of a stage's page, or all of the round's if that is its last.
pub fn ids_through(round: u64, stage: u8, stages: u8) -> Range<u64> {
    let end = if stage + 1 == stages {
        Page::listing(round + 1)
    } else {
        Page::stage(round, stage + 1)
    };
    Page::listing(round).0..end.0
}
