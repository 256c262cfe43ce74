//! The block with which the cluster goes on: rule G6. It is a pure function of the reports.

use crate::{
    Report,
    report::{CheckedReport, follow_keys},
    stocktaking::{Stocktaking, Survivors},
};
use anyhow::{Context, Result, anyhow, ensure};
use bulkhead_consensus::{Verifier, by_hand::UnsignedLots};
use bulkhead_control::resuming::LogEnd;
use bulkhead_primitives::{Committee, Digest, OperatorId, Signed, codec};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    genesis::Cluster,
    ledger::{Entry, Ledger},
    resumption::Resumption,
};
use std::collections::BTreeMap;

type Reports = BTreeMap<OperatorId, CheckedReport>;

pub struct Plan {
    pub(crate) reports: BTreeMap<OperatorId, Report>,
    /// The longest log that is shown.
    pub(crate) log: LogEnd,
    /// What may be final beyond it, and then the resumption.
    pub(crate) lots: UnsignedLots,
    /// The ledger just before the resumption, and just after.
    pub(crate) before: Ledger,
    pub(crate) after: Ledger,
    /// The epochs of which no survivor has every seed. No window needs them.
    pub(crate) erased: ErasedEpochs,
    /// By deployment.
    pub(crate) stock: Vec<Stocktaking>,
}

impl Plan {
    /// `ignore` hears of each report that is left out.
    pub fn of(
        cluster: &Cluster,
        reports: Vec<Signed<Report>>,
        ignore: impl FnMut(OperatorId, anyhow::Error),
    ) -> Result<Self> {
        let mut directory = follow_keys(cluster, &reports);
        let checked = of_the_latest_branch(directory.cluster(), reports, ignore)?;
        let (reports, (log, mut before, verifier)) = split_off_longest(checked);
        // With a fifth fault, the lost machines may have passed a notarized block over, and cleared its window on
        // other sheets. So such a window gets new pads. With four it has no head yet: an honest survivor would have
        // signed that, and so would have the block as final.
        let first_windows = Vec::from_iter(before.deployments().iter().map(|it| it.first_open()));
        let ends = reports.values().map(|it| &it.log);
        let blocks = ends.clone().flat_map(|it| &it.pending);
        let mut lots = UnsignedLots::after(verifier, blocks, ends.flat_map(|it| &it.certificates));
        for entry in lots.entries().filter_map(|it| codec::decode(it).ok()) {
            before.apply(&entry).ok();
        }
        before.forget_old_windows();
        directory.learn(before.roster_history());
        ensure!(
            before.roster().keys() == directory.cluster().keys(),
            "the cluster's file has a key that the reports' log lacks. Wait for more reports, or use the file from before that change and repeat the change afterwards"
        );

        let survivors = Survivors {
            ledger: &before,
            reports: &reports,
        };
        let erased = survivors.lost_epochs()?;
        let stock = Vec::from_iter(
            before
                .deployments()
                .iter()
                .map(|it| survivors.take_stock(it)),
        );
        let lost =
            |(id, it): (_, &Stocktaking)| Vec::from_iter(it.lost.iter().map(|round| (id, *round)));
        let stopped = (0..).zip(&stock).filter(|(_, it)| it.stuck.is_some());
        let nonces = Vec::from_iter(reports.values().map(|it| it.nonce));
        let resumption = Entry::Resumption(Resumption {
            reports: Digest::of("reports of a disaster", &(nonces, lots.tip(), &erased)),
            survivors: reports.keys().copied().collect(),
            first_windows,
            lost_rounds: (0..).zip(&stock).flat_map(lost).collect(),
            stopped: stopped.map(|(id, _)| id).collect(),
        });
        lots.add_entry(codec::encode(&resumption));
        let mut after = before.clone();
        after.apply(&resumption)?;
        Ok(Self {
            reports,
            log,
            lots,
            before,
            after,
            erased,
            stock,
        })
    }

    /// The ledger with which the cluster goes on.
    pub fn ledger(&self) -> &Ledger {
        &self.after
    }

    /// The digest of its last block.
    pub fn id(&self) -> Digest {
        self.lots.tip().digest
    }
}

/// An operator that has missed an earlier resumption has left an epoch that is over already.
fn of_the_latest_branch(
    cluster: &Cluster,
    reports: Vec<Signed<Report>>,
    mut ignore: impl FnMut(OperatorId, anyhow::Error),
) -> Result<Reports> {
    let mut branches = BTreeMap::<_, Reports>::new();
    for signed in reports {
        let signer = signed.signer;
        match CheckedReport::of(signed, cluster) {
            Ok(checked) => {
                let ledger = &checked.ledger;
                let name = (
                    ledger.resumptions(),
                    ledger.branch(),
                    *ledger.roster().genesis(),
                );
                branches.entry(name).or_default().insert(signer, checked);
            }
            Err(error) => ignore(signer, error),
        }
    }
    // With so many disks fenced, the old epoch has no quorum left, and each quorum that it had is heard of.
    let committee = Committee::of_size(cluster.operators.len());
    let needed = committee
        .context("a cluster has 4 or 7 operators")?
        .one_honest();
    let most = branches.values().map(Reports::len).max().unwrap_or(0);
    let mut chosen = None;
    for reports in branches.into_values().rev() {
        if chosen.is_none() && reports.len() >= needed {
            chosen = Some(reports);
            continue;
        }
        for operator in reports.into_keys() {
            ignore(
                operator,
                anyhow!("it is not of the same history as the others"),
            );
        }
    }
    chosen.with_context(|| {
        format!("a plan takes the reports of {needed} operators that have kept their disks, and there are {most}")
    })
}

/// Gives all the reports, and the longest log with what it adds up to.
fn split_off_longest(
    checked: Reports,
) -> (BTreeMap<OperatorId, Report>, (LogEnd, Ledger, Verifier)) {
    let mut reports = BTreeMap::new();
    let mut logs = Vec::new();
    for (signer, it) in checked {
        logs.push((it.report.log.clone(), it.ledger, it.log));
        reports.insert(signer, it.report);
    }
    // Five keys that were retired long ago could certify a longer log, but of an earlier roster.
    let length = |(_, ledger, log): &(_, Ledger, Verifier)| (ledger.roster().serial(), log.tip());
    let longest = logs.into_iter().max_by_key(length);
    (reports, longest.expect("there are reports"))
}
