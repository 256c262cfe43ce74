//! An audit of a running deployment by one of its parties, who has only the gateways to ask.

use crate::{Findings, PublicRecord, SHARDS_AT_ONCE, agreed_shards, checks::Audit, log};
use anyhow::{Context, Result, bail};
use bulkhead_client::{Client, LogSource};
use bulkhead_consensus::Final;
use bulkhead_protocol::{
    genesis::{Genesis, Unanimous},
    ledger::Ledger,
    log::{Answer, Question},
    record::Record,
};
use futures::{
    StreamExt, TryStreamExt,
    future::{Either, select},
    stream::{self, FuturesUnordered},
};
use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// Fetches the record of the client's deployment and checks it, trusting no operator. The record
/// has every window that was published before the call.
///
/// It fails if no step is made for as long as `patience`. Only one window is in memory at a time.
pub async fn audit_as_party(client: &Client, patience: Duration) -> Result<Findings> {
    let (findings, _) = fetch_and_check(client, patience, |_| (), |_| ()).await?;
    Ok(findings)
}

/// The same, but all of the record is kept.
pub async fn fetch_as_party(
    client: &Client,
    patience: Duration,
) -> Result<(PublicRecord, Findings)> {
    let mut log = Vec::new();
    let mut shards = Vec::new();
    let keep_lot = |lot| log.push(lot);
    let keep_window = |window| shards.extend(window);
    let (findings, genesis) = fetch_and_check(client, patience, keep_lot, keep_window).await?;
    let record = PublicRecord {
        genesis,
        deployment: client.welcome().deployment,
        log,
        shards,
    };
    Ok((record, findings))
}

async fn fetch_and_check(
    client: &Client,
    patience: Duration,
    keep_lot: impl FnMut(Final),
    mut keep_window: impl FnMut(Vec<Record>),
) -> Result<(Findings, Unanimous<Genesis>)> {
    let host = client.host();
    let genesis = host.timeout(patience, signed_genesis(client)).await;
    let genesis = genesis
        .flatten()
        .context("no operator has shown the signed genesis in time")?;
    let ledger = Arc::new(read_ledger(client, patience, keep_lot).await?);
    let deployment = ledger
        .deployment(client.welcome().deployment)
        .context("the log lacks this deployment")?;

    let mut audit = Audit::new(&ledger, deployment, client.engine())?;
    let ledger = &ledger;
    let fetch = |shard| async move {
        let record = host.timeout(patience, client.record(shard, ledger)).await;
        record.with_context(|| {
            format!("shard {shard} is agreed, but its record has not come in time")
        })
    };
    let shards: Vec<_> = agreed_shards(deployment).collect();
    for window in shards.chunks(deployment.program.shards.into()) {
        let fetching = stream::iter(window.iter().copied()).map(fetch);
        let records: Vec<_> = fetching.buffered(SHARDS_AT_ONCE).try_collect().await?;
        audit.check_window(&records)?;
        keep_window(records);
    }
    Ok((audit.findings(), genesis))
}

/// The client knows the genesis already, but not the signatures on it.
async fn signed_genesis(client: &Client) -> Option<Unanimous<Genesis>> {
    let ask = |operator| client.ask_about_log(operator, Question::Genesis);
    let mut answers: FuturesUnordered<_> = client.log_operators().into_iter().map(ask).collect();
    while let Some(answer) = answers.next().await {
        if let Answer::Genesis(genesis) = answer
            && genesis.statement == client.welcome().genesis
            && genesis.verify(client.roster())
        {
            return Some(genesis);
        }
    }
    None
}

async fn read_ledger(
    client: &Client,
    patience: Duration,
    mut keep_lot: impl FnMut(Final),
) -> Result<Ledger> {
    let mut ledger =
        Ledger::new(client.welcome().genesis.clone()).context("the genesis has no committee")?;
    let has_grown = AtomicBool::new(true);
    let is_whole = {
        let reading = log::read(client, client.roster(), |lot| {
            log::apply(&mut ledger, &lot);
            keep_lot(lot);
            has_grown.store(true, Relaxed);
        });
        let stalled = async {
            while has_grown.swap(false, Relaxed) {
                client.host().sleep(patience).await;
            }
        };
        matches!(select(pin!(reading), pin!(stalled)).await, Either::Left(_))
    };
    // What has been read is true, but cheaters may have chosen where it ends.
    if !is_whole {
        bail!("too few operators have said in time where the log ends, so it may be cut short");
    }
    Ok(ledger)
}
