//! A [`Record`] that is written and read piece by piece, since its sheets may not fit in memory
//! together.

use crate::results::Results;
use bulkhead_host::{DiskError, Host, Journal, Spool, Spooled};
use bulkhead_intake::{AgreedSet, KeptSheet};
use bulkhead_primitives::{Party, Shard, Signed, codec};
use bulkhead_protocol::{
    page,
    record::{OPENING_BYTES_MAX, PIECE_BYTES, Record, RecordSize, books_bytes_max, list_bytes_max},
    results::Publication,
    salt::ShardSalt,
    seal::{BookPrefix, Seal},
    sheet::{SHEET_BYTES_MAX, Sheet, SheetId},
};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// A journal holds what is appended in memory until it is synced.
const PIECES_A_SYNC: usize = 16;

type Opening = (Publication, Vec<Signed<Seal>>, BookPrefix);

/// The bytes of an encoded [`Record`].
pub struct EncodedRecord {
    pub shard: Shard,
    pub pieces: Vec<Spooled>,
    spool: Spool,
}

#[derive(Debug)]
pub enum Unreadable {
    Malformed,
    Disk(DiskError),
}

impl EncodedRecord {
    pub fn new(shard: Shard, spool: Spool) -> Self {
        Self {
            shard,
            pieces: Vec::new(),
            spool,
        }
    }

    pub fn push(&mut self, piece: Bytes) {
        self.pieces.push(self.spool.keep(piece));
    }

    /// This is heavy work.
    pub fn of(
        publication: &Publication,
        agreed: &AgreedSet,
        results: &Results,
        spool: Spool,
    ) -> Result<Self, DiskError> {
        let booked = agreed.sheets.iter().chain(&agreed.struck);
        let indexes = booked.map(|(index, _)| *index as usize);
        let mut numbers = vec![0u32; indexes.clone().max().map_or(0, |last| last + 1)];
        let count = indexes.clone().count() as u32;
        for (number, index) in (0..).zip(indexes) {
            let is_stamped = !agreed.named_by_id.contains(&(index as u32));
            numbers[index] = if is_stamped { count + number } else { number };
        }
        let renumber =
            |book: &Vec<u32>| book.iter().map(|&index| numbers[index as usize]).collect();
        let books: Vec<Vec<u32>> = agreed.books.iter().map(renumber).collect();

        // A struct is encoded as its fields in order, and a list as its length and then its items.
        let mut writer = Writer {
            record: Self::new(agreed.shard, spool),
            buffer: Vec::new(),
        };
        writer.write(&(publication, &agreed.seals, agreed.struck_name()));
        writer.write(&(&results.loads, books));
        for sheets in [&agreed.sheets, &agreed.struck] {
            writer.write(&sheets.len());
            for (_, sheet) in sheets {
                writer.write::<Sheet>(&*sheet.read()?);
            }
        }
        writer.write(&results.auctions.len());
        for result in &results.auctions {
            writer.write(result);
        }
        writer.write(&(&results.carry, &results.participation));
        Ok(writer.finish())
    }

    /// Gives the agreed sheets to `take` one by one, and returns the rest, with no sheets at all.
    /// All but the opening may be a cheater's, so no part may be longer than that allows. This is
    /// heavy work.
    pub fn read(&self, take: impl FnMut(Sheet)) -> Result<Record, Unreadable> {
        self.read_with_struck(take, drop)
    }

