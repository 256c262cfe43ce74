//! Checks a record offline, trusting nothing but the operators' keys.
//!
//! It shows that five operators certified these results, in this order, for the very sets of signed
//! sheets that the log fixed; that the auctions are those that were listed or posted; that each load
//! kept its terms and ended as its runs did; that whoever
//! is blamed is blamed on evidence; and that opened commitments are what their bidders signed.
//! That a secret computation was right rests on the five
//! signatures, of which three are honest.

use crate::{
    PublicRecord,
    engines::Engines,
    log::Replay,
    runs::{Runs, TermsOfRuns},
};
use anyhow::{Context, Result, ensure};
use bulkhead_engine::Engine;
use bulkhead_language::interface::StateKey;
use bulkhead_primitives::{
    AuctionId, Digest, OperatorId, Outcome, Party, PublicKey, Shard, Window,
};
use bulkhead_protocol::{
    bars::AuctionBars,
    input_schema::InputSchema,
    ledger::{Deployment, Ledger},
    load::CarriedTerms,
    record::Record,
    resting::{LoadRecord, RESTING_VERSION},
    results::AuctionResult,
    series,
    sheet::{Bid, Sheet, SheetId},
    shuffle::{Participation, ParticipationBuilder},
    standing::{BidEntry, Stands, resolve_in},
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
    /// If the rounds before this one are left out, as was asked, or since they are from before a refounding.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from_round: Option<u64>,
    pub windows: u64,
    pub sheets: u64,
    pub bids: u64,
    /// Those of them that counted for nothing, since their party was not invited or was suspended.
    #[serde(skip_serializing_if = "is_zero")]
    pub barred_bids: u64,
    /// Whom the registrar had suspended in some window.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub suspended: BTreeSet<String>,
    pub results: u64,
    #[serde(rename = "named")]
    pub blamed: Vec<String>,
    pub named_bidders: BTreeSet<String>,
    /// The sheets that count although fewer than t + 1 of the sealed books have them.
    pub thinly_held: Vec<ThinlyHeld>,
    /// The shards whose voucher is not in the log. Those of the last window are left out, since a
    /// voucher is made after its window is published.
    pub unvouched: Vec<Unvouched>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// A shard's results for which the log has no voucher.
///
/// The results stand. But an award among them may be impossible to prove, and a proof of one cannot
/// be held against this record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Unvouched {
    pub round: u64,
    pub stage: u8,
    pub shard: u16,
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
        let (record, replay) = Self::read(folder)?;
        let deployment = record.deployed(&replay.ledger)?;
        // Another release's compiler may rightly have made another program of the source.
        let ours = bulkhead_deployment::this_release();
        let is_ours = deployment.program.first_circuits.hash == ours.circuits
            && replay.ledger.has_only_run(ours);
        let engines = Engines::made_by(deployment, |program| {
            if is_ours {
                return Ok(bulkhead_deployment::recompile(program)?);
            }
            Ok(bulkhead_deployment::load(program)?)
        })?;
        let findings = record.check(&replay, &engines)?;
        record.compare(folder, &engines)?;
        Ok(findings)
    }

    /// `engine` runs a version of the deployed rule.
    pub fn audit(&self, engine: &Engine) -> Result<Findings> {
        let replay = self.replay()?;
        self.check(
            &replay,
            &Engines::beside(self.deployed(&replay.ledger)?, engine)?,
        )
    }

    fn check(&self, replay: &Replay, engines: &Engines) -> Result<Findings> {
        let deployment = self.deployed(&replay.ledger)?;

        let shards = self.shards.iter().map(Record::shard);
        ensure!(
            shards.eq(replay.agreed_shards(deployment)),
            "the results are not those of the agreed windows"
        );
        let mut auditor = Auditor::default();
        for window in self
            .shards
            .chunk_by(|one, next| one.shard().window == next.shard().window)
        {
            auditor.check_window(window, replay, engines.of(window[0].shard().window.round))?;
        }
        Ok(auditor.findings(replay, deployment))
    }
}

/// Checks a deployment's windows in their order, and keeps what ties each to the next.
#[derive(Default)]
pub(crate) struct Auditor {
    /// The link of the last head, or zero.
    previous: Digest,
    state_keys: BTreeSet<StateKey>,
    loads: LoadsSoFar,
    /// The shards of the last window, and those before it that have lacked a voucher so far.
    awaiting_vouchers: Vec<Shard>,
    counted: Findings,
}

