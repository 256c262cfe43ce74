//! Taking over the journals of this operator's earlier incarnations, which ran on other disks.
//!
//! A journal may not fit in memory, so it is read a few records at a time. Its sheets go straight
//! into our store and our own journal, where they promise nothing. What it has promised waits in an
//! [`Estate`] until every journal has been read, so a takeover that is cut short changes no book.

use crate::{BookName, Intake, Start, copies::starts_with, messages::Record};
use bulkhead_protocol::ledger::Ledger;
use bytes::Bytes;
use std::collections::BTreeMap;

/// What has been read of one earlier journal. All indexes are those of the reader's store.
#[derive(Default)]
pub struct Estate {
    /// In the order of that journal.
    sheets: Vec<u32>,
    book: Vec<u32>,
    copies: BTreeMap<BookName, Vec<u32>>,
    /// How often the close had moved when that incarnation last closed.
    closed_after_moves: Option<u64>,
    is_closed_by_hand: bool,
    is_malformed: bool,
}

impl Estate {
    fn renumber(&self, indexes: &[u32]) -> Option<Vec<u32>> {
        let ours = |index: &u32| self.sheets.get(*index as usize).copied();
        indexes.iter().map(ours).collect()
    }
}

impl Intake {
    /// Reads the next records of an earlier journal. The next commit holds what is new in them, so
    /// the driver takes that before it brings more.
    pub fn read_estate(&mut self, estate: &mut Estate, records: &[Bytes], ledger: &Ledger) {
        for item in records {
            let read = Record::unpack(item, |record, _| self.read_record(estate, record, ledger));
            estate.is_malformed |= read.is_none();
        }
        self.gather_sightings(ledger);
        // No receipts are on their way that could share a sync with these sheets.
        self.next_commit.hurry();
    }

    fn read_record(&mut self, estate: &mut Estate, record: Record, ledger: &Ledger) -> Option<()> {
        match record {
            Record::Sheet(_) | Record::StampedSheet(_) => {
                let (sheet, stamp) = record.into_sheet(ledger.roster())?;
                estate.sheets.push(self.keep(sheet, stamp));
            }
            Record::Sightings { index, sightings } => {
                self.keep_sightings(*estate.sheets.get(index as usize)?, sightings);
            }
            Record::SharedSighting(shared) => {
                let mut shared = shared.into_owned();
                for (_, index) in &mut shared.sheets {
                    *index = *estate.sheets.get(*index as usize)?;
                }
                let mut evidence = shared.sheets.iter().map(|it| self.store.evidence(it.1));
                if evidence.any(|it| it.wants(shared.signer)) {
                    self.keep_shared_sighting(shared, ledger);
                }
            }
            Record::Book(indexes) => {
                let indexes = estate.renumber(&indexes)?;
                estate.book.extend(indexes);
            }
            Record::Copy {
                book,
                start,
                indexes,
            } => {
                let indexes = estate.renumber(&indexes)?;
                let copy = estate.copies.entry(book).or_default();
                copy.truncate(start as usize);
                copy.extend(indexes);
            }
            Record::Rush { close, left } => self.outages.recall_rush(close, left),
            Record::Closed { moves, is_by_hand } => {
                estate.closed_after_moves = Some(moves);
                estate.is_closed_by_hand |= is_by_hand;
            }
        }
        Some(())
    }

    /// Takes over what the earlier incarnations have promised. The caller vouches that each journal
    /// has been read to its end, and that with our own they have it all. So we no longer know of
    /// anything that we lack, and go on as after `start`.
    pub fn inherit_estates(&mut self, estates: &[Estate], start: Start, ledger: &Ledger) {
        if !self.is_rebuilding() || estates.iter().any(|estate| estate.is_malformed) {
            return;
        }
        for estate in estates {
            // A later move of the close has opened the window again.
            let is_closed = estate.closed_after_moves >= Some(self.sealing.moves);
            self.sealing.closed |= is_closed || estate.is_closed_by_hand;
            self.sealing.is_closed_by_hand |= estate.is_closed_by_hand;
            for &index in &estate.book {
                if !self.book.members.contains(index) {
                    self.book.push(index, &self.store);
                }
            }
            self.inherit_sealed_books(estate, ledger);
        }
        self.end_rebuilding(start);
        self.advance(ledger);
    }

    /// Both steps, for journals that are in memory.
    pub fn inherit(&mut self, journals: &[Vec<Bytes>], start: Start, ledger: &Ledger) {
        if !self.is_rebuilding() {
            return;
        }
        let mut estates = Vec::new();
        for journal in journals {
            let mut estate = Estate::default();
            self.read_estate(&mut estate, journal, ledger);
            estates.push(estate);
        }
        self.inherit_estates(&estates, start, ledger);
    }

    /// We may be the last honest holder of a book that is sealed in the log.
    fn inherit_sealed_books(&mut self, estate: &Estate, ledger: &Ledger) {
        for seal in ledger.seals(self.seat.shard) {
            let book = BookName {
                author: seal.signer,
                incarnation: seal.statement.incarnation,
            };
            let target = seal.statement.book;
            let own = (book.author == self.seat.me).then_some(&estate.book);
            for list in estate.copies.get(&book).into_iter().chain(own) {
                if self.copies.get(book).is_some_and(|ours| ours.is_logged()) {
                    break;
                }
                let sealed = list.iter().take(target.sheets as usize);
                let ids: Vec<_> = sealed.map(|&index| self.store.stamp(index)).collect();
                if starts_with(&ids, target) {
                    self.copies.found(book, ids, target);
                }
            }
        }
    }
}
