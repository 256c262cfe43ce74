//! The journals in a node's folder: which stay, and how the others are read and written anew.

use super::log::LogEnd;
use crate::{
    convert,
    nodes::data_folder::DataFolder,
    twelve::{
        FORMAT,
        journals::{IntakeRecord, Vault},
        protocol::{
            record::Record,
            snapshot::{Image as OldImage, Summary},
        },
    },
};
use anyhow::{Context, Result, bail};
use bulkhead_consensus::Final;
use bulkhead_control::migration::{VaultContents, write_vault};
use bulkhead_host::{DiskError, Host, Runtime};
use bulkhead_primitives::{Certificate, Party, Shard, codec};
use bulkhead_protocol::snapshot::Image;
use bulkhead_worker::refounding::write_record;
use bytes::Bytes;

/// Whether today's release reads this journal as it is. All others are moved among the originals.
pub fn stays(journal: &str) -> bool {
    let of_workers = ["attempts-", "homes", "horizon-", "mark-", "voucher-"];
    let is_mark_of_results = journal.starts_with("published-")
        && (journal.ends_with("-gap") || journal.contains("-cold-"));
    is_mark_of_results
        || journal.starts_with("roster-")
        || of_workers.iter().any(|it| journal.starts_with(it))
}

/// A worker's folder may also be empty, or have been made since.
pub fn is_of_format_12(folder: &DataFolder) -> Result<bool> {
    match folder.membership() {
        Err(bulkhead_folder::Error::OtherFormat(FORMAT)) => Ok(true),
        Err(error) => Err(error).with_context(|| format!("cannot use {folder}")),
        Ok(_) => Ok(folder.has_originals()),
    }
}

fn after_format<'a>(record: &'a [u8], folder: &DataFolder) -> Result<&'a [u8]> {
    let rest = record.strip_prefix(&FORMAT.to_le_bytes());
    rest.with_context(|| format!("{folder} is not in format {FORMAT}"))
}

pub fn vault(control: &DataFolder) -> Result<Vault> {
    for name in control.names("vault-")?.iter().rev() {
        if let Some(record) = control.read(name)?.pop() {
            return codec::decode(after_format(&record, control)?)
                .with_context(|| format!("{control} has no founded cluster"));
        }
    }
    bail!("{control} is not the folder of a control node that has run in format {FORMAT}")
}

/// The first record of a snapshot's journal, and its image. `None` if it is damaged.
fn snapshot(control: &DataFolder, name: &str) -> Option<(Bytes, Bytes)> {
    let records = control.read(name).ok()?;
    let (cover, pieces) = records.split_first()?;
    Some((cover.clone(), pieces.concat().into()))
}

pub fn log_end(control: &DataFolder) -> Result<LogEnd> {
    let snapshots = control.names("log-snapshot-")?;
    let latest = snapshots.iter().rev().find_map(|name| {
        let (cover, image) = snapshot(control, name)?;
        let summary: Certificate<Summary> = codec::decode(&cover).ok()?;
        let is_whole = summary.statement.image == OldImage::new(image.clone()).id();
        is_whole.then_some((Some(summary), Some(image)))
    });
    let starting = || (None, snapshot(control, "starting-snapshot").map(|it| it.1));
    let (summary, image) = latest.unwrap_or_else(starting);
    let mut end = LogEnd {
        summary,
        image,
        lots: Vec::new(),
    };
    // Each volume is named after the view that it follows.
    let volumes = control.names("log-final-")?;
    let follows = |name: &String| name.strip_prefix("log-final-")?.parse::<u64>().ok();
    let volumes = Vec::from_iter(volumes.iter().filter_map(|it| Some((follows(it)?, it))));
    let first = volumes.partition_point(|(follows, _)| *follows <= end.start());
    for (follows, name) in &volumes[first.saturating_sub(1)..] {
        // The first record says where the log stood.
        let records = control.read(name)?;
        let lots = records.iter().skip(1).map(|it| codec::decode(it));
        let mut lots: Vec<Final> = lots
            .collect::<Result<_, _>>()
            .with_context(|| format!("cannot understand journal {name} in {control}"))?;
        control.add_pieces(*follows, &mut lots)?;
        lots.retain(|lot| lot.view() > end.start());
        end.lots.append(&mut lots);
    }
    Ok(end)
}