    pub fn read_with_struck(
        &self,
        mut take: impl FnMut(Sheet),
        mut take_struck: impl FnMut(Sheet),
    ) -> Result<Record, Unreadable> {
        let mut reader = self.reader();
        let (publication, seals, struck): Opening = reader.next(OPENING_BYTES_MAX)?;
        let size = publication.cleared.record.open(ShardSalt::of(&seals));
        let results_bytes = size.results_bytes_max() as usize;
        let loads = reader.next(results_bytes)?;
        let (books, sheets): (_, u64) = reader.next(books_bytes_max(&seals) as usize)?;
        if sheets > size.sheets {
            return Err(Unreadable::Malformed);
        }
        for _ in 0..sheets {
            take(reader.next(2 * SHEET_BYTES_MAX as usize)?);
        }
        // Otherwise a copy could move a sheet from the one list to the other.
        let struck_sheets: u64 = reader.next(OPENING_BYTES_MAX)?;
        if struck_sheets != u64::from(struck.sheets) || struck_sheets > size.sheets - sheets {
            return Err(Unreadable::Malformed);
        }
        for _ in 0..struck_sheets {
            take_struck(reader.next(2 * SHEET_BYTES_MAX as usize)?);
        }
        reader.fill(results_bytes.saturating_add(1))?;
        if reader.buffer.len() > results_bytes {
            return Err(Unreadable::Malformed);
        }
        let rest = reader.next(0)?;
        // Pages are cut by their distance from the end, so no number there may be padded.
        if codec::encoded_bytes(&rest) != reader.buffer.len() {
            return Err(Unreadable::Malformed);
        }
        let (results, carry, participation) = rest;
        Ok(Record {
            publication,
            seals,
            struck,
            loads,
            books,
            sheets: Vec::new(),
            struck_sheets: Vec::new(),
            results,
            carry,
            participation,
        })
    }

    /// The record's news. This need be only its first pieces, as far as that goes.
    pub(crate) fn read_news(&self) -> Result<Vec<(Party, Bytes)>, Unreadable> {
        let mut reader = self.reader();
        reader.next::<Opening>(OPENING_BYTES_MAX)?;
        reader.next(usize::MAX)
    }

    fn reader(&self) -> Reader<'_> {
        Reader {
            pieces: self.pieces.iter(),
            buffer: Vec::new(),
            start: 0,
        }
    }

    pub async fn write_to(self, host: &Host, mut journal: Journal) -> Result<(), DiskError> {
        let writing = host.spawn_heavy(async move {
            for pieces in self.pieces.chunks(PIECES_A_SYNC) {
                for piece in pieces {
                    journal.append(piece.read()?);
                }
                journal.sync().await?;
            }
            Ok(())
        });
        writing.await
    }
}

/// The size of the record that [`EncodedRecord::of`] will make of these.
pub fn size_of(agreed: &AgreedSet, results: &Results) -> RecordSize {
    let mut sheets_bytes = 0;
    for (_, sheet) in agreed.sheets.iter().chain(&agreed.struck) {
        sheets_bytes += u64::from(sheet.summary().encoded_bytes);
    }
    let rest = (
        &results.auctions,
        &results.carry,
        &results.participation,
        &results.loads,
    );
    RecordSize {
        sheets: (agreed.sheets.len() + agreed.struck.len()) as u64,
        sheets_bytes,
        results_bytes: codec::encoded_bytes(&rest) as u64,
    }
}

/// One page of a party's sheets among these, and whether it is the last.
pub fn page_of<'a>(
    own: impl Iterator<Item = &'a KeptSheet>,
    after: Option<SheetId>,
) -> Result<(Vec<Sheet>, bool), DiskError> {
    let own = own
        .map(|sheet| (sheet.id(), sheet.summary().weight_bytes.into(), sheet))
        .collect();
    let (page, is_last) = page::sheet_page(own, after);
    let mut sheets = Vec::new();
    for sheet in page {
        sheets.push(Sheet::clone(&*sheet.read()?));
    }
    Ok((sheets, is_last))
}

struct Writer {
    record: EncodedRecord,
    buffer: Vec<u8>,
}

impl Writer {
    fn write<T: Serialize>(&mut self, value: &T) {
        codec::append(&mut self.buffer, value);
        let whole_bytes = self.buffer.len() - self.buffer.len() % PIECE_BYTES;
        for piece in self.buffer[..whole_bytes].chunks(PIECE_BYTES) {
            self.record.push(Bytes::copy_from_slice(piece));
        }
        self.buffer.drain(..whole_bytes);
    }

    fn finish(mut self) -> EncodedRecord {
        if !self.buffer.is_empty() {
            self.record.push(Bytes::copy_from_slice(&self.buffer));
        }
        self.record
    }
}

