//! The sheets that an operator holds, and the list of those that it answers for.

use crate::{
    KeptSheet,
    evidence::{EvidenceLog, SharedSighting, SheetEvidence},
    hashing::{KeyedHash, KeyedMap},
    quota::Usage,
};
use bulkhead_host::Spool;
use bulkhead_primitives::{
    Committee, Party,
    work::{self, Work},
};
use bulkhead_protocol::sheet::{SheetId, Stamp};
use hashbrown::HashTable;
use std::hash::BuildHasher;

pub(crate) struct Store {
    /// How many of the deployment's shards clear auctions.
    pub shards: u16,
    pub spool: Spool,
    sheets: Vec<KeptSheet>,
    cards: Vec<IndexCard>,
    evidence_log: EvidenceLog,
    /// Each sheet's index and its [short hash](Self::short_hash), so that the table can grow without
    /// reading any stamp.
    indexes: HashTable<(u32, u32)>,
    hasher: KeyedHash,
    by_party: KeyedMap<Party, Vec<u32>>,
    /// Whether any sheet is named by its id.
    has_carried: bool,
}

/// All that a sighting, a page or a receipt needs of a sheet. Each of the six peers names the sheet
/// twice, and to follow a pointer would cost more than all else that is then done.
#[repr(align(64))]
struct IndexCard {
    stamp: Stamp,
    party: Party,
    evidence: SheetEvidence,
}

const _: () = assert!(size_of::<IndexCard>() == 64, "it is one cache line");

/// The table takes its buckets from a hash's low bits, and its tags from the high ones.
fn widen(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

impl Store {
    pub fn new(shards: u16, spool: Spool) -> Self {
        Self {
            shards,
            spool,
            sheets: Vec::new(),
            cards: Vec::new(),
            evidence_log: EvidenceLog::default(),
            indexes: HashTable::new(),
            hasher: KeyedHash::default(),
            by_party: KeyedMap::default(),
            has_carried: false,
        }
    }

    pub fn sheets(&self) -> &[KeptSheet] {
        &self.sheets
    }

    pub fn at(&self, index: u32) -> &KeptSheet {
        &self.sheets[index as usize]
    }

    pub fn stamp(&self, index: u32) -> Stamp {
        self.cards[index as usize].stamp
    }

    pub fn party(&self, index: u32) -> Party {
        self.cards[index as usize].party
    }

    fn short_hash(&self, stamp: &Stamp) -> u32 {
        self.hasher.hash_one(stamp) as u32
    }

    pub fn index(&self, stamp: &Stamp) -> Option<u32> {
        work::charge(Work::Lookup, 1);
        let hash = self.short_hash(stamp);
        let is_it = |&(index, its_hash): &_| its_hash == hash && self.stamp(index) == *stamp;
        let (index, _) = self.indexes.find(widen(hash), is_it)?;
        Some(*index)
    }

    /// Whether the sheet was taken before format 13.
    pub fn is_named_by_id(&self, index: u32) -> bool {
        self.has_carried && self.stamp(index) == self.at(index).id()
    }

    /// The index of such a sheet, if it is sighted.
    pub fn carried_index(&self, id: &SheetId) -> Option<u32> {
        self.has_carried.then(|| self.sighted_index(id))?
    }

    pub fn indexes_of(&self, party: Party) -> &[u32] {
        self.by_party.get(&party).map_or(&[], Vec::as_slice)
    }

    pub fn evidence(&self, index: u32) -> &SheetEvidence {
        &self.cards[index as usize].evidence
    }

    pub fn evidence_log(&self) -> &EvidenceLog {
        &self.evidence_log
    }

    pub fn is_sighted(&self, index: u32) -> bool {
        self.evidence(index).is_enough()
    }

    /// The sheet's index, if it is here with its sightings. No other may be in a book or a copy.
    pub fn sighted_index(&self, stamp: &Stamp) -> Option<u32> {
        self.index(stamp).filter(|index| self.is_sighted(*index))
    }

    /// `record` is an encoded [`Record::Sightings`](crate::messages::Record::Sightings).
    pub fn set_sightings(&mut self, index: u32, record: &[u8]) {
        let address = self.evidence_log.append(record, &self.spool);
        self.cards[index as usize].evidence = SheetEvidence::whole(address);
    }

    /// `record` is the encoded record of `shared`. Returns the sheets that it makes sighted.
    pub fn add_sighting(
        &mut self,
        shared: &SharedSighting,
        record: &[u8],
        committee: Committee,
    ) -> Vec<u32> {
        let address = self.evidence_log.append(record, &self.spool);
        let mut sighted = Vec::new();
        for &(_, index) in &shared.sheets {
            let evidence = &mut self.cards[index as usize].evidence;
            if evidence.add(shared.signer, address, committee) {
                sighted.push(index);
            }
        }
        sighted
    }

    pub fn insert(&mut self, sheet: KeptSheet, stamp: Stamp) -> u32 {
        let index = self.sheets.len() as u32;
        let hash = self.short_hash(&stamp);
        self.has_carried |= stamp == sheet.id();
        self.indexes
            .insert_unique(widen(hash), (index, hash), |(_, hash)| widen(*hash));
        self.by_party.entry(sheet.party()).or_default().push(index);
        self.cards.push(IndexCard {
            stamp,
            party: sheet.party(),
            evidence: SheetEvidence::default(),
        });
        self.sheets.push(sheet);
        index
    }
}

/// Some of the store's sheets.
#[derive(Default)]
pub(crate) struct Indexes(Vec<bool>);

impl Indexes {
    pub fn contains(&self, index: u32) -> bool {
        self.0.get(index as usize) == Some(&true)
    }

    /// Whether the index is new.
    pub fn insert(&mut self, index: u32) -> bool {
        self.0.resize(self.0.len().max(index as usize + 1), false);
        !std::mem::replace(&mut self.0[index as usize], true)
    }
}

/// This operator's own book.
#[derive(Default)]
pub(crate) struct Book {
    pub ids: Vec<Stamp>,
    pub indexes: Vec<u32>,
    pub members: Indexes,
    /// Of the book, and of the sheets that are pending.
    pub usage: Usage,
    pub journaled: usize,
    /// Peers are shown no more than this, so a crash never leaves them knowing more than we do.
    pub synced: usize,
    pub announced: usize,
}

impl Book {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn push(&mut self, index: u32, store: &Store) {
        self.usage.add(store.at(index).summary());
        self.push_charged(index, store.stamp(index));
    }

    /// For a sheet that `usage` counts already.
    pub fn push_charged(&mut self, index: u32, stamp: Stamp) {
        self.ids.push(stamp);
        self.indexes.push(index);
        self.members.insert(index);
    }
}
