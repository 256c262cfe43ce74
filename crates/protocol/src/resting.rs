//! Terms that rest from one run of a load to the next: rules RT1 to RT6 of `docs/protocol/computing.md`.
//!
//! The ledger has a load's sealed terms for one round. From then on one shard of each window keeps
//! them, under a pad that nobody holds, and certifies them with its results. Which shard that is, and
//! what it keeps, follows from the listing and the agreed sets. So a worker and an auditor both work
//! it out here, and only the worker goes on to the pads.

#[cfg(test)]
mod tests;

use crate::{
    account::KeyBytes,
    input_schema::InputSchema,
    load::{LoadId, RoundLoads, RunEnd},
    record::Carry,
    salt::ShardSalt,
    shards::Routing,
    shuffle::Fragment,
    standing::{BidEntry, resolve},
};
use bulkhead_mpc_core::{PadStart, RestingName};
use bulkhead_primitives::{AuctionId, Digest, Party, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A load ends with the run in which its terms have changed so often. Otherwise its poster could raise
/// its reserve step by step, and so find the lowest bid.
pub const CHANGES_MAX: u8 = 3;
/// The version that a resting row has in its auction. It is the lowest, so a bid replaces it.
pub const RESTING_VERSION: u64 = 0;

/// What rests of one load. A load without terms, which has never had any, has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestingLoad {
    pub load: LoadId,
    /// In how many runs its poster has changed its terms.
    pub changes: u8,
    /// By rising party, input and slot.
    pub rows: Vec<RestingRow>,
}

/// One bid that counts in every run.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestingRow {
    pub party: Party,
    pub input: u8,
    pub slot: u8,
    /// Selects its pad in every epoch.
    pub name: RestingName,
    pub plaintext: Bytes,
    pub ciphertext: Bytes,
}

impl RestingLoad {
    /// The most that one takes in a record, besides its rows.
    pub const BYTES_MAX: u64 = 16;

    pub fn decode(entry: &[u8]) -> Result<Self, codec::Malformed> {
        codec::decode(entry)
    }

    /// The load of an encoded one.
    pub fn load_of(entry: &[u8]) -> Result<LoadId, codec::Malformed> {
        Ok(codec::decode_start(entry)?.0)
    }
}

impl RestingRow {
    /// The most that one takes in a record, besides its plaintext and its ciphertext.
    pub const BYTES_MAX: u64 = 32;
}

/// Which pad is on a row that a window has.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RowPad {
    /// Its resting pad, in the epoch of the window before.
    Resting,
    /// That of the sheet which posted its load, in the round before.
    Posted(SheetPad),
    /// That of a sheet of this window.
    Sent(SheetPad),
}

/// A place in the pad of one of a party's sheets.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SheetPad {
    pub start: PadStart,
    pub later_key: Option<KeyBytes>,
    pub offset: u32,
}

impl SheetPad {
    /// A party's key, a place in a pad and a ciphertext fix a value. So whatever becomes of windows,
    /// shards or agreed sets, two values never get one name.
    fn name(&self, ciphertext: &[u8]) -> RestingName {
        RestingName::of(&Digest::of(
            "resting row",
            &(self.start, self.offset, ciphertext),
        ))
    }
}

/// Says which loads' terms one shard keeps in the first window of a round.
pub struct Keeper<'a> {
    listed: &'a RoundLoads,
    routing: &'a Routing,
    index: u16,
    ended: BTreeSet<LoadId>,
}

impl<'a> Keeper<'a> {
    pub fn new(listed: &'a RoundLoads, routing: &'a Routing, index: u16) -> Self {
        Self {
            listed,
            routing,
            index,
            ended: listed.ended().map(|end| end.load.id).collect(),
        }
    }

    /// Whether this shard takes the terms that shard `from` of the window before has left. They go
    /// where their load runs, and otherwise stay, unless that shard has ended.
    pub fn takes(&self, load: LoadId, from: u16) -> bool {
        !self.ended.contains(&load) && self.is_ours(load, from.into())
    }

    fn is_ours(&self, load: LoadId, place: u64) -> bool {
        match self.listed.auction_of(load) {
            Some(auction) => self.clears(auction),
            None => place % u64::from(self.routing.shards()) == u64::from(self.index),
        }
    }

    fn clears(&self, auction: AuctionId) -> bool {
        let clearing = self.routing.clearing_shard(auction);
        clearing.is_some_and(|shard| shard.index() == self.index)
    }

