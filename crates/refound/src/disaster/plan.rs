//! The successor's genesis, and the losses that it declares: rules G6 and G7. It is a pure function of
//! the reports.

use super::{
    DisasterReport,
    report::{CheckedReport, entries, follow_keys},
    salvage::{Salvage, Survivors},
};
use anyhow::{Context, Result, anyhow, ensure};
use bulkhead_consensus::BlockRef;
use bulkhead_primitives::{Committee, Digest, OperatorId, Signed, Time, Window};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    genesis::Cluster,
    ledger::{Deployment, Entry, Ledger},
    snapshot::Image,
};
use bulkhead_worker::refounding::AllHoldings;
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

type Reports = BTreeMap<OperatorId, CheckedReport>;

pub struct Plan {
    /// The longest that is shown, and the block at which its log ends.
    pub(super) old: Ledger,
    pub(super) tip: BlockRef,
    /// The one from which the successor starts.
    pub(super) ledger: Ledger,
    pub(super) image: Image,
    /// The epochs of which some seed is on no survivor's disk.
    pub(super) erased: ErasedEpochs,
    /// What each reporter says that its workers have.
    pub(super) reported: BTreeMap<OperatorId, AllHoldings>,
    /// By deployment.
    salvaged: Vec<Salvage>,
}

impl Plan {
    /// `ignore` hears of each report that is left out.
    pub fn of(
        cluster: &Cluster,
        reports: Vec<Signed<DisasterReport>>,
        ignore: impl FnMut(OperatorId, anyhow::Error),
    ) -> Result<Self> {
        let mut directory = follow_keys(cluster, &reports);
        let reports = of_the_latest_cluster(directory.cluster(), reports, ignore)?;
        let (old, tip) = longest_ledger(&reports);
        // A block that is not final may have one more change.
        directory.learn(old.roster_history());
        ensure!(
            old.roster().keys() == directory.cluster().keys(),
            "the cluster's file has a key that the reports' log lacks. Wait for more reports, or use the file from before that change and repeat the change afterwards"
        );
        let survivors = Survivors {
            ledger: &old,
            reports: reports.values().map(|it| &it.report).collect(),
        };
        let mut erased = ErasedEpochs::default();
        let epochs = 0..old.next_epoch();
        for epoch in epochs.clone().filter(|it| !survivors.have_seeds(*it)) {
            erased.insert(epoch);
        }
        let salvaged = old.deployments().iter().map(|it| survivors.salvage(it));
        let salvaged = Vec::from_iter(salvaged);

        let void_from = salvaged.iter().map(|it| it.first_void).collect();
        let reporters = BTreeSet::from_iter(reports.keys().copied());
        let losses = Digest::of("losses", &(tip, &reporters, &erased, &salvaged));
        let mut remembered = old.clone();
        for salvage in &salvaged {
            remembered.forget_before(salvage.first_remembered);
            for round in &salvage.lost_rounds {
                remembered.declare_lost(salvage.first_remembered.deployment, *round);
            }
            if let Some(window) = salvage.first_cut {
                remembered.cut(
                    window..Window {
                        round: salvage.first_void,
                        stage: 0,
                        ..window
                    },
                );
            }
            if salvage.is_stopped {
                remembered.stop(salvage.first_remembered.deployment);
            }
        }
        let successor = remembered.successor(void_from, losses);
        let (genesis, image) =
            successor.context("the ledger cannot go back to the first void round")?;
        let reported = reports.into_iter().map(|(by, it)| (by, it.report.shards));
        Ok(Self {
            ledger: Ledger::from_image(genesis, &image).context("the new ledger is impossible")?,
            old,
            tip,
            image,
            erased,
            reported: reported.collect(),
            salvaged,
        })
    }

