//! Checks a record offline, trusting nothing but the operators' keys.
//!
//! It shows that five operators certified these results, in this order, for the very sets of signed
//! sheets that the log fixed; that whoever is blamed is blamed on evidence; and that opened
//! commitments are what their bidders signed. That a secret computation was right rests on the five
//! signatures, of which three are honest.

use crate::PublicRecord;
use anyhow::{Context, Result, ensure};
use bulkhead_engine::Engine;
use bulkhead_language::interface::StateKey;
use bulkhead_primitives::{AuctionId, Digest, OperatorId, Outcome, Party, PublicKey, Window};
use bulkhead_protocol::{
    ledger::{Deployment, Ledger},
    record::Record,
    results::AuctionResult,
    sheet::{Sheet, SheetId},
    standing::{BidEntry, resolve},
};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

/// What a sound record holds.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Findings {
    pub genesis: Digest,
    /// Whose signatures all the rest hangs from. It is for the auditor to know that these are the
    /// right ones.
    pub operators: Vec<PublicKey>,
    pub deployment: String,
    pub program: Digest,
    pub windows: u64,
    pub sheets: u64,
    pub bids: u64,
    pub results: u64,
    #[serde(rename = "named")]
    pub blamed: Vec<String>,
    pub named_bidders: BTreeSet<String>,
    /// The sheets that count although fewer than t + 1 of the sealed books have them.
    pub thinly_held: Vec<ThinlyHeld>,
}

/// A sheet that may count only because cheaters chose so after the close.
///
/// That is no proof of anything: an honest sheet that races the close or an outage looks the same.
/// But a sheet that was made in time and never saved, and that cheating operators booked after the
/// close, is among these, unless an honest one restarted and adopted their books.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ThinlyHeld {
    pub round: u64,
    pub stage: u8,
    pub shard: u16,
    pub sheet: SheetId,
    pub party: String,
    /// The operators whose sealed books have it.
    pub books: Vec<String>,
}

impl PublicRecord {
    /// Reads a folder, and checks every byte of it.
    pub fn audit_folder(folder: &Path) -> Result<Findings> {
        let (record, ledger) = Self::read(folder)?;
        let engine = bulkhead_deployment::load(&record.deployed(&ledger)?.program)?;
        let findings = record.check(&ledger, &engine)?;
        record.compare(folder, &engine)?;
        Ok(findings)
    }

    /// `engine` runs the deployed program.
    pub fn audit(&self, engine: &Engine) -> Result<Findings> {
        self.check(&self.ledger()?, engine)
    }

    fn check(&self, ledger: &Ledger, engine: &Engine) -> Result<Findings> {
        let deployment = self.deployed(ledger)?;
        let mut audit = Audit::new(ledger, deployment, engine)?;
        let shards = self.shards.iter().map(Record::shard);
        ensure!(
            shards.eq(crate::agreed_shards(deployment)),
            "the results are not those of the agreed windows"
        );
        for window in self.shards.chunks(deployment.program.shards.into()) {
            audit.check_window(window)?;
        }
        Ok(audit.findings())
    }
}

/// An audit that takes a deployment's windows one after another, from the first.
pub(crate) struct Audit<'a> {
    ledger: &'a Ledger,
    deployment: &'a Deployment,
    engine: &'a Engine,
    /// The link of the last window's head.
    previous: Digest,
    state_keys: BTreeSet<StateKey>,
    findings: Findings,
}

impl<'a> Audit<'a> {
    pub fn new(ledger: &'a Ledger, deployment: &'a Deployment, engine: &'a Engine) -> Result<Self> {
        ensure!(
            engine.program().hash() == deployment.program.hash,
            "another program was deployed"
        );
        let findings = Findings {
            genesis: *ledger.roster().genesis(),
            operators: ledger.roster().keys().to_vec(),
            deployment: deployment.program.name.clone(),
            program: deployment.program.hash,
            blamed: ledger.blamed().iter().map(OperatorId::to_string).collect(),
            ..Findings::default()
        };
        Ok(Self {
            ledger,
            deployment,
            engine,
            previous: Digest::ZERO,
            state_keys: BTreeSet::new(),
            findings,
        })
    }

    /// Takes every shard of the next window, in order.
    pub fn check_window(&mut self, window: &[Record]) -> Result<()> {
        let head = &window[0].publication.head.statement;
        ensure!(
            head.previous == self.previous,
            "{} does not follow from the window before it",
            head.window
        );
        for shard in window {
            ensure!(
                shard.publication.head.statement == *head,
                "{} has two heads",
                head.window
            );
            let checked = check_shard(shard, self.ledger, self.deployment, self.engine);
            checked.with_context(|| format!("shard {} is unsound", shard.shard()))?;
            self.findings.count(shard, self.engine);
            self.findings
                .thinly_held
                .extend(thinly_held(shard, self.ledger, self.engine));
        }
        crate::state::check(window, self.engine, &mut self.state_keys)
            .with_context(|| format!("the persistent state of {} is unsound", head.window))?;
        self.previous = head.link();
        self.findings.windows += 1;
        Ok(())
    }

    pub fn findings(self) -> Findings {
        self.findings
    }
}

impl Findings {
    fn count(&mut self, shard: &Record, engine: &Engine) {
        self.sheets += shard.sheets.len() as u64;
        self.bids += shard
            .sheets
            .iter()
            .map(|sheet| sheet.header.bids.len() as u64)
            .sum::<u64>();
        self.results += shard.results.len() as u64;
        let blamed = shard.results.iter().flat_map(|result| &result.blamed);
        self.named_bidders
            .extend(blamed.map(|party| engine.interface().party_name(*party)));
    }
}

