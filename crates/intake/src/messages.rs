//! What counterparts send each other, and what goes into the journal.

use crate::{Heartbeat, LastWord, RollCall, evidence::SharedSighting};
use bulkhead_primitives::{OperatorId, Party, Roster, Signed, Time, codec};
use bulkhead_protocol::{
    appeal::{Answer, Appeal},
    facts_appeal::{Facts, FactsAppeal},
    incarnation::Incarnation,
    seal::{AvailabilityAck, Seal},
    sheet::{CheckedSheet, Sheet, Stamp},
    sighting::{GroupSighting, SheetSighting, SightedSheet},
};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, time::Duration};

/// An operator starts a new book in each incarnation, so an old disk cannot make a book fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BookName {
    pub author: OperatorId,
    pub incarnation: Incarnation,
}

/// Only sightings, seals, acks, answers to appeals and reports of an outage are signed. The rest is believed as far as its sender
/// is, or is checked against a seal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum IntakeMessage {
    /// Part of a book that is `sheets` long so far.
    Page {
        book: BookName,
        start: u32,
        ids: Vec<Stamp>,
        sheets: u32,
    },
    WantPage {
        book: BookName,
        start: u32,
    },
    Sheets(Vec<SightedSheet>),
    WantSheets(Vec<Stamp>),
    /// "I have closed. Tell everyone once you hold my book."
    Sealed(Signed<Seal>),
    Ack(Signed<AvailabilityAck>),
    /// "I have restarted, and this is my new incarnation."
    WantReport {
        incarnation: Incarnation,
        /// The asker's own count of ticks, which the answer repeats.
        tick: u64,
    },
    Report(BookReport),
    Heartbeat(Heartbeat),
    /// "These sheets came in time."
    Sighting(GroupSighting),
    WantSightings(Vec<Stamp>),
    /// "Do you still take bids?"
    WantOpen(RollCall),
    /// "I do."
    Open(RollCall),
    /// The worker answers this itself, since its grants are for every window.
    WantGrant(Box<Appeal>),
    Answer(Party, Box<Answer>),
    /// The worker answers this too, since it has the seeds.
    WantFacts(FactsAppeal),
    Facts(Box<Signed<Facts>>),
    LastWord(LastWord),
    /// To `WantSightings`, after the sender's last word: "I have not sighted these."
    Denial {
        moves: u64,
        stamps: Vec<Stamp>,
    },
    /// Like `Sheets`, for those whose stamps are their ids.
    SheetsById(Vec<SightedSheet>),
}

/// A peer's messages of one lane never wait behind those of another. All may be reordered in any case.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Heartbeats, seals and acks. Were they slow, a busy worker would pass for a dead one.
    Close,
    /// An appeal that stays open moves the close too.
    Appeals,
    /// All whose amount grows with the number of sheets, and all that is in no hurry.
    Sheets,
}

impl IntakeMessage {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Heartbeat(_) | Self::Sealed(_) | Self::Ack(_) => Lane::Close,
            Self::WantGrant(_) | Self::Answer(..) | Self::WantFacts(_) | Self::Facts(_) => {
                Lane::Appeals
            }
            Self::Page { .. }
            | Self::WantPage { .. }
            | Self::Sheets(_)
            | Self::WantSheets(_)
            | Self::WantReport { .. }
            | Self::Report(_)
            | Self::Sighting(_)
            | Self::WantSightings(_)
            | Self::WantOpen(_)
            | Self::Open(_)
            | Self::SheetsById(_)
            | Self::Denial { .. }
            // It would be of no use ahead of its sightings.
            | Self::LastWord(_) => Lane::Sheets,
        }
    }
}

/// "Any receipt that I have given without showing your new incarnation is for a sheet in this much
/// of my book."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookReport {
    pub your_incarnation: Incarnation,
    /// When, by the asker's ticks, it put the question that this answers.
    pub asked_tick: u64,
    pub my_incarnation: Incarnation,
    pub my_sheets: u32,
    /// The sender lost its own disk and has not caught up, so its book may lack anything.
    pub rebuilding: bool,
    /// The sender has restarted and not caught up, so its disk may be an old copy that it takes for
    /// whole.
    pub recovering: bool,
    /// How long the sender last saw the asker's previous book to be.
    pub your_sheets: u32,
    /// The sender takes no more bids.
    pub closed: bool,
}

impl BookReport {
    /// Whether the book may lack a sheet that its author has given a receipt for.
    pub(crate) fn is_behind(&self) -> bool {
        self.rebuilding || self.recovering
    }
}

/// A sheet's index is its position among the journal's sheets. Each item of the journal has some of
/// these, one after another.
#[derive(Serialize, Deserialize)]
pub enum Record<'a> {
    /// One that was taken before format 13. It is verified, and its stamp is its id.
    Sheet(Cow<'a, Sheet>),
    /// More of this operator's own book.
    Book(Vec<u32>),
    /// Replaces the copy of a book from `start` on.
    Copy {
        book: BookName,
        start: u32,
        indexes: Vec<u32>,
    },
    /// This operator has stopped taking bids, until the ledger counts more moves than this.
    Closed {
        moves: u64,
        /// Then no move opens it again.
        is_by_hand: bool,
    },
    /// The evidence that a sheet was made in time, as a peer has handed it over.
    Sightings {
        index: u32,
        sightings: Vec<SheetSighting>,
    },
    /// A part of that evidence for each of some sheets.
    SharedSighting(Cow<'a, SharedSighting>),
    /// Its signature may be false.
    StampedSheet(Cow<'a, Sheet>),
    /// The shard has yet to have so much of its rush before this close.
    Rush { close: Time, left: Duration },
}

/// The items of a journal whose book is these sheets, which are named by their ids.
pub fn journal_of_book(book: Vec<SightedSheet>) -> impl Iterator<Item = bytes::Bytes> {
    (0..)
        .zip(book)
        .map(|(index, SightedSheet { sheet, sightings })| {
            codec::encode(&(
                Record::Sheet(Cow::Owned(sheet)),
                Record::Sightings { index, sightings },
                Record::Book(vec![index]),
            ))
        })
}

impl Record<'_> {
    /// The sheet, if it is one, and its stamp.
    pub fn into_sheet(self, roster: &Roster) -> Option<(CheckedSheet, Stamp)> {
        let (sheet, name): (_, fn(&CheckedSheet) -> Stamp) = match self {
            Self::Sheet(sheet) => (sheet, CheckedSheet::id),
            Self::StampedSheet(sheet) => (sheet, CheckedSheet::stamp),
            _ => return None,
        };
        let genesis = roster.genesis_of(sheet.header.shard.window);
        let sheet = CheckedSheet::from_own_disk(sheet.into_owned(), genesis);
        let stamp = name(&sheet);
        Some((sheet, stamp))
    }

    /// Gives `take` each record of one item, and its bytes. `None` if that does, or if the item is
    /// malformed.
    pub fn unpack(
        mut item: &[u8],
        mut take: impl FnMut(Record<'static>, &[u8]) -> Option<()>,
    ) -> Option<()> {
        loop {
            let (record, rest) = codec::decode_start(item).ok()?;
            take(record, &item[..item.len() - rest.len()])?;
            if rest.is_empty() {
                return Some(());
            }
            item = rest;
        }
    }
}
