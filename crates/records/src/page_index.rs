//! Cutting pages of results from a stored record, without reading all of it.
//!
//! The `record_reader` keeps one record, and anybody's question about another window drops it. So
//! a bidder that has had a long record read leaves an index: where each result lies, their
//! Merkle tree, and which the bidder may read. Its pages then cost only the pieces that they lie in, whatever else is asked.
//! An index that must make room for others goes to the `shelf`, and not away.

mod shelf;

use crate::{
    Records,
    askers::Account,
    long_page::{LongPage, Segment},
    piece_reader,
    results::{self, Results},
};
use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::{AuctionId, Instant, Party, Window, codec, merkle};
use bulkhead_protocol::{
    bidder::Reply,
    page::{self, PieceName},
    record::{PIECE_BYTES, Piece, list_bytes_max},
    result_view::ViewCache,
    results::{Attestation, AuctionResult, ProvedResults},
};
use bytes::Bytes;
use shelf::Shelf;
use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

/// An index takes 76 bytes for each auction, of the 8 KiB that the capacity prices one at.
const INDEXES_MAX: usize = 32;
/// A party uses an index for so long after its last question. It may be in debt meanwhile.
const USE_TIME: Duration = Duration::from_secs(300);

/// The indexes of one shard's records.
#[derive(Default)]
pub struct PageIndexes {
    indexes: BTreeMap<Window, PageIndex>,
    users: Users,
    shelf: Option<Shelf>,
}

/// When each party last asked about each window that has an index in memory.
#[derive(Default)]
struct Users(BTreeMap<Window, BTreeMap<Party, Instant>>);

impl PageIndexes {
    /// Notes that the party uses the window's index, if there is one in memory.
    pub fn get(
        &mut self,
        window: Window,
        party: Party,
        rewrites: u64,
        now: Instant,
    ) -> Option<&mut PageIndex> {
        let index = self
            .indexes
            .get_mut(&window)
            .filter(|index| index.rewrites == rewrites)?;
        self.users.note(window, party, now);
        Some(index)
    }

    /// Brings the window's index back into memory, if it has left. Gives the bytes that were read.
    pub async fn recall(
        &mut self,
        host: &Host,
        window: Window,
        party: Party,
        rewrites: u64,
    ) -> Result<usize, DiskError> {
        if self.get(window, party, rewrites, host.now()).is_some() {
            return Ok(0);
        }
        let shelf = self.shelf.as_mut();
        let Some(shelved) = shelf.and_then(|it| it.find(window, rewrites, host.now())) else {
            return Ok(0);
        };
        let read_bytes = shelved.size_bytes();
        let index = host.compute(move || shelved.read()).await?;
        self.insert(host, index, party).await;
        Ok(read_bytes)
    }

    pub async fn insert(&mut self, host: &Host, index: PageIndex, party: Party) {
        let window = index.attestation.cleared.shard.window;
        let record_bytes = |window| self.indexes[&window].record_bytes;
        if self.indexes.len() >= INDEXES_MAX
            && let Some(leaving) = self.users.remove_least_needed(record_bytes)
            && let Some(index) = self.indexes.remove(&leaving)
        {
            let shelf = self.shelf.get_or_insert_with(|| Shelf::new(host));
            shelf.put(host, leaving, index).await;
        }
        self.indexes.insert(window, index);
        self.users.note(window, party, host.now());
    }

    /// Drops those that nobody uses, and those of records that may have been written again.
    pub fn prune(&mut self, rewrites: u64, now: Instant) {
        self.shelf.take_if(|it| it.is_stale(rewrites, now));
        self.users.0.retain(|window, parties| {
            parties.retain(|_, asked| now.since(*asked) < USE_TIME);
            !parties.is_empty() && self.indexes[window].rewrites == rewrites
        });
        self.indexes
            .retain(|window, _| self.users.0.contains_key(window));
    }
}

impl Users {
    fn note(&mut self, window: Window, party: Party, now: Instant) {
        self.0.entry(window).or_default().insert(party, now);
    }