/// The record has been verified, so each index in a book is that of a sheet.
fn thinly_held(record: &Record, ledger: &Ledger, engine: &Engine) -> Vec<ThinlyHeld> {
    let mut holders = vec![BTreeSet::new(); record.sheets.len() + record.struck_sheets.len()];
    for (book, seal) in record.books.iter().zip(&record.seals) {
        for index in book {
            holders[*index as usize].insert(seal.signer);
        }
    }
    let shard = record.shard();
    let mut found = Vec::new();
    for (sheet, holders) in record.sheets.iter().zip(holders) {
        if holders.len() < ledger.roster().committee().one_honest() {
            found.push(ThinlyHeld {
                round: shard.window.round,
                stage: shard.window.stage,
                shard: shard.index,
                sheet: sheet.id(ledger.roster().genesis()),
                party: engine.interface().party_name(sheet.header.party),
                books: holders.iter().map(OperatorId::to_string).collect(),
            });
        }
    }
    found
}

fn check_shard(
    record: &Record,
    ledger: &Ledger,
    deployment: &Deployment,
    engine: &Engine,
) -> Result<()> {
    let shard = record.shard();
    let program = &deployment.program;
    record.verify(ledger, &mut rand::rng())?;
    // Other seals would be another set of inputs, chosen by whoever made the record.
    ensure!(
        record.seals == ledger.seals(shard),
        "its seals are not the first in the log"
    );
    let is_struck = |sheet: &Sheet| {
        let id = sheet.id(ledger.roster().genesis());
        ledger.strikes(shard, sheet.header.party, &id)
    };
    ensure!(
        record.struck_sheets.iter().all(is_struck) && !record.sheets.iter().any(is_struck),
        "its struck sheets are not those that the log's revocations keep out"
    );
    for sheet in record.sheets.iter().chain(&record.struck_sheets) {
        ensure!(
            sheet.header.shard == shard,
            "it has a sheet of another shard"
        );
        sheet
            .clone()
            .inspect(ledger)
            .context("it has a sheet that should have been refused")?;
    }

    let listed = deployment.auctions(shard.window.round);
    let own = (0..)
        .zip(listed)
        .filter(|(auction, _)| program.shard_of(*auction) == shard.index);
    let cleared = record
        .results
        .iter()
        .map(|result| (result.auction, &result.parameters));
    let counted = record.publication.head.statement.auctions as usize == listed.len();
    ensure!(
        counted && own.eq(cleared),
        "its results are not one for each listed auction, in order"
    );

    let mut lines = lines_by_auction(record, deployment);
    for result in &record.results {
        let mut lines = lines.remove(&result.auction).unwrap_or_default();
        lines.sort_unstable();
        check_guilt(shard.window, result, &lines, engine)
            .with_context(|| format!("auction {}", result.auction))?;
    }
    Ok(())
}

/// Each line holds its bid's clear part. The sheets have been inspected, so their lengths add up.
fn lines_by_auction<'a>(
    record: &'a Record,
    deployment: &Deployment,
) -> BTreeMap<AuctionId, Vec<BidEntry<&'a [u8]>>> {
    let mut lines: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for header in record.sheets.iter().map(|sheet| &sheet.header) {
        let party = header.party;
        let mut clear = &header.clear[..];
        for bid in &header.bids {
            let input = bid.input;
            let slot = bid.slot;
            let version = bid.version;
            let withdrawn = bid.withdrawn;
            let length = if withdrawn {
                0
            } else {
                deployment.program.form.inputs[usize::from(input)].plaintext_bytes
            };
            let content = clear.split_off(..length).unwrap_or_default();
            lines.entry(bid.auction).or_default().push(BidEntry {
                party,
                input,
                slot,
                version,
                withdrawn,
                content,
            });
        }
    }
    lines
}

/// Those who are named must be those who equivocated or committed falsely, and no others.
fn check_guilt(
    window: Window,
    result: &AuctionResult,
    lines: &[BidEntry<&[u8]>],
    engine: &Engine,
) -> Result<()> {
    let mut standing = BTreeMap::new();
    let stands = |line: &BidEntry<_>| {
        standing.insert(
            (usize::from(line.input), line.party, line.slot),
            line.content,
        );
    };
    let mut guilty: BTreeSet<Party> = resolve(lines, stands).into_iter().collect();
    if let Outcome::Result { public, .. } = &result.outcome {
        let openings = engine.openings(public)?;
        let opened_inputs: BTreeSet<_> = openings.iter().map(|opening| opening.input).collect();
        for opening in openings {
            let clear = standing.remove(&(opening.input, opening.sender, opening.slot));
            let clear = clear.context("a bid was opened that does not stand")?;
            ensure!(
                engine.check_opening(window, result.auction, &opening, clear),
                "an opening is false"
            );
            if !opening.honest {
                guilty.insert(opening.sender);
            }
        }
        // Otherwise a bid could be dropped from an auction by leaving it unopened.
        let is_any_left = standing
            .keys()
            .any(|(input, ..)| opened_inputs.contains(input));
        ensure!(!is_any_left, "a standing bid was not opened");
    }
    ensure!(
        guilty.iter().eq(&result.blamed),
        "the bidders that it names are not those who cheated"
    );
    Ok(())
}