    /// The terms of the loads that this listing has made.
    pub fn posted(&self) -> KeptTerms {
        let mut kept = KeptTerms::default();
        for sheet in &self.listed.terms {
            for row in sheet
                .rows
                .iter()
                .filter(|it| self.is_ours(it.load, it.load))
            {
                let pad = SheetPad {
                    start: sheet.pad,
                    later_key: sheet.later_key,
                    offset: row.offset,
                };
                let resting = RestingRow {
                    party: sheet.party,
                    input: row.input,
                    slot: 0,
                    name: pad.name(&row.ciphertext),
                    plaintext: row.plaintext.clone(),
                    ciphertext: row.ciphertext.clone(),
                };
                let rows = &mut kept.0.entry(row.load).or_default().rows;
                rows.push((resting, RowPad::Posted(pad)));
            }
        }
        kept
    }

    /// Whether a load runs in this shard, and its terms are not among these.
    pub fn lacks_any(&self, kept: &KeptTerms) -> bool {
        let mut runs = (self.listed.first_auction..).zip(&self.listed.runs);
        runs.any(|(auction, run)| !kept.0.contains_key(&run.id) && self.clears(auction))
    }
}

/// The terms that one shard keeps while it clears the first window of a round.
#[derive(Debug, Default)]
pub struct KeptTerms(BTreeMap<LoadId, Kept>);

#[derive(Debug, Default)]
struct Kept {
    changes: u8,
    rows: Vec<(RestingRow, RowPad)>,
}

/// A poster's line in its own auction, with the row that would rest if it stands.
type Line = BidEntry<Option<usize>>;

impl KeptTerms {
    /// Adds what the window before has left of a load.
    pub fn inherit(&mut self, left: RestingLoad) {
        let rows = left.rows.into_iter().map(|row| (row, RowPad::Resting));
        let kept = Kept {
            changes: left.changes,
            rows: rows.collect(),
        };
        self.0.insert(left.load, kept);
    }

    /// The rows of the loads that run, each with its auction.
    pub fn of_runs<'a>(
        &'a self,
        listed: &'a RoundLoads,
    ) -> impl Iterator<Item = (AuctionId, &'a RestingRow, &'a RowPad)> {
        let running = self.0.iter();
        let running = running.filter_map(|(load, kept)| Some((listed.auction_of(*load)?, kept)));
        running
            .flat_map(|(auction, kept)| kept.rows.iter().map(move |(row, pad)| (auction, row, pad)))
    }

    /// Lets the posters' own bids replace their terms, and leaves only the loads that may run again.
    /// Gives, rising, the auctions whose loads may not, because their terms have changed too often.
    pub fn amend(&mut self, listed: &RoundLoads, changes: Changes) -> Vec<AuctionId> {
        let Changes {
            lines,
            mut rows,
            overdrawn,
        } = changes;
        let mut spent = Vec::new();
        for (auction, mut lines) in lines {
            let Some(run) = listed.run_of(auction) else {
                continue;
            };
            let kept = self.0.entry(run.id).or_default();
            for (row, pad) in std::mem::take(&mut kept.rows) {
                lines.push(BidEntry {
                    party: row.party,
                    input: row.input,
                    slot: row.slot,
                    version: RESTING_VERSION,
                    withdrawn: false,
                    content: Some(rows.len()),
                });
                rows.push((row, pad));
            }
            lines.sort_unstable();
            let equivocators = resolve(&lines, |line| {
                kept.rows.extend(line.content.map(|it| rows[it].clone()));
            });
            kept.changes += 1;
            // Nobody can tell which terms an equivocator wants, and to run without any could cost it more.
            let is_void = !equivocators.is_empty() || overdrawn.contains(&run.poster);
            if is_void || kept.changes >= CHANGES_MAX {
                self.0.remove(&run.id);
                spent.push(auction);
            }
        }
        for run in listed.runs.iter().filter(|run| run.is_last) {
            self.0.remove(&run.id);
        }
        spent
    }

    /// By rising load.
    pub fn rows_mut(&mut self) -> impl Iterator<Item = &mut (RestingRow, RowPad)> {
        self.0.values_mut().flat_map(|kept| &mut kept.rows)
    }

    /// What the window hands on. Every row must be under its resting pad by now.
    pub fn hand_on(self) -> Carry {
        let entries = self.0.into_iter().map(|(load, Kept { changes, rows })| {
            let rows = rows.into_iter().map(|(row, _)| row).collect();
            codec::encode(&RestingLoad {
                load,
                changes,
                rows,
            })
        });
        Carry(entries.collect())
    }
}

/// What posters have bid in those of their own auctions that may not be the last.
#[derive(Default)]
pub struct Changes {
    lines: BTreeMap<AuctionId, Vec<Line>>,
    rows: Vec<(RestingRow, RowPad)>,
    overdrawn: BTreeSet<Party>,
}

impl Changes {
    /// None of the `overdrawn` parties' bids stands.
    pub fn new(overdrawn: BTreeSet<Party>) -> Self {
        Self {
            overdrawn,
            ..Self::default()
        }
    }