    /// Picks a window of the parties that use the most, and of those the shortest record. So a
    /// party's only index leaves memory only if other parties fill all of it with records as long.
    fn remove_least_needed(&mut self, record_bytes: impl Fn(Window) -> u64) -> Option<Window> {
        let mut windows_used = BTreeMap::<Party, usize>::new();
        for party in self.0.values().flat_map(BTreeMap::keys) {
            *windows_used.entry(*party).or_default() += 1;
        }
        let (&window, _) = self.0.iter().max_by_key(|(window, parties)| {
            let fewest = parties.keys().map(|party| windows_used[party]).min();
            (fewest, Reverse(record_bytes(**window)))
        })?;
        self.0.remove(&window);
        Some(window)
    }
}

pub struct PageIndex {
    attestation: Attestation,
    /// By place.
    auctions: Vec<AuctionId>,
    /// Where each result starts in the record, and then where the last one ends.
    boundaries: Vec<u64>,
    tree: merkle::Tree,
    /// Whether any party may read any result.
    pub is_public: bool,
    /// Otherwise, the places of the results that concern each party that has asked. Only the whole record shows those.
    readers: BTreeMap<Party, Vec<u32>>,
    /// By place and party, those that have been asked for.
    long_pages: BTreeMap<(u32, Party), LongPage>,
    record_bytes: u64,
    /// See [`Archive::rewrites`](crate::archive::Archive::rewrites).
    rewrites: u64,
}

impl PageIndex {
    /// A fetched record is stored as it came, and a cheater may have padded its numbers. But its
    /// results, carry and participation come last, and are read only if they are in our own encoding.
    pub fn new(
        attestation: Attestation,
        results: &Results,
        record_bytes: u64,
        rewrites: u64,
    ) -> Self {
        let after_results = (&results.carry, &results.participation);
        let mut start = record_bytes - codec::encoded_bytes(&after_results) as u64;
        let mut boundaries = Vec::with_capacity(results.auctions.len() + 1);
        boundaries.push(start);
        for result in results.auctions.iter().rev() {
            start -= codec::encoded_bytes(result) as u64;
            boundaries.push(start);
        }
        boundaries.reverse();
        Self {
            attestation,
            auctions: results.auctions.iter().map(|it| it.auction).collect(),
            boundaries,
            tree: results.tree().clone(),
            is_public: false,
            readers: BTreeMap::new(),
            long_pages: BTreeMap::new(),
            record_bytes,
            rewrites,
        }
    }

    pub fn admit(&mut self, party: Party, own_places: Vec<u32>) {
        if !self.is_public {
            self.readers.insert(party, own_places);
        }
    }

    /// Whether it can tell what the party may read.
    pub fn knows(&self, party: Party) -> bool {
        self.is_public || self.readers.contains_key(&party)
    }

    /// Whether all of the page concerns the party, or is public.
    pub fn is_open_to(&self, party: Party, name: &PieceName) -> bool {
        let own = self.readers.get(&party).map_or(&[][..], Vec::as_slice);
        let is_own = |place: &u32| own.binary_search(place).is_ok();
        self.is_public || self.places(name).is_some_and(|it| it.iter().all(is_own))
    }

    /// The most that is in memory at once for this piece.
    pub fn longest_reading_bytes(&self, party: Party, name: &PieceName) -> u64 {
        let places = self.places(name).unwrap_or_default();
        if self.known_long_page(party, &places).is_some() {
            return page::PAGE_BYTES;
        }
        let ranges = places.into_iter().map(|place| self.range_of(place));
        ranges.map(|it| it.end - it.start).max().unwrap_or(0)
    }

    /// Sends the bytes that the whole record would give, which the party must be allowed to read. It pays for what is read, or for
    /// what is sent if that is more.
    pub async fn send_piece(
        &mut self,
        records: &Records,
        account: &dyn Account,
        name: PieceName,
    ) -> Result<(), DiskError> {
        let mut cursor = Cursor {
            records,
            window: name.shard.window,
            rewrites: self.rewrites,
            latest: None,
            read_bytes: 0,
            failure: None,
        };
        let piece = self.piece(&mut cursor, account.party(), &name).await;
        if let Some(error) = cursor.failure {
            return Err(error);
        }
        let sent_bytes = piece.as_ref().map_or(0, Bytes::len);
        account.charge(cursor.read_bytes.saturating_sub(sent_bytes));
        if let Some(bytes) = piece {
            account.tell(&Reply::Page { name, bytes });
        }
        Ok(())
    }

