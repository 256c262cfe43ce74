//! What a sheet takes of its party's room, and the little else that operators keep of it in memory.

use crate::{
    account::KeyBytes,
    series::{Contents, Outline},
    shards::ClearingShard,
    sheet::{Bid, Header, SHEET_BYTES_MAX, Sheet},
    versions,
};
use bulkhead_primitives::{DeploymentId, Party, codec};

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
    /// Its rows that post loads.
    pub postings: u32,
    pub cancellations: u32,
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
        let rows = sheet.header.load_rows();
        let postings = rows.iter().filter(|row| row.offer.is_some()).count();
        Self {
            party: sheet.header.party,
            later_key: sheet.header.later_key().copied().map(Box::new),
            version_height: versions::height_of(sheet.header.highest_version()),
            round: sheet.header.shard.window.round,
            deployment: sheet.header.shard.window.deployment,
            bids: bids_by_shard(&sheet.header, shards),
            postings: postings as u32,
            cancellations: (rows.len() - postings) as u32,
            outline: Outline::of(&sheet.header),
            weight_bytes: sheet.weight_bytes() as u32,
            encoded_bytes: codec::encoded_bytes(sheet) as u32,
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
    // Nobody knows yet which shard will clear those, so they take room in each.
    let terms = header.carried_terms().len() as u16;
    if terms > 0 {
        bids.extend((0..shards).map(|clearing| (clearing, terms)));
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