struct Reader<'a> {
    pieces: std::slice::Iter<'a, Spooled>,
    buffer: Vec<u8>,
    /// Of what is not decoded yet.
    start: usize,
}

impl Reader<'_> {
    /// Reads on until so much waits to be decoded, or there is no more.
    fn fill(&mut self, bytes: usize) -> Result<(), Unreadable> {
        self.buffer.drain(..self.start);
        self.start = 0;
        while self.buffer.len() < bytes
            && let Some(piece) = self.pieces.next()
        {
            self.buffer
                .extend_from_slice(&piece.read().map_err(Unreadable::Disk)?);
        }
        Ok(())
    }

    /// It gives up once `bytes_max` have not sufficed.
    fn next<T: DeserializeOwned>(&mut self, bytes_max: usize) -> Result<T, Unreadable> {
        loop {
            let waiting = &self.buffer[self.start..];
            let list_bytes_max = list_bytes_max(waiting.len());
            if let Ok((value, rest)) = codec::decode_start_within(waiting, list_bytes_max) {
                self.start = self.buffer.len() - rest.len();
                return Ok(value);
            }
            if waiting.len() >= bytes_max || self.pieces.len() == 0 {
                return Err(Unreadable::Malformed);
            }
            self.fill(2 * waiting.len() + 1)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Outcome, Window};
    use bulkhead_protocol::{record::Carry, results::AuctionResult};

    #[test]
    fn values_come_back_whole_however_they_fall_across_pieces() {
        let record = EncodedRecord::new(Window::first(0).shard(0), Spool::in_memory());
        let mut writer = Writer {
            record,
            buffer: Vec::new(),
        };
        let lengths = [0, PIECE_BYTES - 5, 9, 3 * PIECE_BYTES, 1];
        let values = lengths.map(|length| Bytes::from(vec![length as u8; length]));
        for value in &values {
            writer.write(value);
        }
        let record = writer.finish();
        let pieces: Vec<_> = record
            .pieces
            .iter()
            .map(|piece| piece.read().unwrap())
            .collect();
        assert!(pieces.iter().eq(codec::encode(&values).chunks(PIECE_BYTES)));

        let reader = || Reader {
            pieces: record.pieces.iter(),
            buffer: Vec::new(),
            start: 0,
        };
        let mut patient = reader();
        assert!(
            values
                .iter()
                .all(|value| patient.next::<Bytes>(usize::MAX).unwrap() == value)
        );
        assert!(patient.next::<Bytes>(usize::MAX).is_err());
        assert!(reader().next::<[Bytes; 4]>(PIECE_BYTES).is_err());
    }

    #[test]
    fn results_that_take_many_times_their_bytes_in_memory_are_read() {
        let result = |auction, words, recipients| AuctionResult {
            auction,
            load: None,
            parameters: vec![1; words],
            outcome: Outcome::Result {
                public: Vec::new(),
                private: vec![(Party { role: 0, number: 1 }, vec![1]); recipients],
            },
            openings_bytes: 0,
            blamed: Vec::new(),
            withheld: None,
        };
        for (auctions, words, recipients) in
            [(18_001, 2_001, 0), (2_000_000, 0, 0), (80_000, 0, 100)]
        {
            let mut writer = Writer {
                record: EncodedRecord::new(Window::first(0).shard(0), Spool::in_memory()),
                buffer: Vec::new(),
            };
            writer.write(&auctions);
            for auction in 0..auctions {
                writer.write(&result(auction, words, recipients));
            }
            writer.write(&Carry(vec![Bytes::new(); auctions as usize]));
            let record = writer.finish();
            let mut reader = Reader {
                pieces: record.pieces.iter(),
                buffer: Vec::new(),
                start: 0,
            };
            reader.fill(usize::MAX).unwrap();
            let (results, _): (Vec<AuctionResult>, Carry) = reader.next(0).unwrap();
            assert_eq!(
                results.last(),
                Some(&result(auctions - 1, words, recipients))
            );
        }
    }
}