    async fn piece(
        &mut self,
        record: &mut impl Stretches,
        party: Party,
        name: &PieceName,
    ) -> Option<Bytes> {
        let places = self.places(name)?;
        if let Some(page) = self.known_long_page(party, &places) {
            return self.read_piece(record, places[0], page, name.number).await;
        }
        let mut views = Vec::new();
        let mut size_bytes = 0;
        let mut last = None;
        for &place in &places {
            let result = self.read_result(record, self.range_of(place)).await?;
            size_bytes += result.view_size_bytes(party);
            if !page::is_one_page(places.len(), size_bytes) {
                return None;
            }
            views.push(result.view(party, &ViewCache::default()));
            last = (places.len() == 1).then_some(result);
        }
        let excerpt = ProvedResults {
            cleared: self.attestation.cleared.clone(),
            shard_proof: self.attestation.proof.clone(),
            results: views,
            places: places.to_vec(),
            proof: self.tree.prove(places.iter().copied()),
        };
        let pieces = page::piece_count(size_bytes);
        if pieces == 1 {
            return (name.number == 0).then(|| codec::encode(&excerpt));
        }
        let page = LongPage::new(&last?, party, &excerpt, pieces);
        drop(excerpt);
        let piece = self.read_piece(record, places[0], &page, name.number).await;
        self.long_pages.insert((places[0], party), page);
        piece
    }

    async fn read_piece(
        &self,
        record: &mut impl Stretches,
        place: u32,
        page: &LongPage,
        number: u64,
    ) -> Option<Bytes> {
        let result_start = self.range_of(place).start;
        let mut piece = Vec::new();
        for segment in page.piece(number)? {
            match segment {
                Segment::Own(bytes) => piece.extend_from_slice(&bytes),
                Segment::Shared(Range { start, end }) => {
                    let range = result_start + start as u64..result_start + end as u64;
                    piece.extend(record.read(range).await?);
                }
            }
        }
        Some(piece.into())
    }

    async fn read_result(
        &self,
        record: &mut impl Stretches,
        range: Range<u64>,
    ) -> Option<AuctionResult> {
        let bytes = record.read(range).await?;
        codec::decode_within(&bytes, list_bytes_max(bytes.len())).ok()
    }

    fn known_long_page(&self, party: Party, places: &[u32]) -> Option<&LongPage> {
        match places {
            [place] => self.long_pages.get(&(*place, party)),
            _ => None,
        }
    }

    fn places(&self, name: &PieceName) -> Option<Vec<u32>> {
        results::places_in_page(name, |auction| {
            Some(self.auctions.binary_search(&auction).ok()? as u32)
        })
    }

    fn range_of(&self, place: u32) -> Range<u64> {
        self.boundaries[place as usize]..self.boundaries[place as usize + 1]
    }
}

/// An encoded record.
trait Stretches {
    async fn read(&mut self, range: Range<u64>) -> Option<Vec<u8>>;
}

/// Reads rising stretches of a stored record, and no piece twice.
struct Cursor<'a> {
    records: &'a Records,
    window: Window,
    rewrites: u64,
    latest: Option<Piece>,
    read_bytes: usize,
    failure: Option<DiskError>,
}

impl Stretches for Cursor<'_> {
    /// `None` if the record is no longer the one that was indexed, or the disk has failed.
    async fn read(&mut self, range: Range<u64>) -> Option<Vec<u8>> {
        let length = (range.end - range.start) as usize;
        let mut bytes = Vec::with_capacity(length);
        while bytes.len() < length {
            let position = range.start + bytes.len() as u64;
            let piece = self.piece((position / PIECE_BYTES as u64) as u32).await?;
            let start = (position % PIECE_BYTES as u64) as usize;
            let end = PIECE_BYTES.min(start + length - bytes.len());
            bytes.extend_from_slice(piece.get(start..end)?);
        }
        Some(bytes)
    }
}