/// What a journal holds, unless it is damaged. Any other failure to read it must not pass for that.
fn read_unless_damaged(folder: &DataFolder, name: &str) -> Result<Option<Vec<Bytes>>> {
    let is_damage =
        |it: &anyhow::Error| it.downcast_ref().is_some_and(|it: &DiskError| it.is_damage);
    match folder.read(name) {
        Err(error) if is_damage(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// `None` if it is not here, or is damaged or cut short. The worker then fetches it from its peers.
fn record(worker: &DataFolder, name: &str) -> Result<Option<Record>> {
    let pieces = read_unless_damaged(worker, name)?;
    Ok(pieces.and_then(|it| codec::decode(&it.concat()).ok()))
}

pub fn has_record(worker: &DataFolder, shard: Shard) -> bool {
    matches!(record(worker, &format!("record-{shard}")), Ok(Some(_)))
}

async fn write_journal(host: &Host, name: &str, records: Vec<Bytes>) -> Result<()> {
    let (mut journal, _) = host.open_journal(name).await?;
    for record in records {
        journal.append(record);
    }
    Ok(journal.sync().await?)
}

/// Writes each old journal with this prefix anew, record by record.
fn rewrite(
    runtime: &Runtime,
    folder: &DataFolder,
    prefix: &str,
    convert: impl Fn(&[u8]) -> Result<Bytes, codec::Malformed>,
) -> Result<()> {
    let host = folder.host();
    for name in folder.names(prefix)? {
        let records: Result<_, _> = folder.read(&name)?.iter().map(|it| convert(it)).collect();
        let records =
            records.with_context(|| format!("cannot understand journal {name} in {folder}"))?;
        runtime.block_on(write_journal(&host, &name, records))?;
    }
    Ok(())
}

fn intake_item(mut item: &[u8]) -> Result<Bytes, codec::Malformed> {
    let mut converted = Vec::new();
    while !item.is_empty() {
        let (record, rest) = codec::decode_start::<IntakeRecord>(item)?;
        codec::append(&mut converted, &convert::intake_record(record));
        item = rest;
    }
    Ok(converted.into())
}

fn grant(record: &[u8]) -> Result<Bytes, codec::Malformed> {
    let (party, grant): (Party, _) = codec::decode(record)?;
    Ok(codec::encode(&(party, convert::reservation(grant))))
}

pub fn convert_worker(runtime: &Runtime, worker: &DataFolder) -> Result<()> {
    worker.clear(stays)?;
    rewrite(runtime, worker, "intake-", intake_item)?;
    rewrite(runtime, worker, "grants-", grant)?;
    let host = worker.host();
    for name in worker.names("record-")? {
        if let Some(record) = record(worker, &name)? {
            runtime.block_on(write_record(&host, &convert::record(record)))?;
        }
    }
    commit(worker)
}

pub fn convert_control(
    runtime: &Runtime,
    control: &DataFolder,
    image: &Image,
    vault: VaultContents,
) -> Result<()> {
    control.clear(stays)?;
    let host = control.host();
    for name in control.names("published-")? {
        let volume = read_unless_damaged(control, &name)?.and_then(|records| {
            let convert = |it: &Bytes| Some(convert::published(codec::decode(it).ok()?));
            let converted = records.iter().map(|it| Some(codec::encode(&convert(it)?)));
            converted.collect::<Option<Vec<_>>>()
        });
        match (volume, name.rsplit_once('-')) {
            (Some(volume), _) => runtime.block_on(write_journal(&host, &name, volume))?,
            // The node then fetches the volume from its peers.
            (None, Some((series, _))) => {
                runtime.block_on(host.mark_journal(&format!("{series}-gap")))?;
            }
            (None, None) => {}
        }
    }
    runtime.block_on(bulkhead_control::store_snapshot(&host, image))?;
    runtime.block_on(write_vault(&host, vault))?;
    commit(control)
}

/// The folder keeps its seat.
fn commit(folder: &DataFolder) -> Result<()> {
    let record = folder.read("folder")?.pop();
    let record = record.with_context(|| format!("{folder} has no record of itself"))?;
    let record = codec::decode(after_format(&record, folder)?)?;
    folder.commit(async |host| Ok(bulkhead_folder::write(host, record).await?))
}

/// Nobody would erase the seeds in the old vault when their time has come.
pub fn erase_old_seeds(runtime: &Runtime, control: &DataFolder, mut vault: Vault) -> Result<()> {
    const WITHOUT_SEEDS: &str = "vault-without-seeds";
    let host = control.old_host();
    vault.seeds.clear();
    vault.signed_seeds.clear();
    let record = codec::encode(&(FORMAT.to_le_bytes(), vault));
    runtime.block_on(write_journal(&host, WITHOUT_SEEDS, vec![record]))?;
    for name in control.names("vault-")? {
        if name != WITHOUT_SEEDS {
            runtime.block_on(host.destroy_journal(&name))?;
        }
    }
    Ok(())
}
