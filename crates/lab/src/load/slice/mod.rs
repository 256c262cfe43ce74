//! One machine's share of a load that is too large for one.
//!
//! A slice plays its own parties, whose carriers bid across the whole market. So no
//! slice hears all of an auction's private outputs. Each hashes every output that it hears, and
//! adds the hashes up by the slice of the auction. Each also works out the central program's
//! results for its own auctions, and adds those up in the same way. [`SliceReport::merge`] checks
//! that what was heard comes to what was expected.

mod market;

pub use market::Traffic;

use anyhow::{Context, Result, anyhow, ensure};
use bulkhead_devnet::{
    play::{Company, PlayedRound, Round, Script},
    report::{Figures, RunReport, Waits},
};
use bulkhead_language::ir::Program;
use bulkhead_primitives::{AuctionId, Digest, Party};
use bulkhead_protocol::circuits::Cost;
use bulkhead_workload::{
    Listing, Lots, ResultRow, Row, Tidewater, Workload, can_be_checked, evaluate_under,
};
use market::Market;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::Duration,
};

/// What all slices of a load have in common.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub deployment: String,
    pub source: String,
    pub whole: Traffic,
    /// At most the number of carriers, of shippers and of auctions.
    pub slices: u32,
    /// See [`Play::posted`](bulkhead_devnet::play::Play::posted).
    pub posted: bool,
}

pub struct Slice {
    load: Load,
    central: Program,
    market: Market,
    index: u32,
    window: Duration,
}

/// Tells a row from the others of its round: its auction, input, party, slot and version. A report
/// numbers auctions as the market does, unless it says otherwise.
type RowName = (AuctionId, usize, u64, u8, u64);

fn name(row: &Row) -> RowName {
    (
        row.auction,
        row.input,
        row.party.to_word(),
        row.slot,
        row.version,
    )
}

/// What one machine of a load generator measured.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SliceReport {
    pub load: Load,
    pub index: u32,
    pub rounds: Vec<SliceRound>,
    /// Of the whole load, since the operators say it of every shard.
    pub cost: Cost,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SliceRound {
    pub figures: Figures,
    /// For each auction of the market, the wait of this slice's slowest recipient, or 0 if it has
    /// none.
    waits_us: Vec<u64>,
    /// For each slice's auctions, the sum of the outputs that this slice heard.
    heard: Vec<u64>,
    /// The sum of the central program's outputs in this slice's auctions, if all rows of the other
    /// slices were saved.
    expected: u64,
    /// For each of this slice's auctions, its number in the ledger, which a result may depend on.
    numbers: Vec<AuctionId>,
    /// Those that its results show, under those numbers.
    lots: Lots,
    /// This slice's rows that were not saved.
    unsaved: BTreeSet<RowName>,
}

impl Slice {
    pub fn new(load: Load, index: u32) -> Result<Self> {
        let central = bulkhead_language::lower(&load.source)
            .map_err(|_| anyhow!("the program does not compile"))?;
        let interface = &central.interface;
        ensure!(
            interface.state_key.is_none()
                && interface.group_key.is_none()
                && can_be_checked(&central),
            "a slice checks each auction alone, so the rule must have no state, groups or secret draws"
        );
        let market = Market::new(&load.whole, interface, load.slices)?;
        Ok(Self {
            load,
            central,
            market,
            index,
            window: Duration::ZERO,
        })
    }

    /// Has generated rounds [keep their pace](Tidewater::keep_pace) in a window of this length.
    pub fn played_in(self, window: Duration) -> Self {
        Self { window, ..self }
    }

