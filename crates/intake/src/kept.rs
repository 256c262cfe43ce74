//! A sheet that an operator holds, in memory or in a scratch file.
//!
//! No limit may refuse a sheet that is in a peer's book, since it may be saved. And a party that
//! sends the operators different sheets fills several quotas. So what an operator holds is bounded only by
//! its disk, and once its spool's budget is used up, memory has no more of a sheet than its entry
//! in the index.

use bulkhead_host::{DiskError, Extent, Spool};
use bulkhead_primitives::{DeploymentId, Digest, Party, codec};
use bulkhead_protocol::{
    account::KeyBytes,
    series::{Contents, Outline},
    shards::ClearingShard,
    sheet::{Bid, CheckedSheet, Header, SHEET_BYTES_MAX, Sheet, SheetId},
    versions,
};
use std::sync::Arc;

/// Cheap to clone.
#[derive(Clone)]
pub struct KeptSheet(Arc<Entry>);

struct Entry {
    id: SheetId,
    summary: Summary,
    location: Location,
}

enum Location {
    Memory(CheckedSheet),
    Disk(Extent),
}

/// What is known of a sheet without reading it.
#[derive(Clone)]
pub struct Summary {
    pub party: Party,
    pub later_key: Option<Box<KeyBytes>>,
    /// The height with which its highest version begins.
    pub version_height: u32,
    pub deployment: DeploymentId,
    pub round: u64,
    /// Each shard that clears some of its bids, and how many.
    pub bids: Box<[(u16, u16)]>,
    pub postings: u32,
    pub outline: Outline,
    pub weight_bytes: u32,
    /// What it takes in a record.
    pub encoded_bytes: u32,
}

// A sheet weighs more than its bids, so it has fewer than this many.
const _: () = assert!(SHEET_BYTES_MAX / size_of::<Bid>() as u64 <= 1 << 16);

impl Summary {
    /// For a sheet that has been checked. `shards` is how many clear auctions.
    pub fn of(sheet: &Sheet, shards: u16) -> Self {
        Self {
            party: sheet.header.party,
            later_key: sheet.header.later_key().copied().map(Box::new),
            version_height: versions::height_of(sheet.header.highest_version()),
            round: sheet.header.shard.window.round,
            deployment: sheet.header.shard.window.deployment,
            bids: bids_by_shard(&sheet.header, shards),
            postings: sheet.header.postings.len() as u32,
            outline: Outline::of(&sheet.header),
            weight_bytes: sheet.weight_bytes() as u32,
            encoded_bytes: bulkhead_primitives::codec::encoded_bytes(sheet) as u32,
        }
    }

    /// See [`Header::only_withdraws`].
    pub fn only_withdraws(&self) -> bool {
        let contents = self.outline.contents;
        matches!(contents, Contents::Nothing | Contents::Withdrawals)
    }
}

fn bids_by_shard(header: &Header, shards: u16) -> Box<[(u16, u16)]> {
    let mut bids: Vec<(u16, u16)> = Vec::with_capacity(1);
    // Nobody knows yet which shard will clear a posting's terms, so they take room in each.
    if !header.terms.is_empty() {
        bids.extend((0..shards).map(|clearing| (clearing, header.terms.len() as u16)));
    }
    for run in header.bids.chunk_by(|a, b| a.auction == b.auction) {
        let clearing = ClearingShard::of(run[0].auction, shards).index();
        match bids.binary_search_by_key(&clearing, |(it, _)| *it) {
            Ok(at) => bids[at].1 += run.len() as u16,
            Err(at) => bids.insert(at, (clearing, run.len() as u16)),
        }
    }
    bids.into()
}

/// A sheet's weight leaves out its digests, and the allocations of its parts.
pub(crate) fn memory_bytes(sheet: &Sheet) -> u64 {
    sheet.weight_bytes() + 256
}

impl KeptSheet {
    /// About what a sheet takes even when it is on disk: this, where its sightings are, and its
    /// index in a book and in the lists of sheets. At most, in a deployment with so many shards.
    pub fn index_bytes(shards: u16) -> u64 {
        360 + u64::from(shards) * size_of::<(u16, u16)>() as u64
    }

    pub fn new(sheet: CheckedSheet, shards: u16, spool: &Spool) -> Self {
        let summary = Summary::of(&sheet, shards);
        Self::with_summary(sheet, summary, spool)
    }

    pub(crate) fn with_summary(sheet: CheckedSheet, summary: Summary, spool: &Spool) -> Self {
        let id = sheet.id();
        let encode = || codec::encode(&(sheet.header_digest(), &*sheet));
        let location = match spool.spill(memory_bytes(&sheet), encode) {
            Some(extent) => Location::Disk(extent),
            None => Location::Memory(sheet),
        };
        Self(Arc::new(Entry {
            id,
            summary,
            location,
        }))
    }

    pub fn id(&self) -> SheetId {
        self.0.id
    }

    pub fn later_key(&self) -> Option<&KeyBytes> {
        self.summary().later_key.as_deref()
    }

    pub fn summary(&self) -> &Summary {
        &self.0.summary
    }

    pub fn party(&self) -> Party {
        self.0.summary.party
    }

    /// It may block for as long as the disk takes.
    pub fn read(&self) -> Result<CheckedSheet, DiskError> {
        match &self.0.location {
            Location::Memory(sheet) => Ok(sheet.clone()),
            Location::Disk(extent) => {
                let (header_digest, sheet): (Digest, Sheet) =
                    codec::decode(&extent.read()?).map_err(DiskError::of_scratch)?;
                Ok(CheckedSheet::from_own_scratch(
                    sheet,
                    self.0.id,
                    header_digest,
                ))
            }
        }
    }
}
