//! Taking stock of a stopped worker's folder after a disaster, and filling one after a migration.

pub use bulkhead_records::{
    cold_holdings::ask_cold_store,
    holdings::{AllHoldings, Holdings},
};

use super::{incarnation, seat::disk_check::check_disk};
use crate::error::Error;
use bulkhead_host::{Condition, Host};
use bulkhead_intake::refounding::HeldBooks;
use bulkhead_primitives::{DeploymentId, OperatorId, Roster, Shard, Window, codec};
use bulkhead_protocol::{
    incarnation::Scope,
    ledger::Ledger,
    record::{PIECE_BYTES, Record},
    sighting::SightedSheet,
};
use bulkhead_records::archive::{intake_journal, record_journal, shard_named};
use std::collections::BTreeSet;

/// So many of a shard's latest records are read, since those decide which rounds have to be computed again.
const RECORDS_CHECKED: usize = 16;

/// It finds all that a worker would, if it started here. Whatever is damaged is left out.
pub async fn read_holdings(host: &Host, roster: &Roster) -> Result<AllHoldings, Error> {
    check_disk(host).await?;
    let journals = BTreeSet::from_iter(host.journals().await?);
    let mut all = AllHoldings::new();
    for name in &journals {
        if let Some(Shard { window, index }) = shard_named(name, "intake") {
            let books = HeldBooks::of(&host.open_journal(name).await?.1, roster);
            let holdings = all.entry((window.deployment, index)).or_default();
            holdings.books.insert(window, books);
        } else if let Some(shard) = horizon_named(name) {
            all.entry(shard).or_default().horizon = read_horizon(host, name).await?;
        } else if let Some(shard) = shard_named(name, "record")
            && !journals.contains(&intake_journal(shard))
        {
            let holdings = all.entry((shard.window.deployment, shard.index));
            holdings.or_default().records.insert(shard.window);
        }
    }
    for (&(_, index), holdings) in &mut all {
        let latest = holdings.records.iter().rev().take(RECORDS_CHECKED);
        for window in Vec::from_iter(latest.copied()) {
            let name = record_journal(window.shard(index));
            if host.check_journal(&name).await? != Condition::Whole {
                holdings.records.remove(&window);
            }
        }
    }
    Ok(all)
}

fn horizon_journal(deployment: DeploymentId, index: u16) -> String {
    format!("horizon-d{deployment}-{index}")
}

/// The inverse of [`horizon_journal`].
fn horizon_named(journal: &str) -> Option<(DeploymentId, u16)> {
    let (deployment, index) = journal.strip_prefix("horizon-d")?.split_once('-')?;
    Some((deployment.parse().ok()?, index.parse().ok()?))
}

async fn read_horizon(host: &Host, journal: &str) -> Result<Option<Window>, Error> {
    if host.check_journal(journal).await? != Condition::Whole {
        return Ok(None);
    }
    let note = host.open_journal(journal).await?.1.pop();
    Ok(note.and_then(|it| codec::decode(&it).ok()))
}

/// Notes that the cold store has a shard's records before this one. A crash leaves the earlier note.
pub async fn write_horizon(host: &Host, Shard { window, index }: Shard) -> Result<(), Error> {
    let name = horizon_journal(window.deployment, index);
    match read_horizon(host, &name).await? {
        Some(horizon) if horizon == window => return Ok(()),
        Some(_) => {}
        None => host.destroy_journal(&name).await?,
    }
    let (mut journal, _) = host.open_journal(&name).await?;
    journal.append(codec::encode(&window));
    Ok(journal.sync().await?)
}

/// Makes this the disk that answers for a shard, in the cluster that starts from this ledger. Its
/// worker still recovers, as after any restart.
pub async fn write_home(
    host: &Host,
    (deployment, index): (DeploymentId, u16),
    ledger: &Ledger,
    me: OperatorId,
) -> Result<(), Error> {
    let latest = ledger.announcement(Scope::Shard { deployment, index }, me);
    let latest = latest.map(|it| it.statement.nonce);
    incarnation::begin_whole(host, deployment, index, latest).await
}

/// The journal must be new.
pub async fn write_book(host: &Host, shard: Shard, book: Vec<SightedSheet>) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&intake_journal(shard)).await?;
    for item in bulkhead_intake::journal_of_book(book) {
        journal.append(item);
    }
    Ok(journal.sync().await?)
}

/// The journal must be new.
pub async fn write_record(host: &Host, record: &Record) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&record_journal(record.shard())).await?;
    let encoded = codec::encode(record);
    for piece in encoded.chunks(PIECE_BYTES) {
        journal.append(encoded.slice_ref(piece));
    }
    Ok(journal.sync().await?)
}