impl Auditor {
    /// `window` has the record of each shard of the next window, and `engine` runs its round's version.
    pub fn check_window(
        &mut self,
        window: &[Record],
        replay: &Replay,
        engine: &Engine,
    ) -> Result<()> {
        let ledger = &replay.ledger;
        let head = &window[0].publication.head.statement;
        let deployment = ledger.deployment(window[0].shard().window.deployment);
        let deployment = deployment.context("the log has no such deployment")?;
        if head.window.stage == 0 && !deployment.inherits_state(head.window.round) {
            self.state_keys.clear();
        }
        // What came before a snapshot rests on the signatures of this window's head.
        if self.counted.windows == 0 && head.window != Window::first(deployment.id) {
            self.previous = head.previous;
            self.state_keys = crate::state::keys(window, engine)?;
        }
        ensure!(
            head.previous == self.previous,
            "{} does not follow from the window before it",
            head.window
        );
        ensure!(
            (head.branch, head.closed)
                == (
                    ledger.branch_of(head.window),
                    deployment.closed_at(head.window)
                ),
            "{} has another branch or time of its close than the log gives it",
            head.window
        );
        for shard in window {
            ensure!(
                shard.publication.head.statement == *head,
                "{} has two heads",
                head.window
            );
            let checked = check_shard(shard, ledger, deployment);
            checked.with_context(|| format!("shard {} is unsound", shard.shard()))?;
            self.counted.count(shard, engine);
            self.counted
                .thinly_held
                .extend(thinly_held(shard, ledger, engine));
        }
        self.counted.count_barred(window, deployment, engine);
        self.loads
            .check_window(window, replay, deployment, engine)?;
        crate::state::check(window, engine, &mut self.state_keys)
            .with_context(|| format!("the persistent state of {} is unsound", head.window))?;
        self.awaiting_vouchers
            .retain(|shard| !replay.has_voucher_of(*shard));
        self.awaiting_vouchers
            .extend(window.iter().map(Record::shard));
        self.previous = head.link();
        self.counted.windows += 1;
        Ok(())
    }

    pub fn findings(&self, replay: &Replay, deployment: &Deployment) -> Findings {
        let ledger = &replay.ledger;
        let first_round = replay.first_window(deployment.id).round;
        Findings {
            from_round: (first_round > 0).then_some(first_round),
            genesis: *ledger.roster().genesis(),
            operators: ledger.genesis().keys.clone(),
            deployment: deployment.program.name.clone(),
            program: deployment.program.hash,
            blamed: ledger.blamed().iter().map(OperatorId::to_string).collect(),
            unvouched: self.unvouched(replay),
            ..self.counted.clone()
        }
    }

    fn unvouched(&self, replay: &Replay) -> Vec<Unvouched> {
        let last_window = self.awaiting_vouchers.last().map(|shard| shard.window);
        let mut unvouched = Vec::new();
        for shard in &self.awaiting_vouchers {
            if Some(shard.window) != last_window && !replay.has_voucher_of(*shard) {
                unvouched.push(Unvouched {
                    round: shard.window.round,
                    stage: shard.window.stage,
                    shard: shard.index,
                });
            }
        }
        unvouched
    }
}

/// What ties the loads of each window to those of the windows before it.
#[derive(Default)]
pub(crate) struct LoadsSoFar {
    /// By shard, of the last window.
    recorded: Option<Vec<LoadRecord>>,
    /// The same.
    participations: Option<Vec<Participation>>,
    /// The records of the last round so far, unless the audit has begun within it. The log has all
    /// reports on that round before it agrees the next.
    round: Vec<Record>,
}

