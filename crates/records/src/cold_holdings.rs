//! Asking a stopped operator's cold store which records it has: rule G5.
//!
//! A worker's note of the horizon outlives a store that has been emptied, and is gone with a disk whose store is whole.
//! An error shows no loss, so the note counts only for what the store fails to answer.

use super::cold_layout::{Contents, Parts};
use crate::holdings::{AllHoldings, Holdings};
use bulkhead_cold_store::{CONTENTS, Retention};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::ledger::Ledger;
use futures::{StreamExt, stream};
use std::{collections::BTreeSet, iter::successors};

const READS_AT_ONCE: usize = 8;

/// Puts what the store has in the place of what the workers have noted of it.
pub async fn ask_cold_store(
    all: &mut AllHoldings,
    retention: &Retention,
    ledger: &Ledger,
    me: OperatorId,
) {
    for deployment in ledger.deployments() {
        let first = Window::first(deployment.id);
        for index in 0..deployment.most_shards() {
            let shard = (deployment.id, index);
            let parts = Parts::new(retention, ledger.roster(), me, shard);
            let horizon = match parts.stored_horizon().await {
                Ok(horizon) => horizon,
                Err(failure) => {
                    failure.report();
                    continue;
                }
            };
            // The outcome must not depend on how many shards this ledger has heard of.
            if horizon == first && !all.contains_key(&shard) {
                continue;
            }
            let windows = successors(Some(first), |it| Some(deployment.after(*it)))
                .take_while(|it| *it < horizon)
                .filter(|it| deployment.has_shard(it.shard(index)) && !ledger.is_cut(*it));
            let holdings = all.entry(shard).or_default();
            holdings.horizon = Some(horizon);
            leave_out_gaps(holdings, &parts, windows.collect()).await;
        }
    }
}

async fn leave_out_gaps(holdings: &mut Holdings, parts: &Parts, windows: BTreeSet<Window>) {
    let ask = |window| async move {
        let folder = parts.folder(window);
        (window, folder.has_note::<Contents>(CONTENTS).await)
    };
    let mut answers = stream::iter(windows.iter().copied())
        .map(ask)
        .buffered(READS_AT_ONCE);
    let mut gaps = BTreeSet::new();
    while let Some((window, answer)) = answers.next().await {
        match answer {
            Ok(true) => {}
            Ok(false) => _ = gaps.insert(window),
            // Each error may take a timeout.
            Err(failure) => {
                failure.report();
                break;
            }
        }
    }
    if let Some(&first_gap) = gaps.first() {
        holdings.horizon = Some(first_gap);
        let beyond = windows.range(first_gap..).filter(|it| !gaps.contains(it));
        holdings.records.extend(beyond);
    }
}