    /// Sums up a round for the report, using every core.
    pub fn sum_up(&self, played: PlayedRound) -> SliceRound {
        let round = played.round - u64::from(self.load.posted);
        let number_of = |auction| played.numbering.number_of(auction);
        let mut unsaved = BTreeSet::new();
        if played.figures.bids_saved != played.figures.bids_sent {
            let saved: BTreeSet<RowName> = played.saved.iter().map(name).collect();
            for mut row in self.market.rows_from(round, self.index) {
                let in_market = name(&row);
                row.auction = number_of(row.auction);
                if !saved.contains(&name(&row)) {
                    unsaved.insert(in_market);
                }
            }
        }

        let mut slice_of = BTreeMap::new();
        for slice in 0..self.load.slices {
            for auction in self.market.auction_numbers(round, slice) {
                slice_of.insert(number_of(auction), slice as usize);
            }
        }
        let mut heard = vec![0_u64; self.load.slices as usize];
        heard[self.index as usize] = sum(played.lines.iter().map(hash_outputs));
        for line in &played.lines_elsewhere {
            if let Some(&slice) = slice_of.get(&line.auction) {
                heard[slice] = heard[slice].wrapping_add(hash_private_outputs(line));
            }
        }

        let wait_us = |auction| {
            let wait = played.waits.get(&number_of(auction));
            wait.map_or(0, |wait| wait.as_micros() as u64)
        };
        let own = self.market.auction_numbers(round, self.index);
        let numbers: Vec<AuctionId> = own.map(number_of).collect();
        let mut lines = played.lines;
        // The market counts rounds without the one in which the first auctions are posted.
        for line in &mut lines {
            line.round = round;
        }
        let lots = Lots::published_in(&self.central, &lines);
        SliceRound {
            waits_us: (0..self.market.count_auctions(round))
                .map(wait_us)
                .collect(),
            expected: self.expect(round, self.index, &numbers, &lots, &unsaved),
            figures: played.figures,
            heard,
            numbers,
            lots,
            unsaved,
        }
    }

    /// The sum of the central program's outputs in a slice's auctions, which have these numbers in
    /// the ledger.
    fn expect(
        &self,
        round: u64,
        slice: u32,
        numbers: &[AuctionId],
        lots: &Lots,
        unsaved: &BTreeSet<RowName>,
    ) -> u64 {
        let mut column = Round {
            auctions: self.market.auctions(round, slice),
            rows: self.market.rows_into(round, slice),
            window_ms: Vec::new(),
        };
        column.rows.retain(|row| !unsaved.contains(&name(row)));
        let first = self.market.auction_numbers(round, slice).start;
        column.renumber(round, |auction| numbers[(auction - first) as usize]);
        let Round {
            auctions, mut rows, ..
        } = column;
        rows.sort_by_key(|row| row.auction);
        let expect_of = |some: &[Listing]| {
            let start = |auction| rows.partition_point(|row| row.auction < auction);
            let part = Workload {
                interface: self.central.interface.clone(),
                members: Vec::new(),
                rounds: round + 1,
                window_ms: Vec::new(),
                auctions: some.to_vec(),
                rows: rows[start(some[0].auction)..start(some[some.len() - 1].auction + 1)]
                    .to_vec(),
            };
            sum(evaluate_under(&self.central, &part, lots, 0)
                .expect("the load board's rules have short lists")
                .iter()
                .map(hash_outputs))
        };
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let each = auctions.len().div_ceil(cores).max(1);
        thread::scope(|scope| {
            let threads: Vec<_> = auctions
                .chunks(each)
                .map(|some| scope.spawn(move || expect_of(some)))
                .collect();
            sum(threads
                .into_iter()
                .map(|thread| thread.join().unwrap_or_default()))
        })
    }
}

fn sum(hashes: impl Iterator<Item = u64>) -> u64 {
    hashes.fold(0, u64::wrapping_add)
}

