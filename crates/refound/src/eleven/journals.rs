//! What the nodes and the bidders kept in their journals.

use super::{
    FORMAT,
    entries::{Genesis, Unread},
};
use crate::data_folder::DataFolder;
use anyhow::{Context, Result, bail};
use bulkhead_client::{self as client, Fate};
use bulkhead_consensus::{Block, Final};
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{
    Certificate, DeploymentId, Digest, OperatorId, Party, SeedEpoch, Shard, Signature, Signed,
    Time, Window, codec, merkle,
};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    record::Carry,
    results::{AuctionResult, Head},
    seal::{BookPrefix, Seal},
    sheet::{self, Bid, Carried, Header, Refusal},
    sighting::{SheetSighting, SightedSheet},
    versions,
};
use bytes::Bytes;
use serde::Deserialize;
use std::{collections::BTreeMap, time::Duration};

type HeldSeeds = BTreeMap<Holders, Seed>;

#[derive(Deserialize)]
struct OldSeed {
    #[serde(with = "bulkhead_primitives::codec::array")]
    fresh: [u8; 32],
    #[serde(with = "bulkhead_primitives::codec::array")]
    lasting: [u8; 32],
}

fn seeds<'de, Input, Name>(input: Input) -> Result<BTreeMap<Name, HeldSeeds>, Input::Error>
where
    Input: serde::Deserializer<'de>,
    Name: Deserialize<'de> + Ord,
{
    let old = BTreeMap::<Name, Vec<(Holders, OldSeed)>>::deserialize(input)?;
    let convert =
        |(holders, OldSeed { fresh, lasting })| (holders, Seed::from_parts(fresh, lasting));
    let all = old
        .into_iter()
        .map(|(name, held)| (name, held.into_iter().map(convert).collect()));
    Ok(all.collect())
}

/// The first fields of a control node's vault.
#[derive(Deserialize)]
pub struct Vault {
    _founding: Option<Unread>,
    pub genesis: Option<(Genesis, Vec<Signature>)>,
    #[serde(deserialize_with = "seeds")]
    pub seeds: BTreeMap<SeedEpoch, HeldSeeds>,
    /// Of ceremonies whose outcome the vault has not been saved since.
    #[serde(deserialize_with = "seeds")]
    pub signed_seeds: BTreeMap<(SeedEpoch, Vec<OperatorId>), HeldSeeds>,
    _epoch_seen: Option<(SeedEpoch, Time)>,
    pub erased: ErasedEpochs,
    _unused_for: BTreeMap<SeedEpoch, Duration>,
    _announced: (u32, Vec<[u8; 16]>),
    pub rebuilding: bool,
    _grace_used: BTreeMap<String, u64>,
    pub homes: BTreeMap<(DeploymentId, u16), String>,
}

#[derive(Deserialize)]
pub struct Sheet {
    program: Digest,
    epoch: SeedEpoch,
    shard: Shard,
    party: Party,
    salt: [u8; 16],
    bids: Vec<Bid>,
    clear: Bytes,
    sealed: Bytes,
    signature: Signature,
}

impl Sheet {
    /// It has the same id. It has yet to be addressed to its party's intake shard.
    pub fn carry(self, genesis: Digest) -> sheet::Sheet {
        let header = Header {
            program: self.program,
            epoch: self.epoch,
            shard: self.shard,
            party: self.party,
            salt: self.salt,
            bids: self.bids,
            clear: self.clear,
            loads: Vec::new(),
            carried_rows: None,
            carried: Some(Box::new(Carried {
                genesis,
                shard: self.shard.index,
            })),
        };
        sheet::Sheet {
            header,
            sealed: self.sealed,
            signature: self.signature,
        }
    }
}

#[derive(Deserialize)]
pub struct Record {
    _head: Certificate<Head>,
    _shard: Shard,
    _agreed_set: Digest,
    pub results_root: Digest,
    pub carry_digest: Digest,
    _size: [u64; 3],
    _proof: merkle::Proof,
    _seals: Vec<Signed<Seal>>,
    _struck: BookPrefix,
    _books: Vec<Vec<u32>>,
    pub sheets: Vec<Sheet>,
    _struck_sheets: Vec<Sheet>,
    pub results: Vec<AuctionResult>,
    pub carry: Carry,
}

#[derive(Deserialize)]
enum IntakeRecord {
    Sheet(Box<Sheet>),
    Book(Vec<u32>),
    Copy {
        _book: (OperatorId, u32),
        _start: u32,
        _indexes: Vec<u32>,
    },
    Closed(u64),
    Sightings(u32, Vec<SheetSighting>),
}

#[derive(Deserialize)]
pub struct VersionRange {
    floor: u64,
    mark: [u8; 8],
}

#[derive(Deserialize)]
pub enum Origin {
    Chosen(VersionRange),
    Given,
    TakenBack,
    ChosenUnread(VersionRange),
}

