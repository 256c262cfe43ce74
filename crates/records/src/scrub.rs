//! Checking the stored records and vouchers in turn, so that their copies cannot rot one by one unnoticed.

use super::archive::{Rota, record_journal};
use crate::Records;
use bulkhead_host::DiskError;
use bulkhead_primitives::Window;
use rand::RngExt;
use std::{sync::Arc, time::Duration};

/// All of a shard's records are checked once in so long, as far as the next two bounds allow.
const LAP: Duration = Duration::from_secs(240);
const PAUSE_MIN: Duration = Duration::from_millis(200);
const BYTES_A_SECOND_MAX: u32 = 8 << 20;
const PAUSE_MAX: Duration = Duration::from_secs(20);

pub async fn scrub(records: Arc<Records>) -> Result<(), DiskError> {
    let host = &records.host;
    // It starts anywhere, so that a worker which often restarts neglects no record.
    let mut rota = Rota::From(host.rng().random());
    let mut bytes = 0;
    loop {
        let by_count = LAP / records.archive.count_on_disk().max(1) as u32;
        let by_size = Duration::from_secs(bytes) / BYTES_A_SECOND_MAX;
        host.sleep(by_count.max(by_size).clamp(PAUSE_MIN, PAUSE_MAX))
            .await;
        if let Some(window) = records.archive.stored_in_turn(&mut rota) {
            bytes = check(&records, window).await?;
        }
    }
}

/// Keeps none of the pages. Gives the record's length.
async fn check(records: &Records, window: Window) -> Result<u64, DiskError> {
    records.vouchers.check(window).await?;
    let shard = records.shard(window);
    let name = record_journal(shard);
    let mut bytes = 0;
    let _turn = records.archive.take_turn(window).await;
    let host = &records.host;
    let reading = host.replay_finished_journal(&name, |piece| bytes += piece.len() as u64);
    match reading.await {
        Ok(()) if bytes > 0 => {}
        Err(error) if !error.is_damage => return Err(error),
        _ => records.archive.lose(shard),
    }
    Ok(bytes)
}
