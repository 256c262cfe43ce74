//! The records of published windows, in today's form.
//!
//! Results and carries keep every byte. Sheets go from the shard of their auction to that of their
//! party, so the old seals do not fit them. A record gets one book of all its sheets, under a seal that
//! nobody has signed. The new head certifies that as it does any seal.

use super::journals;
use crate::{convert, twelve::protocol as old};
use bulkhead_primitives::{Digest, OperatorId, Shard, Signature, Signed, Window, codec};
use bulkhead_protocol::{
    record::{Carry, Record, RecordSize},
    resting::{HandOver, LoadRecord},
    results::{AuctionResult, Publication, ShardResult, results_tree},
    salt::ShardSalt,
    seal::{BookPrefix, Seal, agreed_set_digest},
    shards::IntakeShard,
    sheet::{Sheet, SheetId},
    shuffle::{Participation, ParticipationBuilder},
};
use std::collections::BTreeMap;

/// A record that has no head yet.
pub struct Draft {
    shard: Shard,
    sheets: BTreeMap<SheetId, Sheet>,
    results: Vec<AuctionResult>,
    carry: Carry,
    participation: Participation,
}

/// Sends a carried sheet to its party's intake shard.
pub fn readdress(mut sheet: Sheet, shards: u16) -> Sheet {
    sheet.header.shard.index = IntakeShard::of(sheet.header.party, shards).index();
    sheet
}

impl Draft {
    /// From the old records of all of a window's shards. `None` if one is not what it says.
    pub fn all(
        window: Window,
        records: Vec<journals::Record>,
        genesis: Digest,
    ) -> Option<Vec<Self>> {
        let shards = records.len() as u16;
        let mut drafts = Vec::new();
        let mut sheets = Vec::new();
        for (index, old) in (0..).zip(records) {
            let results = Vec::from_iter(old.results.into_iter().map(convert::auction_result));
            let carry = convert::carry(old.carry);
            if results_tree(&results).root() != old.results_root
                || HandOver::of(&carry, &LoadRecord::default(), ShardSalt::default()).digest()
                    != old.carry_digest
            {
                return None;
            }
            let mut participation = ParticipationBuilder::default();
            for sheet in old.sheets {
                let sheet = readdress(sheet.carry(genesis), shards);
                participation.add(
                    sheet.header.party,
                    sheet.header.bids.iter().map(|bid| bid.auction),
                );
                sheets.push(sheet);
            }
            drafts.push(Self {
                shard: window.shard(index),
                sheets: BTreeMap::new(),
                results,
                carry,
                participation: participation.finish(),
            });
        }
        for sheet in sheets {
            drafts[usize::from(sheet.header.shard.index)]
                .sheets
                .insert(sheet.id(&genesis), sheet);
        }
        Some(drafts)
    }

    fn seals(&self) -> Vec<Signed<Seal>> {
        let book = BookPrefix::of(&Vec::from_iter(self.sheets.keys().copied()));
        vec![Signed {
            statement: convert::seal(old::seal::Seal {
                shard: self.shard,
                incarnation: 0,
                moves: 0,
                book: convert::same(&book),
            }),
            signer: OperatorId(0),
            signature: Signature([0; 64]),
        }]
    }

    /// It is the same from every true copy of the old records.
    pub fn result(&self) -> ShardResult {
        ShardResult {
            shard: self.shard,
            agreed_set: agreed_set_digest(&self.seals(), BookPrefix::of(&[])),
            results: results_tree(&self.results).root(),
            carry: HandOver::of(&self.carry, &LoadRecord::default(), ShardSalt::default()).digest(),
            participation: self.participation.digest(ShardSalt::default()),
            record: RecordSize {
                sheets: self.sheets.len() as u64,
                sheets_bytes: self
                    .sheets
                    .values()
                    .map(|it| codec::encoded_bytes(it) as u64)
                    .sum(),
                results_bytes: codec::encoded_bytes(&(
                    &self.results,
                    &self.carry,
                    &self.participation,
                )) as u64,
            }
            .padded(ShardSalt::default()),
        }
    }

    pub fn into_record(self, publication: Publication) -> Record {
        Record {
            publication,
            seals: self.seals(),
            struck: BookPrefix::of(&[]),
            books: vec![(0..self.sheets.len() as u32).collect()],
            sheets: self.sheets.into_values().collect(),
            struck_sheets: Vec::new(),
            results: self.results,
            carry: self.carry,
            participation: self.participation,
            loads: LoadRecord::default(),
        }
    }
}