impl Origin {
    /// Like its sheet, a range has yet to be addressed to the party's intake shard.
    pub fn carry(self) -> client::Origin {
        let carry = |VersionRange { floor, mark }| versions::VersionRange {
            floor,
            mark,
            shard: 0,
        };
        match self {
            Self::Chosen(range) => client::Origin::Chosen(carry(range)),
            Self::Given => client::Origin::Given,
            Self::TakenBack => client::Origin::TakenBack,
            Self::ChosenUnread(range) => client::Origin::ChosenUnread(carry(range)),
        }
    }
}

#[derive(Deserialize)]
pub enum BidderRecord {
    Sheet {
        id: Digest,
        sheet: Box<Sheet>,
        values: Vec<Option<String>>,
        origin: Origin,
    },
    /// It was signed for the old genesis, so the rest is not read.
    Receipt,
    Fate(Digest, Fate),
    Objection(Digest, Refusal),
    /// The start of a head.
    Read(Window),
    Awaited,
    Rivalry,
}

/// What a worker answers for in one shard of a window.
#[derive(Default)]
pub struct Book {
    pub sheets: Vec<SightedSheet>,
    /// The count of moves under which the worker stopped taking bids, if it did.
    pub closed: Option<u64>,
}

impl DataFolder<'_> {
    pub fn vault(&self) -> Result<Vault> {
        for name in self.names("vault-")?.iter().rev() {
            if let Some(record) = self.read(name)?.pop() {
                let contents = record.strip_prefix(&FORMAT.to_le_bytes());
                let contents =
                    contents.with_context(|| format!("{self} is not in format {FORMAT}"))?;
                let (vault, _) = codec::decode_start(contents)
                    .with_context(|| format!("{self} has no founded cluster"))?;
                return Ok(vault);
            }
        }
        bail!("{self} is not the folder of a control node that has run in format {FORMAT}")
    }

    /// The final blocks.
    pub fn log(&self) -> Result<Vec<Final>> {
        let pieces = self.names("log-piece-")?;
        let mut log: Vec<Final> = self.read_all(self.names("log-final-")?)?;
        let mut tip = 0;
        for lot in &mut log {
            // Of a long lot, the volume has only the end.
            let prefix = format!("log-piece-{tip:020}-");
            let mut blocks: Vec<Block> =
                self.read_all(pieces.iter().filter(|it| it.starts_with(&prefix)))?;
            tip = lot.view();
            if !blocks.is_empty() {
                lot.descendants =
                    blocks.split_off(blocks.partition_point(|block| block.view <= tip));
                lot.blocks = blocks;
            }
        }
        Ok(log)
    }

    /// Every block that this node has voted to finalize is among these, or is final on this disk.
    pub fn pending_blocks(&self) -> Result<Vec<Block>> {
        self.read_all(self.names("log-shelf-")?)
    }

    pub fn shards_with_books(&self) -> Result<Vec<Shard>> {
        let parse = |name: &String| {
            let (deployment, rest) = name.strip_prefix("intake-d")?.split_once("-r")?;
            let (round, rest) = rest.split_once("-s")?;
            let (stage, index) = rest.split_once('-')?;
            let window = Window {
                deployment: deployment.parse().ok()?,
                round: round.parse().ok()?,
                stage: stage.parse().ok()?,
            };
            Some(window.shard(index.parse().ok()?))
        };
        Ok(self.names("intake-")?.iter().filter_map(parse).collect())
    }

    pub fn book(&self, shard: Shard, genesis: Digest) -> Result<Book> {
        let mut book = Book::default();
        let mut held = Vec::new();
        let mut booked = Vec::new();
        let damaged = || format!("{self} has a damaged book of {shard}");
        for record in self.read_all([journal("intake", shard)])? {
            match record {
                IntakeRecord::Sheet(sheet) => held.push(SightedSheet {
                    sheet: sheet.carry(genesis),
                    sightings: Vec::new(),
                }),
                IntakeRecord::Book(indexes) => booked.extend(indexes),
                IntakeRecord::Copy { .. } => {}
                IntakeRecord::Closed(moves) => book.closed = Some(moves),
                IntakeRecord::Sightings(index, sightings) => {
                    held.get_mut(index as usize)
                        .with_context(damaged)?
                        .sightings = sightings;
                }
            }
        }
        for index in booked {
            book.sheets
                .push(held.get(index as usize).with_context(damaged)?.clone());
        }
        Ok(book)
    }

    /// `None` if it is not here, or is damaged or cut short. The other operators have it too.
    pub fn record(&self, shard: Shard) -> Option<Record> {
        codec::decode(&self.read(&journal("record", shard)).ok()?.concat()).ok()
    }

    pub fn has_served(&self, deployment: DeploymentId, index: u16) -> Result<bool> {
        Ok(!self
            .read(&format!("mark-d{deployment}-{index}"))?
            .is_empty())
    }
}

fn journal(kind: &str, Shard { window, index }: Shard) -> String {
    format!(
        "{kind}-d{}-r{}-s{}-{index}",
        window.deployment, window.round, window.stage
    )
}
