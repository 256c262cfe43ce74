//! The side of the spare.

use super::{Batch, Update};
use crate::{process::Process, wire::SIBLING_LIMITS};
use bulkhead_host::{Link, Spool, Spooled};
use bulkhead_primitives::{DeploymentId, Window, codec};
use bulkhead_protocol::{ledger::MirrorName, versions::HighestGrants};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// For each shard, the latest mirror that has been begun here, and that mirror while we keep it.
#[derive(Default)]
pub struct Mirrors(Mutex<BTreeMap<(DeploymentId, u16), Place>>);

struct Place {
    name: MirrorName,
    mirror: Option<Mirror>,
}

#[derive(Default)]
pub struct Mirror {
    pub journals: BTreeMap<Window, (Spool, Vec<Spooled>)>,
    pub grants: HighestGrants,
    batches: u64,
    is_whole: bool,
}

impl Mirror {
    fn add(&mut self, batch: Batch, process: &Process) {
        self.batches += 1;
        for update in batch.updates {
            match update {
                Update::Record(window, record) => {
                    let begin = || (process.spool(), Vec::new());
                    let (spool, records) = self.journals.entry(window).or_insert_with(begin);
                    records.push(spool.keep(record));
                }
                Update::Forget(window) => drop(self.journals.remove(&window)),
                Update::Grant(party, grant) => drop(self.grants.add(party, &grant)),
                Update::Whole => {
                    tracing::info!(path = "mirror-whole", "has the mirror of a sibling's shard");
                    self.is_whole = true;
                }
            }
        }
    }
}

impl Mirrors {
    /// Confirms nothing more of the shard's mirror, and gives it if it is whole.
    pub fn take(&self, deployment: DeploymentId, index: u16) -> Option<(MirrorName, Mirror)> {
        let mut places = self.0.lock();
        let place = places.get_mut(&(deployment, index))?;
        let mirror = place.mirror.take()?;
        // Until then its owner promised things without waiting for us.
        if !mirror.is_whole {
            return None;
        }
        Some((place.name, mirror))
    }

    /// The shards that we could go on with from their mirrors. Those that the log has dropped are let go.
    pub fn tend(&self, process: &Process) -> Vec<(DeploymentId, u16)> {
        let ledger = &process.view().ledger;
        let mut usable = Vec::new();
        for (shard, Place { name, mirror }) in self.0.lock().iter_mut() {
            mirror.take_if(|_| ledger.is_mirror_dropped(process.me, *name));
            let is_whole = mirror.as_ref().is_some_and(|it| it.is_whole);
            if is_whole && ledger.is_mirror_current(process.me, *name) {
                usable.push(*shard);
            }
        }
        usable
    }

    /// Serves a sibling's link, until it ends or the mirror is no longer kept.
    pub async fn keep(&self, process: &Process, name: MirrorName, mut link: Link) -> Option<()> {
        let shard = (name.deployment, name.index);
        {
            let mut places = self.0.lock();
            if places.get(&shard).is_some_and(|place| place.name >= name) {
                return None;
            }
            let mirror = Some(Mirror::default());
            places.insert(shard, Place { name, mirror });
        }
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        loop {
            let Ok(batch) = codec::decode::<Batch>(&link.receiver.recv().await?) else {
                continue;
            };
            let number = batch.number;
            let mut places = self.0.lock();
            let place = places.get_mut(&shard).filter(|place| place.name == name)?;
            let mirror = place.mirror.as_mut()?;
            if number == mirror.batches {
                mirror.add(batch, process);
            }
            if number < mirror.batches {
                link.sender.send(codec::encode(&number));
            }
        }
    }
}