impl LoadsSoFar {
    /// The shuffle is checked here too, since terms that rest are among its lines.
    pub fn check_window(
        &mut self,
        records: &[Record],
        replay: &Replay,
        deployment: &Deployment,
        engine: &Engine,
    ) -> Result<()> {
        let window = records[0].shard().window;
        let ledger = &replay.ledger;
        if window.stage == 0 {
            replay
                .reports
                .check(&std::mem::take(&mut self.round), ledger)?;
        }

        let carried = deployment.carried_terms(window);
        let carried = carried.context("the loads of the round are not in the log")?;
        let lines = lines_by_auction(records, deployment, &carried);
        let mut bids_by_party = BTreeMap::new();
        for line in lines.values().flatten().filter(|line| !line.withdrawn) {
            *bids_by_party.entry(line.party).or_default() += 1;
        }
        let overdrawn = deployment.overdrawn(window.round, &bids_by_party);
        let runs = Runs {
            window: records,
            previous: self.recorded.as_deref(),
            overdrawn: &overdrawn,
            ledger,
            deployment,
            engine,
        };
        let terms = runs
            .check()
            .with_context(|| format!("the loads of {window} are unsound"))?;
        if deployment.takes_loads(window.round) && (window.stage == 0 || !self.round.is_empty()) {
            self.round.extend_from_slice(records);
            replay.reports.check(&self.round, ledger)?;
        }
        let bidders = check_shuffle(records, lines, &terms, &overdrawn, deployment, engine)?;
        self.check_participations(records, bidders)?;
        self.recorded = Some(records.iter().map(|it| it.loads.clone()).collect());
        Ok(())
    }

    /// `bidders` has, by shard, who has bid where in this very window.
    fn check_participations(
        &mut self,
        records: &[Record],
        bidders: Vec<Participation>,
    ) -> Result<()> {
        for (index, (record, mut expected)) in records.iter().zip(bidders).enumerate() {
            let shard = record.shard();
            if shard.window.stage > 0 && record.salt().is_salted() {
                // An audit that has begun within the round can only see that nobody is left out.
                let earlier = self.participations.as_ref().and_then(|it| it.get(index));
                expected = expected.after(earlier.unwrap_or(&record.participation));
            }
            ensure!(
                expected == record.participation,
                "shard {shard} has another list of who bid where than the agreed sets show"
            );
        }
        self.participations = Some(records.iter().map(|it| it.participation.clone()).collect());
        Ok(())
    }
}

impl Findings {
    /// The sheets have been inspected, so each bid is for an input of the rule.
    fn count_barred(&mut self, records: &[Record], deployment: &Deployment, engine: &Engine) {
        let window = records[0].shard().window;
        let bars = deployment.bars(window);
        let inputs = &deployment.program_of(window.round).form.inputs;
        for Sheet { header, .. } in records.iter().flat_map(|it| &it.sheets) {
            let is_barred = |bid: &&Bid| {
                let input = &inputs[usize::from(bid.input)];
                !bid.withdrawn && !bars.of(bid.auction).admits(header.party, input)
            };
            self.barred_bids += header.bids.iter().filter(is_barred).count() as u64;
        }
        let names = bars
            .suspended
            .iter()
            .map(|it| engine.interface().party_name(*it));
        self.suspended.extend(names);
    }

    fn count(&mut self, shard: &Record, engine: &Engine) {
        self.sheets += shard.sheets.len() as u64;
        self.bids += shard
            .sheets
            .iter()
            .map(|sheet| sheet.header.bids_and_terms() as u64)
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
            let index = *index as usize % holders.len();
            holders[index].insert(seal.signer);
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
                sheet: sheet.id_in(ledger.roster()),
                party: engine.interface().party_name(sheet.header.party),
                books: holders.iter().map(OperatorId::to_string).collect(),
            });
        }
    }
    found
}

fn check_shard(record: &Record, ledger: &Ledger, deployment: &Deployment) -> Result<()> {
    let shard = record.shard();
    let agreed = BTreeSet::from_iter(record.verify(ledger, &mut rand::rng())?);
    // Other seals would be another set of inputs, chosen by whoever made the record.
    ensure!(
        record.seals == ledger.seals(shard),
        "its seals are not the first in the log"
    );
    let is_struck = |sheet: &Sheet| {
        let id = sheet.id_in(ledger.roster());
        ledger.is_struck(shard, sheet.header.party, sheet.header.later_key(), &id)
    };
    ensure!(
        !record.sheets.iter().any(is_struck),
        "its struck sheets are not those that the log's revocations keep out"
    );
    let inspect = |sheet: &Sheet| {
        ensure!(
            sheet.header.shard == shard,
            "it has a sheet of another shard"
        );
        let inspected = sheet.clone().inspect(ledger);
        inspected.context("it has a sheet that should have been refused")
    };
    for sheet in &record.sheets {
        inspect(sheet)?;
    }
    for sheet in &record.struck_sheets {
        let sheet = inspect(sheet)?;
        let has_cause = is_struck(&sheet)
            || agreed.contains(&sheet.id())
            || bulkhead_protocol::sheet::are_signed(&[sheet], ledger, &mut rand::rng()) == [false];
        ensure!(
            has_cause,
            "its struck sheets are not those that the log's revocations and false signatures keep out"
        );
    }

    let listed = deployment.auctions(shard.window.round);
    let routing = deployment
        .routing(shard.window.round)
        .context("its round is not in the log")?;
    let own = routing.auctions_of(shard.index);
    let cleared = record
        .results
        .iter()
        .map(|result| (result.auction, result.parameters.as_slice()));
    let counted = record.publication.head.statement.auctions as usize == listed.len();
    ensure!(
        counted && own.eq(cleared),
        "its results are not one for each listed auction, in order"
    );
    Ok(())
}

