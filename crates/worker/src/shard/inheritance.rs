//! Handing a shard's journals to the sibling that it has moved to.
//!
//! A shard that moves arrives on an empty disk, and as a rule rebuilds from five peers within a moment. But if
//! two operators are faulty already, there may never be five, though nothing was lost: the old disk is still
//! there. So a worker that has a whole disk for a shard that is no longer its own offers it to the new home,
//! which then stands where any restarted worker does.
//!
//! A process that itself served the life just before the heir's has not restarted since, so its disk cannot be an
//! old copy. The heir then goes on as after a grace period, even where that is turned off.

use super::{
    Post,
    archive::{intake_journal, shard_named},
    desk::Mail,
    life::{Gap, Mark},
};
use crate::{
    Error,
    wire::{Greeting, SIBLING_LIMITS},
    worker::Worker,
};
use bulkhead_host::Link;
use bulkhead_primitives::{DeploymentId, Window, codec};
use bulkhead_protocol::incarnation::Life;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Before each offer. Most heirs have no need of one by then.
const PAUSE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);

/// The heir's answer to an offer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Its life has not begun, or it has the journals and will need them again if it restarts before it is whole.
    #[default]
    Unknown,
    Nothing,
    DiskThatSaw(Gap),
}

/// The records of each window's intake.
type Estate = BTreeMap<Window, Vec<Bytes>>;

/// Offers what this disk has of a shard, until its new home needs nothing that it could give.
pub async fn bequeath(worker: Arc<Worker>, deployment: DeploymentId, index: u16) -> Result<(), Error> {
    worker.host.sleep(PAUSE).await;
    let Some(mark) = Mark::left_behind(&worker, deployment, index).await? else { return Ok(()) };
    let served = worker.lives_served.lock().get(&(deployment, index)).copied();
    loop {
        match worker.host.timeout(PATIENCE, offer(&worker, deployment, index)).await.flatten() {
            Some((Need::DiskThatSaw(gap), mut link)) if mark.has_seen(gap) => {
                link.sender.send(codec::encode(&(served, estate(&worker, deployment, index).await?)));
                worker.host.timeout(PATIENCE, link.receiver.recv()).await;
            }
            Some((Need::DiskThatSaw(_) | Need::Nothing, _)) => return Ok(()),
            Some((Need::Unknown, _)) | None => {}
        }
        worker.host.sleep(PAUSE).await;
    }
}

async fn offer(worker: &Worker, deployment: DeploymentId, index: u16) -> Option<(Need, Link)> {
    let heir = worker.view().route(worker.me, deployment, index)?.to_owned();
    let mut link = worker.host.connect(&heir, &worker.key, worker.key.public(), SIBLING_LIMITS).await.ok()?;
    link.sender.send(codec::encode(&Greeting::Bequest { deployment, index }));
    Some((codec::decode(&link.receiver.recv().await?).ok()?, link))
}

async fn estate(worker: &Worker, deployment: DeploymentId, index: u16) -> Result<Estate, Error> {
    let mut estate = Estate::new();
    for shard in worker.host.journals().await?.iter().filter_map(|journal| shard_named(journal, "intake")) {
        if (shard.window.deployment, shard.index) == (deployment, index) {
            estate.insert(shard.window, worker.host.open_journal(&intake_journal(shard)).await?.1);
        }
    }
    Ok(estate)
}

impl Post {
    /// Answers a sibling's offer.
    pub async fn inherit(&self, mut link: Link) -> Option<()> {
        let need = *self.need.lock();
        link.sender.send(codec::encode(&need));
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        let (served, mut estate): (Option<Life>, Estate) =
            codec::decode(&link.receiver.recv().await?).ok()?;
        let is_current = served.is_some() && served == self.life.get()?.checked_sub(1);
        let grace = if is_current { Some(Duration::ZERO) } else { self.worker.config.grace };
        tracing::info!(
            path = "shard-inherited",
            deployment = self.deployment,
            index = self.index,
            "took over a disk"
        );
        // Where the sibling has no journal it promised nothing, or the window is published.
        for (window, mailbox) in self.live.read(Clone::clone) {
            mailbox.desk.send(Mail::Inherit(estate.remove(&window).unwrap_or_default(), grace)).ok();
        }
        let mut now = self.need.lock();
        if *now == need {
            *now = Need::Unknown;
        }
        Some(())
    }
}
