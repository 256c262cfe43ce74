//! Final blocks on disk, for good.
//!
//! They are kept in volumes of about a megabyte, each named after the view that it follows. Only
//! the last volume is in memory. Nothing waits for the archive before it delivers: until a block is
//! synced here it stays on the [store of pending blocks](crate::pending_blocks), and the votes that
//! made it final are on their signers' disks.

use crate::{Error, Final, View};
use bulkhead_host::{Host, Journal};
use bulkhead_primitives::codec;
use bytes::Bytes;
use tokio::sync::{mpsc, watch};

const PREFIX: &str = "log-final-";
const VOLUME_BYTES: usize = 1 << 20;

pub(crate) enum Job {
    Append(Final),
    /// Hands over what follows a view, up to the end of a volume.
    Read(View, Box<dyn FnOnce(Vec<Final>) + Send>),
}

pub(crate) struct Archive {
    host: Host,
    /// The view that each volume follows. There is always one.
    volumes: Vec<View>,
    journal: Journal,
    last_volume: Vec<Final>,
    last_volume_bytes: usize,
    tip: View,
}

fn name(follows: View) -> String {
    format!("{PREFIX}{follows:020}")
}

fn decode(records: &[Bytes]) -> Result<Vec<Final>, Error> {
    let damaged = |_| Error::Damaged("a final block cannot be read".into());
    records
        .iter()
        .map(|record| codec::decode(record).map_err(damaged))
        .collect()
}

impl Archive {
    pub async fn open(
        host: &Host,
        mut replay: impl FnMut(&Final) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let names = host.journals().await?;
        let mut volumes: Vec<View> = names
            .iter()
            .filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok())
            .collect();
        let last = volumes.pop().unwrap_or(0);
        for &volume in &volumes {
            let records = host.read_finished_journal(&name(volume)).await?;
            for stored in &decode(&records)? {
                replay(stored)?;
            }
        }
        volumes.push(last);
        let (journal, records) = host.open_journal(&name(last)).await?;
        let last_volume = decode(&records)?;
        for stored in &last_volume {
            replay(stored)?;
        }
        let tip = last_volume.last().map_or(last, Final::view);
        let last_volume_bytes = records.iter().map(Bytes::len).sum();
        Ok(Self {
            host: host.clone(),
            volumes,
            journal,
            last_volume,
            last_volume_bytes,
            tip,
        })
    }

    /// Does jobs, and tells `durable` how far the disk has got.
    pub async fn run(
        mut self,
        mut jobs: mpsc::Receiver<Job>,
        durable: watch::Sender<View>,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        while jobs.recv_many(&mut batch, 64).await > 0 {
            for job in batch.drain(..) {
                match job {
                    Job::Append(next) => self.append(next).await?,
                    Job::Read(after, answer) => answer(self.read(after).await?),
                }
            }
            if *durable.borrow() < self.tip {
                self.journal.sync().await?;
                durable.send_replace(self.tip);
            }
        }
        Ok(())
    }

    async fn append(&mut self, next: Final) -> Result<(), Error> {
        if self.last_volume_bytes >= VOLUME_BYTES {
            // A volume is whole on the disk before the next exists, so a crash leaves no gap.
            self.journal.sync().await?;
            self.journal = self.host.open_journal(&name(self.tip)).await?.0;
            self.volumes.push(self.tip);
            self.last_volume = Vec::new();
            self.last_volume_bytes = 0;
        }
        let record = codec::encode(&next);
        self.last_volume_bytes += record.len();
        self.journal.append(record);
        self.tip = next.view();
        self.last_volume.push(next);
        Ok(())
    }

    async fn read(&mut self, after: View) -> Result<Vec<Final>, Error> {
        let following = |finals: &[Final]| {
            finals[finals.partition_point(|next| next.view() <= after)..].to_vec()
        };
        let started = self.volumes.partition_point(|&follows| follows <= after);
        match self.volumes[..started].last() {
            Some(&volume) if started < self.volumes.len() => {
                let records = self.host.read_finished_journal(&name(volume)).await?;
                Ok(following(&decode(&records)?))
            }
            _ => Ok(following(&self.last_volume)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Block, BlockRef};
    use bulkhead_primitives::Digest;
    use bulkhead_simulator::Simulation;

    #[test]
    fn only_about_a_megabyte_stays_in_memory() {
        Simulation::new(0).run(async |world| {
            let mut archive = Archive::open(&world.machine("a").boot(), |_| Ok(()))
                .await
                .unwrap();
            for view in 1..=40 {
                let parent = BlockRef {
                    view: view - 1,
                    digest: Digest::ZERO,
                };
                let blocks = vec![Block {
                    view,
                    parent,
                    entries: vec![vec![0; 128 << 10].into()],
                }];
                archive
                    .append(Final {
                        blocks,
                        descendants: Vec::new(),
                        certificate: Bytes::new(),
                    })
                    .await
                    .unwrap();
                assert!(archive.last_volume.len() <= 8);
            }
        });
    }
}
