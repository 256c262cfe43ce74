//! A bidder's folder or a phone's storage, from format 12. It takes no operator.
//!
//! Only the journals of rounds are written anew. Keys, pad keys and the notes of rules and rosters stay.

use crate::{convert, twelve::journals::BidderRecord};
use anyhow::{Context, Result};
use bulkhead_client::migration::ROUND_PREFIX;
use bulkhead_host::Host;
use bulkhead_primitives::codec;
use std::collections::BTreeSet;

const OLD_ROUND_PREFIX: &str = "sheets-";

/// Gives the number of rounds converted. Call it before a client starts on this disk, and hold its lock.
pub async fn convert(host: &Host) -> Result<usize> {
    let mut converted = 0;
    for journal in host.journals().await? {
        let Some(round) = journal.strip_prefix(OLD_ROUND_PREFIX) else {
            continue;
        };
        let (_, encoded) = host.open_journal(&journal).await?;
        let records: Result<_, _> = encoded.iter().map(|it| codec::decode(it)).collect();
        let records = records.with_context(|| format!("cannot understand journal {journal}"))?;
        add_records(host, round, records).await?;
        // Only after the sync, so that a crash leaves the old journal or the whole new one.
        host.destroy_journal(&journal).await?;
        converted += 1;
    }
    Ok(converted)
}

/// The same for a folder, on a runtime of its own.
#[cfg(not(target_family = "wasm"))]
pub fn convert_folder(folder: &std::path::Path) -> Result<usize> {
    use bulkhead_host::{Runtime, Threads};
    if crate::nodes::data_folder::journals_in(folder, OLD_ROUND_PREFIX)?.is_empty() {
        return Ok(0);
    }
    let runtime = Runtime::new(Threads { light: 1, heavy: 1 })?;
    runtime.block_on(convert(&runtime.host(folder)))
}

/// Adds to a round's journal those records that it lacks. `round` names its cluster, deployment, party and round.
///
/// It has some if a conversion was interrupted, or if the old release has been run on a converted folder.
pub(crate) async fn add_records(host: &Host, round: &str, old: Vec<BidderRecord>) -> Result<()> {
    let (mut journal, present) = host.open_journal(&format!("{ROUND_PREFIX}{round}")).await?;
    let present = BTreeSet::from_iter(present);
    for record in old.into_iter().filter_map(convert::bidder_record) {
        let record = codec::encode(&record);
        if !present.contains(&record) {
            journal.append(record);
        }
    }
    Ok(journal.sync().await?)
}
