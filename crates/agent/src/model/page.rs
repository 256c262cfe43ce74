//! The ids of events, which follow from where in the exchange's record they come from.
//!
//! A round has a *page* for its listing, which ends loads, and one for each stage. An event's id is its page's number
//! and its place there. No folder counts anything, so a reader's last id means the same to every folder of its party.
//!
//! What tells of a stage's loss has a page of its own, so no id names two events. The events of the rule's other
//! versions of format 12 come before round 0, each market's on one page, where their ids follow from its record too.
//!
//! The end of each page is for *repeats*: events that a folder has learnt of when a reader may have been past them.

use serde::{Deserialize, Serialize};
use std::ops::Range;

const PAGE_IDS: u64 = 1 << 20;
/// From here on, a page's ids tell of the loss of the next stage.
const FIRST_OF_LOSS: u64 = PAGE_IDS / 2;
const REPEAT_IDS: u64 = PAGE_IDS / 8;
/// A rule has 255 stages at most.
const ROUND_IDS: u64 = 256 * PAGE_IDS;
/// Round 0 begins here. Ids stay below 2^53, which JavaScript needs, for 32 million rounds, and have the 15 digits
/// that a spreadsheet keeps for 2.6 million.
const FIRST_OF_RECORD: u64 = 1 << 48;
/// Those of each [imported](Page::imported) page. Earlier releases gave out ids below the first such page.
const IMPORTED_IDS: u64 = 1 << 42;
/// An imported page has places for a listing and seven stages in each round, and for half a million rounds.
const IMPORTED_ROUND_IDS: u64 = 8 * PAGE_IDS;

/// It is the id just before its first event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Page(u64);

/// Where a page's events come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// They have no place in this market's record.
    Import,
    Listing {
        round: u64,
    },
    Stage {
        round: u64,
        stage: u8,
    },
    /// The folder could not have that stage.
    Loss {
        round: u64,
        stage: u8,
    },
}

impl Page {
    /// All that an earlier release has told, under the ids that it gave. It is in no feed.
    pub const EARLIER: Self = Self(0);

    /// Those before round 0, beginning with the one that a deployment's events take unless another's have it.
    pub fn imported(deployment: u64) -> impl Iterator<Item = Self> {
        let count = FIRST_OF_RECORD / IMPORTED_IDS - 1;
        (0..count).map(move |it| Self((1 + (deployment + it) % count) * IMPORTED_IDS))
    }

    /// Where an imported page has the event that has this id in its own market. Beyond the places, ids are only counted.
    pub fn place_of_imported(self, own_id: u64) -> u64 {
        let last_round = IMPORTED_IDS / IMPORTED_ROUND_IDS - 3;
        let in_round = (own_id % ROUND_IDS).min(IMPORTED_ROUND_IDS - PAGE_IDS / 2);
        self.0 + round_at(own_id).min(last_round) * IMPORTED_ROUND_IDS + in_round
    }

    pub fn listing(round: u64) -> Self {
        Self(FIRST_OF_RECORD.saturating_add(round.saturating_mul(ROUND_IDS)))
    }

    pub fn stage(round: u64, stage: u8) -> Self {
        let offset = (u64::from(stage) + 1) * PAGE_IDS;
        Self(Self::listing(round).0.saturating_add(offset))
    }

    /// Just before the stage's own.
    pub fn loss(round: u64, stage: u8) -> Self {
        Self(Self::stage(round, stage).0 - FIRST_OF_LOSS)
    }

    /// How many events fit on it, beside repeats.
    pub fn room(self) -> u64 {
        self.repeats().start - self.0 - 1
    }

    /// The ids of the repeats that follow its own events.
    pub fn repeats(self) -> Range<u64> {
        let end = match self.source() {
            Source::Import => self.0 + IMPORTED_IDS,
            _ => self.0 + FIRST_OF_LOSS,
        };
        end - REPEAT_IDS..end
    }

    /// The page that an event with this id is on, or would be. For one that tells of a loss, it is the page before.
    pub fn of(id: u64) -> Self {
        match source_of(id) {
            Source::Import => Self(id - id % IMPORTED_IDS),
            _ => Self(id - id % PAGE_IDS),
        }
    }

    /// As a reader's position, it stands before the page's events and after all earlier ones.
    pub fn start(self) -> u64 {
        self.0
    }

    pub fn source(self) -> Source {
        if self.0 < FIRST_OF_RECORD {
            return Source::Import;
        }
        let round = round_at(self.0);
        let place = (self.0 % ROUND_IDS / PAGE_IDS) as u8;
        if self.0 % PAGE_IDS >= FIRST_OF_LOSS {
            return Source::Loss {
                round,
                stage: place,
            };
        }
        match place.checked_sub(1) {
            Some(stage) => Source::Stage { round, stage },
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

/// The position of a reader that has the record's events up to the end of these ids, and none of the next stage.
pub fn position_after(ids: &Range<u64>) -> u64 {
    match Page(ids.end).source() {
        Source::Stage { .. } => ids.end - FIRST_OF_LOSS,
        _ => ids.end,
    }
}

/// Whether a reader can have this position from this release. An earlier one's would skip events, or repeat them.
pub fn is_position(id: u64) -> bool {
    id == 0 || id >= IMPORTED_IDS
}

/// The round that a position is in. What is imported comes before round 0.
pub fn round_at(id: u64) -> u64 {
    id.saturating_sub(FIRST_OF_RECORD) / ROUND_IDS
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
