//! What workers report.

use super::Worker;
use crate::{Error, node::ControlNode, placement::ShardKey};
use bulkhead_protocol::feed::{Feed, Report};
use std::collections::BTreeSet;

impl ControlNode {
    pub(in crate::node) async fn take_report(
        &mut self,
        number: u64,
        report: Option<Report>,
    ) -> Result<(), Error> {
        let is_sender = |worker: &Worker| {
            worker
                .link
                .as_ref()
                .is_some_and(|link| link.number == number)
        };
        let Some(index) = self.workers.all.iter().position(is_sender) else {
            return self.hear_waiting(number, report).await;
        };
        let worker = &mut self.workers.all[index];
        let now = self.context.host.now();
        if report.is_some() {
            worker.presence.note_report(now);
        } else {
            worker.presence.note_link_ended(now);
        }
        match report {
            None => worker.link = None,
            Some(Report::Hello { .. } | Report::Claim(_)) => {}
            Some(Report::Alive(counters)) => {
                worker.counters = counters;
            }
            Some(Report::Computing(computing)) => worker.computing = computing,
            Some(Report::Room {
                memory_bytes,
                disk_bytes,
            }) => {
                let room = (memory_bytes, disk_bytes);
                let rooms = &mut self.vault.contents.worker_rooms;
                if rooms.insert(worker.address.clone(), room) != Some(room) {
                    self.vault.save().await?;
                }
            }
            Some(Report::Release(release)) => worker.release = Some(release),
            Some(Report::Links(links)) => worker.links = links,
            Some(Report::Mirrors(shards)) => worker.mirrors = shards,
            Some(Report::Serving { shards, unreached }) => {
                self.take_serving(index, shards, unreached).await?;
            }
            Some(Report::Submit(entry)) if self.ledger.allows(&entry).is_ok() => {
                self.submit(&entry)
            }
            Some(Report::Submit(_)) => {}
            Some(Report::Computed(cleared)) => {
                if let Some(attestation) = self.take_computed(cleared).await?
                    && let Some(link) = self.workers.all[index].fed()
                {
                    link.send(&Feed::Attested(attestation.into()));
                }
            }
            Some(Report::Unstored(shards)) => self.epochs.note_unstored(shards),
            Some(Report::Seals(seals)) => self.take_seals(seals),
            Some(Report::Cleared(certificate)) => self.take_cleared(certificate).await?,
            Some(Report::WantPublished { from, index: shard }) => {
                let publications = self.publications(from, shard).await?;
                if let Some(link) = self.workers.all[index].fed() {
                    for publication in publications {
                        link.send(&Feed::Published(publication.into()));
                    }
                }
            }
        }
        Ok(())
    }

    async fn take_serving(
        &mut self,
        index: usize,
        shards: Vec<ShardKey>,
        unreached: Vec<ShardKey>,
    ) -> Result<(), Error> {
        let worker = &mut self.workers.all[index];
        let Some(link) = &mut worker.link else {
            return Ok(());
        };
        let holding: BTreeSet<_> = shards.iter().copied().chain(unreached).collect();
        // What it held when it called, it may have been holding since before a sibling took over.
        if link.has_reported {
            let layout = &mut self.vault.contents.layout;
            for &shard in holding.difference(&worker.holding) {
                if layout.homes.get(&shard) == Some(&worker.address) {
                    layout.restamp(shard, self.ledger.height());
                    self.placing.note_change(shard);
                }
            }
        }
        link.has_reported = true;
        if !holding.is_empty() {
            worker.presence.note_shard_held(self.context.host.now());
        }
        worker.holding = holding;
        worker.serving = shards.into_iter().collect();
        if !worker.holding.is_subset(&self.vault.contents.served) {
            self.vault.contents.served.extend(&worker.holding);
            self.vault.save().await?;
        }
        Ok(())
    }
}
