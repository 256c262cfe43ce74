//! The promises, held against what the bidders saw and against the record, once all is over.
//!
//! Those that can be seen to break at once are in `wiretap` and `history`.

use super::{
    bars::Barring,
    exchange::Exchange,
    history::Facts,
    loads::{self, Lives},
    series,
};
use crate::cheaters::bidders::Trick;
use anyhow::{Context, Result, bail, ensure};
use bulkhead_client::{Ending, Fate, Opened, SheetWithValues};
use bulkhead_language::interpreter::Verdict;
use bulkhead_primitives::{AuctionId, DeploymentId, Digest, OperatorId, Party, Shard, Window};
use bulkhead_protocol::{ledger::Ledger, record::Record, results::Head, sheet::SheetId};
use bulkhead_workload::{ResultRow, Row, Standing, Workload, can_be_checked, differences};
use std::collections::{BTreeMap, BTreeSet};

pub struct Aftermath<'a> {
    pub exchange: &'a Exchange,
    pub facts: &'a Facts,
    pub rogues: &'a BTreeMap<(DeploymentId, Party), Trick>,
    /// Made afresh from the certified log.
    pub ledger: &'a Ledger,
    /// Verified, each with the names of its sheets.
    pub records: &'a BTreeMap<Shard, (Record, Vec<SheetId>)>,
    pub barring: &'a Barring,
}

