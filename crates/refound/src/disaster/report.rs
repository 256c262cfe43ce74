//! What a survivor shows the others: rule G5. It has no seed and no sheet.

use anyhow::{Context, Result, ensure};
use bulkhead_consensus::{BlockRef, Position, Verifier};
use bulkhead_control::refounding::LogEnd;
use bulkhead_primitives::{Digest, Roster, Signed, Statement, codec};
use bulkhead_protocol::{
    genesis::Cluster,
    ledger::{Entry, Ledger},
    release::PROTOCOLS,
    roster::Directory,
    snapshot::Image,
};
use bulkhead_worker::refounding::AllHoldings;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Its log proves itself. The rest is only its signer's word.
#[derive(Clone, Serialize, Deserialize)]
pub struct DisasterReport {
    pub(super) log: LogEnd,
    /// The disk is known to be new or old, so the operator's true one may be in use elsewhere.
    pub(super) is_rebuilding: bool,
    /// To the seeds that it has.
    pub(super) commitments: BTreeSet<Digest>,
    pub(super) shards: AllHoldings,
}

impl Statement for DisasterReport {
    const DOMAIN: &'static str = "disaster report";
}

/// A report that its signer has made in this cluster, with what its log adds up to.
pub(super) struct CheckedReport {
    pub report: DisasterReport,
    pub ledger: Ledger,
    pub tip: BlockRef,
}

/// Bytes that are no entry have no effect.
pub(super) fn entries<'a>(
    encoded: impl IntoIterator<Item = &'a Bytes>,
) -> impl Iterator<Item = Entry> {
    encoded.into_iter().filter_map(|it| codec::decode(it).ok())
}

impl CheckedReport {
    pub fn of(signed: Signed<DisasterReport>, cluster: &Cluster) -> Result<Self> {
        let (ledger, tip) = replay(&signed.statement.log, cluster)?;
        // Its own ledger will not do, since a thief may show one from before its key was retired.
        let present = Roster::new(*ledger.roster().genesis(), cluster.keys());
        ensure!(
            present.is_some_and(|roster| signed.verify(&roster)),
            "it is not signed by that operator's key in the cluster's file"
        );
        Ok(Self {
            report: signed.statement,
            ledger,
            tip,
        })
    }
}

/// Takes the changes of keys that the reports prove, and the file lacks. No node is left to tell of them.
pub(super) fn follow_keys(cluster: &Cluster, reports: &[Signed<DisasterReport>]) -> Directory {
    let mut directory = Directory::new(cluster.clone());
    for report in reports {
        if let Ok((ledger, _)) = replay(&report.statement.log, cluster) {
            directory.learn(ledger.roster_history());
        }
    }
    directory
}

/// Trusts nothing but the cluster's keys.
pub(super) fn replay(end: &LogEnd, cluster: &Cluster) -> Result<(Ledger, BlockRef)> {
    let genesis = end.genesis.statement.clone();
    let founders = genesis.roster().context("it is in another format")?;
    ensure!(
        genesis.keys == cluster.first_keys() && end.genesis.verify(&founders),
        "it is of a cluster with other keys"
    );
    let image = end.image.clone().map(Image::new);
    let summary = end.summary.as_ref();
    let named = summary.map(|it| it.statement.image).or(genesis.start());
    let ledger = match &image {
        Some(image) => Ledger::from_image(genesis, image),
        None => Ledger::new(genesis),
    };
    let mut ledger = ledger.context("its snapshot is of another release")?;
    let signers = ledger.roster_history().verify(&founders);
    let is_certified = signers.is_some_and(|by| summary.is_none_or(|it| it.verify(&by)));
    // Otherwise one cheater could give the successor a ledger of its own making.
    ensure!(
        is_certified && image.as_ref().map(Image::id) == named,
        "its snapshot is not certified"
    );
    let start = match summary {
        Some(summary) => Position::of_snapshot(&summary.statement, &ledger),
        None => Position::genesis(ledger.roster()),
    };
    let mut verifier = Verifier::at(ledger.roster(), start);
    for lot in &end.log {
        verifier.extend(lot)?;
        for entry in entries(lot.entries()) {
            ledger.apply(&entry).ok();
        }
    }
    // Beyond a raise that we lack, we may have skipped entries.
    PROTOCOLS.require(ledger.protocol())?;
    Ok((ledger, verifier.tip()))
}
