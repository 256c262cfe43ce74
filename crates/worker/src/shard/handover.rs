//! Handing a shard's journals to the sibling that it has moved to.
//!
//! A shard that moves arrives on an empty disk, and as a rule rebuilds from five peers within a
//! moment. But if two operators are faulty already, there may never be five, though nothing was
//! lost: the old disk is still there. So a worker offers what its disk has of a shard that is no
//! longer its own to the new home.
//!
//! The new owner asks for the disk that saw the incarnation before its own. If that one had not
//! caught up either, it names the incarnation that it missed, and the new owner asks for that one's
//! disk, and so on back to a whole one. With them all, the new owner stands where any restarted
//! worker does.
//!
//! If the host's witness shows of each disk along the chain that it is no old copy, the new owner
//! needs only four peers.
//!
//! These are the journals of intake. The records of published windows go by `record_handover`.

use super::{
    ShardServer,
    archive::{intake_journal, shard_named},
    incarnation::{DiskEvidence, DiskHistory, DiskHistoryJournal, Gap, IncarnationId},
    intake_driver::IntakeEvent,
    record_handover,
};
use crate::{
    Error,
    wire::{Greeting, SIBLING_LIMITS},
    worker::Worker,
};
use bulkhead_host::Link;
use bulkhead_primitives::{DeploymentId, Window, codec};
use bulkhead_protocol::timing;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// Before each offer. Most new owners have no need of one by then.
const PAUSE: Duration = Duration::from_secs(2);

/// The new owner's answer to an offer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Need {
    Unknown,
    Nothing,
    DiskThatSaw(IncarnationId),
}

/// The records of each window's intake.
type IntakeJournals = BTreeMap<Window, Vec<Bytes>>;

/// One disk's answer to [`Need::DiskThatSaw`].
#[derive(Serialize, Deserialize)]
pub(super) struct HandoverReply {
    intake_journals: IntakeJournals,
    gap: Gap,
    /// The disk cannot be an old copy.
    is_current: bool,
}

/// How far a new owner has got.
#[derive(Default)]
pub enum Handover {
    /// Its incarnation has not begun, or it has the journals and will need them again if it
    /// restarts before it is whole.
    #[default]
    Idle,
    Needless,
    Gathering(Chain),
}

/// The disks of the incarnations after `wanted`.
pub struct Chain {
    wanted: IncarnationId,
    own: DiskHistory,
    /// The earliest incarnation for which the chain draws on our own disk.
    own_oldest: IncarnationId,
    estates: Vec<IntakeJournals>,
    /// Whether none of the siblings' disks can be an old copy.
    are_current: bool,
}

impl Handover {
    fn need(&self) -> Need {
        match self {
            Self::Idle => Need::Unknown,
            Self::Needless => Need::Nothing,
            Self::Gathering(chain) => Need::DiskThatSaw(chain.wanted),
        }
    }
}

/// Offers what this disk has of a shard, until its new home needs nothing.
pub async fn bequeath(
    worker: Arc<Worker>,
    deployment: DeploymentId,
    index: u16,
) -> Result<(), Error> {
    worker.host.sleep(PAUSE).await;
    let Some(mark) = DiskHistoryJournal::left_behind(&worker, deployment, index).await? else {
        return Ok(());
    };
    let journals = offer_journals(worker.clone(), deployment, index, mark);
    let records = record_handover::offer(&worker, deployment, index);
    futures::future::try_join(journals, records).await?;
    Ok(())
}

async fn offer_journals(
    worker: Arc<Worker>,
    deployment: DeploymentId,
    index: u16,
    mark: DiskHistoryJournal,
) -> Result<(), Error> {
    loop {
        match worker
            .host
            .timeout(timing::STEP_TIMEOUT, offer(&worker, deployment, index))
            .await
            .flatten()
        {
            Some((Need::DiskThatSaw(incarnation), mut link)) => {
                // Otherwise it may need this disk later in the chain.
                if let Some(gap) = mark.history.gap_after(incarnation) {
                    let intake_journals = intake_journals(&worker, deployment, index).await?;
                    let evidence = DiskEvidence::of(&worker, deployment, index);
                    let is_current = mark
                        .history
                        .run_of(incarnation)
                        .is_some_and(|run| evidence.covers(run));
                    link.sender.send(codec::encode(&HandoverReply {
                        intake_journals,
                        gap,
                        is_current,
                    }));
                    worker
                        .host
                        .timeout(timing::STEP_TIMEOUT, link.receiver.recv())
                        .await;
                }
            }
            Some((Need::Nothing, _)) => return Ok(()),
            Some((Need::Unknown, _)) | None => {}
        }
        worker.host.sleep(PAUSE).await;
    }
}

