//! The ledger from which the cluster goes on: rule G12.

use super::log::{LogEnd, Replay};
use crate::{convert, twelve::protocol as old};
use anyhow::{Context, Result, anyhow, ensure};
use bulkhead_primitives::{Digest, OperatorId, Roster, Shard, Signed, Statement};
use bulkhead_protocol::{
    genesis::{FORMAT, Genesis, Migration},
    ledger::Ledger,
    snapshot::Image,
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

/// What each operator shows the others. It has no secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report {
    pub(super) log: LogEnd,
    /// Of the blocks that it may have voted for.
    pub(super) pending: Digest,
    /// The latest shards whose records its workers have.
    pub(super) records: BTreeSet<Shard>,
}

impl Statement for Report {
    const DOMAIN: &'static str = "report of format 12";
}

pub struct Plan {
    pub(super) old: Replay,
    pub(super) ledger: Ledger,
    pub(super) image: Image,
    pub(super) reports: BTreeMap<OperatorId, Report>,
}

impl Plan {
    /// `start` is where the operator's own log starts, and `signers` has the keys in its cluster's file.
    pub(super) fn of(
        start: Replay,
        signers: &Roster,
        signed: Vec<Signed<Report>>,
        mut ignore: impl FnMut(OperatorId, anyhow::Error),
    ) -> Result<Self> {
        let mut reports = BTreeMap::new();
        for report in signed {
            if report.verify(signers) {
                reports.insert(report.signer, report.statement);
            } else {
                let reason = anyhow!("that operator has not signed it for this cluster");
                ignore(report.signer, reason);
            }
        }
        let old = longest(start, signers, &mut reports, ignore);
        let quorum = signers.committee().quorum();
        ensure!(
            reports.len() >= quorum,
            "a plan takes the reports of {quorum} operators, and there are {}",
            reports.len()
        );
        ensure!(
            old.ledger.roster().keys() == signers.keys(),
            "the cluster's file has other keys than the log. Finish the change of keys with the old release, \
             and run its `bulkhead roster update`"
        );
        check_records_are_stored(&old.ledger, &reports)?;

        let image = convert::ledger(old.ledger.clone());
        let genesis = Genesis {
            migration: Some(Box::new(Migration {
                format: FORMAT,
                last_block: old.tip.digest,
                start: image.id(),
                epoch_ends: convert::same(&old::ledger::EpochEnds {
                    checkpoints: 0,
                    ..old.ledger.epoch_ends()
                }),
                markets: convert::markets(old.ledger.deployments()),
            })),
            ..convert::genesis(old.ledger.genesis().clone())
        };
        let ledger = Ledger::from_image(genesis, &image);
        Ok(Self {
            ledger: ledger.context("the old ledger does not fit today's")?,
            old,
            image,
            reports,
        })
    }

    /// That of the new log, which covers its ledger.
    pub fn id(&self) -> Digest {
        *self.ledger.roster().log_id()
    }

    /// What operators sign.
    pub(super) fn digest(&self) -> Digest {
        self.ledger.genesis().digest(self.ledger.roster().genesis())
    }
}

/// Certified logs are prefixes of each other. The reports that are false are removed.
fn longest(
    mut replay: Replay,
    signers: &Roster,
    reports: &mut BTreeMap<OperatorId, Report>,
    mut ignore: impl FnMut(OperatorId, anyhow::Error),
) -> Replay {
    for Report { log, .. } in reports.values() {
        // Only the present keys may give us a ledger, since retired ones may have leaked.
        let is_certified = log.summary.as_ref().is_some_and(|it| it.verify(signers));
        if is_certified
            && log.start() > replay.tip.view
            && let Ok(later) = Replay::at_start(replay.ledger.genesis(), log)
        {
            replay = later;
        }
    }
    // A log whose snapshot we have not taken may join on to an earlier one.
    let mut in_order = Vec::from_iter(reports.keys().copied());
    in_order.sort_by_key(|it| reports[it].log.start());
    for operator in in_order {
        let log = &reports[&operator].log;
        let followed = replay.follow(&log.lots).and_then(|()| {
            ensure!(
                log.start() <= replay.tip.view,
                "its snapshot is not certified"
            );
            Ok(())
        });
        if let Err(error) = followed {
            ignore(operator, error);
            reports.remove(&operator);
        }
    }
    replay
}

/// The agreed shards that may not be stored yet. The log shows that all earlier ones are.
pub(super) fn latest_shards(ledger: &old::ledger::Ledger) -> impl Iterator<Item = Shard> {
    ledger.deployments().iter().flat_map(move |deployment| {
        let backlog = deployment.first_in_backlog()..deployment.first_open();
        let has_records = move |it: &_| {
            backlog.contains(it) && !ledger.is_cut(*it) && !ledger.is_declared_lost(*it)
        };
        let windows = deployment.windows().filter(has_records);
        windows.flat_map(|it| deployment.sharding(it.round).shards_of(it))
    })
}

/// Today's release would give such a window another head than the old one may have certified.
fn check_records_are_stored(
    ledger: &old::ledger::Ledger,
    reports: &BTreeMap<OperatorId, Report>,
) -> Result<()> {
    for shard in latest_shards(ledger) {
        let holders = reports.values().filter(|it| it.records.contains(&shard));
        ensure!(
            holders.count() >= ledger.roster().committee().one_honest(),
            "round {} of {} has closed, but too few of these reports have its results. Start every operator's \
             nodes with the old release, wait until that round is published, and stop them well before the \
             next close. Then every operator reports again",
            shard.window.round,
            ledger.deployments()[shard.window.deployment as usize]
                .program
                .name
        );
    }
    Ok(())
}

impl fmt::Display for Plan {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let reporters = Vec::from_iter(self.reports.keys().map(|it| it.0.to_string()));
        writeln!(to, "reports of operators {}", reporters.join(", "))?;
        writeln!(to, "the log is kept up to view {}", self.old.tip.view)?;
        for deployment in self.old.ledger.deployments() {
            writeln!(
                to,
                "{}: {} parties, {} published rounds",
                deployment.program.name,
                deployment.admissions.len(),
                deployment.first_open().round,
            )?;
        }
        write!(to, "plan {}", self.id())
    }
}
