//! What an auditor can tell of a window's loads without opening their terms: that each result names its
//! load, that no terms are lost, doubled, swapped or turned back, that a run ends its load just when it
//! must, and that the recorded news is the ledger's.
//!
//! Two things rest on the five signatures, as any secret computation does: that terms keep their value
//! under a new pad, and an `awarded` that goes to the operators alone.

use anyhow::{Context, Result, ensure};
use bulkhead_engine::Engine;
use bulkhead_primitives::{AuctionId, Outcome, Party};
use bulkhead_protocol::{
    ledger::{Deployment, Ledger},
    load::{CarriedTerms, RoundLoads, RunEnd},
    record::Record,
    resting::{Changes, Keeper, KeptTerms, LoadRecord, RestingLoad, RestingRow, RowPad},
    results::AuctionResult,
    series,
    shards::Routing,
    sheet::CheckedSheet,
    shuffle::Fragment,
};
use std::collections::{BTreeMap, BTreeSet};

/// One window, with all that its loads follow from.
pub(crate) struct Runs<'a> {
    /// The record of each shard.
    pub window: &'a [Record],
    /// What each shard of the window before has recorded. `None` if the audit has begun since.
    pub previous: Option<&'a [LoadRecord]>,
    pub overdrawn: &'a BTreeSet<Party>,
    pub ledger: &'a Ledger,
    pub deployment: &'a Deployment,
    pub engine: &'a Engine,
}

/// The rows that rest in each auction. `None` if they are from before the audit.
pub(crate) type TermsOfRuns = Option<BTreeMap<AuctionId, Vec<RestingRow>>>;

impl Runs<'_> {
    pub fn check(&self) -> Result<TermsOfRuns> {
        let window = self.window[0].shard().window;
        let listed = self
            .deployment
            .loads_of(window.round)
            .cloned()
            .unwrap_or_default();
        let routing = self.deployment.routing(window.round);
        let routing = routing.context("its round is not in the log")?;
        let needs_previous = listed.resting > 0 || window.stage > 0;
        let previous = if needs_previous {
            self.previous
        } else {
            Some(&[][..])
        };
        let mut terms = BTreeMap::<_, Vec<_>>::new();
        for record in self.window {
            let shard = record.shard();
            let names_its_load =
                |it: &AuctionResult| it.load == listed.run_of(it.auction).map(|run| run.id);
            ensure!(
                record.results.iter().all(names_its_load),
                "a result of {shard} names another load"
            );
            let mut expected = LoadRecord::default();
            if window.stage == 0 {
                expected.news = LoadRecord::news_in(&listed, &routing, shard.index);
            }
            ensure!(
                expected.news == record.loads.news,
                "the news in {shard} is not the ledger's"
            );
            let Some(previous) = previous else { continue };

            if window.stage == 0 {
                let mut kept = inherit(&Keeper::new(&listed, &routing, shard.index), previous)?;
                for (auction, row, _) in kept.of_runs(&listed) {
                    terms.entry(auction).or_default().push(row.clone());
                }
                let spent = kept.amend(&listed, self.changes(shard.index, &listed, &routing));
                expected.run_ends = spent
                    .into_iter()
                    .map(|it| (it, RunEnd::TermsSpent))
                    .collect();
                self.take_new_ciphertexts(&mut kept, record)?;
                expected.resting = kept.hand_on();
            } else {
                let earlier = &previous[usize::from(shard.index)];
                expected.run_ends.clone_from(&earlier.run_ends);
                expected.resting.clone_from(&earlier.resting);
            }
            expected.end_runs(&listed, self.ends_in(record)?);
            ensure!(
                expected.run_ends == record.loads.run_ends,
                "{shard} ends other loads than its results do"
            );
            ensure!(
                expected.resting == record.loads.resting,
                "{shard} keeps other terms than its posters gave"
            );
        }
        Ok((previous.is_some() || window.stage > 0).then_some(terms))
    }

    fn changes(&self, index: u16, listed: &RoundLoads, routing: &Routing) -> Changes {
        let mut changes = Changes::new(self.overdrawn.clone());
        let may_rest = self.engine.resting_inputs();
        let schema = routing.form();
        let records = self.window.iter();
        let sheets = records.flat_map(|it| series::in_force(&it.sheets, self.deployment));
        for sheet in sheets.filter(|it| schema.may_post(it.header.party)) {
            let genesis = self.ledger.roster().genesis_of(sheet.header.shard.window);
            // Its record has been verified.
            let sheet = CheckedSheet::from_own_disk(sheet.clone(), genesis);
            let fragments = Fragment::split(0, &sheet, routing, &CarriedTerms::default());
            if let Some(fragment) = fragments.unwrap_or_default().get(&index) {
                changes.add(fragment, listed, schema, &may_rest);
            }
        }
        changes
    }

    /// Takes the record's word for each row that the window has put under a new pad.
    fn take_new_ciphertexts(&self, kept: &mut KeptTerms, record: &Record) -> Result<()> {
        let round = record.shard().window.round;
        let is_new_epoch =
            self.deployment.epoch_of(round) != self.deployment.epoch_of(round.saturating_sub(1));
        let mut recorded = BTreeMap::new();
        for entry in &record.loads.resting.0 {
            for row in RestingLoad::decode(entry)?.rows {
                recorded.insert((row.party, row.name, row.ciphertext.len()), row.ciphertext);
            }
        }
        for (row, pad) in kept.rows_mut() {
            if (is_new_epoch || *pad != RowPad::Resting)
                && let Some(ciphertext) = recorded.get(&(row.party, row.name, row.ciphertext.len()))
            {
                row.ciphertext = ciphertext.clone();
            }
        }
        Ok(())
    }

    /// The runs that this stage's results make their loads' last.
    fn ends_in(&self, record: &Record) -> Result<Vec<(AuctionId, RunEnd)>> {
        let interface = self.engine.interface();
        let runs = record.results.iter().filter(|result| result.load.is_some());
        let Some(output) = interface.award_output().map(|it| &interface.outputs[it]) else {
            return Ok(runs.map(|it| (it.auction, RunEnd::Untold)).collect());
        };
        let recorded = BTreeMap::from_iter(record.loads.run_ends.iter().copied());
        let mut ends = Vec::new();
        for result in runs.filter(|_| output.stage == record.shard().window.stage) {
            let Outcome::Result { public, .. } = &result.outcome else {
                continue;
            };
            let claimed = match recorded.get(&result.auction) {
                Some(RunEnd::Awarded(winner)) if winner.is_some() == output.is_party() => {
                    Some(*winner)
                }
                _ => None,
            };
            if output.is_public() {
                let public = self.engine.public(public)?;
                let published = public.get(&output.name).and_then(|it| it.as_str());
                ensure!(
                    claimed
                        .flatten()
                        .map(|it| interface.party_name(it))
                        .as_deref()
                        == published,
                    "auction {} has another winner than its load",
                    result.auction
                );
            }
            ends.extend(claimed.map(|winner| (result.auction, RunEnd::Awarded(winner))));
        }
        Ok(ends)
    }
}

fn inherit(keeper: &Keeper, previous: &[LoadRecord]) -> Result<KeptTerms> {
    let mut kept = keeper.posted();
    for (from, record) in (0..).zip(previous) {
        for entry in &record.resting.0 {
            let left = RestingLoad::decode(entry)?;
            if keeper.takes(left.load, from) {
                kept.inherit(left);
            }
        }
    }
    Ok(kept)
}