    /// Whether no epoch of the present roster is left to hand on the seeds' lasting parts.
    fn loses_early_output_keys(&self) -> bool {
        let confirmation = self.old.roster_history().confirmation.as_ref();
        let mut of_roster =
            confirmation.map_or(0, |it| it.seeds.statement.epoch)..self.old.next_epoch();
        !of_roster.is_empty() && of_roster.all(|it| self.erased.contains(it))
    }

    /// The last kept rounds that the log has no voucher of, and whose seeds are gone.
    fn unvouched_rounds(&self, deployment: &Deployment, first_void: u64) -> BTreeSet<u64> {
        let is_unvouched = |window: &Window| {
            let mut shards = deployment.sharding(window.round).shards_of(*window);
            window.round < first_void
                && self.erased.contains(deployment.epoch_of(window.round))
                && shards.any(|it| deployment.takes_voucher_of(it))
        };
        deployment
            .windows()
            .filter(is_unvouched)
            .map(|it| it.round)
            .collect()
    }

    /// Fails unless the administrator has named every rule that the plan stops. Its state is then gone for good.
    pub fn check_stops(&self, named: &[String]) -> Result<()> {
        for (deployment, salvage) in self.old.deployments().iter().zip(&self.salvaged) {
            let name = &deployment.program.name;
            ensure!(
                !salvage.is_stopped || named.contains(name),
                "these reports lack the secret state that round {} of {name} leaves, or its seeds. Get every \
                 survivor's report. If the plan still stops that rule, sign it with `--stop {name}`",
                salvage.first_void - 1
            );
        }
        Ok(())
    }

    /// That of the new genesis, which covers the losses.
    pub fn id(&self) -> Digest {
        *self.ledger.roster().genesis()
    }
}

/// An operator that has missed an earlier refounding reports on a cluster that is given up already.
fn of_the_latest_cluster(
    cluster: &Cluster,
    reports: Vec<Signed<DisasterReport>>,
    mut ignore: impl FnMut(OperatorId, anyhow::Error),
) -> Result<Reports> {
    let mut clusters = BTreeMap::<_, Reports>::new();
    for signed in reports {
        let signer = signed.signer;
        match CheckedReport::of(signed, cluster) {
            Ok(checked) => {
                let roster = checked.ledger.roster();
                let name = (roster.lineage().0.len(), *roster.genesis());
                clusters.entry(name).or_default().insert(signer, checked);
            }
            Err(error) => ignore(signer, error),
        }
    }
    let committee = Committee::of_size(cluster.operators.len());
    // With so many disks fenced, the old cluster has no quorum left, and each quorum that it had is
    // heard of. A disk that had not caught up stands for none that voted.
    let needed = committee
        .context("a cluster has 4 or 7 operators")?
        .one_honest();
    let fenced = |reports: &Reports| {
        reports
            .values()
            .filter(|it| !it.report.is_rebuilding)
            .count()
    };
    let most = clusters.values().map(fenced).max().unwrap_or(0);
    let mut chosen = None;
    for reports in clusters.into_values().rev() {
        if chosen.is_none() && fenced(&reports) >= needed {
            chosen = Some(reports);
            continue;
        }
        for operator in reports.into_keys() {
            ignore(
                operator,
                anyhow!("too few others are of its cluster, or that has a successor"),
            );
        }
    }
    chosen.with_context(|| {
        format!("a plan takes the reports of {needed} operators that have kept their disks, and there are {most}")
    })
}

fn longest_ledger(reports: &Reports) -> (Ledger, BlockRef) {
    // Five keys that were retired long ago could certify a longer log, but of an earlier roster.
    let longest = reports
        .values()
        .max_by_key(|it| (it.ledger.roster().serial(), it.tip));
    let CheckedReport { ledger, tip, .. } = longest.expect("there are reports");
    let mut ledger = ledger.clone();
    // A block that a survivor has voted for may be final on the lost disks, and a revocation in it
    // confirmed. Any leader could have logged such an entry, so it does no harm if it was not.
    let pending = reports.values().flat_map(|it| &it.report.log.pending);
    let pending = pending.filter(|it| it.view > tip.view);
    let pending = BTreeMap::from_iter(pending.map(|it| (it.block_ref(), it)));
    for entry in entries(pending.into_values().flat_map(|it| &it.entries)) {
        // The old cluster may have agreed on other seals or seeds. The rest are about its own log.
        if !matches!(
            entry,
            Entry::Seal(_) | Entry::Epoch(_) | Entry::Incarnation(_) | Entry::Checkpoint(_)
        ) {
            ledger.apply(&entry).ok();
        }
    }
    ledger.forget_old_windows();
    (ledger, *tip)
}