    /// Takes each fragment of the agreed sets once, in any order. A bid for an input that may not
    /// rest, or beyond slot 0, is a change too, but counts only in this run.
    pub fn add(
        &mut self,
        fragment: &Fragment,
        listed: &RoundLoads,
        schema: &InputSchema,
        may_rest: &[bool],
    ) {
        if !schema.may_post(fragment.party) {
            return;
        }
        let mut plaintext = &fragment.plaintext[..];
        let mut ciphertext = &fragment.ciphertext[..];
        for row in &fragment.rows {
            let bid = row.bid;
            let input = usize::from(bid.input);
            let (plaintext_bytes, ciphertext_bytes) = schema.sizes_of(&bid);
            let plaintext = plaintext.split_off(..plaintext_bytes).unwrap_or_default();
            let ciphertext = ciphertext.split_off(..ciphertext_bytes).unwrap_or_default();
            let run = listed.run_of(bid.auction);
            let is_own = run.is_some_and(|run| run.poster == fragment.party && !run.is_last);
            if !is_own || schema.inputs[input].of_group {
                continue;
            }
            let rests = may_rest[input] && bid.slot == 0 && !bid.withdrawn;
            self.lines.entry(bid.auction).or_default().push(BidEntry {
                party: fragment.party,
                input: bid.input,
                slot: bid.slot,
                version: bid.version,
                withdrawn: bid.withdrawn,
                content: rests.then_some(self.rows.len()),
            });
            if rests {
                let pad = SheetPad {
                    start: PadStart::of(&fragment.header),
                    later_key: fragment.later_key(schema).copied(),
                    offset: row.offset,
                };
                let resting = RestingRow {
                    party: fragment.party,
                    input: bid.input,
                    slot: bid.slot,
                    name: pad.name(ciphertext),
                    plaintext: Bytes::copy_from_slice(plaintext),
                    ciphertext: Bytes::copy_from_slice(ciphertext),
                };
                self.rows.push((resting, RowPad::Sent(pad)));
            }
        }
    }
}

/// What one shard's record has of loads. It is empty under a rule that has no poster.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadRecord {
    /// In a round's first window, the encoded [`News`](crate::load::News) of the parties whose sheets
    /// this shard takes, by rising party. It comes first, so that it can be read by itself.
    pub news: Vec<(Party, Bytes)>,
    /// Of the shard's runs that are their loads' last, in this stage or an earlier one, by rising auction.
    pub run_ends: Vec<(AuctionId, RunEnd)>,
    /// Each entry is an encoded [`RestingLoad`], by rising load.
    pub resting: Carry,
}

impl LoadRecord {
    /// The news that shard `index` records.
    pub fn news_in(listed: &RoundLoads, routing: &Routing, index: u16) -> Vec<(Party, Bytes)> {
        let news = listed.news.iter();
        let ours = news.filter(|(party, _)| routing.intake_shard(**party).index() == index);
        ours.map(|(party, news)| (*party, codec::encode(news)))
            .collect()
    }

    /// Adds the ends of this stage, and lets go of those loads' terms. An award is never taken back.
    pub fn end_runs(
        &mut self,
        listed: &RoundLoads,
        ends: impl IntoIterator<Item = (AuctionId, RunEnd)>,
    ) {
        let mut all = BTreeMap::from_iter(std::mem::take(&mut self.run_ends));
        for (auction, end) in ends {
            let known = all.entry(auction).or_insert(end);
            if *known == RunEnd::TermsSpent {
                *known = end;
            }
        }
        self.resting.0.retain(|entry| {
            let auction = RestingLoad::load_of(entry)
                .ok()
                .and_then(|it| listed.auction_of(it));
            auction.is_none_or(|auction| !all.contains_key(&auction))
        });
        self.run_ends = all.into_iter().collect();
    }
}

/// The digests of all that a shard hands on, so that another shard can check one page at a time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandOver {
    /// Of the pages of its carry.
    pub carry: Vec<Digest>,
    /// Of the pages of its resting terms.
    pub resting: Vec<Digest>,
    /// Of its news and its runs' ends. `None` if it records nothing of loads.
    pub ends: Option<Digest>,
    pub salt: ShardSalt,
}

impl HandOver {
    pub fn of(carry: &Carry, loads: &LoadRecord, salt: ShardSalt) -> Self {
        let has_loads = *loads != LoadRecord::default();
        Self {
            carry: carry.page_digests(),
            resting: loads.resting.page_digests(),
            ends: has_loads.then(|| Digest::of("ends of loads", &(&loads.news, &loads.run_ends))),
            salt,
        }
    }

    /// The [`carry`](crate::results::ShardResult::carry) of a shard result.
    pub fn digest(&self) -> Digest {
        if self.resting.is_empty() && self.ends.is_none() {
            return self.salt.cover(Digest::of("carry", &self.carry));
        }
        let all = (&self.carry, &self.resting, self.ends);
        self.salt.cover(Digest::of("carry and loads", &all))
    }
}
