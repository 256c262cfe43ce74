//! What the nodes and the bidders kept in their journals.

use super::{
    FORMAT,
    entries::{Genesis, Unread},
};
use crate::{
    convert,
    nodes::data_folder::DataFolder,
    twelve::{
        journals::{self as client, Fate},
        protocol::{
            erasure::ErasedEpochs,
            record::Carry,
            results::{AuctionResult, Head},
            seal::{BookPrefix, Seal},
            sheet::{self, Bid, Carried, Header, Refusal},
            sighting::SheetSighting,
            versions,
        },
    },
};
use anyhow::{Context, Result, bail};
use bulkhead_consensus::Final;
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{
    Certificate, DeploymentId, Digest, OperatorId, Party, SeedEpoch, Shard, Signature, Signed,
    Time, Window, codec, merkle,
};
use bulkhead_protocol::sighting::SightedSheet;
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
    pub fn carry(self, genesis: Digest) -> bulkhead_protocol::sheet::Sheet {
        convert::sheet(self.in_format_12(genesis))
    }

    pub fn in_format_12(self, genesis: Digest) -> sheet::Sheet {
        let header = Header {
            program: self.program,
            epoch: self.epoch,
            shard: self.shard,
            party: self.party,
            salt: self.salt,
            bids: self.bids,
            clear: self.clear,
            postings: Vec::new(),
            terms: Vec::new(),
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
    pub(super) fn vault(&self) -> Result<Vault> {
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
    pub(super) fn log(&self) -> Result<Vec<Final>> {
        let mut log: Vec<Final> = self.read_all(self.names("log-final-")?)?;
        self.add_pieces(0, &mut log)?;
        Ok(log)
    }

    pub(super) fn shards_with_books(&self) -> Result<Vec<Shard>> {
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

    pub(super) fn book(&self, shard: Shard, genesis: Digest) -> Result<Book> {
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
                        .sightings = convert::same(&sightings);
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
    pub(super) fn record(&self, shard: Shard) -> Option<Record> {
        codec::decode(&self.read(&journal("record", shard)).ok()?.concat()).ok()
    }

    pub(super) fn has_served(&self, deployment: DeploymentId, index: u16) -> Result<bool> {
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
