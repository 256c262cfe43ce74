//! Offering a shard's records and vouchers to the sibling that it has moved to. See [`handover`].

use crate::{
    Error,
    shard::ShardServer,
    wire::{Greeting, SIBLING_LIMITS},
    worker::Worker,
};
use bulkhead_host::{DiskError, Link};
use bulkhead_primitives::{DeploymentId, codec};
use bulkhead_protocol::timing;
use bulkhead_records::{archive::shard_named, handover};
use std::collections::BTreeSet;

/// Offers this disk's records of a shard, until its new home needs none.
pub async fn offer(worker: &Worker, deployment: DeploymentId, index: u16) -> Result<(), Error> {
    let host = &worker.host;
    let journals = journals_on_disk(worker, deployment, index).await?;
    loop {
        let calling = host.timeout(timing::STEP_TIMEOUT, call(worker, deployment, index));
        if let Some(link) = calling.await.flatten()
            && handover::answer(host, &worker.budgets.spools, index, &journals, link)
                .await?
                .is_break()
        {
            return Ok(());
        }
        host.sleep(timing::RETRY).await;
    }
}

async fn journals_on_disk(
    worker: &Worker,
    deployment: DeploymentId,
    index: u16,
) -> Result<BTreeSet<String>, DiskError> {
    let _turn = worker.rummaging.lock().await;
    let mut journals = BTreeSet::new();
    for journal in worker.host.journals().await? {
        if let Some(shard) = shard_named(&journal, "record").or(shard_named(&journal, "voucher"))
            && shard.window.deployment == deployment
            && shard.index == index
        {
            journals.insert(journal);
        }
    }
    Ok(journals)
}

async fn call(worker: &Worker, deployment: DeploymentId, index: u16) -> Option<Link> {
    let new_owner = worker
        .view()
        .route(worker.me, deployment, index)?
        .to_owned();
    let link = worker
        .host
        .connect(&new_owner, &worker.key, worker.key.public(), SIBLING_LIMITS)
        .await
        .ok()?;
    link.sender
        .send(codec::encode(&Greeting::Records { deployment, index }));
    Some(link)
}

impl ShardServer {
    /// Answers [`offer`].
    pub async fn take_offer_of_records(&self, mut link: Link) {
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        if self.has_caught_up() {
            self.records.decline_offer(link).await;
        } else {
            self.records.keep_offer(link);
        }
    }
}