impl Cursor<'_> {
    async fn piece(&mut self, number: u32) -> Option<Bytes> {
        if self.latest.as_ref().is_none_or(|it| it.number != number) {
            self.read_bytes += PIECE_BYTES;
            match piece_reader::read(self.records, self.window, number).await {
                Ok(piece) => self.latest = piece,
                Err(error) => {
                    self.failure = Some(error);
                    return None;
                }
            }
        }
        if self.records.archive.rewrites() != self.rewrites {
            return None;
        }
        Some(self.latest.as_ref()?.bytes.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Digest, Outcome, golden::sample};
    use bulkhead_protocol::{
        record::{Carry, RecordSize},
        results::{Head, ShardResult, SignedHead},
        salt::ShardSalt,
        shuffle::Participation,
    };
    use bulkhead_simulator::Simulation;
    use futures::FutureExt;

    struct InMemory {
        record: Bytes,
        read_bytes: u64,
    }

    impl Stretches for InMemory {
        async fn read(&mut self, range: Range<u64>) -> Option<Vec<u8>> {
            self.read_bytes += range.end - range.start;
            Some(self.record[range.start as usize..range.end as usize].to_vec())
        }
    }

    fn party(number: u32) -> Party {
        Party { number, role: 0 }
    }

    /// Party `n` has a private output of the `n`th length.
    fn result(auction: AuctionId, public_bytes: usize, private_bytes: &[usize]) -> AuctionResult {
        let bytes = |length| (0..length).map(|it| (it % 251) as u8).collect();
        let output = |(number, length): (u32, &usize)| (party(number), bytes(*length));
        AuctionResult {
            auction,
            load: Some(auction.into()),
            parameters: vec![auction.into(), u64::MAX],
            outcome: Outcome::Result {
                public: bytes(200 + public_bytes),
                private: (0..).zip(private_bytes).map(output).collect(),
            },
            openings_bytes: 200,
            blamed: vec![party(9)],
            withheld: (auction != 12).then(sample),
        }
    }

    fn attestation(results_bytes: u64) -> Attestation {
        let window = Window::first(0);
        Attestation {
            head: SignedHead {
                statement: Head {
                    window,
                    previous: Digest::ZERO,
                    auctions: 0,
                    shards: Digest::ZERO,
                    branch: None,
                    closed: None,
                },
                signatures: Vec::new(),
            },
            cleared: ShardResult {
                shard: window.shard(0),
                agreed_set: Digest::ZERO,
                results: Digest::ZERO,
                carry: Digest::ZERO,
                participation: Digest::ZERO,
                record: RecordSize {
                    sheets: 0,
                    sheets_bytes: 0,
                    results_bytes,
                }
                .padded(ShardSalt::default()),
            },
            proof: merkle::Proof::default(),
        }
    }

    #[test]
    fn an_index_gives_the_pieces_that_the_whole_record_does_and_reads_a_long_page_twice_at_most() {
        let aborted = AuctionResult {
            outcome: Outcome::Abort { guilty: party(9) },
            openings_bytes: 0,
            ..result(2, 0, &[])
        };
        let auctions = vec![
            result(0, 10, &[5; 9]),
            aborted,
            result(4, 3 << 20, &[7, 8]),
            // Long for the first party alone.
            result(6, 10, &[2 << 20, 1, 2, 3, 4, 5]),
            result(8, 600 << 10, &[]),
            result(10, 600 << 10, &[1]),
            // From before format 13, so each party is shown some other's output.
            result(12, 1 << 20, &[1, 2, 3, 4 << 10, 5, 6]),
        ];
        let participation = Participation(vec![(party(4), vec![0, 4])]);
        let results = Results::new(auctions, Carry(vec![vec![1; 99].into()]), participation);
        let rest = (&results.carry, &results.participation);
        let record = codec::encode(&("the sheets", &results.auctions, rest));
        let record_bytes = record.len() as u64;
        let attestation = attestation(record_bytes);
        let mut index = PageIndex::new(attestation.clone(), &results, record_bytes, 0);
        index.is_public = true;
        let pages: [&[AuctionId]; 10] = [
            &[],
            &[12],
            &[0, 2, 8],
            &[4],
            &[6],
            &[10],
            &[8, 10],
            &[0, 4],
            &[2, 0],
            &[1],
        ];
        for (auctions, party) in pages.iter().flat_map(|it| [(it, party(4)), (it, party(0))]) {
            let mut record = InMemory {
                record: record.clone(),
                read_bytes: 0,
            };
            let mut whole = Vec::new();
            for number in 0.. {
                let name = PieceName {
                    shard: attestation.cleared.shard,
                    auctions: auctions.to_vec(),
                    number,
                };
                let expected = results.piece(&attestation, party, &name);
                let piece = index.piece(&mut record, party, &name).now_or_never();
                assert!(piece.unwrap() == expected, "{name:?} for {party:?}");
                let Some(piece) = expected else {
                    break;
                };
                whole.extend(piece);
            }
            if !whole.is_empty() {
                let views = codec::decode_within::<ProvedResults>(&whole, 64 << 20);
                for (view, auction) in views.unwrap().results.iter().zip(*auctions) {
                    let result = &results.auctions[*auction as usize / 2];
                    assert_eq!(view.digest(party), Some(result.digest()));
                }
            }
            assert!(record.read_bytes < 7 << 20, "{auctions:?}");
        }
    }

    #[test]
    fn a_party_that_asks_about_many_long_records_loses_only_its_own_indexes() {
        let [honest, flooder] = [0, 1].map(party);
        let window = |round| Window {
            round,
            ..Window::first(0)
        };
        let mut users = Users::default();
        users.note(window(0), honest, Instant::default());
        for round in 0..100 {
            users.note(window(round), flooder, Instant::default());
            if users.0.len() > INDEXES_MAX {
                let removed = users.remove_least_needed(|window| window.round);
                assert_ne!(removed, Some(window(0)));
            }
        }
        assert_eq!(users.0.len(), INDEXES_MAX);
    }

    #[test]
    fn many_parties_together_cannot_take_a_bidders_index() {
        let auctions = vec![result(0, 10, &[5]), result(4, 3 << 20, &[7, 8])];
        let results = Results::new(auctions, Carry(Vec::new()), Participation(Vec::new()));
        let record = codec::encode(&(&results.auctions, &results.carry, &results.participation));
        let record_bytes = record.len() as u64;
        let mut record = InMemory {
            record,
            read_bytes: 0,
        };
        Simulation::new(0).run(async move |world| {
            let host = world.machine("worker").boot();
            // Party 0 is honest, and the others each ask about a record that is a little longer.
            let index_of = |round: u32| {
                let mut attestation = attestation(record_bytes);
                attestation.cleared.shard.window.round = round.into();
                let mut index =
                    PageIndex::new(attestation, &results, record_bytes + u64::from(round), 0);
                index.admit(party(round), vec![1]);
                index
            };
            let window = Window::first(0);
            let mut indexes = PageIndexes::default();
            indexes.insert(&host, index_of(0), party(0)).await;
            let mut others = 1..;
            for number in 0..3 {
                for other in others.by_ref().take(2 * INDEXES_MAX) {
                    indexes.insert(&host, index_of(other), party(other)).await;
                    assert!(indexes.indexes.len() <= INDEXES_MAX);
                }
                indexes.prune(0, host.now());
                let paid_bytes = indexes.recall(&host, window, party(0), 0).await.unwrap();
                let index = indexes.get(window, party(0), 0, host.now());
                let index = index.expect("other parties have taken a bidder's only index");
                assert!((1..2_000).contains(&paid_bytes), "{paid_bytes}");
                let name = PieceName {
                    shard: window.shard(0),
                    auctions: vec![4],
                    number,
                };
                let expected = results.piece(&attestation(record_bytes), party(0), &name);
                assert!(expected.is_some());
                assert!(index.piece(&mut record, party(0), &name).await == expected);
                assert!(index.is_open_to(party(0), &name) && !index.is_open_to(party(1), &name));
                let others = PieceName {
                    auctions: vec![0, 4],
                    ..name
                };
                assert!(!index.is_open_to(party(0), &others));
            }
            assert!(record.read_bytes < 2 * record_bytes);

            // Once the record may have been written again, the shelf's copy is void too.
            indexes.indexes.remove(&window);
            indexes.users.0.remove(&window);
            assert_eq!(indexes.recall(&host, window, party(0), 1).await.unwrap(), 0);
            indexes.prune(0, host.now() + USE_TIME);
            assert!(indexes.shelf.is_none());
        });
    }
}