fn rounds(range: Range<u64>) -> String {
    match range.end - range.start {
        0 => "no round".into(),
        1 => format!("round {}", range.start),
        _ => format!("rounds {} to {}", range.start, range.end - 1),
    }
}

fn listed(numbers: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(numbers.into_iter().map(|it| it.to_string())).join(", ")
}

fn describe(to: &mut fmt::Formatter, deployment: &Deployment, salvage: &Salvage) -> fmt::Result {
    let name = &deployment.program.name;
    let parties = deployment.admissions();
    let first_void = salvage.first_void;
    writeln!(
        to,
        "{name}: {} parties ({} revoked)",
        parties.len(),
        parties.revoked().len()
    )?;
    let with_results = salvage
        .first_cut
        .map_or(first_void, |it| it.round + u64::from(it.stage > 0));
    writeln!(to, "  kept: {}", rounds(0..with_results))?;
    if salvage.first_unstored < with_results {
        let unfinished = rounds(salvage.first_unstored..with_results);
        writeln!(to, "  to be finished on the agreed bids: {unfinished}")?;
    }
    if let Some(Window { round, stage, .. }) = salvage.first_cut {
        writeln!(
            to,
            "  CUT: {} from stage {stage} on, never to run again. Any result that a bidder has read stands",
            rounds(round..first_void)
        )?;
    }
    if !salvage.lost_rounds.is_empty() {
        writeln!(
            to,
            "  LOST: records of rounds {}",
            listed(&salvage.lost_rounds)
        )?;
    }
    if first_void == deployment.first_future_round() {
        return Ok(());
    }
    writeln!(
        to,
        "  VOID: round {first_void} and all later ones, with {} sheets of bids and {} posted auctions",
        salvage.void_sheets, salvage.void_postings
    )?;
    if salvage.is_stopped {
        return writeln!(
            to,
            "  STOPPED: its secret state cannot be carried past round {}, so no further round opens",
            first_void - 1
        );
    }
    if deployment.schedule.close != Time::NEVER {
        writeln!(
            to,
            "  PAUSED: it closed a window every {} s. Nothing closes until `bulkhead admin schedule {name}`",
            deployment.schedule.period.as_secs_f64()
        )?;
    }
    Ok(())
}

impl fmt::Display for Plan {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        writeln!(
            to,
            "reports of operators {}",
            listed(self.reported.keys().map(|it| it.0))
        )?;
        writeln!(
            to,
            "the log of cluster {:.16} is kept up to view {}, with {} motions. If a reporter hides its end, any later result or motion is void",
            self.old.roster().genesis().to_string(),
            self.tip.view,
            self.old.motions_enacted(),
        )?;
        for (deployment, salvage) in self.old.deployments().iter().zip(&self.salvaged) {
            describe(to, deployment, salvage)?;
            let unvouched = self.unvouched_rounds(deployment, salvage.first_void);
            if !unvouched.is_empty() {
                writeln!(
                    to,
                    "  LOST: proofs of rounds {}, unless a survivor has their vouchers",
                    listed(unvouched)
                )?;
            }
        }
        if self.loses_early_output_keys() {
            writeln!(
                to,
                "LOST: a seed, and with it the private outputs to parties that were not admitted at the time"
            )?;
        }
        write!(to, "plan {}", self.id())
    }
}