async fn offer(worker: &Worker, deployment: DeploymentId, index: u16) -> Option<(Need, Link)> {
    let new_owner = worker
        .view()
        .route(worker.me, deployment, index)?
        .to_owned();
    let mut link = worker
        .host
        .connect(&new_owner, &worker.key, worker.key.public(), SIBLING_LIMITS)
        .await
        .ok()?;
    link.sender
        .send(codec::encode(&Greeting::Bequest { deployment, index }));
    Some((codec::decode(&link.receiver.recv().await?).ok()?, link))
}

async fn intake_journals(
    worker: &Worker,
    deployment: DeploymentId,
    index: u16,
) -> Result<IntakeJournals, Error> {
    let mut intake_journals = IntakeJournals::new();
    for shard in worker
        .host
        .journals()
        .await?
        .iter()
        .filter_map(|journal| shard_named(journal, "intake"))
    {
        if (shard.window.deployment, shard.index) == (deployment, index) {
            intake_journals.insert(
                shard.window,
                worker.host.open_journal(&intake_journal(shard)).await?.1,
            );
        }
    }
    Ok(intake_journals)
}

impl ShardServer {
    /// An incarnation has begun on a disk with this history.
    pub(super) fn await_disks(&self, own: &DiskHistory, incarnation: IncarnationId) {
        *self.handover.lock() = match own.gap() {
            Gap::Nothing => Handover::Needless,
            Gap::UpTo(wanted) => Handover::Gathering(Chain {
                wanted,
                own: own.clone(),
                estates: Vec::new(),
                own_oldest: incarnation,
                are_current: true,
            }),
        };
    }

    /// Answers a sibling's offer.
    pub async fn inherit(&self, mut link: Link) -> Option<()> {
        let need = self.handover.lock().need();
        link.sender.send(codec::encode(&need));
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        let bequest = codec::decode(&link.receiver.recv().await?).ok()?;
        let mut chain = self.extend_chain(need, bequest)?;
        let estates = &mut chain.estates;
        // Our own journals may not have been opened yet, so each window asks the witness itself.
        let own_run = chain.own.run_of(chain.own_oldest);
        let current_if_own_run = own_run.filter(|_| chain.are_current);
        tracing::info!(
            path = "shard-inherited",
            deployment = self.deployment,
            index = self.index,
            disks = estates.len(),
            "took over the journals of earlier incarnations"
        );
        self.succession.set_handed_over();
        // Where a sibling has no journal it promised nothing, or the window is published.
        for (window, mailbox) in self.live.read(Clone::clone) {
            let journals = estates
                .iter_mut()
                .filter_map(|intake_journals| intake_journals.remove(&window))
                .collect();
            mailbox
                .intake_driver
                .send(IntakeEvent::Inherit(journals, current_if_own_run))
                .ok();
        }
        Some(())
    }

    /// If this disk ends the chain, gives that.
    fn extend_chain(&self, asked: Need, bequest: HandoverReply) -> Option<Chain> {
        let mut handover = self.handover.lock();
        let Handover::Gathering(chain) = &mut *handover else {
            return None;
        };
        if asked != Need::DiskThatSaw(chain.wanted) {
            return None;
        }
        let HandoverReply {
            intake_journals,
            mut gap,
            is_current,
        } = bequest;
        // The shard may have been here before, and our own journals are open already.
        if let Gap::UpTo(incarnation) = gap
            && let Some(own_gap) = chain.own.gap_after(incarnation)
        {
            gap = own_gap;
            chain.own_oldest = incarnation;
        }
        chain.estates.push(intake_journals);
        chain.are_current &= is_current;
        if let Gap::UpTo(incarnation) = gap {
            chain.wanted = incarnation;
            return None;
        }
        match std::mem::take(&mut *handover) {
            Handover::Gathering(chain) => Some(chain),
            Handover::Idle | Handover::Needless => None,
        }
    }
}
