//! The records in the journals of bidders, workers and control nodes. Frozen.

use super::protocol::{
    erasure::ErasedEpochs,
    genesis::SignedGenesis,
    incarnation::{Announced, Incarnation},
    posting::Posting,
    receipt::Receipt,
    results::{Head, ShardResult},
    sheet::{Refusal, Sheet, SheetId},
    sighting::SheetSighting,
    versions::VersionRange,
};
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{
    Certificate, DeploymentId, Digest, OperatorId, SeedEpoch, Signature, Time, Window, merkle,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// In a bidder's journal of one round.
#[derive(Deserialize)]
pub enum BidderRecord {
    Sheet(Box<SheetWithValues>),
    Receipt(Box<Receipt>),
    Fate(SheetId, Fate),
    Objection(SheetId, Refusal),
    Read(Head),
    Awaited,
    Rivalry(SheetId, Rivalry),
    Named(NamedRequest),
    Begun(Naming, SentTerms),
}

#[derive(Deserialize)]
pub struct SheetWithValues {
    pub id: SheetId,
    pub sheet: Sheet,
    /// For each of the sheet's bids and then its terms, the value as JSON.
    pub values: Vec<Option<String>>,
    pub origin: Origin,
}

#[derive(Serialize, Deserialize)]
pub enum Origin {
    Chosen(VersionRange),
    Given,
    TakenBack,
    ChosenUnread(VersionRange),
}

#[derive(Serialize, Deserialize)]
pub enum Fate {
    Saved,
    Refused(Refusal),
    Forgotten,
    Contested,
}

#[derive(Serialize, Deserialize)]
pub enum Rivalry {
    RuledOut,
    Shown,
    Unknown,
}

#[derive(Serialize, Deserialize)]
pub struct Naming {
    pub name: Digest,
    pub subjects: Digest,
}

#[derive(Serialize, Deserialize)]
pub struct NamedRequest {
    pub naming: Naming,
    pub fresh: Vec<SheetId>,
    pub orders_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

/// Postings that may be signed once their terms are saved.
#[derive(Serialize, Deserialize)]
pub struct SentTerms {
    pub window: Window,
    pub postings: Vec<Posting>,
    pub origin: Origin,
    pub salt: [u8; 16],
    pub posts_by_sheet: BTreeMap<SheetId, Vec<usize>>,
}

/// Each item of a worker's intake journal has some of these, one after another.
#[derive(Deserialize)]
pub enum IntakeRecord {
    Sheet(Box<Sheet>),
    Book(Vec<u32>),
    Copy {
        book: (OperatorId, Incarnation),
        start: u32,
        indexes: Vec<u32>,
    },
    Closed {
        moves: u64,
        is_by_hand: bool,
    },
    Sightings {
        index: u32,
        sightings: Vec<SheetSighting>,
    },
    SharedSighting(SharedSighting),
}

#[derive(Serialize, Deserialize)]
pub struct SharedSighting {
    pub signer: OperatorId,
    pub signature: Signature,
    pub sheets: Vec<(u32, u32)>,
    pub proof: merkle::Proof,
}

/// The hashes of one window's pieces in a cold store.
#[derive(Serialize, Deserialize)]
pub struct ColdWindow {
    pub record: Vec<Digest>,
    pub voucher: Vec<Digest>,
}

/// A certified window in a control node's results.
#[derive(Serialize, Deserialize)]
pub struct Published {
    pub head: Certificate<Head>,
    pub shards: Vec<ShardResult>,
}

type HeldSeeds = BTreeMap<Holders, Seed>;
type ShardKey = (DeploymentId, u16);

/// A control node's vault, after the number of its format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Vault {
    /// Only a node that is still founding its cluster has one, and that has nothing to carry over.
    pub founding: Option<Unread>,
    pub genesis: Option<SignedGenesis>,
    pub seeds: BTreeMap<SeedEpoch, HeldSeeds>,
    pub signed_seeds: BTreeMap<(SeedEpoch, Vec<OperatorId>), HeldSeeds>,
    pub epoch_seen: Option<(SeedEpoch, Time)>,
    pub erased: ErasedEpochs,
    pub unused_for: BTreeMap<SeedEpoch, Duration>,
    pub announced: Announced,
    pub rebuilding: bool,
    pub grace_used: BTreeMap<String, u64>,
    pub layout: Layout,
    pub doubts_homes: bool,
    pub left_before: BTreeMap<(DeploymentId, String), u64>,
    pub worker_rooms: BTreeMap<String, (u64, u64)>,
    pub served: BTreeSet<ShardKey>,
    pub closed: BTreeSet<Window>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Unread {}

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    pub homes: BTreeMap<ShardKey, String>,
    pub stamps: BTreeMap<ShardKey, (u64, u64)>,
    pub draining: BTreeSet<String>,
}