fn hash(mut output: Json) -> u64 {
    output.sort_all_objects();
    let digest = Digest::of_bytes(output.to_string().as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

fn hash_private_outputs(line: &ResultRow) -> u64 {
    let outputs = line.private().into_iter().flatten();
    sum(outputs.map(|(party, outputs)| hash(json!([line.auction, party, outputs]))))
}

/// The public outputs count once, at the auction's own slice.
fn hash_outputs(line: &ResultRow) -> u64 {
    let public = hash(json!([line.auction, line.public(), line.guilty()]));
    public.wrapping_add(hash_private_outputs(line))
}

impl Script for Slice {
    fn parties(&self) -> Vec<Party> {
        self.market.parties(self.index)
    }

    fn everybody(&self) -> Vec<Party> {
        let slices = 0..self.load.slices;
        let mut parties = Vec::from_iter(slices.flat_map(|slice| self.market.parties(slice)));
        parties.sort_unstable();
        parties
    }

    fn rounds(&self) -> u64 {
        self.market.rounds()
    }

    fn auctions(&self, round: u64) -> Vec<Listing> {
        self.market.auctions(round, self.index)
    }

    fn round(&self, round: u64) -> Round {
        let mut rows = self.market.rows_from(round, self.index);
        if let Traffic::Generated(_) = self.load.whole {
            for row in &mut rows {
                row.at_ms = Tidewater::keep_pace(row.at_ms, self.window.as_millis() as u64);
            }
        }
        Round {
            auctions: self.auctions(round),
            rows,
            window_ms: self.market.window_ms(),
        }
    }

    fn market(&self, round: u64) -> Vec<Listing> {
        (0..self.load.slices)
            .flat_map(|slice| self.market.auctions(round, slice))
            .collect()
    }

    fn company(&self) -> Option<Company> {
        let auctions = self.market.count_auctions(0).into();
        Some(Company {
            index: self.index,
            slices: self.load.slices,
            auctions,
        })
    }
}

impl SliceReport {
    /// Fails if a slice is missing or any result was wrong.
    pub fn merge(mut reports: Vec<Self>) -> Result<RunReport> {
        reports.sort_by_key(|report| report.index);
        let load = reports
            .first()
            .context("there are no reports")?
            .load
            .clone();
        for pair in reports.windows(2) {
            ensure!(
                pair[0].load == pair[1].load,
                "the reports are of different loads"
            );
            ensure!(
                pair[0].index != pair[1].index,
                "slice {} is there twice",
                pair[0].index
            );
        }
        let judge = Slice::new(load.clone(), 0)?;
        for index in 0..load.slices {
            let report = match reports.get(index as usize) {
                Some(report) if report.index == index => report,
                _ => anyhow::bail!("slice {index} is missing"),
            };
            let is_whole = report.rounds.len() as u64 == judge.rounds()
                && (0..)
                    .zip(&report.rounds)
                    .all(|(round, part)| judge.is_whole(round, part));
            ensure!(is_whole, "the report of slice {index} is incomplete");
        }
        ensure!(
            reports.len() == load.slices as usize,
            "there are more reports than slices"
        );

        let mut rounds = Vec::new();
        for round in 0..judge.rounds() {
            let parts: Vec<&SliceRound> = reports
                .iter()
                .map(|report| &report.rounds[round as usize])
                .collect();
            judge.check(round, &parts)?;
            rounds.push(add_figures(&parts));
        }
        Ok(RunReport::of(&rounds).with_cost(reports[0].cost))
    }
}

impl Slice {
    fn is_whole(&self, round: u64, part: &SliceRound) -> bool {
        part.heard.len() == self.load.slices as usize
            && part.waits_us.len() == self.market.count_auctions(round) as usize
    }

    fn check(&self, round: u64, parts: &[&SliceRound]) -> Result<()> {
        let unsaved: BTreeSet<RowName> = parts
            .iter()
            .flat_map(|part| &part.unsaved)
            .copied()
            .collect();
        for (slice, own) in (0..).zip(parts) {
            let auctions = self.market.auction_numbers(round, slice);
            ensure!(
                own.numbers.len() == auctions.len(),
                "the report of slice {slice} is incomplete"
            );
            // A slice cannot know which of the others' rows were refused. If any were, its auctions
            // are done again.
            let is_stale = unsaved
                .iter()
                .any(|row| auctions.contains(&row.0) && !own.unsaved.contains(row));
            let expected = if is_stale {
                self.expect(round, slice, &own.numbers, &own.lots, &unsaved)
            } else {
                own.expected
            };
            let heard = sum(parts.iter().map(|part| part.heard[slice as usize]));
            ensure!(
                heard == expected,
                "in round {round}, a result among auctions {auctions:?} is wrong"
            );
        }
        Ok(())
    }
}

fn add_figures(parts: &[&SliceRound]) -> Figures {
    let mut figures = Figures::default();
    for part in parts {
        figures.add(&part.figures);
    }
    // An auction has recipients in many slices, and counts once, at the slowest.
    figures.close_to_result = Waits::default();
    for auction in 0..parts[0].waits_us.len() {
        let slowest = parts
            .iter()
            .map(|part| part.waits_us[auction])
            .max()
            .unwrap_or(0);
        figures
            .close_to_result
            .note(Duration::from_micros(slowest), 1);
    }
    figures
}

#[cfg(test)]
mod tests;
