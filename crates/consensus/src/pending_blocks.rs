//! Blocks on disk that are not final yet.
//!
//! The engine orders digests. An operator votes to finalize a block only once the block is synced
//! here, so that a power cut at all operators cannot leave a final digest without its block.

use crate::{Block, BlockRef, Error, View};
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::codec;
use bytes::Bytes;
use std::collections::BTreeMap;
use tokio::sync::{mpsc, oneshot, watch};

const PREFIX: &str = "log-shelf-";
/// The store of pending blocks is written afresh once it holds this much that has been archived or
/// passed over.
const WASTE_BYTES_MAX: usize = 1 << 20;

pub(crate) struct StoreRequest {
    pub block_ref: BlockRef,
    pub block: Block,
    /// Told `true` once the block is durable.
    pub done: Option<oneshot::Sender<bool>>,
}

pub(crate) struct PendingBlocks {
    host: Host,
    generation: u64,
    journal: Journal,
    kept: BTreeMap<BlockRef, Bytes>,
    waste_bytes: usize,
}

fn name(generation: u64) -> String {
    format!("{PREFIX}{generation:020}")
}

impl PendingBlocks {
    /// Gives the blocks above `archived` that the disk holds.
    pub async fn open(host: &Host, archived: View) -> Result<(Self, Vec<Block>), Error> {
        let names = host.journals().await?;
        let old: Vec<u64> = names
            .iter()
            .filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok())
            .collect();
        let mut blocks = Vec::new();
        for &generation in &old {
            let records = host.open_journal(&name(generation)).await?.1;
            let decoded = records
                .iter()
                .filter_map(|record| codec::decode::<Block>(record).ok());
            blocks.extend(decoded.filter(|block| block.view > archived));
        }
        let kept = blocks
            .iter()
            .map(|block| (block.block_ref(), codec::encode(block)))
            .collect();
        let generation = old.last().map_or(0, |last| last + 1);
        let journal = write_afresh(host, generation, &kept, &old).await?;
        Ok((
            Self {
                host: host.clone(),
                generation,
                journal,
                kept,
                waste_bytes: 0,
            },
            blocks,
        ))
    }

    pub async fn run(
        mut self,
        mut jobs: mpsc::UnboundedReceiver<StoreRequest>,
        archived: watch::Receiver<View>,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        while jobs.recv_many(&mut batch, 64).await > 0 {
            self.keep(&batch).await?;
            for done in batch.drain(..).filter_map(|job| job.done) {
                done.send(true).ok();
            }
            let archived = *archived.borrow();
            self.forget(archived).await?;
        }
        Ok(())
    }

    async fn keep(&mut self, jobs: &[StoreRequest]) -> Result<(), Error> {
        let before = self.kept.len();
        for StoreRequest {
            block_ref, block, ..
        } in jobs
        {
            self.kept.entry(*block_ref).or_insert_with(|| {
                let record = codec::encode(block);
                self.journal.append(record.clone());
                record
            });
        }
        if self.kept.len() > before {
            self.journal.sync().await?;
        }
        Ok(())
    }

    async fn forget(&mut self, archived: View) -> Result<(), Error> {
        while let Some(oldest) = self.kept.first_entry()
            && oldest.key().view <= archived
        {
            self.waste_bytes += oldest.remove().len();
        }
        if self.waste_bytes > WASTE_BYTES_MAX {
            self.journal = write_afresh(
                &self.host,
                self.generation + 1,
                &self.kept,
                &[self.generation],
            )
            .await?;
            self.generation += 1;
            self.waste_bytes = 0;
        }
        Ok(())
    }
}

async fn write_afresh(
    host: &Host,
    generation: u64,
    kept: &BTreeMap<BlockRef, Bytes>,
    replaced: &[u64],
) -> Result<Journal, Error> {
    let mut journal = host.open_journal(&name(generation)).await?.0;
    for record in kept.values() {
        journal.append(record.clone());
    }
    journal.sync().await?;
    // Only now, so that a crash leaves every block in one journal or the other.
    for &old in replaced {
        host.destroy_journal(&name(old)).await?;
    }
    Ok(journal)
}