/// Repeats the shuffle: holds each shard's results against the bids that all shards took for it.
/// Gives, by shard, who has bid where.
fn check_shuffle<'a>(
    window: &[Record],
    mut lines: BTreeMap<AuctionId, Vec<BidEntry<&'a [u8]>>>,
    terms: &'a TermsOfRuns,
    overdrawn: &BTreeSet<Party>,
    deployment: &Deployment,
    engine: &Engine,
) -> Result<Vec<Participation>> {
    let bars = deployment.bars(window[0].shard().window);
    let listed = deployment.loads_of(window[0].shard().window.round);
    let void = listed.map_or(0..0, |it| it.void_runs());
    let mut bidders = Vec::new();
    for record in window {
        let shard = record.shard();
        let mut participation = ParticipationBuilder::default();
        for result in &record.results {
            let auction = result.auction;
            let mut lines = lines.remove(&auction).unwrap_or_default();
            let bars = bars.of(auction);
            for line in lines.iter().filter(|line| bars.shows_to(line.party)) {
                participation.add(line.party, [auction]);
            }
            if void.contains(&auction) {
                lines.clear();
            }
            // A poster's guilt can depend on terms from before the audit.
            if terms.is_none() && result.load.is_some() {
                continue;
            }
            for row in terms.iter().filter_map(|it| it.get(&auction)).flatten() {
                lines.push(BidEntry {
                    party: row.party,
                    input: row.input,
                    slot: row.slot,
                    version: RESTING_VERSION,
                    withdrawn: false,
                    content: &row.plaintext,
                });
            }
            lines.sort_unstable();
            let schema = &deployment.program_of(shard.window.round).form;
            check_guilt(
                shard.window,
                result,
                &lines,
                overdrawn,
                bars,
                schema,
                engine,
            )
            .with_context(|| format!("auction {auction} of shard {shard} is unsound"))?;
        }
        bidders.push(participation.finish());
    }
    Ok(bidders)
}

/// The bids and terms of all shards' agreed sheets, so none that is struck or replaced. Each line holds its
/// bid's clear part. The sheets have been inspected, so their lengths add up.
fn lines_by_auction<'a>(
    window: &'a [Record],
    deployment: &Deployment,
    carried: &CarriedTerms,
) -> BTreeMap<AuctionId, Vec<BidEntry<&'a [u8]>>> {
    let mut lines: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for sheet in window
        .iter()
        .flat_map(|it| series::in_force(&it.sheets, deployment))
    {
        let header = &sheet.header;
        let party = header.party;
        let mut clear = &header.clear[..];
        for row in carried.rows(
            header,
            &deployment.program_of(header.shard.window.round).form,
        ) {
            let content = clear.split_off(..row.plaintext_bytes).unwrap_or_default();
            let Some(bid) = row.bid else {
                continue;
            };
            lines.entry(bid.auction).or_default().push(BidEntry {
                party,
                input: bid.input,
                slot: bid.slot,
                version: bid.version,
                withdrawn: bid.withdrawn,
                content,
            });
        }
    }
    lines
}

/// Those who are named must be those who equivocated, overdrew or committed falsely, and no others.
fn check_guilt(
    window: Window,
    result: &AuctionResult,
    lines: &[BidEntry<&[u8]>],
    overdrawn: &BTreeSet<Party>,
    bars: AuctionBars,
    schema: &InputSchema,
    engine: &Engine,
) -> Result<()> {
    let mut standing = BTreeMap::new();
    let mut guilty = BTreeSet::new();
    let equivocators = resolve_in(schema, lines, overdrawn, bars, |stands| match stands {
        Stands::Sent(line) => {
            standing.insert(
                (usize::from(line.input), line.party, line.slot),
                line.content,
            );
        }
        Stands::Zeros { party, .. } => {
            guilty.insert(party);
        }
    });
    guilty.extend(equivocators);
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
