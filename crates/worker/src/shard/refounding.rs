//! Taking stock of a stopped worker's folder, and filling the one on which it starts after a
//! refounding. Each journal that is written must be new.

use super::{
    records::archive::{intake_journal, record_journal, shard_named},
    seat::incarnation,
};
use crate::Error;
use bulkhead_host::{Condition, Host};
use bulkhead_intake::refounding::HeldBooks;
use bulkhead_primitives::{DeploymentId, OperatorId, Roster, Shard, Window, codec};
use bulkhead_protocol::{
    incarnation::Scope,
    ledger::Ledger,
    record::{PIECE_BYTES, Record},
    sighting::SightedSheet,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// So many of a shard's latest records are read, since those decide which rounds are void.
const RECORDS_CHECKED: usize = 16;

/// What a disk has of one shard of a deployment's windows.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// The operator's cold store has the records before this one.
    pub horizon: Option<Window>,
    pub records: BTreeSet<Window>,
    pub books: BTreeMap<Window, HeldBooks>,
}

impl Holdings {
    pub fn has_record(&self, window: Window) -> bool {
        Some(window) < self.horizon || self.records.contains(&window)
    }
}

/// By deployment and shard.
pub type AllHoldings = BTreeMap<(DeploymentId, u16), Holdings>;

/// Whatever is damaged is left out.
pub async fn read_holdings(host: &Host, roster: &Roster) -> Result<AllHoldings, Error> {
    let journals = BTreeSet::from_iter(host.journals().await?);
    let mut all = AllHoldings::new();
    for name in &journals {
        if let Some(Shard { window, index }) = shard_named(name, "intake") {
            if host.check_journal(name).await? == Condition::Whole {
                let books = HeldBooks::of(&host.open_journal(name).await?.1, roster);
                let holdings = all.entry((window.deployment, index)).or_default();
                holdings.books.insert(window, books);
            }
        } else if let Some(shard) = shard_named(name, "record")
            && !journals.contains(&intake_journal(shard))
        {
            let holdings = all.entry((shard.window.deployment, shard.index));
            holdings.or_default().records.insert(shard.window);
        }
    }
    for (&(deployment, index), holdings) in &mut all {
        let latest = holdings.records.iter().rev().take(RECORDS_CHECKED);
        for window in Vec::from_iter(latest.copied()) {
            let name = record_journal(window.shard(index));
            if host.check_journal(&name).await? != Condition::Whole {
                holdings.records.remove(&window);
            }
        }
        let name = horizon_journal(deployment, index);
        if host.check_journal(&name).await? == Condition::Whole {
            let note = host.open_journal(&name).await?.1.pop();
            holdings.horizon = note.and_then(|it| codec::decode(&it).ok());
        }
    }
    Ok(all)
}

fn horizon_journal(deployment: DeploymentId, index: u16) -> String {
    format!("horizon-d{deployment}-{index}")
}

/// The window whose record, voucher or books a journal has.
pub fn window_of(journal: &str) -> Option<Window> {
    let mut kinds = ["record", "voucher", "intake"].into_iter();
    Some(kinds.find_map(|kind| shard_named(journal, kind))?.window)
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

pub async fn write_book(host: &Host, shard: Shard, book: Vec<SightedSheet>) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&intake_journal(shard)).await?;
    for item in bulkhead_intake::journal_of_book(book) {
        journal.append(item);
    }
    Ok(journal.sync().await?)
}

pub async fn write_record(host: &Host, record: &Record) -> Result<(), Error> {
    let (mut journal, _) = host.open_journal(&record_journal(record.shard())).await?;
    let encoded = codec::encode(record);
    for piece in encoded.chunks(PIECE_BYTES) {
        journal.append(encoded.slice_ref(piece));
    }
    Ok(journal.sync().await?)
}
