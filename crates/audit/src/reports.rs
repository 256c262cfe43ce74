//! Checks that the ledger's loads are those that their posters signed, and ended as their runs did.
//!
//! The ledger takes each round's reports on the word of t + 1 operators. The records have the sheets
//! and the certified ends of the runs, so an auditor need not. All else that becomes of a load follows
//! from those reports as the log is replayed.

use anyhow::{Result, ensure};
use bulkhead_primitives::{Digest, Party, Window};
use bulkhead_protocol::{
    ledger::{Deployment, Ledger},
    load::{LoadsVote, RoundReport},
    record::Record,
    series,
    sheet::CheckedSheet,
};
use std::collections::BTreeMap;

/// The reports that the log has confirmed, by the last window of their round.
#[derive(Default)]
pub(crate) struct Reports(BTreeMap<Window, Reported>);

struct Reported {
    /// As it was while the round was reported on. What a report leaves out depends on that.
    deployment: Deployment,
    /// The pages of each shard's report.
    pages: BTreeMap<u16, Vec<Digest>>,
}

impl Reports {
    /// Notes a vote that the ledger has taken. It may have been the one that listed the next round, so
    /// the first on a round must find the loads unchanged: one vote never confirms a report.
    pub fn note(&mut self, vote: LoadsVote, ledger: &Ledger) {
        let window = vote.shard.window;
        let Some(deployment) = ledger.deployment(window.deployment) else {
            return;
        };
        let reported = self.0.entry(window).or_insert_with(|| Reported {
            deployment: deployment.clone(),
            pages: BTreeMap::new(),
        });
        if deployment.has_confirmed_report_of(vote.shard)
            || deployment.has_loads_for(window.round + 1)
        {
            reported.pages.insert(vote.shard.index, vote.pages);
        }
    }

    /// Forgets the earlier windows of this window's deployment.
    pub fn forget_before(&mut self, window: Window) {
        let earlier = Window::first(window.deployment)..window;
        self.0.extract_if(earlier, |_, _| true).for_each(drop);
    }

    /// `round` has the records of all a round's windows, in order. The log may end before it has the reports.
    pub fn check(&self, round: &[Record], ledger: &Ledger) -> Result<()> {
        let Some(last) = round.last().map(|record| record.shard().window) else {
            return Ok(());
        };
        let Some(Reported { deployment, pages }) = self.0.get(&last) else {
            return Ok(());
        };
        for (&index, confirmed) in pages {
            let shard = last.shard(index);
            let own = round.iter().filter(|record| record.shard().index == index);
            let report = report_of(own, deployment, ledger.roster().genesis_of(last));
            let true_vote = LoadsVote::on(
                shard,
                &report.pages(shard, &deployment.program_of(last.round).form),
            );
            ensure!(
                true_vote.pages == *confirmed,
                "the log has other loads or other ends of runs than the records of {shard} show"
            );
        }
        Ok(())
    }
}

/// From one shard's records of a round, in order.
fn report_of<'a>(
    records: impl Iterator<Item = &'a Record>,
    deployment: &Deployment,
    genesis: &Digest,
) -> RoundReport {
    let mut report = RoundReport::default();
    let mut sheets = BTreeMap::<Party, Vec<CheckedSheet>>::new();
    for record in records {
        report.run_ends.clone_from(&record.loads.run_ends);
        let in_force = series::in_force(&record.sheets, deployment).into_iter();
        for sheet in in_force.filter(|it| it.header.has_loads()) {
            let own = sheets.entry(sheet.header.party).or_default();
            // Its record has been verified.
            own.push(CheckedSheet::from_own_disk(sheet.clone(), genesis));
        }
    }
    for (party, own) in sheets {
        report.rows.extend(deployment.resolve_rows(party, &own));
    }
    report
}