impl Aftermath<'_> {
    pub fn check(&self) -> Result<()> {
        self.one_result_in_one_order()?;
        self.inputs_are_those_of_the_log()?;
        let agreed: BTreeSet<_> = self
            .records
            .values()
            .flat_map(|(_, sheets)| sheets)
            .copied()
            .collect();
        self.saved_means_counted(&agreed)?;
        loads::no_load_is_awarded_twice(self.exchange, self.facts)?;
        let workload = self.workload_of(&agreed)?;
        self.results_are_the_central_programs(&workload)?;
        self.no_honest_bidder_is_named(&workload)
    }

    fn one_result_in_one_order(&self) -> Result<()> {
        let mut previous = Digest::ZERO;
        for window in self.exchange.windows() {
            let read = self
                .facts
                .results
                .iter()
                .filter(|((of, _), _)| *of == window);
            let recorded = self
                .records
                .values()
                .filter(|(record, _)| record.shard().window == window);
            let heads: Vec<&Head> = (read.map(|(_, published)| &published.head.statement))
                .chain(recorded.map(|(record, _)| &record.publication.head.statement))
                .collect();
            let head = heads
                .first()
                .with_context(|| format!("{window} has no result"))?;
            ensure!(
                heads.iter().all(|other| other == head),
                "{window} has two results"
            );
            ensure!(
                head.previous == previous,
                "{window} does not follow from the window before it"
            );
            previous = head.link();
        }
        Ok(())
    }

    fn inputs_are_those_of_the_log(&self) -> Result<()> {
        for (shard, (record, _)) in self.records {
            ensure!(
                record.seals == self.ledger.seals(*shard),
                "{shard} was not computed on the log's seals"
            );
        }
        Ok(())
    }

    fn saved_means_counted(&self, agreed: &BTreeSet<SheetId>) -> Result<()> {
        for (id, filled) in &self.facts.sheets {
            let shard = filled.sheet.header.shard;
            let party = filled.sheet.header.party;
            // A late cancellation goes into whichever window is open, even after the workload's last.
            let is_past_the_end = shard.window.round >= self.exchange.workload.rounds;
            if shard.window.deployment != self.exchange.id || is_past_the_end {
                continue;
            }
            match (self.facts.fates.get(id), agreed.contains(id)) {
                (Some(Fate::Saved), false) => {
                    bail!("sheet {id} of {party:?} in {shard} was saved, and is lost")
                }
                (Some(Fate::Refused(why)), true) => {
                    bail!("sheet {id} in {shard} was refused as {why:?}, and counts")
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The loads and bids of the agreed sheets, as their bidders meant them.
    fn workload_of(&self, agreed: &BTreeSet<SheetId>) -> Result<Workload> {
        let exchange = self.exchange;
        let mut workload = exchange.workload.keeping(|_| false);
        let known = agreed.iter().filter_map(|id| self.facts.sheets.get(id));
        let with_series = Vec::from_iter(known.filter(|it| it.sheet.header.series.is_some()));
        let mut sheets = Vec::new();
        for id in agreed {
            let filled = self.facts.sheets.get(id);
            let filled = filled.with_context(|| format!("nobody sent sheet {id}"))?;
            if !series::is_replaced(&filled.sheet.header, &with_series) {
                workload.rows.extend(self.rows_of(filled)?);
                sheets.push(&**filled);
            }
        }
        let overdrawn = self.overdrawn(&workload.rows);
        let deployment = self.ledger.deployment(exchange.id);
        let lives = Lives::of(
            exchange,
            deployment.context("nothing is deployed")?.rules(),
            &sheets,
            &workload.rows,
            &overdrawn,
            &self.lines()?,
        )?;
        loads::each_party_was_told_the_truth(&lives, exchange, self.facts, self.ledger)?;
        self.barring
            .check_what_was_shown(exchange, &lives, self.facts)?;
        workload.rows.retain(|row| {
            let is_overdrawn = overdrawn.contains(&(row.round, row.party));
            self.barring.admits(exchange, &lives, row, is_overdrawn)
        });
        workload.rows.extend(lives.terms);
        workload.auctions = lives.auctions;
        self.convict(&overdrawn, &mut workload)?;
        Ok(workload)
    }

    fn rows_of(&self, SheetWithValues { sheet, values, .. }: &SheetWithValues) -> Result<Vec<Row>> {
        let header = &sheet.header;
        let rows = header.bids.iter().zip(values).map(|(bid, value)| {
            let words = |json: &String| self.exchange.words_of(bid.input, json);
            Ok(Row {
                round: header.shard.window.round,
                auction: bid.auction,
                input: bid.input.into(),
                party: header.party,
                slot: bid.slot,
                version: bid.version,
                at_ms: 0,
                words: value.as_ref().map(words).transpose()?,
            })
        });
        rows.collect()
    }

    /// With groups, the parties that have more than two quotas of bids in a round.
    fn overdrawn(&self, bids: &[Row]) -> BTreeSet<(u64, Party)> {
        let mut counts = BTreeMap::<_, u64>::new();
        for row in bids.iter().filter(|_| self.exchange.engine.has_groups()) {
            *counts.entry((row.round, row.party)).or_default() += u64::from(row.words.is_some());
        }
        counts.retain(|_, count| *count > 2 * self.exchange.quota.bids);
        counts.into_keys().collect()
    }

    /// An overdrawn party is as one that has equivocated wherever it has a row, and sent nothing else.
    /// That must never befall an honest one.
    fn convict(&self, overdrawn: &BTreeSet<(u64, Party)>, agreed: &mut Workload) -> Result<()> {
        let exchange = self.exchange;
        let interface = &exchange.workload.interface;
        for row in std::mem::take(&mut agreed.rows) {
            let party = row.party;
            if !overdrawn.contains(&(row.round, party)) {
                agreed.rows.push(row);
                continue;
            }
            ensure!(
                self.rogues.contains_key(&(exchange.id, party)),
                "{party:?} is honest, and has overdrawn"
            );
            for (index, input) in interface.inputs.iter().enumerate() {
                if input.of_group {
                    continue;
                }
                let zeros = vec![0; input.shape.columns().len()];
                for words in [None, Some(zeros.into())] {
                    agreed.rows.push(Row {
                        input: index,
                        slot: 0,
                        words,
                        ..row.clone()
                    });
                }
            }
        }
        Ok(())
    }

    fn results_are_the_central_programs(&self, agreed: &Workload) -> Result<()> {
        let got = self.lines()?;
        // Nobody can tell what a program with secret draws gives. That all its views agree has been
        // checked.
        if !can_be_checked(&self.exchange.central) {
            return Ok(());
        }
        match differences(&self.exchange.central, agreed, &got)?.first() {
            Some(difference) => bail!("a result is wrong:\n{difference}"),
            None => Ok(()),
        }
    }

    /// Each auction's result, pieced together from what every bidder verified and decrypted.
    fn lines(&self) -> Result<Vec<ResultRow>> {
        let mut lines = BTreeMap::new();
        for (window, party, opened) in self.views() {
            let Opened {
                auction, ending, ..
            } = opened;
            let verdict = match ending {
                Ending::Abort { guilty } => Verdict::Abort { guilty: *guilty },
                Ending::Result { public, private } => Verdict::Result {
                    public: self.exchange.engine.public(public)?,
                    private: private
                        .iter()
                        .map(|outputs| (party, outputs.clone()))
                        .collect(),
                },
            };
            let line = lines
                .entry((window.round, *auction))
                .or_insert_with(|| ResultRow::new(window.round, *auction));
            line.record(&self.exchange.workload.interface, verdict);
        }
        Ok(lines.into_values().collect())
    }

    fn no_honest_bidder_is_named(&self, agreed: &Workload) -> Result<()> {
        let mut rows: BTreeMap<(u64, AuctionId), Vec<&Row>> = BTreeMap::new();
        for row in agreed.rows.iter() {
            rows.entry((row.round, row.auction)).or_default().push(row);
        }
        let commits_falsely = |party: &Party| {
            self.rogues.get(&(self.exchange.id, *party)) == Some(&Trick::FalseCommitment)
        };
        for (window, _, opened) in self.views() {
            let Opened {
                auction, blamed, ..
            } = opened;
            if blamed.is_empty() {
                continue;
            }
            let its_rows = rows.get(&(window.round, *auction)).into_iter().flatten();
            let guilty = Standing::of(its_rows.copied()).equivocators;
            ensure!(
                blamed
                    .iter()
                    .all(|party| guilty.contains(party) || commits_falsely(party)),
                "{window} names {blamed:?}, not all guilty"
            );
        }
        Ok(())
    }

    fn views(&self) -> impl Iterator<Item = (Window, Party, &Opened)> {
        let ours = self
            .facts
            .results
            .iter()
            .filter(|((window, _), _)| window.deployment == self.exchange.id);
        ours.flat_map(|(&(window, party), view)| {
            view.results
                .iter()
                .map(move |opened| (window, party, opened))
        })
    }
}

pub fn no_honest_operator_is_named(
    ledger: &Ledger,
    cheats: impl Fn(OperatorId) -> bool,
) -> Result<()> {
    for &operator in ledger.blamed() {
        ensure!(cheats(operator), "{operator} is honest, and was named");
        tracing::info!(path = "cheater-named");
    }
    Ok(())
}
