//! Offering a shard's records and vouchers to the sibling that it has moved to. See [`handover`].

use crate::{
    error::Error,
    process::Process,
    wire::{Greeting, SIBLING_LIMITS},
};
use bulkhead_host::DiskError;
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::timing;
use bulkhead_records::{archive::shard_named, handover};
use std::collections::BTreeSet;

/// Offers this disk's records of a shard, until its new home needs none.
pub async fn offer(process: &Process, deployment: DeploymentId, index: u16) -> Result<(), Error> {
    let host = &process.host;
    let journals = journals_on_disk(process, deployment, index).await?;
    let greeting = Greeting::Records { deployment, index };
    loop {
        let calling = process.call_shard(process.me, (deployment, index), SIBLING_LIMITS, greeting);
        if let Some(link) = calling.await
            && handover::answer(host, &process.budgets.spools, index, &journals, link)
                .await?
                .is_break()
        {
            return Ok(());
        }
        host.sleep(timing::RETRY).await;
    }
}

async fn journals_on_disk(
    process: &Process,
    deployment: DeploymentId,
    index: u16,
) -> Result<BTreeSet<String>, DiskError> {
    let _turn = process.rummaging.lock().await;
    let mut journals = BTreeSet::new();
    for journal in process.host.journals().await? {
        if let Some(shard) = shard_named(&journal, "record").or(shard_named(&journal, "voucher"))
            && shard.window.deployment == deployment
            && shard.index == index
        {
            journals.insert(journal);
        }
    }
    Ok(journals)
}
